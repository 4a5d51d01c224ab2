"""Numbers an edge's reports, and serves each once it is durable. While the disk fails, they are served from memory."""

import asyncio
import collections
import functools
import itertools
import logging
import secrets
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from msgspec import structs

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.edge.reporting.report_log import ReportLog
from dpsplit.protocol.count_messages import (
    CountReport,
    NumberedReport,
    ReadReportsRequest,
    ReadReportsResponse,
    compress_report,
)

# An older report leaves a gap in the numbers, by which a service marks its time as missing.
_MAX_UNWRITTEN_REPORT_COUNT = 900
_MAX_MEMORY_RESPONSE_REPORT_COUNT = 10

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


class ReportOutbox:
    def __init__(self, directory: Path) -> None:
        self.run_id = secrets.randbits(52)
        self.problem: str | None = None
        self._directory, self._thread = directory, ThreadPoolExecutor(1)
        self._log: ReportLog | None = None
        self._numbers = itertools.count(1)
        self._unwritten_reports: collections.deque[NumberedReport] = collections.deque(
            maxlen=_MAX_UNWRITTEN_REPORT_COUNT
        )
        self._unwritten_buckets: dict[int, bytes] = {}
        self._published_number = 0
        self._is_closed = False

    async def read_layout_buckets(self) -> dict[int, bytes]:
        return await self._use_log(lambda log: log.layout_buckets) or {}

    def add_layout_buckets(self, buckets: Mapping[int, bytes]) -> None:
        self._unwritten_buckets |= buckets

    async def add_report(self, report: CountReport, tail: CountReport) -> None:
        if report.cameras or tail.cameras:
            self._unwritten_reports.append(NumberedReport(self.run_id, next(self._numbers), compress_report(report)))
        reports, buckets = list(self._unwritten_reports), dict(self._unwritten_buckets)

        def write_changes(log: ReportLog) -> bool:
            log.write_changes(reports, compress_report(tail) if tail.cameras else b"", buckets)
            return True

        if await self._use_log(write_changes):
            self.problem, self._unwritten_buckets = None, dict(self._unwritten_buckets.items() - buckets.items())
            self._unwritten_reports.clear()

    async def read_reports(self, request: ReadReportsRequest) -> ReadReportsResponse:
        number = request.number if request.run_id == self.run_id else 0
        unwritten = [report for report in self._unwritten_reports if report.number > number] if self.problem else []
        response = None
        if not (self.problem and self._unwritten_reports and number >= self._unwritten_reports[0].number):
            response = await self._use_log(functools.partial(ReportLog.read_reports, request=request))
        if not (response and response.reports):
            reports = unwritten[:_MAX_MEMORY_RESPONSE_REPORT_COUNT]
            reports = [structs.replace(report, should_publish=request.can_publish) for report in reports]
            response = ReadReportsResponse(reports, len(unwritten) - len(reports))
        for report in response.reports:
            if report.should_publish and report.run_id == self.run_id:
                report.should_publish = report.number > self._published_number
                self._published_number = max(self._published_number, report.number)
        return response

    def close(self) -> None:
        self._is_closed = True
        self._thread.shutdown()
        if self._log:
            self._log.close()

    async def _use_log(self, operation: Callable[[ReportLog], ResultT]) -> ResultT | None:
        """Return None if the disk fails, which must stop neither detection nor counting."""

        def run_operation() -> ResultT:
            self._log = self._log or ReportLog(self._directory)
            return operation(self._log)

        if self._is_closed:
            raise UnavailableError("the edge is stopping")
        try:
            return await asyncio.wrap_future(self._thread.submit(run_operation))
        except (DpsplitError, OSError) as error:
            if self.problem is None:
                _logger.error("this edge cannot keep its counts, so only the feed services do: %s", error)
            self.problem = f"counts cannot be kept: {error}"
            return None
