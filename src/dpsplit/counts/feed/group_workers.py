"""Runs a sum over groups on every core, and leaves the service's interpreter free for the edges' reports.

DuckDB's threads sum the files. Meanwhile child processes sum the minutes, unless these are few.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar

from dpsplit.common.child_process import compute_in_child
from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.tasks import run_concurrently
from dpsplit.counts.feed import database, group_queries, minute_queries
from dpsplit.counts.feed.group_queries import GroupPage
from dpsplit.counts.feed.hourly import engine
from dpsplit.counts.feed.hourly.files import HourlyDirectory
from dpsplit.counts.feed.hourly.scans import PartialSums
from dpsplit.protocol.sum_messages import MinutesRequest, MinutesResponse, SumsRequest, SumsResponse, encode_sums

_MAX_WORKER_COUNT = 16
_WORKER_TIMEOUT_S = 300
_MAX_SCAN_COUNT = 2
_MAX_MINUTE_READER_COUNT = 4
_MAX_THREAD_CAMERA_MINUTE_COUNT = 200_000  # which take less time than a process's start

ResultT = TypeVar("ResultT")


class GroupAggregator:
    def __init__(self, data_directory: Path, read_database: Callable[..., Awaitable[Any]]) -> None:
        """`read_database(query, *arguments)` returns `query(connection, *arguments)`, computed in a thread."""
        self._database_path = data_directory / database.FILE_NAME
        self._read_database = read_database
        self._worker_lock = asyncio.Lock()
        self._scan_slots = asyncio.Semaphore(_MAX_SCAN_COUNT)
        self._minute_slots = asyncio.Semaphore(_MAX_MINUTE_READER_COUNT)

    async def read_minutes(self, request: MinutesRequest) -> MinutesResponse:
        async with self._minute_slots:
            if len(request.device_ids) * request.minute_count <= _MAX_THREAD_CAMERA_MINUTE_COUNT:
                return await self._read_database(minute_queries.read_minutes, request)
            return await self._read_in_child(minute_queries.read_minutes, request)

    async def _read_in_child(self, query: Callable[..., ResultT], *arguments: object) -> ResultT:
        try:
            return await compute_in_child(
                _run_query, self._database_path, query, *arguments, timeout_s=_WORKER_TIMEOUT_S
            )
        except InvalidInputError:
            raise
        except (DpsplitError, OSError) as error:  # another replica may succeed
            raise UnavailableError(f"a process that sums counts has failed: {error!r}") from None

    async def sum_page(
        self, request: SumsRequest, directory: HourlyDirectory, local_partition_count: int
    ) -> SumsResponse:
        """The partitions of one host get each query at the same time, and share its cores."""
        worker_count = max(1, min(_MAX_WORKER_COUNT, len(os.sched_getaffinity(0)) // local_partition_count))
        for _ in range(engine.MAX_READ_ATTEMPT_COUNT):
            try:
                page = await self._read_database(
                    lambda reader: engine.repeat_read(
                        lambda: group_queries.plan_page(reader, request, directory, worker_count)
                    )
                )
                return await self._sum_planned_page(request, page)
            except engine.READ_ERRORS as error:  # the writer has replaced a file of the plan
                cause = str(error)
        raise UnavailableError(f"the hourly sums cannot be read: {cause}")

    async def _sum_planned_page(self, request: SumsRequest, page: GroupPage) -> SumsResponse:
        parts: list[PartialSums] = []

        async def add_files() -> None:
            async with self._scan_slots:
                parts.extend(await asyncio.to_thread(group_queries.sum_files, request, page.plans, page.subjects))

        async def add_part(subjects: dict[str, str]) -> None:
            parts.append(await self._read_in_child(group_queries.sum_minutes, request, page.plans, subjects))

        async def add_minutes() -> None:
            if not page.worker_parts:
                parts.append(await self._read_database(group_queries.sum_minutes, request, page.plans, page.subjects))
                return
            async with self._worker_lock:
                await run_concurrently(*map(add_part, page.worker_parts))

        await run_concurrently(add_files(), add_minutes())
        sums = await asyncio.to_thread(group_queries.add_parts, request, page.subjects, parts)
        return encode_sums(sums, page.next_device_id)


def _run_query(path: Path, query: Callable[..., ResultT], *arguments: object) -> ResultT:
    try:
        with database.open_reader(path) as connection:
            return query(connection, *arguments, is_only_thread=True)
    except InvalidInputError as error:
        if error.__cause__:  # a decoder has failed, so the request is valid
            raise UnavailableError(f"the feed's database is damaged: {error.__cause__}") from None
        raise
