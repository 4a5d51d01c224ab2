"""Queries stored counts as rows, and writes them as CSV."""

import asyncio
import contextlib
import csv
import datetime
import functools
import io
import itertools
import math
import re
import zoneinfo
from collections.abc import AsyncIterator, Iterator, Sequence

from msgspec import Struct, structs

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.counts.clients.feed_client import query_counts, query_services
from dpsplit.protocol.control_room_messages import (
    DEFAULT_SERIES_KINDS,
    MAX_INTERVAL_COUNT,
    MAX_PAGE_SIZE,
    CountSeries,
    CountsRequest,
    CountsResponse,
)
from dpsplit.protocol.identity import check_name
from dpsplit.transport.runtime import Runtime

_DAY_MINUTES = 1440
_MAX_MINUTE = 2**31 - 1
_UNIT_MINUTES = {"m": 1, "min": 1, "h": 60, "d": 1440, "w": 10_080}
_LOST_PLUS_PATTERN = re.compile(r"(T[0-9:.]+) ([0-9]{2}:[0-9]{2})$")  # a URL's unescaped + arrives as a space
_FORMULA_PREFIXES = ("=", "+", "-", "@")

TimeZone = datetime.tzinfo | None  # None stands for the machine's


class CountRow(Struct, gc=False):
    """A line's row has a `count`, and a zone's its occupancy. They are None if nothing was observed."""

    device_id: str
    start: str
    line: str | None
    zone: str | None
    class_name: str
    direction: str | None
    count: float | None
    mean_occupancy: float | None
    max_occupancy: int | None
    observed_s: int
    missing_s: int
    flagged_s: int  # the part of `observed_s` whose counts are unreliable
    flags: str  # the reasons for flagged or missing time


class EventRow(Struct, gc=False):
    """The tracks of a camera, the movements from `line` to `to_line`, or the visits to `zone`. See CountRow."""

    device_id: str
    start: str
    line: str | None
    to_line: str | None
    zone: str | None
    class_name: str
    count: float | None
    mean_dwell_s: float | None
    observed_s: int
    missing_s: int
    flagged_s: int
    flags: str


# The byte order mark makes spreadsheets read the file as UTF-8.
CSV_HEADER = f"{','.join(CountRow.__struct_fields__)}\r\n".encode("utf-8-sig")


