"""Recognises the frames that an RTSP server sends again in a later connection, from its cache or from a recording.

In a file, each step back in time counts as a new connection.

The verdict derives from pixels, so it may change only the clean value of a release, and never its time or size.
"""

import bisect
import contextlib
import hashlib
import logging
import os
import threading
from pathlib import Path
from queue import SimpleQueue

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.files import write_file_atomically

MAX_FRAME_COUNT = 2**19  # 5.8 hours at 25 frames/s
_ENTRY_SIZE_BYTES = 8
_MAX_QUEUED_WRITE_COUNT = 1500
_MAX_LOST_FRAME_COUNT = 8  # that an earlier connection has skipped between those that it has recorded
_CLOSE_TIMEOUT_S = 1
MAX_KEYFRAME_ENTRY_COUNT = 2**19  # a keyframe has two, so this is 145 hours at one keyframe in 2 s
_MIN_MOTION_LEVEL = 32  # the least change of a pixel that counts as motion

_logger = logging.getLogger(__name__)


class FrameHistory:
    """A ring buffer of the latest frames' digests, with a copy at `path`. A zero entry follows the newest one."""

    def __init__(self, path: Path | None, *, is_read_only: bool = False) -> None:
        self._entries = np.zeros(MAX_FRAME_COUNT, "<u8")
        self._writes = SimpleQueue[tuple[int, int] | None]()
        self.has_write_failed, self._is_read_only = False, is_read_only
        self._writer: threading.Thread | None = None
        if path:
            with contextlib.suppress(OSError), path.open("rb") as file:
                file.readinto(self._entries.data)
        if path and not is_read_only:
            self._writer = threading.Thread(target=self._write_entries, args=[path], daemon=True)
            self._writer.start()
        self._next_index = int(self._entries.argmin())
        self.start_connection(is_recording=False)

    def start_connection(self, *, is_recording: bool) -> None:
        self._is_recording = is_recording
        self._new_frame_count = self._still_frame_count = 0
        self._follows_match = True  # otherwise a still frame is not searched for
        self._picture_digest = b""
        # The low halves of the earlier connections' entries, which spare nearly every frame the search of all entries
        low_halves = self._entries.view("<u4")[::2]
        self._sorted_halves = low_halves[low_halves != 0]
        self._sorted_halves.sort()
        # A recording's new frames displace the oldest entries, which it may reach next.
        self._searched_entries = self._entries.copy() if is_recording else self._entries
        self._start_index = self._next_index
        self._matched_picture_digests: set[bytes] = set()  # up to two, since the latest new frame
        self._is_matched = np.zeros(MAX_FRAME_COUNT, np.bool_)
        self._following_count = 0  # of the earlier connection's frames after the latest match

    def record_frame(self, picture_digest: bytes, *, is_keyframe: bool) -> bool:
        """Return whether an earlier connection has delivered this frame."""
        # An encoder repeats a still picture exactly until its next keyframe. Those are distinct frames.
        is_still = picture_digest == self._picture_digest and not is_keyframe
        self._picture_digest, self._still_frame_count = picture_digest, self._still_frame_count + 1 if is_still else 0
        digest = hashlib.sha256(picture_digest + b"%d" % self._still_frame_count).digest()
        entry = int.from_bytes(digest[:_ENTRY_SIZE_BYTES]) | 1
        if (self._follows_match or not is_still) and self._match_entry(entry):
            if self._is_read_only and len(self._matched_picture_digests) < 2:
                self._matched_picture_digests.add(picture_digest)
                if len(self._matched_picture_digests) < 2:  # an unrelated file can share one picture, such as black
                    self._following_count = 0
            return True
        # After a lost packet, the earlier connection has decoded other pixels, up to the next keyframe.
        if self._following_count and not is_keyframe:
            self._following_count -= 1
            return True
        self._following_count, self._follows_match = 0, False
        self._matched_picture_digests.clear()
        self._new_frame_count += 1
        index, self._next_index = self._next_index, (self._next_index + 1) % MAX_FRAME_COUNT
        self._entries[index], self._entries[self._next_index] = entry, 0
        if self._writer and self._writes.qsize() < _MAX_QUEUED_WRITE_COUNT:
            self._writes.put((index, entry))
        return False

    def _match_entry(self, entry: int) -> bool:
        low_half = entry % 2**32
        position = bisect.bisect_left(self._sorted_halves.data, low_half)  # NumPy would hand the GIL to another camera
        if position == len(self._sorted_halves) or self._sorted_halves.data[position] != low_half:
            return False
        indexes = np.flatnonzero(self._searched_entries == np.uint64(entry))
        if self._is_recording:
            ages = (self._start_index - 1 - indexes) % MAX_FRAME_COUNT
        else:
            ages = (self._next_index - 1 - indexes) % MAX_FRAME_COUNT - self._new_frame_count
        if not len(indexes := indexes[ages >= 0]):
            return False
        if self._is_matched[indexes].any():  # a constant or looping picture would match without end
            self._following_count = 0
            return False
        self._is_matched[indexes] = not self._is_recording
        # A cache ends at the newest frame, so the frames after it are new even if their picture is identical.
        age = int(ages[ages >= 0].min())
        self._follows_match, self._following_count = self._is_recording or age > 0, age and age + _MAX_LOST_FRAME_COUNT
        return True

    def close(self) -> None:
        if self._writer:
            self._writes.put(None)
            self._writer.join(_CLOSE_TIMEOUT_S)

    def _write_entries(self, path: Path) -> None:
        """Run in a thread, so that a stalled disk delays no frame."""
        with contextlib.suppress(OSError):  # the first write reports it
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                os.posix_fallocate(file.fileno(), 0, self._entries.nbytes)  # the disk may be full later
        while write := self._writes.get():
            index, entry = write
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)  # a file object would double the CPU time
                try:
                    content = entry.to_bytes(_ENTRY_SIZE_BYTES, "little")
                    if index + 1 < MAX_FRAME_COUNT:
                        content += bytes(_ENTRY_SIZE_BYTES)
                    else:
                        os.pwrite(descriptor, bytes(_ENTRY_SIZE_BYTES), 0)
                    os.pwrite(descriptor, content, index * _ENTRY_SIZE_BYTES)
                finally:
                    os.close(descriptor)
            except OSError as error:
                if not self.has_write_failed:
                    _logger.warning("the frames' digests are not saved, so only a live stream is offloaded: %s", error)
                self.has_write_failed = True


