"""Sums of counts in a form that can be added further, over time and over cameras, and their final values."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.names import normalize_name
from dpsplit.protocol.control_room_messages import CountSeries, SeriesKind
from dpsplit.protocol.count_messages import FLAGS

# Occupancy is summed in these steps. Multiples of a power of two add exactly, so no sum depends on its order.
OBJECT_TICKS_PER_S = 1024
MERGED_NAME = "*"  # of a total over all lines or zones
FLAG_TEXTS = np.array(
    [" ".join(flag for index, flag in enumerate(FLAGS) if bits >> index & 1) for bits in range(1 << len(FLAGS))], object
)


class SeriesFilter(NamedTuple):
    shape_name: str | None = None
    kinds: tuple[SeriesKind, ...] = get_args(SeriesKind)

    def accepts(self, key: "SeriesKey") -> bool:
        is_named = self.shape_name is None or normalize_name(self.shape_name) == normalize_name(key.name)
        return is_named and key.kind in self.kinds


ALL_SERIES = SeriesFilter()


class SeriesKey(NamedTuple):
    """The fields are those of a CountSeries."""

    kind: SeriesKind
    name: str
    class_name: str
    direction: str | None


class Measures(NamedTuple):
    """Arrays by row and interval. `peak` combines by maximum, `flag_bits` by union, and the others by addition."""

    total: NDArray[np.int64]  # crossings, tracks, movements or visits
    peak: NDArray[np.int64]  # the most objects in one frame
    object_seconds: NDArray[np.float64]  # of a zone and of its visits: its objects, integrated over `sampled_s`
    observed_s: NDArray[np.int64]
    sampled_s: NDArray[np.int64]  # the observed seconds of minutes that have frames
    flagged_s: NDArray[np.int64]
    flag_bits: NDArray[np.int64]  # bit i: FLAGS[i]


class SeriesSums(NamedTuple):
    """A row is one series of one subject, which is a camera or a group of cameras. A subject's rows are adjacent."""

    subjects: list[str]
    keys: list[SeriesKey]
    measures: Measures


class GroupSums(NamedTuple):
    """Sums whose subjects are groups. A row's time is that of its series together."""

    sums: SeriesSums
    camera_counts: NDArray[np.int64]  # by row
    series_counts: NDArray[np.int64]  # by row; it exceeds the number of cameras only in totals over names


UNION_OPERATORS: dict[str, np.ufunc] = dict.fromkeys(Measures._fields, np.add)
UNION_OPERATORS |= {"peak": np.maximum, "flag_bits": np.bitwise_or}


def get_measure_dtype(name: str) -> type[np.float64 | np.int64]:
    return np.float64 if name == "object_seconds" else np.int64


def create_measures(row_count: int, interval_count: int) -> Measures:
    arrays: list[Any] = [np.zeros((row_count, interval_count), get_measure_dtype(name)) for name in Measures._fields]
    return Measures(*arrays)


def merge_shape(key: SeriesKey) -> SeriesKey:
    """Return the key of the total over all names and directions."""
    return SeriesKey(key.kind, MERGED_NAME, key.class_name, None)


