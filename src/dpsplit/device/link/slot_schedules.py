"""When the link reads a camera's cells. No I/O.

A schedule is a sequence of slots, and each slot has a release whether or not its frame is there. A live source's slots
have its nominal rate, and start at one rounded anchor. A file's slots and those of the Python interface start at a
fixed rate.

The times at which frames arrive and are detected depend on their pixels. So they change a schedule only through the
mechanism: `choose_request` names a status cell for a release's clean list, and `apply_request` and `observe_release`
take the cells that have passed the noise. Only `choose_request` sees a clean value, and it changes nothing. The one
exception is the time of the latest call, which pauses `CallSlots` after `CALL_IDLE_TIMEOUT_S`.
"""

import abc
import collections
import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.device.link_messages import PlanSlots, SlotTiming, StartCalls, StartFile
from dpsplit.device.source.slot_plan import Slot
from dpsplit.device.source.video_schedule import FramePlan

# The charge of a restore assumes that slots have this mean interval or a longer one.
MIN_PERIOD_S = 1 / MAX_FPS
# The camera's process detects a file this many frames ahead of its slots.
FILE_LOOKAHEAD_COUNT = 16
# The slots of the Python interface pause when no call has come for this long, and for three periods.
CALL_IDLE_TIMEOUT_S = 2.0
# From a live frame's capture to the time at which the link reads its cells.
INITIAL_WAIT_S = 0.03
MIN_WAIT_S = 0.004
MAX_WAIT_S = 1.0

# The first statuses move the predicted captures (see `_list_shifts_s`), and the following ones multiply the wait.
_SHIFT_COUNT = 6
_WAIT_FACTORS = (1.12, 1 / 1.12, 1.6, 1 / 1.6)
_MAX_CAPTURE_ERROR_S = 0.002  # a smaller error causes no request
_MIN_SPARE_WAIT_S = 0.001  # that remains after a request for a shorter wait
_SMALL_SHIFT_S = 0.002
_MIN_LARGE_SHIFT_S = 0.032
_LARGE_SHIFT_FRACTION = 1 / 3  # of the interval between two slots, since a low rate has few requests
_DRIFT_WINDOW_S = 2.0  # the shifts of two successive windows change the clock's rate if their signs agree
_MIN_DRIFT_WINDOW_COUNT = 16  # slots
_MIN_CLOCK_RATE = 0.9  # real seconds per second of the source
_MAX_CLOCK_RATE = 6.0
_MAX_BURST_S = 0.25  # for which slots may follow each other within `MIN_PERIOD_S`
_MIN_CAPTURE_INTERVAL_S = 0.002  # the headers' timestamps rise
_MODEL_LEAD_S = 0.5  # a new model applies to the slots from this time on, whose frames have not been detected yet

# The first statuses move the next slot of the Python interface by these times. The following one restores its `fps`.
_CALL_SHIFTS_S = (0.008, -0.008, 0.032, -0.032)
_RESET_STATUS = len(_CALL_SHIFTS_S)
# A call should precede its slot by between these multiples of the lead.
_MIN_CALL_LEAD_FACTOR = 0.5
_MAX_CALL_LEAD_FACTOR = 1.15
_MAX_CALL_EXCESS_S = 0.1  # a call that is this much earlier still asks for `_RESET_STATUS`
_INTERVAL_GAIN = 1 / 8  # the share of a slot's displacement that changes the interval
_CALL_WINDOW_COUNT = 3  # intervals between slots without a miss
_MAX_CALL_SPREAD_FACTOR = 1.5  # of the period; a caller whose intervals differ more gets a slot in every period

_SLOWDOWN_STATUS = 0
_MIN_FILE_LEAD_COUNT = 4  # a file slows down if fewer frames than this are detected ahead
_SLOWDOWN_FACTOR = 1.5
_MAX_SLOWDOWN_FACTOR = 64
_RECOVERY_FACTOR = 0.995  # of the slowdown, per slot
_MAX_FILE_LAG_S = 1.0  # that a file in real time catches up on
_MAX_REAL_TIME_GAP_S = 30.0  # a longer gap between a file's timestamps is shortened to this


class DueSlot(NamedTuple):
    number: int
    timestamp_s: float  # on the source's time axis
    captured_at_s: float  # predicted


class SlotSchedule(abc.ABC):
    """Call `take_slot` at `read_at_s`, which is infinite while there is no slot."""

    read_at_s = math.inf
    next_number = 0  # no later slot has a lower number

    @abc.abstractmethod
    def take_slot(self, now_s: float) -> DueSlot: ...

    def find_unprepared_number(self) -> int:
        """Return the number of a slot from which on the camera's process has detected no frame yet."""
        return self.next_number

    def choose_request(self, slot_numbers: Collection[int | None], timing: SlotTiming | None) -> int | None:
        """Return the status that would improve the schedule, given the slots whose frames wait in the link."""
        return None

    def apply_request(self, status: int) -> None:  # noqa: B027 (a schedule may have no requests)
        """Take a status that has passed the noise."""

    def observe_release(self, *, reports_miss: bool) -> None:  # noqa: B027
        """Take whether the latest slot's release holds the cell of a missed slot, after the noise."""


