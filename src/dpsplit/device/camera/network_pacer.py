"""Chooses the frames of a live camera on which the network runs. No I/O.

Its inputs depend on pixels, and its verdicts change only the clean list of a release.
"""

import collections
import enum
import math
import statistics

from dpsplit.device.camera.live_timing import MIN_SPARE_S

MAX_STRIDE = 8  # the network runs on at least one of this many frames
_MAX_BUSY_FRACTION = 0.75  # of the source's time
# The link and the result take about this multiple of the reader's work beside the network. On a single core that time
# is charged too, up to a limit, above which the reader's work is mostly the decoding of a large picture.
_LINK_TIME_FACTOR = 1.4
_MAX_LINK_TIME_S = 0.03
_MAX_CREDIT_S = 0.3  # lets the frames after a short stall keep the network
_MAX_DEBT_S = 0.35  # a longer pause of the whole process says nothing about the CPU's speed
_DETECTION_WINDOW_COUNT = 5  # detections whose median time predicts the next one's
# A keyframe is deferred only after this many other frames with the network, so no board counts as slow for that.
_MIN_KEYFRAME_DISTANCE = 6
# After this many skipped frames, an overloaded board takes any frame that has time for the network. The frame that
# `MAX_STRIDE` forces could be a late one.
_MAX_TIMELY_SKIPPED_COUNT = 5
_MAX_DROPPED_COUNT = 3  # frames, from a keyframe on
_FRAMES_PER_DROP = 8  # between two keyframes; this limits the share of dropped frames


class Verdict(enum.Enum):
    DETECT = enum.auto()
    DEFER = enum.auto()  # the release has shifted candidates, and the network then runs for the result
    SKIP_LATE = enum.auto()  # the network would delay this frame too much
    SKIP_OVERLOADED = enum.auto()  # the bucket is empty
    DROP = enum.auto()  # no pixel work, since the frame has missed its slot behind a keyframe


class NetworkPacer:
    """A token bucket of compute time, which fills with the source's time. The network runs while it is not empty.

    A frame that would miss its slot skips the network too, but only while the bucket is not full, so a slow link alone
    never causes that. A keyframe takes longer to arrive and to decode than the others, and all slots wait equally long.
    So its release precedes its network when little of the deadline is left.

    A board with an empty bucket has little time to catch up after decoding a keyframe, and every frame in that backlog
    would miss its slot. It drops the first ones, which have missed theirs already.
    """

    def __init__(self, *, has_one_core: bool = False) -> None:
        self._max_link_time_s = _MAX_LINK_TIME_S if has_one_core else 0
        self._credit_s = _MAX_CREDIT_S
        self._timestamp_s = -math.inf
        self._skipped_count = 0
        self._detected_count = 0  # since the latest keyframe or skipped frame
        self._keyframe_age = 0  # frames since the latest keyframe
        self._max_dropped_count = 0  # from that keyframe on
        self._backlog_s = 0.0  # the part of the frame's delay that the reader has caused
        self._durations_s = collections.deque([0.0], _DETECTION_WINDOW_COUNT)

    def forgive_debt(self) -> None:
        self._credit_s = _MAX_CREDIT_S
        self._skipped_count = 0

    def record_detection(self, duration_s: float) -> None:
        self._durations_s.append(duration_s)

    def judge_frame(
        self, timestamp_s: float, busy_s: float, *, remaining_s: float = math.inf, is_keyframe: bool = False
    ) -> Verdict:
        """Return whether the network runs on the frame with this timestamp.

        `busy_s` is the compute time since the previous frame. It includes waits for a core, and none for the source.
        After `remaining_s`, the frame's cells would be too late for a timely reply.
        """
        other_work_s = busy_s if self._skipped_count else max(busy_s - self._durations_s[-1], 0)
        spent_s = busy_s + min(_LINK_TIME_FACTOR * other_work_s, self._max_link_time_s)
        interval_s = timestamp_s - self._timestamp_s
        earned_s = _MAX_BUSY_FRACTION * interval_s
        self._credit_s = min(max(self._credit_s + earned_s - spent_s, -_MAX_DEBT_S), _MAX_CREDIT_S)
        self._timestamp_s = timestamp_s
        self._backlog_s = min(max(self._backlog_s + busy_s - interval_s, 0), _MAX_DEBT_S)
        self._keyframe_age += 1
        if is_keyframe:
            self._max_dropped_count = min(self._keyframe_age // _FRAMES_PER_DROP, _MAX_DROPPED_COUNT)
            self._keyframe_age = 0
        verdict = self._choose_verdict(remaining_s, is_keyframe)
        self._skipped_count = 0 if verdict in (Verdict.DETECT, Verdict.DEFER) else self._skipped_count + 1
        self._detected_count = self._detected_count + 1 if verdict is Verdict.DETECT and not is_keyframe else 0
        return verdict

    def _choose_verdict(self, remaining_s: float, is_keyframe: bool) -> Verdict:
        if self._credit_s <= 0 and self._keyframe_age < self._max_dropped_count and remaining_s < 0 < self._backlog_s:
            return Verdict.DROP
        if self._skipped_count >= MAX_STRIDE - 1:
            return Verdict.DETECT
        spare_s = remaining_s - statistics.median_low(self._durations_s)
        if self._credit_s <= 0:
            is_due = self._skipped_count >= _MAX_TIMELY_SKIPPED_COUNT and 0 <= spare_s < math.inf
            return Verdict.DETECT if is_due else Verdict.SKIP_OVERLOADED
        if self._credit_s < _MAX_CREDIT_S and spare_s < 0:
            return Verdict.SKIP_LATE
        if is_keyframe and self._detected_count >= _MIN_KEYFRAME_DISTANCE and spare_s < MIN_SPARE_S:
            return Verdict.DEFER
        return Verdict.DETECT
