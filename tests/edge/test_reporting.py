"""An edge's file of reports, and its queue of liveness."""

import sqlite3

import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.counts.reporting.liveness_queue import LivenessQueue
from dpsplit.counts.reporting.report_log import FILE_NAME, ReportLog
from dpsplit.counts.reporting.report_outbox import ReportOutbox
from dpsplit.protocol.count_messages import REPORT_RETENTION_S, NumberedReport, ReadReportsRequest
from dpsplit.protocol.feed_messages import MAX_REPORT_BYTES


def list_reports(log, stored_numbers=(), *, can_publish=False):
    reports = log.read_reports(ReadReportsRequest(can_publish, stored_numbers=dict(stored_numbers))).reports
    return [(item.run_id, item.number) for item in reports if item.should_publish == can_publish]


def test_reports_outlast_restarts_and_reads_for_24_hours_of_running(tmp_path):
    log = ReportLog(tmp_path, lambda: 1e6)
    log.write_changes([NumberedReport(7, 1, b"a"), NumberedReport(7, 2, b"b")], b"", {3: b"lines"})
    log.close()
    time_s = 5
    log = ReportLog(tmp_path, lambda: time_s)
    time_s += REPORT_RETENTION_S - 1
    log.write_changes([NumberedReport(2, 1, b"c")], b"", {})
    assert log.layout_buckets == {3: b"lines"} and list_reports(log, {7: 1}) == [(7, 2), (2, 1)]
    assert list_reports(log, {7: 9}) == [(2, 1)] and list_reports(log, {7: 2, 2: 1}) == []
    assert list_reports(log) == list_reports(log, {99: 1}) == [(7, 1), (7, 2), (2, 1)]
    time_s += 2
    log.write_changes([], b"", {})
    assert list_reports(log) == [(2, 1)]


def test_a_report_is_published_once_and_a_tail_is_reported_after_a_restart(tmp_path):
    log = ReportLog(tmp_path)
    log.write_changes([NumberedReport(7, 1, b"a")], b"tail", {})
    assert log.read_reports(ReadReportsRequest()).tail == b"tail"
    assert [list_reports(log, can_publish=True) for _ in range(2)] == [[(7, 1)], []]
    log.close()
    first, second = ReportLog(tmp_path).read_reports(ReadReportsRequest(can_publish=True)).reports
    assert not first.should_publish and second.content == b"tail"


def test_the_oldest_reports_make_room_on_a_full_disk(tmp_path):
    log, stored_numbers = ReportLog(tmp_path), []
    log._connection.execute("PRAGMA max_page_count = 150")
    for number in range(1, 400):
        try:
            log.write_changes([NumberedReport(1, number, bytes(2000))], b"", {})
            stored_numbers.append(number)
            list_reports(log, {1: number})
        except UnavailableError:
            assert stored_numbers[-1] == number - 1
    assert len(stored_numbers) < 399 and list_reports(log, {1: stored_numbers[-2]}) == [(1, stored_numbers[-1])]


def test_a_file_of_a_later_format_is_refused(tmp_path):
    ReportLog(tmp_path).close()
    sqlite3.connect(tmp_path / FILE_NAME).execute("PRAGMA user_version = 2")
    with pytest.raises(InvalidInputError, match="got format version 2"):
        ReportLog(tmp_path)


async def test_a_read_that_arrives_while_the_edge_stops_is_refused(tmp_path):
    (outbox := ReportOutbox(tmp_path)).close()
    with pytest.raises(UnavailableError, match="stopping"):
        await outbox.read_reports(ReadReportsRequest())


def test_the_newest_frames_of_watched_cameras_fill_at_most_half_a_report():
    queue, parts = LivenessQueue(), [bytes([index]) * 2**17 for index in range(100)]
    queue.watched_device_ids = ["camera"]
    queue.add_frame_parts(parts)
    assert queue.take_frame_parts() == parts[-MAX_REPORT_BYTES // 2**18 :] and not queue.take_frame_parts()
