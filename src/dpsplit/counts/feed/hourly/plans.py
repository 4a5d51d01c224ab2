"""Decides which time of a query the files of hourly sums supply, and which the stored minutes do."""

import bisect
import functools
import itertools
import sqlite3
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from dpsplit.counts.feed.hourly import files
from dpsplit.counts.feed.hourly.files import FileKey, HourlyDirectory, HourVersion


class QueryPlan(NamedTuple):
    """A period is an hour, or one part of a divided hour. Periods and `minute_ranges` cover the query's time once."""

    shards: list[int]
    periods: dict[int, int]  # by first minute: the index of the interval that contains the period
    files: dict[int, list[Path]]  # by day: the verified files of the periods
    minute_ranges: list[tuple[int, int]]


def plan_minutes(start_minute: int, end_minute: int) -> QueryPlan:
    return QueryPlan(list(range(files.SHARD_COUNT)), {}, {}, [(start_minute, end_minute)])


def plan_query(
    connection: sqlite3.Connection, directory: HourlyDirectory | None, boundaries: Sequence[int], shards: Iterable[int]
) -> list[QueryPlan]:
    """Return one plan for each set of `shards` whose files have the same periods, which is normally one plan.

    A period is taken from a file if it lies within one interval, and if `connection` has no later version of its hour.
    """
    if directory is None:
        return [plan_minutes(boundaries[0], boundaries[-1])]
    hours = range(boundaries[0] // 60, (boundaries[-1] + 59) // 60)
    shard_periods: dict[int, dict[int, tuple[int, int]]] = {shard: {} for shard in shards}
    shard_files: dict[int, dict[int, Path]] = {shard: {} for shard in shard_periods}
    found_files = directory.find_files(range(hours.start // 24, (hours.stop + 23) // 24), shard_periods)
    stored_versions = files.read_stored_versions(connection, hours) if found_files else {}
    file_periods: dict[FileKey, dict[int, tuple[int, int]]] = {}
    # The shards of a day nearly always have the same current hours.
    select_periods = functools.cache(functools.partial(_select_periods, boundaries))
    for key, file in found_files.items():
        versions = file.metadata.get_versions(directory.partition).items()
        current_hours = [
            (hour, item.split_minute) for hour, item in versions if item.includes(stored_versions.get(hour))
        ]
        if periods := select_periods(tuple(current_hours)):
            file_periods[key] = periods
    for file in directory.select_intact_files([found_files[key] for key in file_periods]):
        shard_periods[file.key.shard] |= file_periods[file.key]
        shard_files[file.key.shard][file.key.day] = file.path
    plans: dict[tuple[tuple[int, tuple[int, int]], ...], QueryPlan] = {}
    for shard, periods in shard_periods.items():
        items = tuple(sorted(periods.items()))
        if items not in plans:
            starts = [boundaries[0], *(end for _, (end, _) in items)]
            ends = [*(start for start, _ in items), boundaries[-1]]
            minute_ranges = [(start, end) for start, end in zip(starts, ends, strict=True) if start < end]
            plans[items] = QueryPlan([], {start: index for start, (_, index) in items}, {}, minute_ranges)
        plans[items].shards.append(shard)
        for day, path in shard_files[shard].items():
            plans[items].files.setdefault(day, []).append(path)
    return list(plans.values())


def _select_periods(boundaries: Sequence[int], hours: Iterable[tuple[int, int]]) -> dict[int, tuple[int, int]]:
    """Return, by first minute, the end and the interval of each period of `hours`, which have their split minutes."""
    periods = {}
    for hour, split_minute in hours:
        for start, end in itertools.pairwise(HourVersion(0, 0, 0, split_minute).list_boundaries(hour)):
            index = bisect.bisect_right(boundaries, start)
            if 0 < index < len(boundaries) and end <= boundaries[index]:
                periods[start] = end, index - 1
    return periods
