"""Reads counts for a backup, and merges them back. A stopped feed service of this machine is reached by its file."""

import functools
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from pathlib import Path
from typing import Any

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.files import inherit_directory_owner
from dpsplit.configuration.endpoints import LOOPBACK_HOST, Endpoint, get_partition
from dpsplit.counts.clients.feed_client import call_any_service, fetch_hour, group_services, map_partitions
from dpsplit.counts.feed import count_copies, database
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.protocol.count_messages import (
    MERGE_HOUR,
    READ_COVERAGE,
    READ_HOUR,
    READ_INCIDENTS,
    Coverage,
    CoverageRequest,
    HourPage,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.method import Method
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition
from dpsplit.transport.runtime import Runtime

HourFilter = Callable[[int, list[Coverage]], bool]

_PAGE_TIMEOUT_S = 30
_FILE_READERS: dict[str, Callable[..., HourPage]] = {
    READ_HOUR.name: count_copies.read_hour,
    READ_INCIDENTS.name: count_copies.read_incidents,
}


async def read_count_pages(
    runtime: Runtime,
    partition: Partition = ALL_CAMERAS,
    *,
    has_layouts: bool = True,
    is_needed: HourFilter = lambda hour, coverage: True,
) -> AsyncIterator[HourPage]:
    """Yield the hours that `is_needed` selects and the ended incidents of one replica, or raise UnavailableError.

    A stopped service's file is complete only if it has no peer. Without `has_layouts`, no file need exist yet.
    """
    endpoints = group_services(runtime)[partition]
    read_pages = functools.partial(_read_pages, partition=partition, is_needed=is_needed)
    try:
        first_endpoint, response = await call_any_service(
            runtime, READ_COVERAGE, CoverageRequest(), partition=partition
        )
    except UnavailableError as error:
        path, *peer_paths = paths = [_find_local_path(runtime, endpoint) for endpoint in endpoints]
        if error.__cause__ and not has_layouts and all(item and not item.exists() for item in paths):
            return
        if peer_paths or not (error.__cause__ and path and path.exists()):
            raise
        with database.open_reader(path) as connection:

            async def read_file_page(method: Method[Any, HourPage], request: object) -> HourPage:
                return _FILE_READERS[method.name](connection, request)

            async for page in read_pages(read_file_page, count_copies.read_coverage(connection, 0)[1]):
                yield page
        return
    problems = []
    for endpoint in sorted(endpoints, key=lambda item: item != first_endpoint):
        call_service = functools.partial(runtime.client.call_method, endpoint, timeout_s=_PAGE_TIMEOUT_S)
        try:
            if endpoint != first_endpoint:  # its pages repeat the earlier ones, which a merge allows
                response = await runtime.client.call_method(
                    endpoint, READ_COVERAGE, CoverageRequest(), timeout_s=_PAGE_TIMEOUT_S
                )
            async for page in read_pages(call_service, response.items):
                yield page
            return
        except UnavailableError as error:
            problems.append(str(error))
    raise UnavailableError("; ".join(problems))


async def _read_pages(
    read_page: Callable[..., Awaitable[Any]], coverage: list[Coverage], *, partition: Partition, is_needed: HourFilter
) -> AsyncIterator[HourPage]:
    for hour, group in itertools.groupby(sorted(coverage, key=lambda item: item.hour), lambda item: item.hour):
        items = list(group)
        if is_needed(hour, items):
            async for page in fetch_hour(functools.partial(read_page, READ_HOUR), hour, items, partition):
                yield page
    incident_id = 0
    while (page := await read_page(READ_INCIDENTS, incident_id)).incidents:
        incident_id = page.incidents[-1].incident_id
        yield page


async def merge_count_pages(runtime: Runtime, read_pages: Callable[[], Iterable[HourPage]]) -> str:
    """Merge the pages into one replica of each partition, and return their names. Their peers copy from them."""
    if not runtime.fleet.get_endpoints(Role.FEED):
        raise UnavailableError("the configuration has no [[feed_services]] table")
    groups = group_services(runtime)

    async def merge_partition(partition: Partition) -> str:
        def read_own_pages() -> Iterable[HourPage]:
            return (page for page in read_pages() if page.partition.overlaps(partition))

        return await _merge_into_replica(runtime, groups[partition], read_own_pages)

    return ", ".join(await map_partitions(groups, merge_partition))


async def _merge_into_replica(
    runtime: Runtime, endpoints: list[Endpoint], read_pages: Callable[[], Iterable[HourPage]]
) -> str:
    problems = []
    for endpoint in endpoints:
        try:
            try:
                for page in read_pages():
                    await runtime.client.call_method(endpoint, MERGE_HOUR, page, timeout_s=_PAGE_TIMEOUT_S)
            except UnavailableError:
                if not (path := _find_local_path(runtime, endpoint)):
                    raise
                _merge_into_file(path, get_partition(endpoint), read_pages())
        except DpsplitError as error:
            problems.append(str(error))
        else:
            return endpoint.name
    raise UnavailableError("; ".join(problems))


def _merge_into_file(path: Path, partition: Partition, pages: Iterable[HourPage]) -> None:
    with database.open_writer(path, partition) as connection:
        writer = CountWriter(connection)
        for page in pages:
            count_copies.check_page(page)
            with database.run_transaction(connection):
                count_copies.merge_hour(connection, writer, page, partition)
    inherit_directory_owner(path)


def _find_local_path(runtime: Runtime, endpoint: Endpoint) -> Path | None:
    directory = runtime.configuration.get_data_directory(Role.FEED, endpoint.name)
    return directory / database.FILE_NAME if endpoint.host == LOOPBACK_HOST else None
