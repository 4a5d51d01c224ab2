"""What an edge has yet to tell one feed service about its cameras' present. Newer items displace older ones."""

import collections
import itertools
from collections.abc import Iterable

from dpsplit.protocol.feed_messages import MAX_REPORT_BYTES, StreamLiveness

_MAX_FRAME_BYTES = MAX_REPORT_BYTES // 2  # 256 watched cameras on busy streets give about 2 MB per report
# Every stream is summarised at the same instant, so a large district's streams are spread over several reports.
_MAX_REPORT_STREAM_COUNT = 1000


class LivenessQueue:
    def __init__(self) -> None:
        self.watched_device_ids: list[str] = []
        self._streams: dict[str, StreamLiveness] = {}
        self._frame_parts: collections.deque[bytes] = collections.deque()
        self._frame_bytes = 0

    def add_streams(self, streams: Iterable[StreamLiveness]) -> None:
        """Of two sessions of one camera, the one with the newer release describes it."""
        for stream in streams:
            queued = self._streams.get(stream.device_id, stream)
            if not (stream.is_closed and stream.last_release_time_s < queued.last_release_time_s):
                self._streams[stream.device_id] = stream

    def add_frame_parts(self, parts: Iterable[bytes]) -> None:
        for part in parts if self.watched_device_ids else ():
            self._frame_parts.append(part)
            self._frame_bytes += len(part)
        while self._frame_bytes > _MAX_FRAME_BYTES:
            self._frame_bytes -= len(self._frame_parts.popleft())

    def take_streams(self) -> list[StreamLiveness]:
        return [self._streams.pop(name) for name in list(itertools.islice(self._streams, _MAX_REPORT_STREAM_COUNT))]

    def restore_streams(self, streams: Iterable[StreamLiveness]) -> None:
        """Queue undelivered streams again, unless newer ones have replaced them."""
        for stream in streams:
            self._streams.setdefault(stream.device_id, stream)

    def take_frame_parts(self) -> list[bytes]:
        parts, self._frame_parts, self._frame_bytes = list(self._frame_parts), collections.deque(), 0
        return parts
