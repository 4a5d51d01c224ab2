"""The numbered reports of counts that edges keep, and the hours of counts that feed services copy from each other.

A count is a record of (series, total, peak) for one camera and minute:

| series      | total                             | peak                                        |
| ----------- | --------------------------------- | ------------------------------------------- |
| observation | observed frames                   | bit i: second i of the minute was observed  |
| a flag      | seconds                           | bit i: the flag applied during second i     |
| a line      | crossings                         | 0                                           |
| a zone      | objects, summed over those frames | the most objects in one frame               |
"""

import zlib
from typing import Annotated

from msgspec import Meta, Raw, Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.camera_layout import MAX_LINE_COUNT, MAX_ZONE_COUNT, CameraLayout, ShapeName
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Empty, Name
from dpsplit.protocol.method import Method

COUNT_REPORT_INTERVAL_S = 1
MAX_HELD_REPORT_COUNT = 5  # by which observed time and occupancy may follow the crossings of that time
REPORT_RETENTION_S = 24 * 3600
MAX_DECODED_REPORT_BYTES = 64 * 2**20
MAX_PAGE_BYTES = 32 * 2**20

# The reasons for which a camera cannot count. Stored series use these indexes, so a new flag goes last.
FLAGS = ("covered", "moved", "crowded", "low_level", "low_frame_rate")
OBSERVATION_SERIES = 0
SERIES_COUNT = 1 << 14
RECORD_FIELD_COUNT = 3
# The low two bits of a series are its kind: seconds, forward crossings, backward crossings, or occupancy.
KIND_MASK, SECONDS_KIND, ZONE_KIND = 3, 0, 3

UnixMinute = Annotated[int, Meta(ge=0, lt=2**31)]


def get_flag_series(flag: str) -> int:
    return 1 + FLAGS.index(flag) << 2


def get_line_series(line_index: int, class_index: int, direction_index: int) -> int:
    return class_index << 6 | line_index << 2 | 1 + direction_index


def split_line_series(series: int) -> tuple[int, int, int]:
    """Return the arguments of `get_line_series`."""
    return series >> 2 & MAX_LINE_COUNT - 1, series >> 6, (series & KIND_MASK) - 1


def get_zone_series(zone_index: int, class_index: int) -> int:
    return class_index << 6 | zone_index << 2 | ZONE_KIND


class ShapeNames(Struct, frozen=True, array_like=True, cache_hash=True):
    """The part of a layout that counts refer to."""

    lines: Annotated[tuple[ShapeName, ...], Meta(max_length=MAX_LINE_COUNT)]
    zones: Annotated[tuple[ShapeName, ...], Meta(max_length=MAX_ZONE_COUNT)]


def get_shape_names(layout: CameraLayout) -> ShapeNames:
    return ShapeNames(tuple(line.name for line in layout.lines), tuple(zone.name for zone in layout.zones))


class CrossingEvent(Struct, array_like=True, gc=False):
    """A track passed a line between the releases `first_sequence` and `sequence`."""

    series: Annotated[int, Meta(ge=0, lt=SERIES_COUNT)]
    first_sequence: Count
    sequence: Count
    time_ms: int  # since the start of its minute
    track_id: Count


class StreamCounts(Struct, array_like=True, gc=False):
    """What one session of a camera adds to one minute. Its crossings derive from the given range of sequences."""

    device_id: str  # a Name, which the service checks once
    incarnation: Count
    session_epoch: Count
    stream_id: Count
    names_index: Count
    minute: UnixMinute
    first_sequence: Count
    last_sequence: Count
    crossing_count: Count
    records: list[Annotated[int, Meta(ge=0, lt=2**60)]]  # the fields of consecutive records
    crossings: Raw  # a list of CrossingEvent, which is decoded only for MQTT or if sessions overlap


class CountReport(Struct):
    """A report names its own lines, zones and classes, so storing it needs nothing else."""

    names: list[tuple[ShapeNames, Annotated[tuple[str, ...], Meta(max_length=256)]]]
    streams: list[StreamCounts]


def compress_report(report: CountReport) -> bytes:
    return zlib.compress(encode_message(report), 1)


def decompress_report(content: bytes) -> CountReport:
    try:
        return decode_message(zlib.decompressobj().decompress(content, MAX_DECODED_REPORT_BYTES), CountReport)
    except zlib.error as error:
        raise InvalidInputError(f"malformed CountReport: {error}") from error


class NumberedReport(Struct, array_like=True, gc=False):
    """An edge process draws a random `run_id`, and numbers its reports from 1."""

    run_id: Count
    number: Count
    content: bytes  # a compressed CountReport
    should_publish: bool = False  # true in one response at most, whose receiver publishes the crossings


class ReadReportsRequest(Struct, frozen=True):
    """Selects the reports that follow the given one, or all if the edge has none of that run."""

    run_id: Count = 0
    number: Count = 0
    can_publish: bool = False


class ReadReportsResponse(Struct):
    reports: list[NumberedReport]
    remaining_count: Count
    tail: bytes = b""  # a compressed CountReport of the observed seconds whose crossings, only, have been reported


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


class CoverageResponse(Struct):
    instance_id: Count
    change_number: Count
    items: list[Coverage]


class HourRequest(Struct, frozen=True):
    hour: Count
    first_layout_id: Count = 0


class CameraHour(Struct, array_like=True, gc=False):
    layout_id: Count
    device_id: Name
    names: ShapeNames
    records: bytes  # compressed by feed/count_records.py


class HourPage(Struct):
    """A part of one hour's counts. Its last page has the coverage that all pages together include."""

    hour: Count
    class_sets: dict[Annotated[int, Meta(ge=0, lt=2**31)], tuple[str, ...]]
    cameras: list[CameraHour]
    next_layout_id: Count | None
    coverage: list[Coverage] = []


# Served by edges.
READ_REPORTS = Method(
    "read_reports", ReadReportsRequest, ReadReportsResponse, [Role.FEED], max_response_bytes=MAX_PAGE_BYTES
)
# Served by feed services.
READ_COVERAGE = Method(
    "read_coverage", CoverageRequest, CoverageResponse, [Role.FEED, Role.OPERATOR], max_response_bytes=2**28
)
READ_HOUR = Method("read_hour", HourRequest, HourPage, [Role.FEED, Role.OPERATOR], max_response_bytes=MAX_PAGE_BYTES)
MERGE_HOUR = Method("merge_hour", HourPage, Empty, [Role.OPERATOR], max_request_bytes=MAX_PAGE_BYTES)
