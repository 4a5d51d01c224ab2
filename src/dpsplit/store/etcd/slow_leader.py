"""Hands the leadership to a member with a faster disk and link. Every commit waits for both of the leader's."""

import asyncio
import collections
import contextlib
import logging
import os
import statistics
import time
from pathlib import Path

from aetcd import rpc

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import Empty
from dpsplit.store.etcd.member import LocalMember
from dpsplit.store.etcd.messages import PING_MEMBER, collect_statuses, get_member_endpoints
from dpsplit.transport.runtime import Runtime

_PROBE_INTERVAL_S = 0.5
_PROBE_COUNT = 5
_MAX_DELAY_S = 0.1
_PING_TIMEOUT_S = 5.0
_MIN_SPEEDUP = 4

_logger = logging.getLogger(__name__)


async def watch_disk_latency(runtime: Runtime, member: LocalMember) -> None:
    durations_s: collections.deque[float] = collections.deque(maxlen=_PROBE_COUNT)
    while True:
        await asyncio.sleep(_PROBE_INTERVAL_S)
        with contextlib.suppress(DpsplitError, OSError):  # etcd itself exits on a disk error
            member.get_serving_process()
            durations_s.append(await asyncio.to_thread(_measure_sync_duration_s, runtime.data_directory / "probe"))
            member.sync_duration_s = statistics.median(durations_s)
            delay_s = member.sync_duration_s + member.round_trip_s
            if len(durations_s) == _PROBE_COUNT and delay_s > _MAX_DELAY_S:
                await _transfer_leadership(runtime, member, delay_s)


async def watch_link_latency(runtime: Runtime, member: LocalMember) -> None:
    """A commit needs one other member. The least of several round trips excludes handshakes and busy moments."""

    async def measure_round_trip_s(endpoint: Endpoint) -> float | None:
        started_at_s = time.monotonic()
        try:
            await runtime.client.call_method(endpoint, PING_MEMBER, Empty(), timeout_s=_PING_TIMEOUT_S)
        except DpsplitError:  # it is down
            return None
        return time.monotonic() - started_at_s

    durations_s = collections.deque([0.0], maxlen=_PROBE_COUNT)
    while True:
        await asyncio.sleep(_PROBE_INTERVAL_S)
        others = [endpoint for endpoint in get_member_endpoints(runtime) if endpoint.name != runtime.name]
        durations_s.append(min(filter(None, await asyncio.gather(*map(measure_round_trip_s, others))), default=0))
        member.round_trip_s = min(durations_s)


async def answer_ping(caller: Identity, request: Empty) -> Empty:
    return request


def _measure_sync_duration_s(path: Path) -> float:
    started_at_s = time.monotonic()
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600), "wb", buffering=0) as file:
        file.write(b"\0")
        os.fdatasync(file.fileno())
    return time.monotonic() - started_at_s


async def _transfer_leadership(runtime: Runtime, member: LocalMember, own_duration_s: float) -> None:
    process = member.get_serving_process()
    own_status = await process.send_request(rpc.StatusRequest())
    if own_status.leader != own_status.header.member_id:
        return
    voter_ids = {item.peer_url: item.member_id for item in await process.list_members() if not item.is_learner}
    candidates = [
        (status.sync_duration_s + status.round_trip_s, endpoint.name, voter_ids[status.peer_url])
        for endpoint, status in (await collect_statuses(runtime, get_member_endpoints(runtime))).items()
        if status.is_voter and status.sync_duration_s is not None and status.peer_url in voter_ids
    ]
    if candidates and _MIN_SPEEDUP * min(candidates)[0] < own_duration_s:
        _, name, member_id = min(candidates)
        _logger.warning(
            "fsync and a round trip take %.2f s on this member, so %s becomes the leader", own_duration_s, name
        )
        await process.send_request(rpc.MoveLeaderRequest(targetID=member_id))
