"""Finds the deployment's servers, asks each for its health, and records its outages and restarts."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Callable
from typing import NoReturn

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.counts.feed.catch_up import CatchUp
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol.edge_messages import LIST_EDGES
from dpsplit.protocol.health_messages import GET_HEALTH, HEALTH_CHECK_TIMEOUT_S, LIST_OUTDATED_DEVICES
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.edge_list import merge_edges
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 1
# For the edges that supply their reports, which shows that they run, and likewise for the answering feed services.
_MAX_POLLS_PER_S = 16
_LIST_INTERVAL_S = 2
_LIST_TIMEOUT_S = 1
_OUTDATED_POLL_COUNT = 10  # between reads of a list of outdated cameras whose length is unchanged
# A server that is no longer listed is removed after this many unanswered polls.
_MAX_UNLISTED_FAILURE_COUNT = 3600
# Servers start in any order, so one that has not answered since this service started gets this many polls.
_START_FAILURE_COUNT = 20


async def watch_servers(runtime: Runtime, thread: StateThread, catch_up: CatchUp) -> NoReturn:
    """Also follow the counts of each edge, and of each other feed service."""
    configuration, fleet = runtime.configuration, runtime.fleet
    accountants = ReplicaClient(runtime.client, fleet.primary_accountants)
    roles = [role for role in Role if role is not Role.AGGREGATION_HELPER or configuration.rounds.enabled]
    tasks: dict[tuple[Role, str], tuple[Endpoint, asyncio.Task[None]]] = {}
    listed: dict[tuple[Role, str], Endpoint] = {}

    async def follow_server(endpoint: Endpoint) -> None:
        async with asyncio.TaskGroup() as server_group:
            follower = server_group.create_task(catch_up.follow_server(endpoint))
            await _watch_server(runtime, thread, catch_up, endpoint, lambda: (endpoint.role, endpoint.name) in listed)
            follower.cancel()

    with contextlib.suppress(UnavailableError):  # the statement may name further edges and services
        await fleet.wait_until_current()
    await catch_up.copy_snapshot()
    async with asyncio.TaskGroup() as group:
        while True:
            endpoints = [endpoint for role in roles for endpoint in fleet.get_endpoints(role)]
            with contextlib.suppress(DpsplitError):
                listings = await accountants.call_method(LIST_EDGES, Empty(), timeout_s=_LIST_TIMEOUT_S)
                endpoints += merge_edges(fleet.get_endpoints(Role.EDGE), listings)
            listed = {(endpoint.role, endpoint.name): endpoint for endpoint in endpoints}
            for key, endpoint in listed.items():
                watched_endpoint, task = tasks.get(key, (None, None))
                if task is None or task.done() or watched_endpoint != endpoint:
                    if task:
                        task.cancel()
                    tasks[key] = endpoint, group.create_task(follow_server(endpoint))
            catch_up.expect_servers(listed.values())
            await asyncio.sleep(_LIST_INTERVAL_S)


async def _watch_server(
    runtime: Runtime, thread: StateThread, catch_up: CatchUp, endpoint: Endpoint, is_listed: Callable[[], bool]
) -> None:
    role, name, incidents, table = endpoint.role, endpoint.name, thread.state.incidents, thread.state.table
    failure_count, outdated_ids = -_START_FAILURE_COUNT, set[str]()
    for poll_index in itertools.count():
        record: Callable[[float], None] | None = None
        try:
            health = await runtime.client.call_method(
                endpoint, GET_HEALTH, Empty(), timeout_s=HEALTH_CHECK_TIMEOUT_S + 1
            )
            failure_count, record = 0, functools.partial(incidents.record_answer, role, name, health)
            if health.outdated_device_count != len(outdated_ids) or (
                outdated_ids and poll_index % _OUTDATED_POLL_COUNT == 0
            ):
                listed_ids = set(await runtime.client.call_method(endpoint, LIST_OUTDATED_DEVICES, Empty()))
                new_ids = filter(thread.state.partition.has_device, listed_ids - outdated_ids)
                await thread.run_function(functools.partial(table.mark_outdated, new_ids))
                outdated_ids = listed_ids
        except DpsplitError:
            failure_count += 1
        if role is Role.EDGE:
            (table.unreachable_edges.add if failure_count else table.unreachable_edges.discard)(name)
        is_removed = not is_listed() and failure_count > _MAX_UNLISTED_FAILURE_COUNT
        if failure_count > 0 and (role, name) != (runtime.role, runtime.name):
            record = functools.partial(incidents.remove_server if is_removed else incidents.record_silence, role, name)
        if record:
            thread.defer_operation(record)
        if is_removed:
            return
        await asyncio.sleep(_POLL_INTERVAL_S)
        if role is Role.EDGE and not failure_count:
            for _ in range((len(catch_up.list_edge_names()) - 1) // _MAX_POLLS_PER_S):
                if catch_up.is_edge_on_schedule(name):
                    await asyncio.sleep(_POLL_INTERVAL_S)
        elif role is Role.FEED and not failure_count:
            await asyncio.sleep((len(runtime.fleet.get_endpoints(role)) - 1) // _MAX_POLLS_PER_S * _POLL_INTERVAL_S)
