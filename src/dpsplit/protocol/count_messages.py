"""The numbered reports of counts that edges keep, and the hours of counts that feed services copy from each other.

A count is a record of (series, total, peak) for one camera and minute:

| series      | total                             | peak                                        |
| ----------- | --------------------------------- | ------------------------------------------- |
| observation | observed frames                   | bit i: second i of the minute was observed  |
| a flag      | seconds                           | bit i: the flag applied during second i     |
| a move      | 0                                 | bit i: the state `moved` began in second i  |
| flags' ends | bit i: FLAGS[i] has ended         | 0                                           |
| a line      | crossings                         | 0                                           |
| a zone      | objects, summed over those frames | the most objects in one frame               |
| an event    | tracks, visits or movements       | 0                                           |
"""

import functools
import itertools
import secrets
import zlib
from collections.abc import Container, Sequence
from typing import Annotated, NamedTuple, TypeVar

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.camera_layout import MAX_LINE_COUNT, MAX_ZONE_COUNT, CameraLayout, ShapeName
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import Incident
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Empty, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition

_Integers = TypeVar("_Integers", int, NDArray[np.int64])

COUNT_REPORT_INTERVAL_S = 1
MAX_DEFERRED_REPORT_COUNT = 5  # by which observed time and occupancy may follow the crossings of that time
REPORT_RETENTION_S = 24 * 3600
MAX_DECODED_REPORT_BYTES = 64 * 2**20
MAX_PAGE_BYTES = 32 * 2**20
_RUN_TAG_BIT_COUNT, _RANDOM_BIT_COUNT = 26, 36  # of a stream's identifier

# The reasons for which a camera cannot count. Stored series use these indexes, so a new flag goes last.
FLAGS = (
    "covered",
    "moved",
    "crowded",
    "low_level",
    "low_frame_rate",
    "weak_tracks",
    "takeover",
    "clock_step",
    "slow_board",
    "clock_skew",
)
# The alerts of these flags end with them.
TEMPORARY_FLAGS = ("covered", "crowded", "low_level", "low_frame_rate", "weak_tracks", "slow_board")
OBSERVATION_SERIES = 0
MOVE_SERIES = 63 << 2
FIRST_FLAG_END_SERIES = 64 << 2  # one series follows for each further second of the minute
FIRST_EVENT_SERIES = 1 << 14
SERIES_COUNT = 1 << 15
MAX_EVENT_CLASS_COUNT = 32  # later classes have no series of events
# The low two bits of a series are its kind: seconds, forward crossings, backward crossings, or occupancy.
KIND_MASK, SECONDS_KIND, ZONE_KIND = 3, 0, 3
# An object has appeared, has entered a zone, or has crossed a second line.
TRACK_EVENT, VISIT_EVENT, MOVEMENT_EVENT = range(3)

# The `session_epoch` of a replayed segment's streams, whose range is the segment's counted one. No session has it.
REPLAY_EPOCH = -1
# A stream's crossings derive from its range of sequences.
STREAM_DTYPE = np.dtype(
    [
        *((name, "<i8") for name in ("incarnation", "session_epoch", "stream_id")),
        *(("class_set_index", "<u2"), ("minute", "<u4"), ("first_sequence", "<i8"), ("last_sequence", "<i8")),
    ]
)
REPORTED_RECORD_DTYPE = np.dtype([("stream_index", "<u4"), ("series", "<i2"), ("total", "<i4"), ("peak", "<i8")])
# A track passed a line between the releases `first_sequence` and `sequence`, `time_ms` after its minute began.
# Rows from FIRST_EVENT_SERIES on are objects' events, which are stored once by the same rule.
CROSSING_DTYPE = np.dtype(
    [
        *(("stream_index", "<u4"), ("series", "<i2"), ("first_sequence", "<i8"), ("sequence", "<i8")),
        *(("time_ms", "<i4"), ("track_id", "<i8")),
    ]
)


def create_stream_id(run_tag: int) -> int:
    """Return a random identifier whose high bits are 1, and then some bits of the device's `run_tag`."""
    return (2**_RUN_TAG_BIT_COUNT | run_tag % 2**_RUN_TAG_BIT_COUNT) << _RANDOM_BIT_COUNT | secrets.randbits(
        _RANDOM_BIT_COUNT
    )


def can_share_releases(stream_id: int, other_stream_id: int) -> bool:
    """Return whether two streams of one incarnation may belong to one run. Stored ones may have no tag."""
    tags = stream_id >> _RANDOM_BIT_COUNT, other_stream_id >> _RANDOM_BIT_COUNT
    return tags[0] == tags[1] or min(tags) < 2**_RUN_TAG_BIT_COUNT


def get_flag_series(flag: str) -> int:
    return 1 + FLAGS.index(flag) << 2


