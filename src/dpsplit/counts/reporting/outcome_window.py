"""The outcomes of the last 20 to 25 s, for each of many cameras or for one district. No I/O."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.timeliness import LOCAL_REASONS, Outcome, Timeliness

INTERVAL_S = 5
_INTERVAL_COUNT = 5  # of which the first is incomplete
# Of the complete intervals. One stall of a link or an edge spans at most two.
_MIN_LATE_INTERVAL_COUNT = 3
_LATE_REASONS = (None, *LOCAL_REASONS)


class OutcomeWindow:
    """Counts are estimates, and can be fractional or negative. They are rounded only after summing."""

    def __init__(self, row_count: int, *, min_on_time_fraction: float) -> None:
        self._min_on_time_fraction = min_on_time_fraction
        self._counts = np.zeros((row_count, _INTERVAL_COUNT, len(Outcome)), np.float32)
        self._late_outcomes = np.zeros(row_count, np.int8)  # ON_TIME for a row that is not late
        self._interval_number = 0

    def clear_row(self, row: int) -> None:
        self._counts[row] = 0
        self._late_outcomes[row] = Outcome.ON_TIME

    def add_counts(self, rows: NDArray[np.intp], counts: NDArray[np.float64], now_s: float) -> None:
        """`rows` must list every row in use, and `counts` has one column for each `Outcome`."""
        interval_number = int(now_s // INTERVAL_S)
        if interval_number > self._interval_number:
            self._end_intervals(rows, min(interval_number - self._interval_number, _INTERVAL_COUNT))
            self._interval_number = interval_number
        self._counts[rows, 0] += counts

    def summarize_rows(self, rows: NDArray[np.intp], round_trips_ms: list[int]) -> list[Timeliness | None]:
        """A row without frames has None."""
        totals = self._counts[rows].sum(axis=1).round().clip(min=0).astype(np.int64)
        reasons = [_LATE_REASONS[outcome] for outcome in self._late_outcomes[rows].tolist()]
        items = map(Timeliness, *totals.T.tolist(), round_trips_ms, reasons)
        frame_counts = totals.sum(axis=1).tolist()
        return [item if frame_count else None for item, frame_count in zip(items, frame_counts, strict=True)]

    def _end_intervals(self, rows: NDArray[np.intp], interval_count: int) -> None:
        counts = np.roll(self._counts[rows], interval_count, axis=1)
        counts[:, :interval_count] = 0
        self._counts[rows] = counts
        frame_counts = counts.sum(axis=2)
        is_late = (frame_counts > 0.5) & (counts[:, :, Outcome.ON_TIME] < self._min_on_time_fraction * frame_counts)
        outcomes = 1 + counts[:, :, 1:].sum(axis=1).argmax(axis=1)
        self._late_outcomes[rows] = outcomes * (is_late.sum(axis=1) >= _MIN_LATE_INTERVAL_COUNT)
