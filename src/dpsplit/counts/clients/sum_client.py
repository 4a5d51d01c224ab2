"""Adds up the sums of all partitions, and of all of their pages."""

import asyncio
from typing import TypeVar

from msgspec import structs

from dpsplit.counts.clients.feed_client import call_any_service, call_other_services, group_services, map_partitions
from dpsplit.protocol.count_sums import GroupSums, add_group_sums
from dpsplit.protocol.method import Method, RequestT
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import (
    MAX_SUM_VALUE_COUNT,
    READ_MINUTES,
    SUM_COUNTS,
    CameraMinutes,
    MinutesRequest,
    MinutesResponse,
    SumsRequest,
    SumsResponse,
    decode_minutes,
    decode_sums,
)
from dpsplit.transport.runtime import Runtime

_PAGE_TIMEOUT_S = 120

_PageT = TypeVar("_PageT", bound=SumsResponse | MinutesResponse)


async def fetch_group_sums(runtime: Runtime, request: SumsRequest) -> GroupSums:
    """Return the rows by group and then by name. Raise UnavailableError unless every partition answers."""
    interval_count = len(request.boundaries) - 1
    parts: list[GroupSums] = []

    async def add_partition(partition: Partition) -> None:
        groups = {device_id: group for device_id, group in request.groups.items() if partition.has_device(device_id)}
        if not groups and request.default_group is None:
            return
        first_device_id: str | None = ""
        while first_device_id is not None:
            page_request = structs.replace(request, groups=groups, first_device_id=first_device_id)
            page, first_device_id = await _fetch_page(runtime, partition, page_request)
            parts.append(page)

    await map_partitions(group_services(runtime), add_partition)
    return await asyncio.to_thread(add_group_sums, parts, interval_count, MAX_SUM_VALUE_COUNT)


async def fetch_minutes(runtime: Runtime, request: MinutesRequest) -> list[CameraMinutes]:
    """Return the pages of all partitions, or raise UnavailableError."""

    async def fetch_partition(partition: Partition) -> list[CameraMinutes]:
        device_ids = list(filter(partition.has_device, request.device_ids))
        pages = []
        while device_ids:
            responses = await _call_replicas(
                runtime, partition, READ_MINUTES, structs.replace(request, device_ids=device_ids)
            )
            candidates = [(decode_minutes(item, request.minute_count), item.camera_count) for item in responses]
            page, camera_count = max(candidates, key=lambda item: int(item[0].observed_s.sum()))
            pages.append(page)
            device_ids = device_ids[camera_count:]
        return pages

    return [page for pages in await map_partitions(group_services(runtime), fetch_partition) for page in pages]


async def _fetch_page(runtime: Runtime, partition: Partition, request: SumsRequest) -> tuple[GroupSums, str | None]:
    responses = await _call_replicas(runtime, partition, SUM_COUNTS, request)
    pages = [(decode_sums(item, len(request.boundaries) - 1), item.next_device_id) for item in responses]
    return max(pages, key=lambda page: int(page[0].sums.measures.observed_s.sum()))


async def _call_replicas(
    runtime: Runtime, partition: Partition, method: Method[RequestT, _PageT], request: RequestT
) -> list[_PageT]:
    """Return one current answer, or those of replicas that may lack counts. The most observed time then decides."""
    service, response = await call_any_service(runtime, method, request, partition=partition, timeout_s=_PAGE_TIMEOUT_S)
    if not response.may_be_outdated:
        return [response]
    return [response, *(await call_other_services(runtime, service, method, request)).values()]
