"""Sums counts over groups of cameras. Each sum equals that of the rows that `count_queries` gives its cameras."""

import sqlite3
from collections.abc import Mapping

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.feed.count_queries import MinuteReader, check_boundaries, list_cameras
from dpsplit.feed.hourly.files import HourlyDirectory, get_shard
from dpsplit.feed.hourly.plans import QueryPlan, plan_query
from dpsplit.feed.hourly.scans import HourlyScan
from dpsplit.protocol.count_sums import GroupSums, SeriesFilter, SeriesKey, SumAccumulator, merge_shape
from dpsplit.protocol.sum_messages import MAX_SUM_VALUE_COUNT, SumsRequest, SumsResponse, encode_sums

# Either takes some seconds, which keeps a page well within its call's timeout.
_PAGE_MINUTE_CAMERA_HOUR_COUNT = 50_000
_PAGE_FILE_CAMERA_HOUR_COUNT = 8_000_000


def sum_groups(connection: sqlite3.Connection, request: SumsRequest, directory: HourlyDirectory | None) -> SumsResponse:
    """Return the sums of one page of cameras. Pages follow the shards, so that each reads few files."""
    check_boundaries(request.boundaries)
    groups = {name: request.groups.get(name, request.default_group) for name in list_cameras(connection)}
    cursor = (get_shard(request.first_device_id), request.first_device_id) if request.first_device_id else (0, "")
    cameras = sorted((get_shard(name), name) for name, group in groups.items() if group is not None)
    cameras = [camera for camera in cameras if camera >= cursor]
    page_size = _compute_page_size(connection, request, directory, cameras) if cameras else 0
    page = cameras[:page_size]

    accumulator = SumAccumulator(len(request.boundaries) - 1, MAX_SUM_VALUE_COUNT)
    member_counts = []
    for plan in plan_query(connection, directory, request.boundaries, {shard for shard, _ in page}):
        subjects = {name: str(groups[name]) for shard, name in page if shard in plan.shards}
        if subjects:
            member_counts.append(_add_cameras(accumulator, connection, request, plan, subjects))
    counts = np.zeros((len(accumulator.row_indexes), 2), np.int64)
    for plan_counts in member_counts:
        if plan_counts:
            counts[[accumulator.row_indexes[row] for row in plan_counts]] += list(plan_counts.values())
    next_device_id = cameras[page_size][1] if page_size < len(cameras) else None
    return encode_sums(GroupSums(accumulator.build_sums(), counts[:, 0], counts[:, 1]), next_device_id)


def _compute_page_size(
    connection: sqlite3.Connection,
    request: SumsRequest,
    directory: HourlyDirectory | None,
    cameras: list[tuple[int, str]],
) -> int:
    """The first camera's shard stands for all. Raise InvalidInputError if `cameras` exceed the request's limit."""
    (plan,) = plans = plan_query(connection, directory, request.boundaries, [cameras[0][0]])
    minute_hour_count = MinuteReader(connection, plans).count_hours()
    max_count = request.max_minute_camera_hour_count
    if max_count is not None and len(cameras) * minute_hour_count > max_count:
        raise InvalidInputError(
            f"up to {minute_hour_count:,} hours of {len(cameras):,} cameras would be summed from minutes, and the "
            f"limit is {max_count:,} camera-hours; use intervals of whole hours, or select fewer cameras or hours"
        )
    return 1 + min(
        _PAGE_MINUTE_CAMERA_HOUR_COUNT // minute_hour_count, _PAGE_FILE_CAMERA_HOUR_COUNT // (1 + len(plan.periods))
    )


def _add_cameras(
    accumulator: SumAccumulator,
    connection: sqlite3.Connection,
    request: SumsRequest,
    plan: QueryPlan,
    subjects: Mapping[str, str],
) -> dict[tuple[str, SeriesKey], tuple[int, int]]:
    """Add the cameras of `subjects`, and return each row's number of cameras and of series."""
    series_filter = SeriesFilter(request.shape_name, request.kinds)
    member_ids: list[str] = []
    member_keys: list[SeriesKey] = []
    batches = MinuteReader(connection, [plan]).sum_cameras(
        list(subjects), np.array(request.boundaries), series_filter=series_filter
    )
    for sums, interval_indexes in batches:
        member_ids += sums.subjects
        member_keys += sums.keys
        keys = sums.keys
        if request.merges_shapes:
            keys = list(map({key: merge_shape(key) for key in set(keys)}.__getitem__, keys))
        group_sums = sums._replace(subjects=list(map(subjects.__getitem__, sums.subjects)), keys=keys)
        accumulator.add_sums(group_sums, interval_indexes)
    scan = HourlyScan(plan, subjects, series_filter=series_filter, merges_shapes=request.merges_shapes)
    accumulator.add_sums(scan.sum_periods(len(request.boundaries) - 1, MAX_SUM_VALUE_COUNT))
    return scan.count_members(member_ids, member_keys)
