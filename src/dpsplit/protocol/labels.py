"""Cameras' labels: their spelling, their limits, and the buckets in which they are stored and sent.

A bucket holds the labels of the cameras whose names hash to it, so a change of one camera rewrites a small record,
and a large fleet needs few records.
"""

import re
import zlib
from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.names import normalize_name
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.method import Method
from dpsplit.protocol.parking import parse_schedule

BUCKET_COUNT = 1024
MAX_LABEL_COUNT = 64  # per camera
MAX_KEY_LENGTH = 64
MAX_VALUE_LENGTH = 256
DEVICE_KEY = "device_id"
VEHICLE_KEY = "vehicle"
PARKED_KEY = "parked"
# The largest absolute value of each coordinate, in degrees.
COORDINATE_LIMITS = {"latitude": 90, "longitude": 180}

_KEY_SYNONYMS = {
    "deviceid": DEVICE_KEY,
    "lat": "latitude",
    "lon": "longitude",
    "lng": "longitude",
    "long": "longitude",
}
_HEMISPHERE_SIGNS = {"latitude": {"N": 1, "S": -1}, "longitude": {"E": 1, "W": -1}}
_COORDINATE_PATTERN = re.compile(r"([+-]?)([0-9]*[.,]?[0-9]+(?:E[+-][0-9]{1,2})?) ?°? ?([NSEW]?)")
_CONTROL_PATTERN = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff]")
_INVISIBLE_PATTERN = re.compile("[\u200b\u200e\u200f\u2060\ufeff]")

Labels = dict[str, str]


class LabelBucket(Struct, frozen=True):
    version: int  # it rises with each change, so a restore can order the changes of several operators
    content: bytes  # a result of `compress_labels`
    format_version: Literal[1] = 1


class LabelSnapshot(Struct, frozen=True):
    """Every bucket's content, or None if the request named this `version`."""

    version: bytes
    contents: list[bytes] | None


# Takes the version that the caller has, or no bytes.
READ_LABELS = Method(
    "read_labels", bytes, LabelSnapshot, [Role.OPERATOR, Role.MONITOR], max_response_bytes=2**28 + 2**20
)


def get_bucket_index(device_id: str) -> int:
    return zlib.crc32(device_id.encode()) % BUCKET_COUNT


def compress_labels(labels_by_device: Mapping[str, Labels]) -> bytes:
    return zlib.compress(encode_message(labels_by_device), 3)


def decompress_labels(content: bytes) -> dict[str, Labels]:
    return decode_message(zlib.decompress(content), dict[str, Labels])


def normalize_key(text: str) -> str:
    """Return `text` in lower case, with underscores for spaces and hyphens. It may be no valid key."""
    key = re.sub(r"[\s_-]+", "_", _normalize_text(text).lower())
    return _KEY_SYNONYMS.get(key, key)


def check_key(key: str) -> str:
    _check_characters("a label's key", key)
    if not 0 < len(key) <= MAX_KEY_LENGTH or "=" in key:
        raise InvalidInputError(f"a label's key has 1 to {MAX_KEY_LENGTH} characters and no '=', got {key[:80]!r}")
    return key


def normalize_value(key: str, text: str) -> str:
    """Return the stored form of a value. An empty one stands for no label."""
    value = _normalize_text(text)
    if value and key in COORDINATE_LIMITS:
        return _normalize_coordinate(key, value)
    _check_characters(key, value)
    if len(value) > MAX_VALUE_LENGTH:
        raise InvalidInputError(f"{key} has {len(value):,} characters; the limit is {MAX_VALUE_LENGTH}")
    if value and key == PARKED_KEY:
        parse_schedule(value)
    return value


def check_labels(device_id: str, labels: Labels) -> None:
    """Check the rules that span several labels of a camera."""
    if len(labels) > MAX_LABEL_COUNT:
        raise InvalidInputError(f"device {device_id} would have {len(labels)} labels; the limit is {MAX_LABEL_COUNT}")
    if ("latitude" in labels) != ("longitude" in labels):
        raise InvalidInputError(f"device {device_id} needs both a latitude and a longitude, or neither")


def _normalize_text(text: str) -> str:
    """Spellings that look alike in a spreadsheet must not form separate groups."""
    if not text.isascii():
        text = normalize_name(_INVISIBLE_PATTERN.sub("", text))
    return " ".join(text.split())


def _check_characters(subject: str, text: str) -> None:
    if "\ufffd" in text:
        raise InvalidInputError(f"{subject} is not UTF-8, got {text[:80]!r}; save the file as CSV UTF-8")
    if _CONTROL_PATTERN.search(text):
        raise InvalidInputError(f"{subject} has a control character, got {text[:80]!r}")


def _normalize_coordinate(key: str, text: str) -> str:
    """No coordinate reaches 1,000, so a comma or a point is always the decimal separator."""
    match = _COORDINATE_PATTERN.fullmatch(text.upper().replace("\N{MINUS SIGN}", "-"))
    if match and (not match[3] or (match[3] in _HEMISPHERE_SIGNS[key] and not match[1])):
        degrees = float(match[1] + match[2].replace(",", ".")) * _HEMISPHERE_SIGNS[key].get(match[3], 1)
        if abs(degrees) <= COORDINATE_LIMITS[key]:
            return f"{round(degrees, 8) + 0.0:.8f}".rstrip("0").rstrip(".")
    limit = COORDINATE_LIMITS[key]
    raise InvalidInputError(f"{key} must be decimal degrees from -{limit} to {limit}, got {text[:80]!r}")
