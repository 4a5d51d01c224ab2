"""Reads some cameras' counts minute by minute, as small arrays, for a client that joins them with positions."""

import sqlite3

import numpy as np

from dpsplit.counts.feed.count_queries import MinuteReader
from dpsplit.counts.feed.hourly.plans import plan_minutes
from dpsplit.protocol.count_sums import SeriesFilter
from dpsplit.protocol.sum_messages import MINUTE_DTYPES, MinutesRequest, MinutesResponse

_PAGE_VALUE_COUNT = 5_000_000


def read_minutes(
    connection: sqlite3.Connection, request: MinutesRequest, *, is_only_thread: bool = False
) -> MinutesResponse:
    """Return one page, which has the first of the request's cameras."""
    boundaries = request.first_minute + np.arange(request.minute_count + 1)
    plan = plan_minutes(request.first_minute, request.first_minute + request.minute_count)
    reader = MinuteReader(connection, [plan], is_only_thread=is_only_thread)
    series_filter = SeriesFilter(request.shape_name, (request.kind,))
    response = MinutesResponse([], [], [], camera_count=len(request.device_ids))
    contents: dict[str, list[bytes]] = {name: [] for name in MINUTE_DTYPES}
    for sums, minute_indexes in reader.sum_cameras(request.device_ids, boundaries, series_filter=series_filter):
        if len(response.keys) * request.minute_count > _PAGE_VALUE_COUNT and sums.subjects:
            response.camera_count = min(map(request.device_ids.index, set(sums.subjects)))
            break
        response.device_ids += sums.subjects
        response.keys += sums.keys
        for name, dtype in MINUTE_DTYPES.items():
            array = np.zeros((len(sums.keys), request.minute_count), dtype)
            array[:, minute_indexes] = getattr(sums.measures, name)
            contents[name].append(array.tobytes())
    response.measures = [b"".join(parts) for parts in contents.values()]
    return response
