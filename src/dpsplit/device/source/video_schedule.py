"""Which frames of a source are used. Decisions read timestamps and the clock, never pixels.

A live source's *slots* are planned some seconds ahead from its nominal rate alone. Arrival times depend on the frames'
sizes, and so do the repaired timestamps. Both only decide which slot a frame takes, and `SlotAssignment.offset_s`.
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
from dpsplit.device.source.nominal_rate import NominalRate, compute_deviation, remove_gaps
from dpsplit.device.source.slot_plan import Slot, SlotPlan
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S

STALL_TIMEOUT_S = 5.0
# A server may begin a connection with cached frames, which an earlier connection or run has already released.
WARM_UP_S = 1.0
_MAX_BACKLOG_S = 2.0
# Slots are planned this far ahead, which exceeds any backlog, so the time of their planning does not show.
_PLAN_LEAD_S = 2.5
_BACKLOG_PLAN_LEAD_S = 30.0  # covers a reconnection and the wait for its keyframe
# Frames move to other slots if the link's captures are this far from theirs, as after a drift without offloading.
_MAX_SLOT_ERROR_S = 0.25
_MAX_STARTED_SLOT_AGE_S = 2.0  # an older slot may precede the link's anchor
_MAX_EXACT_JITTER_S = 0.001  # below which the frames' phase follows each timestamp
_MIN_EXACT_FRACTION = 0.75  # of the intervals
_JITTER_WINDOW_COUNT = 24  # intervals; a multiple of the usual patterns' lengths
_JITTER_UPDATE_COUNT = 8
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


class BacklogError(UnavailableError):
    """A stream is too much for its decoder or its link, which depends on its pixels."""


class FramePlan(NamedTuple):
    """The frames of a file that will be used, as its packets' timestamps predict them."""

    frame_indexes: NDArray[np.int64]
    timestamps_s: NDArray[np.float64]


class StartedSlot(NamedTuple):
    """A slot as the link has run it."""

    time_s: float  # on the plan's time axis
    captured_at_s: float  # predicted


class SlotAssignment(NamedTuple):
    """Where a live frame stands in its source's schedule."""

    slot: Slot | None  # None until the plan has followed a rise of the frame rate
    planned_slots: tuple[Slot, ...]  # `slot`, and all later ones
    offset_s: float  # from a slot's time to the earliest arrival of its frame; it depends on pixels
    busy_s: float = 0.0  # since the previous frame that passed, the time in which the reader did not wait for data
    is_reordered: bool = False  # the source sends frames out of order
    connection_number: int = 0  # the link takes one anchor for each


class _JitterMeter:
    """Measures how uneven the frames' times are."""

    def __init__(self) -> None:
        self._intervals_s = collections.deque[float](maxlen=_JITTER_WINDOW_COUNT)
        self._interval_count = 0
        self._errors_s = collections.deque[float](maxlen=_JITTER_WINDOW_COUNT)
        self._is_exact = True  # apart from single steps
        self.deviation_s = 0.0  # of a time from a constant rate

    def observe_interval(self, interval_s: float, nominal_interval_s: float) -> None:
        self._intervals_s.append(interval_s)
        self._interval_count += 1
        if self._interval_count % _JITTER_UPDATE_COUNT:
            return
        intervals_s = remove_gaps([*self._intervals_s], nominal_interval_s)
        if intervals_s:
            mean_s = sum(intervals_s) / len(intervals_s)
            self.deviation_s = compute_deviation([*itertools.accumulate([each - mean_s for each in intervals_s])])
            median_s = statistics.median(intervals_s)
            exact_count = sum([abs(each - median_s) < _MAX_EXACT_JITTER_S for each in intervals_s])
            self._is_exact = exact_count > _MIN_EXACT_FRACTION * len(intervals_s)

    def filter_error_s(self, error_s: float) -> float:
        """Take the time from a frame to its slot, and return by how much the frames' phase should move."""
        if self._is_exact:
            self._errors_s.clear()
            return error_s
        self._errors_s.append(error_s)
        return sum(self._errors_s) / _JITTER_WINDOW_COUNT**2


