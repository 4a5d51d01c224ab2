"""Which frames of a source are used. Decisions read timestamps and the clock, never pixels."""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import UnavailableError
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S

STALL_TIMEOUT_S = 5.0
# A server may begin a connection with cached frames, which an earlier connection or run has already released.
WARM_UP_S = 1.0
_MAX_BACKLOG_S = 2.0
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


class SourceClock:
    """Tells the delay of a camera whose clock is slow from a backlog.

    A slow clock lengthens all intervals between frames alike. A slow link delays mostly the large frames, which a
    median ignores, and a slow decoder never waits for data.
    """

    def __init__(self) -> None:
        self.ratio = 1.0  # real seconds per second of the timestamps
        self._confirmed_ratio = 1.0
        self._is_trusted = True
        self.start_connection()

    @property
    def sustained_ratio(self) -> float:
        """The `ratio` of two successive windows. A decoder's backlog does not lower it."""
        return max(1, self._confirmed_ratio) if self._is_trusted else 1

    def start_connection(self) -> None:
        self._intervals_s: list[tuple[float, float]] = []
        self._window_s = self._real_window_s = self._drift_s = self._max_drift_s = self._lag_s = 0.0
        self._span_s = self._real_span_s = 0.0  # since the arrival of a frame for which the decoder had waited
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
            ratio = max(1, mean if median > _MIN_MEDIAN_FRACTION * mean else median) if self._is_trusted else 1
            self.ratio, self._confirmed_ratio = ratio, max(self._confirmed_ratio, min(self.ratio, ratio))
            self._intervals_s, self._window_s, self._real_window_s = [], 0.0, 0.0
        self._lower_confirmed_ratio(source_interval_s, interval_s, idle_s)
        return lag_s

    def _lower_confirmed_ratio(self, source_interval_s: float, interval_s: float, idle_s: float) -> None:
        """Only two frames for which the decoder has waited show that the source has become faster."""
        self._span_s += source_interval_s
        if idle_s > _MIN_IDLE_S and self._real_span_s + idle_s >= _CLOCK_WINDOW_S:
            self._confirmed_ratio = min(self._confirmed_ratio, (self._real_span_s + idle_s) / self._span_s)
            self._span_s, self._real_span_s = 0.0, -idle_s
        self._real_span_s += interval_s


class LiveSchedule:
    """Passes the first frame of each period of `fps` on the source's own time axis, whatever the link's delay does.

    Frame indexes count those periods. They start at the monotonic clock's count, and rise across connections.
    `fps` rises up to `max_fps` if the source becomes faster, as that of a camera does at dawn.
    With `has_min_interval`, a frame also needs a whole period since the previous one that passed.
    """

    def __init__(self, fps: float, max_fps: float = 0, *, has_min_interval: bool = False) -> None:
        self.fps, self._max_fps, self._has_min_interval = fps, max_fps, has_min_interval
        self._frame_index = -1
        self.source_time_s = 0.0  # of the latest frame that passed
        self.clock = SourceClock()
        self.start_connection(0)

    def start_connection(self, now_s: float) -> None:
        self.clock.start_connection()
        self._ready_at_s = now_s + WARM_UP_S
        self._advanced_at_s = now_s
        self._latest_time_s = -math.inf
        self._min_delay_s = math.inf
        self._idle_s = 0.0
        self._window_start_s, self._window_frame_count, self._was_faster = -math.inf, 0, False
        self._index_offset: float | None = None
        self._grid = _PeriodGrid()

    @property
    def arrived_at_s(self) -> float:
        """The time at which the latest frame would have been decoded without a backlog."""
        return self._latest_time_s + self._min_delay_s

    def add_idle_time(self, duration_s: float) -> None:
        """Count time in which the decoder waited for data. A delay that grows in that time is not the decoder's."""
        self._idle_s += duration_s

    def admit_frame(self, time_s: float | None, now_s: float, *, held_s: float = 0) -> int | None:
        """Return the index of a frame decoded at `now_s`, or None to skip it. UnavailableError ends the connection.

        The frame has waited `held_s` for later ones, as it does across a gap in the source. That time is no backlog.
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
        self._latest_time_s, self._advanced_at_s = time_s, now_s
        self._min_delay_s, self._idle_s = min(self._min_delay_s + self._idle_s, now_s - time_s), 0.0
        if is_first_frame or now_s < self._ready_at_s:
            return None
        if lag_s - held_s > _MAX_BACKLOG_S:
            raise BacklogError(f"the source's frames arrive more than {_MAX_BACKLOG_S:g} s late")
        self._follow_rate(time_s)
        if self._index_offset is None:
            first_index = max(math.floor(max(now_s, self.source_time_s) * self.fps), self._frame_index + 1)
            self._index_offset, self._grid = first_index + _PERIOD_PHASE - time_s * self.fps, _PeriodGrid()
        frame_index = self._grid.locate_frame(self._index_offset + time_s * self.fps)
        source_time_s = self._index_offset / self.fps + time_s
        is_early = self._has_min_interval and (source_time_s - self.source_time_s) * self.fps < 1 - _ROUNDING_TOLERANCE
        if frame_index <= self._frame_index or is_early:
            return None
        self._frame_index, self.source_time_s = frame_index, source_time_s
        return frame_index

    def _follow_rate(self, time_s: float) -> None:
        """Take the rate of the second of two faster windows, since the first may hold the change."""
        self._window_frame_count += 1
        if (duration_s := time_s - self._window_start_s) < _RATE_WINDOW_S:
            return
        fps = min(round(self._window_frame_count / duration_s, 1), self._max_fps)
        is_faster = fps > _RATE_TOLERANCE * self.fps
        if is_faster and self._was_faster:
            self.fps, self._index_offset, is_faster = fps, None, False
        self._window_start_s, self._window_frame_count, self._was_faster = time_s, 0, is_faster
