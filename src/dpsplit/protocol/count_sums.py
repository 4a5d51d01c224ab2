"""Sums of counts in a form that can be added further, over time and over cameras, and their final values."""

from collections.abc import Iterator
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.control_room_messages import CountSeries
from dpsplit.protocol.count_messages import FLAGS

_FLAG_TEXTS = np.array(
    [" ".join(flag for index, flag in enumerate(FLAGS) if bits >> index & 1) for bits in range(1 << len(FLAGS))], object
)


class SeriesKey(NamedTuple):
    kind: Literal["line", "zone"]
    name: str
    class_name: str
    direction: str | None


class Measures(NamedTuple):
    """Arrays by row and interval. `peak` combines by maximum, `flag_bits` by union, and the others by addition."""

    total: NDArray[np.int64]  # crossings
    peak: NDArray[np.int64]  # the most objects in one frame
    object_seconds: NDArray[np.float64]  # a zone's objects, integrated over `sampled_s`
    observed_s: NDArray[np.int64]
    sampled_s: NDArray[np.int64]  # the observed seconds of minutes that have frames
    flagged_s: NDArray[np.int64]
    flag_bits: NDArray[np.int64]  # bit i: FLAGS[i]


class SeriesSums(NamedTuple):
    """A row is one series of one subject, which is a camera or a group of cameras. A subject's rows are adjacent."""

    subjects: list[str]
    keys: list[SeriesKey]
    measures: Measures


def create_measures(row_count: int, interval_count: int) -> Measures:
    arrays: list[Any] = [
        np.zeros((row_count, interval_count), np.float64 if name == "object_seconds" else np.int64)
        for name in Measures._fields
    ]
    return Measures(*arrays)


def build_series(sums: SeriesSums) -> Iterator[CountSeries]:
    """Yield each row's final values. They are None where nothing was observed."""
    measures = sums.measures
    is_line = np.array([key.kind == "line" for key in sums.keys], np.bool_)
    totals = measures.total[is_line]
    # A crossing arrives some seconds before its observed time.
    counts = iter(_list_values(totals, (measures.observed_s[is_line] > 0) | (totals > 0)))
    sampled_s = measures.sampled_s[~is_line]
    means = (measures.object_seconds[~is_line] / np.maximum(sampled_s, 1)).round(3)
    zones = zip(_list_values(means, sampled_s > 0), _list_values(measures.peak[~is_line], sampled_s > 0), strict=True)
    observed_lists = measures.observed_s.tolist()
    flag_lists = {
        row: (measures.flagged_s[row].tolist(), _FLAG_TEXTS[measures.flag_bits[row]].tolist())
        for row in np.flatnonzero(measures.flag_bits.any(1)).tolist()
    }
    for row, (subject, key) in enumerate(zip(sums.subjects, sums.keys, strict=True)):
        values, max_values = (next(counts), None) if key.kind == "line" else next(zones)
        yield CountSeries(subject, *key, observed_lists[row], values, max_values, *flag_lists.get(row, ()))


def _list_values(values: NDArray[Any], is_observed: NDArray[np.bool_]) -> list[Any]:
    objects = values.astype(np.object_)
    objects[~is_observed] = None
    return objects.tolist()
