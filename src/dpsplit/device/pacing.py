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
# A slow clock lengthens the period in steps of this factor, so that the period shows no single frame's arrival time.
_CLOCK_FACTOR_STEP = 1.02
_RATE_RETRY_INTERVAL_S = 600.0


class Pacing:
    def __init__(self, *, period_s: float, lead_s: float, min_request_lead_s: float = 0) -> None:
        self.period_s = self._min_period_s = period_s
        self.lead_s = lead_s
        self.request_lead_s = max(lead_s, min_request_lead_s)
        self._source_times_s: list[float] = []
        self._clock_ratios = collections.deque([1.0], maxlen=2)  # of the latest windows
        self._late_call_times_s: collections.deque[float] = collections.deque(maxlen=_MIN_GAP_COUNT)
        self._follows_calls_until_s: float | None = None

    def restart_ticks(self, ready_at_s: float) -> StartTicks:
        """Return the schedule whose first tick suits a frame that is available at `ready_at_s`."""
        first_capture_s = math.ceil(ready_at_s / _PHASE_STEP_S) * _PHASE_STEP_S + self.lead_s
        self.discard_window()
        return StartTicks(first_capture_s, self.period_s, self.request_lead_s)

    def discard_window(self) -> None:
        self._source_times_s = []

    def observe_live_frame(self, source_time_s: float, now_s: float, *, clock_ratio: float = 1) -> StartTicks | None:
        """Return a new schedule if the source's rate has changed, as that of a camera does at night.

        The timestamps decide. Which ticks were really empty also depends on the frames' sizes.
        """
        times_s = self._source_times_s
        times_s.append(source_time_s)
        if len(times_s) < _MIN_WINDOW_FRAME_COUNT or source_time_s < times_s[0] + _MIN_WINDOW_S:
            return None
        intervals_s = sorted(later - earlier for earlier, later in itertools.pairwise(times_s))
        self._clock_ratios.append(clock_ratio)
        clock_factor = self._compute_clock_factor()
        period_s = max(statistics.fmean(intervals_s[1:-1]), self._min_period_s) * clock_factor
        tick_indexes = (round((time_s - times_s[0]) * clock_factor / self.period_s) for time_s in times_s)
        gap_count = sum(later > earlier + 1 for earlier, later in itertools.pairwise(tick_indexes))
        is_slower = gap_count >= _MIN_GAP_COUNT and period_s > self.period_s * _RATE_TOLERANCE
        self._source_times_s = [source_time_s]
        if not is_slower and period_s * _RATE_TOLERANCE > self.period_s:
            return None
        self.period_s = period_s
        # The link has already requested the ticks of the next `request_lead_s`.
        return self.restart_ticks(now_s + max(1, math.ceil(self.request_lead_s / self.period_s)) * self.period_s)

    def _compute_clock_factor(self) -> float:
        """Return the real seconds per second of a source whose clock is slow, rounded down, and otherwise 1."""
        if (ratio := min(self._clock_ratios)) < _RATE_TOLERANCE:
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
