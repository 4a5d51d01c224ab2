"""Lists cameras, and reads and applies files of lines and zones."""

import collections
import hashlib
import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from dpsplit.accountant.device_list import fetch_device_records
from dpsplit.common.errors import ConflictError, InvalidInputError
from dpsplit.common.files import read_bounded_file
from dpsplit.counts.clients.feed_client import call_feed_service, group_services, map_partitions
from dpsplit.protocol.camera_layout import CameraLayout, Line, Zone, normalize_layout
from dpsplit.protocol.control_room_messages import (
    CHANGE_CAMERAS,
    GET_LAYOUTS,
    LIST_CAMERAS,
    CamerasRequest,
    CamerasResponse,
    ChangeRequest,
    LayoutsRequest,
)
from dpsplit.protocol.identity import check_name
from dpsplit.protocol.partitions import Partition
from dpsplit.transport.runtime import Runtime

MAX_LAYOUT_FILE_BYTES = 512 * 2**20  # 1.3 kB for each of 400,000 cameras
_REQUEST_LAYOUT_COUNT = 128  # the largest layouts then fit one request
_READ_LAYOUT_COUNT = 1024
_MAX_NAMED_CONFLICT_COUNT = 10


class _LayoutFile(msgspec.Struct, forbid_unknown_fields=True):
    cameras: dict[str, Any]
    format_version: Literal[1] = 1
    exported_digests: dict[str, str] | None = None


class LayoutImport(NamedTuple):
    layouts: dict[str, CameraLayout]
    exported_digests: dict[str, str] | None  # of each camera's layout at the export; None if the file is no export


async def fetch_cameras(runtime: Runtime, request: CamerasRequest) -> CamerasResponse:
    """Return every matching camera."""
    for device_id in request.device_ids or ():
        check_name(device_id)
    page = result = await call_feed_service(runtime, LIST_CAMERAS, request)
    while page.cameras and len(page.cameras) == request.limit:
        request = msgspec.structs.replace(
            request, offset=len(result.cameras), after_device_id=page.cameras[-1].device_id
        )
        page = await call_feed_service(runtime, LIST_CAMERAS, request)
        result.cameras += page.cameras
    return result


def read_layout_file(path: Path) -> LayoutImport:
    location, layouts = "", {}
    try:
        content = read_bounded_file(path, MAX_LAYOUT_FILE_BYTES)
        table = msgspec.convert(json.loads(content, object_pairs_hook=_build_object), _LayoutFile)
        for device_id, layout in table.cameras.items():
            location = f"camera {device_id[:80]!r}: "
            layouts[check_name(device_id)] = normalize_layout(msgspec.convert(layout, CameraLayout))
    except (OSError, ValueError, RecursionError, msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {location}{error}") from error
    return LayoutImport(layouts, table.exported_digests)


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(table := dict(pairs)) < len(pairs):
        raise ValueError(f"the key {collections.Counter(key for key, _ in pairs).most_common(1)[0][0]!r} occurs twice")
    return table


def format_layout_file(layouts: Mapping[str, CameraLayout]) -> str:
    """Return the file that `read_layout_file` reads, with one camera per line."""
    lines = [
        f'\n  "{device_id}": {msgspec.json.encode(layout).decode()}' for device_id, layout in sorted(layouts.items())
    ]
    digests = [f'\n  "{device_id}": "{_compute_digest(layout)}"' for device_id, layout in sorted(layouts.items())]
    return f'{{"format_version": 1, "cameras": {{{",".join(lines)}\n}}, "exported_digests": {{{",".join(digests)}\n}}}}'


def _compute_digest(layout: CameraLayout) -> str:
    return hashlib.sha256(msgspec.json.encode(layout)).hexdigest()[:16]


def _check_export_is_current(
    layouts: Mapping[str, CameraLayout],
    current_layouts: Mapping[str, CameraLayout],
    exported_digests: Mapping[str, str],
) -> None:
    """Raise ConflictError if `layouts` would delete or move a shape of a camera that differs from its export."""
    conflicts = []
    for device_id, current in current_layouts.items():
        shapes: list[Line | Zone] = [*current.lines, *current.zones]
        new_shapes = {*layouts[device_id].lines, *layouts[device_id].zones}
        names = [repr(shape.name) for shape in shapes if shape not in new_shapes]
        if names and _compute_digest(current) != exported_digests.get(device_id):
            conflicts.append(f"{', '.join(names)} of {device_id}")
    if len(conflicts) > _MAX_NAMED_CONFLICT_COUNT:
        conflicts[_MAX_NAMED_CONFLICT_COUNT:] = [f"and others, of {len(conflicts):,} cameras in all"]
    if conflicts:
        raise ConflictError(
            f"the file was not exported from the current lines and zones, and would delete or move "
            f"{'; '.join(conflicts)}. Nothing was changed: export them again, or pass --overwrite"
        )


async def apply_layouts(
    runtime: Runtime,
    layouts: Mapping[str, CameraLayout],
    *,
    reason: str = "",
    exported_digests: Mapping[str, str] | None = None,
) -> list[str]:
    """Check that all cameras are enrolled, replace their lines and zones, and return those that changed.

    With `exported_digests`, raise ConflictError instead of overwriting a shape that was saved after that export.
    """
    await fetch_device_records(runtime, device_ids := list(layouts))
    expected_layouts: dict[str, CameraLayout] = {}
    batch_size = _REQUEST_LAYOUT_COUNT
    if exported_digests is not None:
        for start in range(0, len(device_ids), _READ_LAYOUT_COUNT):
            layouts_request = LayoutsRequest(device_ids[start : start + _READ_LAYOUT_COUNT])
            expected_layouts |= await call_feed_service(runtime, GET_LAYOUTS, layouts_request)
        _check_export_is_current(layouts, expected_layouts, exported_digests)
        batch_size //= 2  # a request has two layouts per camera

    async def apply_partition(partition: Partition) -> list[str]:
        changed_ids, own_ids = [], list(filter(partition.has_device, device_ids))
        for start in range(0, len(own_ids), batch_size):
            batch = {device_id: layouts[device_id] for device_id in own_ids[start : start + batch_size]}
            expected_batch = {device_id: expected_layouts[device_id] for device_id in batch if expected_layouts}
            request = ChangeRequest(batch, reason=reason, expected_layouts=expected_batch)
            changed_ids += await call_feed_service(runtime, CHANGE_CAMERAS, request)
        return changed_ids

    parts = await map_partitions(group_services(runtime), apply_partition) if device_ids else []
    return [device_id for part in parts for device_id in part]
