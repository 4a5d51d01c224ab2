"""Derives, copies, verifies, expires and serves a feed service's files of hourly sums."""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn, cast

from dpsplit.common.child_process import compute_in_child
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint, FeedServiceEndpoint, get_partition
from dpsplit.counts.feed import database
from dpsplit.counts.feed.hourly import files
from dpsplit.counts.feed.hourly.engine import repeat_read
from dpsplit.counts.feed.hourly.files import FileKey, HourlyDirectory, HourlyFile
from dpsplit.counts.feed.hourly.transfers import list_contents, read_content, receive_content
from dpsplit.counts.feed.hourly.writer import write_files
from dpsplit.counts.feed.state import FeedState
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import LIST_HOURLY_FILES, READ_HOURLY_FILE, HourlyContent, HourlyListing
from dpsplit.transport.runtime import Runtime

_PASS_INTERVAL_S = 5  # each pass also verifies one file
_CLOSING_DELAY_S = 300  # after which an hour is derived
_WRITER_FILE_COUNT = 16  # per child process
_WRITER_TIMEOUT_S = 4 * 3600
_PEER_INTERVAL_S = 600
_TRANSFER_TIMEOUT_S = 300
_MAX_FAILED_PASS_COUNT = 3  # after which the service is unhealthy

_logger = logging.getLogger(__name__)


