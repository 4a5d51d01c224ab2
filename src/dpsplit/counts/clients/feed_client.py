"""Calls to whichever replica of each partition answers, and a reader of one camera's frames."""

import asyncio
import logging
import math
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import NoReturn, TypeVar, cast

from msgspec import structs

from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint, get_partition
from dpsplit.counts.clients.count_merging import merge_camera_lists, merge_responses
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.control_room_messages import (
    CHANGE_CAMERAS,
    GET_LAYOUTS,
    GET_SETUP_REVISIONS,
    LIST_CAMERAS,
    MAX_PAGE_SIZE,
    QUERY_COUNTS,
    CamerasRequest,
    CamerasResponse,
    ChangeRequest,
    CountsRequest,
    CountsResponse,
    LayoutsRequest,
)
from dpsplit.protocol.count_messages import Coverage, HourPage, HourRequest
from dpsplit.protocol.feed_messages import (
    READ_FRAMES,
    REPORT_INTERVAL_S,
    ReadFramesRequest,
    ReadFramesResponse,
    TrackedFrame,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.protocol.partitions import Partition, find_missing_partition, select_outermost
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, RpcClient, hedge_calls
from dpsplit.transport.runtime import Runtime

QUERY_TIMEOUT_S = 30
_FAILOVER_DELAY_S = 0.8
_CHANGE_FAILOVER_DELAY_S = 5  # of two services that apply one change, the second reports that nothing changed
_MAX_CHANGE_ATTEMPT_COUNT = 4
_MERGE_DELAY_S = 3  # for which a query waits for one current service
_RETRY_INTERVAL_S = 10  # after a service has failed to complete another's answer
_START_TIMEOUT_S = 10
_FRAME_TIMEOUT_S = 10
_MAX_REORDERING_S = 3.5  # a session that its device has left forwards its last frames after 2 s
_MAX_REMEMBERED_FRAME_COUNT = 1000

ValueT = TypeVar("ValueT")

_preferred_names: weakref.WeakKeyDictionary[RpcClient, dict[Partition | None, str]] = weakref.WeakKeyDictionary()
_failure_times_s: weakref.WeakKeyDictionary[RpcClient, dict[str, float]] = weakref.WeakKeyDictionary()
_logger = logging.getLogger(__name__)


def list_feed_services(runtime: Runtime) -> Sequence[Endpoint]:
    if not (endpoints := runtime.fleet.get_endpoints(Role.FEED)):
        raise InvalidInputError("the configuration has no [[feed_services]] table; `dpsplit feed init` creates one")
    return endpoints


def group_services(runtime: Runtime) -> dict[Partition, list[Endpoint]]:
    """Return disjoint partitions that hold every camera, with their replicas.

    The services of a partition's parts answer no client until the last service of that partition has been removed.
    """
    services = list_feed_services(runtime)
    partitions = select_outermost(map(get_partition, services))
    missing_partition = find_missing_partition(partitions)
    if missing_partition:
        raise UnavailableError(f"no feed service has partition {missing_partition}; run `dpsplit fleet publish`")
    return {item: [service for service in services if get_partition(service) == item] for item in partitions}


def find_partition(runtime: Runtime, device_id: str) -> Partition:
    return next(item for item in group_services(runtime) if item.has_device(device_id))


async def call_feed_service(
    runtime: Runtime, method: Method[RequestT, ResponseT], request: RequestT, *, timeout_s: float = QUERY_TIMEOUT_S
) -> ResponseT:
    """Call the partitions that `request` concerns, and merge their responses."""
    if isinstance(request, ChangeRequest):
        return cast(ResponseT, await _change_cameras(runtime, request, timeout_s))
    if isinstance(request, CountsRequest):
        return cast(ResponseT, (await query_counts(runtime, request, timeout_s=timeout_s))[1])
    if isinstance(request, CamerasRequest):
        return cast(ResponseT, await _list_cameras(runtime, request, timeout_s))
    if isinstance(request, LayoutsRequest):
        return cast(ResponseT, await _get_layouts(runtime, request, timeout_s))
    return (await call_any_service(runtime, method, request, timeout_s=timeout_s))[1]


async def call_partitions(
    runtime: Runtime, method: Method[RequestT, ResponseT], request: RequestT, *, timeout_s: float = QUERY_TIMEOUT_S
) -> list[ResponseT]:
    """Return the response of one replica of each partition, or raise the first error."""

    async def call_partition(partition: Partition) -> ResponseT:
        return (await call_any_service(runtime, method, request, partition=partition, timeout_s=timeout_s))[1]

    return await map_partitions(group_services(runtime), call_partition)


async def map_partitions(
    partitions: Iterable[Partition], function: Callable[[Partition], Awaitable[ValueT]]
) -> list[ValueT]:
    """Run `function` for all `partitions` concurrently, and return its results in their order."""
    results: dict[Partition, ValueT] = {}

    async def run_function(partition: Partition) -> None:
        results[partition] = await function(partition)

    ordered_partitions = list(partitions)
    await run_concurrently(*map(run_function, ordered_partitions))
    return [results[partition] for partition in ordered_partitions]


async def query_counts(
    runtime: Runtime, request: CountsRequest, *, timeout_s: float = QUERY_TIMEOUT_S
) -> tuple[Sequence[Endpoint], CountsResponse]:
    """Return the services that have answered, and their counts, which include all that one of them has returned."""
    partitions = [find_partition(runtime, request.device_id)] if request.device_id else list(group_services(runtime))
    answers = await map_partitions(partitions, lambda item: _query_partition(runtime, item, request, timeout_s))
    services = [service for items, _ in answers for service in items]
    return services, merge_responses([response for _, response in answers])


async def _query_partition(
    runtime: Runtime, partition: Partition, request: CountsRequest, timeout_s: float
) -> tuple[Sequence[Endpoint], CountsResponse]:
    """While no replica is current, the answers of all of them are merged."""
    services = _list_replicas(runtime, partition)

    async def query_current_service() -> tuple[Sequence[Endpoint], CountsResponse]:
        service, response = await call_any_service(
            runtime, QUERY_COUNTS, request, partition=partition, timeout_s=timeout_s
        )
        responses = {service: response}
        if response.may_be_outdated:
            merged_request = structs.replace(request, is_merged=True)
            responses |= await call_other_services(runtime, service, QUERY_COUNTS, merged_request)
        return list(responses), merge_responses(list(responses.values()))

    async def query_all_services() -> tuple[Sequence[Endpoint], CountsResponse]:
        return services, await query_services(runtime, services, request, timeout_s=timeout_s)

    queries = [query_current_service, query_all_services][: len(services)]
    answer, errors = await hedge_calls(queries, lambda query: query(), delay_s=_MERGE_DELAY_S)
    if not answer:
        raise UnavailableError("; ".join(dict.fromkeys(cause for error in errors for cause in str(error).split("; "))))
    return answer[1]


async def query_services(
    runtime: Runtime, services: Sequence[Endpoint], request: CountsRequest, *, timeout_s: float = QUERY_TIMEOUT_S
) -> CountsResponse:
    """Merge the answers of all `services`, none of which need be current."""
    request, responses = structs.replace(request, is_merged=True), dict[Endpoint, CountsResponse]()

    async def query_service(service: Endpoint) -> None:
        responses[service] = await runtime.client.call_method(service, QUERY_COUNTS, request, timeout_s=timeout_s)

    await run_concurrently(*map(query_service, services))
    return merge_responses([responses[service] for service in services])


async def _list_cameras(runtime: Runtime, request: CamerasRequest, timeout_s: float) -> CamerasResponse:
    partitions = list(group_services(runtime))
    if len(partitions) == 1:
        return await _list_replica_cameras(runtime, partitions[0], request, timeout_s)
    offset = 0 if request.after_device_id else request.offset
    end_index = offset + request.limit

    async def list_first_cameras(partition: Partition) -> CamerasResponse:
        """Any of a partition's first `end_index` matches may be on the fleet's page."""
        device_ids = request.device_ids and list(filter(partition.has_device, request.device_ids))
        part = structs.replace(request, device_ids=device_ids, offset=0, limit=min(end_index, MAX_PAGE_SIZE))
        page = response = await _list_replica_cameras(runtime, partition, part, timeout_s)
        while len(page.cameras) == MAX_PAGE_SIZE and len(response.cameras) < end_index:
            part = structs.replace(part, after_device_id=page.cameras[-1].device_id)
            page = await _list_replica_cameras(runtime, partition, part, timeout_s)
            response.cameras += page.cameras
        return response

    return merge_camera_lists(await map_partitions(partitions, list_first_cameras), slice(offset, end_index))


async def _list_replica_cameras(
    runtime: Runtime, partition: Partition, request: CamerasRequest, timeout_s: float
) -> CamerasResponse:
    """Of replicas that cannot reach each other, the one with the fewest silent cameras reaches the most edges."""
    service, response = await call_any_service(runtime, LIST_CAMERAS, request, partition=partition, timeout_s=timeout_s)
    responses = {service: response}
    if response.may_be_outdated:
        responses |= await call_other_services(runtime, service, LIST_CAMERAS, request)
    return min(responses.values(), key=lambda item: item.state_counts["silent"])


async def _get_layouts(runtime: Runtime, request: LayoutsRequest, timeout_s: float) -> dict[str, CameraLayout]:
    async def get_partition_layouts(partition: Partition) -> dict[str, CameraLayout]:
        part = LayoutsRequest(request.device_ids and list(filter(partition.has_device, request.device_ids)))
        return (await call_any_service(runtime, GET_LAYOUTS, part, partition=partition, timeout_s=timeout_s))[1]

    parts = await map_partitions(_select_partitions(runtime, request.device_ids), get_partition_layouts)
    return {device_id: layout for part in parts for device_id, layout in part.items()}


def _select_partitions(runtime: Runtime, device_ids: Sequence[str] | None) -> list[Partition]:
    """Return the partitions of `device_ids`, or all without any."""
    return [item for item in group_services(runtime) if not device_ids or any(map(item.has_device, device_ids))]


def _list_replicas(runtime: Runtime, partition: Partition) -> list[Endpoint]:
    return [service for service in list_feed_services(runtime) if get_partition(service) == partition]


async def call_other_services(
    runtime: Runtime, service: Endpoint, method: Method[RequestT, ResponseT], request: RequestT
) -> dict[Endpoint, ResponseT]:
    """Return the answers that arrive soon. A service that is down delays only some of a client's calls."""
    responses, failure_times_s = {}, _failure_times_s.setdefault(runtime.client, {})

    async def call_service(other: Endpoint) -> None:
        if other != service and time.monotonic() > failure_times_s.get(other.name, -math.inf) + _RETRY_INTERVAL_S:
            try:
                responses[other] = await runtime.client.call_method(other, method, request)
            except UnavailableError as error:
                if isinstance(error.__cause__, TimeoutError):
                    failure_times_s[other.name] = time.monotonic()

    await run_concurrently(*map(call_service, _list_replicas(runtime, get_partition(service))))
    return responses


async def _change_cameras(runtime: Runtime, request: ChangeRequest, timeout_s: float) -> list[str]:
    async def change_partition(partition: Partition) -> list[str]:
        def select_items(items: Mapping[str, ValueT]) -> dict[str, ValueT]:
            return {device_id: item for device_id, item in items.items() if partition.has_device(device_id)}

        part = structs.replace(
            request,
            layouts=select_items(request.layouts),
            acknowledged_device_ids=list(filter(partition.has_device, request.acknowledged_device_ids)),
            expected_layouts=select_items(request.expected_layouts),
            seen_alerts=select_items(request.seen_alerts),
        )
        return await _change_partition(runtime, partition, part, timeout_s)

    partitions = _select_partitions(runtime, [*request.layouts, *request.acknowledged_device_ids])
    return sorted(device_id for part in await map_partitions(partitions, change_partition) for device_id in part)


async def _change_partition(
    runtime: Runtime, partition: Partition, request: ChangeRequest, timeout_s: float
) -> list[str]:
    """Send `request` with the current revisions. Only a caller that still waits can renew them after a conflict."""
    device_ids, attempt_count = sorted({*request.layouts, *request.acknowledged_device_ids}), 0
    while True:
        _, revisions = await call_any_service(
            runtime, GET_SETUP_REVISIONS, device_ids, partition=partition, timeout_s=timeout_s
        )
        request, attempt_count = structs.replace(request, expected_revisions=revisions), attempt_count + 1
        try:
            return (await call_any_service(runtime, CHANGE_CAMERAS, request, partition=partition, timeout_s=timeout_s))[
                1
            ]
        except ConflictError:
            if attempt_count == _MAX_CHANGE_ATTEMPT_COUNT:
                raise


async def call_any_service(
    runtime: Runtime,
    method: Method[RequestT, ResponseT],
    request: RequestT,
    *,
    partition: Partition | None = None,
    timeout_s: float = QUERY_TIMEOUT_S,
) -> tuple[Endpoint, ResponseT]:
    """Return the first answer and its service, and stay with that. A slow service's call runs beside the next one's.

    `partition` defaults to that of `request.device_id`. Without either, every service may answer.
    """
    device_id = getattr(request, "device_id", None)
    groups = group_services(runtime)
    if partition is None and device_id:
        partition = find_partition(runtime, device_id)
    elif partition is None and len(groups) == 1:
        (partition,) = groups
    services = (
        _list_replicas(runtime, partition) if partition else [item for items in groups.values() for item in items]
    )
    preferred_names = _preferred_names.setdefault(runtime.client, {})
    endpoints = sorted(services, key=lambda item: item.name != preferred_names.get(partition))
    if not endpoints:
        raise UnavailableError(f"the services of partition {partition} were removed during the call")
    delay_s = _CHANGE_FAILOVER_DELAY_S if method is CHANGE_CAMERAS else _FAILOVER_DELAY_S
    answer, errors = await hedge_calls(
        endpoints, lambda item: runtime.client.call_method(item, method, request, timeout_s=timeout_s), delay_s=delay_s
    )
    if answer:
        preferred_names[partition] = answer[0].name
        return answer
    cause = errors[0].__cause__ if all(error.__cause__ for error in errors) else None  # set if none answered at all
    raise UnavailableError("; ".join(map(str, errors))) from cause


async def fetch_hour(
    read_page: Callable[[HourRequest], Awaitable[HourPage]], hour: int, coverage: list[Coverage], partition: Partition
) -> AsyncIterator[HourPage]:
    """Yield one service's counts of an hour. The last page gets `coverage`, which that service had reported before.

    Each page is read while the caller stores the previous one.
    """
    next_page = asyncio.ensure_future(read_page(HourRequest(hour, 0, partition)))
    try:
        while True:
            page = await next_page
            if page.next_layout_id is None:
                page.coverage = coverage
            else:
                next_page = asyncio.ensure_future(read_page(HourRequest(hour, page.next_layout_id, partition)))
            if page.cameras or page.coverage:
                yield page
            if page.next_layout_id is None:
                return
    finally:
        next_page.cancel()


class FeedReader:
    """Reads the feed of `device_id`, by default the runtime's own. Its calls follow a timer and nothing else."""

    def __init__(self, runtime: Runtime, device_id: str | None = None) -> None:
        list_feed_services(runtime)
        self._runtime = runtime
        self._device_id = device_id or runtime.name
        self._cursor = 0
        self._newest_release = (0, 0)
        self._waiting_frames: dict[tuple[int, int], tuple[float, TrackedFrame]] = {}  # by release, with their arrival
        self._known_releases: dict[tuple[int, int], None] = {}  # oldest first
        self._has_new_frame = asyncio.Event()

    async def start(self) -> None:
        """Return once the edges forward the camera's frames. `run` may already be running."""
        deadline_s, cause = time.monotonic() + _START_TIMEOUT_S, "no edge reports to the feed service"
        while time.monotonic() < deadline_s:
            try:
                if (await self._read_frames()).is_watched:
                    return
            except UnavailableError as error:
                cause = str(error)
            await asyncio.sleep(REPORT_INTERVAL_S / 2)
        raise UnavailableError(f"the feed of {self._device_id} did not start within {_START_TIMEOUT_S} s: {cause}")

    async def run(self, on_frame: Callable[[TrackedFrame], None]) -> NoReturn:
        """Call `on_frame` once per frame, until cancelled.

        Frames are in the order of release, except one that is over `_MAX_REORDERING_S` later than its successor.
        """
        is_failure_logged = False
        while True:
            await asyncio.sleep(REPORT_INTERVAL_S)
            try:
                await self._read_frames()
                is_failure_logged = False
            except DpsplitError as error:
                if not is_failure_logged:
                    _logger.warning("cannot read the feed: %s", error)
                is_failure_logged = True
            self._deliver_frames(on_frame)

    def _deliver_frames(self, on_frame: Callable[[TrackedFrame], None]) -> None:
        for release, (received_at_s, frame) in sorted(self._waiting_frames.items()):
            incarnation, sequence = self._newest_release
            follows_gap = incarnation > 0 and release > (incarnation, sequence + 1)
            if follows_gap and time.monotonic() < received_at_s + _MAX_REORDERING_S:
                return
            del self._waiting_frames[release]
            self._newest_release = max(self._newest_release, release)
            on_frame(frame)
            self._has_new_frame.set()

    async def wait_for_frame(self, incarnation: int, sequence: int) -> bool:
        """Return whether `run` delivered that release, or a later one, before the timeout."""

        async def wait_until_delivered() -> None:
            while self._newest_release < (incarnation, sequence):
                self._has_new_frame.clear()
                await self._has_new_frame.wait()

        return await wait_with_timeout(wait_until_delivered(), _FRAME_TIMEOUT_S)

    async def _read_frames(self) -> ReadFramesResponse:
        request = ReadFramesRequest(self._device_id, self._cursor)
        response = await call_feed_service(self._runtime, READ_FRAMES, request, timeout_s=DEFAULT_TIMEOUT_S)
        self._cursor = response.cursor
        for frame in response.frames:
            if (release := (frame.incarnation, frame.sequence)) not in self._known_releases:
                self._known_releases[release], self._waiting_frames[release] = None, (time.monotonic(), frame)
            if len(self._known_releases) > _MAX_REMEMBERED_FRAME_COUNT:
                del self._known_releases[next(iter(self._known_releases))]
        return response