class SumAccumulator:
    """Adds sums of disjoint times or cameras. Rows with the same subject and key become one."""

    def __init__(self, interval_count: int, max_value_count: int) -> None:
        self.row_indexes: dict[tuple[str, SeriesKey], int] = {}
        self._interval_count = interval_count
        self._max_value_count = max_value_count
        self._measures = create_measures(0, interval_count)

    def add_sums(self, sums: SeriesSums, interval_indexes: NDArray[np.intp] | None = None) -> NDArray[np.intp]:
        """Add each column of `sums` to the interval at its index. Return the index that each row has here."""
        indexes = self.row_indexes
        rows = np.array(
            [indexes.setdefault(row, len(indexes)) for row in zip(sums.subjects, sums.keys, strict=True)], np.intp
        )
        check_value_count(len(indexes) * self._interval_count, self._max_value_count)
        capacity = len(self._measures.total)
        if len(indexes) > capacity:
            larger_measures = create_measures(max(len(indexes), 2 * capacity), self._interval_count)
            for larger_array, array in zip(larger_measures, self._measures, strict=True):
                larger_array[:capacity] = array
            self._measures = larger_measures
        columns = np.arange(self._interval_count) if interval_indexes is None else interval_indexes
        cells = (rows[:, None] * self._interval_count + columns).ravel()
        for name, target, source in zip(Measures._fields, self._measures, sums.measures, strict=True):
            UNION_OPERATORS[name].at(target.ravel(), cells, source.ravel())
        return rows

    def build_sums(self, order: Sequence[int] | None = None) -> SeriesSums:
        """Return the rows with the indexes in `order`, by default all."""
        rows = list(self.row_indexes)
        order = range(len(rows)) if order is None else order
        arrays: list[Any] = [array[np.array(order, np.intp)] for array in self._measures]
        return SeriesSums([rows[index][0] for index in order], [rows[index][1] for index in order], Measures(*arrays))


def add_group_sums(parts: Sequence[GroupSums], interval_count: int, max_value_count: int) -> GroupSums:
    """Add the sums of disjoint cameras. The rows are in the order of their groups' numbers, and then of their keys."""
    accumulator = SumAccumulator(interval_count, max_value_count)
    part_rows = [accumulator.add_sums(part.sums) for part in parts]
    counts = np.zeros((2, len(accumulator.row_indexes)), np.int64)
    for rows, part in zip(part_rows, parts, strict=True):
        counts[:, rows] += [part.camera_counts, part.series_counts]
    sort_keys = [(int(group), *(field or "" for field in key)) for group, key in accumulator.row_indexes]
    order = sorted(range(len(sort_keys)), key=sort_keys.__getitem__)
    return GroupSums(accumulator.build_sums(order), counts[0, order], counts[1, order])


def check_value_count(value_count: float, max_value_count: int) -> None:
    if value_count > max_value_count:
        raise InvalidInputError(
            f"the rows of a camera or a group, times the intervals, exceed {max_value_count:,} values; choose a "
            "longer interval, one line, or a total over the lines"
        )


def build_series(sums: SeriesSums) -> Iterator[CountSeries]:
    """Yield each row's final values. They are None where nothing was observed."""
    measures = sums.measures
    is_count = np.array([key.kind != "zone" for key in sums.keys], np.bool_)
    totals = measures.total[is_count]
    # A crossing arrives some seconds before its observed time.
    counts = iter(_list_values(totals, (measures.observed_s[is_count] > 0) | (totals > 0)))
    sampled_s = measures.sampled_s[~is_count]
    means = (measures.object_seconds[~is_count] / np.maximum(sampled_s, 1)).round(3)
    zones = zip(_list_values(means, sampled_s > 0), _list_values(measures.peak[~is_count], sampled_s > 0), strict=True)
    observed_lists = measures.observed_s.tolist()
    flag_lists = {
        row: (measures.flagged_s[row].tolist(), FLAG_TEXTS[measures.flag_bits[row]].tolist())
        for row in np.flatnonzero(measures.flag_bits.any(1)).tolist()
    }
    for row, (subject, key) in enumerate(zip(sums.subjects, sums.keys, strict=True)):
        values, max_values = (next(counts), None) if key.kind != "zone" else next(zones)
        series = CountSeries(subject, *key, observed_lists[row], values, max_values, *flag_lists.get(row, ()))
        if key.kind == "visit":  # Little's law, which needs no visit to be followed from its start to its end
            dwell_s = measures.object_seconds[row] / np.maximum(measures.total[row], 1)
            series.mean_dwell_s = _list_values(
                dwell_s.round(2), (measures.total[row] > 0) & (measures.sampled_s[row] > 0)
            )
        yield series


def _list_values(values: NDArray[Any], is_observed: NDArray[np.bool_]) -> list[Any]:
    objects = values.astype(np.object_)
    objects[~is_observed] = None
    return objects.tolist()
