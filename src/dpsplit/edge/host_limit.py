"""The load that an edge's host can carry, as its devices' lateness shows it. No I/O.

A host's network that is near its limit loses datagrams in bursts, which no worker sees. Each device is late too seldom
to leave by itself, so the edge compares the mean of what its devices state with that of the other edges. While it stays
higher, the edge sheds load in steps. journal/edge-cases.md has the measurements.
"""

import math
import statistics
from collections.abc import Sequence

from dpsplit.protocol.edge_messages import EdgeListing

# The lag is the average, with this time constant, of the points by which an edge's mean exceeds the median edge's.
_TIME_CONSTANT_S = 10.0
_MAX_LAG_PERCENT = 1.0
# The median edge's mean counts this many times, since the means of edges that are all late differ by many points.
_USUAL_LATENESS_FACTOR = 1.5
# A larger difference counts as this, so that no stall of under 2 s sheds load.
_MAX_SAMPLE_PERCENT = 5.0
# Devices state a window of a second, so their lateness outlasts an excess that explains it.
_STATEMENT_DELAY_S = 3.0
_DECREASE_FACTOR = 0.85
_DOUBLING_TIME_S = 1800.0
_LIMIT_LIFETIME_S = 10 * _DOUBLING_TIME_S
# An edge sheds from this multiple of the limit, so that single arrivals move no device.
_EXCESS_FACTOR = 1.03


class HostLimit:
    """It never falls below the median edge's load, since the cause may also be a district's own network."""

    def __init__(self) -> None:
        self._lag_percent = 0.0
        self._observed_at_s = -math.inf
        self._excess_at_s = -math.inf
        self._frame_rate = math.inf
        self._lowered_at_s = -math.inf

    def observe_listings(self, own: EdgeListing, peers: Sequence[EdgeListing], now_s: float) -> None:
        weight = min(now_s - self._observed_at_s, 1.0) / _TIME_CONSTANT_S
        self._observed_at_s = now_s
        if own.excess_frame_rate:
            self._excess_at_s = now_s
        if not peers or now_s < self._excess_at_s + _STATEMENT_DELAY_S:
            return
        usual_percent = statistics.median_high(peer.mean_late_percent for peer in peers)
        sample = own.mean_late_percent - _USUAL_LATENESS_FACTOR * usual_percent
        self._lag_percent += weight * (max(-_MAX_SAMPLE_PERCENT, min(sample, _MAX_SAMPLE_PERCENT)) - self._lag_percent)
        min_frame_rate = max(1, statistics.median_high(peer.frame_rate for peer in peers))
        if self._lag_percent > _MAX_LAG_PERCENT and own.frame_rate > _EXCESS_FACTOR * min_frame_rate:
            self._frame_rate = max(_DECREASE_FACTOR * own.frame_rate, min_frame_rate)
            self._lowered_at_s = self._excess_at_s = now_s
            self._lag_percent = 0.0

    def compute_spare_frame_rate(self, frame_rate: float, now_s: float) -> float:
        """Return the frames/s that the host can take in addition, or a negative number if it should lose some."""
        if now_s > self._lowered_at_s + _LIMIT_LIFETIME_S:
            return math.inf
        max_frame_rate = self._frame_rate * 2 ** ((now_s - self._lowered_at_s) / _DOUBLING_TIME_S)
        if max_frame_rate < frame_rate <= _EXCESS_FACTOR * max_frame_rate:
            return 0.0
        return max_frame_rate - frame_rate
