"""Requests for sums over groups of cameras, and for the files of hourly sums."""

from typing import Annotated, Any, Literal, NamedTuple

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from dpsplit.protocol.control_room_messages import DEFAULT_SERIES_KINDS, MAX_INTERVAL_COUNT, SeriesKind
from dpsplit.protocol.count_sums import GroupSums, Measures, SeriesKey, SeriesSums, get_measure_dtype
from dpsplit.protocol.feed_messages import SmallCount
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Empty, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.partitions import Partition

MAX_SUM_VALUE_COUNT = 2_000_000  # rows times intervals, in one response
MAX_MINUTE_COUNT = 1440  # of a MinutesRequest
# The measures of a MinutesResponse.
MINUTE_DTYPES = {"total": "<i4", "observed_s": "u1", "flagged_s": "u1", "flag_bits": "<u2"}
MAX_HOURLY_FILE_BYTES = 2**29
_READER_ROLES = [Role.OPERATOR, Role.MONITOR]


class SumsRequest(Struct, frozen=True):
    """Sums the series of equal names over the cameras of each group. `boundaries` are as in a CountsRequest."""

    boundaries: Annotated[list[SmallCount], Meta(min_length=2, max_length=MAX_INTERVAL_COUNT + 1)]
    groups: dict[Name, SmallCount | None]  # by device; None leaves it out
    default_group: SmallCount | None = None  # of the other devices
    shape_name: str | None = None
    merges_shapes: bool = False  # also sum over names and directions, which leaves one row per kind and class
    first_device_id: str = ""  # a response's `next_device_id`
    max_minute_camera_hour_count: Count | None = None  # refuse more cameras times hours that no file supplies
    kinds: tuple[SeriesKind, ...] = DEFAULT_SERIES_KINDS


class SumsResponse(Struct):
    """The sums of some of one service's cameras. Those of further pages and other partitions add to them."""

    groups: list[str]  # by row: the group's number as a text
    keys: list[SeriesKey]
    measures: list[bytes]  # the arrays of `Measures`
    camera_counts: list[Count]
    series_counts: list[Count]
    next_device_id: str | None
    may_be_outdated: bool = False


def encode_sums(result: GroupSums, next_device_id: str | None) -> SumsResponse:
    sums = result.sums
    contents = [array.tobytes() for array in sums.measures]
    counts = result.camera_counts.tolist(), result.series_counts.tolist()
    return SumsResponse(sums.subjects, sums.keys, contents, *counts, next_device_id)


def decode_sums(response: SumsResponse, interval_count: int) -> GroupSums:
    arrays: list[Any] = [
        np.frombuffer(content, get_measure_dtype(name)).reshape(len(response.keys), interval_count)
        for name, content in zip(Measures._fields, response.measures, strict=True)
    ]
    sums = SeriesSums(response.groups, response.keys, Measures(*arrays))
    return GroupSums(sums, np.array(response.camera_counts, np.int64), np.array(response.series_counts, np.int64))


class MinutesRequest(Struct, frozen=True):
    device_ids: Annotated[list[Name], Meta(max_length=10_000)]
    first_minute: Annotated[int, Meta(ge=0, lt=2**31 - MAX_MINUTE_COUNT)]
    minute_count: Annotated[int, Meta(ge=1, le=MAX_MINUTE_COUNT)]
    shape_name: str | None
    kind: Literal["track", "line"]


class MinutesResponse(Struct):
    device_ids: list[str]  # by row
    keys: list[SeriesKey]
    measures: list[bytes]  # the arrays of MINUTE_DTYPES
    camera_count: Count  # of the request's first cameras, which this page covers
    may_be_outdated: bool = False


class CameraMinutes(NamedTuple):
    """The arrays are those of `Measures`, by row and minute."""

    device_ids: list[str]
    keys: list[SeriesKey]
    total: NDArray[np.integer]
    observed_s: NDArray[np.integer]
    flagged_s: NDArray[np.integer]
    flag_bits: NDArray[np.integer]


def decode_minutes(response: MinutesResponse, minute_count: int) -> CameraMinutes:
    arrays = [
        np.frombuffer(content, dtype).reshape(len(response.keys), minute_count)
        for dtype, content in zip(MINUTE_DTYPES.values(), response.measures, strict=True)
    ]
    return CameraMinutes(response.device_ids, response.keys, *arrays)


class HourlyListing(Struct, array_like=True, gc=False):
    """One file of hourly sums, with the number of reports that each of its hours includes."""

    name: str
    partition: Partition  # of the service that wrote it
    report_counts: dict[Count, Count]  # by hour since the Unix epoch


class HourlyContent(Struct):
    name: str
    content: bytes


SUM_COUNTS = Method("sum_counts", SumsRequest, SumsResponse, _READER_ROLES, 2**27, 2**28)
READ_MINUTES = Method("read_minutes", MinutesRequest, MinutesResponse, _READER_ROLES, 2**20, 2**28)
LIST_HOURLY_FILES = Method(
    "list_hourly_files", Empty, list[HourlyListing], [*_READER_ROLES, Role.FEED], max_response_bytes=2**26
)
# Takes the name of a file. If a later version has replaced it, it returns that one.
READ_HOURLY_FILE = Method(
    "read_hourly_file", str, HourlyContent, [*_READER_ROLES, Role.FEED], max_response_bytes=MAX_HOURLY_FILE_BYTES
)
MERGE_HOURLY_FILE = Method(
    "merge_hourly_file", HourlyContent, Empty, [Role.OPERATOR], max_request_bytes=MAX_HOURLY_FILE_BYTES
)
