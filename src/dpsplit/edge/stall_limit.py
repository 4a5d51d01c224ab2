"""The load that an edge sheds because its host delays releases more often than the other edges' hosts. No I/O.

A hypervisor that withholds the CPU makes a few percent of the replies late at any load. That is too seldom for a device
to leave by itself, and no overload. journal/edge-stalls.md has the measurements.
"""

import math
import statistics
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.edge_messages import EdgeListing

# `stall_percent` is the average, with this time constant, of the percent of the releases that have waited this long.
_TIME_CONSTANT_S = 20.0
_MIN_STALLED_LATENCY_MS = 40
_IDLE_TIME_CONSTANT_S = 150.0  # without releases, nothing shows that the stalls have ended
_SAMPLE_DURATION_S = 1.0
_MAX_SAMPLE_PERCENT = 5.0  # a higher sample counts as this, so that one episode of under 2 s moves no device
# An edge sheds load above `_MAX_STALL_PERCENT` plus this multiple of the median edge's percent. It offers capacity
# again below `_RECOVERY_FRACTION` of that sum.
_MAX_STALL_PERCENT = 0.75
_USUAL_STALL_FACTOR = 2
_RECOVERY_FRACTION = 0.5
_MIN_PEER_COUNT = 3  # the median of fewer does not show what is usual
_MIN_MOVE_FRACTION = 0.05  # of the devices at a time; it grows in proportion to `stall_percent`


class StallLimit:
    """Edges that all stall alike keep their devices."""

    def __init__(self) -> None:
        self.stall_percent = 0.0
        self._sampled_at_s = -math.inf
        self._release_count = 0  # this and the next: the totals at that time
        self._stalled_count = 0
        self._stall_ratio = 0.0  # of `stall_percent` to the highest acceptable one
        self._is_stalling = False

    def observe_latencies(self, latency_counts: NDArray[np.int64], now_s: float, *, is_overloaded: bool) -> None:
        """Take the numbers of all served releases so far, by millisecond. An overload's waits are no stalls."""
        if now_s < self._sampled_at_s + _SAMPLE_DURATION_S:
            return
        release_count = int(latency_counts.sum())
        time_constant_s = _TIME_CONSTANT_S if release_count > self._release_count else _IDLE_TIME_CONSTANT_S
        weight = min(now_s - self._sampled_at_s, 2 * _SAMPLE_DURATION_S) / time_constant_s
        stalled_count = int(latency_counts[_MIN_STALLED_LATENCY_MS:].sum())
        percent = 100 * (stalled_count - self._stalled_count) / max(1, release_count - self._release_count)
        self._sampled_at_s = now_s
        self._release_count = release_count
        self._stalled_count = stalled_count
        if not is_overloaded:
            self.stall_percent += weight * (min(percent, _MAX_SAMPLE_PERCENT) - self.stall_percent)

    def observe_listings(self, peers: Sequence[EdgeListing]) -> None:
        self._stall_ratio = 0.0
        if len(peers) >= _MIN_PEER_COUNT:
            usual_percent = statistics.median_high(peer.stall_percent for peer in peers)
            self._stall_ratio = self.stall_percent / (_MAX_STALL_PERCENT + _USUAL_STALL_FACTOR * usual_percent)
        self._is_stalling = self._stall_ratio > (_RECOVERY_FRACTION if self._is_stalling else 1)

    def compute_spare_frame_rate(self, frame_rate: float) -> float:
        """Return the frames/s that the edge can take in addition, or a negative number if it should lose some."""
        if self._stall_ratio > 1:
            return -_MIN_MOVE_FRACTION * self._stall_ratio * frame_rate
        return 0.0 if self._is_stalling else math.inf
