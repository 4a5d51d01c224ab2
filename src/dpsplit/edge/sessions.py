"""One worker's sessions, as records indexed by session identifier."""

import math
import time

import numpy as np
from numpy.typing import NDArray

from dpsplit.edge.worker_messages import AddSession
from dpsplit.protocol.datagrams import STANDBY_HEARTBEAT_INTERVAL_S

MAX_SESSION_COUNT = 2**14
# Per session and second. A device at 60 frames/s that retries every release stays below the limit.
MAX_REQUEST_RATE = 200
_SESSION_TIMEOUT_S, _STANDBY_TIMEOUT_S = 5.0, 2.5 * STANDBY_HEARTBEAT_INTERVAL_S
# A session is active if the edge ran a release of it within this time plus a few frame intervals, and if the device,
# which sends heartbeats between frames, has not left.
_ACTIVITY_TIMEOUT_S, _ACTIVITY_FRAME_COUNT = 3.0, 5
_PRESENCE_TIMEOUT_S = 2.0
# Capacity stays reserved for a present device this long after its session's start or its last release.
_RESERVATION_TIMEOUT_S = 300.0
# A device that has not moved within this time may be unable to, so others are asked as well.
_MOVE_TIMEOUT_S = 4.0

_UNKNOWN_REASON = "unknown"
_RECORD_DTYPE = np.dtype(
    [
        ("is_open", np.bool_),
        ("is_standby", np.bool_),  # it reserves no capacity, until a request with an epoch ends that state
        ("is_from_other_district", np.bool_),
        ("has_request", np.bool_),
        ("should_move", np.bool_),
        ("invited_round", np.uint32),
        ("epoch", np.uint32),  # 0 until the device gives its counting to this session
        ("request_count", np.int32),  # in the current rate window
        ("covered_total", np.uint64),
        ("last_seen_s", np.float64),
        # The newest release that the head has run, and the window of `add_to_window` below it.
        ("last_sequence", np.int64),
        ("sequence_bits", np.int64),
        ("last_spend", np.uint64),
        ("last_release_s", np.float64),
        # A decaying maximum, which follows the link's round trip and ignores a release that left its device late.
        ("remaining_ms", np.int64),
        ("fps", np.float64),
        ("start_s", np.float64),
        ("move_request_s", np.float64),
    ],
    align=True,
)


class SessionTable:
    """The kernel commits an array's pages as they are first written, and identifiers are reused lowest first."""

    def __init__(self) -> None:
        self.sessions: dict[int, AddSession] = {}
        self._idle_reasons: dict[int, tuple[str, float]] = {}  # the latest one of each session, with its time
        self.records = np.zeros(MAX_SESSION_COUNT, _RECORD_DTYPE)
        self._random = np.random.default_rng()

    def add_session(self, command: AddSession) -> None:
        self.sessions[command.session_id] = command
        self.set_idle_reason(command.session_id, _UNKNOWN_REASON)
        self.records[command.session_id] = 0
        record = self.records[command.session_id]
        record["is_open"], record["is_standby"] = True, command.is_standby
        record["is_from_other_district"], record["fps"] = command.is_from_other_district, command.camera.fps
        record["covered_total"], record["invited_round"] = command.covered_total, command.invited_round
        record["last_seen_s"] = record["start_s"] = time.monotonic()
        record["last_release_s"], record["sequence_bits"] = -np.inf, 1  # sequences start at 1

    def remove_session(self, session_id: int) -> None:
        del self.sessions[session_id]
        self.records["is_open"][session_id] = False

    def list_session_ids(self) -> NDArray[np.intp]:
        return self.records["is_open"].nonzero()[0]

    def list_expired_ids(self, now_s: float) -> NDArray[np.intp]:
        session_ids, records = self.list_session_ids(), self.records
        is_standby = records["is_standby"][session_ids] & records["has_request"][session_ids]
        timeouts_s = np.where(is_standby, _STANDBY_TIMEOUT_S, _SESSION_TIMEOUT_S)
        return session_ids[now_s - records["last_seen_s"][session_ids] > timeouts_s]

    def _list_present_ids(self, now_s: float) -> NDArray[np.intp]:
        session_ids, records = self.list_session_ids(), self.records
        is_recent = now_s - records["last_seen_s"][session_ids] < _PRESENCE_TIMEOUT_S
        return session_ids[is_recent & ~records["is_standby"][session_ids]]

    def compute_reserved_frame_rate(self, now_s: float) -> float:
        """Return the declared frames/s. Unlike a measured rate, it includes devices that are new or have backed off."""
        session_ids, records = self._list_present_ids(now_s), self.records
        idle_durations_s = now_s - np.maximum(records["start_s"][session_ids], records["last_release_s"][session_ids])
        rates = records["fps"][session_ids[idle_durations_s < _RESERVATION_TIMEOUT_S]]
        return float(rates.clip(max=MAX_REQUEST_RATE).sum())

    def split_by_activity(self, now_s: float) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return the sessions that offload, and those whose device is present and offloads nothing."""
        session_ids = self._list_present_ids(now_s)
        idle_durations_s = now_s - self.records["last_release_s"][session_ids]
        is_active = (idle_durations_s - _ACTIVITY_TIMEOUT_S) * self.records["fps"][session_ids] < _ACTIVITY_FRAME_COUNT
        return session_ids[is_active], session_ids[~is_active]

    def set_idle_reason(self, session_id: int, reason: str) -> None:
        self._idle_reasons[session_id] = reason, time.monotonic()

    def list_idle_reasons(self, now_s: float) -> dict[int, str]:
        """Return why each idle session offloads nothing. A reason that precedes its last release is outdated."""
        reasons = {}
        for session_id in self.split_by_activity(now_s)[1].tolist():
            reason, time_s = self._idle_reasons[session_id]
            reasons[session_id] = reason if time_s > self.records["last_release_s"][session_id] else _UNKNOWN_REASON
        return reasons

    def request_moves(self, fraction: float, now_s: float) -> None:
        """Ask `fraction` of the sessions, and no others, to move: active ones first, and other districts first.

        Those asked recently come before all others. They may have left, so a repeated request moves no further device.
        """
        should_move, request_times_s = self.records["should_move"], self.records["move_request_s"]
        if not fraction:
            should_move[:] = False
            return
        session_ids = self._random.permutation(self._list_present_ids(now_s))
        is_moving = should_move[session_ids] & (now_s - request_times_s[session_ids] < _MOVE_TIMEOUT_S)
        is_idle = now_s - self.records["last_release_s"][session_ids] > _RESERVATION_TIMEOUT_S
        order = np.lexsort((~self.records["is_from_other_district"][session_ids], is_idle, ~is_moving))
        request_times_s[session_ids[~is_moving]] = now_s
        should_move[:] = False
        should_move[session_ids[order[: math.ceil(fraction * len(order))]]] = True
