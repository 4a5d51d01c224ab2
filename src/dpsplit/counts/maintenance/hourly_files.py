"""Fetches the files of hourly sums for a backup or a planner, and merges them back.

A stopped feed service of this machine is reached by its directory.
"""

import contextlib
import functools
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import write_file_atomically
from dpsplit.configuration.endpoints import LOOPBACK_HOST, Endpoint, get_partition
from dpsplit.counts.clients.feed_client import group_services
from dpsplit.counts.feed.hourly import files, transfers
from dpsplit.counts.feed.hourly.files import FileKey, HourlyDirectory
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.sum_messages import (
    LIST_HOURLY_FILES,
    MERGE_HOURLY_FILE,
    READ_HOURLY_FILE,
    HourlyContent,
    HourlyListing,
)
from dpsplit.transport.runtime import Runtime

_CALL_TIMEOUT_S = 60


class _Source(NamedTuple):
    listing: HourlyListing
    read_file: Callable[[str], Awaitable[HourlyContent]]


async def read_hourly_files(runtime: Runtime, is_needed: Callable[[str], bool]) -> AsyncIterator[HourlyContent]:
    """Yield each day's and shard's most complete file, if `is_needed` accepts its name.

    Raise UnavailableError if no replica of a partition supplies its list, or a listed file.
    """
    for endpoints in group_services(runtime).values():
        for sources in (await _list_sources(runtime, endpoints)).values():
            sources.sort(key=lambda item: (-len(item.listing.report_counts), -sum(item.listing.report_counts.values())))
            if is_needed(sources[0].listing.name):
                yield await _read_any_source(sources)


async def _list_sources(runtime: Runtime, endpoints: list[Endpoint]) -> dict[FileKey | None, list[_Source]]:
    sources: dict[FileKey | None, list[_Source]] = {}
    problems = []
    for endpoint in endpoints:
        call_service = functools.partial(runtime.client.call_method, endpoint, timeout_s=_CALL_TIMEOUT_S)
        read_file: Callable[[str], Awaitable[HourlyContent]] = functools.partial(call_service, READ_HOURLY_FILE)
        try:
            listings = await runtime.client.call_method(endpoint, LIST_HOURLY_FILES, Empty(), timeout_s=_CALL_TIMEOUT_S)
        except UnavailableError as error:
            directory = _find_local_directory(runtime, endpoint) if runtime.role is Role.OPERATOR else None
            if directory is None:
                problems.append(str(error))
                continue
            listings = transfers.list_contents(directory)
            read_file = functools.partial(_read_local_file, directory)
        for listing in listings:
            sources.setdefault(files.parse_name(listing.name), []).append(_Source(listing, read_file))
    if len(problems) == len(endpoints):
        raise UnavailableError("; ".join(problems))
    return sources


async def _read_local_file(directory: HourlyDirectory, name: str) -> HourlyContent:
    return transfers.read_content(directory, name)


async def _read_any_source(sources: list[_Source]) -> HourlyContent:
    for source in sources[:-1]:
        with contextlib.suppress(UnavailableError):
            return await source.read_file(source.listing.name)
    return await sources[-1].read_file(sources[-1].listing.name)


async def export_hourly_files(runtime: Runtime, directory: Path) -> list[Path]:
    """Make `directory` hold the current files, and return those that were new. An intact file is not fetched again.

    A file that a new one replaces is deleted. One whose day has expired on the services stays.
    """
    directory.mkdir(parents=True, exist_ok=True)
    current_names = set()
    written_paths = []

    def is_needed(name: str) -> bool:
        key = files.parse_name(name)
        if (
            key
            and (directory / name).is_file()
            and name == files.build_name(key, files.compute_checksum(directory / name))
        ):
            current_names.add(name)
        return name not in current_names

    async for item in read_hourly_files(runtime, is_needed):
        files.check_content(item.name, item.content)
        write_file_atomically(directory / item.name, item.content)
        current_names.add(item.name)
        written_paths.append(directory / item.name)
    current_keys = set(map(files.parse_name, current_names))
    for path in directory.iterdir():
        if path.name not in current_names and files.parse_name(path.name) in current_keys:
            path.unlink()
    return written_paths


async def merge_hourly_files(runtime: Runtime, items: Iterable[HourlyContent]) -> None:
    """Give each file to one replica of every partition that has cameras of it. Its peers copy it from there."""
    groups = group_services(runtime)
    for item in items:
        key, metadata = files.check_content(item.name, item.content)
        for partition, endpoints in groups.items():
            if partition.overlaps(metadata.partition) and key.shard in files.list_shards(partition):
                await _merge_into_replica(runtime, endpoints, item)


async def _merge_into_replica(runtime: Runtime, endpoints: list[Endpoint], item: HourlyContent) -> None:
    """A replica that fails moves to the end of `endpoints`, so that it delays only one file."""
    problems = []
    for endpoint in list(endpoints):
        try:
            await runtime.client.call_method(endpoint, MERGE_HOURLY_FILE, item, timeout_s=_CALL_TIMEOUT_S)
            return
        except UnavailableError as error:
            if directory := _find_local_directory(runtime, endpoint):
                transfers.receive_content(directory, item)
                return
            problems.append(str(error))
            endpoints.append(endpoints.pop(0))
    raise UnavailableError("; ".join(problems))


def _find_local_directory(runtime: Runtime, endpoint: Endpoint) -> HourlyDirectory | None:
    path = runtime.configuration.get_data_directory(Role.FEED, endpoint.name) / files.DIRECTORY_NAME
    return HourlyDirectory(path, get_partition(endpoint)) if endpoint.host == LOOPBACK_HOST else None
