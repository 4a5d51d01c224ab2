"""Serves the control room's page with a monitor's credentials, and forwards its calls to the feed service.

This process can change nothing by itself. A change, or a call for tracks, carries an operator's token,
which the feed service checks.
"""

import asyncio
import codecs
import importlib.resources
import ipaddress
import json
import logging
import os
import re
import time
from collections.abc import Awaitable, Callable, Collection
from pathlib import PurePath
from typing import Any, NoReturn

import msgspec
from aiohttp import web

from dpsplit.common.errors import (
    DpsplitError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.counts.clients.label_client import LabelReader
from dpsplit.counts.queries import counts
from dpsplit.counts.queries.api.server import PATH_PREFIX, Api
from dpsplit.counts.queries.web_server import describe_outage, serve_requests
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH
from dpsplit.monitoring.local_users import LocalUserCheck
from dpsplit.monitoring.overview import LabelsRequest, Overview, TotalsRequest
from dpsplit.monitoring.status import StatusPoller
from dpsplit.protocol import camera_layout
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.feed_messages import READ_FRAMES
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.protocol.timeliness import MIN_CAMERA_ON_TIME_FRACTION
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 2
_BODY_TIMEOUT_S = 10
_TOKEN_CHECK_INTERVAL_S = 2
_TOKEN_HEADER = "Dpsplit-Token"
_CONTENT_TYPES = {".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml"}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_CSV_PATH = "/api/export_counts"
_METHODS: tuple[Method[Any, Any], ...] = (
    READ_FRAMES,
    messages.QUERY_COUNTS,
    messages.LIST_CAMERAS,
    messages.LIST_INCIDENTS,
    messages.GET_LAYOUTS,
    messages.CHANGE_CAMERAS,
    messages.SIGN_IN,
    messages.CHECK_TOKEN,
    messages.REVOKE_TOKEN,
)
_METHODS_BY_PATH = {f"/api/{method.name}": method for method in _METHODS} | {_CSV_PATH: messages.QUERY_COUNTS}
_CONSTANTS = {
    "MAX_SHAPE_COUNTS": {"lines": camera_layout.MAX_LINE_COUNT, "zones": camera_layout.MAX_ZONE_COUNT},
    "MAX_ZONE_POINT_COUNT": camera_layout.MAX_ZONE_POINT_COUNT,
    "FRAME_WIDTH": FRAME_WIDTH,
    "FRAME_HEIGHT": FRAME_HEIGHT,
    "MIN_CAMERA_ON_TIME_FRACTION": MIN_CAMERA_ON_TIME_FRACTION,
}

_logger = logging.getLogger(__name__)


def is_host_allowed(request: web.BaseRequest, listen_host: str) -> bool:
    """Refuse every name that a foreign site could point at this address (DNS rebinding). An IP address is no name."""
    try:
        host = request.url.host or ""
        return host in ("localhost", listen_host.lower()) or bool(ipaddress.ip_address(host))
    except ValueError:
        return False


async def run_status_page(
    runtime: Runtime, *, host: str, port: int, on_ready: Callable[[str], None], allowed_user_ids: Collection[int] = ()
) -> NoReturn:
    """Serve until cancelled. `on_ready` receives the page's address.

    On a loopback address, only this process's user, root and `allowed_user_ids` are served.
    """
    page = _Page(runtime, host, LocalUserCheck({0, os.geteuid(), *allowed_user_ids}))
    async with serve_requests(runtime, page.handle_request, "the page", host, port) as site:
        page.is_loopback = site.is_loopback
        on_ready(str(site.url))
        await page.follow_status()


class _Page:
    def __init__(self, runtime: Runtime, listen_host: str, user_check: LocalUserCheck) -> None:
        self._runtime, self._listen_host = runtime, listen_host
        self._user_check = user_check
        self.is_loopback = True
        label_reader = LabelReader(runtime)
        self._api = Api(runtime, label_reader)
        overview = Overview(runtime, label_reader)
        # By path: the type of the request, and the function that answers it.
        self._local_calls: dict[str, tuple[type, Callable[[Any], Awaitable[object]]]] = {
            "/api/list_labels": (LabelsRequest, overview.fetch_labels),
            "/api/query_totals": (TotalsRequest, overview.fetch_totals),
            "/api/query_cells": (TotalsRequest, overview.fetch_cells),
            "/api/list_positions": (Empty, lambda _: overview.fetch_positions()),
        }
        self._poller = StatusPoller(runtime)
        self._has_status = asyncio.Event()
        self._token_times_s: dict[str, float] = {}  # when the feed service last accepted each
        self._files = {
            f"/{file.name}": (file.read_bytes(), content_type)
            for file in (importlib.resources.files(__package__) / "page").iterdir()
            if (content_type := _CONTENT_TYPES.get(PurePath(file.name).suffix))
        }
        constants = (f"export const {name} = {json.dumps(value)};\n" for name, value in _CONSTANTS.items())
        self._files |= {
            "/": self._files["/index.html"],
            "/constants.js": ("".join(constants).encode(), _CONTENT_TYPES[".js"]),
        }

    async def follow_status(self) -> NoReturn:
        while True:
            self._files["/status.json"] = msgspec.json.encode(await self._poller.poll_servers()), "application/json"
            self._has_status.set()
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def handle_request(self, request: web.BaseRequest) -> web.Response:
        if self.is_loopback and request.path.startswith(PATH_PREFIX):  # its tokens must not cross a network unencrypted
            return await self._api.handle_request(request)
        try:
            response = await self._answer_request(request)
        except UnavailableError as error:
            _logger.debug("%s failed: %s", request.path, error)
            response = web.Response(status=error.http_status, text=describe_outage(error))
        except DpsplitError as error:
            response = web.Response(status=error.http_status, text=str(error))
        response.headers.update(_HEADERS)
        return response

    async def _answer_request(self, request: web.BaseRequest) -> web.Response:
        if not is_host_allowed(request, self._listen_host):
            raise PermissionDeniedError(f"the Host header must be localhost, {self._listen_host} or an IP address")
        if self.is_loopback and not await self._user_check.is_allowed(request.transport):
            raise PermissionDeniedError("another user runs this page; see --allow-user of `dpsplit serve page`")
        method = _METHODS_BY_PATH.get(request.path)
        allowed_methods = ("POST",) if method or request.path in self._local_calls else ("GET", "HEAD")
        if request.method not in allowed_methods:
            return web.Response(status=405, headers={"Allow": ", ".join(allowed_methods)})
        if method:
            return await self._forward_call(request, method)
        if request.path in self._local_calls:
            request_type, answer_call = self._local_calls[request.path]
            message = await _read_message(request, request_type)
            result = await answer_call(message)
            body = result if isinstance(result, bytes) else msgspec.json.encode(result)
            if getattr(message, "is_csv", False):
                return web.Response(body=codecs.BOM_UTF8 + body, content_type="text/csv", charset="utf-8")
            return web.Response(body=body, content_type="application/json")
        if request.path == "/status.json":
            await wait_with_timeout(self._has_status.wait(), _BODY_TIMEOUT_S)
        if request.path not in self._files:
            raise NotFoundError("not found")
        body, content_type = self._files[request.path]
        return web.Response(body=body, content_type=content_type, charset="utf-8")

    async def _forward_call(self, request: web.BaseRequest, method: Method[Any, Any]) -> web.Response:
        message = await _read_message(request, method.request_type)
        if method is messages.CHANGE_CAMERAS:
            layouts = {name: camera_layout.normalize_layout(layout) for name, layout in message.layouts.items()}
            message = msgspec.structs.replace(message, layouts=layouts)
        if method is READ_FRAMES:
            await self._check_token(request.headers.get(_TOKEN_HEADER, ""))
        if method is messages.REVOKE_TOKEN:
            self._token_times_s.pop(message, None)
        response = await call_feed_service(self._runtime, method, message)
        if request.path == _CSV_PATH:
            if class_name := request.query.get("class_name"):
                response.series = [series for series in response.series if series.class_name == class_name]
            now_s, offsets_text = self._runtime.get_wall_time_s(), request.query.get("utc_offsets_minutes")
            body = await asyncio.to_thread(_format_csv, message, response, now_s, offsets_text)
            return web.Response(body=body, content_type="text/csv", charset="utf-8")
        return web.Response(body=msgspec.json.encode(response), content_type="application/json")

    async def _check_token(self, token: str) -> None:
        """Tracks are personal data, so only a browser that an operator has signed in gets them."""
        now_s = time.monotonic()
        self._token_times_s = {
            key: time_s for key, time_s in self._token_times_s.items() if now_s - time_s < _TOKEN_CHECK_INTERVAL_S
        }
        if token not in self._token_times_s:
            await call_feed_service(self._runtime, messages.CHECK_TOKEN, token if token.isascii() else "")
            self._token_times_s[token] = now_s


async def _read_message(request: web.BaseRequest, message_type: type) -> Any:
    """A browser sends JSON to another origin only after a preflight request, which this server refuses."""
    if (
        request.content_type != "application/json"
        or request.headers.get("Sec-Fetch-Site", "same-origin") != "same-origin"
    ):
        raise PermissionDeniedError("a call must be application/json from this page's own origin")
    try:
        async with asyncio.timeout(_BODY_TIMEOUT_S):
            return msgspec.json.decode(await request.read(), type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, TimeoutError) as error:
        raise InvalidInputError(_describe_invalid_request(error)) from error


def _describe_invalid_request(error: Exception) -> str:
    """Name a faulty line or zone as the editor shows it, without the path of the field."""
    text, _, path = str(error).partition(" - at `")
    if match := re.search(r"\.(line|zone)s\[(\d+)\]\.name", path):
        return f"{match[1]} {int(match[2]) + 1} needs a name of 1 to {camera_layout.MAX_NAME_LENGTH} characters"
    return text if path.startswith("$.layouts") else str(error) or "the request's body did not arrive"


def _format_csv(
    request: messages.CountsRequest, response: messages.CountsResponse, now_s: float, offsets_text: str | None
) -> bytes:
    """`offsets_text` lists the browser's UTC offset at each interval's start. Its time zone may be unknown here."""
    if request.device_id is None:
        raise InvalidInputError("the page exports one device_id; `dpsplit counts --csv` exports the fleet")
    offsets_minutes = None
    if offsets_text is not None:
        items = offsets_text.split(",")
        are_valid = all(re.fullmatch("-?[0-9]{1,3}", item) for item in items)
        if not are_valid or len(items) != len(request.boundaries) - 1:
            raise InvalidInputError("utc_offsets_minutes must list one integer from -999 to 999 per interval")
        offsets_minutes = tuple(map(int, items))
    return counts.CSV_HEADER + counts.format_csv_rows(response, request.boundaries, now_s, offsets_minutes)
