"""A feed service's copy of the labels. Monitors read it, also while the store is down."""

import asyncio
import contextlib
import itertools
import zlib
from collections.abc import Awaitable, Callable
from pathlib import Path

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.files import write_file_atomically
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.labels import PARKED_KEY, LabelSnapshot, decompress_labels
from dpsplit.protocol.parking import ParkingSchedule, parse_schedule
from dpsplit.store.interface import Store
from dpsplit.store.label_records import EMPTY_SNAPSHOT, read_label_snapshot
from dpsplit.store.records import decode_record, encode_record

_FILE_NAME = "labels.msgpack"
_POLL_INTERVAL_S = 10
_STORE_TIMEOUT_S = 10


class LabelCopy:
    def __init__(self, store: Store, directory: Path) -> None:
        self._store = store
        self._path = directory / _FILE_NAME
        self._lock = asyncio.Lock()
        self._snapshot: LabelSnapshot | None = None
        with contextlib.suppress(OSError, DpsplitError):  # the store replaces a missing or damaged file
            self._snapshot = decode_record(_FILE_NAME, self._path.read_bytes(), LabelSnapshot)

    async def run_forever(self, set_schedules: Callable[[dict[str, ParkingSchedule]], Awaitable[None]]) -> None:
        """`set_schedules` gets every camera's label `parked`: from the saved copy, and then after each change."""
        applied_snapshot = None
        schedules: dict[bytes, dict[str, ParkingSchedule]] = {}  # by the content of a bucket

        def read_schedules(contents: list[bytes]) -> dict[bytes, dict[str, ParkingSchedule]]:
            return {item: schedules[item] if item in schedules else _read_schedules(item) for item in contents}

        for interval_s in itertools.chain([0], itertools.repeat(_POLL_INTERVAL_S)):
            if self._snapshot and self._snapshot is not applied_snapshot:
                applied_snapshot = self._snapshot
                schedules = await asyncio.to_thread(read_schedules, applied_snapshot.contents or [])
                await set_schedules({name: item for part in schedules.values() for name, item in part.items()})
            await asyncio.sleep(interval_s)
            with contextlib.suppress(DpsplitError):
                await self._update_snapshot()

    async def read_labels(self, caller: Identity, known_version: bytes) -> LabelSnapshot:
        """Return the store's current labels or, if it does not answer, the last that it returned."""
        with contextlib.suppress(UnavailableError):
            await wait_with_timeout(self._update_snapshot(), _STORE_TIMEOUT_S)
        if self._snapshot is None:
            raise UnavailableError("the store does not answer, and this feed service has no copy of the labels")
        return LabelSnapshot(known_version, None) if known_version == self._snapshot.version else self._snapshot

    async def _update_snapshot(self) -> None:
        async with self._lock:
            snapshot = await read_label_snapshot(self._store, self._snapshot or EMPTY_SNAPSHOT)
            if snapshot != self._snapshot:
                self._snapshot = snapshot
                with contextlib.suppress(OSError):  # the database's writes report a full disk
                    await asyncio.to_thread(write_file_atomically, self._path, encode_record(snapshot))


def _read_schedules(content: bytes) -> dict[str, ParkingSchedule]:
    """A camera whose schedule cannot be read here, as in a time zone that this host lacks, keeps its alerts."""
    schedules = {}
    with contextlib.suppress(DpsplitError, zlib.error):
        for device_id, labels in decompress_labels(content).items():
            with contextlib.suppress(DpsplitError):
                if PARKED_KEY in labels:
                    schedules[device_id] = parse_schedule(labels[PARKED_KEY])
    return schedules
