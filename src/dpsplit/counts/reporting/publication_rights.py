"""Which feed service publishes the crossings of each of an edge's reports. No I/O."""

import bisect
import itertools
import math
import time
from collections.abc import Iterable, Mapping

from dpsplit.protocol.count_messages import GrantRange, NumberedReport, NumberRange, ReadReportsRequest, ReportKey

_READY_DURATION_S = 2  # after a poll
_PUBLISHER_TIMEOUT_S = 60  # without a poll, after which a ready publisher takes over the grants
_MAX_POLL_INTERVAL_S = 20  # a longer one may show a pause of this edge, in which no publisher could poll
_MAX_TRANSFER_REPORT_COUNT = 200  # per poll and range of stored numbers


class PublicationRights:
    """A grant lasts until its publisher reports that the broker has acknowledged the crossings.

    A grant's owner is a `publisher_id`, or its negative during a transfer, until that publisher has queued the report.
    """

    def __init__(self) -> None:
        self._granted_numbers: dict[int, int] = {}  # by run
        self._grants: dict[tuple[int, int], list[int]] = {}  # sorted numbers, by owner and run
        self._polled_at_s: dict[int, float] = {}  # by publisher
        self._ready_since_s: dict[int, float] = {}  # by publisher whose last poll was ready
        self._gaps: dict[int, Mapping[int, list[NumberRange]]] = {}  # by publisher and run, as of its last poll
        self.unsaved_owners: dict[ReportKey, int] = {}  # 0 ends a grant

    def restore_grants(self, owners: Mapping[ReportKey, int]) -> None:
        for (run_id, number), owner in owners.items():
            bisect.insort(self._grants.setdefault((owner, run_id), []), number)

    def record_poll(self, request: ReadReportsRequest) -> None:
        """End the grants that the publisher has completed, and transfer to it those of absent publishers."""
        publisher_id = request.publisher_id
        now_s, stored_numbers = time.monotonic(), request.stored_numbers
        is_ready = request.can_publish and request.is_publisher_ready
        if not is_ready or now_s > self._polled_at_s.get(publisher_id, now_s) + _MAX_POLL_INTERVAL_S:
            self._ready_since_s.pop(publisher_id, None)
        ready_since_s = self._ready_since_s.setdefault(publisher_id, now_s) if is_ready else now_s
        self._polled_at_s[publisher_id], self._gaps[publisher_id] = now_s, request.gaps
        for run_id, number in request.transferred_keys:
            self._move_grants(-publisher_id, run_id, number, number + 1, new_owner=publisher_id)
        for owner, run_id in list(self._grants):
            if owner == publisher_id:
                unstored_number = stored_numbers.get(run_id, 0) + 1
                end_number = min(unstored_number, request.unpublished_numbers.get(run_id, unstored_number))
                start_number = 0
                for first_number, last_number in request.gaps.get(run_id, ()):
                    self._move_grants(owner, run_id, start_number, min(first_number, end_number), new_owner=0)
                    start_number = last_number + 1
                self._move_grants(owner, run_id, start_number, end_number, new_owner=0)
            elif now_s - max(self._polled_at_s.get(abs(owner), -math.inf), ready_since_s) > _PUBLISHER_TIMEOUT_S:
                self._move_grants(owner, run_id, 0, math.inf, new_owner=-publisher_id)

    def select_publisher(self, request: ReadReportsRequest) -> int:
        """Return who gets the reports that `request` reads first. A ready publisher goes before the reader."""
        min_time_s = time.monotonic() - _READY_DURATION_S
        ready_ids = [key for key in self._ready_since_s if self._polled_at_s[key] > min_time_s]
        return ready_ids[0] if ready_ids and not request.is_publisher_ready else request.publisher_id

    def record_offers(self, publisher_id: int, reports: Iterable[NumberedReport]) -> None:
        """Grant the reports that have `should_publish`."""
        for report in reports:
            if report.should_publish and report.number > self._granted_numbers.get(report.run_id, 0):
                self._granted_numbers[report.run_id] = report.number
                bisect.insort(self._grants.setdefault((publisher_id, report.run_id), []), report.number)
                self.unsaved_owners[report.run_id, report.number] = publisher_id

    def mark_rights(self, request: ReadReportsRequest, reports: Iterable[NumberedReport]) -> None:
        """Set `should_publish` of the publisher's reports."""
        for report in reports:
            numbers = self._grants.get((request.publisher_id, report.run_id), [])
            report.should_publish = bisect.bisect_right(numbers, report.number) > bisect.bisect_left(
                numbers, report.number
            )

    def list_transfers(self, request: ReadReportsRequest) -> list[ReportKey]:
        """Return some of the reports that pass to the publisher, and whose counts it has stored."""
        keys: list[ReportKey] = []
        for (owner, run_id), numbers in self._grants.items():
            if owner == -request.publisher_id:
                start_number, stored_number = 0, request.stored_numbers.get(run_id, 0)
                for first_number, last_number in *request.gaps.get(run_id, ()), (stored_number + 1, 0):
                    start_index = bisect.bisect_left(numbers, start_number)
                    end_index = bisect.bisect_right(numbers, min(first_number - 1, stored_number))
                    end_index = min(end_index, start_index + _MAX_TRANSFER_REPORT_COUNT)
                    keys += [(run_id, number) for number in numbers[start_index:end_index]]
                    start_number = last_number + 1
        return keys

    def list_peer_grants(self, publisher_id: int) -> list[GrantRange]:
        """A grant in a gap can last for hours, so it has its own range, without the published reports around it."""
        grants = []
        for (owner, run_id), numbers in self._grants.items():
            if owner != publisher_id:
                indexes = {0, len(numbers)}
                for gaps in self._gaps.values():
                    for first_number, last_number in gaps.get(run_id, ()):
                        indexes |= {bisect.bisect_left(numbers, first_number), bisect.bisect(numbers, last_number)}
                for start_index, end_index in itertools.pairwise(sorted(indexes)):
                    grants.append(GrantRange(abs(owner), run_id, numbers[start_index], numbers[end_index - 1]))
        return grants

    def get_granted_numbers(self) -> Mapping[int, int]:
        """Return the last number of each run that this process has granted."""
        return self._granted_numbers

    def _move_grants(self, owner: int, run_id: int, start_number: int, end_number: float, *, new_owner: int) -> None:
        numbers = self._grants.get((owner, run_id), [])
        selection = slice(bisect.bisect_left(numbers, start_number), bisect.bisect_left(numbers, end_number))
        owners = {(run_id, number): new_owner for number in numbers[selection]}
        del numbers[selection]
        if not numbers:
            self._grants.pop((owner, run_id), None)
        if new_owner:
            self.restore_grants(owners)
        self.unsaved_owners |= owners
