"""Answers the API's requests with a monitor's credentials. A feed service checks the token of each request."""

import asyncio
import ipaddress
import logging
import operator
import socket
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import msgspec
from aiohttp import web

from dpsplit.common.errors import (
    CallerRefusedError,
    DpsplitError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.counts.clients.label_client import LabelReader, LabelTable, parse_selector
from dpsplit.counts.queries import counts
from dpsplit.counts.queries.api.description import LOCAL_FRACTION_COLUMNS, build_description
from dpsplit.counts.queries.api.parameters import CAMERA_PARAMETERS, CELL_PARAMETERS, COUNT_PARAMETERS, parse_parameters
from dpsplit.counts.queries.cameras import fetch_cameras
from dpsplit.counts.queries.count_reports import CountQuery, CountReport, format_csv, name_label_columns
from dpsplit.counts.queries.positions.cell_reports import CellReport
from dpsplit.counts.queries.web_server import describe_outage, serve_requests
from dpsplit.protocol.control_room_messages import (
    API_TOKEN_START,
    CHECK_API_TOKEN,
    CamerasRequest,
    CameraStatus,
    compute_token_digest,
)
from dpsplit.protocol.labels import COORDINATE_LIMITS
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import refresh_statement

PATH_PREFIX = "/v1/"
_DESCRIPTION_NAME = "openapi.json"
_GEOJSON_NAME = "cells.geojson"
_MAX_RUNNING_QUERY_COUNT = 2  # as in a feed service; a dashboard's other panels wait here
_QUERY_TIMEOUT_S = 120
_STATEMENT_INTERVAL_S = 5
_HEADERS = {"X-Content-Type-Options": "nosniff", "Cache-Control": "no-store"}

_logger = logging.getLogger(__name__)


def build_tls_context(certificate_path: Path, key_path: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_path, key_path, password="")
    except OSError as error:
        paths = " and ".join(str(path) for path in (certificate_path, key_path) if path)
        raise InvalidInputError(f"{paths}: expected a PEM certificate and its unencrypted key: {error}") from error
    return context


async def run_api(
    runtime: Runtime, *, host: str, port: int, tls_context: ssl.SSLContext | None, on_ready: Callable[[str], None]
) -> NoReturn:
    """Serve until cancelled. `on_ready` receives the address of the description."""
    if tls_context is None and not await _is_loopback(host):
        raise InvalidInputError(
            f"--host {host} would carry tokens in plain text; pass --tls-certificate and --tls-key, or keep the API "
            "on loopback behind a proxy that ends TLS"
        )
    api = Api(runtime, LabelReader(runtime))
    async with serve_requests(runtime, api.handle_request, "the API", host, port, tls_context) as site:
        on_ready(str(site.url.with_path(PATH_PREFIX + _DESCRIPTION_NAME)))
        while True:
            await refresh_statement(runtime)
            await asyncio.sleep(_STATEMENT_INTERVAL_S)


async def _is_loopback(host: str) -> bool:
    try:
        addresses = await asyncio.get_running_loop().getaddrinfo(host or None, 0, flags=socket.AI_PASSIVE)
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"--host {host}: {error}") from error
    return all(ipaddress.ip_address(address[4][0]).is_loopback for address in addresses)