class _ArrivalEnvelope:
    """Follows the least delay of the frames behind their timestamps, which a late frame does not change."""

    def __init__(self) -> None:
        self._minima: collections.deque[tuple[float, float]] = collections.deque(maxlen=5)  # delay and time, by window
        self._window_end_s = -math.inf
        self.drift = 0.0  # of a slow clock; the minimum itself follows a fast one

    def observe_delay(self, time_s: float, delay_s: float) -> None:
        minima = self._minima
        if time_s < self._window_end_s:
            minima[-1] = min(minima[-1], (delay_s, time_s))
        else:
            drifts = [
                (later[0] - earlier[0]) / (later[1] - earlier[1]) for earlier, later in itertools.pairwise(minima)
            ]
            self.drift = max(0, min(drifts[-3:])) if len(drifts) > 1 else 0
            self._window_end_s = time_s + _ARRIVAL_WINDOW_S
            minima.append((delay_s, time_s))

    def predict_delay_s(self, time_s: float) -> float:
        """Return the least delay that a frame with the timestamp `time_s` could have had."""
        return min(each_s + self.drift * (time_s - at_s) for each_s, at_s in list(self._minima)[-3:])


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
    agrees. `get_started_slot` returns the link's latest slot.
    """

    def __init__(
        self,
        fps: float,
        max_fps: float = 0,
        *,
        has_min_interval: bool = False,
        can_raise_rate: Callable[[], bool] | None = None,
        get_started_slot: Callable[[], StartedSlot | None] | None = None,
    ) -> None:
        self.fps = fps
        self._max_fps = max_fps
        self._can_raise_rate = can_raise_rate
        self._get_started_slot = get_started_slot
        self._plan = SlotPlan(1 / fps, has_min_interval=has_min_interval)
        self._rate = NominalRate(1 / fps)
        self._jitter = _JitterMeter()
        self._connection_number = 0
        self._phase_s = 0.0  # from `source_time_s` to the plan's time axis
        self._frame_index = -1
        # These are of the latest frame that passed.
        self.source_time_s = 0.0
        self.due_at_s = 0.0  # the earliest arrival that its timestamp allows
        self.assignment = SlotAssignment(None, (), 0)
        self.clock = BacklogMonitor()
        self.start_connection(0)

    def start_connection(self, now_s: float) -> None:
        self.clock.start_connection()
        self._rate.start_connection()
        self._connection_number += 1
        self._envelope = _ArrivalEnvelope()
        self._ready_at_s = now_s + WARM_UP_S
        self._advanced_at_s = now_s
        self._latest_time_s = -math.inf
        self._idle_s = self._busy_s = 0.0
        self._faster_since_s = math.inf
        self._axis_offset_s: float | None = None  # from the connection's times to `source_time_s`

    def add_idle_time(self, duration_s: float) -> None:
        """Count time in which the decoder waited for data. A delay that grows in that time is not the decoder's."""
        self._idle_s += duration_s

    def hold_slots(self) -> SlotAssignment:
        """Plan far ahead after a backlog. A pause of the slots would show a gap whose cause is in the pixels."""
        if self._axis_offset_s is not None:
            self._plan.extend_plan(self.source_time_s + self._phase_s, _BACKLOG_PLAN_LEAD_S)
        return self.assignment._replace(slot=None, planned_slots=tuple(self._plan.slots))

    def admit_frame(
        self, time_s: float | None, now_s: float, *, arrived_at_s: float | None = None, timestamp_s: float | None = None
    ) -> int | None:
        """Return the index of a frame decoded at `now_s`, or None to skip it. UnavailableError ends the connection.

        `timestamp_s` is the one that the source has sent, if `time_s` is repaired.
        """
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
        self._rate.max_held_fps = _RATE_TOLERANCE * self.fps
        self._rate.observe_timestamp(time_s if timestamp_s is None else timestamp_s)
        if is_first_frame:
            return None
        self._jitter.observe_interval(intervals_s[0], self._rate.interval_s)
        if now_s < self._ready_at_s:
            return None
        if lag_s > _MAX_BACKLOG_S:
            raise BacklogError(f"the source's frames arrive more than {_MAX_BACKLOG_S:g} s late")
        self._follow_rate()
        if self._axis_offset_s is None:
            self._axis_offset_s = self._join_axis(time_s + delay_s) - time_s
        self._follow_link(self._axis_offset_s, now_s)
        return self._assign_slot(time_s + self._axis_offset_s, time_s + delay_s)

    def _join_axis(self, due_at_s: float) -> float:
        """Return the `source_time_s` of a connection's first frame, and move that frame onto the plan's grid."""
        time_s = self.source_time_s + max(due_at_s - self.due_at_s, 1 / self.fps)
        self._phase_s = self._plan.snap_time(time_s + self._phase_s) - time_s
        return time_s

    def _follow_link(self, axis_offset_s: float, now_s: float) -> None:
        """Move the frames by whole intervals if the link's slots are far from them. Requests correct the rest."""
        started = self._get_started_slot() if self._get_started_slot else None
        interval_s = self._rate.interval_s
        if started is None or now_s > started.captured_at_s + _MAX_STARTED_SLOT_AGE_S + interval_s:
            return
        time_s = started.time_s - self._phase_s - axis_offset_s
        error_s = time_s + self._envelope.predict_delay_s(time_s) - started.captured_at_s
        if abs(error_s) > _MAX_SLOT_ERROR_S:
            self._phase_s += math.trunc(error_s / (1 + self._envelope.drift) / interval_s) * interval_s

    def _assign_slot(self, time_s: float, due_at_s: float) -> int | None:
        plan = self._plan
        rate = self._rate
        plan_time_s = time_s + self._phase_s
        plan.extend_plan(plan_time_s, _PLAN_LEAD_S)
        is_decimated = rate.interval_s * _RATE_TOLERANCE < plan.period_s
        jitter_s = 0 if is_decimated else _JITTER_TOLERANCE_FACTOR * self._jitter.deviation_s
        slot = plan.take_slot(plan_time_s, jitter_s)
        min_gap_s = min(time_s - self.source_time_s, plan.slots[0].time_s - plan_time_s)
        if slot is None and min_gap_s < plan.period_s - _TIMESTAMP_TOLERANCE_S / 4:
            return None
        if slot and rate.is_confirmed and slot.interval_s == rate.interval_s:
            self._phase_s += self._jitter.filter_error_s(slot.time_s - plan_time_s)
        self._frame_index = max(self._frame_index + 1, math.floor(time_s * self.fps + _PERIOD_PHASE))
        self.source_time_s = time_s
        self.due_at_s = due_at_s
        self.assignment = SlotAssignment(
            slot,
            (slot, *plan.slots) if slot else tuple(plan.slots),
            due_at_s - time_s - self._phase_s,
            max(self._busy_s, 0),
            connection_number=self._connection_number,
        )
        self._busy_s = 0.0
        return self._frame_index

    def _follow_rate(self) -> None:
        """Give the plan the nominal rate, and raise `fps` to it once it has been higher for a while."""
        rate = self._rate
        self._plan.interval_s = rate.interval_s
        fps = min(round(1 / rate.interval_s, 1), self._max_fps)
        is_faster = fps > _RATE_TOLERANCE * self.fps
        self._faster_since_s = min(self._faster_since_s, rate.elapsed_s) if is_faster else math.inf
        is_due = rate.elapsed_s >= self._faster_since_s + _RATE_WINDOW_S
        if is_due and (self._can_raise_rate is None or self._can_raise_rate()):
            self.fps = fps
            self._plan.period_s = 1 / fps
