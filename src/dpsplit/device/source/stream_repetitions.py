"""Finds the frames of an RTSP stream that the device has read before, in any connection or in a file."""

import collections
import math

from dpsplit.device.source.frame_history import FileSegmentMatcher, FrameHistory
from dpsplit.device.source.live_connection import LivePicture
from dpsplit.device.source.picture_digests import compute_rows_digest, read_sparse_rows
from dpsplit.device.source.source import VideoSource

# A longer step back of the timestamps counts as a new connection, which costs a sort of the history.
_MAX_RECENT_S = 1
_RECENT_FRAME_COUNT = 128  # more than that time holds


class StreamRepetitions:
    def __init__(self, source: VideoSource) -> None:
        self._source = source
        self._history = FrameHistory(source.history_path)
        self._files = FileSegmentMatcher(source.other_history_path) if source.other_history_path else None
        self._recent_frames = collections.deque[tuple[float, bytes]](maxlen=_RECENT_FRAME_COUNT)
        self._is_recording = False
        self._timestamp_s = -math.inf

    def start_connection(self, *, is_recording: bool) -> None:
        self._history.start_connection(is_recording=is_recording)
        self._recent_frames.clear()
        self._is_recording = is_recording
        self._timestamp_s = -math.inf

    def record_picture(self, live: LivePicture) -> bool:
        """Return whether the frame must not be released."""
        if self._source.kind != "rtsp":
            return False
        if live.timestamp_s < self._timestamp_s - _MAX_RECENT_S:
            self._history.start_connection(is_recording=self._is_recording)
        self._timestamp_s = live.timestamp_s
        frame = live.picture.frame
        rows = read_sparse_rows(frame)
        digest = compute_rows_digest(rows)
        is_repeated = self._history.record_frame(digest, is_keyframe=frame.key_frame)
        if self._files:
            is_repeated |= self._files.match_frame(
                rows, digest, is_keyframe=live.is_entry_point, is_recording=self._is_recording
            )
        is_repeated |= (live.timestamp_s, digest) in self._recent_frames
        self._recent_frames.append((live.timestamp_s, digest))
        # The next run could not recognise a recording whose digests are not saved.
        return is_repeated or (self._is_recording and self._history.has_write_failed)

    def close(self) -> None:
        self._history.close()
