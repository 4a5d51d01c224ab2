"""Turns the timestamps of a live source into times that always rise, and that keep pace with real time.

A time is the timestamp plus an offset. A timestamp that repeats, steps back, or lies further ahead than the frame's
arrival allows is replaced with the previous time plus the usual interval. That replacement proposes a new offset.
The next frame takes whichever offset fits it better, so an outlier changes nothing, and a step is removed.

Arrival times depend on the size of frames, and so on pixels. So these times choose a frame's slot, and move no slot.
"""

import collections
import math
import statistics

from dpsplit.common.errors import UnavailableError
from dpsplit.device.source.nominal_rate import MIN_STEP_S, TimestampSteps
from dpsplit.device.source.video_schedule import STALL_TIMEOUT_S

_MAX_REGULAR_STEP_FACTOR = 1.5  # of the usual interval. A longer step needs an arrival that confirms it.
_EARLINESS_FACTOR = 0.75  # of the usual interval: how much earlier than all others a frame may arrive
_MIN_EARLINESS_S = 0.03
_MAX_CLOCK_DRIFT = 0.01  # the rate at which the earliest arrival is forgotten
_MIN_PAUSE_S = 0.5  # a proposed offset includes a pause of the source that is at least this long
_INTERVAL_COUNT = 9  # whose median is the usual interval
_DEFAULT_INTERVAL_S = 0.04


class TimeAxis:
    """Takes the frames of one connection in presentation order."""

    def __init__(self) -> None:
        self._intervals_s = collections.deque[float](maxlen=_INTERVAL_COUNT)
        self._steps = TimestampSteps()
        self._has_frame = False
        self._time_s = 0.0
        self._arrived_at_s = 0.0
        self._trusted_time_s = 0.0  # of the latest frame whose timestamp was not replaced
        self._offset_s = 0.0
        self._proposed_offset_s = 0.0
        self._lead_s = -math.inf  # the largest time minus arrival

    def convert_timestamp(self, timestamp_s: float, arrived_at_s: float) -> float:
        """Return the frame's time since the connection's first frame."""
        self._intervals_s.extend(self._steps.list_intervals_s(timestamp_s)[:1])
        if not self._has_frame:
            self._offset_s = self._proposed_offset_s = -timestamp_s
            time_s = 0.0
        else:
            time_s = self._choose_time_s(timestamp_s, arrived_at_s)
        self._lead_s = max(self._lead_s - _MAX_CLOCK_DRIFT * (time_s - self._time_s), time_s - arrived_at_s)
        self._has_frame = True
        self._time_s = time_s
        self._arrived_at_s = arrived_at_s
        return time_s

    def _choose_time_s(self, timestamp_s: float, arrived_at_s: float) -> float:
        interval_s = statistics.median_low(self._intervals_s or [_DEFAULT_INTERVAL_S])
        elapsed_s = arrived_at_s + self._lead_s - self._time_s  # at most, since the previous frame's capture
        earliness_s = max(_EARLINESS_FACTOR * interval_s, _MIN_EARLINESS_S)
        max_step_s = max(_MAX_REGULAR_STEP_FACTOR * interval_s, elapsed_s + earliness_s)
        steps_s = [timestamp_s + offset_s - self._time_s for offset_s in (self._offset_s, self._proposed_offset_s)]
        valid_steps_s = [step_s for step_s in steps_s if MIN_STEP_S <= step_s <= max_step_s]
        if valid_steps_s:
            time_s = self._time_s + min(valid_steps_s, key=lambda step_s: abs(step_s - interval_s))
            self._offset_s = self._proposed_offset_s = time_s - timestamp_s
            self._trusted_time_s = time_s
            return time_s
        if self._time_s > self._trusted_time_s + STALL_TIMEOUT_S:
            raise UnavailableError(f"the source's timestamps have not advanced for {STALL_TIMEOUT_S:g} s")
        time_s = self._time_s + interval_s
        pause_s = min(elapsed_s, arrived_at_s - self._arrived_at_s) - interval_s
        skipped_count = round(pause_s / interval_s) if pause_s > _MIN_PAUSE_S else 0
        if not self._steps.repetition_count:  # the next timestamp counts from the first frame that had this one
            self._proposed_offset_s = time_s + skipped_count * interval_s - timestamp_s
        return time_s
