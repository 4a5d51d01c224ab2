"""Which coordinator runs the rounds. No guarantee depends on the answer: two leaders only repeat each other's work."""

import asyncio
import contextlib
import time

from dpsplit.common.errors import FencedError, UnavailableError
from dpsplit.protocol.codec import encode_message
from dpsplit.rounds.coordinator.reachability import Reachability
from dpsplit.store.interface import ABSENT_REVISION, Store, Transaction
from dpsplit.store.records import read_record

LEADER_KEY = "rounds/leader"
_PENALTY_KEY = "rounds/penalty"
HEARTBEAT_INTERVAL_S = 0.5
LEADER_TIMEOUT_S = 3.0


class Election:
    """The leader rewrites one key. A standby takes over when it has seen no write for the timeout, on its own clock.

    It also takes over from a leader that reaches fewer of the servers which a round needs.
    """

    def __init__(self, store: Store, name: str, reachability: Reachability) -> None:
        self._reachability = reachability
        self._store = store
        self._value = name.encode()

    async def acquire_leadership(self) -> None:
        seen_revision, seen_at_s = ABSENT_REVISION, 0.0
        while True:
            try:
                entry = await self._store.get_entry(LEADER_KEY)
                if entry and entry.revision != seen_revision:
                    seen_revision, seen_at_s = entry.revision, time.monotonic()
                can_lead = not entry or entry.value == self._value or time.monotonic() - seen_at_s > LEADER_TIMEOUT_S
                leader_penalty, _ = await read_record(self._store, _PENALTY_KEY, int)
                can_lead |= self._reachability.is_better(leader_penalty or 0)
                if can_lead and await self._write_heartbeat(seen_revision):
                    return
            except UnavailableError:
                seen_revision = ABSENT_REVISION  # the leader could not write either, so its timeout starts again
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def hold_leadership(self) -> None:
        """Raise FencedError when another coordinator has taken over."""
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                entry = await self._store.get_entry(LEADER_KEY)
                if entry is None or entry.value != self._value:
                    raise FencedError("another coordinator has taken over the rounds")
                await self._write_heartbeat(entry.revision)

    async def _write_heartbeat(self, revision: int) -> bool:
        penalty = encode_message(self._reachability.get_lasting_penalty())
        transaction = Transaction({LEADER_KEY: revision}, {LEADER_KEY: self._value, _PENALTY_KEY: penalty})
        return await self._store.commit_transaction(transaction) is not None
