"""Sums counts over groups of cameras. Each sum equals that of the rows that `count_queries` gives its cameras."""

import bisect
import collections
import itertools
import math
import operator
import sqlite3
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed.count_queries import MinuteReader, check_boundaries, list_cameras, sort_by_storage
from dpsplit.counts.feed.hourly.files import HourlyDirectory, get_shard
from dpsplit.counts.feed.hourly.plans import QueryPlan, plan_query
from dpsplit.counts.feed.hourly.rows import SeriesSet
from dpsplit.counts.feed.hourly.scans import PartialSums, sum_periods
from dpsplit.protocol.count_sums import GroupSums, SeriesFilter, SeriesKey, SumAccumulator, merge_shape
from dpsplit.protocol.sum_messages import MAX_SUM_VALUE_COUNT, SumsRequest

# Processor time: of a camera in any query, of each hour of its minutes, and of each period of its files.
_CAMERA_COST_S = 30e-6
_MINUTE_HOUR_COST_S = 300e-6
_PERIOD_COST_S = 0.4e-6
_MIN_PART_COST_S = 0.4  # a process takes about as long to start
_MAX_WORKER_COST_S = 15  # for one page, which is then well within its call's timeout


class GroupPage(NamedTuple):
    """The cameras of one response. Pages follow the shards, so that each reads few files."""

    subjects: dict[str, str]  # each camera's group
    plans: list[QueryPlan]
    worker_parts: list[dict[str, str]]  # the subjects of each process that sums minutes; none if a thread suffices
    next_device_id: str | None


def plan_page(
    connection: sqlite3.Connection, request: SumsRequest, directory: HourlyDirectory | None, worker_count: int
) -> GroupPage:
    """Raise InvalidInputError if the request's cameras exceed its limit."""
    check_boundaries(request.boundaries)
    groups = {name: request.groups.get(name, request.default_group) for name in list_cameras(connection)}
    cursor = (get_shard(request.first_device_id), request.first_device_id) if request.first_device_id else (0, "")
    cameras = sorted((get_shard(name), name) for name, group in groups.items() if group is not None)
    cameras = cameras[bisect.bisect_left(cameras, cursor) :]
    if not cameras:
        return GroupPage({}, [], [], None)
    (first_plan,) = plan_query(connection, directory, request.boundaries, [cameras[0][0]])  # it stands for all
    minute_cost_s = _CAMERA_COST_S + _MINUTE_HOUR_COST_S * _count_minute_hours(
        connection, request, first_plan, len(cameras)
    )
    page_size = 1 + int(worker_count * _MAX_WORKER_COST_S / (minute_cost_s + _PERIOD_COST_S * len(first_plan.periods)))
    subjects = {name: str(groups[name]) for _, name in cameras[:page_size]}
    max_part_count = int(len(subjects) * minute_cost_s / _MIN_PART_COST_S)
    worker_parts = []
    if max_part_count > 1:
        device_ids = sort_by_storage(connection, subjects)
        part_size = math.ceil(len(device_ids) / min(worker_count, max_part_count))
        worker_parts = [
            {name: subjects[name] for name in device_ids[start : start + part_size]}
            for start in range(0, len(device_ids), part_size)
        ]
    return GroupPage(
        subjects,
        plan_query(connection, directory, request.boundaries, {shard for shard, _ in cameras[:page_size]}),
        worker_parts,
        cameras[page_size][1] if page_size < len(cameras) else None,
    )


def _count_minute_hours(
    connection: sqlite3.Connection, request: SumsRequest, plan: QueryPlan, camera_count: int
) -> int:
    hour_count = MinuteReader(connection, [plan]).count_hours() if plan.minute_ranges else 0
    max_count = request.max_minute_camera_hour_count
    if max_count is not None and camera_count * hour_count > max_count:
        raise InvalidInputError(
            f"up to {hour_count:,} hours of {camera_count:,} cameras would be summed from minutes, and the limit is "
            f"{max_count:,} camera-hours; use intervals of whole hours, or select fewer cameras or hours"
        )
    return hour_count


def sum_files(request: SumsRequest, plans: list[QueryPlan], subjects: Mapping[str, str]) -> list[PartialSums]:
    return [
        sum_periods(
            plan,
            {name: group for name, group in subjects.items() if get_shard(name) in plan.shards},
            SeriesFilter(request.shape_name, request.kinds),
            merges_shapes=request.merges_shapes,
            interval_count=len(request.boundaries) - 1,
            max_value_count=MAX_SUM_VALUE_COUNT,
        )
        for plan in plans
    ]


def sum_minutes(
    connection: sqlite3.Connection,
    request: SumsRequest,
    plans: list[QueryPlan],
    subjects: Mapping[str, str],
    *,
    is_only_thread: bool = False,
) -> PartialSums:
    """Sum the time that `plans` leave to the database. The cameras' current series appear also without any."""
    accumulator = SumAccumulator(len(request.boundaries) - 1, MAX_SUM_VALUE_COUNT)
    camera_series = {}
    distinct_series: dict[SeriesSet, list[SeriesSet]] = {}  # cameras share these lists, which keeps a pickle small
    batches = MinuteReader(connection, plans, is_only_thread=is_only_thread).sum_cameras(
        list(subjects), np.array(request.boundaries), series_filter=SeriesFilter(request.shape_name, request.kinds)
    )
    for sums, interval_indexes in batches:
        for device_id, pairs in itertools.groupby(zip(sums.subjects, sums.keys, strict=True), operator.itemgetter(0)):
            series = tuple([key for _, key in pairs])
            camera_series[device_id] = distinct_series.setdefault(series, [series])
        keys = sums.keys
        if request.merges_shapes:
            keys = list(map({key: merge_shape(key) for key in set(keys)}.__getitem__, keys))
        group_sums = sums._replace(subjects=list(map(subjects.__getitem__, sums.subjects)), keys=keys)
        accumulator.add_sums(group_sums, interval_indexes)
    return PartialSums(accumulator.build_sums(), camera_series)


def add_parts(request: SumsRequest, subjects: Mapping[str, str], parts: list[PartialSums]) -> GroupSums:
    accumulator = SumAccumulator(len(request.boundaries) - 1, MAX_SUM_VALUE_COUNT)
    camera_series = collections.defaultdict[str, list[SeriesSet]](list)
    for part in parts:
        accumulator.add_sums(part.sums)
        for device_id, sets in part.camera_series.items():
            camera_series[device_id] += sets
    member_counts = _count_members(subjects, camera_series, merges_shapes=request.merges_shapes)
    counts = np.array([member_counts[row] for row in accumulator.row_indexes], np.int64).reshape(-1, 2)
    return GroupSums(accumulator.build_sums(), counts[:, 0], counts[:, 1])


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
