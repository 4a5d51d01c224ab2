"""An edge's counts of releases and latencies, which outlast its workers."""

import collections
import time

import numpy as np
from numpy.typing import NDArray

from dpsplit.edge.worker_messages import WorkerReport
from dpsplit.protocol.datagrams import MAX_EDGE_LATENCY_MS, Status

# The refusals whose cause is in the edge.
_EDGE_REFUSALS = (Status.OVERLOADED, Status.DEADLINE, Status.UNKNOWN_MODEL)
_WINDOW_S = 10.0
_MAX_REFUSED_FRACTION = 0.05
_MIN_REFUSED_COUNT = 50


class ReleaseStatistics:
    def __init__(self) -> None:
        self._started_at_s = time.monotonic()
        self._recent_counts: collections.deque[tuple[float, NDArray[np.int64]]] = collections.deque()
        self.duration_s = 0.0
        self.status_counts = np.zeros(len(Status), np.int64)
        self.latency_counts = np.zeros(MAX_EDGE_LATENCY_MS + 1, np.int64)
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

    def list_problems(self) -> list[str]:
        counts = self.status_counts - (self._recent_counts[0][1] if self._recent_counts else 0)
        refused_count = counts[list(_EDGE_REFUSALS)].sum()
        if refused_count < max(_MIN_REFUSED_COUNT, _MAX_REFUSED_FRACTION * counts.sum()):
            return []
        cause = max(_EDGE_REFUSALS, key=lambda status: counts[status]).name.lower()
        return [f"refused over {_MAX_REFUSED_FRACTION:.0%} of the releases of the last {_WINDOW_S:g} s: {cause}"]
