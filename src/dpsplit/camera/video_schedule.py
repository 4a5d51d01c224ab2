"""Which frames of a source are used. Decisions read timestamps and the clock, never pixels.

A live source's *slots* are its predicted timestamps, planned some seconds ahead from the earlier timestamps alone.
Arrival times depend on the frames' sizes, so they only give `SlotAssignment.offset_s`.
"""

import collections
import itertools
import math
import statistics
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import UnavailableError
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S

STALL_TIMEOUT_S = 5.0
# A server may begin a connection with cached frames, which an earlier connection or run has already released.
WARM_UP_S = 1.0
_MAX_BACKLOG_S = 2.0
# Slots are planned this far ahead, which exceeds any backlog, so the time of their planning does not show.
_PLAN_LEAD_S = 2.5
_MIN_PLAN_LEAD_COUNT = 3  # intervals
_BACKLOG_PLAN_LEAD_S = 30.0  # covers a reconnection and the wait for its keyframe
_FIT_INTERVAL_S = 0.5
_MAX_EXACT_ERROR_S = 0.0002  # of a prediction; a smaller one saves the next fit
_SHORT_FIT_S = 1.5  # shows a change of the rate
_MIN_SHORT_FIT_COUNT = 7  # timestamps
_MAX_FIT_COUNT = 300
_MAX_FIT_DEVIATIONS = 4  # of the short fit's interval from the long fit's; above them, the rate has changed
_RATE_HOLD_S = 10.0  # for which the slots keep their rate while a source omits frames, as a smart codec does
_MAX_MULTIPLE_ERROR = 0.2
_MIN_GAP_FACTOR = 1.7  # an interval of this many usual ones has lost a frame
_JITTER_TOLERANCE_FACTOR = 2.5  # times the timestamps' deviation
_ARRIVAL_WINDOW_S = 1.0
_MAX_PROMPT_FRACTION = 0.75  # of the interval between two frames, within which a frame counts as read at once
_CLOCK_WINDOW_S, _MIN_CLOCK_SAMPLE_COUNT = 3.0, 8  # real seconds
# The delay may grow this much faster than the clock's measured drift, and by the drift of any oscillator.
_DRIFT_MARGIN_FACTOR, _MIN_DRIFT = 1.1, 0.001
_MIN_MEDIAN_FRACTION = 0.92  # of the mean interval, above which the intervals count as alike
_MIN_SUSPECT_RATIO = 1.01  # up to which a camera's wall clock may drift too
_MIN_IDLE_S = 0.002  # a read that finds its data takes less
_MAX_REORDERING_S = 1.0
_MIN_GAP_S = 0.9  # a missing segment is at least this long
_RATE_WINDOW_S, _RATE_TOLERANCE = 5.0, 1.1
_TIMESTAMP_TOLERANCE_S = 0.002  # Matroska rounds timestamps to milliseconds
# The first frame lies this far inside its frame period, so that rounded timestamps do not cross a period's boundary.
_PERIOD_PHASE = 0.25
# A frame that has come just after an empty period lies this far inside that period from then on.
_LATE_PERIOD_PHASE = 0.9
_ROUNDING_TOLERANCE = 1e-6  # in periods; a token bucket's rate has more slack than this


class BacklogError(UnavailableError):
    """A stream is too much for its decoder or its link, which depends on its pixels."""


class FramePlan(NamedTuple):
    """The frames of a file that will be used, as its packets' timestamps predict them."""

    frame_indexes: NDArray[np.int64]
    timestamps_s: NDArray[np.float64]


class Slot(NamedTuple):
    number: int
    time_s: float  # on the source's time axis
    tolerance_s: float  # by which the timestamp of its frame may differ


class SlotAssignment(NamedTuple):
    """Where a live frame stands in its source's schedule."""

    slot: Slot | None  # None until the plan has followed a rise of the frame rate
    planned_slots: tuple[Slot, ...]  # `slot`, and all later ones
    offset_s: float  # from a timestamp to the earliest arrival of its frame; it depends on pixels
    busy_s: float = 0.0  # since the previous frame that passed, the time in which the reader did not wait for data
    is_reordered: bool = False  # the source sends frames out of order


class _Fit(NamedTuple):
    """The timestamps are `origin_s` plus multiples of `interval_s`."""

    origin_s: float
    interval_s: float
    deviation_s: float = 0.0  # of a timestamp
    interval_error_s: float = 0.0