def get_line_series(line_index: int, class_index: int, direction_index: int) -> int:
    return class_index << 6 | line_index << 2 | 1 + direction_index


def split_line_series(series: int) -> tuple[int, int, int]:
    """Return the arguments of `get_line_series`."""
    return series >> 2 & MAX_LINE_COUNT - 1, series >> 6, (series & KIND_MASK) - 1


def get_zone_series(zone_index: _Integers, class_index: _Integers) -> _Integers:
    return class_index << 6 | zone_index << 2 | ZONE_KIND


def get_event_series(kind: int, class_index: int, shape_index: int = 0, second_line_index: int = 0) -> int:
    """`shape_index` is a visit's zone or a movement's first line. The series add as those of crossings do.

    A movement has two different lines, which leaves the pairs of equal indexes for tracks and visits.
    """
    if kind == VISIT_EVENT:
        shape_index = second_line_index = 1 + shape_index
    pair_index = shape_index * MAX_LINE_COUNT + second_line_index
    return FIRST_EVENT_SERIES | class_index << 9 | pair_index // 2 << 2 | 1 + pair_index % 2


class ShapeNames(Struct, frozen=True, array_like=True):
    """The part of a layout that counts refer to."""

    lines: Annotated[tuple[ShapeName, ...], Meta(max_length=MAX_LINE_COUNT)]
    zones: Annotated[tuple[ShapeName, ...], Meta(max_length=MAX_ZONE_COUNT)]
    has_events: bool = False  # false in stored counts from before edges found events, whose time is then missing


def get_shape_names(layout: CameraLayout) -> ShapeNames:
    return ShapeNames(
        tuple(line.name for line in layout.lines), tuple(zone.name for zone in layout.zones), has_events=True
    )


def encode_camera(device_id: str, names: ShapeNames) -> bytes:
    """A report names its cameras, lines and zones itself, so that storing it needs nothing else."""
    return encode_message((device_id, names))


@functools.lru_cache(maxsize=2**17)
def decode_camera(content: bytes) -> tuple[str, ShapeNames]:
    return decode_message(content, tuple[Name, ShapeNames])


class CountReport(NamedTuple):
    """A stream is one session of a camera in one minute. A line's record is the sum of its crossings."""

    cameras: list[bytes]  # by stream: a result of `encode_camera`
    class_sets: list[tuple[str, ...]]
    streams: NDArray[np.void]
    records: NDArray[np.void]
    crossings: NDArray[np.void]  # for MQTT, and for the sequences that two sessions share


def list_moves(report: CountReport) -> list[tuple[str, float]]:
    """Return the device and the time of each start of the state `moved`."""
    records = report.records[report.records["series"] == MOVE_SERIES]
    return [
        (decode_camera(report.cameras[index])[0], 60.0 * int(report.streams["minute"][index]) + bits.bit_length() - 1)
        for index, bits in records[["stream_index", "peak"]].tolist()
    ]


def get_flag_end_series(second: _Integers) -> _Integers:
    return FIRST_FLAG_END_SERIES + (second << 2)


def list_flag_ends(report: CountReport, device_ids: Container[str] | None = None) -> list[tuple[str, str, float]]:
    """Return each device, flag and time by which the device had been without that flag for FLAG_HOLD_S.

    Any `device_ids` select the devices. Each camera that an edge has just received reports the end of every flag.
    """
    series = report.records["series"]
    records = report.records[(series >= FIRST_FLAG_END_SERIES) & (series & KIND_MASK == SECONDS_KIND)]
    times_s = (
        60.0 * report.streams["minute"][records["stream_index"]] + (records["series"] - FIRST_FLAG_END_SERIES) // 4
    )
    return [
        (decode_camera(report.cameras[index])[0], flag, time_s)
        for (index, bits), time_s in zip(records[["stream_index", "total"]].tolist(), times_s.tolist(), strict=True)
        if device_ids is None or decode_camera(report.cameras[index])[0] in device_ids
        for flag in TEMPORARY_FLAGS
        if bits >> FLAGS.index(flag) & 1
    ]


def join_reports(reports: Sequence[CountReport]) -> CountReport:
    """Return one report with the rows of all `reports`, in their order."""
    class_sets: dict[tuple[str, ...], int] = {}
    class_set_indexes = [class_sets.setdefault(names, len(class_sets)) for item in reports for names in item.class_sets]
    stream_counts = [len(item.streams) for item in reports]
    streams = _join_rows([item.streams for item in reports], STREAM_DTYPE)
    offsets = np.cumsum([0, *(len(item.class_sets) for item in reports)])[:-1].repeat(stream_counts)
    streams["class_set_index"] = np.array(class_set_indexes, np.intp)[offsets + streams["class_set_index"]]
    stream_offsets = np.cumsum([0, *stream_counts], dtype=np.uint32)[:-1]
    records = _join_rows([item.records for item in reports], REPORTED_RECORD_DTYPE)
    records["stream_index"] += stream_offsets.repeat([len(item.records) for item in reports])
    crossings = _join_rows([item.crossings for item in reports], CROSSING_DTYPE)
    crossings["stream_index"] += stream_offsets.repeat([len(item.crossings) for item in reports])
    cameras = [camera for item in reports for camera in item.cameras]
    return CountReport(cameras, list(class_sets), streams, records, crossings)


