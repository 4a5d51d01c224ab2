"""Which feed service publishes the crossings of each of an edge's reports."""

import time
from collections.abc import Iterable

from dpsplit.protocol.count_messages import NumberedReport, ReadReportsRequest

_READY_DURATION_S = 2  # after a poll


class PublicationRights:
    """The report log offers each report once. This keeps the offer for its receiver, until that has stored it."""

    def __init__(self) -> None:
        self._granted_numbers: dict[int, int] = {}  # by run
        self._unstored_reports: dict[int, set[tuple[int, int]]] = {}  # the runs and numbers, by publisher
        self._ready_at_s: dict[int, float] = {}  # by publisher

    def admit_publisher(self, request: ReadReportsRequest) -> bool:
        """Return whether the request may get new rights. A publisher that would delay its events is the last choice."""
        if request.can_publish and request.is_publisher_ready:
            self._ready_at_s[request.publisher_id] = time.monotonic()
            return True
        self._ready_at_s.pop(request.publisher_id, None)
        min_time_s = time.monotonic() - _READY_DURATION_S
        return request.can_publish and all(time_s < min_time_s for time_s in self._ready_at_s.values())

    def grant_rights(self, request: ReadReportsRequest, reports: Iterable[NumberedReport]) -> None:
        """Set `should_publish` of `reports`, which arrives true for those that are offered."""
        numbers, earlier_keys = request.stored_numbers or {}, self._unstored_reports.get(request.publisher_id, ())
        keys = {(run_id, number) for run_id, number in earlier_keys if number > numbers.get(run_id, 0)}
        for report in reports:
            if report.should_publish and report.number > self._granted_numbers.get(report.run_id, 0):
                self._granted_numbers[report.run_id] = report.number
                keys.add((report.run_id, report.number))
            report.should_publish = (report.run_id, report.number) in keys
        if request.publisher_id:
            self._unstored_reports[request.publisher_id] = keys
