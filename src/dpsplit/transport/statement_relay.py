"""How the fleet statement travels: from the store to the accountants, on to the other servers, and to the devices."""

import asyncio
import contextlib
import functools
import logging
import random
from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from dpsplit.common.errors import ConflictError, DpsplitError, NotFoundError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.fleet_statement import (
    GET_CHUNKS,
    GET_STATEMENT,
    GET_STATEMENT_NUMBER,
    MAX_CALL_CHUNK_COUNT,
    PUSH_CHUNKS,
    PUSH_STATEMENT,
    REPORT_STATEMENT,
    PushChunksRequest,
    SignedFleetStatement,
    StatementRequest,
    StatementResponse,
)
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.fleet_state import FleetState, merge_endpoints
from dpsplit.transport.rpc_client import generate_backoff_delays, hedge_calls
from dpsplit.transport.runtime import Runtime

_SERVER_POLL_INTERVAL_S = 1.0
_START_POLL_INTERVAL_S, _START_POLL_INTERVAL_S_PER_EDGE = 0.2, 0.02  # a server that is not current polls every edge
_QUERY_TIMEOUT_S = 1.0
_TRANSFER_TIMEOUT_S = 10.0
_PUSH_TIMEOUT_S = 2.0
_HEDGE_DELAY_S = 0.1
_POLLED_EDGE_COUNT = 2  # per interval
_POLLED_SOURCE_COUNT = 3  # per interval, so that polls do not grow with the product of edges and accountants
_EDGE_POLLING_ROLES = (Role.EDGE, Role.COORDINATOR, Role.FEED)
# The role that a server polls. The store reads its own records, and accountants push what a restore has lost.
_SOURCE_ROLES = {Role.ACCOUNTANT: Role.STORE} | dict.fromkeys(
    (*_EDGE_POLLING_ROLES, Role.AGGREGATION_HELPER), Role.ACCOUNTANT
)
# A device polls at all only because the servers that it uses may withhold the number of a new statement.
_DEVICE_POLL_INTERVAL_S = 120.0
_DEVICE_START_DELAY_S = 4.0
_DEVICE_JITTER_S = 1.0
_DEVICE_TIMEOUT_S = 3.0
# Edges grow with the fleet. A device pauses for up to this long per edge before it calls a server other than its own
# edge, so that an overloaded fleet does not add to its load.
_DEVICE_PAUSE_S_PER_EDGE = 0.1

_logger = logging.getLogger(__name__)


async def serve_statement(fleet: FleetState, caller: Identity, request: StatementRequest) -> StatementResponse:
    signed = fleet.head if fleet.statement.number >= request.min_number else None
    if signed and caller.role is Role.DEVICE:
        signed = replace(signed, revoked_devices=b"", groups=b"", revoked_chunks=(), group_chunks=())
    return StatementResponse(fleet.statement.number, fleet.current.is_set(), signed)


async def serve_statement_number(fleet: FleetState, caller: Identity, request: Empty) -> StatementResponse:
    return StatementResponse(fleet.statement.number, fleet.current.is_set(), None)


async def serve_chunks(fleet: FleetState, caller: Identity, digests: list[bytes]) -> list[bytes]:
    chunks = fleet.chunks
    return [bytes(chunks[digest]) for digest in digests if digest in chunks]


async def accept_chunks(fleet: FleetState, caller: Identity, request: PushChunksRequest) -> list[bytes]:
    await fleet.wait_until_current()
    return fleet.add_chunks(request.head, request.chunks)


async def accept_statement(fleet: FleetState, caller: Identity, signed: SignedFleetStatement) -> int:
    """A server that is not current may not know that the signer is revoked, so it accepts nothing."""
    await fleet.wait_until_current()
    await fleet.adopt_statement(signed)
    if signed.decode_body().number == fleet.statement.number and signed.decode_body() != fleet.statement:
        raise ConflictError(f"this server applies another fleet statement with the number {fleet.statement.number}")
    return fleet.statement.number


