"""Turns counting on in a simulation, and records what the feed service answers about a sample of the devices."""

import asyncio
import contextlib
import time
from pathlib import Path

import numpy as np
from msgspec import Struct

from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import write_file_atomically
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.endpoints import Endpoint, get_partition
from dpsplit.counts.clients.feed_client import call_any_service
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.protocol.camera_layout import CameraLayout, Line, Zone
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import QUERY_COUNTS, CountSeries, CountsRequest
from dpsplit.protocol.count_sums import ALL_SERIES
from dpsplit.protocol.feed_messages import READ_FRAMES, ReadFramesRequest, TrackedFrame
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.simulation.fleet import DevicePlan
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, ReplicaClient, retry_unavailable
from dpsplit.transport.runtime import Runtime

FILE_NAME = "feed.msgpack"
LAYOUT = CameraLayout(
    (Line("west", ((0.35, 1), (0.35, 0))), Line("east", ((0.65, 1), (0.65, 0)))),
    (Zone("road", ((0.1, 0.5), (0.9, 0.5), (1, 1), (0, 1))),),
)
_SAMPLE_SIZE = 32  # devices per host; up to three quarters are full devices, whose tracks are scored
_MAX_FLEET_SAMPLE_SIZE = 128  # below the number of cameras that the feed service lets operators watch
_FRAME_POLL_INTERVAL_S = 0.5
_QUERY_INTERVAL_S = 2
_MAX_QUERY_COUNT = 100
_FINAL_QUERY_TIMEOUT_S, _CATCH_UP_TIMEOUT_S = 10, 180
_SETTLING_DURATION_S = DEFAULT_TIMEOUT_S + 2  # a service's call that a fault swallowed times out, and is repeated


class Answer(Struct):
    """One service's answer to a query. The last ones come from each service, after every server has recovered."""

    time_s: float  # monotonic
    service_name: str
    series: list[CountSeries]
    is_final: bool = False


class DeviceObservations(Struct):
    frames: list[tuple[int, int]] = []  # (incarnation, sequence) of each frame that the service returned
    answers: list[Answer] = []  # in time order, all for the same minutes
    tracks: list[tuple[int, int, bytes]] = []  # the same keys, and float32 rows of (x0, y0, x1, y1, score, class index)
    refusal_times_s: list[float] = []  # monotonic, of the queries that no service answered
    silent_service_names: list[str] = []  # those that gave no final answer within `_CATCH_UP_TIMEOUT_S`

    def add_frame(self, frame: TrackedFrame) -> None:
        self.frames.append((frame.incarnation, frame.sequence))
        tracks = [track for track in frame.tracks if track.class_name in CLASS_NAMES]
        if rows := [(*track.box, track.score, CLASS_NAMES.index(track.class_name)) for track in tracks]:
            self.tracks.append((frame.incarnation, frame.sequence, np.array(rows, np.float32).tobytes()))


def _select_evenly(devices: list[DevicePlan], count: int) -> list[str]:
    return [devices[index * len(devices) // count].device_id for index in range(count if devices else 0)]


class FeedObserver:
    """Call `set_layouts` after enrolment, run `observe_feed` during the faults, and call `finish` after recovery."""

    def __init__(self, operator: Runtime, devices: list[DevicePlan], duration_s: float, *, host_count: int) -> None:
        self._operator, self._device_ids, self._duration_s = operator, [plan.device_id for plan in devices], duration_s
        sample_size = min(_SAMPLE_SIZE, max(1, _MAX_FLEET_SAMPLE_SIZE // host_count))
        full_ids = _select_evenly([plan for plan in devices if not plan.is_precomputed], sample_size * 3 // 4)
        device_ids = full_ids + _select_evenly(devices, max(1, sample_size // 4))
        self._observations = {device_id: DeviceObservations() for device_id in device_ids}
        self._boundaries = [*range(int(duration_s // 60) + 3), 2**31 - 1]  # a scenario's wall clock starts at 0

    async def set_layouts(self) -> None:
        await retry_unavailable(lambda: apply_layouts(self._operator, dict.fromkeys(self._device_ids, LAYOUT)))

    async def observe_feed(self) -> None:
        """Run until cancelled."""
        await run_concurrently(
            *map(self._follow_frames, self._observations), *map(self._follow_counts, self._observations)
        )

    async def write_observations(self, history_directory: Path, *, had_faults: bool) -> None:
        await asyncio.sleep(_SETTLING_DURATION_S * had_faults)
        await run_concurrently(*map(self._query_final_counts, self._operator.configuration.feed_services))
        write_file_atomically(history_directory / FILE_NAME, encode_message(self._observations))

    async def _follow_frames(self, device_id: str) -> None:
        """A service may return frames that another one has returned before. `FeedReader` drops those too."""
        request, observations, last_service = ReadFramesRequest(device_id), self._observations[device_id], None
        replayed_keys: set[tuple[int, int]] = set()
        while True:
            with contextlib.suppress(UnavailableError):
                service, response = await call_any_service(
                    self._operator, READ_FRAMES, request, timeout_s=DEFAULT_TIMEOUT_S
                )
                if service != last_service:
                    replayed_keys = set(observations.frames)
                for frame in response.frames:
                    if (frame.incarnation, frame.sequence) not in replayed_keys:
                        observations.add_frame(frame)
                request, last_service = ReadFramesRequest(device_id, response.cursor), service
            await asyncio.sleep(_FRAME_POLL_INTERVAL_S)

    async def _follow_counts(self, device_id: str) -> None:
        while True:
            await asyncio.sleep(max(_QUERY_INTERVAL_S, self._duration_s / _MAX_QUERY_COUNT))
            try:
                await self._query_counts(device_id)
            except UnavailableError:
                self._observations[device_id].refusal_times_s.append(time.monotonic())

    async def _query_counts(self, device_id: str) -> None:
        request = CountsRequest(self._boundaries, device_id)
        service, response = await call_any_service(self._operator, QUERY_COUNTS, request, timeout_s=DEFAULT_TIMEOUT_S)
        self._observations[device_id].answers.append(Answer(time.monotonic(), service.name, response.series))

    async def _query_final_counts(self, service: Endpoint) -> None:
        client = ReplicaClient(self._operator.client, [service])

        async def query_device(device_id: str) -> None:
            request = CountsRequest(self._boundaries, device_id, kinds=ALL_SERIES.kinds)
            observations = self._observations[device_id]
            try:
                async with asyncio.timeout(_CATCH_UP_TIMEOUT_S):
                    response = await client.call_until_answered(QUERY_COUNTS, request, timeout_s=_FINAL_QUERY_TIMEOUT_S)
            except TimeoutError:
                observations.silent_service_names.append(service.name)
            else:
                observations.answers.append(Answer(time.monotonic(), service.name, response.series, True))

        await run_concurrently(*map(query_device, filter(get_partition(service).has_device, self._observations)))


def load_feed_observations(history_directory: Path) -> dict[str, DeviceObservations]:
    """Return the observations by device. A run without a feed service has none."""
    path = history_directory / FILE_NAME
    return decode_message(path.read_bytes(), dict[str, DeviceObservations]) if path.exists() else {}
