"""While the services read a backlog, they answer for the minutes before it, and never with fewer counts."""

import asyncio
import contextlib
import shutil
import sqlite3
import tempfile
import time
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.feed import database
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.counts.reporting.report_outbox import ReportOutbox
from dpsplit.protocol.control_room_messages import QUERY_COUNTS, CountsRequest
from dpsplit.protocol.count_messages import NumberedReport, ReadReportsRequest
from tests.counts.feed.test_lost_disks import SERVICE_NAMES
from tests.counts.feed.test_state import Edge
from tests.support.control_room import ControlRoom, poll_until


def write_reports(directory, run_id, minutes):
    """Write one report with one crossing for each of `minutes`."""
    edge = Edge(run_id)
    for index, minute in enumerate(minutes, 1):
        edge.add_second(60 * minute, [10**9 * run_id + 100 * index])
    with contextlib.closing(ReportLog(directory)) as log:
        log.write_changes(edge.reports, b"", {})
    return edge.reports


@settings(max_examples=30)
@given(st.lists(st.lists(st.integers(1, 6), min_size=1, max_size=8), min_size=1, max_size=3))
def test_an_edge_states_the_first_minute_of_all_unread_reports_in_any_order(run_minutes):
    with tempfile.TemporaryDirectory() as directory:
        for run_id, minutes in enumerate(run_minutes, 1):
            write_reports(Path(directory), run_id, minutes)
        unread_minutes, numbers = [minute for minutes in run_minutes for minute in minutes][1:], {}
        with contextlib.closing(ReportLog(Path(directory))) as log:
            while unread_minutes:
                response = log.read_reports(ReadReportsRequest(target_size_bytes=1, stored_numbers=numbers))
                assert response.first_unread_minute == min(unread_minutes)
                numbers[response.reports[0].run_id] = response.reports[0].number
                del unread_minutes[0]


@pytest.mark.parametrize("has_later_run", [False, True])
def test_an_edge_states_no_minute_for_the_reports_of_an_earlier_release(tmp_path, has_later_run):
    write_reports(tmp_path, 1, [5, 5])
    with contextlib.closing(sqlite3.connect(tmp_path / "reports.sqlite")) as connection:
        connection.execute("DROP TABLE first_minutes")
    if has_later_run:
        write_reports(tmp_path, 2, [6])
    with contextlib.closing(ReportLog(tmp_path)) as log:
        assert log.read_reports(ReadReportsRequest(target_size_bytes=1)).first_unread_minute == 0


async def test_the_first_minute_includes_reports_in_memory(tmp_path):
    (report,) = write_reports(tmp_path / "other", 2, [7])
    write_reports(tmp_path, 1, [9, 9])
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        await outbox.read_saved_state()
        outbox._unwritten_reports.append(NumberedReport(outbox.run_id, 1, report.content))
        request = ReadReportsRequest(target_size_bytes=1, stored_numbers={})
        await poll_until(lambda: outbox.read_reports(request), lambda response: response.first_unread_minute == 7, 20)


def slow_down_reads(handler):
    async def handle_call(caller, request):
        await asyncio.sleep(0.2)
        return await handler(caller, structs.replace(request, target_size_bytes=1))

    return handle_call


@pytest.mark.parametrize("fault", [None, "peer_down", "lost_disk", "old_disk", "early_report"])
async def test_services_that_start_with_a_backlog_answer_for_earlier_minutes(tmp_path, fault):
    async def count_early_crossings(service):
        """Return None for a refusal."""
        with contextlib.suppress(UnavailableError):
            request = CountsRequest([minute - 300, minute - 120], "camera")
            response = await room.monitor.client.call_method(service, QUERY_COUNTS, request, timeout_s=30)
            return sum(series.values[0] or 0 for series in response.series if series.kind == "line")

    minute, edge_directory = int(time.time() // 60), tmp_path / "data" / "edge"
    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        first, second = room.configuration.feed_services
        write_reports(edge_directory / "edge-1", 1, [minute - 180] * 20)
        async with room.run_scripted_edge("edge-1"):
            for service in first, second:
                await poll_until(lambda item=service: count_early_crossings(item), lambda count: count == 20)
        for name in SERVICE_NAMES:
            await room.kill_server(name=name)
        write_reports(edge_directory / "edge-0", 2, [minute - 10] * 1000 + [minute - 180] * (fault == "early_report"))
        if fault in ("lost_disk", "old_disk"):
            shutil.rmtree(tmp_path / "data" / "feed" / "feed")
        if fault == "old_disk":  # it has no count, and takes no snapshot
            with database.open_writer(tmp_path / "data" / "feed" / "feed" / database.FILE_NAME) as connection:
                connection.execute("UPDATE running_time SET time_s = ?", [time.time()])
        async with room.run_scripted_edge(wrap_handler=slow_down_reads, has_layout=False):
            for name in ("second",) if fault == "peer_down" else ("second", "feed"):
                await room.start_server(name=name)
            if fault == "early_report":
                await asyncio.sleep(2)
                assert await count_early_crossings(second) is None
            else:
                assert (
                    await poll_until(lambda: count_early_crossings(second), lambda count: count is not None, 30) == 20
                )
            if fault == "lost_disk":
                assert await poll_until(lambda: count_early_crossings(first), lambda count: count is not None) == 20
            if fault == "old_disk":
                await asyncio.sleep(2)
                assert await count_early_crossings(first) is None
