"""Parses the timestamps of a file of positions. A wrong guess would misplace every count, so nothing is guessed."""

import datetime
import re
import zoneinfo
from typing import Literal

from dpsplit.common.errors import InvalidInputError

DateOrder = Literal["dmy", "mdy"]

_MONTH_NAMES = ("JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC")
_MINUTE_PATTERN = re.compile(
    r"(?P<date>.+?)(?:T|,?\s+)(?P<hour>[0-9]{1,2}):(?P<minute>[0-9]{2})\s*(?P<half>[AP]M)?\s*"
    r"(?P<zone>Z|UTC|GMT)?(?:(?P<sign>[+-])(?P<hours>[0-9]{2})(?::?(?P<minutes>[0-9]{2}))?)?"
)
_DATE_PATTERN = re.compile(r"([0-9]{1,4}|[A-Z]{3})([-./ ]) ?([0-9]{1,2}|[A-Z]{3})[-./, ]+([0-9]{1,4})")
_EXPECTED_TEXT = "expected a date and a time such as 2027-01-31T08:00:30+01:00, or Unix seconds or milliseconds"


def parse_minute(text: str, time_zone: zoneinfo.ZoneInfo | None, date_order: DateOrder | None) -> int | None:
    """Return the Unix time of a timestamp without seconds, or None for a local time that a change of clocks repeats."""
    match = _MINUTE_PATTERN.fullmatch(text.upper())
    if not match or (match["half"] and int(match["hour"]) > 12):
        raise InvalidInputError(_EXPECTED_TEXT)
    hour = int(match["hour"])
    if match["half"]:
        hour = hour % 12 + 12 * (match["half"] == "PM")
    try:
        time = datetime.datetime(*_parse_date(match["date"], date_order), hour, int(match["minute"]))
        if match["zone"] or match["sign"]:
            offset = datetime.timedelta(hours=int(match["hours"] or 0), minutes=int(match["minutes"] or 0))
            return int(time.replace(tzinfo=datetime.timezone(-offset if match["sign"] == "-" else offset)).timestamp())
        if time_zone is None:
            raise InvalidInputError("it has no UTC offset; pass --time-zone, such as Europe/Berlin or UTC")
        first_s, second_s = (int(time.replace(tzinfo=time_zone, fold=fold).timestamp()) for fold in (0, 1))
    except (ValueError, OverflowError) as error:
        raise InvalidInputError(str(error)) from None
    if first_s > second_s:
        raise InvalidInputError(f"the clocks of {time_zone} skip this time, so check --time-zone")
    return first_s if first_s == second_s else None


def _parse_date(text: str, date_order: DateOrder | None) -> tuple[int, int, int]:
    match = _DATE_PATTERN.fullmatch(text)
    if not match:
        raise InvalidInputError(_EXPECTED_TEXT)
    first, separator, second, third = match.groups()
    if len(first) == 4:
        return int(first), _parse_month(second), int(third)
    if first.isalpha() or second.isalpha():
        date_order = "mdy" if first.isalpha() else "dmy"
    elif separator == ".":
        date_order = date_order or "dmy"
    if date_order is None:
        raise InvalidInputError("its day or its month may come first; pass --date-order dmy or --date-order mdy")
    day, month = (first, second) if date_order == "dmy" else (second, first)
    return int(third) + 2000 * (len(third) == 2), _parse_month(month), int(day)


def _parse_month(text: str) -> int:
    return _MONTH_NAMES.index(text) + 1 if text in _MONTH_NAMES else int(text)
