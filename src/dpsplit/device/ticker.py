"""The fixed schedule on which a camera's releases leave. No I/O."""

import collections
import math
from collections.abc import Sequence

from dpsplit.camera.video_schedule import FramePlan
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.device.link_messages import StartTicks
from dpsplit.device.tick_phase import PhaseReader
from dpsplit.device.transitions import FrameDue
from dpsplit.privacy.layout import STATUS_INTERVAL

# The charge of a restore assumes this limit.
MIN_PERIOD_S = 1 / MAX_FPS
# Ticks pause when no frame has been encoded for this long, and for three periods.
IDLE_TIMEOUT_S = 2.0
_MAX_MISS_COUNT, _MISS_WINDOW_TICK_COUNT = 8, 128
_MAX_SLOWDOWN_FACTOR = 64
# A file that plays in real time halves a slowdown after this many ticks. The number doubles if the slowdown returns.
_MIN_RECOVERY_TICK_COUNT, _MAX_RECOVERY_TICK_COUNT = 128, 8192
# In a file's release that has no status, this status cell says that the misses around it are repeated frames.
REPEATED_STATUS = 0
_REPEATED_TICK_COUNT = 80
_MIN_CLOCK_STEP_S = 5.0  # a step of the timestamps ends the edge's tracks
_MAX_REAL_TIME_GAP_S = 30.0  # a longer gap between a file's timestamps is shortened to this