class Api:
    def __init__(self, runtime: Runtime, label_reader: LabelReader) -> None:
        self._runtime = runtime
        self._label_reader = label_reader
        self._query_slots = asyncio.Semaphore(_MAX_RUNNING_QUERY_COUNT)
        self._description = msgspec.json.encode(build_description())

    async def handle_request(self, request: web.BaseRequest) -> web.Response:
        try:
            response = await self._answer_request(request)
        except CallerRefusedError:
            response = _build_error(503, "the monitor's credentials of this API are revoked")
        except PermissionDeniedError as error:
            response = _build_error(401, str(error), {"WWW-Authenticate": "Bearer"})
        except UnavailableError as error:
            _logger.warning("%s failed: %s", request.path, error)
            response = _build_error(503, describe_outage(error), {"Retry-After": "5"})
        except DpsplitError as error:
            response = _build_error(error.http_status, str(error))
        response.headers.update(_HEADERS)
        return response

    async def _answer_request(self, request: web.BaseRequest) -> web.Response:
        name = request.path.removeprefix(PATH_PREFIX)
        queries = {"counts": self._query_counts, "cells": self._query_counts, "cameras": self._query_cameras}
        run_query = self._query_counts if name == _GEOJSON_NAME else queries.get(name.removesuffix(".csv"))
        if run_query is None and name != _DESCRIPTION_NAME:
            raise NotFoundError(f"no such path; {PATH_PREFIX}{_DESCRIPTION_NAME} lists them")
        if request.method not in ("GET", "HEAD"):
            return _build_error(405, "the API is read-only", {"Allow": "GET, HEAD"})
        if run_query is None:
            return web.Response(body=self._description, content_type="application/json")
        await self._check_token(request.headers.get("Authorization", ""))
        is_csv = name.endswith(".csv")
        try:
            async with asyncio.timeout(_QUERY_TIMEOUT_S), self._query_slots:
                body = await run_query(request, is_csv=is_csv)
        except TimeoutError:
            raise UnavailableError(f"the query has not finished within {_QUERY_TIMEOUT_S} s; narrow it") from None
        if name == _GEOJSON_NAME:
            return web.Response(body=body, content_type="application/geo+json")
        return web.Response(body=body, content_type="text/csv" if is_csv else "application/json", charset="utf-8")

    async def _check_token(self, authorization: str) -> None:
        scheme, _, token = authorization.partition(" ")
        token = token.strip()
        if scheme.lower() != "bearer" or not (token.startswith(API_TOKEN_START) and token.isascii()):
            raise PermissionDeniedError("send `Authorization: Bearer TOKEN`, with a token of `dpsplit tokens create`")
        await call_feed_service(self._runtime, CHECK_API_TOKEN, compute_token_digest(token))

    async def _query_counts(self, request: web.BaseRequest, *, is_csv: bool) -> bytes:
        is_by_cell = request.path.startswith(f"{PATH_PREFIX}cells")
        values = parse_parameters(request.query, CELL_PARAMETERS if is_by_cell else COUNT_PARAMETERS)
        now_s = self._runtime.get_wall_time_s()
        time_zone = counts.parse_time_zone(values["time_zone"])
        boundaries = await asyncio.to_thread(
            counts.build_boundaries,
            since=values["since"],
            until=values["until"],
            interval=values["interval"] or None,
            now_s=now_s,
            time_zone=time_zone,
        )
        query = CountQuery(
            boundaries=boundaries,
            device_ids=values["device"],
            labels=values["label"],
            group_by=values["group_by"],
            is_summed=values.get("sum", False),
            is_total=values.get("total", False),
            shape_name=values["line"] or None,
            kind=values.get("kind") or None,
            cell_size_m=values.get("cell_size"),
        )
        offsets_minutes = counts.list_utc_offsets(boundaries, time_zone)
        arguments = self._runtime, self._label_reader, query, now_s, offsets_minutes
        if request.path.endswith(_GEOJSON_NAME):
            return await CellReport(*arguments).build_geojson()
        return await (CellReport if is_by_cell else CountReport)(*arguments).build_document(is_csv=is_csv)

    async def _query_cameras(self, request: web.BaseRequest, *, is_csv: bool) -> bytes:
        values = parse_parameters(request.query, CAMERA_PARAMETERS)
        selector = parse_selector(values["label"])
        table = await self._label_reader.fetch_table()
        table.check_keys(selector)
        response = await fetch_cameras(self._runtime, CamerasRequest(values["device"] or None, "", values["alerts"]))

        def format_rows() -> bytes:
            cameras = {camera.device_id: camera for camera in response.cameras}
            selected_cameras = [cameras[device_id] for device_id in table.select_devices(selector, cameras)]
            columns, rows = _build_camera_rows(selected_cameras, table)
            if is_csv:
                return format_csv([columns, *rows])
            return msgspec.json.encode([dict(zip(columns, row, strict=True)) for row in rows])

        return await asyncio.to_thread(format_rows)


def _build_camera_rows(cameras: list[CameraStatus], table: LabelTable) -> tuple[list[str], list[list[Any]]]:
    """Every cell is a scalar, which a data frame and a dashboard take as a column."""
    status_fields = [name for name in CameraStatus.__struct_fields__ if name != "local_fractions"]
    fields = [*status_fields, *LOCAL_FRACTION_COLUMNS.values()]
    get_cells = operator.attrgetter(*status_fields)
    keys = [key for key in table.keys if key not in COORDINATE_LIMITS]
    rows = []
    for camera in cameras:
        cells = [*get_cells(camera), *map((camera.local_fractions or {}).get, LOCAL_FRACTION_COLUMNS)]
        cells[fields.index("alerts")] = " ".join(alert.kind for alert in camera.alerts)
        cells += [float(value) if value else None for value in table.get_values(camera.device_id, [*COORDINATE_LIMITS])]
        rows.append(cells + [value or None for value in table.get_values(camera.device_id, keys)])
    return [*fields, *COORDINATE_LIMITS, *name_label_columns(keys, fields)], rows


def _build_error(status: int, message: str, headers: dict[str, str] | None = None) -> web.Response:
    return web.json_response({"error": message}, status=status, headers=headers)
