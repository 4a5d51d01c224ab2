"""Fixed-size records of the frame path, written through a shared memory mapping.

A store to the mapping belongs to the kernel's page cache at once, so it survives SIGKILL without a system call. `kind`
is a record's last byte and is stored last: a torn record, like the unused rest of the file, has kind 0.
"""

import enum
import mmap
import os
import struct
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from dpsplit.simulation.full_disk import write_history

Records = NDArray[np.void]


class RecordKind(enum.IntEnum):
    CAPTURE = 1  # value: the scheduled capture time; spend: the source timestamp in microseconds
    SKIP = 2  # size: the number of frames from frame_index
    RELEASE = 3  # created by the mechanism, before any transmission; value: the incarnation
    REQUEST = 4  # a datagram to the edge; status: its datagram kind; value: remaining_ms
    REPLY = 5  # a datagram from the edge; reason: its datagram kind; spend: covered_total; value: edge_latency_ms
    RESULT = 6  # status: 1 if offloaded; reason: an index into the run's reason names; value: latency_ms


RECORD_DTYPE = np.dtype(
    [
        ("time_s", "<f8"),
        ("value", "<f8"),
        ("frame_index", "<i8"),
        ("sequence", "<u8"),
        ("body_digest", "<u8"),
        ("model_prefix", "<u8"),
        ("cost", "<u8"),
        ("spend", "<u8"),
        ("version", "<u4"),
        ("channel", "<u4"),
        ("size", "<u4"),
        ("status", "u1"),
        ("reason", "<u2"),
        ("kind", "u1"),
    ]
)
_RECORD_STRUCT = struct.Struct("<ddqQ8s8sQQIIIBHB")  # it keeps the first 8 bytes of each digest
_WINDOW_BYTES = _RECORD_STRUCT.size * max(1024, mmap.ALLOCATIONGRANULARITY // 16)


class FrameWriter:
    """Appends records. One window of the file is mapped at a time, which bounds the writer's memory."""

    def __init__(self, path: Path) -> None:
        path.touch(exist_ok=False)
        self._path = path
        self._window_start = 0
        self._window = self._map_window()
        self._offset = 0

    def append_record(
        self,
        kind: int,
        time_s: float,
        *,
        value: float = 0,
        frame_index: int = -1,
        sequence: int = 0,
        body_digest: bytes = b"",
        model_digest: bytes = b"",
        cost: int = 0,
        spend: int = 0,
        version: int = 0,
        channel: int = 0,
        size: int = 0,
        status: int = 0,
        reason: int = 0,
    ) -> None:
        if self._offset == _WINDOW_BYTES:
            self._window_start += _WINDOW_BYTES
            self._window, self._offset = self._map_window(), 0
        _RECORD_STRUCT.pack_into(
            self._window, self._offset, time_s, value, frame_index, sequence, body_digest, model_digest, cost, spend,
            version, channel, size, status, reason, kind,
        )  # fmt: skip
        self._offset += _RECORD_STRUCT.size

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