class HourlyMaintenance:
    def __init__(self, runtime: Runtime, state: FeedState) -> None:
        self._runtime = runtime
        self._state = state
        self._unverified_files: Iterator[HourlyFile] = iter(())
        self._has_work = asyncio.Event()
        self._copied_at_s: dict[str, float] = {}  # by peer, since the start or the last damage
        self._lost_keys: dict[Path, FileKey] = {}  # by damaged file: those that no pass has replaced
        self._has_incoming_files = False
        self.problem = ""

    @functools.cached_property
    def directory(self) -> HourlyDirectory:
        return HourlyDirectory(self._runtime.data_directory / files.DIRECTORY_NAME, self._partition)

    @functools.cached_property
    def _incoming(self) -> HourlyDirectory:
        return HourlyDirectory(self.directory.path / files.INCOMING_DIRECTORY_NAME, self._partition)

    @functools.cached_property
    def _endpoint(self) -> FeedServiceEndpoint:
        return cast(FeedServiceEndpoint, self._runtime.endpoint)

    @functools.cached_property
    def _partition(self) -> Partition:
        return get_partition(self._endpoint)

    async def run_forever(self) -> None:
        await run_concurrently(self._maintain_files(), self._follow_peers())

    def may_lack_hours(self, start_minute: int) -> bool:
        """Return whether a peer may have hours from `start_minute` on that are neither in a file nor stored here."""
        if self._has_incoming_files or self.directory.has_damaged_files:
            return True
        has_asked_peers = all(peer.name in self._copied_at_s for peer in self._list_peers())
        return start_minute < 60 * self._get_min_stored_hour() and not has_asked_peers

    async def list_files(self, caller: Identity, request: Empty) -> list[HourlyListing]:
        return await asyncio.to_thread(repeat_read, lambda: list_contents(self.directory))

    async def read_file(self, caller: Identity, name: str) -> HourlyContent:
        return await asyncio.to_thread(repeat_read, lambda: read_content(self.directory, name))

    async def merge_file(self, caller: Identity, item: HourlyContent) -> Empty:
        try:
            await asyncio.to_thread(receive_content, self.directory, item)
        except OSError as error:
            raise UnavailableError(f"cannot write to {self._incoming.path}: {error}") from error
        self._has_incoming_files = True
        self._has_work.set()
        return Empty()

    def _get_min_stored_hour(self) -> int:
        """A new database expires nothing at first, but its peers' minutes have expired all the same."""
        return int(self._state.get_time_s()) // 3600 - 24 * self._endpoint.retention_days

    def _get_min_day(self) -> int:
        retention_days = max(self._endpoint.hourly_retention_days, self._endpoint.retention_days)
        return int(self._state.get_trusted_time_s()) // 86400 - retention_days

    async def _maintain_files(self) -> NoReturn:
        failed_pass_count = 0
        while True:
            start_s = time.monotonic()
            self._has_work.clear()
            try:
                await self._run_pass()
                failed_pass_count = 0
                self.problem = self._describe_lost_files()
            except (DpsplitError, OSError) as error:
                failed_pass_count += 1
                if failed_pass_count == _MAX_FAILED_PASS_COUNT:
                    self.problem = f"the hourly sums are not written: {error}"
                    _logger.error("%s", self.problem)
            # Late reports that keep arriving take at most half of a core.
            await wait_with_timeout(self._has_work.wait(), max(_PASS_INTERVAL_S, time.monotonic() - start_s))

    async def _run_pass(self) -> None:
        """Newer days come first. An hour that closes meanwhile precedes the rest of a backlog."""
        await asyncio.to_thread(self._verify_next_file)
        written_keys: set[tuple[int, FileKey]] = set()
        errors: list[DpsplitError] = []
        while True:
            hours = range(self._state.get_min_hour(), int(self._state.get_time_s() - _CLOSING_DELAY_S) // 3600)
            keys = await asyncio.to_thread(self._list_outdated_keys, hours)
            keys = [key for key in keys if (min(hours.stop, key.hours.stop), key) not in written_keys]
            if not keys:
                break
            keys = keys[:_WRITER_FILE_COUNT]
            arguments = self._runtime.data_directory, self._partition, keys, hours
            try:
                await compute_in_child(write_files, *arguments, timeout_s=_WRITER_TIMEOUT_S)
            except DpsplitError as error:
                errors.append(error)
            written_keys.update((min(hours.stop, key.hours.stop), key) for key in keys)
        await asyncio.to_thread(self._delete_obsolete_files)
        if errors:
            raise errors[0]

    def _list_outdated_keys(self, hours: range) -> list[FileKey]:
        with database.open_reader(self._runtime.data_directory / database.FILE_NAME) as connection:
            stored_versions = files.read_stored_versions(connection, hours)
        all_files = self.directory.list_files()
        keys = {file.key for file in self._incoming.list_files()}
        self._has_incoming_files = bool(keys)
        keys.update(first.key for first, second in itertools.pairwise(all_files) if first.key == second.key)
        latest_files = {file.key: file for file in all_files}
        for day, items in itertools.groupby(sorted(stored_versions), lambda hour: hour // 24):
            day_hours = list(items)
            for key in (FileKey(day, shard) for shard in files.list_shards(self._partition)):
                versions = latest_files[key].metadata.get_versions(self._partition) if key in latest_files else {}
                if not all(hour in versions and versions[hour].includes(stored_versions[hour]) for hour in day_hours):
                    keys.add(key)
        return sorted(keys, reverse=True)

    def _verify_next_file(self) -> None:
        """Damage must be found while the minutes or a peer's file still exist, also if no query reads the file."""
        file = next(self._unverified_files, None)
        if file is None:
            self._unverified_files = iter(self.directory.list_files())
        else:
            with contextlib.suppress(FileNotFoundError):
                self.directory.verify_file(file)

    def _delete_obsolete_files(self) -> None:
        """A damaged file stays for as long as no file has replaced it."""
        min_day = self._get_min_day()
        latest_files = self.directory.find_files()
        for key, file in latest_files.items():
            if key.day < min_day:
                file.path.unlink()
        damaged_files = self.directory.list_damaged_files()
        if not damaged_files.keys() <= self._lost_keys.keys():
            self._copied_at_s.clear()
        self._lost_keys = {
            path: key for path, key in damaged_files.items() if key.day >= min_day and key not in latest_files
        }
        for path in (damaged_files.keys() - self._lost_keys.keys()) | self._incoming.list_damaged_files().keys():
            path.unlink()

    def _describe_lost_files(self) -> str:
        if not self._lost_keys:
            return ""
        return (
            f"{min(self._lost_keys)} is damaged, and its minutes have expired, so its time is missing; unless a peer "
            "supplies it, run `dpsplit feed restore FILE`, or delete it"
        )

    def _list_peers(self) -> list[Endpoint]:
        services = self._runtime.fleet.get_endpoints(Role.FEED)
        return [
            item
            for item in services
            if item.name != self._runtime.name and get_partition(item).overlaps(self._partition)
        ]

    async def _follow_peers(self) -> NoReturn:
        while True:
            for peer in self._list_peers():
                if time.monotonic() > self._copied_at_s.get(peer.name, -math.inf) + _PEER_INTERVAL_S:
                    with contextlib.suppress(DpsplitError, OSError):
                        await self._copy_files(peer)
                        self._copied_at_s[peer.name] = time.monotonic()
            await asyncio.sleep(_PASS_INTERVAL_S)

    async def _copy_files(self, peer: Endpoint) -> None:
        """Fetch each file that has an hour with more reports than any file here, newest first."""
        call_peer = self._runtime.client.call_method
        listings = await call_peer(peer, LIST_HOURLY_FILES, Empty(), timeout_s=_TRANSFER_TIMEOUT_S)
        for name in await asyncio.to_thread(self._select_lacking_files, listings):
            item = await call_peer(peer, READ_HOURLY_FILE, name, timeout_s=_TRANSFER_TIMEOUT_S)
            await asyncio.to_thread(receive_content, self.directory, item)
            self._has_incoming_files = True
            self._has_work.set()

    def _select_lacking_files(self, listings: list[HourlyListing]) -> list[str]:
        own_files = self.directory.find_files()
        names = []
        for listing in listings:
            key = files.parse_name(listing.name)
            if (
                key
                and key.day >= self._get_min_day()
                and files.has_all_cameras(listing.partition, self._partition, key.shard)
            ):
                versions = own_files[key].metadata.get_versions(self._partition) if key in own_files else {}
                is_comparable = listing.partition == self._partition
                if any(
                    hour not in versions or (is_comparable and report_count > versions[hour].report_count)
                    for hour, report_count in listing.report_counts.items()
                ):
                    names.append(listing.name)
        return sorted(names, reverse=True)