class RequestReader:
    """Accepts a status that two successive releases hold. Decoys alone give that once in 170,000 releases at most."""

    def __init__(self) -> None:
        self._previous_statuses: Sequence[int] = ()

    def observe_statuses(self, statuses: Sequence[int]) -> int | None:
        status = next((each for each in statuses if each in self._previous_statuses), None)
        self._previous_statuses = statuses if status is None else ()
        return status


def _list_shifts_s(interval_s: float) -> tuple[float, ...]:
    """Return the shift of each status. At 15 frames/s they are 2, 8 and 32 ms, in both directions."""
    large_s = max(_MIN_LARGE_SHIFT_S, _LARGE_SHIFT_FRACTION * interval_s)
    medium_s = math.sqrt(_SMALL_SHIFT_S * large_s)
    return _SMALL_SHIFT_S, -_SMALL_SHIFT_S, medium_s, -medium_s, large_s, -large_s


def _find_nearest_index(shifts_s: Sequence[float], error_s: float) -> int:
    return min(range(len(shifts_s)), key=lambda index: abs(shifts_s[index] - error_s))


class LiveSlots(SlotSchedule):
    """Maps the planned slots to the board's clock, and reads each slot's cells `wait_s` after its capture."""

    def __init__(self, wait_s: float = INITIAL_WAIT_S) -> None:
        self.wait_s = wait_s
        self._slots: collections.deque[Slot] = collections.deque()
        # The frame of the slot at `_origin_s` is captured at `_origin_at_s`.
        self._origin_s = self._origin_at_s = 0.0
        self._clock_rate = 1.0
        self._interval_s = 0.0  # from the latest slot to the next one
        self._captured_at_s = self._earliest_read_s = -math.inf
        self._window_start_s = -math.inf
        self._window_slot_count = 0
        self._window_shift_s = self._previous_drift = 0.0

    def add_slots(self, plan: PlanSlots) -> None:
        if plan.offset_s is not None and not self._slots:
            self._origin_s = plan.slots[0].time_s
            self._origin_at_s = self._origin_s + plan.offset_s
            self._captured_at_s = self._window_start_s = -math.inf
        self._slots.extend(plan.slots)
        self._update_read_time()

    def take_slot(self, now_s: float) -> DueSlot:
        slot = self._slots.popleft()
        if self._slots:
            self._interval_s = self._slots[0].time_s - slot.time_s
        self._origin_at_s = self._predict_capture_s(slot.time_s)
        self._origin_s = slot.time_s
        self._captured_at_s = max(self._origin_at_s, self._captured_at_s + _MIN_CAPTURE_INTERVAL_S)
        self._earliest_read_s = max(self._earliest_read_s, self.read_at_s - _MAX_BURST_S) + MIN_PERIOD_S
        self.next_number = slot.number + 1
        self._follow_drift()
        self._update_read_time()
        return DueSlot(slot.number, slot.time_s, self._captured_at_s)

    def find_unprepared_number(self) -> int:
        """The end of the plan must not decide this, since it shows a backlog."""
        if not self._interval_s:
            return self.next_number + len(self._slots)
        return self.next_number + math.ceil((self.wait_s + _MODEL_LEAD_S) / self._interval_s)

    def choose_request(self, slot_numbers: Collection[int | None], timing: SlotTiming | None) -> int | None:
        if timing is None:
            return None
        error_s = timing.captured_at_s - self._predict_capture_s(timing.slot_time_s)
        if abs(error_s) > _MAX_CAPTURE_ERROR_S:
            return _find_nearest_index(_list_shifts_s(self._interval_s), error_s)
        target_s = min(max(timing.wait_s + error_s, MIN_WAIT_S), MAX_WAIT_S)
        small_factor, _, large_factor, _ = _WAIT_FACTORS
        max_wait_s = timing.max_wait_s + error_s
        if self.wait_s > max_wait_s > MIN_WAIT_S:
            factor = 1 / (large_factor if self.wait_s > max_wait_s * small_factor**3 else small_factor)
        elif target_s > self.wait_s and self.wait_s * small_factor <= max_wait_s:
            factor = (
                large_factor
                if min(target_s * small_factor**2, max_wait_s) > self.wait_s * large_factor
                else small_factor
            )
        elif target_s + _MIN_SPARE_WAIT_S < self.wait_s / small_factor:
            factor = 1 / (large_factor if target_s < self.wait_s / large_factor else small_factor)
        else:
            return None
        return _SHIFT_COUNT + _WAIT_FACTORS.index(factor)

    def apply_request(self, status: int) -> None:
        if status < _SHIFT_COUNT:
            shift_s = _list_shifts_s(self._interval_s)[status]
            self._origin_at_s += shift_s
            self._window_shift_s += shift_s
        elif status < _SHIFT_COUNT + len(_WAIT_FACTORS):
            factor = _WAIT_FACTORS[status - _SHIFT_COUNT]
            self.wait_s = min(max(self.wait_s * factor, MIN_WAIT_S), MAX_WAIT_S)
        self._update_read_time()

    def _predict_capture_s(self, time_s: float) -> float:
        return self._origin_at_s + (time_s - self._origin_s) * self._clock_rate

    def _update_read_time(self) -> None:
        self.read_at_s = math.inf
        if self._slots:
            self.read_at_s = max(self._predict_capture_s(self._slots[0].time_s) + self.wait_s, self._earliest_read_s)

    def _follow_drift(self) -> None:
        """Learn the rate of the source's clock from the shifts, so that a drift does not keep displacing boxes."""
        self._window_slot_count += 1
        duration_s = self._origin_s - self._window_start_s
        is_complete = duration_s >= _DRIFT_WINDOW_S and self._window_slot_count >= _MIN_DRIFT_WINDOW_COUNT
        if not (is_complete and self._window_shift_s):
            return
        drift = self._window_shift_s / duration_s
        if drift * self._previous_drift > 0:
            correction = min(drift, self._previous_drift, key=abs)
            self._clock_rate = min(max(self._clock_rate + correction, _MIN_CLOCK_RATE), _MAX_CLOCK_RATE)
            drift = 0
        self._previous_drift = drift
        self._window_start_s = self._origin_s
        self._window_slot_count = 0
        self._window_shift_s = 0


