"""The API's OpenAPI description. Its schemas derive from the types of the rows."""

from collections.abc import Mapping
from typing import Any

import msgspec

from dpsplit.common.version import get_software_version
from dpsplit.counts.queries.api.parameters import CAMERA_PARAMETERS, CELL_PARAMETERS, COUNT_PARAMETERS, Parameter
from dpsplit.counts.queries.count_reports import MAX_REPORT_ROW_COUNT
from dpsplit.counts.queries.counts import CountRow, EventRow
from dpsplit.counts.queries.positions.cell_reports import CellRow
from dpsplit.protocol.control_room_messages import CameraStatus
from dpsplit.protocol.timeliness import LOCAL_REASONS

_ERRORS = {
    "400": "The query is invalid or too large.",
    "401": "The token is absent, unknown, expired or revoked.",
    "503": "A server does not answer, or is busy. Repeat the request.",
}
LOCAL_FRACTION_COLUMNS = {reason: f"local_{reason}_fraction" for reason in LOCAL_REASONS}
_LABEL_SCHEMA = {
    "type": ["string", "null"],
    "description": "A label. A key that another column has starts with label_.",
}
_COUNTS_SUMMARY = (
    "One row per camera or group, interval, line or zone, class and direction. A value is null, never zero, if nothing "
    f"was observed. A response has at most {MAX_REPORT_ROW_COUNT:,} rows."
)
_CELLS_SUMMARY = (
    "One row per map cell, group, interval and class, of the cameras that have the label vehicle. The rows without a "
    "cell have the time without a position."
)
_CAMERAS_SUMMARY = "One row per camera, with its state and its labels."


def build_description() -> dict[str, Any]:
    paths = {}
    for name, summary, parameters in (
        ("counts", _COUNTS_SUMMARY, COUNT_PARAMETERS),
        ("cells", _CELLS_SUMMARY, CELL_PARAMETERS),
        ("cameras", _CAMERAS_SUMMARY, CAMERA_PARAMETERS),
    ):
        rows = {"type": "array", "items": {"$ref": f"#/components/schemas/{name}"}}
        paths[f"/v1/{name}"] = _describe_path(
            f"list_{name}", summary, parameters, {"application/json": {"schema": rows}}
        )
        paths[f"/v1/{name}.csv"] = _describe_path(
            f"export_{name}", summary, parameters, {"text/csv": {"schema": {"type": "string"}}}
        )
    paths["/v1/cells.geojson"] = _describe_path(
        "map_cells", _CELLS_SUMMARY, CELL_PARAMETERS, {"application/geo+json": {"schema": {"type": "object"}}}
    )
    error_schema = {"type": "object", "properties": {"error": {"type": "string"}}, "required": ["error"]}
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "dpsplit",
            "version": get_software_version(),
            "description": "Counts and cameras, read-only.",
        },
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "schemas": {
                "counts": _describe_count_row(),
                "cells": _describe_flat_row(_list_properties(CellRow)),
                "cameras": _describe_camera_row(),
                "error": error_schema,
            },
        },
    }


def _describe_path(
    operation_id: str, summary: str, parameters: Mapping[str, Parameter], content: dict[str, Any]
) -> dict[str, Any]:
    error_content = {"application/json": {"schema": {"$ref": "#/components/schemas/error"}}}
    errors = {status: {"description": text, "content": error_content} for status, text in _ERRORS.items()}
    items = [
        {"name": name, "in": "query", "description": parameter.description, "schema": parameter.build_schema()}
        | ({"example": parameter.example} if parameter.example else {})
        for name, parameter in parameters.items()
    ]
    responses = {"200": {"description": "The rows.", "content": content}} | errors
    return {"get": {"operationId": operation_id, "description": summary, "parameters": items, "responses": responses}}


def _list_properties(row_type: type[msgspec.Struct]) -> dict[str, Any]:
    _, components = msgspec.json.schema_components([row_type])
    return components[row_type.__name__]["properties"]


def _describe_count_row() -> dict[str, Any]:
    """A row has the columns of lines and zones or, with the parameter `kind`, those of that kind."""
    shape_properties = _list_properties(CountRow)
    event_properties = _list_properties(EventRow)
    required_names = [name for name in shape_properties if name in event_properties and name != "device_id"]
    properties = {name: item | {"description": "Only with `kind`."} for name, item in event_properties.items()}
    properties |= {name: item | {"description": "Only without `kind`."} for name, item in shape_properties.items()}
    properties |= {name: shape_properties[name] for name in required_names}
    properties |= {
        "device_id": {"type": "string", "description": "Absent from a sum, unless it groups by device_id."},
        "start": {"type": "string", "format": "date-time"},
        "camera_count": {"type": "integer", "description": "Only in a sum: its cameras."},
    }
    return {
        "type": "object",
        "properties": properties,
        "required": required_names,
        "additionalProperties": _LABEL_SCHEMA,
    }


def _describe_camera_row() -> dict[str, Any]:
    properties = _list_properties(CameraStatus) | {
        "alerts": {"type": "string", "description": "The kinds of its alerts, separated by spaces."},
        "latitude": {"type": ["number", "null"]},
        "longitude": {"type": ["number", "null"]},
        **{name: {"type": ["number", "null"]} for name in LOCAL_FRACTION_COLUMNS.values()},
    }
    del properties["local_fractions"]
    return _describe_flat_row(properties)


def _describe_flat_row(properties: dict[str, Any]) -> dict[str, Any]:
    return {
        "type": "object",
        "properties": properties,
        "required": [*properties],
        "additionalProperties": _LABEL_SCHEMA,
    }
