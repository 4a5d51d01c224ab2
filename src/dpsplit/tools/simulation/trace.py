"""A recorded series of round trips, which the moving cameras of a scenario replay."""

import csv
import gzip
import math
import zlib
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError

_HISTORY_FILE_NAME = "trace.npy"
# The deadline leaves this long for the network. A frame behind a longer round trip cannot be expected on time.
MAX_TIMELY_ROUND_TRIP_S = 0.11
_MAX_ROW_COUNT = 2_000_000
_COLUMNS = ("time_s", "round_trip_ms")


class Trace:
    """`rows` has the end of each sample and its round trip, which is infinite for a loss. The series repeats."""

    def __init__(self, rows: NDArray[np.float64]) -> None:
        self.rows = rows
        self.ends_s = rows[:, 0].copy()
        self.round_trips_s = rows[:, 1].copy()
        self.duration_s = float(self.ends_s[-1])
        self.median_round_trip_s = float(np.median(self.round_trips_s[np.isfinite(self.round_trips_s)]))

    def get_round_trips_s(self, times_s: NDArray[np.float64]) -> NDArray[np.float64]:
        return self.round_trips_s[self.ends_s.searchsorted(times_s % self.duration_s)]


def save_trace(history_directory: Path, trace: Trace) -> None:
    history_directory.mkdir(parents=True, exist_ok=True)
    np.save(history_directory / _HISTORY_FILE_NAME, trace.rows)


def load_saved_trace(history_directory: Path) -> Trace | None:
    path = history_directory / _HISTORY_FILE_NAME
    return Trace(np.load(path)) if path.exists() else None


def load_trace(path: Path) -> Trace:
    """Read a CSV file, which may be compressed. The tests of its optional column `test_index` play one after another.

    A row holds until the next one, and the last row of a test for the median interval.
    """
    try:
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt", encoding="utf-8-sig", newline="") as file:
            reader = csv.DictReader(file, skipinitialspace=True)
            if missing_columns := [name for name in _COLUMNS if name not in (reader.fieldnames or ())]:
                raise ValueError(f"the header lacks the column {missing_columns[0]}")
            rows: list[tuple[str | None, float, float]] = []
            for row in reader:
                if len(rows) == _MAX_ROW_COUNT:
                    raise ValueError(f"it has more than {_MAX_ROW_COUNT:,} rows")
                rows.append(_parse_row(row, rows[-1] if rows else None, reader.line_num))
        return _build_trace(rows)
    except (OSError, EOFError, ValueError, csv.Error, zlib.error) as error:
        raise InvalidInputError(f"network.trace = {str(path)!r}: {error}") from error


def _parse_row(
    row: dict[str, str | None], previous: tuple[str | None, float, float] | None, line_number: int
) -> tuple[str | None, float, float]:
    def parse_number(column: str) -> float:
        try:
            value = float(row[column] or "")
        except ValueError:
            value = math.nan
        if not 0 <= value < math.inf:
            raise ValueError(f"line {line_number}: {column} = {row[column]!r} must be a number of at least 0")
        return value

    test_name = row.get("test_index")
    time_s = parse_number("time_s")
    if previous is not None and previous[0] == test_name and time_s < previous[1]:
        raise ValueError(f"line {line_number}: time_s = {time_s:g} must not be below that of the previous row")
    is_lost = row["round_trip_ms"] == ""
    return test_name, time_s, math.inf if is_lost else parse_number("round_trip_ms") / 1000


def _build_trace(rows: list[tuple[str | None, float, float]]) -> Trace:
    if not any(math.isfinite(round_trip_s) for *_, round_trip_s in rows):
        raise ValueError("no row has a round_trip_ms")
    test_names, times_s, round_trips_s = map(np.array, zip(*rows, strict=True))
    is_continued = np.append(test_names[1:] == test_names[:-1], False)
    intervals_s = np.diff(times_s, append=0.0)
    usual_intervals_s = intervals_s[is_continued & (intervals_s > 0)]
    intervals_s[~is_continued] = np.median(usual_intervals_s) if len(usual_intervals_s) else 1
    return Trace(np.column_stack([np.cumsum(intervals_s), round_trips_s]))
