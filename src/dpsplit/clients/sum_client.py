"""Adds up the sums of all partitions, and of all of their pages."""

import asyncio

from msgspec import structs

from dpsplit.clients.feed_client import call_any_service, call_other_services, group_services, map_partitions
from dpsplit.protocol.count_sums import GroupSums, add_group_sums
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import MAX_SUM_VALUE_COUNT, SUM_COUNTS, SumsRequest, decode_sums
from dpsplit.transport.runtime import Runtime

_PAGE_TIMEOUT_S = 120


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


async def _fetch_page(runtime: Runtime, partition: Partition, request: SumsRequest) -> tuple[GroupSums, str | None]:
    """Of replicas that may lack counts, the one that has observed the most time answers."""
    service, response = await call_any_service(
        runtime, SUM_COUNTS, request, partition=partition, timeout_s=_PAGE_TIMEOUT_S
    )
    responses = [response]
    if response.may_be_outdated:
        responses += (await call_other_services(runtime, service, SUM_COUNTS, request)).values()
    pages = [(decode_sums(item, len(request.boundaries) - 1), item.next_device_id) for item in responses]
    return max(pages, key=lambda page: int(page[0].sums.measures.observed_s.sum()))
