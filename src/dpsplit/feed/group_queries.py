"""Sums counts over groups of cameras. Each sum equals that of the rows that `count_queries` gives its cameras."""

import collections
import itertools
import math
import operator
import sqlite3
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.feed.count_queries import MinuteReader, check_boundaries, list_cameras
from dpsplit.feed.hourly.files import HourlyDirectory, get_shard
from dpsplit.feed.hourly.plans import QueryPlan, plan_query
from dpsplit.feed.hourly.rows import SeriesSet
from dpsplit.feed.hourly.scans import sum_periods
from dpsplit.protocol.count_sums import GroupSums, SeriesFilter, SeriesKey, SumAccumulator, merge_shape
from dpsplit.protocol.sum_messages import MAX_SUM_VALUE_COUNT, SumsRequest

# The processor time of one camera: in any query, for each hour of its minutes, and for each period of its files.
_CAMERA_COST_S = 30e-6
_MINUTE_HOUR_COST_S = 200e-6
_PERIOD_COST_S = 0.3e-6
_MIN_PART_COST_S = 0.7  # a process takes about half of this to start
_MAX_PART_COST_S = 15  # well within a call's timeout


class GroupPage(NamedTuple):
    """The cameras of one response. Pages and their parts follow the shards, so that each reads few files."""

    parts: list[dict[str, str]]  # each with its cameras' groups
    is_large: bool  # so each part is worth a process
    next_device_id: str | None


def plan_page(
    connection: sqlite3.Connection, request: SumsRequest, directory: HourlyDirectory | None, worker_count: int
) -> GroupPage:
    """Raise InvalidInputError if the request's cameras exceed its limit."""
    check_boundaries(request.boundaries)
    groups = {name: request.groups.get(name, request.default_group) for name in list_cameras(connection)}
    cursor = (get_shard(request.first_device_id), request.first_device_id) if request.first_device_id else (0, "")
    cameras = sorted((get_shard(name), name) for name, group in groups.items() if group is not None)
    device_ids = [name for shard, name in cameras if (shard, name) >= cursor]
    if not device_ids:
        return GroupPage([], False, None)
    camera_cost_s = _estimate_camera_cost_s(connection, request, directory, device_ids)
    page_ids = device_ids[: 1 + int(worker_count * _MAX_PART_COST_S / camera_cost_s)]
    worthwhile_part_count = int(len(page_ids) * camera_cost_s / _MIN_PART_COST_S)
    part_size = math.ceil(len(page_ids) / max(1, min(worker_count, worthwhile_part_count)))
    parts = [
        {name: str(groups[name]) for name in page_ids[start : start + part_size]}
        for start in range(0, len(page_ids), part_size)
    ]
    return GroupPage(parts, worthwhile_part_count > 1, next(iter(device_ids[len(page_ids) :]), None))


def _estimate_camera_cost_s(
    connection: sqlite3.Connection, request: SumsRequest, directory: HourlyDirectory | None, device_ids: list[str]
) -> float:
    """The first camera's shard stands for all."""
    (plan,) = plan_query(connection, directory, request.boundaries, [get_shard(device_ids[0])])
    minute_hour_count = MinuteReader(connection, [plan]).count_hours() if plan.minute_ranges else 0
    max_count = request.max_minute_camera_hour_count
    if max_count is not None and len(device_ids) * minute_hour_count > max_count:
        raise InvalidInputError(
            f"up to {minute_hour_count:,} hours of {len(device_ids):,} cameras would be summed from minutes, and the "
            f"limit is {max_count:,} camera-hours; use intervals of whole hours, or select fewer cameras or hours"
        )
    return _CAMERA_COST_S + minute_hour_count * _MINUTE_HOUR_COST_S + len(plan.periods) * _PERIOD_COST_S


def sum_groups(
    connection: sqlite3.Connection, request: SumsRequest, directory: HourlyDirectory | None, subjects: Mapping[str, str]
) -> GroupSums:
    """Sum each camera of `subjects` into its group."""
    accumulator = SumAccumulator(len(request.boundaries) - 1, MAX_SUM_VALUE_COUNT)
    shards = {name: get_shard(name) for name in subjects}
    member_counts = []
    for plan in plan_query(connection, directory, request.boundaries, set(shards.values())):
        plan_subjects = {name: group for name, group in subjects.items() if shards[name] in plan.shards}
        if plan_subjects:
            member_counts.append(_add_cameras(accumulator, connection, request, plan, plan_subjects))
    counts = np.zeros((len(accumulator.row_indexes), 2), np.int64)
    for plan_counts in filter(None, member_counts):
        counts[[accumulator.row_indexes[row] for row in plan_counts]] += list(plan_counts.values())
    return GroupSums(accumulator.build_sums(), counts[:, 0], counts[:, 1])


def _add_cameras(
    accumulator: SumAccumulator,
    connection: sqlite3.Connection,
    request: SumsRequest,
    plan: QueryPlan,
    subjects: Mapping[str, str],
) -> dict[tuple[str, SeriesKey], list[int]]:
    """Add the cameras of `subjects`, and return each row's number of cameras and of series."""
    series_filter = SeriesFilter(request.shape_name, request.kinds)
    series_filter = SeriesFilter(request.shape_name, request.kinds)
    hourly = sum_periods(
        plan,
        subjects,
        series_filter,
        merges_shapes=request.merges_shapes,
        interval_count=len(request.boundaries) - 1,
        max_value_count=MAX_SUM_VALUE_COUNT,
    )
    accumulator.add_sums(hourly.sums)
    camera_series = hourly.camera_series
    batches = MinuteReader(connection, [plan]).sum_cameras(
        list(subjects), np.array(request.boundaries), series_filter=series_filter
    )
    for sums, interval_indexes in batches:
        for device_id, pairs in itertools.groupby(zip(sums.subjects, sums.keys, strict=True), operator.itemgetter(0)):
            camera_series.setdefault(device_id, []).append(tuple([key for _, key in pairs]))
        keys = sums.keys
        if request.merges_shapes:
            keys = list(map({key: merge_shape(key) for key in set(keys)}.__getitem__, keys))
        group_sums = sums._replace(subjects=list(map(subjects.__getitem__, sums.subjects)), keys=keys)
        accumulator.add_sums(group_sums, interval_indexes)
    return _count_members(subjects, camera_series, merges_shapes=request.merges_shapes)


def _count_members(
    subjects: Mapping[str, str], camera_series: Mapping[str, list[SeriesSet]], *, merges_shapes: bool
) -> dict[tuple[str, SeriesKey], list[int]]:
    """Most cameras of a group have the same series, which are then listed only once."""
    counts = collections.defaultdict[tuple[str, SeriesKey], list[int]](lambda: [0, 0])
    signatures = collections.Counter((subjects[device_id], tuple(sets)) for device_id, sets in camera_series.items())
    for (subject, sets), camera_count in signatures.items():
        keys = set[SeriesKey]().union(*sets)
        for key, series_count in collections.Counter(map(merge_shape, keys) if merges_shapes else keys).items():
            counts[subject, key][0] += camera_count
            counts[subject, key][1] += camera_count * series_count
    return counts
