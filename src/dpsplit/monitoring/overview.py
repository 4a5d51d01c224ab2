"""What the page shows across cameras: their labels, totals by label, and their positions."""

import asyncio
import collections
import time

from msgspec import Struct, structs

from dpsplit.counts.clients.label_client import LabelReader, LabelTable
from dpsplit.counts.queries.cameras import fetch_cameras
from dpsplit.counts.queries.count_reports import CountQuery, CountReport
from dpsplit.counts.queries.positions.cell_reports import CellReport
from dpsplit.protocol.control_room_messages import CamerasRequest
from dpsplit.protocol.labels import COORDINATE_LIMITS, Labels
from dpsplit.protocol.messages import Name
from dpsplit.transport.runtime import Runtime

_MAX_LISTED_VALUE_COUNT = 500
# A list of cameras costs a feed service time for each, so browsers share one. A small fleet's is nearly current.
_LISTED_CAMERAS_PER_S = 2000
# Only these cameras are listed for the map, which keeps a healthy fleet's list short.
_STATE_REQUESTS = {
    "alert": CamerasRequest(has_alert=True),
    "never_seen": CamerasRequest(search="state:never_seen"),
    "revoked": CamerasRequest(search="state:revoked"),
}


class LabelsRequest(Struct, frozen=True):
    device_id: Name | None = None


class LabelsResponse(Struct):
    values: list[tuple[str, list[str]]]  # each key besides the coordinates, with its most frequent values
    camera_labels: Labels  # of the request's device


class TotalsRequest(Struct, frozen=True):
    query: CountQuery
    utc_offsets_minutes: list[int] = []  # the browser's, by interval
    is_csv: bool = False


class Positions(Struct):
    """Columns of the cameras that have a position."""

    device_ids: list[str]
    latitudes: list[float]
    longitudes: list[float]
    states: list[str]  # a key of `_STATE_REQUESTS`, or "normal"
    fleet_count: int


class Overview:
    def __init__(self, runtime: Runtime, label_reader: LabelReader) -> None:
        self._runtime = runtime
        self._label_reader = label_reader
        self._states_lock = asyncio.Lock()
        self._states: dict[str, str] = {}
        self._fleet_count = 0
        self._states_expire_at_s = 0.0
        self._listed_table: LabelTable | None = None
        self._listed_values: list[tuple[str, list[str]]] = []

    async def fetch_labels(self, request: LabelsRequest) -> LabelsResponse:
        table = await self._label_reader.fetch_table()
        if request.device_id:
            return LabelsResponse([], table.labels_by_device.get(request.device_id, {}))
        if table is not self._listed_table:
            self._listed_values = await asyncio.to_thread(_list_values, table)
            self._listed_table = table
        return LabelsResponse(self._listed_values, {})

    async def fetch_totals(self, request: TotalsRequest) -> bytes:
        query = structs.replace(request.query, is_summed=True)
        offsets_minutes = tuple(request.utc_offsets_minutes)
        report = CountReport(self._runtime, self._label_reader, query, self._runtime.get_wall_time_s(), offsets_minutes)
        return await report.build_document(is_csv=request.is_csv)

    async def fetch_cells(self, request: TotalsRequest) -> bytes:
        offsets_minutes = tuple(request.utc_offsets_minutes)
        now_s = self._runtime.get_wall_time_s()
        return await CellReport(
            self._runtime, self._label_reader, request.query, now_s, offsets_minutes
        ).build_geojson()

    async def fetch_positions(self) -> Positions:
        table = await self._label_reader.fetch_table()
        await self._update_states()
        cameras = {name: labels for name, labels in table.labels_by_device.items() if "latitude" in labels}
        return Positions(
            list(cameras),
            [float(labels["latitude"]) for labels in cameras.values()],
            [float(labels["longitude"]) for labels in cameras.values()],
            [self._states.get(name, "normal") for name in cameras],
            self._fleet_count,
        )

    async def _update_states(self) -> None:
        async with self._states_lock:
            if time.monotonic() < self._states_expire_at_s:
                return
            states: dict[str, str] = {}
            for state, request in _STATE_REQUESTS.items():
                response = await fetch_cameras(self._runtime, request)
                states |= dict.fromkeys((camera.device_id for camera in response.cameras), state)
                self._fleet_count = sum(response.state_counts.values())
            self._states = states
            self._states_expire_at_s = time.monotonic() + self._fleet_count / _LISTED_CAMERAS_PER_S


def _list_values(table: LabelTable) -> list[tuple[str, list[str]]]:
    result = []
    for key in table.keys:
        if key not in COORDINATE_LIMITS:
            counter = collections.Counter(labels[key] for labels in table.labels_by_device.values() if key in labels)
            result.append((key, sorted(value for value, _ in counter.most_common(_MAX_LISTED_VALUE_COUNT))))
    return result
