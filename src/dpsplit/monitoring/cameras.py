"""Lists cameras, and reads and applies files of lines and zones."""

import collections
import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec

from dpsplit.clients.device_list import fetch_device_records
from dpsplit.clients.feed_client import call_feed_service
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_bounded_file
from dpsplit.pki.enrollment import check_name
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.control_room_messages import (
    CHANGE_CAMERAS,
    LIST_CAMERAS,
    CamerasRequest,
    CamerasResponse,
    ChangeRequest,
)
from dpsplit.transport.runtime import Runtime

MAX_LAYOUT_FILE_BYTES = 64 * 2**20
_REQUEST_LAYOUT_COUNT = 128  # the largest layouts then fit one request


class _LayoutFile(msgspec.Struct, forbid_unknown_fields=True):
    cameras: dict[str, Any]
    format_version: Literal[1] = 1


async def fetch_cameras(runtime: Runtime, request: CamerasRequest) -> CamerasResponse:
    """Return every matching camera."""
    for device_id in request.device_ids or ():
        check_name(device_id)
    page = result = await call_feed_service(runtime, LIST_CAMERAS, request)
    while page.cameras and len(result.cameras) < page.match_count:
        page = await call_feed_service(
            runtime, LIST_CAMERAS, msgspec.structs.replace(request, offset=len(result.cameras))
        )
        result.cameras += page.cameras
    return result


def read_layout_file(path: Path) -> dict[str, CameraLayout]:
    location, layouts = "", {}
    try:
        content = read_bounded_file(path, MAX_LAYOUT_FILE_BYTES)
        table = msgspec.convert(json.loads(content, object_pairs_hook=_build_object), _LayoutFile)
        for device_id, layout in table.cameras.items():
            location = f"camera {device_id[:80]!r}: "
            layouts[check_name(device_id)] = msgspec.convert(layout, CameraLayout)
    except (OSError, ValueError, RecursionError, msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {location}{error}") from error
    return layouts


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(table := dict(pairs)) < len(pairs):
        raise ValueError(f"the key {collections.Counter(key for key, _ in pairs).most_common(1)[0][0]!r} occurs twice")
    return table


def format_layout_file(layouts: Mapping[str, CameraLayout]) -> str:
    """Return the file that `read_layout_file` reads, with one camera per line."""
    lines = [
        f'\n  "{device_id}": {msgspec.json.encode(layout).decode()}' for device_id, layout in sorted(layouts.items())
    ]
    return '{"format_version": 1, "cameras": {' + ",".join(lines) + "\n}}"


async def apply_layouts(runtime: Runtime, layouts: Mapping[str, CameraLayout], *, reason: str = "") -> list[str]:
    """Check that all cameras are enrolled, replace their lines and zones, and return those that changed."""
    await fetch_device_records(runtime, list(layouts))
    items, changed_ids = list(layouts.items()), []
    for start in range(0, len(items), _REQUEST_LAYOUT_COUNT):
        request = ChangeRequest(dict(items[start : start + _REQUEST_LAYOUT_COUNT]), reason=reason)
        changed_ids += await call_feed_service(runtime, CHANGE_CAMERAS, request)
    return changed_ids
