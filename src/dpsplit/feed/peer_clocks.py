"""Reads the other feed services' clocks, so that all services take the median of the same ones."""

import asyncio
import contextlib
import time

from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import run_for_each
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.feed.clock import ClockState, FeedClock
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 0.5
_MAX_ROUND_TRIP_S = 1.5  # a later answer, as after a pause of this process, would be taken for a slow clock

READ_CLOCK = Method("read_clock", Empty, ClockState, [Role.FEED])


async def follow_peer_clocks(runtime: Runtime, clock: FeedClock) -> None:
    async def follow_peer(peer: Endpoint) -> None:
        while peer.name != runtime.name:
            with contextlib.suppress(DpsplitError):  # the watch of servers reports a peer's outage
                start_s = time.monotonic()
                state = await runtime.client.call_method(peer, READ_CLOCK, Empty())
                if time.monotonic() < start_s + _MAX_ROUND_TRIP_S:
                    clock.add_peer_vote(peer.name, state, wins_tie=peer.name < runtime.name)
            await asyncio.sleep(_POLL_INTERVAL_S)

    await run_for_each(runtime.fleet.get_endpoints(Role.FEED), follow_peer)
