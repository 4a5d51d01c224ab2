"""A live source's frame rate, from the timestamps that it has sent. No arrival time enters this module.

It uses lists, since each NumPy function takes longer to reach the caches than these few values take in Python.
"""

import bisect
import collections
import itertools
import math
from typing import NamedTuple

MIN_STEP_S = 0.002  # a muxer may add one tick to a repeated timestamp
_MAX_STEP_S = 5.0  # a longer one is a stall or a jump
_ESTIMATE_INTERVAL_S = 0.5
_WARM_UP_S = 0.7
_WINDOW_S = 1.5
_MIN_WINDOW_COUNT = 6  # intervals
_RATE_HOLD_S = 10.0  # for which the rate stays while a source omits frames, as a smart codec does
_MAX_INTERVAL_COUNT = 600  # covers that time at 60 frames/s
_MAX_MULTIPLE_ERROR = 0.2
_MIN_GAP_FACTOR = 1.7  # an interval of this many usual ones has lost a frame
_MAX_RATE_ERROR = 0.01  # the link learns a smaller difference as a drift of the clock
_ERROR_DEVIATIONS = 4


class TimestampSteps:
    """Takes the timestamps of one connection. Frames that share a timestamp share the step to the next one."""

    def __init__(self) -> None:
        self._timestamp_s: float | None = None  # of the first frame that had the latest timestamp
        self.repetition_count = 0

    def list_intervals_s(self, timestamp_s: float) -> list[float]:
        """Return the intervals that this timestamp completes. A step back or a long one gives none."""
        step_s = -_MAX_STEP_S if self._timestamp_s is None else timestamp_s - self._timestamp_s
        if abs(step_s) < MIN_STEP_S * (1 + self.repetition_count):
            self.repetition_count += 1
            return []
        frame_count = 1 + self.repetition_count
        self._timestamp_s = timestamp_s
        self.repetition_count = 0
        return [step_s / frame_count] * frame_count if 0 < step_s <= _MAX_STEP_S else []


class _Estimate(NamedTuple):
    interval_s: float
    error_s: float  # that the jitter of the timestamps can cause

    def is_consistent(self, interval_s: float) -> bool:
        return abs(self.interval_s - interval_s) <= self.error_s + _MAX_RATE_ERROR * interval_s

    def round_interval_s(self) -> float:
        """Return the interval of a whole number of frames per second, if the jitter can explain the difference."""
        rounded_s = 1 / max(round(1 / self.interval_s), 1)
        return rounded_s if abs(rounded_s - self.interval_s) <= self.error_s else self.interval_s


def compute_deviation(values: list[float]) -> float:
    mean = sum(values) / len(values)
    return math.dist(values, [mean] * len(values)) / math.sqrt(len(values))


def remove_gaps(intervals_s: list[float], usual_s: float) -> list[float]:
    """A lost frame leaves a gap. The long intervals of frames that come in bursts are no gaps."""
    has_bursts = sum([each < usual_s / 4 for each in intervals_s]) > len(intervals_s) / 4
    return intervals_s if has_bursts else [each for each in intervals_s if each <= _MIN_GAP_FACTOR * usual_s]


def _estimate_interval(intervals_s: list[float]) -> _Estimate:
    """The jitter of successive intervals cancels, so the error of their mean falls with their number."""
    count = len(intervals_s)
    return _Estimate(sum(intervals_s) / count, _ERROR_DEVIATIONS * compute_deviation(intervals_s) / count)


class NominalRate:
    """`interval_s` changes only if two successive estimates agree with each other and contradict it.

    So it does not follow the timestamps' jitter, and it does not show which frames the device has read. A source that
    omits frames keeps its rate for a while, if that rate is at most `max_held_fps`.
    """

    def __init__(self, interval_s: float) -> None:
        self.interval_s = interval_s
        self.max_held_fps = 0.0
        self.is_confirmed = True  # by the latest estimate
        self.elapsed_s = 0.0  # the sum of all intervals
        self._is_final = False  # until then, `interval_s` follows every timestamp
        self._estimate = _Estimate(interval_s, 0)
        self._estimated_at_s = 0.0
        self.start_connection()

    def start_connection(self) -> None:
        self._steps = TimestampSteps()
        self._intervals_s = collections.deque[float](maxlen=_MAX_INTERVAL_COUNT)

    def observe_timestamp(self, timestamp_s: float) -> None:
        intervals_s = self._steps.list_intervals_s(timestamp_s)
        self._intervals_s.extend(intervals_s)
        self.elapsed_s += sum(intervals_s)
        is_due = not self._is_final or self.elapsed_s >= self._estimated_at_s + _ESTIMATE_INTERVAL_S
        if is_due and intervals_s and len(self._intervals_s) > 1:
            self._estimated_at_s = self.elapsed_s
            self._update_interval()
            self._is_final = self.elapsed_s >= _WARM_UP_S

    def _update_interval(self) -> None:
        intervals_s = [*reversed(self._intervals_s)]
        ages_s = [*itertools.accumulate(intervals_s)]
        recent_s = intervals_s[: max(_MIN_WINDOW_COUNT, bisect.bisect_left(ages_s, _WINDOW_S))]
        sorted_s = sorted(recent_s)
        del sorted_s[bisect.bisect(sorted_s, 3 * sorted_s[len(sorted_s) * 3 // 4]) :]
        usual_s = sum(sorted_s) / len(sorted_s)
        previous = self._estimate
        estimate = _estimate_interval(remove_gaps(recent_s, usual_s))
        if not (self._is_final and estimate.is_consistent(self.interval_s)):
            held_count = bisect.bisect_left(ages_s, _RATE_HOLD_S) + 1
            estimate = self._estimate_full_rate(intervals_s[:held_count]) or estimate
        self._estimate = estimate
        self.is_confirmed = self._is_final and estimate.is_consistent(self.interval_s)
        is_steady = previous.is_consistent(estimate.interval_s) and estimate.is_consistent(previous.interval_s)
        if not self.is_confirmed and (is_steady or not self._is_final):
            self.interval_s = estimate.round_interval_s()
            self.is_confirmed = True

    def _estimate_full_rate(self, intervals_s: list[float]) -> _Estimate | None:
        """Return the interval of a source that omits frames, if all intervals are multiples of one."""
        min_gap_s = _MIN_GAP_FACTOR * min(intervals_s)
        estimate = _estimate_interval([each for each in intervals_s if each < min_gap_s])
        ratios = [each / estimate.interval_s for each in intervals_s]
        max_error = max(abs(ratio - round(ratio)) for ratio in ratios)
        has_multiples = max(ratios) > _MIN_GAP_FACTOR and max_error < _MAX_MULTIPLE_ERROR
        return estimate if has_multiples and estimate.interval_s * self.max_held_fps >= 1 else None
