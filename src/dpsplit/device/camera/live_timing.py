"""What the camera's process tells the link about a live source's schedule. No I/O.

The planned slots and their rounded anchor reach the link's schedule directly. The measured timing depends on pixels,
so it reaches the schedule only through the mechanism.
"""

import bisect
import collections
import math
import statistics
from collections.abc import Iterable

from dpsplit.device.camera.results import HANDOVER_TIMEOUT_S
from dpsplit.device.link.offload_queue import REPLY_TIMEOUT_S
from dpsplit.device.link_messages import PlanSlots, SlotTiming
from dpsplit.device.source.video_schedule import SlotAssignment

_ANCHOR_STEP_S = 0.02
_WINDOW_COUNT = 300  # frames
_COLD_FRAME_COUNT = 6  # a run's first frames wait for tables and caches, and are soon forgotten
_UNCOVERED_COUNT = 1  # of the window's frames that a timely wait could cover, this many may miss their slots
_MARGIN_S = 0.001
_REPLY_MARGIN_S = 0.004  # covers the link's steps of the wait
# From a reply to its written result. The other cameras of a core can get their replies at the same time.
_RESULT_TIME_S = 0.0015
_RESPONSE_WINDOW_COUNT = 60
_RESPONSE_FRACTION = 0.95  # of the recent replies, which the wait leaves time for
# Behind a short round trip, the wait grows by half of the time that exceeds the first value, up to the second.
MIN_SPARE_S = 0.04
_MAX_EXTRA_WAIT_S = 0.025
# A camera needs a longer wait than the deadline leaves if this many of its last frames do, and some of the very last.
_MIN_LATE_COUNT = 24
_LATE_WINDOW_COUNT = 150
_MIN_RECENT_LATE_COUNT = 4
_RECENT_COUNT = 30
# Both counts are this many times as high on an overloaded board, which loses a few frames after each keyframe anyway.
_OVERLOADED_LATE_FACTOR = 2
_MIN_SLOW_COUNT = 60  # successive frames, after which a camera is reported as late
_UPDATE_INTERVAL_COUNT = 4


def round_anchor_s(time_s: float) -> float:
    """Return the only form in which the time of a frame or a call reaches the link without noise."""
    return math.ceil(time_s / _ANCHOR_STEP_S) * _ANCHOR_STEP_S


def _find_slow_time_s(times_s: collections.deque[float]) -> float:
    """Return the time that `_RESPONSE_FRACTION` of `times_s` do not exceed."""
    sorted_times_s = sorted(times_s)
    return sorted_times_s[int(_RESPONSE_FRACTION * len(sorted_times_s))]


