"""Numbers an edge's reports, and serves each once it is durable. While the disk fails, they are served from memory."""

import asyncio
import collections
import logging
import secrets
import time
from collections.abc import Callable, Mapping
from concurrent import futures
from pathlib import Path
from typing import TypeVar

from msgspec import structs

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.counts.reporting.publication_rights import PublicationRights
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.counts.reporting.report_minutes import find_first_minute
from dpsplit.protocol.count_messages import (
    CountReport,
    NumberedReport,
    ReadReportsRequest,
    ReadReportsResponse,
    ReportKey,
    compress_report,
)
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition
from dpsplit.protocol.replay_messages import ReportPosition
from dpsplit.protocol.report_partitions import select_partition

# An older report leaves a gap in the numbers, by which a service marks its time as missing.
_MAX_UNWRITTEN_REPORT_COUNT = 900
_MAX_MEMORY_RESPONSE_REPORT_COUNT = 10
_RECENT_REPORT_COUNT = 10  # written reports that stay in memory, for a service that is behind when the disk fails
_DISK_TIMEOUT_S = 1.5  # below the timeout of a service's poll
_MIN_HANG_DURATION_S = 5
_OPEN_TIMEOUT_S = 10

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


async def _select_cameras(response: ReadReportsResponse, partition: Partition) -> None:
    response.tail = response.tail and select_partition(response.tail, partition)
    for report in (*response.reports, *response.late_reports, *response.transferred_reports):
        report.content = select_partition(report.content, partition)
        await asyncio.sleep(0)  # a backlog must not block the control process


