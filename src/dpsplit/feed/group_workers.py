"""Runs a large sum over groups in child processes, which use every core and leave the service's interpreter free."""

import os
from collections.abc import Mapping
from pathlib import Path

from dpsplit.common.child_process import compute_in_child
from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.tasks import run_concurrently
from dpsplit.feed import database
from dpsplit.feed.group_queries import sum_groups
from dpsplit.feed.hourly import engine, files
from dpsplit.feed.hourly.files import HourlyDirectory
from dpsplit.protocol.count_sums import GroupSums
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import SumsRequest

_WORKER_TIMEOUT_S = 300


def count_workers(local_partition_count: int) -> int:
    """The partitions of one host get each query at the same time, and share its cores."""
    return max(1, min(files.SHARD_COUNT, len(os.sched_getaffinity(0)) // local_partition_count))


async def sum_in_workers(
    data_directory: Path, partition: Partition, request: SumsRequest, parts: list[dict[str, str]]
) -> list[GroupSums]:
    """Return the sums of each of `parts`. A cancellation ends the processes."""
    results = []

    async def sum_part(subjects: dict[str, str]) -> None:
        arguments = data_directory, partition, request, subjects
        results.append(await compute_in_child(_sum_part, *arguments, timeout_s=_WORKER_TIMEOUT_S))

    try:
        await run_concurrently(*map(sum_part, parts))
    except InvalidInputError:
        raise
    except (DpsplitError, OSError) as error:  # another replica may succeed
        raise UnavailableError(f"a process that sums counts has failed: {error or 'timeout'}") from None
    return results


def _sum_part(
    data_directory: Path, partition: Partition, request: SumsRequest, subjects: Mapping[str, str]
) -> GroupSums:
    engine.limit_threads(1)
    directory = HourlyDirectory(data_directory / files.DIRECTORY_NAME, partition)
    try:
        with database.open_reader(data_directory / database.FILE_NAME) as connection:
            return engine.repeat_read(lambda: sum_groups(connection, request, directory, subjects))
    except InvalidInputError as error:
        if error.__cause__:  # a decoder has failed, so the request is valid
            raise UnavailableError(f"the feed's database is damaged: {error.__cause__}") from None
        raise