class Ticker:
    """A recording has one tick for each frame of its `plan`. A live source has one per period, until it pauses."""

    def __init__(self, plan: FramePlan | None, *, wall_offset_s: float, is_real_time: bool = False) -> None:
        self._is_real_time = is_real_time  # no tick of a `plan` precedes its frame's timestamp
        self._lag_s = 0.0  # of the ticks behind those timestamps
        self._plan = plan
        self._wall_offset_s = wall_offset_s
        self._clock_step_s = 0.0
        self._tick_count = 0
        self._period_s = self._lead_s = self._encoded_at_s = 0.0
        self._previous_capture_s = -math.inf
        self._capture_s = math.inf
        self._missed_tick_numbers: collections.deque[int] = collections.deque(maxlen=_MAX_MISS_COUNT)
        self._slowdown_factor, self._slowdown_tick_number = 1, 0
        self._reported_tick_number = self._repeated_tick_number = -_MAX_MISS_COUNT
        self._recovery_tick_count, self._recovery_tick_number = _MIN_RECOVERY_TICK_COUNT, -math.inf
        self._phase, self._phase_shift_s = PhaseReader(), 0.0
        self._deferred_starts: collections.deque[StartTicks] = collections.deque()

    @property
    def request_at_s(self) -> float:
        """The time of the next `take_tick`. It is infinite while paused."""
        return math.inf if self.is_finished else self._capture_s - self._lead_s

    @property
    def is_finished(self) -> bool:
        return self._plan is not None and self._tick_count == len(self._plan.frame_indexes)

    @property
    def next_frame_index(self) -> int:
        return self._tick_count if self._plan is None else int(self._plan.frame_indexes[self._tick_count])

    def start_ticks(self, start: StartTicks) -> None:
        if start.is_deferred:
            self._deferred_starts.append(start)
            self._apply_due_starts()
        else:
            self._deferred_starts.clear()
            self._apply_start(start)

    def _apply_due_starts(self) -> None:
        starts = self._deferred_starts
        while starts and self._capture_s + min(self._period_s, starts[0].period_s) > starts[0].first_capture_s:
            self._apply_start(starts.popleft())

    def _apply_start(self, start: StartTicks) -> None:
        self._period_s = self._slowdown_factor * max(start.period_s, MIN_PERIOD_S)
        self._lead_s, self._phase_shift_s = self._slowdown_factor * start.lead_s, 0
        capture_s = start.first_capture_s + (self._lead_s - start.lead_s)
        self._capture_s = self._encoded_at_s = max(capture_s, self._previous_capture_s + MIN_PERIOD_S)

    def observe_reported_miss(self, tick_number: int) -> None:
        """Double a recording's period if its releases keep reporting missed ticks.

        No measured duration enters, so the schedule depends on the video's decoding time only through the releases.
        """
        self._reported_tick_number = tick_number
        if self._plan is None or tick_number <= max(self._slowdown_tick_number, self._repeated_tick_number):
            return
        (tick_numbers := self._missed_tick_numbers).append(tick_number)
        is_frequent = len(tick_numbers) == _MAX_MISS_COUNT and tick_number <= tick_numbers[0] + _MISS_WINDOW_TICK_COUNT
        if is_frequent and self._slowdown_factor < _MAX_SLOWDOWN_FACTOR:
            # The ticks resume when the missed and the requested frames could have been encoded at the new period.
            backlog_count = _MAX_MISS_COUNT + self._tick_count - tick_number
            resume_at_s = self.request_at_s + 2 * self._period_s * backlog_count
            self._slowdown_factor, self._slowdown_tick_number = 2 * self._slowdown_factor, self._tick_count
            self._period_s, self._lead_s = 2 * self._period_s, 2 * self._lead_s
            self.delay_request(resume_at_s)
            tick_numbers.clear()
            has_returned = self._tick_count < self._recovery_tick_number + self._recovery_tick_count
            tick_count = 2 * self._recovery_tick_count if has_returned else _MIN_RECOVERY_TICK_COUNT
            self._recovery_tick_count = min(tick_count, _MAX_RECOVERY_TICK_COUNT)

    def observe_statuses(self, statuses: Sequence[int], sequence: int, tick_number: int) -> None:
        """Take a release's noised statuses. A shift that they request applies after the next tick of a live source."""
        if (
            self._plan is None
            and 0 < abs(shift_s := self._phase.read_shift_s(statuses, sequence)) <= self._period_s / 2
        ):
            self._phase_shift_s = shift_s
        follows_miss = self._reported_tick_number > tick_number - _MAX_MISS_COUNT  # otherwise it is probably a decoy
        if self._is_real_time and follows_miss and REPEATED_STATUS in statuses and sequence % STATUS_INTERVAL:
            self._repeated_tick_number = tick_number + _REPEATED_TICK_COUNT
            self._missed_tick_numbers.clear()

    def delay_request(self, min_order_at_s: float) -> None:
        """Shift the schedule, if necessary. The caller's reason must not depend on pixels."""
        if (delay_s := min_order_at_s - self.request_at_s) > 0:
            self._capture_s += delay_s
            self._encoded_at_s += delay_s

    def observe_wall_offset(self, wall_offset_s: float) -> None:
        """Follow a correction of the wall clock, as after the boot of a board without a real-time clock."""
        step_s = wall_offset_s - self._wall_offset_s
        if self._plan is None and abs(step_s - self._clock_step_s) > _MIN_CLOCK_STEP_S:
            self._clock_step_s = step_s

    def record_encoded_frame(self, now_s: float) -> None:
        self._encoded_at_s = max(self._encoded_at_s, now_s)

    def take_tick(self, now_s: float) -> FrameDue | None:
        """Return the tick whose request is due, or None if the ticks pause."""
        late_s = now_s - self.request_at_s
        if self._plan is None and late_s > self._lead_s and self._period_s < math.inf:
            self.delay_request(self.request_at_s + math.ceil((late_s - self._lead_s) / self._period_s) * self._period_s)
        elif late_s > (self._lead_s if self._plan is None else self._period_s):
            self.delay_request(now_s)
        capture_s = self._capture_s
        if self.request_at_s > self._encoded_at_s + max(IDLE_TIMEOUT_S, 3 * self._period_s):
            self._capture_s = math.inf
            return None
        if self._plan is None:
            timestamp_s = capture_s + self._wall_offset_s
        else:
            timestamp_s = float(self._plan.timestamps_s[self._tick_count])
        tick = FrameDue(self.next_frame_index, timestamp_s, capture_s, self._clock_step_s)
        self._tick_count += 1
        interval_s, self._phase_shift_s = max(self._period_s + self._phase_shift_s, MIN_PERIOD_S), 0
        self._previous_capture_s, self._capture_s = capture_s, capture_s + interval_s
        if self._is_real_time and self._plan is not None and not self.is_finished:
            gap_s = min(float(self._plan.timestamps_s[self._tick_count]) - timestamp_s, _MAX_REAL_TIME_GAP_S)
            self._lag_s += self._period_s - gap_s
            self.delay_request(self.request_at_s - self._lag_s)
            self._lag_s = max(self._lag_s, 0)
            self._end_slowdown()
        self._apply_due_starts()
        return tick

    def _end_slowdown(self) -> None:
        """Halve the period, if it is due. The file goes on from its present position, and does not catch up."""
        changed_tick_number = max(self._slowdown_tick_number, self._recovery_tick_number)
        if self._slowdown_factor > 1 and self._tick_count >= changed_tick_number + self._recovery_tick_count:
            self._slowdown_factor, self._recovery_tick_number = self._slowdown_factor // 2, self._tick_count
            self._period_s, self._lead_s, self._lag_s = self._period_s / 2, self._lead_s / 2, 0
            self._encoded_at_s += self._lead_s  # the next request is later by that time