class FileSlots(SlotSchedule):
    """One slot for each frame of the `plan`. With `is_real_time`, no slot precedes its frame's timestamp."""

    def __init__(self, plan: FramePlan, *, is_real_time: bool) -> None:
        self._numbers: list[int] = plan.frame_indexes.tolist()
        self._timestamps_s: list[float] = plan.timestamps_s.tolist()
        self._is_real_time = is_real_time
        self._position = 0
        self._period_s = MIN_PERIOD_S
        self._slowdown_factor = 1.0
        self._lag_s = 0.0  # of the slots behind the timestamps
        self.next_number = self._get_number(0)

    @property
    def is_finished(self) -> bool:
        return self._position == len(self._numbers)

    def start_slots(self, start: StartFile, now_s: float) -> None:
        self._period_s = max(start.period_s, MIN_PERIOD_S)
        self.read_at_s = math.inf if self.is_finished else now_s + start.lead_s

    def take_slot(self, now_s: float) -> DueSlot:
        """After a delay of the link, the file goes on from its present position, and does not catch up."""
        interval_s = self._period_s * self._slowdown_factor
        read_at_s = now_s if now_s > self.read_at_s + MIN_PERIOD_S else self.read_at_s
        slot = DueSlot(self.next_number, self._timestamps_s[self._position], read_at_s)
        self._position += 1
        self.next_number = self._get_number(self._position)
        self._slowdown_factor = max(1, self._slowdown_factor * _RECOVERY_FACTOR)
        if self._is_real_time and not self.is_finished:
            lag_s = (
                self._lag_s
                + interval_s
                - min(self._timestamps_s[self._position] - slot.timestamp_s, _MAX_REAL_TIME_GAP_S)
            )
            interval_s -= min(lag_s, 0)
            self._lag_s = min(max(lag_s, 0), _MAX_FILE_LAG_S)
        self.read_at_s = math.inf if self.is_finished else read_at_s + interval_s
        return slot

    def find_unprepared_number(self) -> int:
        return self._get_number(self._position + FILE_LOOKAHEAD_COUNT + 1)

    def choose_request(self, slot_numbers: Collection[int | None], timing: SlotTiming | None) -> int | None:
        if self.is_finished:
            return None
        position = min(self._position + _MIN_FILE_LEAD_COUNT, len(self._numbers)) - 1
        return None if self._numbers[position] in slot_numbers else _SLOWDOWN_STATUS

    def apply_request(self, status: int) -> None:
        """Lengthen the period, and pause until the camera's process can be ahead again."""
        if status == _SLOWDOWN_STATUS:
            self._slowdown_factor = min(self._slowdown_factor * _SLOWDOWN_FACTOR, _MAX_SLOWDOWN_FACTOR)
            self.read_at_s += FILE_LOOKAHEAD_COUNT * self._period_s * self._slowdown_factor

    def _get_number(self, position: int) -> int:
        return self._numbers[position] if position < len(self._numbers) else max(self._numbers[-1:], default=0) + 1


