"""A live camera's recent releases, and the bounded queue of those that need a replay. No I/O.

Every release enters a ring. A *gap* is a second or more of releases that the counting session has not served, or has
served only after a stall. `seal_segments` copies a gap out of the ring in segments, each with some releases before and
after it, so that any edge can track a segment by itself. The log reads no payload, and holds no clean value.
"""

import collections
import math
from typing import Annotated, Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.protocol.budget_messages import MAX_GRANT_S
from dpsplit.protocol.replay_messages import (
    MAX_CROSSING_RELEASE_COUNT,
    RELEASE_DTYPE,
    Segment,
    compute_gap_release_count,
    compute_handover_release_count,
)

MAX_QUEUED_S = MAX_GRANT_S
_SEGMENT_S = 30.0
# Tracks form during the first, and the smoother needs the second. journal/replay.md compares other values.
_WARM_UP_S = 10.0
_TAIL_S = 1.0
# Of two overlapping crossings the feed keeps the first. A segment waits until the session's have been reported.
_REPORT_DELAY_S = 2.0
SEAL_INTERVAL_S = 1.0
_RING_S = _WARM_UP_S + _SEGMENT_S + _TAIL_S + _REPORT_DELAY_S + 2 * SEAL_INTERVAL_S


@declare_fields
class ReleaseLog(FlatObject):
    """From `start_alert` on, call `seal_segments` every `SEAL_INTERVAL_S` until `end_alert` returns True."""

    _is_enabled: bool
    _gap_release_count: int
    _handover_release_count: int
    _max_queued_count: int
    queued_count: int  # the counted releases of the segments that are not confirmed
    _records: Annotated[NDArray[np.void], ArrayOf(RELEASE_DTYPE)]  # this and the next: by sequence, modulo the length
    _payloads: Annotated[NDArray[np.uint8], ArrayOf(np.uint8, 2)]
    newest_sequence: int
    _served_sequence: int  # the highest that its counting session has served
    _newest_at_reply: int  # `newest_sequence` when that reply arrived
    _sealed_sequence: int  # no later segment counts this one, or an earlier one
    _first_gap_sequence: int  # this and the next: of the unsealed part of the gaps that have ended, or 0
    _last_gap_sequence: int
    _has_alerted: bool

    def __init__(self, *, fps: float, is_enabled: bool) -> None:
        self._is_enabled = is_enabled
        self._fps = min(fps, MAX_FPS)
        self._gap_release_count = compute_gap_release_count(fps)
        self._handover_release_count = compute_handover_release_count(fps)
        self._max_queued_count = self._count_releases(MAX_QUEUED_S)
        ring_length = self._count_releases(_RING_S) + MAX_CROSSING_RELEASE_COUNT
        self._records = np.zeros(ring_length if is_enabled else 1, RELEASE_DTYPE)
        self._payloads = np.zeros((len(self._records), 0), np.uint8)
        self._discarded_sequence = 0  # no segment holds this one, or an earlier one
        self.segments = collections.deque[Segment]()  # sealed, and not yet accepted by an edge

    @property
    def is_unanswered(self) -> bool:
        """Whether a gap is in progress. A camera that no edge has served yet has none."""
        return self._served_sequence > 0 and self.newest_sequence - self._newest_at_reply > self._gap_release_count

    @property
    def has_room(self) -> bool:
        """Whether a release that cannot leave now would be replayed."""
        unsealed_count = self.newest_sequence + 1 - self._find_unserved_sequence()
        return self._served_sequence > 0 and self.queued_count + unsealed_count < self._max_queued_count

    @property
    def needs_alert(self) -> bool:
        """Whether a gap has appeared."""
        return not self._has_alerted and (self._last_gap_sequence > 0 or self.is_unanswered)

    def reserve_payloads(self, size_bytes: int) -> None:
        """Call this before the first release of a model whose payloads have up to `size_bytes`."""
        if size_bytes > self._payloads.shape[1]:
            payloads = np.zeros((len(self._records), size_bytes), np.uint8)
            if self.newest_sequence:
                payloads[:, : self._payloads.shape[1]] = self._payloads
            self._payloads = payloads

    def add_release(self, slot: PendingSlot, size_bytes: int, time_s: float, is_sent: bool) -> Any:
        """Take the next sequence, whose slot is at `time_s`. Return the array that must get its payload."""
        self.newest_sequence = slot.sequence
        index = slot.sequence % len(self._records)
        record = self._records[index]
        record["digest_prefix"] = slot.digest_prefix
        record["cumulative_spend"] = slot.cumulative_spend
        record["cost"] = slot.cost
        record["timestamp_ms"] = slot.timestamp_ms
        record["time_s"] = time_s
        record["size_bytes"] = size_bytes
        record["is_sent"] = is_sent
        return self._payloads[index, :size_bytes]

    def mark_served(self, sequence: int) -> None:
        """Take the counting session's reply. An edge tracks no release that arrives after a later one."""
        if not self._is_enabled or sequence <= self._served_sequence:
            return
        if self.is_unanswered or 0 < self._served_sequence < sequence - self._gap_release_count:
            self._extend_gap(max(self.newest_sequence, sequence + self._handover_release_count - 1))
        self._served_sequence = sequence
        self._newest_at_reply = self.newest_sequence

    def start_alert(self) -> None:
        self._has_alerted = True

    def end_alert(self) -> bool:
        """Return whether every gap has ended and is sealed."""
        self._has_alerted = self.is_unanswered or self._last_gap_sequence > 0
        return not self._has_alerted

    def seal_segments(self, *, is_idle: bool) -> None:
        """Queue each segment that has ended some seconds ago. With `is_idle`, queue all of the gaps so far."""
        segment_length = self._count_releases(_SEGMENT_S)
        max_sequence = self.newest_sequence
        if not is_idle:
            max_sequence -= MAX_CROSSING_RELEASE_COUNT + self._count_releases(_TAIL_S + _REPORT_DELAY_S)
        while self._last_gap_sequence or self.is_unanswered:
            first_sequence = self._first_gap_sequence or self._find_unserved_sequence()
            last_sequence = min(first_sequence + segment_length - 1, self._last_gap_sequence or 2**62)
            if last_sequence > max_sequence and not (is_idle and first_sequence <= max_sequence):
                return
            self._seal_segment(first_sequence, min(last_sequence, max_sequence))
            if self._sealed_sequence < self._last_gap_sequence:
                self._first_gap_sequence = self._sealed_sequence + 1
            else:
                self._first_gap_sequence = 0
                self._last_gap_sequence = 0

    def remove_segment(self, segment: Segment) -> None:
        """Free the room of a segment that the caller has taken from `segments`."""
        self.queued_count -= segment.counted_release_count

    def discard_releases(self) -> None:
        """Replay none of the releases so far. The caller must drop the segments that it has taken."""
        self._discarded_sequence = self.newest_sequence
        self._sealed_sequence = self.newest_sequence
        self._served_sequence = 0
        self._first_gap_sequence = 0
        self._last_gap_sequence = 0
        self.segments = collections.deque()
        self.queued_count = 0

    def _count_releases(self, duration_s: float) -> int:
        return math.ceil(duration_s * self._fps)

    def _find_unserved_sequence(self) -> int:
        return max(self._sealed_sequence, self._served_sequence) + 1

    def _extend_gap(self, last_sequence: int) -> None:
        self._first_gap_sequence = self._first_gap_sequence or self._find_unserved_sequence()
        self._last_gap_sequence = max(self._last_gap_sequence, last_sequence)

    def _seal_segment(self, first_sequence: int, last_sequence: int) -> None:
        """A segment that the queue has no room for is lost, and so is what the ring has overwritten."""
        self._sealed_sequence = last_sequence
        oldest_sequence = max(self._discarded_sequence, self.newest_sequence - len(self._records)) + 1
        first_sequence = max(first_sequence, oldest_sequence)
        last_sequence = min(last_sequence, first_sequence - 1 + self._max_queued_count - self.queued_count)
        if last_sequence < first_sequence:
            return
        start_sequence = max(first_sequence - self._count_releases(_WARM_UP_S), oldest_sequence)
        end_sequence = min(last_sequence + self._count_releases(_TAIL_S), self.newest_sequence) + 1
        indexes = np.arange(start_sequence, end_sequence) % len(self._records)
        records = self._records.take(indexes)
        is_used = np.arange(self._payloads.shape[1]) < records["size_bytes"][:, None]
        payloads = self._payloads.take(indexes, axis=0)[is_used].tobytes()
        segment = Segment(start_sequence, first_sequence, last_sequence, records.tobytes(), payloads)
        self.segments.append(segment)
        self.queued_count += segment.counted_release_count
