"""A backup holds the vehicle positions of its machine."""

import errno
import os
import shutil
import zipfile

from dpsplit.administration.recovery.backup_file import write_backup
from dpsplit.common.files import lock_directory
from dpsplit.counts.queries.positions import day_files
from dpsplit.protocol.identity import Role
from dpsplit.store.client import connect_store
from tests.counts.feed.test_lost_disks import count_walk
from tests.support.control_room import ControlRoom

DAY = 20_484  # 2026-01-31
ROLES = (Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED)


async def import_rows(room, *rows):
    """Each row has the day and the second of bus-1 at 7 degrees east, and its latitude."""
    lines = [f"bus-1,{day * day_files.DAY_S + second},{latitude},7\n" for day, second, latitude in rows]
    (room.directory / "positions.csv").write_text("vehicle,time,latitude,longitude\n" + "".join(lines))
    await room.run_command("positions", "import", "positions.csv")


def read_rows(room):
    directory = day_files.get_directory(room.configuration)
    return [
        (day, second, latitude / day_files.STEPS_PER_DEGREE)
        for day in day_files.list_days(directory)
        for second, latitude, _ in day_files.read_tracks(directory, day)["bus-1"].tolist()
    ]


def list_saved_days(path):
    with zipfile.ZipFile(path) as archive:
        return [name for name in archive.namelist() if name.startswith("positions/")]


async def test_restore_adds_the_saved_positions_to_later_ones_and_repairs_a_damaged_day(tmp_path):
    room = ControlRoom(tmp_path)
    directory = day_files.get_directory(room.configuration)
    saved_rows = [(DAY, 1, 51), (DAY, 2, 52), (DAY + 1, 1, 53), (DAY + 1, 2, 54)]
    async with room.run_servers(ROLES):
        await room.enroll_devices("camera")
        await import_rows(room, *saved_rows[:3])
        await room.run_command("backup", "monday")
        await import_rows(room, saved_rows[3])
        result = await room.run_command("backup", "tuesday", "--base", "monday", "--json")
        assert (result["earlier_files"], result["position_day_count"]) == (["monday"], 2)
        assert list_saved_days(tmp_path / "tuesday") == [f"positions/{DAY + 1}.npz"]

        (directory / "2026-02-01.npz").write_bytes(b"")
        output = await room.run_command("backup", "wednesday", "--base", "tuesday", expected_status=1)
        assert "2026-02-01.npz is damaged" in output
        await room.run_command("feed", "restore", "wednesday")
        assert read_rows(room) == saved_rows

    shutil.rmtree(directory)
    await import_rows(room, (DAY, 2, 40), (DAY, 3, 41))
    (tmp_path / "monday").rename(tmp_path / "moved")
    assert "monday" in await room.run_command("feed", "restore", "tuesday", expected_status=1)
    assert read_rows(room) == [(DAY, 2, 40), (DAY, 3, 41), *saved_rows[2:]]
    (tmp_path / "moved").rename(tmp_path / "monday")
    await room.run_command("restore", "tuesday")
    assert read_rows(room) == [saved_rows[0], (DAY, 2, 40), (DAY, 3, 41), *saved_rows[2:]]


async def test_positions_that_cannot_be_listed_fail_a_backup_and_locked_ones_block_no_counts(tmp_path, monkeypatch):
    room = ControlRoom(tmp_path)
    directory = day_files.get_directory(room.configuration)

    def deny_directory(list_entries):
        def list_other_entries(path="."):
            if str(path) == str(directory):
                raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))
            return list_entries(path)

        return list_other_entries

    async with room.run_servers(ROLES):
        await room.enroll_devices("camera")
        await import_rows(room, (DAY, 1, 51))
        async with room.run_scripted_edge() as worker:
            await count_walk(room, worker)
        await room.run_command("backup", "monday")
        with monkeypatch.context() as patch:  # root ignores a directory's mode
            patch.setattr(os, "scandir", deny_directory(os.scandir))
            patch.setattr(os, "listdir", deny_directory(os.listdir))
            async with connect_store(room.operator) as store:
                header = await write_backup(room.operator, store, tmp_path / "tuesday", base_path=tmp_path / "monday")
        assert str(directory) in (header.counts_problem or "")
        assert list(header.position_days) == [DAY]

        await room.kill_server()
        shutil.rmtree(tmp_path / "data" / "feed" / "feed")
        await room.start_server()
        with lock_directory(directory, "a test"):
            assert "in use by an import" in await room.run_command("feed", "restore", "monday", expected_status=1)
        assert await room.count_crossings() == 1
