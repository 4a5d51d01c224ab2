"""Dates an edge's reports from between a reboot, which may have changed its clock, and a service's answer."""

import asyncio
import contextlib
import math
import time

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.edge.reporting.report_shifting import shift_report
from dpsplit.protocol.count_messages import NumberedReport, compress_report, decompress_report

_MAX_READ_DELAY_S = 1
_DATING_TIMEOUT_S = 45  # after a service's first read; its time settles within 30 s
_MAX_SHIFTED_RUN_COUNT = 100


class ReportDates:
    def __init__(self) -> None:
        self.undated_run_ids: list[int] = []  # of the processes since the reboot
        self.shifts: dict[
            int, tuple[int, int]
        ] = {}  # by run: the last number that has a wrong time, and the seconds to add
        self._is_dated, self._first_read_at_s = asyncio.Event(), math.inf

    def date_runs(self, shift_s: int, last_number: int) -> None:
        """`last_number` is that of the current run, which is the last undated one."""
        if shift_s:
            shifts = dict.fromkeys(self.undated_run_ids, (2**52, shift_s))
            shifts[self.undated_run_ids[-1]] = last_number, shift_s
            self.shifts = dict(list((self.shifts | shifts).items())[-_MAX_SHIFTED_RUN_COUNT:])
        self.undated_run_ids = []
        self._is_dated.set()

    async def wait_until_dated(self, reports: list[NumberedReport]) -> None:
        """A service that reads for long, and answers no liveness report, gets the reports as they are."""
        if any(report.run_id in self.undated_run_ids for report in reports):
            self._first_read_at_s = min(self._first_read_at_s, time.monotonic())
            if time.monotonic() > self._first_read_at_s + _DATING_TIMEOUT_S:
                self.undated_run_ids = []
            elif not await wait_with_timeout(self._is_dated.wait(), _MAX_READ_DELAY_S):
                raise UnavailableError("the edge has rebooted, and waits for a feed service's time to date its counts")

    def shift_first_minute(self, minute: int) -> int:
        """Return a lower bound for the reports that began with `minute` before their dates were corrected."""
        min_shift_s = min([0, *(shift_s for _, shift_s in self.shifts.values())])
        return 0 if self.undated_run_ids else max(0, minute + min_shift_s // 60)

    async def shift_reports(self, reports: list[NumberedReport]) -> None:
        for report in reports:
            last_number, shift_s = self.shifts.get(report.run_id, (0, 0))
            if report.number <= last_number:
                with contextlib.suppress(InvalidInputError):  # the service logs a damaged report
                    report.content = compress_report(shift_report(decompress_report(report.content), shift_s))
                await asyncio.sleep(0)
