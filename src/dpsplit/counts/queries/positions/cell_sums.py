"""Divides each minute of a vehicle's counts among its cells, in proportion to its time in each. No I/O.

Sums are integers in units of 1/SAMPLES_PER_MINUTE, so the cells and NO_CELL add up to the counts exactly.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.queries.positions.map_cells import SAMPLES_PER_MINUTE
from dpsplit.protocol.count_sums import SeriesKey
from dpsplit.protocol.sum_messages import CameraMinutes

_CELL_BIT_COUNT = 41
MAX_SLICE_COUNT = 2 ** (63 - _CELL_BIT_COUNT)


class CellSum(NamedTuple):
    """A slice is one interval of one group of cameras."""

    slice_index: int
    cell: int
    key: SeriesKey
    total: float
    observed_s: float
    duration_s: float
    flagged_s: float
    flag_bits: int


class _Sums(NamedTuple):
    keys: NDArray[np.int64]  # the slice, and then the cell plus one
    values: NDArray[np.int64]  # by measure and key: the numbers of a CellSum


class CellAccumulator:
    def __init__(self, max_row_count: int) -> None:
        self._max_row_count = max_row_count
        self._sums: dict[SeriesKey, _Sums] = {}

    def add_minutes(
        self,
        minutes: CameraMinutes,
        row_subjects: Sequence[int],
        cells: NDArray[np.int64],
        slice_indexes: NDArray[np.int64],
        durations_s: NDArray[np.int64],
    ) -> None:
        """A subject is the cameras of one vehicle and group.

        Args:
            minutes: The counts.
            row_subjects: The subject of each row of `minutes`.
            cells: By subject and sample.
            slice_indexes: By subject and minute.
            durations_s: By minute, since future time is not missing.
        """
        samples = cells.ravel()
        is_start = np.ones(len(samples), np.bool_)
        is_start[1:] = samples[1:] != samples[:-1]
        is_start[::SAMPLES_PER_MINUTE] = True
        (starts,) = is_start.nonzero()  # of each stay in a cell within a minute
        weights = np.diff(starts, append=len(samples))
        positions = starts // SAMPLES_PER_MINUTE
        keys = slice_indexes.ravel()[positions] << _CELL_BIT_COUNT | samples[starts] + 1
        order = keys.argsort()
        keys, positions, weights = keys[order], positions[order], weights[order]
        (key_starts,) = np.diff(keys, prepend=-1).nonzero()
        for series_key in dict.fromkeys(minutes.keys):
            values = np.zeros((len(cells), 5, len(durations_s)), np.int32)
            for row, subject in enumerate(row_subjects):
                if minutes.keys[row] == series_key:
                    values[subject, :4] += (
                        minutes.total[row],
                        minutes.observed_s[row],
                        durations_s,
                        minutes.flagged_s[row],
                    )
                    values[subject, 4] |= minutes.flag_bits[row]
            columns = [values[:, index].ravel()[positions] for index in range(5)]
            sums = [np.add.reduceat(column * weights, key_starts) for column in columns[:4]]
            self._add_sums(series_key, keys[key_starts], [*sums, np.bitwise_or.reduceat(columns[4], key_starts)])

    def generate_sums(self) -> Iterator[CellSum]:
        """Yield by slice, then by cell with NO_CELL first, and then by series."""
        series_keys = sorted(self._sums, key=lambda key: [field or "" for field in key])
        rows = sorted(
            (key, index, *values)
            for index, sums in enumerate(map(self._sums.__getitem__, series_keys))
            for key, *values in zip(sums.keys.tolist(), *sums.values.tolist(), strict=True)
        )
        for key, index, *values, flag_bits in rows:
            slice_index, cell = divmod(key, 1 << _CELL_BIT_COUNT)
            total, observed_s, duration_s, flagged_s = (value / SAMPLES_PER_MINUTE for value in values)
            yield CellSum(
                slice_index, cell - 1, series_keys[index], total, observed_s, duration_s, flagged_s, flag_bits
            )

    def _add_sums(self, series_key: SeriesKey, keys: NDArray[np.int64], columns: list[NDArray[np.int64]]) -> None:
        values = np.array(columns, np.int64)
        has_values = values.any(0)  # the other keys are those of subjects without this series
        previous = self._sums.get(series_key, _Sums(keys[:0], values[:, :0]))
        keys = np.concatenate([previous.keys, keys[has_values]])
        if not len(keys):
            return
        order = keys.argsort(kind="stable")
        values = np.concatenate([previous.values, values[:, has_values]], 1)[:, order]
        (starts,) = np.diff(keys[order], prepend=-1).nonzero()
        sums = np.vstack([np.add.reduceat(values[:4], starts, 1), np.bitwise_or.reduceat(values[4], starts)])
        self._sums[series_key] = _Sums(keys[order[starts]], sums)
        if sum(len(item.keys) for item in self._sums.values()) > self._max_row_count:
            raise InvalidInputError(
                f"the result has over {self._max_row_count:,} rows; choose larger cells, a longer interval, or fewer "
                "groups"
            )