class CallSlots(SlotSchedule):
    """Slots for a caller that waits for each result. They are at least `period_s` apart, and follow a slower caller.

    After a release that reports a miss, the next slot follows within a period. After any other, `follow_outcome`
    schedules it. Such misses and the requests set the interval, so it settles at that of a steady caller.
    """

    def __init__(self, period_s: float) -> None:
        self._period_s = max(period_s, MIN_PERIOD_S)
        self._interval_s = self._period_s
        self._lead_s = 0.0
        self._previous_read_s = self._called_at_s = -math.inf
        self._filled_read_s = -math.inf  # of the latest slot whose release has reported no miss
        self._filled_intervals_s = collections.deque[float](maxlen=_CALL_WINDOW_COUNT)
        self._has_miss = False  # since then
        self._has_release = False  # the latest slot has one
        self._shift_s = 0.0

    def start_slots(self, start: StartCalls) -> None:
        self._lead_s = start.lead_s
        self.read_at_s = max(start.captured_at_s + start.lead_s, self._previous_read_s + MIN_PERIOD_S)
        self._called_at_s = self.read_at_s
        self._interval_s = self._period_s
        self._filled_read_s = -math.inf

    def record_call(self, now_s: float) -> None:
        self._called_at_s = max(self._called_at_s, now_s)

    def take_slot(self, now_s: float) -> DueSlot:
        self._previous_read_s = now_s if now_s > self.read_at_s + self._lead_s else self.read_at_s
        self.read_at_s = math.inf
        self.next_number += 1
        self._has_release = False
        self._shift_s = 0
        return DueSlot(self.next_number - 1, self._previous_read_s, self._previous_read_s - self._lead_s)

    def choose_request(self, slot_numbers: Collection[int | None], timing: SlotTiming | None) -> int | None:
        if timing is None or timing.captured_at_s < self._filled_read_s:
            return None
        lead_s = self._previous_read_s - timing.captured_at_s
        min_lead_s = _MIN_CALL_LEAD_FACTOR * self._lead_s
        max_lead_s = _MAX_CALL_LEAD_FACTOR * self._lead_s
        if lead_s >= min_lead_s and (lead_s <= max_lead_s or self._interval_s == self._period_s):
            return None
        if lead_s > max_lead_s + _MAX_CALL_EXCESS_S:
            return _RESET_STATUS
        return _find_nearest_index(_CALL_SHIFTS_S, (min_lead_s + max_lead_s) / 2 - lead_s)

    def observe_release(self, *, reports_miss: bool) -> None:
        self._has_release = True
        if reports_miss:
            self._has_miss = True
            if not self._is_idle(self._previous_read_s):
                self.read_at_s = self._previous_read_s + self._period_s
            return
        self._filled_intervals_s.append(self._previous_read_s - self._filled_read_s)
        if self._has_miss:
            self._follow_misses()
        self._has_miss = False
        self._filled_read_s = self._previous_read_s

    def apply_request(self, status: int) -> None:
        if status < _RESET_STATUS:
            self._shift_s = _CALL_SHIFTS_S[status]
            self._interval_s = max(self._interval_s + _INTERVAL_GAIN * self._shift_s, self._period_s)
        elif status == _RESET_STATUS:
            self._interval_s = self._period_s

    def follow_outcome(self, number: int, now_s: float) -> bool:
        """Take the outcome of the slot `number`. Return False if the slots pause.

        The next slot leaves the whole lead after the outcome. An edge could otherwise delay its reply until the time
        that the boxes take decides whether the next call reaches its slot.
        """
        if self.read_at_s < math.inf or number != self.next_number - 1:
            return True
        if self._is_idle(now_s):
            return False
        interval_s = max(self._interval_s + self._shift_s, self._period_s) if self._has_release else self._period_s
        self.read_at_s = max(self._previous_read_s + interval_s, now_s + self._lead_s + max(self._shift_s, 0))
        return True

    def _is_idle(self, now_s: float) -> bool:
        return now_s > self._called_at_s + max(CALL_IDLE_TIMEOUT_S, 3 * self._period_s)

    def _follow_misses(self) -> None:
        intervals_s = self._filled_intervals_s
        if math.inf in intervals_s or max(intervals_s) > min(intervals_s) + _MAX_CALL_SPREAD_FACTOR * self._period_s:
            self._interval_s = self._period_s
        elif min(intervals_s) > self._interval_s + self._period_s / 2:
            self._interval_s = sum(intervals_s) / len(intervals_s)
        else:
            self._interval_s += _INTERVAL_GAIN * max(intervals_s[-1] - self._interval_s, 0)
