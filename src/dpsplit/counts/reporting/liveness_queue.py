"""What an edge has yet to tell one feed service about its cameras' present. Newer items displace older ones."""

import collections
import itertools
import time
from collections.abc import Callable, Collection, Iterable, Sequence

from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.feed_messages import MAX_REPORT_BYTES, WATCH_REPORT_COUNT, FramePartHeader, StreamLiveness
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition, hash_device

_MAX_FRAME_BYTES = MAX_REPORT_BYTES // 2  # 256 watched cameras on busy streets give about 2 MB per report
# Every stream is summarised at the same instant, so a large district's streams are spread over several reports.
_MAX_REPORT_STREAM_COUNT = 1000
_MAX_OUTAGE_S = 20  # for which a service's watches and frames are kept
_WATCH_RENEWAL_S = 2  # within which its readers have told a restarted service what they watch


class LivenessQueue:
    def __init__(
        self, get_monotonic_time_s: Callable[[], float] = time.monotonic, partition: Partition = ALL_CAMERAS
    ) -> None:
        self.partition = partition
        self._get_monotonic_time_s = get_monotonic_time_s
        self.watched_device_ids: list[str] = []
        self.has_failed = False  # the latest report got no answer
        self._watched_at_s: dict[str, float] = {}  # by device
        self._urgent_report_count = 0  # which the service still awaits before it confirms a new watch
        self._streams: dict[str, StreamLiveness] = {}
        self._frame_parts: collections.deque[tuple[float, bytes]] = collections.deque()  # each with its time
        self._sent_frame_parts: list[tuple[float, bytes]] = []
        self._frame_bytes = 0

    def record_answer(self, watched_device_ids: list[str]) -> None:
        self._urgent_report_count = max(0, self._urgent_report_count - 1)
        if not self._watched_at_s.keys() >= set(watched_device_ids):
            self._urgent_report_count = WATCH_REPORT_COUNT - 1
        renewed_ids = [*watched_device_ids, *(self._watched_at_s if self.has_failed else ())]
        self._watched_at_s |= dict.fromkeys(renewed_ids, self._get_monotonic_time_s())
        self.has_failed, self._sent_frame_parts = False, []
        self._expire_watches(_WATCH_RENEWAL_S)

    def record_failure(self, streams: Iterable[StreamLiveness]) -> None:
        """Queue the report's frames again, and its `streams` unless newer ones have replaced them."""
        for stream in streams:
            self._streams.setdefault(stream.device_id, stream)
        self._frame_parts.extendleft(reversed(self._sent_frame_parts))
        self._frame_bytes += sum(len(part) for _, part in self._sent_frame_parts)
        self.has_failed, self._sent_frame_parts = True, []
        self._expire_watches(_MAX_OUTAGE_S)
        self._expire_frame_parts()

    def add_streams(self, streams: Iterable[StreamLiveness]) -> None:
        """Of two sessions of one camera, the one with the newer release describes it."""
        for stream in streams:
            queued = self._streams.get(stream.device_id, stream)
            if not (stream.is_closed and stream.last_release_time_s < queued.last_release_time_s):
                self._streams[stream.device_id] = stream

    def add_frame_parts(self, parts: Iterable[bytes]) -> None:
        """A service gets the frames that another replica watches too, since their readers may fail over to it."""
        for part in parts:
            self._frame_parts.append((self._get_monotonic_time_s(), part))
            self._frame_bytes += len(part)
        self._expire_frame_parts()

    def is_urgent(self) -> bool:
        """Return whether the next report must not be skipped."""
        is_full = len(self._streams) >= _MAX_REPORT_STREAM_COUNT
        return bool(is_full or self.has_failed or self._urgent_report_count or self._frame_parts)

    def take_streams(self) -> list[StreamLiveness]:
        return [self._streams.pop(name) for name in list(itertools.islice(self._streams, _MAX_REPORT_STREAM_COUNT))]

    def take_frame_parts(self) -> list[bytes]:
        """The report after a failure has no frames, so that their size cannot make every report time out."""
        if self.has_failed:
            return []
        self._sent_frame_parts, self._frame_parts, self._frame_bytes = list(self._frame_parts), collections.deque(), 0
        return [part for _, part in self._sent_frame_parts]

    def _expire_watches(self, max_age_s: float) -> None:
        min_time_s = self._get_monotonic_time_s() - max_age_s
        self._watched_at_s = {name: time_s for name, time_s in self._watched_at_s.items() if time_s > min_time_s}
        self.watched_device_ids = list(self._watched_at_s)

    def _expire_frame_parts(self) -> None:
        min_time_s = self._get_monotonic_time_s() - _MAX_OUTAGE_S
        while self._frame_parts and (self._frame_bytes > _MAX_FRAME_BYTES or self._frame_parts[0][0] < min_time_s):
            self._frame_bytes -= len(self._frame_parts.popleft()[1])


def distribute_items(
    queues: Collection[LivenessQueue], streams: Sequence[StreamLiveness], frame_parts: Sequence[bytes]
) -> None:
    """Give each queue the items of its partition. An item is hashed once for each number of partitions."""
    for count in {queue.partition.count for queue in queues}:
        partition_streams = collections.defaultdict[int, list[StreamLiveness]](list)
        for stream in streams:
            partition_streams[hash_device(stream.device_id) % count].append(stream)
        partition_parts = collections.defaultdict[int, list[bytes]](list)
        for part in frame_parts:
            partition_parts[hash_device(decode_message(part, FramePartHeader).device_id) % count].append(part)
        for queue in queues:
            if queue.partition.count == count and queue.partition.index in partition_streams:
                queue.add_streams(partition_streams[queue.partition.index])
            if queue.partition.count == count and queue.partition.index in partition_parts:
                queue.add_frame_parts(partition_parts[queue.partition.index])