class LiveTiming:
    """Chooses the wait from a frame's capture to the time at which the link reads its cells.

    The wait covers nearly all frames whose replies can be on time. A rare later frame loses only its own slot.

    If many frames are later, the wait covers them too, since they would otherwise be missing from the counts.
    """

    def __init__(self, cameras_per_core: float = 1) -> None:
        self._result_wait_s = _RESULT_TIME_S * (cameras_per_core - 1)
        self._delays_s: collections.deque[float] = collections.deque(maxlen=_WINDOW_COUNT)
        self._frame_count = 0
        self._planned_number = -1
        self._connection_number: int | None = None  # of the latest anchor
        self._response_times_s: collections.deque[float] = collections.deque([0], _RESPONSE_WINDOW_COUNT)
        self._output_times_s: collections.deque[float] = collections.deque([0], _RESPONSE_WINDOW_COUNT)
        self.max_wait_s = REPLY_TIMEOUT_S  # with a longer wait, over a twentieth of the replies would be late
        self._wait_s = 0.0
        self.is_late = False  # the wait is too long for the deadline
        self.is_overloaded = False  # the owner sets it
        self._slow_count = 0

    @property
    def is_camera_late(self) -> bool:
        """Whether the wait has been too long for a while, and takes more of the deadline than the replies do."""
        return self._slow_count >= _MIN_SLOW_COUNT

    @property
    def reply_time_s(self) -> float:
        """From a capture until nearly all replies have come, or 0 if they cannot be on time."""
        spare_s = max(self.max_wait_s - self._wait_s - _REPLY_MARGIN_S, 0)
        return 0 if self.is_late else REPLY_TIMEOUT_S - spare_s

    def build_plan(self, assignment: SlotAssignment) -> PlanSlots | None:
        """Return the planned slots that the link lacks, if there are any."""
        slots = tuple(slot for slot in assignment.planned_slots if slot.number > self._planned_number)
        if not slots:
            return None
        self._planned_number = slots[-1].number
        if assignment.connection_number == self._connection_number:
            return PlanSlots(slots)
        self._connection_number = assignment.connection_number
        anchor_s = round_anchor_s(slots[0].time_s + assignment.offset_s)
        return PlanSlots(slots, anchor_s - slots[0].time_s)

    def observe_responses(self, response_times_s: Iterable[float]) -> None:
        """Take times from a slot to its reply."""
        self._response_times_s.extend(response_times_s)

    def observe_output_time(self, duration_s: float) -> None:
        """Take the time from a reply to its written result. Any thread may call this."""
        self._output_times_s.append(duration_s)

    def observe_frame(self, assignment: SlotAssignment, ready_at_s: float) -> SlotTiming | None:
        """Take the time at which a frame's cells are ready, and return the timing that the link should have."""
        if assignment.slot is None:
            return None
        captured_at_s = assignment.slot.time_s + assignment.offset_s
        self._update_wait(ready_at_s - captured_at_s)
        self._slow_count = self._slow_count + 1 if self.is_late and self._wait_s > REPLY_TIMEOUT_S / 2 else 0
        return SlotTiming(
            captured_at_s, assignment.slot.time_s, self._wait_s, math.inf if self.is_late else self.max_wait_s
        )

    def _update_wait(self, delay_s: float) -> None:
        self._delays_s.append(delay_s)
        self._frame_count += 1
        if self._frame_count == 2 * _COLD_FRAME_COUNT:
            self._delays_s = collections.deque(list(self._delays_s)[_COLD_FRAME_COUNT:], _WINDOW_COUNT)
        if self._frame_count % _UPDATE_INTERVAL_COUNT != 1 and delay_s + _MARGIN_S <= self._wait_s:
            return
        timeout_s = min(REPLY_TIMEOUT_S, HANDOVER_TIMEOUT_S - _find_slow_time_s(self._output_times_s))
        max_wait_s = timeout_s - _find_slow_time_s(self._response_times_s) - self._result_wait_s
        self.max_wait_s = max_wait_s
        delays_s = list(self._delays_s)
        recent_delays_s = delays_s[-_RECENT_COUNT:]
        timely_delays_s = sorted(delays_s)
        del timely_delays_s[bisect.bisect(timely_delays_s, max_wait_s) :]
        factor = _OVERLOADED_LATE_FACTOR if self.is_overloaded else 1
        self.is_late = not timely_delays_s or (
            len(delays_s) - len(timely_delays_s) >= factor * _MIN_LATE_COUNT
            and sum(each > max_wait_s for each in recent_delays_s) >= factor * _MIN_RECENT_LATE_COUNT
            and sum(each > max_wait_s for each in delays_s[-_LATE_WINDOW_COUNT:]) >= factor * _MIN_LATE_COUNT
        )
        if self.is_late:
            self._wait_s = sorted(recent_delays_s)[-_UNCOVERED_COUNT - 1 :][0] + _MARGIN_S
            if statistics.median(recent_delays_s) > max_wait_s:  # few results can be on time, so the counts come first
                self._wait_s += _MAX_EXTRA_WAIT_S
            return
        wait_s = min(timely_delays_s[-_UNCOVERED_COUNT - 1 :][0] + _MARGIN_S, max_wait_s)
        self._wait_s = wait_s + min(max(max_wait_s - wait_s - MIN_SPARE_S, 0) / 2, _MAX_EXTRA_WAIT_S)