def _fit_timestamps(times_s: NDArray[np.float64]) -> _Fit:
    """Fit a line to at least two rising timestamps. A lost frame leaves a gap, unless the frames come in bursts."""
    intervals_s = np.diff(times_s)
    usual_s = intervals_s[intervals_s <= 3 * np.sort(intervals_s)[len(intervals_s) * 3 // 4]].mean()
    ratios = intervals_s / usual_s
    has_bursts = np.count_nonzero(ratios < 0.25) > len(ratios) / 4
    return _fit_line(times_s, np.where((ratios > _MIN_GAP_FACTOR) & (not has_bursts), ratios.round(), 1))


def _fit_full_rate(times_s: NDArray[np.float64], min_interval_s: float) -> _Fit | None:
    """Return the grid of a source that omits frames, if its intervals are multiples of at least `min_interval_s`."""
    intervals_s = np.diff(times_s)
    usual_s = intervals_s[intervals_s < _MIN_GAP_FACTOR * intervals_s.min()].mean()
    ratios = intervals_s / usual_s
    has_multiples = ratios.max() > _MIN_GAP_FACTOR and np.abs(ratios - ratios.round()).max() < _MAX_MULTIPLE_ERROR
    return _fit_line(times_s, ratios.round()) if has_multiples and usual_s >= min_interval_s else None


def _fit_line(times_s: NDArray[np.float64], step_counts: NDArray[np.float64]) -> _Fit:
    indexes = np.append(0, np.cumsum(step_counts))
    centered_indexes = indexes - indexes.mean()
    centered_times_s = times_s - times_s.mean()
    index_spread = centered_indexes @ centered_indexes
    interval_s = float(centered_indexes @ centered_times_s / index_spread)
    deviation_s = float(np.std(centered_times_s - interval_s * centered_indexes))
    origin_s = float(times_s.mean() + interval_s * centered_indexes[-1])
    return _Fit(origin_s, interval_s, deviation_s, deviation_s / math.sqrt(index_spread))


class _SlotPlan:
    """Predicts timestamps from earlier ones, and gives a slot to at most one per `period_s` on average."""

    def __init__(self, period_s: float, *, has_min_interval: bool) -> None:
        self.period_s = period_s
        self._has_min_interval = has_min_interval
        self._times_s: collections.deque[float] = collections.deque(maxlen=_MAX_FIT_COUNT)
        self._fit = _Fit(0, period_s)
        self._is_fit_exact = False  # it has predicted every timestamp since it was computed
        self._fitted_at_s = -math.inf
        self.slots: collections.deque[Slot] = collections.deque()  # that no frame has taken or passed
        self.last_slot = Slot(-1, -math.inf, 0)
        self._due_s = -math.inf  # the next slot's time, if the source had a frame at every time

    def start_connection(self) -> None:
        self._times_s.clear()
        self._is_fit_exact = False
        self._fitted_at_s = -math.inf

    def shift_timestamps(self, shift_s: float) -> None:
        """Move the connection's timestamps onto the schedule's time axis."""
        self._times_s = collections.deque((time_s + shift_s for time_s in self._times_s), _MAX_FIT_COUNT)

    def add_timestamp(self, time_s: float) -> None:
        if self._is_fit_exact:
            errors_s = time_s - self.snap_timestamp(time_s), time_s - self._times_s[-1] - self._fit.interval_s
            self._is_fit_exact = max(map(abs, errors_s)) < _MAX_EXACT_ERROR_S
        self._times_s.append(time_s)

    def snap_timestamp(self, time_s: float) -> float:
        """Return the predicted timestamp that is nearest to `time_s`."""
        origin_s, interval_s, _, _ = self._fit
        return origin_s + round((time_s - origin_s) / interval_s) * interval_s

    def extend_plan(self, lead_s: float) -> None:
        """Plan the slots from the latest timestamp until at least `lead_s` after it."""
        time_s = self._times_s[-1]
        if time_s < self._fitted_at_s + _FIT_INTERVAL_S and self.last_slot.time_s >= time_s + lead_s:
            return
        self._fitted_at_s = time_s
        if not self._is_fit_exact:
            self._fit = self._fit_grid()
            self._is_fit_exact = len(self._times_s) >= _MIN_SHORT_FIT_COUNT
        origin_s, interval_s, deviation_s, _ = self._fit
        is_decimated = interval_s * _RATE_TOLERANCE < self.period_s
        tolerance_s = max(interval_s / 2, 0 if is_decimated else _JITTER_TOLERANCE_FACTOR * deviation_s)
        end_s = time_s + max(lead_s + _FIT_INTERVAL_S, _MIN_PLAN_LEAD_COUNT * max(interval_s, self.period_s))
        self._due_s = max(self._due_s, time_s - interval_s / 4)
        while self.last_slot.time_s < end_s:
            min_gap_s = self.period_s * (1 - _ROUNDING_TOLERANCE) if self._has_min_interval else interval_s / 2
            earliest_s = max(self._due_s - interval_s / 4, self.last_slot.time_s + min_gap_s)
            slot_s = origin_s + math.ceil((earliest_s - origin_s) / interval_s) * interval_s
            self.last_slot = Slot(self.last_slot.number + 1, slot_s, tolerance_s)
            self.slots.append(self.last_slot)
            self._due_s = max(self._due_s, slot_s - max(interval_s, self.period_s)) + self.period_s

    def take_slot(self, time_s: float) -> Slot | None:
        slots = self.slots
        while slots[0].time_s + slots[0].tolerance_s < time_s:
            slots.popleft()
        return slots.popleft() if slots[0].time_s - slots[0].tolerance_s <= time_s else None

    def _fit_grid(self) -> _Fit:
        times_s = np.array(self._times_s)
        if len(times_s) < 3:
            return _Fit(times_s[-1], self._fit.interval_s)
        recent_times_s = times_s[min(int(times_s.searchsorted(times_s[-1] - _RATE_HOLD_S)), len(times_s) - 3) :]
        full_rate_fit = _fit_full_rate(recent_times_s, self.period_s / _RATE_TOLERANCE)
        if full_rate_fit is not None:
            return full_rate_fit
        short_count = max(_MIN_SHORT_FIT_COUNT, int(np.sum(times_s > times_s[-1] - _SHORT_FIT_S)))
        short_fit = _fit_timestamps(times_s[-short_count:])
        long_fit = _fit_timestamps(times_s)
        max_error_s = _MAX_FIT_DEVIATIONS * short_fit.interval_error_s + _ROUNDING_TOLERANCE * short_fit.interval_s
        is_steady = abs(long_fit.interval_s - short_fit.interval_s) <= max_error_s
        if is_steady and long_fit.deviation_s <= _MAX_FIT_DEVIATIONS * short_fit.deviation_s + _TIMESTAMP_TOLERANCE_S:
            return long_fit
        self._times_s = collections.deque(times_s[-short_count:].tolist(), _MAX_FIT_COUNT)
        return short_fit


class _ArrivalEnvelope:
    """Follows the least delay of the frames behind their timestamps, which a late frame does not change."""

    def __init__(self) -> None:
        self._minima: collections.deque[tuple[float, float]] = collections.deque(maxlen=5)  # delay and time, by window
        self._window_end_s = -math.inf
        self._drift = 0.0  # of a slow clock; the minimum itself follows a fast one

    def observe_delay(self, time_s: float, delay_s: float) -> None:
        minima = self._minima
        if time_s < self._window_end_s:
            minima[-1] = min(minima[-1], (delay_s, time_s))
        else:
            drifts = [
                (later[0] - earlier[0]) / (later[1] - earlier[1]) for earlier, later in itertools.pairwise(minima)
            ]
            self._drift = max(0, min(drifts[-3:])) if len(drifts) > 1 else 0
            self._window_end_s = time_s + _ARRIVAL_WINDOW_S
            minima.append((delay_s, time_s))

    def predict_delay_s(self, time_s: float) -> float:
        """Return the least delay that a frame with the timestamp `time_s` could have had."""
        return min(each_s + self._drift * (time_s - at_s) for each_s, at_s in list(self._minima)[-3:])


class _PeriodGrid:
    """Gives each frame a period. Its boundaries move if uneven intervals fill one period twice, and another never."""

    def __init__(self) -> None:
        self._shift = 0.0  # below one period
        self._index = -math.inf
        self._has_shared_period = False  # since the last shift

    def locate_frame(self, position: float) -> int:
        """Take a frame's time in periods, and return the index of its period."""
        index, phase = divmod(position - self._shift, 1)
        if self._has_shared_period and index == self._index + 2 and phase < 0.5:
            self._shift, self._has_shared_period = (self._shift + phase + 1 - _LATE_PERIOD_PHASE) % 1, False
            index = (position - self._shift) // 1
        self._has_shared_period |= index == self._index
        self._index = index
        return int(index)


class RecordedSchedule:
    """Passes every frame of a file, or the first of each period of `fps`. A repeated timestamp is the same frame."""

    def __init__(self, fps: float | None) -> None:
        self._fps = fps
        self._offset_s = 0.0
        self._previous_time_s: float | None = None
        self._period_index, self._grid = -1, _PeriodGrid()

    def admit_frame(self, time_s: float | None, period_s: float) -> float | None:
        """Return the frame's time since the start, or None to skip it. Time continues across a timestamp reset."""
        previous_time_s = self._previous_time_s
        if time_s is None:
            time_s = (previous_time_s or 0) + period_s
        self._previous_time_s = time_s
        if previous_time_s is None:
            self._offset_s = -time_s
        elif time_s == previous_time_s:
            return None
        elif time_s < previous_time_s - _MAX_REORDERING_S:
            self._offset_s += previous_time_s + period_s - time_s
        timestamp_s = max(time_s + self._offset_s, 0)
        if self._fps is not None:
            period_index = self._grid.locate_frame(timestamp_s * self._fps + _PERIOD_PHASE)
            if period_index <= self._period_index:
                return None
            self._period_index = period_index
        return timestamp_s


def sort_packet_times(packet_times_s: Sequence[float | None]) -> Sequence[float | None]:
    """Return the timestamps in presentation order. A reset or a repeated segment starts a part that is sorted alone."""
    times_s: list[float | None] = []
    part: set[float] = set()
    previous_s = -math.inf
    for time_s in packet_times_s:
        if time_s is None:
            return packet_times_s
        if time_s in part or time_s < previous_s - _MAX_REORDERING_S:
            times_s += sorted(part)
            part.clear()
        part.add(previous_s := time_s)
    return [*times_s, *sorted(part)]


def plan_frames(frame_times_s: Sequence[float | None], *, nominal_fps: float, max_fps: float | None) -> FramePlan:
    schedule = RecordedSchedule(max_fps)
    timestamps_s = np.array([schedule.admit_frame(time_s, 1 / nominal_fps) for time_s in frame_times_s], float)
    frame_indexes = np.flatnonzero(~np.isnan(timestamps_s))
    return FramePlan(frame_indexes, timestamps_s[frame_indexes])


def compute_peak_fps(frame_times_s: Sequence[float | None], nominal_fps: float) -> float:
    """Return a file's highest mean rate over the duration of an appearance, and at least `nominal_fps`.

    FFmpeg guesses `nominal_fps` from the first frames, but a recorder may raise its rate when it detects motion.
    """
    times_s = np.sort(plan_frames(frame_times_s, nominal_fps=nominal_fps, max_fps=None).timestamps_s)
    end_indexes = np.searchsorted(times_s, times_s + APPEARANCE_DURATION_S - _TIMESTAMP_TOLERANCE_S)
    return max(nominal_fps, int((end_indexes - np.arange(len(times_s))).max(initial=0)) / APPEARANCE_DURATION_S)


def count_absent_frames(frame_times_s: Sequence[float | None], fps: float) -> NDArray[np.int64]:
    """Return, for each frame of a file, how many frames fit into the gaps in time before it."""
    gaps_s = np.diff(np.array(frame_times_s, float), prepend=np.nan) - 1 / fps
    return np.cumsum(np.where(gaps_s > _MIN_GAP_S, np.ceil(np.minimum(gaps_s * fps, 2**32)), 0), dtype=np.int64)


class BacklogMonitor:
    """Tells the delay of a camera whose clock is slow from a backlog.

    A slow clock lengthens all intervals between frames alike. A slow link delays mostly the large frames, which a
    median ignores, and a slow decoder never waits for data.
    """

    def __init__(self) -> None:
        self.ratio = 1.0  # real seconds per second of the timestamps
        self._is_trusted = True
        self.start_connection()

    def start_connection(self) -> None:
        self._intervals_s: list[tuple[float, float]] = []
        self._window_s = self._real_window_s = self._drift_s = self._max_drift_s = self._lag_s = 0.0
        self._report = -math.inf, math.inf, 0.0  # the latest one's time and delay, and the drift at its arrival
        self._report_lags_s: list[float] = []  # added by each of the successive reports that lagged as the frames did

    def observe_report(self, report_time_s: float, now_s: float) -> None:
        """Take an RTCP sender report, which states the time on the camera's wall clock.

        A backlog delays each report as much as the frames. A slow clock of the frames' timestamps delays none, and a
        step of the wall clock only one.
        """
        previous_time_s, previous_delay_s, previous_drift_s = self._report
        self._report = report_time_s, now_s - report_time_s, self._drift_s
        lag_s, drift_s = now_s - report_time_s - previous_delay_s, self._drift_s - previous_drift_s
        is_lagging = report_time_s > previous_time_s and self.ratio > _MIN_SUSPECT_RATIO and lag_s > drift_s / 2 > 0
        self._report_lags_s = [*self._report_lags_s, lag_s] if is_lagging else []
        if sum(sorted(self._report_lags_s)[:-1]) > _MAX_BACKLOG_S:
            self._is_trusted, self.ratio = False, 1
            raise BacklogError(f"the source's reports arrive more than {_MAX_BACKLOG_S:g} s late")

    def measure_lag_s(self, source_interval_s: float, interval_s: float, *, idle_s: float) -> float:
        """Take the times between two frames, and return the delay that the clock does not explain."""
        max_drift_s = source_interval_s * (_MIN_DRIFT + _DRIFT_MARGIN_FACTOR * (self.ratio - 1))
        lag_s = max(0, self._lag_s + interval_s - source_interval_s - min(max_drift_s, idle_s))
        self._drift_s = max(0, self._drift_s + interval_s - source_interval_s + self._lag_s - lag_s)
        self._lag_s, self._max_drift_s = lag_s, max(self._max_drift_s, self._drift_s)
        if self._drift_s < self._max_drift_s - _MAX_BACKLOG_S:  # no clock catches up, so the link had held frames back
            self._is_trusted, self.ratio = False, 1
        self._intervals_s.append((source_interval_s, interval_s if idle_s > _MIN_IDLE_S else 0))
        self._window_s, self._real_window_s = self._window_s + source_interval_s, self._real_window_s + interval_s
        is_due = self._real_window_s >= _CLOCK_WINDOW_S or (self.ratio == 1 and lag_s > _MAX_BACKLOG_S / 2)
        if is_due and len(self._intervals_s) >= _MIN_CLOCK_SAMPLE_COUNT:
            median = statistics.median(real_s / source_s for source_s, real_s in self._intervals_s)
            mean = sum(real_s for _, real_s in self._intervals_s) / self._window_s
            self.ratio = max(1, mean if median > _MIN_MEDIAN_FRACTION * mean else median) if self._is_trusted else 1
            self._intervals_s, self._window_s, self._real_window_s = [], 0.0, 0.0
        return lag_s


class LiveSchedule:
    """Passes the frames that have a slot, at most `fps` per second of the source, whatever the link's delay does.

    Frame indexes count the periods of `fps`. They start at the monotonic clock's count, and rise across connections.
    `fps` rises up to `max_fps` if the source becomes faster, as that of a camera does at dawn, once `can_raise_rate`
    agrees. With `has_min_interval`, a slot also needs a whole period since the previous one.
    """

    def __init__(
        self,
        fps: float,
        max_fps: float = 0,
        *,
        has_min_interval: bool = False,
        can_raise_rate: Callable[[], bool] | None = None,
    ) -> None:
        self.fps = fps
        self._max_fps = max_fps
        self._can_raise_rate = can_raise_rate
        self._plan = _SlotPlan(1 / fps, has_min_interval=has_min_interval)
        self._frame_index = -1
        # Both are of the latest frame that passed.
        self.source_time_s = 0.0
        self.assignment = SlotAssignment(None, (), 0)
        self.clock = BacklogMonitor()
        self.start_connection(0)

    def start_connection(self, now_s: float) -> None:
        self.clock.start_connection()
        self._plan.start_connection()
        self._envelope = _ArrivalEnvelope()
        self._ready_at_s = now_s + WARM_UP_S
        self._advanced_at_s = now_s
        self._latest_time_s = -math.inf
        self._idle_s = self._busy_s = 0.0
        self._window_start_s = -math.inf
        self._window_frame_count = 0
        self._was_faster = False
        self._faster_fps: float | None = None
        self._axis_offset_s: float | None = None  # from the connection's timestamps to the schedule's time axis

    def add_idle_time(self, duration_s: float) -> None:
        """Count time in which the decoder waited for data. A delay that grows in that time is not the decoder's."""
        self._idle_s += duration_s

    def hold_slots(self) -> SlotAssignment:
        """Plan far ahead after a backlog. A pause of the slots would show a gap whose cause is in the pixels."""
        if self._axis_offset_s is not None:
            self._plan.extend_plan(_BACKLOG_PLAN_LEAD_S)
        return SlotAssignment(None, tuple(self._plan.slots), self.assignment.offset_s)

    def admit_frame(self, time_s: float | None, now_s: float, *, arrived_at_s: float | None = None) -> int | None:
        """Return the index of a frame decoded at `now_s`, or None to skip it. UnavailableError ends the connection."""
        if time_s is None or time_s <= self._latest_time_s:
            if time_s is not None and time_s < self._latest_time_s - _MAX_REORDERING_S:
                raise UnavailableError("the source's timestamps were reset")
            if now_s > self._advanced_at_s + STALL_TIMEOUT_S:
                raise UnavailableError(f"the source's timestamps have not advanced for {STALL_TIMEOUT_S:g} s")
            return None
        is_first_frame = self._latest_time_s == -math.inf
        intervals_s = time_s - self._latest_time_s, now_s - self._advanced_at_s
        lag_s = 0 if is_first_frame else self.clock.measure_lag_s(*intervals_s, idle_s=self._idle_s)
        self._latest_time_s = time_s
        self._busy_s += now_s - self._advanced_at_s - self._idle_s if self._axis_offset_s is not None else 0
        self._advanced_at_s = now_s
        arrived_at_s = now_s if arrived_at_s is None else arrived_at_s
        # Frames that have waited together in the socket can all have the arrival time of the first one.
        has_waited = self._idle_s < _MIN_IDLE_S and now_s - arrived_at_s > _MAX_PROMPT_FRACTION * intervals_s[0]
        if not has_waited:
            self._envelope.observe_delay(time_s, arrived_at_s - time_s)
        delay_s = self._envelope.predict_delay_s(time_s)
        self._idle_s = 0.0
        self._plan.add_timestamp(time_s + (self._axis_offset_s or 0))
        if is_first_frame or now_s < self._ready_at_s:
            return None
        if lag_s > _MAX_BACKLOG_S:
            raise BacklogError(f"the source's frames arrive more than {_MAX_BACKLOG_S:g} s late")
        self._follow_rate(time_s)
        if self._axis_offset_s is None:
            self._axis_offset_s = self._join_axis(time_s + delay_s) - time_s
            self._plan.shift_timestamps(self._axis_offset_s)
        return self._assign_slot(time_s + self._axis_offset_s, delay_s - self._axis_offset_s)

    def _join_axis(self, arrived_at_s: float) -> float:
        """Return the time of a connection's first frame. It takes a planned slot, if the plan has not run out."""
        time_s = max(arrived_at_s - self.assignment.offset_s, self.source_time_s + 1 / self.fps)
        if time_s < self._plan.last_slot.time_s:
            return self._plan.snap_timestamp(time_s)
        return math.ceil(time_s * self.fps) / self.fps

    def _assign_slot(self, time_s: float, offset_s: float) -> int | None:
        plan = self._plan
        plan.extend_plan(_PLAN_LEAD_S)
        slot = plan.take_slot(time_s)
        min_gap_s = min(time_s - self.source_time_s, plan.slots[0].time_s - time_s)
        if slot is None and min_gap_s < plan.period_s - _TIMESTAMP_TOLERANCE_S / 4:
            return None
        self._frame_index = max(self._frame_index + 1, math.floor(time_s * self.fps + _PERIOD_PHASE))
        self.source_time_s = time_s
        planned_slots = (slot, *plan.slots) if slot else tuple(plan.slots)
        self.assignment = SlotAssignment(slot, planned_slots, offset_s, max(self._busy_s, 0))
        self._busy_s = 0.0
        return self._frame_index

    def _follow_rate(self, time_s: float) -> None:
        """Take the rate of the second of two faster windows, since the first may hold the change."""
        if self._faster_fps is not None and (self._can_raise_rate is None or self._can_raise_rate()):
            self.fps = self._faster_fps
            self._plan.period_s = 1 / self.fps
            self._faster_fps = None
        self._window_frame_count += 1
        duration_s = time_s - self._window_start_s
        if duration_s < _RATE_WINDOW_S:
            return
        fps = min(round(self._window_frame_count / duration_s, 1), self._max_fps)
        is_faster = fps > _RATE_TOLERANCE * self.fps
        self._faster_fps = fps if is_faster and self._was_faster else None
        self._window_start_s = time_s
        self._window_frame_count = 0
        self._was_faster = is_faster
