"""A grid of square cells, and the cell of a vehicle at regular times between its fixes. No I/O.

Rows of cells start at the equator, and columns at the prime meridian. A column's width in degrees is the same within
each degree of latitude, so a cell depends on its size alone, and its width is right within 2% up to 66 degrees.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from dpsplit.counts.queries.positions.day_files import DAY_S, STEPS_PER_DEGREE, Tracks

SAMPLES_PER_MINUTE = 6
NO_CELL = -1
MAX_GAP_S = 120  # between two fixes that a straight line joins
_MAX_SPEED_M_PER_S = 45
_MAX_FIX_ERROR_M = 50
_METERS_PER_DEGREE = 111_195
_INDEX_BIT_COUNT = 20  # of a row and of a column, for cells of at least 100 m
_INDEX_OFFSET = 1 << _INDEX_BIT_COUNT - 1


class Grid:
    def __init__(self, size_m: int) -> None:
        self._size_m = size_m
        self._height = size_m / _METERS_PER_DEGREE
        max_row = math.ceil(90 / self._height)
        latitudes = np.floor((np.arange(-max_row, max_row + 1) + 0.5) * self._height).clip(-90, 89) + 0.5
        self._widths = np.roll(self._height / np.cos(np.radians(latitudes)), -max_row)  # by row, also a negative one

    def find_cells(self, latitudes: ArrayLike, longitudes: ArrayLike) -> NDArray[np.int64]:
        rows = np.floor(np.divide(latitudes, self._height)).astype(np.int64)
        columns = np.floor(np.divide(longitudes, self._widths[rows])).astype(np.int64)
        return (rows + _INDEX_OFFSET) << _INDEX_BIT_COUNT | columns + _INDEX_OFFSET

    def describe_cell(self, cell: int) -> tuple[str, float, float]:
        """Return the name of `cell`, and the latitude and the longitude of its center."""
        row, column = (index - _INDEX_OFFSET for index in divmod(cell, 1 << _INDEX_BIT_COUNT))
        center = round((row + 0.5) * self._height, 6), round((column + 0.5) * float(self._widths[row]), 6)
        return f"{self._size_m}m_{row}_{column}", *center

    def build_outline(self, cell_name: str) -> list[tuple[float, float]]:
        """Return the closed, counterclockwise ring of a cell, as longitudes and latitudes."""
        row, column = map(int, cell_name.split("_")[1:])
        south, north = (round(min(max(index * self._height, -90), 90), 6) for index in (row, row + 1))
        width = float(self._widths[row])
        west, east = (round(min(max(index * width, -180), 180), 6) for index in (column, column + 1))
        return [(west, south), (east, south), (east, north), (west, north), (west, south)]

    def sample_cells(self, days: Sequence[Tracks], vehicle: str, minutes: range) -> NDArray[np.int64]:
        """Return the vehicle's cell in the middle of each part of `minutes`, which lie in the second of three `days`.

        It is NO_CELL outside the fixes, in a gap between them, and beside a fix that the vehicle cannot have reached.
        """
        cells = np.full(len(minutes) * SAMPLES_PER_MINUTE, NO_CELL, np.int64)
        selections = slice(-1, None), slice(None), slice(1)
        parts = [
            (tracks[vehicle][selection], offset_s)
            for tracks, selection, offset_s in zip(days, selections, (-DAY_S, 0, DAY_S), strict=True)
            if vehicle in tracks
        ]
        if sum(len(fixes) for fixes, _ in parts) < 2:
            return cells
        times_s = np.concatenate([fixes["second"] + float(offset_s) for fixes, offset_s in parts])
        latitudes, longitudes = (
            np.concatenate([fixes[name] for fixes, _ in parts]) / STEPS_PER_DEGREE for name in ("latitude", "longitude")
        )
        durations_s = np.diff(times_s)
        distances = np.hypot(np.diff(latitudes), np.diff(longitudes) * np.cos(np.radians(latitudes[1:])))
        is_known = _METERS_PER_DEGREE * distances <= _MAX_SPEED_M_PER_S * durations_s + _MAX_FIX_ERROR_M
        is_known &= durations_s <= MAX_GAP_S
        sample_times_s = 60 * minutes.start % DAY_S + (np.arange(len(cells)) + 0.5) * (60 / SAMPLES_PER_MINUTE)
        sample_counts = np.diff(sample_times_s.searchsorted(times_s), prepend=0, append=len(cells))
        is_placed = np.concatenate([[False], is_known, [False]]).repeat(sample_counts)
        placed_times_s = sample_times_s[is_placed]
        cells[is_placed] = self.find_cells(
            *(np.interp(placed_times_s, times_s, item) for item in (latitudes, longitudes))
        )
        return cells
