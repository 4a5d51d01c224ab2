"""Fixed-size records of the frame path, written through a shared memory mapping.

A store to the mapping belongs to the kernel's page cache at once, so it survives SIGKILL without a system call. `kind`
is a record's last byte and is stored last: a torn record, like the unused rest of the file, has kind 0.
"""

import enum
import mmap
import os
import struct
from collections.abc import Callable
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from dpsplit.simulation.full_disk import write_history

Records = NDArray[np.void]


class RecordKind(enum.IntEnum):
    CAPTURE = 1  # value: the scheduled capture time
    SKIP = 2  # size: the number of frames from frame_index
    RELEASE = 3  # created by the mechanism, before any transmission; value: the incarnation
    REQUEST = 4  # a datagram to the edge; status: its datagram kind; value: remaining_ms
    REPLY = 5  # a datagram from the edge; reason: its datagram kind; spend: covered_total; value: edge_latency_ms
    RESULT = 6  # status: 1 if offloaded; reason: an index into the run's reason names; value: latency_ms


# A record fills one cache line.
_FIELD_CODES = {
    "time_s": "d",
    "value": "d",
    "body_digest": "Q",
    "model_prefix": "Q",
    "spend": "Q",
    "frame_index": "i",
    "sequence": "I",
    "cost": "I",
    "size": "I",
    "version": "H",
    "channel": "H",
    "reason": "H",
    "status": "B",
    "kind": "B",
}
RECORD_DTYPE = np.dtype([(name, f"<{code}") for name, code in _FIELD_CODES.items()])
_RECORD_BYTES = RECORD_DTYPE.itemsize
_WINDOW_BYTES = max(2**17, mmap.ALLOCATIONGRANULARITY)

# It compares bodies that no adversary has chosen, so it need not be cryptographic. SHA-256 takes five times as long.
compute_body_digest = xxhash.xxh3_64_intdigest


def build_packer(field_names: str) -> Callable[..., None]:
    """Return a function of a window, an offset and these fields, in the record's order. The other fields are 0."""
    names = field_names.split()
    if names != [name for name in _FIELD_CODES if name in names]:
        raise ValueError(f"field_names must be in the order of {list(_FIELD_CODES)}, got {names}")
    codes = (code if name in names else f"{struct.calcsize(code)}x" for name, code in _FIELD_CODES.items())
    return struct.Struct("<" + "".join(codes)).pack_into


class FrameWriter:
    """One window of the file is mapped at a time, which bounds the writer's memory.

    To append a record, call `allocate_record`, and only then pass `window` and that offset to a packer.
    """

    __slots__ = ("_offset", "_path", "_window_start", "window")

    def __init__(self, path: Path) -> None:
        path.touch(exist_ok=False)
        self._path = path
        self._window_start = 0
        self._offset = 0
        self.window = self._map_window()

    def allocate_record(self) -> int:
        offset = self._offset
        if offset == _WINDOW_BYTES:
            self._window_start += _WINDOW_BYTES
            self.window = self._map_window()
            offset = 0
        self._offset = offset + _RECORD_BYTES
        return offset

    def _map_window(self) -> mmap.mmap:
        with self._path.open("r+b", buffering=0) as file:
            # Allocation makes a full disk an OSError here, and not a SIGBUS on a later store.
            write_history(lambda: os.posix_fallocate(file.fileno(), self._window_start, _WINDOW_BYTES))
            window = mmap.mmap(file.fileno(), _WINDOW_BYTES, offset=self._window_start)
        window.madvise(mmap.MADV_RANDOM)
        return window


def read_records(path: Path) -> Records:
    """Return the complete records of `path`, up to the first incomplete one."""
    records = np.fromfile(path, RECORD_DTYPE)
    is_incomplete = records["kind"] == 0
    return records[: is_incomplete.argmax()] if is_incomplete.any() else records
