"""The label `parked`: the weekly times at which a camera is off on purpose, so that its silence raises no alert."""

import datetime
import functools
import re
import zoneinfo
from typing import NamedTuple

from dpsplit.common.errors import InvalidInputError

_DAY_NAMES = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
_DAY_MINUTES = 1440
_WEEK_MINUTES = 7 * _DAY_MINUTES
_DAY = f"(?:{'|'.join(_DAY_NAMES)})"
_TIME = "((?:[01]?[0-9]|2[0-3]):[0-5][0-9]|24:00)"
_SPAN_PATTERN = re.compile(f"(?:({_DAY})(?:-({_DAY}))?)? ?(?:{_TIME}-{_TIME})?")


class ParkingSchedule(NamedTuple):
    spans: tuple[tuple[int, int], ...]  # each with its first minute from Monday's midnight, and its number of minutes
    time_zone: zoneinfo.ZoneInfo

    def is_parked(self, time_s: float) -> bool:
        return _is_parked(self, int(time_s // 60))


@functools.lru_cache(maxsize=2**16)
def parse_schedule(text: str) -> ParkingSchedule:
    """Parse a text such as "23:30-05:00, Sat-Sun Europe/Berlin", or "always"."""
    if text.lower() == "always":
        return ParkingSchedule(((0, _WEEK_MINUTES),), zoneinfo.ZoneInfo("UTC"))
    spans_text, _, zone_name = text.rpartition(" ")
    parts = re.split("[,;]", re.sub(" ?[-\N{EN DASH}] ?", "-", spans_text.lower()).rstrip(",;"))
    try:
        return ParkingSchedule(
            tuple(span for part in parts for span in _parse_spans(part.strip())), zoneinfo.ZoneInfo(zone_name)
        )
    except (ValueError, OSError, zoneinfo.ZoneInfoNotFoundError):
        raise InvalidInputError(
            "parked must be 'always', or times and then a time zone, as in '23:30-05:00, Sat 01:00-07:00, Sun "
            f"Europe/Berlin', got {text[:80]!r}"
        ) from None


def _parse_spans(text: str) -> list[tuple[int, int]]:
    """A span starts on each of its days. Without days it is daily, and without times it lasts all day."""
    match = _SPAN_PATTERN.fullmatch(text)
    if not (text and match):
        raise ValueError(text)
    first_day = _DAY_NAMES.index(match[1] or "mon")
    day_count = (_DAY_NAMES.index(match[2] or match[1] or "sun") - first_day) % 7 + 1
    start, end = (60 * int(time[:-3]) + int(time[-2:]) for time in (match[3] or "0:00", match[4] or "24:00"))
    if start == end:
        raise ValueError(text)
    minute_count = end - start + _DAY_MINUTES * (end < start)
    return [((first_day + offset) * _DAY_MINUTES + start, minute_count) for offset in range(day_count)]


@functools.lru_cache(maxsize=2**16)
def _is_parked(schedule: ParkingSchedule, minute: int) -> bool:
    time = datetime.datetime.fromtimestamp(60 * minute, schedule.time_zone)
    week_minute = time.weekday() * _DAY_MINUTES + 60 * time.hour + time.minute
    return any((week_minute - start) % _WEEK_MINUTES < minute_count for start, minute_count in schedule.spans)
