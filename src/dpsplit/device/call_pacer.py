"""Starts the slots of the Python interface, and follows a caller that does not fill them. No I/O."""

import collections
import math

from dpsplit.device.link_messages import StartCalls

_PHASE_STEP_S = 0.02  # a call's time reaches the link only in these steps
_MIN_LATE_COUNT = 3  # calls, within the window
_MIN_WINDOW_S = 6.0
_MIN_WINDOW_PERIOD_COUNT = 16
_RETRY_INTERVAL_S = 600.0  # after which a slow caller gets a fixed rate again


class CallPacer:
    """A caller that keeps leaving slots empty shows its times anyway, and gets one slot per call."""

    def __init__(self, period_s: float, lead_s: float) -> None:
        self._period_s = period_s
        self._lead_s = lead_s
        self._late_call_times_s: collections.deque[float] = collections.deque(maxlen=_MIN_LATE_COUNT)
        self._follows_calls_until_s = -math.inf
        self._is_single = False
        self.is_paused = True

    def observe_call(self, now_s: float, *, previous_capture_s: float, previous_result_s: float) -> StartCalls | None:
        """Take the times of the previous frame's slot and result. Return the link's new schedule, if it needs one."""
        next_read_s = max(previous_capture_s + self._period_s, previous_result_s) + self._lead_s
        if now_s > next_read_s > -math.inf and not self._is_single:
            times_s = self._late_call_times_s
            times_s.append(now_s)
            window_s = max(_MIN_WINDOW_S, _MIN_WINDOW_PERIOD_COUNT * self._period_s)
            if len(times_s) == _MIN_LATE_COUNT and now_s < times_s[0] + window_s:
                self._follows_calls_until_s = now_s + _RETRY_INTERVAL_S
        was_single = self._is_single
        self._is_single = now_s < self._follows_calls_until_s
        if not (self._is_single or was_single or self.is_paused):
            return None
        self.is_paused = False
        start_s = max(now_s, previous_capture_s + self._period_s)
        return StartCalls(math.ceil(start_s / _PHASE_STEP_S) * _PHASE_STEP_S, self._lead_s, self._is_single)
