"""Which feed service publishes the crossings of each of an edge's reports."""

import itertools
import time
from collections.abc import Iterable

from dpsplit.protocol.count_messages import NumberedReport, ReadReportsRequest

_READY_DURATION_S = 2  # after a poll
_MAX_SAVED_GRANT_COUNT = 1000  # each report's write includes them

Grant = tuple[int, int, int]  # a publisher, and a report's run and number


class PublicationRights:
    """The report log offers each report once. This keeps the offer for its receiver, until that has stored it."""

    def __init__(self) -> None:
        self._granted_numbers: dict[int, int] = {}  # by run
        self._unstored_reports: dict[int, set[tuple[int, int]]] = {}  # the runs and numbers, by publisher
        self._ready_at_s: dict[int, float] = {}  # by publisher

    def list_grants(self) -> list[Grant]:
        """Return the grants that the next process needs."""
        grants = ((publisher_id, *key) for publisher_id, keys in self._unstored_reports.items() for key in keys)
        return list(itertools.islice(grants, _MAX_SAVED_GRANT_COUNT))

    def restore_grants(self, grants: Iterable[Grant]) -> None:
        for publisher_id, run_id, number in grants:
            self._unstored_reports.setdefault(publisher_id, set()).add((run_id, number))

    def record_poll(self, request: ReadReportsRequest) -> None:
        if request.can_publish and request.is_publisher_ready and request.publisher_id:
            self._ready_at_s[request.publisher_id] = time.monotonic()
        else:
            self._ready_at_s.pop(request.publisher_id, None)

    def record_offers(self, request: ReadReportsRequest, reports: Iterable[NumberedReport]) -> None:
        """Grant the reports that have `should_publish`. A ready publisher goes before the reader."""
        min_time_s, publisher_id = time.monotonic() - _READY_DURATION_S, request.publisher_id
        if not request.is_publisher_ready:
            publisher_id = next((key for key, time_s in self._ready_at_s.items() if time_s > min_time_s), publisher_id)
        for report in reports:
            if report.should_publish and report.number > self._granted_numbers.get(report.run_id, 0):
                self._granted_numbers[report.run_id] = report.number
                self._unstored_reports.setdefault(publisher_id, set()).add((report.run_id, report.number))

    def mark_rights(self, request: ReadReportsRequest, reports: Iterable[NumberedReport]) -> None:
        """Set `should_publish` of the reports that the request's publisher has been granted, and has not stored."""
        numbers, earlier_keys = request.stored_numbers or {}, self._unstored_reports.pop(request.publisher_id, ())
        keys = {(run_id, number) for run_id, number in earlier_keys if number > numbers.get(run_id, 0)}
        for report in reports:
            report.should_publish = (report.run_id, report.number) in keys
        if request.publisher_id:
            self._unstored_reports[request.publisher_id] = keys