def _join_rows(arrays: Sequence[NDArray[np.void]], dtype: np.dtype[np.void]) -> NDArray[np.void]:
    """`np.concatenate` compares and copies a structured type field by field, which takes 20 times as long."""
    return np.frombuffer(bytearray().join([array.tobytes() for array in arrays]), dtype)


def split_crossings(report: CountReport, stream_counts: Sequence[int]) -> list[CountReport]:
    """Return the crossings and their streams, without any record, of each report that `join_reports` has joined."""
    crossings = report.crossings.copy()
    offsets = np.cumsum([0, *stream_counts])
    report_indexes = np.arange(len(stream_counts)).repeat(stream_counts)[crossings["stream_index"]]
    crossing_offsets = report_indexes.searchsorted(np.arange(len(offsets))).tolist()
    indexes, new_indexes = np.unique(crossings["stream_index"], return_inverse=True)
    stream_offsets = indexes.searchsorted(offsets)
    crossings["stream_index"] = new_indexes - stream_offsets[report_indexes]
    cameras = [report.cameras[index] for index in indexes.tolist()]
    streams = report.streams.take(indexes)
    return [
        CountReport(
            cameras[start:end], report.class_sets, streams[start:end], report.records[:0], crossings[first:last]
        )
        for (start, end), (first, last) in zip(
            itertools.pairwise(stream_offsets.tolist()), itertools.pairwise(crossing_offsets), strict=True
        )
    ]


class _EncodedReport(NamedTuple):
    cameras: list[bytes]
    class_sets: list[Annotated[tuple[str, ...], Meta(max_length=256)]]
    streams: bytes
    records: bytes
    crossings: bytes


def compress_report(report: CountReport) -> bytes:
    """Equal byte positions of an array are made adjacent, so that they compress well."""
    arrays = report.streams, report.records, report.crossings
    planes = (array.view(np.uint8).reshape(-1, array.itemsize).T.tobytes() for array in arrays)
    return zlib.compress(encode_message((report.cameras, report.class_sets, *planes)), 1)


def decompress_report(content: bytes) -> CountReport:
    """Raise InvalidInputError unless the report is well formed."""
    try:
        content = zlib.decompressobj().decompress(content, MAX_DECODED_REPORT_BYTES)
        cameras, class_sets, *planes = decode_message(content, _EncodedReport)
        streams, records, crossings = (
            np.frombuffer(np.frombuffer(item, np.uint8).reshape(dtype.itemsize, -1).T.tobytes(), dtype)
            for item, dtype in zip(planes, (STREAM_DTYPE, REPORTED_RECORD_DTYPE, CROSSING_DTYPE), strict=True)
        )
    except (zlib.error, ValueError) as error:
        raise InvalidInputError(f"malformed CountReport: {error}") from error
    for name, values, limit in (
        ("the number of cameras", np.array([len(cameras) != len(streams)]), 1),
        ("class_set_index", streams["class_set_index"], len(class_sets)),
        ("minute", streams["minute"], 2**31),
        ("stream_index", np.concatenate([records["stream_index"], crossings["stream_index"]]), len(streams)),
    ):
        if len(values) and values.max() >= limit:
            raise InvalidInputError(f"malformed CountReport: {name} is out of range")
    return CountReport(cameras, class_sets, streams, records, crossings)


class NumberedReport(Struct, array_like=True, gc=False):
    """An edge process draws a random `run_id`, and numbers its reports from 1."""

    run_id: Count
    number: Count
    content: bytes  # a compressed CountReport
    should_publish: bool = False  # true for the service which publishes the crossings
    is_relayed: bool = False  # it comes from a peer, whose `should_publish` says that the peer does not publish it
    publisher_id: Count = 0  # of a relayed report: the service that has yet to publish it, if the peer knows that


ReportKey = tuple[Count, Count]  # a run and a number
NumberRange = tuple[Count, Count]  # the first and the last


class GrantRange(NamedTuple):
    """The reports of a run among which are all that a publisher has been granted, and has not yet published."""

    publisher_id: Count
    run_id: Count
    first_number: Count
    last_number: Count


