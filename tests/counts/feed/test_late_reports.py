"""Reports that an edge has skipped during read errors are stored and published once, when they can be read again."""

import contextlib
import sqlite3

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.reporting.publication_rights import PublicationRights
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.protocol.count_messages import NumberedReport, ReadReportsRequest, decompress_report
from tests.counts.feed.test_lost_disks import count_walk
from tests.counts.feed.test_state import Edge, open_service
from tests.edge.test_report_disk_faults import fail_reads
from tests.support.control_room import poll_until
from tests.support.deployment import wait_until
from tests.support.feed import WALK


def add_crossing_reports(service, report_count):
    for second in range(report_count):
        service.edge.add_second(service.time_s + second, [100 * (second + 1)])
    return service.edge.reports


def build_request(service, publisher_id=1):
    state = service.state
    return ReadReportsRequest(True, 2**16, state.read_stored_numbers("edge-0"), publisher_id, gaps=state.gaps)


def poll_log(service, log):
    with contextlib.suppress(UnavailableError):
        response = log.read_reports(build_request(service))
        service.store_reports([*response.late_reports, *response.reports])


def build_read_error():
    """The log skips a report at once after this error."""
    error = sqlite3.DatabaseError("database disk image is malformed")
    error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
    return error


def fail_positions(monkeypatch, positions, on_failure=lambda: None):
    def read_content(log, position):
        if position in positions:
            on_failure()
            raise build_read_error()
        return original(log, position)

    original = ReportLog._read_content
    monkeypatch.setattr(ReportLog, "_read_content", read_content)


@pytest.mark.parametrize("has_copy", [False, True])
def test_service_gets_every_report_after_read_errors_of_11_minutes(tmp_path, has_copy):
    with open_service() as service, open_service() as peer:
        reports = [
            structs.replace(item, content=item.content.ljust(1500)) for item in add_crossing_reports(service, 20)
        ]
        with contextlib.closing(ReportLog(tmp_path)) as log:
            log.write_changes(reports, b"", {})
        time_s = 0
        with contextlib.closing(ReportLog(tmp_path, lambda: time_s)) as log:
            log._connection.executescript("BEGIN; SELECT * FROM state")
            log._save_grants = lambda *_: None  # it cannot begin a second transaction
            with fail_reads(tmp_path / "reports.sqlite"):
                for time_s in range(0, 661, 30):  # noqa: B007
                    poll_log(service, log)
            assert service.query_gate().values == [2]
            if has_copy:
                peer.store_reports(reports)
                service.copy_counts(peer)
            service.restart()
            for time_s in 662, 663:  # noqa: B007
                poll_log(service, log)
        assert service.query_gate().values == [20] and service.state.gaps == {}


@settings(max_examples=60)
@given(st.lists(st.integers(1, 20), max_size=40), st.booleans())
def test_reports_in_any_order_count_once_and_observe_no_second_without_its_crossing(numbers, is_restarted):
    with open_service() as service:
        for second in range(20):
            service.edge.add_second(service.time_s + second, [100 * (second + 1)], layout_id=3)
        reports = service.edge.reports
        for number in numbers:
            service.store_reports([reports[number - 1]])
            if is_restarted:
                service.restart()
        if numbers:
            complete_count = sum(set(range(end - 4, end + 1)) <= set(numbers) for end in (5, 10, 15, 20))
            assert service.query_gate().observed_s[0] <= 5 * complete_count
            assert service.query_gate().values == [len(set(numbers))]
        service.store_reports(reports)
        assert service.query_gate().values == [20] and service.state.gaps == {}


@pytest.mark.parametrize("is_other_first", [False, True])
def test_a_late_crossing_that_another_session_reports_too_counts_once(is_other_first):
    with open_service() as service:
        reports, other = add_crossing_reports(service, 3), Edge(2)
        other.add_second(service.time_s, [100])
        service.store_reports(reports[1:])
        batches = [(reports[:1], "edge-0"), (other.reports, "edge-1")]
        for batch in reversed(batches) if is_other_first else batches:
            service.store_reports(*batch)
        assert service.query_gate().values == [3]