def build_boundaries(
    *, since: str | None, until: str | None, interval: str | None, now_s: float, time_zone: TimeZone = None
) -> list[int]:
    """Return the intervals' boundaries in minutes since the Unix epoch. Days start at local midnight.

    If `since` is an age of more than one interval, the first interval starts at a round local time. Without an
    `interval`, there is only one.
    """
    interval_minutes = _MAX_MINUTE if interval is None else _parse_duration(interval)
    if not interval_minutes:
        raise InvalidInputError(
            f"interval must be whole minutes, hours or days, such as 15m, 1h or 1d, got {interval!r}"
        )
    next_minute = int(now_s // 60) + 1
    end = math.ceil(_parse_time("until", until, next_minute, time_zone)) if until else next_minute
    is_daily = interval_minutes % _DAY_MINUTES == 0
    start = (
        math.floor(_parse_time("since", since, next_minute, time_zone))
        if since
        else _find_midnight(_get_local_time(end - 1, time_zone).date(), time_zone)
    )
    age_minutes = _parse_duration(since or "") or 0
    if age_minutes > interval_minutes and start > _DAY_MINUTES:
        start = _find_interval_start(start, interval_minutes, time_zone)
    if not 0 <= start < end:
        raise InvalidInputError(f"since = {since!r} must be before until = {until or 'now'!r}")
    if interval is None:
        return [start, end]
    if (interval_count := math.ceil((end - start) / interval_minutes)) >= MAX_INTERVAL_COUNT - 1:
        raise InvalidInputError(
            f"interval = {interval!r} gives {interval_count:,} intervals; the limit is {MAX_INTERVAL_COUNT - 2:,}"
        )
    if interval_minutes < _DAY_MINUTES and _DAY_MINUTES % interval_minutes == 0:
        minutes = set(_generate_clock_boundaries(start, end, interval_minutes, time_zone))
        return [start, *sorted(minute for minute in minutes if start < minute < end), end]
    if not is_daily:
        return [*range(start, end, interval_minutes), end]
    first_date, step_day_count = _get_local_time(start, time_zone).date(), interval_minutes // _DAY_MINUTES
    day_counts = range(step_day_count, (_get_local_time(end, time_zone).date() - first_date).days + 2, step_day_count)
    midnights = {_find_midnight(first_date + datetime.timedelta(days=count), time_zone) for count in day_counts}
    return [start, *sorted(minute for minute in midnights if start < minute < end), end]


def _find_interval_start(minute: int, interval_minutes: int, time_zone: TimeZone) -> int:
    """Return the start of the interval that holds `minute`, if intervals are counted from local midnight."""
    midnight = _find_midnight(_get_local_time(minute, time_zone).date(), time_zone)
    if interval_minutes % _DAY_MINUTES == 0:
        return midnight
    if _DAY_MINUTES % interval_minutes:
        return minute
    return max(
        item for item in _generate_clock_boundaries(midnight, minute + 1, interval_minutes, time_zone) if item <= minute
    )


def _generate_clock_boundaries(start: int, end: int, interval_minutes: int, time_zone: TimeZone) -> Iterator[int]:
    """Yield boundaries around `start` to `end` at the same local times each day, also if the UTC offset changes."""
    first_time = _get_local_time(start, time_zone).replace(tzinfo=None)
    if start == _find_midnight(first_time.date(), time_zone):
        first_time = first_time.replace(hour=0, minute=0)
    for offset_minutes in range(-_DAY_MINUTES, end - start + _DAY_MINUTES, interval_minutes):
        local_time = first_time + datetime.timedelta(minutes=offset_minutes)
        first, second = (int(local_time.replace(fold=fold, tzinfo=time_zone).timestamp() // 60) for fold in (0, 1))
        if abs(second - first) < interval_minutes:
            yield first
        elif first < second:  # A repeated local time has two boundaries, and a skipped one has none.
            yield from (first, second)


def _get_local_time(minute: int, time_zone: TimeZone) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(60 * minute, datetime.UTC).astimezone(time_zone)


def _find_midnight(date: datetime.date, time_zone: TimeZone) -> int:
    """Return the first minute whose local date is `date` or later. A zone may skip or repeat its midnight."""
    midnights = (datetime.datetime.combine(date, datetime.time(fold=fold), time_zone) for fold in (0, 1))
    candidates = (math.ceil(midnight.timestamp() / 60) for midnight in midnights)
    return min(minute for minute in candidates if _get_local_time(minute, time_zone).date() >= date)


def _parse_duration(text: str) -> int | None:
    match = re.fullmatch(r"([0-9]{1,6}) ?(min|[mhdw])", text.strip().lower())
    return int(match[1]) * _UNIT_MINUTES[match[2]] if match else None


def _parse_time(name: str, text: str, next_minute: int, time_zone: TimeZone) -> float:
    """Return minutes since the Unix epoch. A time without an offset is local."""
    try:
        if (age_minutes := _parse_duration(text)) is not None:
            minute = float(next_minute - age_minutes)
        elif re.fullmatch(r"[0-9]{9,11}(\.[0-9]*)?", text.strip()):
            minute = float(text) / 60
        elif re.fullmatch(r"[0-9]{12,14}", text.strip()):  # milliseconds, as Grafana sends them
            minute = int(text) / 60_000
        else:
            time = datetime.datetime.fromisoformat(_LOST_PLUS_PATTERN.sub(r"\1+\2", text.strip().upper()))
            minute = time.replace(tzinfo=time.tzinfo or time_zone).timestamp() / 60
    except (ValueError, OverflowError):
        minute = -1
    if not 0 < minute < _MAX_MINUTE:
        raise InvalidInputError(
            f"{name} must be a time after 1970, such as 2027-01-31T08:00, or an age such as 2h, got {text!r}"
        )
    return minute


def parse_time_zone(name: str) -> zoneinfo.ZoneInfo:
    try:
        return zoneinfo.ZoneInfo("UTC" if name.lower() == "utc" else name)
    except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
        raise InvalidInputError(f"time_zone must be an IANA name such as Europe/Berlin, got {name[:80]!r}") from None


def list_utc_offsets(boundaries: Sequence[int], time_zone: TimeZone) -> tuple[int, ...]:
    """Return the offset, in minutes, at the start of each interval."""
    offsets = (_get_local_time(minute, time_zone).utcoffset() or datetime.timedelta() for minute in boundaries[:-1])
    return tuple(int(offset.total_seconds() / 60) for offset in offsets)


async def fetch_counts(
    runtime: Runtime, request: CountsRequest, *, device_ids: Sequence[str] | None = None
) -> AsyncIterator[CountsResponse]:
    """Yield the pages of `request`, for any `device_ids`. A line or zone that no camera has is an error."""
    requests = [request]
    if device_ids is not None:
        names = sorted(set(map(check_name, device_ids)))
        requests = [
            structs.replace(request, device_ids=names[start : start + MAX_PAGE_SIZE])
            for start in range(0, len(names), MAX_PAGE_SIZE)
        ]
        if len(names) == 1:  # only its partition is asked
            requests = [structs.replace(request, device_id=names[0])]
    has_series = False
    for part in requests:
        async for page in _fetch_pages(runtime, part):
            has_series = has_series or bool(page.series)
            yield page
    check_shape_exists(request.shape_name, has_series=has_series)


def check_shape_exists(shape_name: str | None, *, has_series: bool) -> None:
    if shape_name is not None and not has_series:
        raise InvalidInputError(f"no counts exist for a line or zone named {shape_name!r}")


async def _fetch_pages(runtime: Runtime, request: CountsRequest) -> AsyncIterator[CountsResponse]:
    """Yield the pages of a query, each while the next is on its way."""

    async def fetch_later_page(
        services: Sequence[Endpoint], first_device_id: str
    ) -> tuple[Sequence[Endpoint], CountsResponse]:
        """A service checks that it is current only for a first page, so another one must answer that page first."""
        page_request = structs.replace(request, first_device_id=first_device_id)
        with contextlib.suppress(UnavailableError):
            return services, await query_services(runtime, services, page_request)
        services, _ = await query_counts(runtime, request)
        return services, await query_services(runtime, services, page_request)

    task: asyncio.Task[tuple[Sequence[Endpoint], CountsResponse]] | None
    task = asyncio.create_task(query_counts(runtime, request))
    try:
        while task:
            services, response = await task
            next_id = response.next_device_id
            task = asyncio.create_task(fetch_later_page(services, next_id)) if next_id else None
            yield response
    finally:
        if task:
            task.cancel()


def generate_rows(
    response: CountsResponse, boundaries: list[int], now_s: float, utc_offsets_minutes: tuple[int, ...] | None = None
) -> Iterator[CountRow | EventRow]:
    """Yield rows by camera, then by time."""
    starts, durations_s = describe_intervals(tuple(boundaries), int(now_s), utc_offsets_minutes)
    for _, group in itertools.groupby(response.series, lambda series: series.device_id):
        camera_series = [(series, *_list_times(series)) for series in group]
        for index, (start, duration_s) in enumerate(zip(starts, durations_s, strict=True)):
            for series, observed_s, flagged_s, flags in camera_series:
                value, is_line = series.values[index], series.kind == "line"
                times = observed_s[index], max(0, duration_s - observed_s[index]), flagged_s[index], flags[index]
                if series.kind not in DEFAULT_SERIES_KINDS:
                    yield EventRow(
                        series.device_id,
                        start,
                        series.name if series.kind == "movement" else None,
                        series.direction,
                        series.name if series.kind == "visit" else None,
                        series.class_name,
                        value,
                        series.mean_dwell_s[index] if series.mean_dwell_s else None,
                        *times,
                    )
                    continue
                yield CountRow(
                    series.device_id,
                    start,
                    series.name if is_line else None,
                    None if is_line else series.name,
                    series.class_name,
                    series.direction,
                    value if is_line else None,
                    None if is_line else value,
                    series.max_values[index] if series.max_values else None,
                    *times,
                )


def format_csv_rows(
    response: CountsResponse, boundaries: list[int], now_s: float, utc_offsets_minutes: tuple[int, ...] | None = None
) -> bytes:
    """Return the rows of lines and zones. Cells that repeat are formatted once, which is several times faster."""
    starts, durations_s = describe_intervals(tuple(boundaries), int(now_s), utc_offsets_minutes)
    lines: list[str] = []
    for device_id, group in itertools.groupby(response.series, lambda series: series.device_id):
        heads, columns, times = [f"{device_id},{start}," for start in starts], [], None
        for series in group:
            if times != (times := (series.observed_s, series.flagged_s, series.flags)):
                tails = [
                    f",{observed_s},{max(0, duration_s - observed_s)},{flagged_s},{flags}\r\n"
                    for duration_s, observed_s, flagged_s, flags in zip(durations_s, *_list_times(series), strict=False)
                ]
            names = _format_names(series.kind, series.name, series.class_name, series.direction)
            if series.max_values is None:
                cells = zip(heads, series.values, tails, strict=True)
                columns.append(
                    [f"{head}{names}{'' if value is None else value},,{tail}" for head, value, tail in cells]
                )
            else:
                values = (
                    ",," if mean is None else f",{mean},{peak}"
                    for mean, peak in zip(series.values, series.max_values, strict=True)
                )
                columns.append(
                    [f"{head}{names}{value}{tail}" for head, value, tail in zip(heads, values, tails, strict=True)]
                )
        lines += itertools.chain.from_iterable(zip(*columns, strict=True))
    return "".join(lines).encode()


@functools.lru_cache(maxsize=4096)
def _format_names(kind: str, name: str, class_name: str, direction: str | None) -> str:
    """A name that a spreadsheet would run as a formula gets a leading apostrophe."""
    name, class_name = (f"'{text}" if text.startswith(_FORMULA_PREFIXES) else text for text in (name, class_name))
    csv.writer(file := io.StringIO()).writerow([*((name, "") if kind == "line" else ("", name)), class_name, direction])
    return file.getvalue().removesuffix("\r\n") + ","


@functools.lru_cache(maxsize=1)
def describe_intervals(
    boundaries: tuple[int, ...], now_s: int, utc_offsets_minutes: tuple[int, ...] | None = None
) -> tuple[list[str], list[int]]:
    """Return each interval's start, by default in local time, and its seconds. Future time is not missing."""
    times = [_get_local_time(minute, None) for minute in boundaries[:-1]]
    for index, offset_minutes in enumerate(utc_offsets_minutes or ()):
        times[index] = times[index].astimezone(datetime.timezone(datetime.timedelta(minutes=offset_minutes)))
    starts = [time.isoformat() for time in times]
    return starts, [min(60 * end, now_s) - 60 * start for start, end in itertools.pairwise(boundaries)]


def _list_times(series: CountSeries) -> tuple[list[int], list[int], list[str]]:
    count = len(series.observed_s)
    return series.observed_s, series.flagged_s or [0] * count, series.flags or [""] * count