class KeyframeOwners:
    """Where a device first read each keyframe. An owner is the short digest of a file and a frame index.

    `path` holds pairs of a picture's short digest and its owner.
    """

    def __init__(self, path: Path, file_digest: bytes) -> None:
        self._path, self._file_digest = path, file_digest
        self._verdicts: dict[bytes, bool] = {}  # the first one also applies to a loop of this file
        self._has_write_failed, content = False, b""
        with contextlib.suppress(OSError):
            content, pair_size = path.read_bytes(), 2 * _ENTRY_SIZE_BYTES
            size = len(content)
            content = content[: size - size % pair_size][-MAX_KEYFRAME_ENTRY_COUNT * pair_size :]
            if len(content) < size:
                write_file_atomically(path, content)
        pairs = np.frombuffer(content, "<u8").reshape(-1, 2)
        self._entries, self._owners = pairs[pairs[:, 0].argsort()].T.copy()

    def has_other_owner(self, picture_digest: bytes, frame_index: int) -> bool:
        if (owner := self._find_owner(picture_digest)) is None:
            return False
        return self._verdicts.setdefault(picture_digest, owner != self._compute_owner(frame_index))

    def has_owner(self, picture_digest: bytes) -> bool:
        return self._find_owner(picture_digest) is not None

    def record_keyframe(self, picture_digest: bytes, frame_index: int) -> None:
        if picture_digest in self._verdicts or self._find_owner(picture_digest):
            return
        self._verdicts[picture_digest] = False
        try:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "wb") as file:
                file.write(picture_digest[:_ENTRY_SIZE_BYTES] + self._compute_owner(frame_index))
        except OSError as error:
            if not self._has_write_failed:
                _logger.warning("the keyframes' digests are not saved, so another file can repeat them: %s", error)
            self._has_write_failed = True

    def _compute_owner(self, frame_index: int) -> bytes:
        return hashlib.sha256(self._file_digest + b"%d" % frame_index).digest()[:_ENTRY_SIZE_BYTES]

    def _find_owner(self, picture_digest: bytes) -> bytes | None:
        (entry,) = np.frombuffer(picture_digest, "<u8", 1)
        index = self._entries.searchsorted(entry)
        return self._owners[index].tobytes() if index < len(self._entries) and self._entries[index] == entry else None