async def fetch_statement(runtime: Runtime, endpoint: Endpoint, *, timeout_s: float = _QUERY_TIMEOUT_S) -> int:
    """Adopt the server's statement if it is higher, and return its number.

    Raise a DpsplitError unless the server is current, is not revoked, and holds a genuine statement.
    """
    fleet, call_method = runtime.fleet, runtime.client.call_identified_method
    # A large statement needs a longer timeout than a silent server deserves, so the first call asks for none.
    if runtime.role is Role.DEVICE:  # a fleet's polls would otherwise be most of an edge's TLS handshakes
        server, response = await call_method(endpoint, GET_STATEMENT_NUMBER, Empty(), timeout_s=timeout_s)
    else:
        server, response = await call_method(endpoint, GET_STATEMENT, StatementRequest(2**63 - 1), timeout_s=timeout_s)
    if response.number >= fleet.min_new_number:
        request = StatementRequest(fleet.min_new_number)
        server, response = await call_method(endpoint, GET_STATEMENT, request, timeout_s=_TRANSFER_TIMEOUT_S)
        # Only a server that an earlier release enrolled takes that release's unsigned records, from its source role.
        is_source = endpoint.role is _SOURCE_ROLES.get(runtime.role)
        if response.signed and (response.number or runtime.role in _SOURCE_ROLES):
            admits_unsigned = is_source and not runtime.credentials.trust.number
            if runtime.role is not Role.DEVICE:
                await _fetch_chunks(runtime, endpoint, response.signed, admits_unsigned=admits_unsigned)
            await fleet.adopt_statement(response.signed, admits_unsigned=admits_unsigned)
    if not response.is_current or response.number > fleet.statement.number or (server and fleet.is_revoked(server)):
        raise UnavailableError(f"{endpoint.role} {endpoint.name} is revoked, or has no current fleet statement")
    return response.number


async def _fetch_chunks(
    runtime: Runtime, endpoint: Endpoint, head: SignedFleetStatement, *, admits_unsigned: bool
) -> None:
    """Fetch what `head` needs. The last call takes no lock, so a slow server cannot delay a small change."""
    add_chunks = functools.partial(runtime.fleet.add_chunks, head, admits_unsigned=admits_unsigned)
    while missing_digests := add_chunks(()):
        is_last_call = len(missing_digests) <= MAX_CALL_CHUNK_COUNT
        async with contextlib.nullcontext() if is_last_call else runtime.fleet.download_lock:
            if digests := add_chunks(())[:MAX_CALL_CHUNK_COUNT]:
                chunks = await runtime.client.call_method(endpoint, GET_CHUNKS, digests, timeout_s=_TRANSFER_TIMEOUT_S)
                if not set(digests).isdisjoint(add_chunks(chunks)):
                    raise UnavailableError(f"{endpoint.role} {endpoint.name} lacks chunks of its fleet statement")


async def poll_servers(
    runtime: Runtime, endpoints: Iterable[Endpoint], on_error: Callable[[Endpoint, str], None] = lambda *_: None
) -> dict[Endpoint, int]:
    """Take the highest statement of all `endpoints`. Return the numbers of those that can vouch for theirs."""
    numbers = {}

    async def poll_server(endpoint: Endpoint) -> None:
        try:
            numbers[endpoint] = await fetch_statement(runtime, endpoint)
        except DpsplitError as error:
            on_error(endpoint, str(error))

    await asyncio.gather(*map(poll_server, endpoints))
    return numbers


async def refresh_statement(runtime: Runtime) -> None:
    """Before a command's calls: adopt the statement of the first current server that replies, if any does."""
    servers = [item for role in (Role.STORE, Role.ACCOUNTANT) for item in runtime.fleet.get_endpoints(role)]
    servers += _shuffle_endpoints(runtime.fleet.get_endpoints(Role.EDGE))[:_POLLED_EDGE_COUNT]
    await hedge_calls(
        servers, lambda server: fetch_statement(runtime, server), delay_s=_HEDGE_DELAY_S, error_types=(DpsplitError,)
    )


async def prefer_configured_store(runtime: Runtime) -> None:
    """For a command that publishes or restores: use each configured store member that answers, even if it is retired.

    No other command may, because the earlier host of a moved store can still run with outdated data.
    """
    runtime.fleet.set_returned_members(await _list_answering_names(runtime, runtime.configuration.store.members))


async def follow_returned_members(runtime: Runtime) -> None:
    """On an etcd member: call others at their retired, configured addresses, while the published ones are silent.

    Otherwise returning members could never form the quorum that publishes them. A member that has not returned itself
    accepts only one, because the store tolerates one old disk, and this member's file may be outdated.
    """
    while True:
        published = merge_endpoints(runtime.configuration, runtime.fleet.statement, Role.STORE)
        retired = [member for member in runtime.configuration.store.members if member not in published]
        has_returned = any(member.name == runtime.name for member in retired)
        names = await _list_answering_names(runtime, retired if has_returned or len(retired) == 1 else [])
        names -= await _list_answering_names(runtime, [member for member in published if member.name in names])
        runtime.fleet.set_returned_members(names)
        await asyncio.sleep(_SERVER_POLL_INTERVAL_S)