def test_a_malformed_late_report_is_not_requested_again():
    with open_service() as service:
        service.store_reports(add_crossing_reports(service, 3)[2:])
        service.store_reports([NumberedReport(1, 1, b"malformed")])
        assert service.state.gaps == {1: [(2, 2)]}


@pytest.mark.parametrize("is_edge_restarted", [False, True])
def test_a_slow_bad_sector_is_rarely_read_and_blocks_no_other_late_report(tmp_path, monkeypatch, is_edge_restarted):
    def advance_time():
        nonlocal time_s, failure_count
        time_s, failure_count = time_s + 1, failure_count + 1

    time_s, failure_count, positions = 0, 0, set(range(2, 10))
    fail_positions(monkeypatch, positions, advance_time)
    with open_service() as service:
        log = ReportLog(tmp_path, lambda: time_s)
        log.write_changes(add_crossing_reports(service, 10), b"", {})
        poll_log(service, log)
        if is_edge_restarted:
            log.close()
            log = ReportLog(tmp_path, lambda: time_s)
        positions -= {3, 4, 6, 7, 8, 9}
        failure_count = 0
        for _ in range(500):
            time_s += 1
            poll_log(service, log)
        log.close()
        assert service.query_gate().values == [8] and service.state.gaps == {1: [(2, 2), (5, 5)]}
        assert failure_count <= 6


def test_a_skipped_report_stays_granted_until_it_is_stored(tmp_path, monkeypatch):
    rights, positions, time_s = PublicationRights(), {2, 3}, 0
    fail_positions(monkeypatch, positions)
    with open_service() as service, contextlib.closing(ReportLog(tmp_path, lambda: time_s)) as log:
        log.write_changes(add_crossing_reports(service, 4), b"", {})
        for time_s in range(0, 12, 2):
            if time_s == 6:
                positions.clear()
            rights.record_poll(request := build_request(service))
            response = log.read_reports(request, 1)
            rights.record_offers(1, log.take_offers())
            rights.mark_rights(request, reports := [*response.late_reports, *response.reports])
            service.store_reports(reports)
        rows = service.connection.execute("SELECT number FROM unpublished_reports ORDER BY position")
        assert [number for (number,) in rows] == [1, 4, 2, 3]
        assert not any(rights.unsaved_owners.values())


def test_a_report_in_a_gap_is_not_transferred_before_it_is_stored():
    rights = PublicationRights()
    rights.restore_grants({(1, number): -1 for number in range(1, 400)})
    request = ReadReportsRequest(stored_numbers={1: 302}, publisher_id=1, gaps={1: [(2, 300)]})
    assert rights.list_transfers(request) == [(1, 1), (1, 301), (1, 302)]


def test_a_full_disk_deletes_no_report_in_a_gap(tmp_path):
    with contextlib.closing(ReportLog(tmp_path)) as log:
        log._connection.execute("PRAGMA max_page_count = 50")
        request = ReadReportsRequest(stored_numbers={1: 10}, gaps={1: [(3, 4)]})
        for number in range(1, 150):
            log.read_reports(request)
            with contextlib.suppress(UnavailableError):
                log.write_changes([NumberedReport(1, number, bytes(2000))], b"", {})
        assert [report.number for report in log.read_reports(ReadReportsRequest()).reports][:2] == [3, 4]


async def test_a_running_service_requests_the_reports_that_its_edge_has_skipped(room, monkeypatch):
    def read_content(log, position):
        content = original(log, position)
        if not first_positions and len(decompress_report(content).crossings):
            first_positions.append(position)
        if is_failing and position in first_positions:
            raise build_read_error()
        return content

    original, first_positions, is_failing = ReportLog._read_content, [], True
    monkeypatch.setattr(ReportLog, "_read_content", read_content)
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await wait_until(lambda: first_positions)
        await count_walk(room, worker)
        assert await room.count_crossings() == 1
        is_failing = False
        await poll_until(room.count_crossings, (2).__eq__, 20)
