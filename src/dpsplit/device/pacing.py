"""Chooses the period and phase of a camera's ticks. No I/O.

A server sees every change, so the schedule changes only when the source persistently fails to fill it.
"""

import collections
import itertools
import math
import statistics

from dpsplit.device.link_messages import StartTicks

# A live frame precedes its tick, which hides the time of its decoding and encoding. The first tick has at least the
# first of these leads. `tick_phase` then keeps the lead near the second one.
MIN_LIVE_LEAD_S, LIVE_LEAD_S = 0.02, 0.03
CALL_LEAD_S = 0.025  # of an image from the Python interface, which needs no transfer or decoding
# A live frame's request precedes the tick by this much, so that a slow board can encode a frame for a later tick.
LIVE_REQUEST_LEAD_S = 0.2
# A recording is encoded this many ticks ahead.
RECORDED_LEAD_TICK_COUNT = 12
_PHASE_STEP_S = 0.02
_MIN_WINDOW_S, _MIN_WINDOW_FRAME_COUNT = 3.0, 8
_MIN_GAP_COUNT = 3
_RATE_TOLERANCE = 1.05
# The window that changes the period may hold both rates. This tolerance applies until one without gaps confirms it.
_UNCONFIRMED_RATE_TOLERANCE = 1.005
# A new period applies this long after the frame that decides it has arrived. That exceeds a decoder's longest backlog
# plus `LIVE_REQUEST_LEAD_S`, so the time of the decision does not show.
_RATE_CHANGE_DELAY_S = 2.5
# A slow clock lengthens the period in steps of this factor, so that the period shows no single frame's arrival time.
_CLOCK_FACTOR_STEP = 1.02
_RATE_RETRY_INTERVAL_S = 600.0


class Pacing:
    def __init__(self, *, period_s: float, lead_s: float, min_request_lead_s: float = 0) -> None:
        self.period_s = self._min_period_s = period_s
        self.clock_factor = 1.0  # that `period_s` includes
        self.lead_s = lead_s
        self.request_lead_s = max(lead_s, min_request_lead_s)
        self._is_period_confirmed = True
        self._source_times_s: list[float] = []
        self._arrival_times_s: list[float] = []
        self._late_call_times_s: collections.deque[float] = collections.deque(maxlen=_MIN_GAP_COUNT)
        self._follows_calls_until_s: float | None = None

    def restart_ticks(self, ready_at_s: float) -> StartTicks:
        """Return the schedule whose first tick suits a frame that is available at `ready_at_s`."""
        first_capture_s = math.ceil(ready_at_s / _PHASE_STEP_S) * _PHASE_STEP_S + self.lead_s
        self.discard_window()
        return StartTicks(first_capture_s, self.period_s, self.request_lead_s)

    def discard_window(self) -> None:
        self._source_times_s, self._arrival_times_s = [], []

    def observe_live_frame(
        self, source_time_s: float, arrived_at_s: float, *, clock_ratio: float = 1
    ) -> StartTicks | None:
        """Return a new schedule if the source's rate has changed, as that of a camera does at night.

        The timestamps decide. Which ticks were really empty also depends on the frames' sizes. So does each
        `arrived_at_s`, which precedes the decoding, so only the window's least delayed frame sets the phase.
        """
        times_s, arrival_times_s = self._source_times_s, self._arrival_times_s
        times_s.append(source_time_s)
        arrival_times_s.append(arrived_at_s)
        if len(times_s) < _MIN_WINDOW_FRAME_COUNT or source_time_s < times_s[0] + _MIN_WINDOW_S:
            return None
        intervals_s = sorted(later - earlier for earlier, later in itertools.pairwise(times_s))
        clock_factor = self._compute_clock_factor(clock_ratio)
        period_s = max(statistics.fmean(intervals_s[1:-1]), self._min_period_s) * clock_factor
        tick_indexes = (round((time_s - times_s[0]) * clock_factor / self.period_s) for time_s in times_s)
        gap_count = sum(later > earlier + 1 for earlier, later in itertools.pairwise(tick_indexes))
        # A small slowdown of all frames leaves too few gaps. It shows without the longest intervals, unlike stalls.
        stall_free_period_s = statistics.fmean(intervals_s[: 1 - _MIN_GAP_COUNT]) * clock_factor
        is_settled = self._is_period_confirmed or clock_factor != self.clock_factor
        tolerance = _RATE_TOLERANCE if is_settled else _UNCONFIRMED_RATE_TOLERANCE
        is_slower = stall_free_period_s > self.period_s * tolerance
        is_slower |= gap_count >= _MIN_GAP_COUNT and period_s > self.period_s * _RATE_TOLERANCE
        self._source_times_s, self._arrival_times_s = [source_time_s], [arrived_at_s]
        if not is_slower and period_s * tolerance > self.period_s:
            self._is_period_confirmed |= not gap_count
            return None
        self.period_s, self.clock_factor, self._is_period_confirmed = period_s, clock_factor, False
        earliest_arrival_s = min(
            arrival_s + (source_time_s - time_s) * clock_factor
            for time_s, arrival_s in zip(times_s, arrival_times_s, strict=True)
        )
        start = self.restart_ticks(earliest_arrival_s + math.ceil(_RATE_CHANGE_DELAY_S / period_s) * period_s)
        return StartTicks(start.first_capture_s, period_s, start.lead_s, is_deferred=True)

    def _compute_clock_factor(self, ratio: float) -> float:
        """Return the real seconds per second of a source whose clock is slow, rounded down, and otherwise 1."""
        if ratio < _RATE_TOLERANCE:
            return 1
        return _CLOCK_FACTOR_STEP ** math.floor(math.log(ratio, _CLOCK_FACTOR_STEP))

    def observe_call(self, now_s: float, *, previous_capture_s: float, is_late: bool) -> StartTicks | None:
        """Return a tick for this call if the API's caller keeps leaving ticks empty, which shows its times anyway.

        A longer period would block such a caller. Fixed ticks are tried again after `_RATE_RETRY_INTERVAL_S`.
        """
        if is_late:
            self._late_call_times_s.append(now_s)
            window_s = max(_MIN_WINDOW_S, _MIN_WINDOW_FRAME_COUNT * self.period_s)
            if len(self._late_call_times_s) == _MIN_GAP_COUNT and now_s < self._late_call_times_s[0] + 2 * window_s:
                self._follows_calls_until_s = now_s + _RATE_RETRY_INTERVAL_S
        if self._follows_calls_until_s is None:
            return None
        start = self.restart_ticks(max(now_s, previous_capture_s + self.period_s - self.lead_s))
        if now_s < self._follows_calls_until_s:
            return StartTicks(start.first_capture_s, math.inf, start.lead_s)
        self._follows_calls_until_s = None
        return start