class ReportOutbox:
    def __init__(self, directory: Path) -> None:
        self.run_id = secrets.randbits(52)
        self._directory, self._thread = directory, futures.ThreadPoolExecutor(1)
        self._log: ReportLog | None = None
        self._error: str | None = None
        self._operation_start_s: float | None = None  # of the running call of the log
        self._write_task: asyncio.Task[None] | None = None
        self.next_position = ReportPosition(self.run_id, 1)  # of the next report that has content
        self._recent_reports = collections.deque[NumberedReport](maxlen=_RECENT_REPORT_COUNT)
        self._unwritten_reports = collections.deque[NumberedReport](maxlen=_MAX_UNWRITTEN_REPORT_COUNT)
        self._unwritten_buckets: dict[int, bytes] = {}
        self._written_numbers: dict[int, int] = {}  # by run of this process
        self._rights = collections.defaultdict[Partition, PublicationRights](PublicationRights)
        self._saved_owners = collections.deque[tuple[Partition, dict[ReportKey, int]]]()
        # The log offers each report once, also in a read that ends after its timeout.
        self._log_offers = collections.deque[tuple[Partition, int, list[NumberedReport]]]()
        self._last_key: ReportKey = (0, 0)  # of the latest report
        self._is_closed = False

    @property
    def problem(self) -> str | None:
        cause = f"the disk has not answered for over {_MIN_HANG_DURATION_S} s" if self._is_hung() else self._error
        return cause and f"counts cannot be kept: {cause}"

    async def read_saved_state(self) -> tuple[dict[int, bytes], bytes]:
        """Return the layout buckets and the context that the previous process wrote."""

        def read_state(log: ReportLog) -> tuple[dict[int, bytes], bytes]:
            self._saved_owners.extend(log.take_saved_owners().items())
            return log.layout_buckets, log.context

        return await self._use_log(read_state, _OPEN_TIMEOUT_S) or ({}, b"")

    def add_layout_buckets(self, buckets: Mapping[int, bytes]) -> None:
        self._unwritten_buckets |= buckets

    async def add_report(self, report: CountReport, tail: CountReport, context: bytes = b"") -> None:
        """A write that exceeds `_DISK_TIMEOUT_S` continues in the background, and no other starts meanwhile."""
        if report.cameras or tail.cameras:
            position = self.next_position
            self._unwritten_reports.append(NumberedReport(position.run_id, position.number, compress_report(report)))
            self.next_position = ReportPosition(position.run_id, position.number + 1)
            self._last_key = position.run_id, position.number
        if self._write_task is None:
            self._write_task = asyncio.create_task(self._write_changes(tail, context))
            await asyncio.wait([self._write_task], timeout=_DISK_TIMEOUT_S)
        if (task := self._write_task).done():
            self._write_task = None
            task.result()

    def has_new_report(self, stored_numbers: Mapping[int, int]) -> bool:
        """Return whether a service lacks the latest report of this process."""
        run_id, number = self._last_key
        return stored_numbers.get(run_id, 0) < number

    async def read_reports(self, request: ReadReportsRequest) -> ReadReportsResponse:
        if self._is_closed:
            raise UnavailableError("the edge is stopping")

        def read_log(log: ReportLog) -> ReadReportsResponse:
            response = log.read_reports(request, publisher_id)
            self._log_offers.append((request.partition, publisher_id, log.take_offers()))
            self._saved_owners.extend(log.take_saved_owners().items())
            response.transferred_reports = log.read_listed_reports(keys, request.target_size_bytes)
            return response

        rights = self._rights[request.partition]
        rights.record_poll(request)
        publisher_id = rights.select_publisher(request)
        keys = [] if self.problem else rights.list_transfers(request)
        unwritten_reports = list(self._unwritten_reports)  # another service may have read them from memory
        response = None if self._is_hung() else await self._use_log(read_log, _DISK_TIMEOUT_S)
        last_numbers = self._log.get_last_numbers() if self._log else {}
        while self._saved_owners:
            partition, owners = self._saved_owners.popleft()
            self._rights[partition].restore_grants(owners)
        while self._log_offers:
            partition, owner, offers = self._log_offers.popleft()
            self._rights[partition].record_offers(owner, offers)
        if response is None or (self.problem and not response.reports):
            log_response, response = response, self._read_memory(request)
            if log_response and log_response.late_reports:
                response.late_reports = log_response.late_reports
                response.remaining_count += log_response.remaining_count
            rights.record_offers(publisher_id, response.reports)
        if self.problem or len(unwritten_reports) > _RECENT_REPORT_COUNT:
            response.first_unread_minute = 0
        elif response.first_unread_minute:
            response.first_unread_minute = min(
                [response.first_unread_minute, *map(find_first_minute, unwritten_reports)]
            )
        rights.mark_rights(request, [*response.reports, *response.late_reports])
        response.peer_grants = rights.list_peer_grants(request.publisher_id)
        granted_numbers = [(grant.run_id, grant.last_number) for grant in response.peer_grants]
        for run_id, number in *rights.get_granted_numbers().items(), *granted_numbers:
            last_numbers[run_id] = max(number, last_numbers.get(run_id, 0))
        response.last_numbers = last_numbers
        if request.partition != ALL_CAMERAS:
            await _select_cameras(response, request.partition)
        return response

    def close(self) -> None:
        self._is_closed = True
        futures.wait([self._thread.submit(lambda: self._log.close() if self._log else None)], _MIN_HANG_DURATION_S)
        self._thread.shutdown(wait=False)

    def _is_hung(self) -> bool:
        start_s = self._operation_start_s
        return start_s is not None and time.monotonic() - start_s > _MIN_HANG_DURATION_S

    def _read_memory(self, request: ReadReportsRequest) -> ReadReportsResponse:
        """A service never returns to a lower number, so a run waits while its next report is only on the disk."""
        numbers, unread = dict(request.stored_numbers), []
        for report in (*self._recent_reports, *self._unwritten_reports):
            number = numbers.get(report.run_id, 0)
            if report.number == number + 1 or report.number > number >= self._written_numbers.get(report.run_id, 0):
                numbers[report.run_id] = report.number
                unread.append(report)
            elif report.number > number and report.run_id == self.next_position.run_id and self.problem:
                # Later reports need not wait. The gap before number 2 marks the time that they deferred as missing.
                self.next_position = ReportPosition(secrets.randbits(52), 2)
        reports = unread[:_MAX_MEMORY_RESPONSE_REPORT_COUNT]
        reports = [structs.replace(report, should_publish=request.can_publish) for report in reports]
        remaining_count = len(unread) - len(reports)
        if self._log and not self.problem:  # a later poll reads the slow disk
            remaining_count += self._log.count_unread_reports(numbers)
        return ReadReportsResponse(reports, remaining_count)

    async def _write_changes(self, tail: CountReport, context: bytes) -> None:
        reports, buckets = list(self._unwritten_reports), dict(self._unwritten_buckets)
        owners = {partition: rights.unsaved_owners for partition, rights in self._rights.items()}
        for rights in self._rights.values():
            rights.unsaved_owners = {}

        def write_changes(log: ReportLog) -> bool:
            log.write_changes(reports, compress_report(tail) if tail.cameras else b"", buckets, context, owners)
            return True

        if not self._is_closed and await self._use_log(write_changes, None):
            self._error, self._unwritten_buckets = None, dict(self._unwritten_buckets.items() - buckets.items())
            for report in reports:
                self._written_numbers[report.run_id] = report.number
                if self._unwritten_reports[0] is report:
                    self._recent_reports.append(self._unwritten_reports.popleft())
        else:  # the publisher's next poll ends a saved grant again
            for partition, rights in self._rights.items():
                unsaved_owners = owners.get(partition, {}) | rights.unsaved_owners
                rights.unsaved_owners = {key: item for key, item in unsaved_owners.items() if item}

    async def _use_log(self, operation: Callable[[ReportLog], ResultT], timeout_s: float | None) -> ResultT | None:
        """Return None if the disk fails or exceeds `timeout_s`, which must stop neither detection nor counting."""

        def run_operation() -> ResultT | None:
            self._operation_start_s = time.monotonic()
            try:
                self._log = self._log or ReportLog(self._directory)
                return operation(self._log)
            except (DpsplitError, OSError) as error:
                if self._error is None:
                    _logger.error("this edge cannot keep its counts, so only the feed services do: %s", error)
                self._error = str(error)
                return None
            finally:
                self._operation_start_s = None

        try:
            async with asyncio.timeout(timeout_s):
                return await asyncio.wrap_future(self._thread.submit(run_operation))
        except TimeoutError:
            return None
