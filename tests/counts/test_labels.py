import asyncio
import time

import pytest

from dpsplit.administration.label_changes import set_labels
from dpsplit.administration.operator_client import open_operator_client
from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.clients.label_client import LabelReader, LabelTable, parse_selector
from dpsplit.protocol.identity import Role
from dpsplit.protocol.labels import decompress_labels
from dpsplit.store.label_records import EMPTY_SNAPSHOT, read_label_snapshot
from tests.support.accountant import enroll_devices
from tests.support.backups import create_backup, replace_store
from tests.support.store import open_store, serve_account_roles, serve_store

TABLE = LabelTable(
    {"a": {"district": "north", "route": "1"}, "b": {"district": "south", "route": "1"}, "c": {"district": "south"}}
)


async def change_labels(deployment, changes, name=None, **runtime_options):
    async with open_operator_client(deployment.build_runtime(Role.OPERATOR, name, **runtime_options)) as client:
        return await set_labels(client, changes)


async def read_stored_labels(deployment):
    async with open_store(deployment, Role.FEED) as store:
        snapshot = await read_label_snapshot(store, EMPTY_SNAPSHOT)
    return {name: labels for content in snapshot.contents for name, labels in decompress_labels(content).items()}


@pytest.mark.parametrize(
    ("conditions", "expected_ids"),
    [
        (["District = south"], ["b", "c"]),
        (["district=south", "district=north"], ["a", "b", "c"]),
        (["district=south", "route=1"], ["b"]),
        (["route="], ["c", "unlabelled"]),
    ],
)
def test_values_of_one_key_are_alternatives_and_keys_are_all_required(conditions, expected_ids):
    assert TABLE.select_devices(parse_selector(conditions), ["a", "b", "c", "unlabelled"]) == expected_ids


@pytest.mark.parametrize(
    ("condition", "message"),
    [("district", "KEY=VALUE"), ("distrct=x", "labels are: route, district"), ("district=nort", "closest .* 'north'")],
)
def test_misspelled_selection_is_an_error(condition, message):
    with pytest.raises(InvalidInputError, match=message):
        TABLE.select_devices(parse_selector([condition]), ["a"])


async def test_commands_set_and_export_labels_also_while_the_store_is_down(room, tmp_path):
    (tmp_path / "fleet.csv").write_text("device_id,fps,Site,lat,lon\na,5,=north,52.5,-1.25\nb,,south,,\n")
    assert "are labels" in await room.run_command("enroll", "local", "--csv", "fleet.csv")
    for content, message in [
        ("device_id,site\nb,east\nabsent,east\n", "labels.csv: device absent is not enrolled"),
        ("device_id,latitude\na,1\nb,2\n", "labels.csv: device b needs both a latitude and a longitude"),
    ]:
        (tmp_path / "labels.csv").write_text(content)
        assert message in await room.run_command("labels", "import", "labels.csv", expected_status=2)
    (tmp_path / "labels.csv").write_text("device_id,site,route\na,=north,\nb,,7\n")
    assert (await room.run_command("labels", "import", "labels.csv", "--json"))["changed"] == ["b"]
    exported_text = await room.run_command("labels", "export")
    assert exported_text == "\ufeffdevice_id,site,route,latitude,longitude\na,'=north,,52.5,-1.25\nb,,7,,\n"

    await room.kill_server(Role.STORE, "store-0")
    await room.kill_server()
    await room.start_server()
    assert (await LabelReader(room.monitor).fetch_table()).labels_by_device["b"] == {"route": "7"}


async def test_concurrent_changes_of_one_camera_are_all_kept(deployment):
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["a"])
        await asyncio.gather(*(change_labels(deployment, {"a": {key: "1"}}) for key in "wxyz"))
        assert await read_stored_labels(deployment) == {"a": dict.fromkeys("wxyz", "1")}


async def test_restore_keeps_the_backups_labels_and_repeats_later_changes_in_their_order(deployment, tmp_path):
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["a", "b"])
        await change_labels(deployment, {"a": {"site": "old"}, "b": {"site": "kept"}})
        path = await create_backup(deployment, tmp_path / "backup")
        await change_labels(deployment, {"a": {"site": "first"}}, "early", get_wall_time_s=lambda: time.time() + 30)
        await change_labels(deployment, {"a": {"site": "second"}})
    await replace_store(deployment, path)
    async with serve_store(deployment):
        assert await read_stored_labels(deployment) == {"a": {"site": "second"}, "b": {"site": "kept"}}
