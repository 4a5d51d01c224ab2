"""Which cameras a home edge and a pause apply to, through changes of labels and through restores."""

import shutil

import pytest
from msgspec.structs import replace

from dpsplit.administration.group_changes import GroupEditor
from dpsplit.administration.label_changes import set_labels
from dpsplit.administration.operator_client import OperatorClient
from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.fleet_statement import GET_STATEMENT, StatementRequest
from dpsplit.protocol.groups import NO_SETTINGS, GroupSettings, GroupTable
from dpsplit.protocol.identity import Role
from dpsplit.store.statement_records import POLICY_PREFIX, decode_statement
from tests.support.accountant import enroll_devices
from tests.support.backups import create_backup, replace_store
from tests.support.groups import build_rules, change_labels, open_editor, read_settings, remove_rule, set_rule
from tests.support.store import open_store, serve_account_roles, serve_store

LABELS = {"a": {"depot": "north", "route": "1"}, "b": {"depot": "south", "route": "1"}, "c": {"depot": "south"}}
DEVICE_IDS = [*LABELS, "unlabelled"]


async def enroll_fleet(deployment):
    await enroll_devices(deployment, DEVICE_IDS)
    await change_labels(deployment, LABELS)


@pytest.fixture
async def fleet(deployment):
    async with serve_account_roles(deployment):
        await enroll_fleet(deployment)
        yield deployment


async def list_paused_devices(deployment):
    return [name for name, settings in (await read_settings(deployment, DEVICE_IDS)).items() if settings.is_paused]


async def test_any_pause_and_the_latest_home_edge_apply_where_groups_overlap(fleet):
    await set_rule(fleet, "depot=south", home_edge="edge-1")
    await set_rule(fleet, "route=1", home_edge="edge-0")
    await set_rule(fleet, "depot=south")
    await set_rule(fleet, "route=1", "depot=south")
    assert list((await read_settings(fleet, DEVICE_IDS)).values()) == [
        GroupSettings("edge-0"),
        GroupSettings("edge-0", is_paused=True),
        GroupSettings("edge-1", is_paused=True),
        NO_SETTINGS,
    ]
    await remove_rule(fleet, "edge", "route=1")
    await remove_rule(fleet, "pause", "depot=south")
    assert list((await read_settings(fleet, LABELS)).values()) == [
        NO_SETTINGS,
        GroupSettings("edge-1", is_paused=True),
        GroupSettings("edge-1"),
    ]


async def test_pause_follows_the_labels_and_an_unrelated_label_signs_nothing(fleet, caplog):
    await set_rule(fleet, "depot=south")
    await change_labels(fleet, {"a": {"depot": "south"}, "b": {"depot": "north"}})
    assert await list_paused_devices(fleet) == ["a", "c"]
    assert "no longer paused, because their labels have changed: 1" in caplog.text
    await change_labels(fleet, {"a": {"route": "2"}})
    async with open_editor(fleet) as editor:
        actions = [action.action for action in await editor.client.read_actions()]
    assert actions[-4:] == ["set_group", "set_labels", "update_groups", "set_labels"]


async def test_labels_that_change_during_a_pause_command_are_paused_too(fleet, monkeypatch):
    async def change_labels_first(*arguments, **fields):
        monkeypatch.undo()
        await change_labels(fleet, {"a": {"depot": "south"}})
        await OperatorClient.change_statement(*arguments, **fields)

    monkeypatch.setattr(OperatorClient, "change_statement", change_labels_first)
    await set_rule(fleet, "depot=south")
    assert await list_paused_devices(fleet) == ["a", "b", "c"]


async def test_repeat_of_an_interrupted_import_updates_the_groups(fleet, monkeypatch):
    async def interrupt_update(editor):
        raise InterruptedError

    await set_rule(fleet, "depot=north")
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(GroupEditor, "follow_labels", interrupt_update)
        await change_labels(fleet, {"c": {"depot": "north"}})
    async with open_editor(fleet) as editor:
        assert editor.is_outdated()
        assert await set_labels(editor.client, {"c": {"depot": "north"}}) == []
    assert await list_paused_devices(fleet) == ["a", "c"]


@pytest.mark.parametrize(
    ("conditions", "message"),
    [
        (["depot=soth"], "closest value is 'south'"),
        (["depot="], "has no value"),
        (["depot=north", "route=1", "site=x"], "no camera has the label 'site'"),
    ],
)
async def test_selector_without_cameras_is_refused(fleet, conditions, message):
    async with open_editor(fleet) as editor:
        with pytest.raises(InvalidInputError, match=message):
            editor.labels.check_selector(next(iter(build_rules(*conditions))).selector)


async def test_device_gets_no_table_and_a_server_accepts_no_altered_one(fleet):
    await set_rule(fleet, "depot=south")
    device = fleet.build_runtime(Role.DEVICE, "a")
    response = await device.client.call_method(fleet.configuration.accountants[0], GET_STATEMENT, StatementRequest(0))
    assert response.signed.decode_body().has_paused_group
    assert response.signed.groups == b""
    await device.fleet.adopt_statement(response.signed)
    async with open_editor(fleet) as editor:
        signed = editor.client.runtime.fleet.signed
    for content in b"", signed.groups.replace(b"south", b"north"):
        with pytest.raises(InvalidInputError, match="table of groups"):
            await fleet.build_runtime(Role.EDGE).fleet.adopt_statement(replace(signed, groups=content))


@pytest.mark.parametrize("is_change_log_lost", [False, True])
async def test_restore_keeps_a_later_pause(deployment, tmp_path, is_change_log_lost):
    async with serve_account_roles(deployment):
        await enroll_fleet(deployment)
        await set_rule(deployment, "depot=north")
        path = await create_backup(deployment, tmp_path / "backup")
        await set_rule(deployment, "depot=south")
        await remove_rule(deployment, "pause", "depot=north")
    if is_change_log_lost:  # only the accountants' disks have the statement
        shutil.rmtree(tmp_path / "data/operator")
    await replace_store(deployment, path, is_change_log_lost=is_change_log_lost)
    if not is_change_log_lost:
        async with serve_store(deployment), open_store(deployment) as store:
            values = {key: entry.value for key, entry in (await store.scan_prefix(POLICY_PREFIX)).items()}
        table = GroupTable(decode_statement(values).groups)
        assert [table.find_settings(name).is_paused for name in LABELS] == [False, True, True]
    async with serve_account_roles(deployment):
        assert await list_paused_devices(deployment) == ["b", "c"]
