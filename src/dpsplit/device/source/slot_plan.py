"""A live source's slots. They are a function of its nominal rate, and of the points at which it starts and stalls.

Nothing else about a frame moves a slot. `LiveSchedule` moves the frames onto the slots instead.
"""

import collections
import math
from typing import NamedTuple

_MIN_LEAD_COUNT = 3  # intervals
_BATCH_S = 0.5  # a plan ends at a multiple of this, so a stall shows the last frame's slot only that coarsely
_ROUNDING_TOLERANCE = 1e-6  # in periods; a token bucket's rate has more slack than this


class Slot(NamedTuple):
    number: int
    time_s: float  # on the plan's time axis
    interval_s: float = 0.0  # between the source's frames


class SlotPlan:
    """The grid has a point for each frame of the source. At most one point per `period_s` on average is a slot.

    With `has_min_interval`, a slot also needs a whole period since the previous one.
    """

    def __init__(self, period_s: float, *, has_min_interval: bool) -> None:
        self.period_s = period_s
        self._has_min_interval = has_min_interval
        self.interval_s = period_s  # a new one applies from the last planned slot on
        self.slots: collections.deque[Slot] = collections.deque()  # that no frame has taken or passed
        self.last_slot = Slot(-1, -math.inf)
        self._due_s = -math.inf  # the next slot's time, if the source had a frame at every time

    def snap_time(self, time_s: float) -> float:
        """Return the point of the grid that is nearest to `time_s`. Before the first slot, that is 0."""
        if self.last_slot.number < 0:
            return 0
        origin_s = self.last_slot.time_s
        return origin_s + round((time_s - origin_s) / self.interval_s) * self.interval_s

    def extend_plan(self, time_s: float, lead_s: float) -> None:
        """Plan until at least `lead_s` after `time_s`. A plan that has run out resumes at the point nearest to it."""
        interval_s = self.interval_s
        end_s = time_s + max(lead_s, _MIN_LEAD_COUNT * max(interval_s, self.period_s))
        end_s = math.ceil(end_s / _BATCH_S) * _BATCH_S
        if self.last_slot.time_s < time_s - interval_s / 2:
            self._due_s = max(self._due_s, self.snap_time(time_s))
        min_gap_s = self.period_s * (1 - _ROUNDING_TOLERANCE) if self._has_min_interval else interval_s / 2
        while self.last_slot.time_s < end_s:
            earliest_s = max(self._due_s - interval_s / 4, self.last_slot.time_s + min_gap_s)
            slot_s = self.snap_time(earliest_s + interval_s / 2)
            self.last_slot = Slot(self.last_slot.number + 1, slot_s, interval_s)
            self.slots.append(self.last_slot)
            self._due_s = max(self._due_s, slot_s - max(interval_s, self.period_s)) + self.period_s

    def take_slot(self, time_s: float, jitter_s: float) -> Slot | None:
        """Return the first free slot that is within half an interval of `time_s`, or within `jitter_s`."""
        slots = self.slots
        while time_s - slots[0].time_s > max(slots[0].interval_s / 2, jitter_s):
            slots.popleft()
        return slots.popleft() if slots[0].time_s - time_s <= max(slots[0].interval_s / 2, jitter_s) else None
