"""When the link reads a camera's cells. No I/O.

A schedule is a sequence of slots, and each slot has a release whether or not its frame is there. A live source's slots
are its predicted timestamps. A file's slots and those of the Python interface have a fixed rate.

The times at which frames arrive and are detected depend on their pixels. So they change a schedule only through the
mechanism: `choose_request` names a status cell for a release's clean list, and `observe_statuses` takes the cells
that have passed the noise. Of a schedule's methods, only `choose_request` sees a clean value, and it changes nothing.
"""

import abc
import collections
import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from dpsplit.camera.video_schedule import FramePlan, Slot
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.device.link_messages import PlanSlots, SlotTiming, StartCalls, StartFile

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

# The first statuses move the predicted captures by these times, and the following ones multiply the wait.
_CAPTURE_SHIFTS_S = (0.002, -0.002, 0.008, -0.008, 0.032, -0.032)
_WAIT_FACTORS = (1.12, 1 / 1.12, 1.6, 1 / 1.6)
_MAX_CAPTURE_ERROR_S = 0.002  # a smaller error causes no request
_MIN_SPARE_WAIT_S = 0.001  # that remains after a request for a shorter wait
_MAX_EARLINESS_S = 2.0  # of the frames against their predicted captures; above it, the anchor applies again
_DRIFT_WINDOW_S = 2.0  # the shifts of two successive windows change the clock's rate if their signs agree
_MIN_DRIFT_WINDOW_COUNT = 16  # slots
_MIN_CLOCK_RATE = 0.9  # real seconds per second of the source
_MAX_CLOCK_RATE = 6.0
_MAX_BURST_S = 0.25  # for which slots may follow each other within `MIN_PERIOD_S`
_MIN_CAPTURE_INTERVAL_S = 0.002  # the headers' timestamps rise
_MODEL_LEAD_S = 0.5  # a new model applies to the slots from this time on, whose frames have not been detected yet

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


class RequestReader:
    """Accepts a status that two successive releases hold. Decoys alone give that once in 170,000 releases at most."""

    def __init__(self) -> None:
        self._previous_statuses: Sequence[int] = ()

    def observe_statuses(self, statuses: Sequence[int]) -> int | None:
        status = next((each for each in statuses if each in self._previous_statuses), None)
        self._previous_statuses = statuses if status is None else ()
        return status


class LiveSlots(SlotSchedule):
    """Maps the planned timestamps to the board's clock, and reads each slot's cells `wait_s` after its capture."""

    def __init__(self, wait_s: float = INITIAL_WAIT_S) -> None:
        self.wait_s = wait_s
        self._slots: collections.deque[Slot] = collections.deque()
        # The frame with the timestamp `_origin_s` is captured at `_origin_at_s`.
        self._origin_s = self._origin_at_s = 0.0
        self._clock_rate = 1.0
        self._captured_at_s = self._earliest_read_s = -math.inf
        self._window_start_s = -math.inf
        self._window_slot_count = 0
        self._window_shift_s = self._previous_drift = 0.0

    def add_slots(self, plan: PlanSlots) -> None:
        origin_s = self._origin_s if self._slots else plan.slots[0].time_s
        # A fast clock gets that far ahead only while no release carries a request.
        is_ahead = self._origin_at_s > origin_s + plan.offset_s + _MAX_EARLINESS_S
        if is_ahead or not self._slots:
            self._origin_s = origin_s
            self._origin_at_s = origin_s + plan.offset_s
            self._captured_at_s = -math.inf
        self._slots.extend(plan.slots)
        self._update_read_time()

    def take_slot(self, now_s: float) -> DueSlot:
        slot = self._slots.popleft()
        self._origin_at_s = self._predict_capture_s(slot.time_s)
        self._origin_s = slot.time_s
        self._captured_at_s = max(self._origin_at_s, self._captured_at_s + _MIN_CAPTURE_INTERVAL_S)
        self._earliest_read_s = max(self._earliest_read_s, self.read_at_s - _MAX_BURST_S) + MIN_PERIOD_S
        self.next_number = slot.number + 1
        self._follow_drift()
        self._update_read_time()
        return DueSlot(slot.number, slot.time_s, self._captured_at_s)

    def find_unprepared_number(self) -> int:
        start_s = self._origin_s + self.wait_s + _MODEL_LEAD_S
        return next((slot.number for slot in self._slots if slot.time_s > start_s), self._slots[-1].number + 1)

    def choose_request(self, slot_numbers: Collection[int | None], timing: SlotTiming | None) -> int | None:
        if timing is None:
            return None
        error_s = timing.captured_at_s - self._predict_capture_s(timing.slot_time_s)
        if abs(error_s) > _MAX_CAPTURE_ERROR_S:
            return min(range(len(_CAPTURE_SHIFTS_S)), key=lambda index: abs(_CAPTURE_SHIFTS_S[index] - error_s))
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
        return len(_CAPTURE_SHIFTS_S) + _WAIT_FACTORS.index(factor)

    def apply_request(self, status: int) -> None:
        if status < len(_CAPTURE_SHIFTS_S):
            self._origin_at_s += _CAPTURE_SHIFTS_S[status]
            self._window_shift_s += _CAPTURE_SHIFTS_S[status]
        elif status < len(_CAPTURE_SHIFTS_S) + len(_WAIT_FACTORS):
            factor = _WAIT_FACTORS[status - len(_CAPTURE_SHIFTS_S)]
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
    """One slot per period for a caller that waits for each result. `follow_outcome` schedules the next slot."""

    def __init__(self, period_s: float) -> None:
        self._period_s = max(period_s, MIN_PERIOD_S)
        self._lead_s = 0.0
        self._is_single = False
        self._previous_read_s = self._called_at_s = -math.inf

    def start_slots(self, start: StartCalls) -> None:
        self._lead_s = start.lead_s
        self._is_single = start.is_single
        self.read_at_s = max(start.captured_at_s + start.lead_s, self._previous_read_s + MIN_PERIOD_S)
        self._called_at_s = self.read_at_s

    def record_call(self, now_s: float) -> None:
        self._called_at_s = max(self._called_at_s, now_s)

    def take_slot(self, now_s: float) -> DueSlot:
        self._previous_read_s = now_s if now_s > self.read_at_s + self._lead_s else self.read_at_s
        self.read_at_s = math.inf
        self.next_number += 1
        return DueSlot(self.next_number - 1, self._previous_read_s, self._previous_read_s - self._lead_s)

    def follow_outcome(self, now_s: float) -> bool:
        """Return False if the slots pause.

        The next slot leaves the whole lead after the outcome. An edge could otherwise delay its reply until the time
        that the boxes take decides whether the next call reaches its slot.
        """
        if self.read_at_s < math.inf:
            return True
        if self._is_single or now_s > self._called_at_s + max(CALL_IDLE_TIMEOUT_S, 3 * self._period_s):
            return False
        self.read_at_s = max(self._previous_read_s + self._period_s, now_s + self._lead_s)
        return True
