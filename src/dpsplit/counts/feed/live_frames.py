"""The recent frames of the cameras that someone watches. They are held in memory only."""

import collections
import itertools
import math
import secrets
import time
from dataclasses import dataclass, field
from typing import NamedTuple

from dpsplit.common.errors import UnavailableError
from dpsplit.protocol.feed_messages import (
    WATCH_REPORT_COUNT,
    FramePart,
    ReadFramesRequest,
    ReadFramesResponse,
    ReleasePicture,
    TrackedFrame,
)

MAX_WATCHED_COUNT = 256
MAX_DEVICE_WATCHED_COUNT = 192  # devices that read their own feed leave room for operators
_WATCH_TIMEOUT_S = 10
_EDGE_TIMEOUT_S = 3
_MAX_FIRST_FRAME_AGE_S = 2
_MAX_FRAME_COUNT = 400
_MAX_RESPONSE_FRAME_COUNT = 60


class _Entry(NamedTuple):
    cursor: int
    received_at_s: float
    frame: TrackedFrame


@dataclass
class _Watch:
    report_counts: collections.Counter[str]  # of the edges when the watch began
    read_at_s: float = 0.0
    frames: dict[tuple[int, int], _Entry] = field(default_factory=dict)  # by release
    picture: ReleasePicture | None = None


class LiveFrames:
    def __init__(self) -> None:
        self._watches: dict[str, _Watch] = {}
        self._peer_watches: dict[str, _Watch] = {}  # those of other services, whose readers may fail over to this one
        self._report_counts: collections.Counter[str] = collections.Counter()
        self._report_times_s: dict[str, float] = {}
        self._last_report_time_s = math.inf  # of any edge
        self._cursor = self._first_cursor = 1 + secrets.randbits(51)  # apart from those of any other process

    def list_watched_devices(self, edge_name: str) -> list[str]:
        """Return the cameras whose frames the edges must forward, for the acknowledgement of one edge's report."""
        now_s = time.monotonic()
        if now_s > self._last_report_time_s + _EDGE_TIMEOUT_S:
            for watch in self._watches.values():  # this process was paused or cut off, so no reader could renew one
                watch.read_at_s = now_s
        self._report_times_s[edge_name] = now_s
        self._last_report_time_s = now_s
        self._report_counts[edge_name] += 1
        self._watches = {
            name: watch for name, watch in self._watches.items() if now_s < watch.read_at_s + _WATCH_TIMEOUT_S
        }
        self._peer_watches = {
            name: watch
            for name, watch in self._peer_watches.items()
            if now_s < watch.read_at_s + _MAX_FIRST_FRAME_AGE_S
        }
        return list(self._watches)

    def add_part(self, part: FramePart) -> None:
        """A release that two edges tracked enters once."""
        for frame in part.frames:
            watch = self._watches.get(frame.device_id) or self._renew_peer_watch(frame.device_id)
            release = frame.incarnation, frame.sequence
            if watch and release not in watch.frames:
                self._cursor += 1
                watch.frames[release] = _Entry(self._cursor, time.monotonic(), frame)
                if len(watch.frames) > _MAX_FRAME_COUNT:
                    del watch.frames[next(iter(watch.frames))]
        for device_id in part.pictures.keys() & self._watches.keys():
            self._watches[device_id].picture = part.pictures[device_id]

    def read_frames(self, request: ReadFramesRequest, *, is_device: bool) -> ReadFramesResponse:
        if request.device_id not in self._watches:
            if len(self._watches) >= (MAX_DEVICE_WATCHED_COUNT if is_device else MAX_WATCHED_COUNT):
                raise UnavailableError(f"{len(self._watches)} cameras are watched already, which is the limit")
            self._watches[request.device_id] = _Watch(self._report_counts.copy())
            if peer_watch := self._peer_watches.pop(request.device_id, None):
                self._watches[request.device_id].frames = peer_watch.frames
        watch = self._watches[request.device_id]
        watch.read_at_s = now_s = time.monotonic()
        report_counts = [
            self._report_counts[name] - watch.report_counts[name]
            for name, time_s in self._report_times_s.items()
            if now_s < time_s + _EDGE_TIMEOUT_S
        ]
        if self._first_cursor <= request.cursor <= self._cursor:
            unread = (item for item in watch.frames.values() if item.cursor > request.cursor)
        else:  # a new reader gets no frames that a camera sent before it stopped
            unread = (item for item in watch.frames.values() if item.received_at_s > now_s - _MAX_FIRST_FRAME_AGE_S)
        items = list(itertools.islice(unread, _MAX_RESPONSE_FRAME_COUNT))
        return ReadFramesResponse(
            is_watched=min(report_counts, default=0) >= WATCH_REPORT_COUNT,
            cursor=items[-1].cursor if items else self._cursor,
            frames=[item.frame for item in items],
            picture=watch.picture if request.needs_picture and items else None,
        )

    def _renew_peer_watch(self, device_id: str) -> _Watch | None:
        if device_id not in self._peer_watches and len(self._peer_watches) < MAX_WATCHED_COUNT:
            self._peer_watches[device_id] = _Watch(collections.Counter())
        if watch := self._peer_watches.get(device_id):
            watch.read_at_s = time.monotonic()
        return watch
