"""`dpsplit counts` with labels, and the hourly sums of running feed services."""

import csv
import shutil
import zipfile

import pytest

from dpsplit.common.child_process import compute_in_child
from dpsplit.counts.feed import database
from dpsplit.counts.feed.hourly import files
from dpsplit.counts.feed.hourly.writer import write_files
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import ALL_CAMERAS
from tests.counts.feed.test_partition_faults import HALVES, remove_service
from tests.support.control_room import ControlRoom, poll_until
from tests.support.deployment import wait_until
from tests.support.stored_counts import DEVICE_IDS, START_MINUTE, store_fleet_counts

LABELS = "device_id,district,line\na1,=north,7\na2,=north,8\nb1,south,7\n"
RANGE = ("--since", 60 * START_MINUTE, "--until", 60 * START_MINUTE + 7200, "--interval", "2h")


def get_data_directory(room, name="feed"):
    return room.configuration.get_data_directory(Role.FEED, name)


async def wait_for_files(room, name="feed", file_count=files.SHARD_COUNT):
    directory = get_data_directory(room, name) / files.DIRECTORY_NAME
    await wait_until(lambda: len(list(directory.glob("*.parquet"))) == file_count, 120)
    return directory


def delete_minutes(directory):
    for path in directory.glob(f"{database.FILE_NAME}*"):
        path.unlink()


async def query_rows(room, *arguments):
    return (await room.run_command("counts", *RANGE, *arguments, "--json"))["rows"]


def sum_counts(rows, *columns):
    sums = {}
    for row in rows:
        key = tuple(row[column] for column in columns)
        sums[key] = sums.get(key, 0) + (row["count"] or 0)
    return sums


async def test_counts_are_selected_and_summed_by_label(tmp_path):
    crossings = store_fleet_counts(room := ControlRoom(tmp_path))
    (tmp_path / "labels.csv").write_text(LABELS)
    async with room.run_servers():
        await room.enroll_devices(*DEVICE_IDS, "unused")
        await room.run_command("labels", "import", "labels.csv")
        await wait_for_files(room)
        camera_rows = await query_rows(room, "--label", "district==north")
        assert sum_counts(camera_rows, "device_id") == {("a1",): crossings["a1"], ("a2",): crossings["a2"]}

        rows = await query_rows(room, "--group-by", "District", "--csv", "sums.csv")
        assert sum_counts(rows, "district") == {
            (None,): crossings["plain"],
            ("=north",): crossings["a1"] + crossings["a2"],
            ("south",): crossings["b1"],
        }
        gate = {"line": "gate", "class_name": "cyclist", "direction": "forward"}
        north_row, unlabelled_row = (
            next(row for row in rows if (gate | {"district": name}).items() <= row.items()) for name in ("=north", None)
        )
        for column in "observed_s", "missing_s", "flagged_s":
            assert north_row[column] == sum(row[column] for row in camera_rows if gate.items() <= row.items()) > 0
        assert unlabelled_row["camera_count"] == 2
        assert unlabelled_row["observed_s"] + unlabelled_row["missing_s"] == 2 * 7200
        table = list(csv.DictReader((tmp_path / "sums.csv").read_text("utf-8-sig").splitlines()))
        assert [row["district"] for row in table] == [
            {None: "", "=north": "'=north"}.get(row["district"], "south") for row in rows
        ]

        rows = await query_rows(room, "--label", "line=7", "--label", "line=", "--group-by", "line", "--total")
        assert {(row["line"], row["direction"]) for row in rows if row["count"]} == {("*", None)}
        assert sum_counts(rows, "label_line") == {
            (None,): crossings["plain"],
            ("7",): crossings["a1"] + crossings["b1"],
        }
        rows = await query_rows(room, "--device", "a1", "--device", "plain", "--sum")
        assert sum_counts(rows) == {(): crossings["a1"] + crossings["plain"]}
        assert "no camera has the label 'site'" in await room.run_command(
            "counts", "--group-by", "site", expected_status=2
        )


@pytest.mark.slow
async def test_sums_without_minutes_survive_damage_a_lost_disk_and_the_loss_of_every_disk(tmp_path):
    room = ControlRoom(tmp_path, service_names=("feed", "second"))
    expected_counts = {(name,): count for name, count in store_fleet_counts(room).items()}

    async def check_counts():
        return sum_counts(await query_rows(room, "--group-by", "device_id"), "device_id") == expected_counts

    async def restart_services(change_directory, names=("feed", "second")):
        for name in names:
            await room.kill_server(name=name)
        for name in names:
            change_directory(get_data_directory(room, name))
        for name in names:
            await room.start_server(name=name)

    async with room.run_servers((Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED)):
        await room.enroll_devices(*DEVICE_IDS)
        directory = await wait_for_files(room)
        await wait_for_files(room, "second")
        await restart_services(delete_minutes)
        await poll_until(check_counts)

        (path,) = directory.glob(f"*.{files.get_shard('a1'):02d}.*.parquet")
        path.write_bytes(path.read_bytes().replace(b"PAR1", b"PAR2", 1))
        assert await check_counts()
        await wait_until(lambda: not path.exists() or path.read_bytes().startswith(b"PAR1"), 400)
        await wait_for_files(room)

        await restart_services(shutil.rmtree, ["second"])
        await wait_for_files(room, "second")
        await room.run_command("backup", "first.backup")
        await room.run_command("backup", "second.backup", "--base", "first.backup")
        assert not any(name.endswith(".parquet") for name in zipfile.ZipFile(tmp_path / "second.backup").namelist())
        exports = [(await room.run_command("feed", "export-sums", "sums", "--json"))["written"] for _ in range(2)]
        assert list(map(len, exports)) == [files.SHARD_COUNT + 1, 1]

        await restart_services(shutil.rmtree)
        await room.run_command("feed", "restore", "second.backup")
        await poll_until(check_counts)


@pytest.mark.slow
async def test_split_service_is_removed_only_once_its_parts_have_its_hourly_sums(tmp_path):
    room = ControlRoom(tmp_path, service_names=("feed", *HALVES), partitions=HALVES)
    crossings = store_fleet_counts(room)
    keys = [files.FileKey(START_MINUTE // 1440, shard) for shard in range(files.SHARD_COUNT)]
    await compute_in_child(write_files, get_data_directory(room), ALL_CAMERAS, keys, keys[0].hours, timeout_s=300)
    delete_minutes(get_data_directory(room))
    dangling_link = get_data_directory(room, "low") / files.DIRECTORY_NAME / files.INCOMING_DIRECTORY_NAME
    dangling_link.parent.mkdir(parents=True)
    dangling_link.symlink_to("absent")  # so no copy can be stored
    async with room.run_servers():
        await room.enroll_devices(*DEVICE_IDS)
        await room.run_command("fleet", "publish", "--yes")
        await wait_for_files(room, "high", files.SHARD_COUNT // 2)
        remove_service(room, "feed")
        output = await room.run_command("fleet", "publish", "--yes", expected_status=1)
        assert "low lacks reports of 2 hours" in output
        dangling_link.unlink()
        await wait_for_files(room, "low", files.SHARD_COUNT // 2)
        await room.run_command("fleet", "publish", "--yes")
        shutil.rmtree(get_data_directory(room) / files.DIRECTORY_NAME)  # so only the parts can supply the sums
        assert sum_counts(await query_rows(room, "--total")) == {(): sum(crossings.values())}
        assert sum_counts(await query_rows(room), "device_id") == {(name,): count for name, count in crossings.items()}
