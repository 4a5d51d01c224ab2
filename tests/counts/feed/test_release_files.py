"""The files in which release 0.3 has stored reports and counts."""

import asyncio
import subprocess
import sys

from dpsplit.counts.feed import database
from dpsplit.counts.feed.count_queries import query_counts
from dpsplit.protocol.control_room_messages import CountsRequest
from tests.counts.feed.test_lost_disks import count_walk
from tests.support.control_room import ControlRoom, poll_until
from tests.support.feed import ScriptedWorker
from tests.support.releases import THIRD_RELEASE_COMMIT, extract_release

# The edge has ten reports of one crossing each, and the service has stored the first five.
OLD_PROGRAM = """
import sys, time
from pathlib import Path
from dpsplit.edge.reporting.report_log import ReportLog
from dpsplit.feed import database
from tests.feed import test_state

test_state.START_MINUTE = int(time.time() // 60) - 10
with database.open_writer(Path(sys.argv[1], "feed", "feed", "feed.sqlite")) as connection:
    service = test_state.Service(connection)
    for second in range(10):
        service.edge.add_second(service.time_s + second, [20 + second])
    service.store_reports(service.edge.reports[:3])
    service.advance_time(60)  # which sums these into another table
    service.store_reports(service.edge.reports[:5])
ReportLog(Path(sys.argv[1], "edge", "edge-0")).write_changes(service.edge.reports, b"", {})
"""


async def test_stored_and_unread_crossings_count_once_and_new_ones_follow(tmp_path):
    room, options = ControlRoom(tmp_path / "fleet"), extract_release(THIRD_RELEASE_COMMIT, tmp_path)
    command = [sys.executable, "-c", OLD_PROGRAM, room.directory / "data"]
    await asyncio.to_thread(subprocess.run, command, cwd=tmp_path, check=True, **options)
    with database.open_reader(
        room.directory / "data" / "feed" / "feed" / database.FILE_NAME
    ) as reader:  # as a backup does
        assert query_counts(reader, CountsRequest([0, 2**30])).series[0].values == [5]
    async with room.run_servers():
        await room.enroll_devices("camera")
        assert await room.count_crossings() == 5
        for expected_count, sequence in ((10, 1000), (11, 5000)):
            async with room.run_scripted_edge(worker=ScriptedWorker(sequence=sequence)) as worker:
                await poll_until(room.count_crossings, expected_count.__eq__)
                assert await count_walk(room, worker) == expected_count + 1
