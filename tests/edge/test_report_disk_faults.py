"""An edge's reports while its disk is full, unreadable or hung."""

import contextlib
import os
import threading
from pathlib import Path

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.reporting import report_outbox
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.counts.reporting.report_outbox import ReportOutbox
from dpsplit.protocol.count_messages import NumberedReport, ReadReportsRequest, ReadReportsResponse, ShapeNames
from tests.support.deployment import wait_until
from tests.support.reports import build_crossing


async def add_reports(outbox, report_count):
    builder = ReportBuilder({1: ShapeNames(("gate",), ())})
    for _ in range(report_count):
        builder.add_crossing(build_crossing(1), {1: ("pedestrian",)})
        await outbox.add_report(builder.take_report(), builder.build_tail())


@pytest.fixture
def outbox(tmp_path):
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        yield outbox


async def test_a_hung_disk_is_a_problem_and_reports_leave_from_memory(outbox, monkeypatch):
    await add_reports(outbox, 2)
    is_released, write_changes = threading.Event(), ReportLog.write_changes
    monkeypatch.setattr(ReportLog, "write_changes", lambda *values: (is_released.wait(60), write_changes(*values)))
    try:
        await add_reports(outbox, 2)
        await wait_until(lambda: outbox.problem)
        response = await outbox.read_reports(ReadReportsRequest(stored_numbers={outbox.run_id: 1}))
        assert [report.number for report in response.reports] == [2, 3, 4]
    finally:
        is_released.set()
    await wait_until(lambda: not outbox.problem)


async def test_reports_in_memory_skip_no_unread_report_of_an_unreadable_disk(outbox, monkeypatch):
    def raise_error(*arguments, **options):
        raise OSError("input/output error")

    async def read_reports():
        reports = (await outbox.read_reports(ReadReportsRequest(stored_numbers=numbers))).reports
        numbers.update({report.run_id: report.number for report in reports})
        return len(reports)

    numbers = {}
    await add_reports(outbox, 15)
    with monkeypatch.context() as patch:
        for name in ("write_changes", "read_reports"):
            patch.setattr(ReportLog, name, raise_error)
        assert await read_reports() == 0
        await add_reports(outbox, 2)
        assert await read_reports() == 2
    await add_reports(outbox, 1)
    assert await read_reports() == 16


def test_a_full_disk_deletes_no_unread_report(tmp_path):
    log, stored_numbers = ReportLog(tmp_path), []
    log._connection.execute("PRAGMA max_page_count = 50")
    for number in range(1, 150):
        with contextlib.suppress(UnavailableError):
            log.write_changes([NumberedReport(1, number, bytes(2000))], b"", {})
            stored_numbers.append(number)
    reports = log.read_reports(ReadReportsRequest(target_size_bytes=2**22)).reports
    assert len(stored_numbers) < 149 and [report.number for report in reports] == stored_numbers


def test_a_damaged_page_keeps_no_later_report_from_being_read(tmp_path):
    log = ReportLog(tmp_path)
    log.write_changes([NumberedReport(1, number, b"%03d" % number * 500) for number in range(1, 21)], b"", {})
    log.close()
    content = bytearray((path := tmp_path / "reports.sqlite").read_bytes())
    page_start = content.index(b"009" * 500) // 4096 * 4096
    content[page_start : page_start + 4096] = bytes(4096)
    path.write_bytes(content)
    reports = ReportLog(tmp_path).read_reports(ReadReportsRequest()).reports
    assert [report.number for report in reports] == [*range(1, 9), *range(11, 21)]


@contextlib.contextmanager
def fail_reads(path):
    """Give SQLite a descriptor of this process's memory, whose unmapped start fails each read with EIO."""
    (descriptor,) = (int(item.name) for item in Path("/proc/self/fd").iterdir() if item.resolve() == path.resolve())
    with os.fdopen(os.dup(descriptor), "rb") as original, Path("/proc/self/mem").open("rb") as memory:
        os.dup2(memory.fileno(), descriptor)
        try:
            yield
        finally:
            os.dup2(original.fileno(), descriptor)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_read_errors_skip_no_report_unless_they_last(tmp_path, is_permanent):
    def read_numbers():
        return [report.number for report in log.read_reports(ReadReportsRequest()).reports]

    with contextlib.closing(ReportLog(tmp_path)) as log:
        log.write_changes([NumberedReport(1, number, bytes(1500)) for number in range(1, 21)], b"", {})
    time_s = 0
    with contextlib.closing(ReportLog(tmp_path, lambda: time_s)) as log:  # its cache has only the last page of reports
        log._connection.executescript("BEGIN; SELECT * FROM state")  # SQLite then keeps the size of the file
        with fail_reads(tmp_path / "reports.sqlite"):
            for time_s in -1000, *range(0, 601, 50):  # noqa: B007
                with pytest.raises(UnavailableError, match="disk I/O error"):
                    read_numbers()
            time_s = 650
            assert not is_permanent or read_numbers() == [19, 20]
        assert read_numbers() == list(range(1, 21))


@pytest.mark.parametrize(("stored_number", "expected_counts"), [(0, (0, 15)), (12, (3, 0))])
async def test_a_read_that_times_out_counts_the_reports_that_remain_on_the_disk(
    outbox, monkeypatch, stored_number, expected_counts
):
    await add_reports(outbox, 15)
    is_released = threading.Event()
    monkeypatch.setattr(report_outbox, "_MIN_HANG_DURATION_S", 60)
    monkeypatch.setattr(ReportLog, "read_reports", lambda *_, **__: is_released.wait(60) and ReadReportsResponse([], 0))
    response = await outbox.read_reports(ReadReportsRequest(stored_numbers={outbox.run_id: stored_number}))
    is_released.set()
    assert (len(response.reports), response.remaining_count) == expected_counts


def test_a_read_synchronises_nothing_and_later_writes_do(tmp_path):
    def record_mode(statement):
        if statement.startswith("PRAGMA synchronous ="):
            modes.append(statement.split()[-1])
        elif statement == "COMMIT":
            commit_modes.append(modes[-1])

    log, modes, commit_modes = ReportLog(tmp_path), ["FULL"], []
    log.write_changes([NumberedReport(1, 1, b"a")], b"", {})
    log._connection.set_trace_callback(record_mode)
    log.read_reports(ReadReportsRequest(can_publish=True))
    log.write_changes([NumberedReport(1, 2, b"b")], b"", {})
    assert commit_modes == ["NORMAL", "FULL"]
