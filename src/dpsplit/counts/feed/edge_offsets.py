"""The offset of each edge's wall clock from this service's, as the edge has measured it."""

import itertools
import time

from dpsplit.common.clock_skew import is_skewed

_MAX_AGE_S = 10
_MAX_COMPARED_EDGE_COUNT = 32  # every report compares clocks, so all edges would cost the square of their number


class EdgeOffsets:
    def __init__(self) -> None:
        self._reports: dict[str, tuple[float, float]] = {}  # by edge: the monotonic time of its report, and the offset
        self.is_own_clock_skewed = False  # as of the last report, so that it outlasts an outage of the edges

    def record_offset(self, edge_name: str, offset_s: float) -> None:
        self._reports[edge_name] = time.monotonic(), offset_s
        self.is_own_clock_skewed = is_skewed(self.list_offsets_s().values())

    def list_offsets_s(self, excluded_name: str = "") -> dict[str, float]:
        """Return the offsets of the first edges that have reported within `_MAX_AGE_S`."""
        min_time_s = time.monotonic() - _MAX_AGE_S
        items = (
            (name, offset_s)
            for name, (time_s, offset_s) in self._reports.items()
            if time_s > min_time_s and name != excluded_name
        )
        return dict(itertools.islice(items, _MAX_COMPARED_EDGE_COUNT))