class _KeyframeInterval:
    """Identifies the frames from one keyframe to the next.

    The keyframe's digest stands for the frames before the first motion. With that frame's digest it stands for the
    rest, since unrelated clips can share a picture, such as black.
    """

    def __init__(self, rows: NDArray[np.uint8], keyframe_digest: bytes) -> None:
        self.keyframe_digest, self._keyframe_rows = keyframe_digest, rows.astype(np.int16)
        self._has_moved = False

    def compute_motion_digest(self, rows: NDArray[np.uint8], picture_digest: bytes) -> bytes | None:
        """Take the next frame, and return the digest of the rest of the interval if this frame is its first motion."""
        if self._has_moved or rows.shape != self._keyframe_rows.shape:
            return None
        self._has_moved = np.abs(rows - self._keyframe_rows).max() >= _MIN_MOTION_LEVEL
        return hashlib.sha256(self.keyframe_digest + picture_digest).digest() if self._has_moved else None


class FileSegmentMatcher:
    """Recognises the segments of a device's files in an RTSP stream. `path` is that of `KeyframeOwners`."""

    def __init__(self, path: Path) -> None:
        self._owners = KeyframeOwners(path, b"")
        self._matched_digests: set[bytes] = set()
        self._interval: _KeyframeInterval | None = None  # of a keyframe that a file has held
        self._is_repeated = False

    def match_frame(
        self, rows: NDArray[np.uint8], picture_digest: bytes, *, is_keyframe: bool, is_recording: bool
    ) -> bool:
        """Return whether a file has held this frame. A live stream that loops a file matches it only once."""
        digest: bytes | None = picture_digest
        if is_keyframe:
            self._interval = _KeyframeInterval(rows, picture_digest) if self._owners.has_owner(picture_digest) else None
        else:
            digest = self._interval.compute_motion_digest(rows, picture_digest) if self._interval else None
        if digest:
            self._is_repeated = self._owners.has_owner(digest) and (is_recording or digest not in self._matched_digests)
            if self._is_repeated:
                self._matched_digests.add(digest)
        return self._is_repeated


class SegmentHistory:
    """Recognises a segment of another file, or of this one under new timestamps, by the pictures of its keyframes.

    A still picture repeats its keyframes too, so only a keyframe that is followed by motion counts.
    """

    def __init__(self, owners: KeyframeOwners | None, *, may_loop: bool) -> None:
        self._owners, self._may_loop, self._has_other_owner = owners, may_loop, False
        self._frame_counts: dict[bytes, int] = {}  # from each such keyframe to the next one
        self._interval: _KeyframeInterval | None = None
        self._segment_digest = b""  # the interval's key in `_frame_counts`
        self._position = self._repeated_count = self._frame_index = 0

    def record_frame(self, rows: NDArray[np.uint8], picture_digest: bytes, *, is_keyframe: bool) -> bool:
        """Return whether an earlier segment has this frame."""
        owners, previous = self._owners, self._interval
        follows_keyframe = is_keyframe and self._position == 0  # as every frame of Motion JPEG does
        if owners and previous and follows_keyframe and previous.keyframe_digest != picture_digest:
            owners.record_keyframe(previous.keyframe_digest, self._frame_index - 1)
            owners.record_keyframe(picture_digest, self._frame_index)
        self._position = 0 if is_keyframe else self._position + 1
        if is_keyframe:
            self._interval, self._segment_digest = _KeyframeInterval(rows, picture_digest), picture_digest
            self._repeated_count = self._frame_counts.get(picture_digest, 0)
            self._has_other_owner = owners is not None and owners.has_other_owner(picture_digest, self._frame_index)
        elif self._interval and (digest := self._interval.compute_motion_digest(rows, picture_digest)):
            if self._position > 1:  # a still view may have this keyframe again, before other motion
                self._segment_digest = digest
            self._repeated_count = max(self._repeated_count, self._frame_counts.setdefault(self._segment_digest, 0))
            if owners:
                self._has_other_owner = owners.has_other_owner(digest, self._frame_index)
                owners.record_keyframe(self._interval.keyframe_digest, self._frame_index - self._position)
                owners.record_keyframe(digest, self._frame_index)
        if not is_keyframe and self._segment_digest in self._frame_counts:
            self._frame_counts[self._segment_digest] = max(self._repeated_count, self._position + 1)
        self._frame_index += 1
        return self._has_other_owner or (not self._may_loop and self._position < self._repeated_count)
