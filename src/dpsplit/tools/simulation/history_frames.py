"""Fixed-size records of the frame path, written through a shared memory mapping.

A store to the mapping belongs to the kernel's page cache at once, so it survives SIGKILL without a system call. `kind`
is a record's last byte and is stored last: a torn record, like the unused rest of the file, has kind 0.
"""

import ctypes
import enum
import mmap
import os
import struct
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.protocol.datagrams import ReplyHeader, RequestHeader
from dpsplit.tools.simulation.full_disk import write_history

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
RECORD_STRUCT = struct.Struct("<" + "".join(_FIELD_CODES.values()))
_RECORD_BYTES = RECORD_DTYPE.itemsize
_WINDOW_BYTES = max(2**17, 4 * mmap.ALLOCATIONGRANULARITY)

# It compares bodies that no adversary has chosen, so it need not be cryptographic. SHA-256 takes five times as long.
compute_body_digest = xxhash.xxh3_64_intdigest


def strip_padding(reply: Any) -> Any:
    return reply.rstrip(b"\0")


def pack_record(window: mmap.mmap, offset: int, values: tuple[float, ...]) -> None:
    RECORD_STRUCT.pack_into(window, offset, *values)


@declare_fields
class FrameWriter(FlatObject):
    """One window of the file is mapped at a time, which bounds the writer's memory.

    A body is bytes, or in compiled code also an array.
    """

    _window: Annotated[mmap.mmap, ArrayOf(np.uint8)]
    _offset: int

    def __init__(self, path: Path) -> None:
        path.touch(exist_ok=False)
        self._path = path
        self._window_start = 0
        self.move_window()

    def move_window(self) -> None:
        """Start the window at the next record."""
        start = self._window_start + self._offset
        with self._path.open("r+b", buffering=0) as file:
            # Allocation makes a full disk an OSError here, and not a SIGBUS on a later store.
            write_history(lambda: os.posix_fallocate(file.fileno(), start, _WINDOW_BYTES))
            self._window = mmap.mmap(file.fileno(), _WINDOW_BYTES, offset=start)
        self._window.madvise(mmap.MADV_RANDOM)
        self._window_start = start
        self._offset = 0

    def append_record(self, values: tuple[float, ...]) -> None:
        """Take a value for each field of `RECORD_DTYPE`."""
        if self._offset == _WINDOW_BYTES:
            self.move_window()
        pack_record(self._window, self._offset, values)
        self._offset += _RECORD_BYTES

    def append_capture(self, time_s: float, frame_index: int, captured_at_s: float) -> None:
        self.append_record((time_s, captured_at_s, 0, 0, 0, frame_index, 0, 0, 0, 0, 0, 0, 0, RecordKind.CAPTURE.value))

    def append_skip(self, time_s: float, first_index: int, count: int) -> None:
        self.append_record((time_s, 0, 0, 0, 0, first_index, 0, 0, count, 0, 0, 0, 0, RecordKind.SKIP.value))

    def append_release(
        self,
        time_s: float,
        frame_index: int,
        sequence: int,
        version: int,
        model_prefix: int,
        incarnation: int,
        cost: int,
        cumulative_spend: int,
        payload: Any,
    ) -> None:
        self.append_record((
            time_s, incarnation, compute_body_digest(payload), model_prefix, cumulative_spend, frame_index, sequence,
            cost, len(payload), version, 0, 0, 0, RecordKind.RELEASE.value,
        ))  # fmt: skip

    def append_request(self, time_s: float, channel_id: int, header: RequestHeader, body: Any) -> None:
        self.append_record((
            time_s, header.remaining_ms, compute_body_digest(body), header.digest_prefix, header.cumulative_spend, 0,
            header.sequence, header.cost, len(body), 0, channel_id, 0, header.kind, RecordKind.REQUEST.value,
        ))  # fmt: skip

    def append_reply(self, time_s: float, channel_id: int, header: ReplyHeader, body: Any) -> None:
        self.append_record((
            time_s, header.edge_latency_ms, compute_body_digest(strip_padding(body)), 0, header.covered_total, 0,
            header.sequence, 0, len(body), header.latest_version, channel_id, header.kind, header.status,
            RecordKind.REPLY.value,
        ))  # fmt: skip

    def append_result(
        self,
        time_s: float,
        frame_index: int,
        sequence: int,
        version: int,
        model_prefix: int,
        latency_ms: float,
        reason_index: int,
        reply: Any,
        is_offloaded: bool,
    ) -> None:
        """`reply` is None if the result has none."""
        reply_digest = 0 if reply is None else compute_body_digest(strip_padding(reply))
        self.append_record((
            time_s, latency_ms, reply_digest, model_prefix, 0, frame_index, sequence, 0, 0, version, 0, reason_index,
            is_offloaded, RecordKind.RESULT.value,
        ))  # fmt: skip


@declare_fields
class ReleaseCounter(FlatObject):
    """Chooses the releases whose clean cells are recorded."""

    release_count: int
    model_prefix: Annotated[int, ctypes.c_uint64]  # of the latest release
    sample_interval: int
    sample_phase: int

    def count_release(self, model_prefix: int) -> bool:
        """Return whether this release is a sample."""
        is_new_model = model_prefix != self.model_prefix
        self.model_prefix = model_prefix
        self.release_count += 1
        is_periodic_sample = self.release_count % self.sample_interval == self.sample_phase
        return is_new_model or self.release_count == 2 or is_periodic_sample


def read_records(path: Path) -> Records:
    """Return the complete records of `path`, up to the first incomplete one."""
    records = np.fromfile(path, RECORD_DTYPE)
    is_incomplete = records["kind"] == 0
    return records[: is_incomplete.argmax()] if is_incomplete.any() else records
