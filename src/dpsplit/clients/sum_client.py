"""Adds up the sums of all partitions, and of all of their pages."""

import asyncio

import numpy as np
from msgspec import structs

from dpsplit.clients.feed_client import call_any_service, call_other_services, group_services, map_partitions
from dpsplit.protocol.count_sums import GroupSums, SumAccumulator
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import MAX_SUM_VALUE_COUNT, SUM_COUNTS, SumsRequest, decode_sums
from dpsplit.transport.runtime import Runtime

_PAGE_TIMEOUT_S = 120


async def fetch_group_sums(runtime: Runtime, request: SumsRequest) -> GroupSums:
    """Return the rows by group and then by name. Raise UnavailableError unless every partition answers."""
    interval_count = len(request.boundaries) - 1
    accumulator = SumAccumulator(interval_count, MAX_SUM_VALUE_COUNT)
    member_counts = []
    lock = asyncio.Lock()

    async def add_partition(partition: Partition) -> None:
        groups = {device_id: group for device_id, group in request.groups.items() if partition.has_device(device_id)}
        if not groups and request.default_group is None:
            return
        first_device_id: str | None = ""
        while first_device_id is not None:
            page_request = structs.replace(request, groups=groups, first_device_id=first_device_id)
            page, first_device_id = await _fetch_page(runtime, partition, page_request)
            async with lock:
                rows = await asyncio.to_thread(accumulator.add_sums, page.sums)
            member_counts.append((rows, np.stack([page.camera_counts, page.series_counts], 1)))

    await map_partitions(group_services(runtime), add_partition)
    counts = np.zeros((len(accumulator.row_indexes), 2), np.int64)
    for rows, page_counts in member_counts:
        counts[rows] += page_counts
    sort_keys = [(int(group), *(field or "" for field in key)) for group, key in accumulator.row_indexes]
    order = sorted(range(len(sort_keys)), key=sort_keys.__getitem__)
    return GroupSums(accumulator.build_sums(order), counts[order, 0], counts[order, 1])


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
