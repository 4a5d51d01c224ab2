"""Finds the video track in an SDP description (RFC 8866). Lines that the client does not need may be malformed."""

import base64
import binascii
import contextlib
import re
from typing import NamedTuple

from dpsplit.device.source.rtsp.messages import parse_number
from dpsplit.device.source.rtsp.nal_units import H264, H265, Codec, split_nal_units

_DEFAULT_CLOCK_RATE_HZ = 90_000
_FORMAT_PATTERN = re.compile(r"(?i)a=rtpmap: ?(\d{1,3}) +(H\.?26[45]|HEVC)\b(\S*)")
_TIME_PATTERN = r"(\d{1,10}(?::\d\d?){0,2}(?:\.\d{0,20})?)"


class VideoTrack(NamedTuple):
    codecs: dict[int, Codec]  # by payload type; the server chooses among them
    clock_rate_hz: int
    parameter_sets: list[bytes]
    setup_url: str
    session_url: str  # for PLAY and every later request
    duration_s: float | None  # of a recording


def find_video_track(description: str, request_url: str, content_base: str) -> VideoTrack | None:
    """Return the first track of H.264 or H.265 whose packets are in decoding order."""
    session, *sections = re.split(r"(?m)^[ \t]*m=", description)
    base_url = _resolve_base_url(request_url, content_base)
    session_control = _find_control(session)
    session_url = session_control if "://" in session_control else base_url
    for section in sections:
        if not section.lower().startswith("video"):
            continue
        if re.search(r"(?i)packetization-mode=2|sprop-max-don-diff=[1-9]", section):
            continue
        formats = _FORMAT_PATTERN.findall(section)
        if formats:
            return VideoTrack(
                {int(payload_type): H264 if name.endswith("4") else H265 for payload_type, name, _ in formats},
                parse_number(r"^/(\d+)", formats[0][2]) or _DEFAULT_CLOCK_RATE_HZ,
                _find_parameter_sets(section) or _find_parameter_sets(description),  # may be on another track
                _join_control(session_url, _find_control(section)),
                session_url,
                _find_duration_s(section) or _find_duration_s(session),
            )
    return None


def _resolve_base_url(request_url: str, content_base: str) -> str:
    """A Content-Base may lack its scheme, or its host too."""
    if not content_base or "://" in content_base:
        return content_base or request_url
    scheme, _, rest = request_url.partition("://")
    host = re.split("[/?]", rest)[0] if content_base.startswith("/") else ""
    return f"{scheme}://{host}{content_base}"


def _find_control(section: str) -> str:
    match = re.search(r"a=control:[ \t]*(\S+)", section)
    return match[1] if match else "*"


def _join_control(base_url: str, control: str) -> str:
    """Servers expect a relative control after the whole base URL, even after its query, contrary to RFC 3986."""
    if "://" in control:
        return control
    if control == "*":
        return base_url
    if control.startswith("?"):
        return base_url + control
    return f"{base_url.removesuffix('/')}/{control.removeprefix('/')}"


def _find_parameter_sets(section: str) -> list[bytes]:
    units = []
    for texts in re.findall(r"(?i)sprop-(?:parameter-sets|vps|sps|pps)=([A-Za-z0-9+/=,]+)", section):
        for text in texts.split(","):
            with contextlib.suppress(binascii.Error):
                units += split_nal_units(base64.b64decode(text + "=="))
    return units


def _find_duration_s(section: str) -> float | None:
    match = re.search(rf"a=range: ?npt ?= ?{_TIME_PATTERN}? ?- ?{_TIME_PATTERN}", section)
    if not match:
        return None
    return max(0, _parse_time_s(match[2]) - _parse_time_s(match[1] or "0")) or None


def _parse_time_s(text: str) -> float:
    """Take seconds, or HOURS:MINUTES:SECONDS."""
    return sum(float(part) * 60**index for index, part in enumerate(reversed(text.split(":"))))
