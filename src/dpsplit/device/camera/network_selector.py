"""Chooses between the large and the small network for a live camera. It reads compute times only. No I/O.

The small network is less accurate, so it runs only where the large one cannot meet the deadline. The first choice
follows from the large network's time on a fixed input. The camera changes to the small network when the large one has
become slow, or when frames would repeatedly skip it. It returns once the small one's time predicts that the large one
fits. That is at the earliest after a delay, which doubles with every change to the small one.
"""

import collections
import math
import statistics

from dpsplit.detector.spec import NetworkName

_MAX_DETECTION_TIME_S = 0.04  # of the large network; the deadline then leaves a round trip of about 70 ms
_MAX_PERIOD_FRACTION = 0.6  # the same limit, relative to the time between two frames
_TOLERANCE_FACTOR = 1.5  # by which a running large network may exceed the limit
_TIME_RATIO = 3  # of a detection with the large network to one with the small network, rounded up
_WINDOW_FRAME_COUNT = 31  # the detections whose median time counts
_MAX_OVERLOAD_INTERVAL_S = 10.0  # A single overload may be a pause of the whole process.
_MIN_RETURN_DELAY_S = 15.0
_MAX_RETURN_DELAY_S = 1800.0


class NetworkSelector:
    """`name` is the network for the next frame. `large_time_s` is a detection's duration on the fixed input."""

    def __init__(self, *, large_time_s: float, fps: float, cameras_per_core: float = 1) -> None:
        # If the cameras of one core capture at the same time, the last one waits for the others' detections,
        # and for their decoding and sending, which take about as long.
        self._max_time_s = min(_MAX_DETECTION_TIME_S, _MAX_PERIOD_FRACTION / fps) / (2 * cameras_per_core - 1)
        self.name: NetworkName = "large" if large_time_s <= self._max_time_s else "small"
        self._durations_s: collections.deque[float] = collections.deque(maxlen=_WINDOW_FRAME_COUNT)
        self._return_delay_s = _MIN_RETURN_DELAY_S
        self._returns_at_s = -math.inf
        self._overloaded_at_s = -math.inf

    def record_detection(self, timestamp_s: float, duration_s: float) -> None:
        self._durations_s.append(duration_s)
        if len(self._durations_s) < _WINDOW_FRAME_COUNT:
            return
        median_s = statistics.median(self._durations_s)
        if self.name == "large" and median_s > _TOLERANCE_FACTOR * self._max_time_s:
            self._select_small_network(timestamp_s)
        elif self.name == "small" and timestamp_s >= self._returns_at_s and _TIME_RATIO * median_s <= self._max_time_s:
            self.name = "large"
            self._durations_s.clear()

    def record_overload(self, timestamp_s: float) -> None:
        """Note that the board's compute time is used up."""
        if timestamp_s - self._overloaded_at_s <= _MAX_OVERLOAD_INTERVAL_S:
            self._select_small_network(timestamp_s)
        self._overloaded_at_s = timestamp_s

    def _select_small_network(self, timestamp_s: float) -> None:
        self._returns_at_s = timestamp_s + self._return_delay_s
        if self.name == "large":
            self.name = "small"
            self._durations_s.clear()
            self._return_delay_s = min(2 * self._return_delay_s, _MAX_RETURN_DELAY_S)
