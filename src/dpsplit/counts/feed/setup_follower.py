"""Passes the store's camera setups on to the alerts, the edges and the queries.

It reads only the setups that have changed, or all if the store's history of changes no longer reaches back far enough.
The service keeps a copy of its partition's setups, and writes one back if a restore returns the store to an older one.
"""

import asyncio
import contextlib
import itertools
import math
import time
from typing import NoReturn

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.counts.feed.action_copies import ActionCopies, read_probe_keys
from dpsplit.counts.feed.camera_setups import (
    CAMERA_PREFIX,
    CameraSetup,
    find_changed_devices,
    read_change_entries,
    record_move,
    restore_entries,
)
from dpsplit.counts.feed.layout_supply import LayoutSupply
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.count_messages import get_shape_names
from dpsplit.store.interface import Entry, Store
from dpsplit.store.records import decode_record

_POLL_INTERVAL_S = 0.5
_READS_PER_S = 20_000  # which limits how often all setups are read
_TRANSACTION_SETUP_COUNT = 1000


class SetupFollower:
    def __init__(self, store: Store, thread: StateThread, service_name: str) -> None:
        self._store, self._thread, self._service_name = store, thread, service_name
        self._lock = asyncio.Lock()
        self._change_entries: dict[str, Entry] | None = None  # None until the first read
        self._change_count = 0
        self._contents: dict[str, bytes] = {}  # by key
        self._setups: dict[str, CameraSetup] = {}  # by device
        self._unsaved_setups: dict[str, CameraSetup] = {}
        self._unshared_moves: dict[str, float] = {}  # `moved_at_s` by device
        self._partition = thread.state.partition
        self._next_scan_s = -math.inf  # monotonic
        self.supply = LayoutSupply(self._partition)
        self.is_current = False
        self.problem = ""  # an error that no retry ends
        self.read_count, self._read_at_s = 0, -math.inf  # the monotonic time at which the last successful read began
        self._copy_time_s: float | None = None  # the wall time of the saved layouts, once they are loaded
        self.is_first_read_done = asyncio.Event()  # also if it has failed
        self.has_changes = asyncio.Event()  # which this service has written since the last read began

    async def run_forever(self) -> None:
        copies = ActionCopies(self._store, self._thread, self._service_name)
        await run_concurrently(self._follow_setups(), copies.run_forever(lambda: self._change_count))

    async def _follow_setups(self) -> NoReturn:
        while True:
            self.has_changes.clear()
            try:
                await self.read_setups(can_defer=True)
                with contextlib.suppress(UnavailableError):  # a full store refuses writes, and its reads are current
                    await self._share_moves()
                self.problem = ""
            except UnavailableError:  # the service's health check tells a cut link from the store's outage
                self.is_current = False
                with contextlib.suppress(DpsplitError):
                    await self._load_saved_layouts()
            except DpsplitError as error:
                self.is_current, self.problem = False, f"the lines and zones reach no edge: {error}"
            self.is_first_read_done.set()
            with contextlib.suppress(UnavailableError):  # a full disk keeps no line from the edges
                while self._unsaved_setups:
                    await self._save_setups()
            await wait_with_timeout(self.has_changes.wait(), _POLL_INTERVAL_S)

    async def read_setups(self, *, can_defer: bool = False) -> dict[str, CameraSetup]:
        """Return the current setups of the partition. With `can_defer`, a read of all may be left to a later call."""
        async with self._lock:
            start_s = time.monotonic()
            change_entries = await read_change_entries(self._store, self._partition)
            device_ids = None
            if self._change_entries is not None and (self.is_current or change_entries):  # an outage may be a restore
                device_ids = find_changed_devices(self._change_entries, change_entries)
            if device_ids is None and can_defer and start_s < self._next_scan_s:
                self.read_count += 1
                return self._setups
            if device_ids is None:
                await self._apply_contents(await self._read_contents())
                self._next_scan_s = time.monotonic() + len(self._setups) * self._partition.count / _READS_PER_S
                self._change_count += 1
            elif any(map(self._partition.has_device, device_ids)):
                await self._apply_contents(await self._read_changed_contents(device_ids))
                self._change_count += 1
            self._change_entries, self.is_current, self._read_at_s = change_entries, True, start_s
            self.read_count += 1
            return self._setups

    def compute_age_s(self, *, is_clock_skewed: bool) -> float:
        """Return an upper bound of the time since the store last had the layouts of `supply`."""
        now_s = self._thread.state.get_time_s()
        if not self.read_count and not is_clock_skewed and self._copy_time_s and self._copy_time_s < now_s:
            return now_s - self._copy_time_s
        return time.monotonic() - self._read_at_s

    async def _load_saved_layouts(self) -> None:
        """Until the first read of the store, this service's copies may be newer than an edge's."""
        connection = self._thread.state.connection

        def read_layouts() -> tuple[dict[str, bytes], float]:
            rows = connection.execute("SELECT key, value FROM store_entries WHERE key GLOB ? || '*'", [CAMERA_PREFIX])
            layouts = {
                key.removeprefix(CAMERA_PREFIX): encode_message(decode_record(key, content, CameraSetup).layout)
                for key, content in rows
            }
            return layouts, connection.execute("SELECT time_s FROM setups_time").fetchone()[0]

        if not self.read_count and self._copy_time_s is None:
            self._copy_time_s = 0
            layouts, time_s = await self._thread.run_function(read_layouts)
            if not self.read_count and not self.supply.is_loaded:  # a request may have read the store meanwhile
                self.supply.update_layouts(layouts)
                self._copy_time_s = time_s

    async def _share_moves(self) -> None:
        """Write moves to the store, so that their alerts outlast this service's disk and the edge's reports."""
        self._unshared_moves |= await self._thread.run_function(self._thread.state.table.take_new_moves)
        for device_id, moved_at_s in list(self._unshared_moves.items()):
            is_stored = moved_at_s <= self._setups.get(device_id, CameraSetup()).moved_at_s
            if is_stored or await record_move(self._store, device_id, moved_at_s, self._partition):
                del self._unshared_moves[device_id]

    async def _read_contents(self) -> dict[str, bytes]:
        state, copies, prefix = self._thread.state, self._contents, CAMERA_PREFIX
        if self._change_entries is None:  # the database also has the log of the changes, which is larger
            probe_keys = await self._thread.run_function(lambda: read_probe_keys(state.connection))
            if not all([await self._store.get_entry(key) for key in probe_keys]):
                prefix = "feed/"
            query = "SELECT key, value FROM store_entries WHERE key GLOB ? || '*'"
            copies = await self._thread.run_function(lambda: dict(state.connection.execute(query, [prefix])))
        has_only_own_copies = all(map(self._is_own_key, copies))
        while True:
            if has_only_own_copies:
                entries = await self._store.scan_partition(CAMERA_PREFIX, self._partition)
            else:
                entries = await self._store.scan_prefix(prefix)
            if not await restore_entries(
                self._store, copies, entries, self._service_name, state.get_time_s(), self._partition
            ):
                return {key: entry.value for key, entry in entries.items() if self._is_own_key(key)}

    async def _read_changed_contents(self, device_ids: set[str]) -> dict[str, bytes]:
        keys = [CAMERA_PREFIX + device_id for device_id in device_ids if self._partition.has_device(device_id)]
        entries = await asyncio.gather(*map(self._store.get_entry, keys))
        return {key: entry.value for key, entry in zip(keys, entries, strict=True) if entry}

    def _is_own_key(self, key: str) -> bool:
        return key.startswith(CAMERA_PREFIX) and self._partition.has_device(key.removeprefix(CAMERA_PREFIX))

    async def _apply_contents(self, contents: dict[str, bytes]) -> None:
        changes = {
            key.removeprefix(CAMERA_PREFIX): decode_record(key, content, CameraSetup)
            for key, content in contents.items()
            if content != self._contents.get(key)
        }
        layouts = {name: encode_message(setup.layout) for name, setup in changes.items()}
        self.supply.update_layouts(layouts)

        def update_table() -> None:
            state = self._thread.state
            for name, setup in changes.items():
                if setup.moved_at_s:
                    state.table.record_move(name, setup.moved_at_s, state.get_time_s())
            state.table.set_acknowledgements({name: setup.acknowledged_at_s for name, setup in changes.items()})

        await self._thread.run_function(update_table)
        self._contents |= contents
        self._setups |= changes
        self._unsaved_setups |= changes

    async def _save_setups(self) -> None:
        setups = dict(itertools.islice(self._unsaved_setups.items(), _TRANSACTION_SETUP_COUNT))
        is_last = len(setups) == len(self._unsaved_setups)
        changed_at_s = max(setup.changed_at_s for setup in self._setups.values()) if is_last else 0

        def write_setups(now_s: float) -> None:
            state = self._thread.state
            state.counts.set_current_layouts({name: get_shape_names(setup.layout) for name, setup in setups.items()})
            rows = [(CAMERA_PREFIX + name, encode_message(setup)) for name, setup in setups.items()]
            state.connection.executemany("REPLACE INTO store_entries VALUES (?, ?)", rows)
            if is_last:
                state.connection.execute("UPDATE setups_time SET time_s = ?", [changed_at_s])

        await self._thread.run_transaction(write_setups)
        for name, setup in setups.items():
            if self._unsaved_setups[name] is setup:
                del self._unsaved_setups[name]
