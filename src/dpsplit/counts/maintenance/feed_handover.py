"""Checks, before a list of servers is published, that its feed services have the counts of those that it removes."""

from collections.abc import Sequence
from typing import NamedTuple

from dpsplit.common.errors import ConflictError, InvalidInputError, UnavailableError
from dpsplit.configuration.endpoints import Endpoint, FeedServiceEndpoint, get_partition
from dpsplit.counts.feed.hourly.files import list_shards, parse_name
from dpsplit.protocol.count_messages import READ_COVERAGE, CoverageRequest
from dpsplit.protocol.fleet_statement import ServerAddress
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.partitions import select_outermost
from dpsplit.protocol.sum_messages import LIST_HOURLY_FILES
from dpsplit.transport.runtime import Runtime

_TIMEOUT_S = 20


class _StoredCounts(NamedTuple):
    report_counts: dict[tuple[int, str, int], int]  # of the minutes, by hour, edge and run
    summed_hours: set[tuple[int, int]]  # of the hourly sums: each hour and shard


async def check_feed_handover(runtime: Runtime, published: Sequence[ServerAddress]) -> list[str]:
    """Raise if the configured services would lack counts. Return a note on each removed one that does not answer."""
    services = runtime.configuration.feed_services
    old_services = [server for server in published if server.role is Role.FEED]
    partitions = select_outermost(map(get_partition, services))
    for old_partition in select_outermost(server.partition for server in old_services):
        for partition in partitions:
            if partition != old_partition and partition.contains(old_partition):
                raise InvalidInputError(
                    f'partition = "{partition}" would replace the published "{old_partition}" without its counts; '
                    "partitions can only be split"
                )
    notes = []
    for server in old_services:
        if server.name in (service.name for service in services):
            continue
        try:
            removed_service = FeedServiceEndpoint(name=server.name, host=server.host, port=server.port)
            stored_counts = await _read_stored_counts(runtime, removed_service)
        except (UnavailableError, ValueError):  # an earlier release could publish an invalid host
            notes.append(f"give up any counts that only feed {server.name} has, which does not answer")
            continue
        for partition in filter(server.partition.overlaps, partitions):
            replicas = [service for service in services if get_partition(service) == partition]
            await _require_replica(runtime, replicas, server.name, stored_counts)
    return notes


async def _require_replica(
    runtime: Runtime, replicas: Sequence[FeedServiceEndpoint], removed_name: str, expected: _StoredCounts
) -> None:
    problems = []
    for replica in replicas:
        try:
            stored = await _read_stored_counts(runtime, replica)
        except UnavailableError as error:
            problems.append(str(error))
            continue
        hours = _find_lacking_hours(expected, stored, replica, int(runtime.get_wall_time_s()) // 3600)
        if not hours:
            return
        problems.append(f"{replica.name} lacks reports of {len(hours):,} hours")
    raise ConflictError(
        f"nothing was changed: no service of partition {replicas[0].partition} has all counts of {removed_name} yet "
        f"({'; '.join(problems)}); repeat this once `dpsplit status` passes, and they have copied the hourly sums"
    )


def _find_lacking_hours(
    expected: _StoredCounts, stored: _StoredCounts, replica: FeedServiceEndpoint, current_hour: int
) -> set[int]:
    """A replica derives the hourly sums of the minutes that it keeps, and must have copied the others."""
    min_hour = current_hour - 24 * replica.retention_days
    min_summed_hour = min(min_hour, current_hour - 24 * replica.hourly_retention_days)
    report_counts = {key: count for key, count in expected.report_counts.items() if key[0] > min_hour}
    minute_hours = {hour for hour, _, _ in report_counts}
    shards = list_shards(get_partition(replica))
    return {key[0] for key, count in report_counts.items() if stored.report_counts.get(key, 0) < count} | {
        hour
        for hour, shard in expected.summed_hours - stored.summed_hours
        if shard in shards and hour > min_summed_hour and hour not in minute_hours
    }


async def _read_stored_counts(runtime: Runtime, service: Endpoint) -> _StoredCounts:
    response = await runtime.client.call_method(service, READ_COVERAGE, CoverageRequest(), timeout_s=_TIMEOUT_S)
    listings = await runtime.client.call_method(service, LIST_HOURLY_FILES, Empty(), timeout_s=_TIMEOUT_S)
    return _StoredCounts(
        {(item.hour, item.edge, item.run_id): item.report_count for item in response.items},
        {(hour, key.shard) for item in listings if (key := parse_name(item.name)) for hour in item.report_counts},
    )
