"""Keeps a copy of the log entries of changed lines and zones, and writes back those that a restore has lost."""

import asyncio
import contextlib
import sqlite3
import time
from collections.abc import Callable
from typing import NoReturn

from dpsplit.common.errors import DpsplitError
from dpsplit.counts.feed.camera_setups import ACTION_PREFIX, LAYOUT_ACTION, build_time_key, restore_entries
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.partitions import Partition
from dpsplit.store.interface import Store
from dpsplit.store.records import decode_record

_POLL_INTERVAL_S = 1.0
_PAUSE_FACTOR = 9  # after each page; a start reads the whole log, and an import its last minutes again and again
# An entry's key has the time at which its request began, on any service. The next start copies an entry that is later.
_MAX_COMMIT_DELAY_S = 300


def read_probe_keys(connection: sqlite3.Connection) -> set[str]:
    """Return the highest and the newest saved key, which differ after a step back. A restore loses one, or no entry."""
    query = "SELECT key FROM store_entries WHERE key GLOB ? || '*' ORDER BY {} DESC LIMIT 1"
    return {key for order in ("key", "rowid") for (key,) in connection.execute(query.format(order), [ACTION_PREFIX])}


class ActionCopies:
    def __init__(self, store: Store, thread: StateThread, service_name: str) -> None:
        self._store, self._thread, self._service_name = store, thread, service_name
        self._after_key = ""
        self._probe_keys: set[str] = set()

    async def run_forever(self, get_change_count: Callable[[], int]) -> NoReturn:
        """`get_change_count` rises after each change of the store's setups, which a restore is too."""
        copied_count = 0
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if (change_count := get_change_count()) != copied_count:
                with contextlib.suppress(DpsplitError):  # the store or this disk has failed, which others report
                    await self._restore_lost_actions()
                    await self._save_new_actions()
                    copied_count = change_count

    async def _restore_lost_actions(self) -> None:
        """At the service's start, the first read of the setups does this."""
        if not all([await self._store.get_entry(key) for key in self._probe_keys]):
            state, query = self._thread.state, "SELECT key, value FROM store_entries WHERE key GLOB ? || '*'"
            copies = await self._thread.run_function(lambda: dict(state.connection.execute(query, [ACTION_PREFIX])))
            has_written = True
            while has_written:  # a write fails if it meets another change
                entries = await self._store.scan_prefix(ACTION_PREFIX)
                has_written = await restore_entries(
                    self._store, copies, entries, self._service_name, state.get_time_s(), state.partition
                )

    async def _save_new_actions(self) -> None:
        start_key, is_last = build_time_key(max(0, self._thread.state.get_time_s() - _MAX_COMMIT_DELAY_S)), False
        self._after_key = min(self._after_key, start_key)  # the clock may have stepped back
        while not is_last:
            page_start_s = time.monotonic()
            entries, is_last = await self._store.read_page(ACTION_PREFIX, self._after_key)
            partition = self._thread.state.partition
            rows = [(key, item.value) for key, item in entries.items() if _is_layout_action(key, item.value, partition)]
            if rows:
                await self._save_rows(sorted(rows, key=lambda row: entries[row[0]].revision))
            self._after_key = next(reversed(entries), self._after_key)
            pause_factor = _PAUSE_FACTOR * max(1, partition.count // 4)  # every service reads every entry
            await asyncio.sleep(pause_factor * (time.monotonic() - page_start_s) * (not is_last))
        self._after_key = start_key

    async def _save_rows(self, rows: list[tuple[str, bytes]]) -> None:
        def save_rows(_: float) -> set[str]:
            connection = self._thread.state.connection
            connection.executemany("INSERT OR IGNORE INTO store_entries VALUES (?, ?)", rows)
            return read_probe_keys(connection)

        self._probe_keys = await self._thread.run_transaction(save_rows)


def _is_layout_action(key: str, content: bytes, partition: Partition) -> bool:
    with contextlib.suppress(DpsplitError):  # a damaged entry must not return with a restore
        action = decode_record(key, content, OperatorAction)
        return action.action == LAYOUT_ACTION and any(map(partition.has_device, action.changes or [""]))
    return False