async def _list_answering_names(runtime: Runtime, endpoints: Sequence[Endpoint]) -> set[str]:
    names = set()

    async def call_server(endpoint: Endpoint) -> None:
        with contextlib.suppress(DpsplitError):
            request = StatementRequest(2**63 - 1)
            await runtime.client.call_method(endpoint, GET_STATEMENT, request, timeout_s=_PUSH_TIMEOUT_S)
            names.add(endpoint.name)

    await asyncio.gather(*map(call_server, endpoints))
    return names


async def push_statement(runtime: Runtime, endpoints: Iterable[Endpoint]) -> list[Endpoint]:
    """Send this process's statement to `endpoints`, and return those that have not confirmed it."""
    head, number, pending = runtime.fleet.head, runtime.fleet.statement.number, dict.fromkeys(endpoints)
    chunks = runtime.fleet.chunks
    call_method = functools.partial(runtime.client.call_method, timeout_s=_PUSH_TIMEOUT_S)
    assert head is not None

    async def push_head(endpoint: Endpoint) -> int:
        with contextlib.suppress(NotFoundError):
            return await call_method(endpoint, PUSH_STATEMENT, head)
        missing_digests = await call_method(endpoint, PUSH_CHUNKS, PushChunksRequest(head, []))
        digests = list(chunks.keys() & missing_digests)
        for start in range(0, len(digests), MAX_CALL_CHUNK_COUNT):
            batch = [bytes(chunks[digest]) for digest in digests[start : start + MAX_CALL_CHUNK_COUNT]]
            if not await call_method(endpoint, PUSH_CHUNKS, PushChunksRequest(head, batch)):
                break
        return await call_method(endpoint, PUSH_STATEMENT, head)

    async def push_to_server(endpoint: Endpoint) -> None:
        with contextlib.suppress(DpsplitError):
            if await push_head(endpoint) >= number:
                del pending[endpoint]

    await asyncio.gather(*map(push_to_server, list(pending)))
    return list(pending)


async def synchronize_server(runtime: Runtime, *, edge_count: int | None = None) -> None:
    """Exchange statements with the role that is nearer to the store, and with `edge_count` edges, by default all."""
    fleet = runtime.fleet
    if runtime.role not in _SOURCE_ROLES:
        return
    sources = _shuffle_endpoints(fleet.get_endpoints(_SOURCE_ROLES[runtime.role]))
    if edge_count is not None and not fleet.source_error:
        sources = sources[:_POLLED_SOURCE_COUNT]
    all_edges = fleet.get_endpoints(Role.EDGE) if runtime.role in _EDGE_POLLING_ROLES else ()
    own_key = runtime.role, runtime.name
    edges = [edge for edge in all_edges if (edge.role, edge.name) != own_key]
    errors: dict[Endpoint, str] = {}
    numbers = await poll_servers(runtime, sources + _shuffle_endpoints(edges)[:edge_count], errors.__setitem__)
    fleet.source_error = min(errors.get(source, "") for source in sources)
    if numbers:
        fleet.current.set()
    elif not edges:
        # The sources may have moved. Any server can relay their addresses, but that does not make this one current.
        servers = [item for role in (Role.ACCOUNTANT, *_EDGE_POLLING_ROLES) for item in fleet.get_endpoints(role)]
        others = [item for item in servers if item not in errors and (item.role, item.name) != own_key]
        await poll_servers(runtime, _shuffle_endpoints(others)[:1])
    if lagging_endpoints := [endpoint for endpoint, number in numbers.items() if number < fleet.statement.number]:
        await push_statement(runtime, lagging_endpoints)


