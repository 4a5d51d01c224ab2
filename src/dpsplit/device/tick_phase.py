"""Keeps a live camera's ticks just after its frames, while the camera's clock drifts. No I/O.

The time at which a frame is ready depends on its pixels. So the camera's process asks for a shift only through a cell
of its releases, and the link reads that cell after the noise. It is a status cell of a release that has no status.
"""

import collections
import math
import statistics
from collections.abc import Sequence

from dpsplit.privacy.layout import STATUS_INTERVAL

# By status index. A positive shift delays the ticks.
PHASE_SHIFTS_S = (0.006, -0.006, 0.014, -0.014, 0.032, -0.032, 0.072, -0.072, 0.162, -0.162)
# A shift needs its cell in this many successive releases. Decoys alone give that once in 7e6 releases at most.
_REPEAT_COUNT = 3
# From the end of a frame's detection to its tick. A frame with less than the minimum waits for the next tick.
_TARGET_SLACK_S, _MIN_SLACK_S = 0.012, -0.005
# From this period on, a frame that misses its tick is late, and so are all later ones until a skip. If more than
# `_MAX_AVOIDABLE_MISS_COUNT` of the last `_JITTER_FRAME_COUNT` frames would, the target is one of these slacks.
_MIN_LONG_PERIOD_S, _LONG_SLACKS_S = 0.095, (0.026, 0.04, 0.054)
_MAX_AVOIDABLE_MISS_COUNT, _JITTER_FRAME_COUNT = 2, 100
# The Cauchy loss keeps a few late frames from moving the ticks. The least gain is that of an error of 6 ms.
_LOSS_SCALE_S, _MIN_GAIN = 0.02, 0.085
# A window outlasts the previous request and the ticks that the link has issued before it.
_MIN_WINDOW_S, _MIN_WINDOW_FRAME_COUNT = 2.0, 6


class PhaseSelector:
    """The half in the camera's process."""

    def __init__(self) -> None:
        self._frames: list[tuple[float, float]] = []  # when each was ready, and its wait behind its predecessor
        self._source_time_s = -math.inf
        self._delays_s: list[float] = []  # of the window's frames, behind their timestamps
        self._jitters_s: collections.deque[float] = collections.deque(maxlen=_JITTER_FRAME_COUNT)
        self._statuses: list[int] = []

    def observe_frame(
        self, ready_at_s: float, source_time_s: float, *, tick_s: float, period_s: float, clock_factor: float
    ) -> None:
        """Request the shift that suits the window's frames best. `tick_s` is any recent tick.

        A frame that follows its predecessor within `period_s` has to wait, since each tick takes one frame. That wait
        derives from `source_time_s` times `clock_factor`, so that a stall does not count.
        """

        def compute_loss(shift_s: float) -> float:
            slacks_s = (
                (tick_s + shift_s - time_s - wait_s - _MIN_SLACK_S) % period_s + wait_s + _MIN_SLACK_S
                for time_s, wait_s in frames
            )
            return statistics.fmean(math.log1p(((each - target_slack_s) / _LOSS_SCALE_S) ** 2) for each in slacks_s)

        frames, interval_s = self._frames, (source_time_s - self._source_time_s) * clock_factor
        self._source_time_s = source_time_s
        frames.append((ready_at_s, max(0, frames[-1][1] + period_s - interval_s) % period_s if frames else 0))
        self._delays_s.append(ready_at_s - source_time_s * clock_factor)
        if len(frames) < max(_MIN_WINDOW_FRAME_COUNT, _MIN_WINDOW_S / period_s):
            return
        median_delay_s = statistics.median(self._delays_s)
        self._jitters_s.extend(delay_s - median_delay_s for delay_s in self._delays_s)
        self._frames, self._delays_s, self._statuses = [], [], []
        target_slack_s = self._choose_slack_s() if period_s > _MIN_LONG_PERIOD_S else _TARGET_SLACK_S
        shift_s = min((each for each in PHASE_SHIFTS_S if abs(each) <= period_s / 2), key=compute_loss, default=0)
        if compute_loss(shift_s) < compute_loss(0) - _MIN_GAIN:
            self._statuses = [PHASE_SHIFTS_S.index(shift_s)] * _REPEAT_COUNT

    def _choose_slack_s(self) -> float:
        """Return the shortest slack that few recent frames would have missed, of those that the longest one admits."""
        jitters_s = [jitter_s for jitter_s in self._jitters_s if jitter_s <= _LONG_SLACKS_S[-1] - _MIN_SLACK_S]
        return next(
            slack_s
            for slack_s in (_TARGET_SLACK_S, *_LONG_SLACKS_S)
            if sum(jitter_s > slack_s - _MIN_SLACK_S for jitter_s in jitters_s) <= _MAX_AVOIDABLE_MISS_COUNT
        )

    def take_status(self, sequence: int) -> int | None:
        """Return the status index that the release with this `sequence` carries as a request, if any."""
        return self._statuses.pop() if self._statuses and sequence % STATUS_INTERVAL else None


class PhaseReader:
    """The half in the link process. It reads only the mechanism's output."""

    def __init__(self) -> None:
        self._recent_statuses: collections.deque[set[int]] = collections.deque(maxlen=_REPEAT_COUNT)

    def read_shift_s(self, statuses: Sequence[int], sequence: int) -> float:
        """Take the statuses of the next release, and return the shift whose request it completes, or 0."""
        if sequence % STATUS_INTERVAL == 0:
            return 0
        (recent := self._recent_statuses).append(set(statuses))
        if len(recent) < _REPEAT_COUNT or not (repeated := set.intersection(*recent)):
            return 0
        recent.clear()
        return PHASE_SHIFTS_S[min(repeated)]
