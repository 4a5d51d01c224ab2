"""An edge's counts of releases, latencies and outcomes, which outlast its workers."""

import collections
import time

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting.outcome_window import OutcomeWindow
from dpsplit.edge.worker_messages import WorkerReport
from dpsplit.protocol.datagrams import MAX_EDGE_LATENCY_MS, Status
from dpsplit.protocol.timeliness import MIN_DISTRICT_ON_TIME_FRACTION, Outcome, Timeliness

# The refusals whose cause is in the edge.
_EDGE_REFUSALS = (Status.OVERLOADED, Status.DEADLINE, Status.UNKNOWN_MODEL)
_WINDOW_S = 10.0
_MAX_REFUSED_FRACTION = 0.05
_MIN_REFUSED_COUNT = 50
_DISTRICT_ROWS = np.zeros(1, np.intp)


class ReleaseStatistics:
    def __init__(self) -> None:
        self._started_at_s = time.monotonic()
        self._recent_counts: collections.deque[tuple[float, NDArray[np.int64]]] = collections.deque()
        self.duration_s = 0.0
        self.status_counts = np.zeros(len(Status), np.int64)
        self.latency_counts = np.zeros(MAX_EDGE_LATENCY_MS + 1, np.int64)
        self._outcome_window = OutcomeWindow(1, min_on_time_fraction=MIN_DISTRICT_ON_TIME_FRACTION)
        self._outcome_estimates = np.zeros(len(Outcome))
        self.outcome_counts = np.zeros(len(Outcome), np.int64)  # the highest estimates so far, which never fall
        self.replaced_worker_count = 0
        self.dropped_request_count = 0
        self.dropped_reply_count = 0

    def add_report(self, report: WorkerReport) -> None:
        self.duration_s = time.monotonic() - self._started_at_s
        self._recent_counts.append((self.duration_s, self.status_counts.copy()))
        while self._recent_counts[0][0] < self.duration_s - _WINDOW_S:
            self._recent_counts.popleft()
        self.status_counts += report.status_counts
        self.latency_counts += report.latency_counts
        self.dropped_request_count += report.dropped_request_count
        self.dropped_reply_count += report.dropped_reply_count
        counts = np.array(report.outcome_counts or np.zeros(len(Outcome)))
        self._outcome_window.add_counts(_DISTRICT_ROWS, counts, self.duration_s)
        self._outcome_estimates += counts
        self.outcome_counts = np.maximum(self.outcome_counts, self._outcome_estimates.round().astype(np.int64))

    def summarize_outcomes(self, reports: list[WorkerReport]) -> Timeliness | None:
        """`reports` are the latest of the serving workers."""
        round_trips_ms = np.frombuffer(b"".join(report.round_trips_ms for report in reports), np.uint16)
        median_ms = round(np.median(round_trips_ms[round_trips_ms > 0])) if round_trips_ms.any() else 0
        return self._outcome_window.summarize_rows(_DISTRICT_ROWS, [median_ms])[0]

    def list_problems(self) -> list[str]:
        counts = self.status_counts - (self._recent_counts[0][1] if self._recent_counts else 0)
        refused_count = counts[list(_EDGE_REFUSALS)].sum()
        if refused_count < max(_MIN_REFUSED_COUNT, _MAX_REFUSED_FRACTION * counts.sum()):
            return []
        cause = max(_EDGE_REFUSALS, key=lambda status: counts[status]).name.lower()
        return [f"refused over {_MAX_REFUSED_FRACTION:.0%} of the releases of the last {_WINDOW_S:g} s: {cause}"]