class ReadReportsRequest(Struct, frozen=True):
    """Selects each run's reports above its entry in `stored_numbers`, which is 0 for an absent run."""

    can_publish: bool = False
    target_size_bytes: Annotated[int, Meta(ge=1, le=2**22)] = 2**16
    stored_numbers: dict[Count, Count] = {}
    # `should_publish` is repeated until this publisher has stored the report.
    publisher_id: Annotated[int, Meta(ge=1)] = 1
    is_publisher_ready: bool = True  # if not, it gets `should_publish` only while no other publisher is ready
    unpublished_numbers: dict[Count, Count] = {}  # by run: the first stored report that waits for the broker
    transferred_keys: list[ReportKey] = []  # of the previous response's `transferred_reports`, which are now queued
    gaps: dict[Count, list[NumberRange]] = {}  # by run, ascending: the reports that the service has passed over
    partition: Partition = ALL_CAMERAS  # each report has only these cameras
    max_wait_s: Annotated[float, Meta(ge=0, le=COUNT_REPORT_INTERVAL_S)] = 0.0  # for a report, if none is unread

    def is_in_gap(self, run_id: int, number: int) -> bool:
        return any(first <= number <= last for first, last in self.gaps.get(run_id, ()))


class ReadReportsResponse(Struct):
    reports: list[NumberedReport]
    remaining_count: Count
    tail: bytes = b""  # a compressed CountReport of the observed seconds whose crossings, only, have been reported
    transferred_reports: list[NumberedReport] = []  # stored ones, which an absent publisher has not published
    late_reports: list[NumberedReport] = []  # of the request's `gaps`
    last_numbers: dict[Count, Count] = {}  # by run that the edge still has
    peer_grants: list[GrantRange] = []  # of the other publishers
    first_unread_minute: Count = 0  # no report of `remaining_count` has counts of an earlier minute
    next_report_delay_s: float | None = None  # after which the edge expects to have a further report


class Coverage(Struct, array_like=True, gc=False):
    """The counts of `hour` include `report_count` reports of one run of an edge."""

    hour: Count
    edge: str
    run_id: Count
    report_count: Count


class CoverageRequest(Struct, frozen=True):
    """Selects what has changed since the response that had these values."""

    instance_id: Count = 0
    change_number: Count = 0
    hours: NumberRange | None = None  # None selects all
    run_ids: list[Count] = []  # for the response's `stored_numbers`


class CoverageResponse(Struct):
    instance_id: Count
    change_number: Count
    items: list[Coverage]
    has_backlog: bool = False  # the service is still reading older reports from edges
    publisher_id: Count = (
        0  # these three are as in a ReadReportsRequest, once the service has caught up after its start
    )
    unpublished_numbers: dict[Count, Count] = {}
    stored_numbers: dict[Count, Count] = {}


class HourRequest(Struct, frozen=True):
    hour: Count
    first_layout_id: Count = 0
    partition: Partition = ALL_CAMERAS  # which the service's own contains


class CameraHour(Struct, array_like=True, gc=False):
    layout_id: Count
    device_id: Name
    names: ShapeNames
    records: bytes  # compressed by counts/feed/count_records.py


class HourPage(Struct):
    """A part of one hour's counts. Its last page has the coverage that all pages together include.

    Ended incidents travel in pages of their own, which have no counts.
    """

    hour: Count
    class_sets: dict[Annotated[int, Meta(ge=0, lt=2**31)], tuple[str, ...]]
    cameras: list[CameraHour]
    next_layout_id: Count | None
    coverage: list[Coverage] = []
    incidents: list[Incident] = []
    partition: Partition = ALL_CAMERAS  # the cameras for which `coverage` holds


# Served by edges.
READ_REPORTS = Method(
    "read_reports",
    ReadReportsRequest,
    ReadReportsResponse,
    [Role.FEED],
    max_request_bytes=2**20,
    max_response_bytes=MAX_PAGE_BYTES,
)
# Served by feed services.
READ_COVERAGE = Method(
    "read_coverage", CoverageRequest, CoverageResponse, [Role.FEED, Role.OPERATOR], max_response_bytes=2**28
)
READ_HOUR = Method("read_hour", HourRequest, HourPage, [Role.FEED, Role.OPERATOR], max_response_bytes=MAX_PAGE_BYTES)
# Takes the last stored number by run, and returns some of the reports that follow without a gap, each with its edge.
READ_RELAYED_REPORTS = Method(
    "read_relayed_reports",
    dict[Count, Count],
    list[tuple[Name, NumberedReport]],
    [Role.FEED],
    max_request_bytes=2**16,
    max_response_bytes=MAX_PAGE_BYTES,
)
# Takes the `incident_id` of the last incident that the caller has read, or 0.
READ_INCIDENTS = Method("read_incidents", int, HourPage, [Role.FEED, Role.OPERATOR], max_response_bytes=MAX_PAGE_BYTES)
MERGE_HOUR = Method("merge_hour", HourPage, Empty, [Role.OPERATOR], max_request_bytes=MAX_PAGE_BYTES)
