"""The rows of a file of hourly sums. docs/counts.md describes them for planners.

A row has one measure of one series of a camera, with a column for each hour of a day. So a query matches names and
cameras once per day, and then only adds integers. A camera's series nearly always share their observed and flagged
time, which is therefore stored once for each set of them, in rows of the kind `camera`. Rows of zeros are left out,
except that of a set's `flag_bits`, which records the hours in which the set has existed.
"""

import functools
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from dpsplit.protocol.control_room_messages import DEFAULT_SERIES_KINDS
from dpsplit.protocol.count_sums import OBJECT_TICKS_PER_S, Measures, SeriesKey, SeriesSums

HOUR_COLUMNS = tuple(f"h{hour:02d}" for hour in range(24))
MAX_VALUE = 2**31 - 1
TIME_KIND = "camera"
# The field of `Measures` for each stored measure. The low bits of a `series_id` are its index here.
MEASURE_FIELDS = {
    "total": "total",
    "peak": "peak",
    "object_ticks": "object_seconds",
    "observed_s": "observed_s",
    "sampled_s": "sampled_s",
    "flagged_s": "flagged_s",
    "flag_bits": "flag_bits",
}
MEASURE_BIT_COUNT = 3
TIME_MEASURES = ("observed_s", "sampled_s", "flagged_s", "flag_bits")
# Files are sorted by section and then by camera, so a query skips the row groups that it does not need.
TIME_SECTION = 0  # seconds of the kind `camera`
SHAPE_SECTION = 1  # sums of lines and zones
EVENT_SECTION = 2  # sums of tracks, movements and visits
EXTREME_SECTION = 3  # peaks and flags, which combine by other operators than addition

SeriesSet = tuple[SeriesKey, ...]


class RowName(NamedTuple):
    """The columns that say what a row's values are."""

    kind: str
    name: str | None
    class_name: str | None
    direction: str | None
    measure: str
    series: str | None  # of the kind `camera`: its set, as a JSON array of keys
    series_id: int
    section: int


class Rows(NamedTuple):
    device_ids: list[str]
    names: list[RowName]
    device_indexes: NDArray[np.intp]  # this and the rest are by row
    name_indexes: NDArray[np.intp]
    values: NDArray[np.int64]  # with a column for each interval
    is_present: NDArray[np.bool_]  # likewise


def compute_series_id(subject: SeriesKey | SeriesSet) -> int:
    """Return a `series_id` without its measure's bits."""
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(subject)) >> (1 + MEASURE_BIT_COUNT)


def get_section(kind: str) -> int:
    return SHAPE_SECTION if kind in DEFAULT_SERIES_KINDS else EVENT_SECTION


def exceeds_value_range(measures: Measures) -> bool:
    arrays = measures.total, measures.peak, measures.object_seconds * OBJECT_TICKS_PER_S
    return any(array.max(initial=0) > MAX_VALUE for array in arrays)


def decode_series_set(text: str) -> SeriesSet:
    return msgspec.json.decode(text, type=SeriesSet)


@functools.lru_cache(maxsize=4096)
def _build_name(subject: SeriesKey | SeriesSet, measure: str) -> RowName:
    series_id = compute_series_id(subject) << MEASURE_BIT_COUNT | list(MEASURE_FIELDS).index(measure)
    if isinstance(subject, SeriesKey):
        section = EXTREME_SECTION if measure == "peak" else get_section(subject.kind)
        return RowName(*subject, measure, None, series_id, section)
    section = EXTREME_SECTION if measure == "flag_bits" else TIME_SECTION
    return RowName(TIME_KIND, None, None, None, measure, msgspec.json.encode(subject).decode(), series_id, section)


def build_rows(sums: SeriesSums, is_present: NDArray[np.bool_]) -> Iterator[Rows]:
    """Yield the rows of each measure. `is_present` says in which intervals each series of `sums` has existed."""
    device_indexes = {device_id: index for index, device_id in enumerate(dict.fromkeys(sums.subjects))}
    row_devices = np.array([device_indexes[device_id] for device_id in sums.subjects], np.intp)
    key_indexes = {key: index for index, key in enumerate(dict.fromkeys(sums.keys))}
    row_keys = np.array([key_indexes[key] for key in sums.keys], np.intp)
    set_indexes: dict[SeriesSet, int] = {}
    first_rows = []
    row_sets = []
    for rows in _group_equal_times(sums.measures, row_devices, is_present):
        first_rows.append(rows[0])
        row_sets.append(set_indexes.setdefault(tuple([sums.keys[row] for row in rows]), len(set_indexes)))
    for measure, field in MEASURE_FIELDS.items():
        values = getattr(sums.measures, field)
        values = (values * OBJECT_TICKS_PER_S).astype(np.int64) if measure == "object_ticks" else values
        subjects: Sequence[SeriesKey | SeriesSet] = list(key_indexes)
        source_rows = np.arange(len(row_keys))
        name_indexes = row_keys
        if measure in TIME_MEASURES:
            subjects = list(set_indexes)
            source_rows = np.array(first_rows, np.intp)
            name_indexes = np.array(row_sets, np.intp)
        has_value = is_present[source_rows] if measure == "flag_bits" else values[source_rows] != 0
        is_kept = has_value.any(1)
        kept_rows = source_rows[is_kept]
        names = [_build_name(subject, measure) for subject in subjects]
        yield Rows(
            list(device_indexes),
            names,
            row_devices[kept_rows],
            name_indexes[is_kept],
            values[kept_rows],
            has_value[is_kept],
        )


def _group_equal_times(
    measures: Measures, row_devices: NDArray[np.intp], is_present: NDArray[np.bool_]
) -> Iterator[range]:
    """Yield the runs of one camera's rows that have the same time in every interval."""
    is_start = np.ones(len(row_devices), np.bool_)
    is_start[1:] = np.diff(row_devices) != 0
    for array in (is_present, *(getattr(measures, name) for name in TIME_MEASURES)):
        is_start[1:] |= (array[1:] != array[:-1]).any(1)
    return itertools.starmap(range, itertools.pairwise([*np.flatnonzero(is_start).tolist(), len(row_devices)]))
