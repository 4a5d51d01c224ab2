"""The round trips of a device's simulated link."""

import bisect
import random
from typing import Annotated

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.scenario import NetworkSettings
from dpsplit.tools.simulation.trace import Trace

_Values = Annotated[NDArray[np.float64], ArrayOf(np.float64)]


@declare_fields
class LinkDelay(FlatObject):
    """Uniform, unless it replays a trace."""

    _round_trip_s: float
    _jitter_s: float
    _has_trace: bool
    _trace_offset_s: float
    _trace_ends_s: _Values
    _trace_round_trips_s: _Values
    _start_times_s: _Values  # one value, which another process sets

    def __init__(self, settings: NetworkSettings) -> None:
        self._round_trip_s = settings.round_trip_ms / 1000
        self._jitter_s = settings.jitter_ms / 1000

    def replay_trace(self, trace: Trace, offset_s: float, table: FaultTable) -> None:
        """The replay starts at time 0, and the link has the trace's median until then."""
        self._has_trace = True
        self._round_trip_s = trace.median_round_trip_s
        self._jitter_s = 0
        self._trace_offset_s = offset_s
        self._trace_ends_s = trace.ends_s
        self._trace_round_trips_s = trace.round_trips_s
        self._start_times_s = table.values[:1]

    def get_max_round_trip_s(self, now_s: float) -> float:
        if self._has_trace and now_s >= self._start_times_s[0]:
            time_s = (self._trace_offset_s + now_s - self._start_times_s[0]) % self._trace_ends_s[-1]
            return float(self._trace_round_trips_s[bisect.bisect(self._trace_ends_s, time_s)])
        return self._round_trip_s + self._jitter_s

    def draw_round_trip_s(self, now_s: float) -> float:
        """Return the round trip for what the device sends at a monotonic time. An infinite one is a loss."""
        return self.get_max_round_trip_s(now_s) - self._jitter_s * random.random()