async def follow_statement_on_server(runtime: Runtime) -> None:
    """Poll until cancelled. Polls overlap, so that a slow or hostile server does not delay the others' replies."""
    fleet, logged_error = runtime.fleet, runtime.fleet.source_error if runtime.role is Role.STORE else ""
    edges = fleet.get_endpoints(Role.EDGE) if runtime.role in _EDGE_POLLING_ROLES else ()
    async with asyncio.TaskGroup() as task_group:
        while True:
            is_current = fleet.current.is_set()
            if not is_current and fleet.source_error != logged_error:
                logged_error = fleet.source_error
                _logger.info("%s", fleet.describe_wait())
            start_interval_s = _START_POLL_INTERVAL_S + _START_POLL_INTERVAL_S_PER_EDGE * len(edges)
            await asyncio.sleep(_SERVER_POLL_INTERVAL_S if is_current else start_interval_s)
            task_group.create_task(synchronize_server(runtime, edge_count=_POLLED_EDGE_COUNT if is_current else None))


async def follow_statement_on_device(runtime: Runtime, *, get_edge: Callable[[], Endpoint | None]) -> None:
    """Fetch the statement when a server reports a higher number, and at long intervals, until cancelled."""
    fleet, delay_s, is_report_due = runtime.fleet, _DEVICE_START_DELAY_S, False
    pauses_s = generate_backoff_delays(first_delay_s=_DEVICE_START_DELAY_S, max_delay_s=_DEVICE_POLL_INTERVAL_S)
    while True:
        is_outdated = await wait_with_timeout(fleet.outdated.wait(), delay_s * random.uniform(0.5, 1.5))
        # A device that has just received a grant or a session knows the number, and adds no call to a fleet's start.
        if is_outdated or fleet.reported_number is None or delay_s == _DEVICE_POLL_INTERVAL_S:
            if fleet.signed is None:
                await _wait_for_own_edge(runtime, get_edge)
            await asyncio.sleep(random.uniform(0, _DEVICE_JITTER_S))
            min_number = fleet.reported_number or 0
            earlier_statement = fleet.statement
            is_periodic = delay_s == _DEVICE_POLL_INTERVAL_S and not is_outdated
            source = await _fetch_from_any_server(runtime, get_edge(), min_number, is_periodic=is_periodic)
            is_report_due |= fleet.statement.is_stricter(earlier_statement)
            if is_report_due and fleet.signed and (edge := get_edge()):
                with contextlib.suppress(DpsplitError):
                    if edge != source:  # it may be cut off from every other server
                        signed = fleet.signed
                        await runtime.client.call_method(edge, REPORT_STATEMENT, signed, timeout_s=_DEVICE_TIMEOUT_S)
                    is_report_due = False
            if fleet.statement.number < min_number:  # the report may be false, and may be repeated
                await asyncio.sleep(next(pauses_s))
            if fleet.statement.number >= (fleet.reported_number or 0):
                fleet.outdated.clear()
        is_connected = fleet.reported_number is not None
        delay_s = _DEVICE_POLL_INTERVAL_S if is_connected else min(2 * delay_s, _DEVICE_POLL_INTERVAL_S)


async def _wait_for_own_edge(runtime: Runtime, get_edge: Callable[[], Endpoint | None]) -> None:
    """In a large fleet's first boot, the statement and the model then share one TLS connection."""
    for _ in range(int(_DEVICE_PAUSE_S_PER_EDGE * len(runtime.fleet.get_endpoints(Role.EDGE)))):
        if get_edge() is None:
            await asyncio.sleep(1)


async def _fetch_from_any_server(
    runtime: Runtime, own_edge: Endpoint | None, min_number: int, *, is_periodic: bool
) -> Endpoint | None:
    """Return the server that ended the search. Edges precede accountants, because their number grows with the fleet."""
    fleet = runtime.fleet
    edges, accountants = (_shuffle_endpoints(fleet.get_endpoints(role)) for role in (Role.EDGE, Role.ACCOUNTANT))
    others, reply_count = [endpoint for endpoint in (*edges, *accountants) if endpoint != own_edge], 0
    for endpoint in filter(None, [*others, own_edge] if is_periodic else [own_edge, *others]):
        with contextlib.suppress(DpsplitError):
            if endpoint != own_edge and not (is_periodic and endpoint == others[0]):
                await asyncio.sleep(random.uniform(0, _DEVICE_PAUSE_S_PER_EDGE * len(edges)))
            await fetch_statement(runtime, endpoint, timeout_s=_DEVICE_TIMEOUT_S)
            reply_count += 1
            if fleet.statement.number >= min_number or reply_count > _POLLED_EDGE_COUNT:
                return endpoint
    return None


def _shuffle_endpoints(endpoints: Sequence[Endpoint]) -> list[Endpoint]:
    return random.sample(endpoints, len(endpoints))
