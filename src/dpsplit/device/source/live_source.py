"""Reads a live source across its connections, and passes on the frames that the schedule selects."""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Iterator

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.device.source.live_connection import LiveConnection, open_connection
from dpsplit.device.source.reconnection import ReconnectionBackoff
from dpsplit.device.source.source import SourceFrame, TruncatedRecordingError, VideoSource
from dpsplit.device.source.stream_repetitions import StreamRepetitions
from dpsplit.device.source.video_schedule import BacklogError, LiveSchedule

_DURATION_TOLERANCE_S = 2
_SAME_END_TOLERANCE_S = 0.01

_logger = logging.getLogger(__name__)


def read_live_frames(source: VideoSource, fps: float, stop: threading.Event) -> Iterator[SourceFrame]:
    """Return if `stop` is set, or at the end of a recording whose duration the server has stated."""
    schedule = LiveSchedule(
        fps,
        source.max_fps,
        has_min_interval=source.has_min_interval,
        can_raise_rate=source.can_raise_rate,
        get_started_slot=source.get_started_slot,
    )
    backoff = ReconnectionBackoff()
    recording_end = _RecordingEnd(source)
    with contextlib.closing(StreamRepetitions(source)) as repetitions:
        while not stop.is_set():
            try:
                with open_connection(source, stop) as connection:
                    for frame in _schedule_frames(connection, schedule, repetitions):
                        backoff.record_success()
                        yield frame
                if stop.is_set() or recording_end.is_reached(connection):
                    return
                raise UnavailableError(f"{source} has ended or stalled")
            except TruncatedRecordingError:
                raise
            except DpsplitError as error:
                if stop.is_set():
                    return
                if isinstance(error, BacklogError) and source.on_backlog:
                    source.on_backlog(schedule.hold_slots())
                if source.camera_name and str(source) not in str(error):  # the schedule's errors name no source
                    error = type(error)(f"{source.camera_name}: {error}")
                delay_s = backoff.record_failure(error)
            stop.wait(delay_s)


def _schedule_frames(
    connection: LiveConnection, schedule: LiveSchedule, repetitions: StreamRepetitions
) -> Iterator[SourceFrame]:
    schedule.start_connection(time.monotonic())
    repetitions.start_connection(is_recording=bool(connection.duration_s))
    connection.on_sender_report = schedule.clock.observe_report
    for live in connection.read_pictures():
        is_repeated = repetitions.record_picture(live)
        schedule.add_idle_time(live.idle_s)
        frame_index = schedule.admit_frame(
            live.time_s, time.monotonic(), arrived_at_s=live.arrived_at_s, timestamp_s=live.timestamp_s
        )
        if frame_index is not None:
            # The kernel gives a frame that has waited in the socket the arrival time of later data.
            due_at_s = math.inf if live.is_reordered else schedule.due_at_s
            yield SourceFrame(
                frame_index,
                time.time(),
                schedule.source_time_s,
                live.picture,
                is_repeated=is_repeated,
                fps=schedule.fps,
                captured_at_s=min(live.arrived_at_s, due_at_s),
                assignment=schedule.assignment._replace(is_reordered=live.is_reordered),
            )


class _RecordingEnd:
    def __init__(self, source: VideoSource) -> None:
        self._source = source
        self._earlier_played_s: float | None = None  # of the previous playback, which ended early

    def is_reached(self, connection: LiveConnection) -> bool:
        """Take a connection that has ended, and return whether it has played a recording to its stated end."""
        duration_s = connection.duration_s
        played_s = connection.played_s
        if not (duration_s and played_s):
            return False
        if abs(played_s - duration_s) < _DURATION_TOLERANCE_S:
            _logger.info("%s has played its recording of %g s to the end", self._source, duration_s)
            return True
        if self._earlier_played_s is not None and abs(played_s - self._earlier_played_s) < _SAME_END_TOLERANCE_S:
            raise TruncatedRecordingError(
                f"{self._source} states a duration of {duration_s:g} s, but has ended twice at {played_s:.1f} s"
            )
        self._earlier_played_s = played_s
        return False
