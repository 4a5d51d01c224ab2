"""Checks, before a list of servers is published, that its feed services have the counts of those that it removes."""

from collections.abc import Sequence

from dpsplit.common.errors import ConflictError, InvalidInputError, UnavailableError
from dpsplit.configuration.endpoints import Endpoint, FeedServiceEndpoint, get_partition
from dpsplit.protocol.count_messages import READ_COVERAGE, CoverageRequest
from dpsplit.protocol.fleet_statement import ServerAddress
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import select_outermost
from dpsplit.transport.runtime import Runtime

_TIMEOUT_S = 20

_ReportCounts = dict[tuple[int, str, int], int]  # by hour, edge and run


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
            report_counts = await _read_report_counts(runtime, removed_service)
        except (UnavailableError, ValueError):  # an earlier release could publish an invalid host
            notes.append(f"give up any counts that only feed {server.name} has, which does not answer")
            continue
        for partition in filter(server.partition.overlaps, partitions):
            replicas = [service for service in services if get_partition(service) == partition]
            await _require_replica(runtime, replicas, server.name, report_counts)
    return notes


async def _require_replica(
    runtime: Runtime, replicas: Sequence[FeedServiceEndpoint], removed_name: str, expected_counts: _ReportCounts
) -> None:
    problems = []
    for replica in replicas:
        try:
            counts = await _read_report_counts(runtime, replica)
        except UnavailableError as error:
            problems.append(str(error))
            continue
        min_hour = runtime.get_wall_time_s() // 3600 - 24 * replica.retention_days
        hours = {key[0] for key, count in expected_counts.items() if key[0] > min_hour and counts.get(key, 0) < count}
        if not hours:
            return
        problems.append(f"{replica.name} lacks reports of {len(hours):,} hours")
    raise ConflictError(
        f"nothing was changed: no service of partition {replicas[0].partition} has all counts of {removed_name} yet "
        f"({'; '.join(problems)}); repeat this once `dpsplit status` passes"
    )


async def _read_report_counts(runtime: Runtime, service: Endpoint) -> _ReportCounts:
    response = await runtime.client.call_method(service, READ_COVERAGE, CoverageRequest(), timeout_s=_TIMEOUT_S)
    return {(item.hour, item.edge, item.run_id): item.report_count for item in response.items}
