"""Runs a sum over groups on every core, and leaves the service's interpreter free for the edges' reports.

DuckDB's threads sum the files. Meanwhile child processes sum the minutes, unless these are few.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import Any

from dpsplit.common.child_process import compute_in_child
from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.tasks import run_concurrently
from dpsplit.feed import database, group_queries
from dpsplit.feed.group_queries import GroupPage
from dpsplit.feed.hourly import engine
from dpsplit.feed.hourly.files import HourlyDirectory
from dpsplit.feed.hourly.plans import QueryPlan
from dpsplit.feed.hourly.scans import PartialSums
from dpsplit.protocol.sum_messages import SumsRequest, SumsResponse, encode_sums

_MAX_WORKER_COUNT = 16
_WORKER_TIMEOUT_S = 300
_MAX_SCAN_COUNT = 2


class GroupAggregator:
    def __init__(self, data_directory: Path, read_database: Callable[..., Awaitable[Any]]) -> None:
        """`read_database(query, *arguments)` returns `query(connection, *arguments)`, computed in a thread."""
        self._database_path = data_directory / database.FILE_NAME
        self._read_database = read_database
        self._worker_lock = asyncio.Lock()
        self._scan_slots = asyncio.Semaphore(_MAX_SCAN_COUNT)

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
            arguments = self._database_path, request, page.plans, subjects
            try:
                parts.append(await compute_in_child(_sum_minutes, *arguments, timeout_s=_WORKER_TIMEOUT_S))
            except InvalidInputError:
                raise
            except (DpsplitError, OSError) as error:  # another replica may succeed
                raise UnavailableError(f"a process that sums counts has failed: {error!r}") from None

        async def add_minutes() -> None:
            if not page.worker_parts:
                parts.append(await self._read_database(group_queries.sum_minutes, request, page.plans, page.subjects))
                return
            async with self._worker_lock:
                await run_concurrently(*map(add_part, page.worker_parts))

        await run_concurrently(add_files(), add_minutes())
        sums = await asyncio.to_thread(group_queries.add_parts, request, page.subjects, parts)
        return encode_sums(sums, page.next_device_id)


def _sum_minutes(path: Path, request: SumsRequest, plans: list[QueryPlan], subjects: Mapping[str, str]) -> PartialSums:
    try:
        with database.open_reader(path) as connection:
            return group_queries.sum_minutes(connection, request, plans, subjects, is_only_thread=True)
    except InvalidInputError as error:
        if error.__cause__:  # a decoder has failed, so the request is valid
            raise UnavailableError(f"the feed's database is damaged: {error.__cause__}") from None
        raise
