"""The JSON outputs of a camera. Results derive from clean frames, so only their owner can read the files."""

import contextlib
import io
import logging
import math
import os
import select
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

from dpsplit.common.errors import DpsplitError
from dpsplit.device.camera.results import HANDOVER_TIMEOUT_S, FrameResult, ResultFormat, finalize_result
from dpsplit.device.camera.timed_write import write_before
from dpsplit.device.frames import DetectionResult
from dpsplit.device.problem_log import ProblemLog
from dpsplit.device.transitions import DeliverResult
from dpsplit.privacy.accounting import convert_cost_to_epsilon
from dpsplit.protocol.feed_messages import FeedBox, FeedTrack, TrackedFrame

_MAX_UNMATCHED_COUNT = 4096
_POLL_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


def create_private_file(path: Path) -> None:
    """An existing regular file keeps its content and gets mode 0600. A pipe or a device is left unchanged."""
    if not path.exists():
        path.touch(mode=0o600)
    if path.is_file():
        path.chmod(0o600)


class _JsonBox(msgspec.Struct, omit_defaults=True):
    """A `Box` as a JSON object, which has a `track_id` only if the box has one."""

    class_name: str
    score: float
    x0: float
    y0: float
    x1: float
    y1: float
    track_id: int | None = None


class LineFile:
    """A file of whole JSON lines. A service appends to it, and logs a failure and tries again at the next line."""

    def __init__(self, path: Path, *, is_service: bool) -> None:
        self._path = path
        self._is_service = is_service
        self._problems = ProblemLog(_logger)
        self._file: io.FileIO | None = None
        self._lock, self._is_closed = threading.Lock(), False
        self._write_content(b"")

    def write_line(self, fields: dict[str, Any], expires_at_s: float = math.inf) -> bool:
        """Return False, and write nothing, if the line cannot begin by `expires_at_s`."""
        content = msgspec.json.format(msgspec.json.encode(fields), indent=0) + b"\n"
        with self._lock:
            return self._is_closed or self._write_content(content, expires_at_s)

    def write_result(self, result: FrameResult, expires_at_s: float = math.inf) -> bool:
        return self.write_line(vars(result) | {"boxes": [_JsonBox(*box) for box in result.boxes]}, expires_at_s)

    def write_live_result(self, result: FrameResult, captured_at_s: float) -> FrameResult:
        """Return the result as written. It is local if its encoding or a full pipe has taken it past the deadline."""
        while True:
            result = finalize_result(result, captured_at_s)
            timeout_s = HANDOVER_TIMEOUT_S if result.source == "offloaded" else math.inf
            if self.write_result(result, captured_at_s + timeout_s):
                return result

    def close(self) -> None:
        """Also end another thread's wait for the reader of a pipe."""
        self._is_closed = True
        with self._lock:
            if self._file is not None:
                self._file.close()

    def _write_content(self, content: bytes, expires_at_s: float = math.inf) -> bool:
        written_bytes = 0
        try:
            self._file = self._file or self._open_file()
            while written_bytes < len(content) and not self._is_closed:
                limit_s = math.inf if written_bytes else expires_at_s
                size_bytes = write_before(self._file.fileno(), content[written_bytes:], limit_s)
                if size_bytes is None:
                    return False
                if not size_bytes:
                    (poller := select.poll()).register(self._file, select.POLLOUT)
                    poller.poll(1000 * _POLL_INTERVAL_S)
                written_bytes += size_bytes
        except OSError as error:
            if self._file and written_bytes:
                with contextlib.suppress(OSError):
                    self._file.truncate(self._file.seek(-written_bytes, os.SEEK_END))
            if not self._is_service:
                raise DpsplitError(f"{self._path}: {error.strerror}") from error
            self._problems.log_problem(f"{self._path}: {error.strerror}; detection continues without this output")
        return True

    def _open_file(self) -> io.FileIO:
        create_private_file(self._path)
        if self._is_service and self._path.is_file() and self._path.stat().st_size:
            with self._path.open("r+b") as file:
                file.seek(-1, os.SEEK_END)
                if file.read() != b"\n":  # a power loss has cut the last line
                    file.write(b"\n")
        if not self._is_service:
            os.set_blocking((output := io.FileIO(self._path, "w")).fileno(), False)
            return output
        # With this flag, a pipe without a reader gives an error instead of blocking.
        return io.FileIO(os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK), "a")


class FeedLines:
    """Joins the feed's frames, which name releases, with this device's results, which name the source's frames."""

    def __init__(self, file: LineFile, result_format: ResultFormat) -> None:
        self._file = file
        self._format = result_format
        self._releases: dict[tuple[int, int], tuple[int, int]] = {}  # the frame index and the cost
        self._feed_frames: dict[tuple[int, int], TrackedFrame] = {}

    def add_result(self, result: DetectionResult) -> None:
        self.add_release(result.frame_index, result)

    def add_release(self, frame_index: int, outcome: DetectionResult | DeliverResult) -> None:
        if outcome.sequence is not None:
            key = outcome.incarnation, outcome.sequence
            self._releases[key] = frame_index, outcome.cost
            self._write_match(key)

    def add_feed_frame(self, frame: TrackedFrame) -> None:
        self._feed_frames[key := (frame.incarnation, frame.sequence)] = frame
        self._write_match(key)

    def _write_match(self, key: tuple[int, int]) -> None:
        if key in self._releases and key in self._feed_frames:
            frame, (frame_index, cost) = self._feed_frames.pop(key), self._releases.pop(key)
            self._file.write_line(
                {
                    "frame_index": frame_index,
                    "model_version": frame.model_version,
                    "epsilon": convert_cost_to_epsilon(cost),
                    "boxes": self._convert_boxes([box for box in frame.boxes if box.score >= self._format.min_score]),
                    "tracks": self._convert_boxes(frame.tracks),
                }
            )
        for entries in (self._releases, self._feed_frames):
            if len(entries) > _MAX_UNMATCHED_COUNT:
                del entries[next(iter(entries))]

    def _convert_boxes(self, boxes: Sequence[FeedBox | FeedTrack]) -> list[_JsonBox]:
        return [
            _JsonBox(box.class_name, round(box.score, 3), *corners, getattr(box, "track_id", None))
            for box in boxes
            if (corners := self._format.map_corners(box.box))
        ]
