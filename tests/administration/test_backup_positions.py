"""A backup holds the vehicle positions of its machine."""

import shutil
import zipfile

from dpsplit.counts.queries.positions import day_files
from dpsplit.protocol.identity import Role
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
