"""One worker's sessions, as records indexed by session identifier."""

import time

import numpy as np
from numpy.typing import NDArray

from dpsplit.edge.worker_messages import AddSession, SetAdvertisement, SetGroupStates
from dpsplit.protocol.datagrams import MAX_SESSION_COUNT, NO_EDGE_KEY, STANDBY_HEARTBEAT_INTERVAL_S, EdgeState
from dpsplit.protocol.timeliness import OUTCOME_COUNT

# Per session and second. A device at 60 frames/s that retries every release stays below the limit.
MAX_REQUEST_RATE = 200
_SESSION_TIMEOUT_S, _STANDBY_TIMEOUT_S = 5.0, 5 * STANDBY_HEARTBEAT_INTERVAL_S
# A session is active if the edge ran a release of it within this time plus a few frame intervals, and if the device,
# which sends heartbeats between frames, has not left.
_ACTIVITY_TIMEOUT_S, _ACTIVITY_FRAME_COUNT = 3.0, 5
_PRESENCE_TIMEOUT_S = 2.0
# Capacity stays reserved for a present device this long after its session's start or its last release.
_RESERVATION_TIMEOUT_S = 300.0

_UNKNOWN_REASON = "unknown"
_RECORD_DTYPE = np.dtype(
    [
        ("is_open", np.bool_),
        ("is_standby", np.bool_),  # it reserves no capacity, until a request with an epoch ends that state
        ("is_from_other_district", np.bool_),
        ("has_request", np.bool_),
        ("is_paused", np.bool_),
        ("edge_state", np.uint8),
        ("offered_edge_key", np.uint32),
        ("late_percent", np.uint8),  # this and the next two: as the device last stated them
        ("round_trip_ms", np.uint16),
        ("outcome_counts", np.uint16, OUTCOME_COUNT),
        ("invited_round", np.uint32),
        ("pinned_version", np.uint32),
        ("epoch", np.uint32),  # 0 until the device gives its counting to this session
        ("request_count", np.int32),  # in the current rate window
        ("covered_total", np.uint64),
        ("last_seen_s", np.float64),
        # The newest release that the head has run, and the window of `add_to_window` below it.
        ("last_sequence", np.int64),
        ("sequence_bits", np.int64),
        ("last_spend", np.uint64),
        ("last_release_s", np.float64),
        ("highest_sequence", np.int64),  # of the valid releases that have arrived
        ("last_arrival_s", np.float64),  # this and the next: see admission.compute_deadline
        ("deadline_offset_s", np.float64),
        ("backlog_pass", np.int64),  # the scheduler's latest pass in which the session had a backlog
        ("backlog_count", np.int32),  # its length
        ("has_timely_end", np.bool_),  # its newest release could still be on time
        ("reserved_pass", np.int64),  # the latest pass that reserved rows of the chunk for that backlog
        ("skipped_pass", np.int64),  # the latest pass that skipped a release of another specification than the chunk's
        ("fps", np.float64),
        ("start_s", np.float64),
        ("measured_frame_rate", np.float64),  # of the requests in the previous rate window
    ],
    align=True,
)


class SessionTable:
    """The kernel commits an array's pages as they are first written, and identifiers are reused lowest first."""

    def __init__(self) -> None:
        self.sessions: dict[int, AddSession] = {}
        self._idle_reasons: dict[int, tuple[str, float]] = {}  # the latest one of each session, with its time
        self.records = np.zeros(MAX_SESSION_COUNT, _RECORD_DTYPE)
        self._end_id = 0  # no session has had this identifier, or a higher one

    def add_session(self, command: AddSession) -> None:
        self.sessions[command.session_id] = command
        self.set_idle_reason(command.session_id, _UNKNOWN_REASON)
        self.records[command.session_id] = 0
        record = self.records[command.session_id]
        record["is_open"], record["is_standby"] = True, command.is_standby
        record["is_from_other_district"], record["fps"] = command.is_from_other_district, command.camera.fps
        record["covered_total"], record["invited_round"] = command.covered_total, command.invited_round
        record["is_paused"] = command.group_state.is_paused
        record["pinned_version"] = command.group_state.pinned_version
        record["last_seen_s"] = record["start_s"] = time.monotonic()
        record["last_release_s"] = record["deadline_offset_s"] = -np.inf
        record["sequence_bits"] = 1  # sequences start at 1
        self._end_id = max(self._end_id, command.session_id + 1)

    def remove_session(self, session_id: int) -> None:
        del self.sessions[session_id]
        self.records["is_open"][session_id] = False

    def list_session_ids(self) -> NDArray[np.intp]:
        return self.records["is_open"][: self._end_id].nonzero()[0]

    def end_rate_window(self, duration_s: float) -> None:
        records = self.records[: self._end_id]
        records["measured_frame_rate"] = records["request_count"] / duration_s
        records["request_count"] = 0

    def list_expired_ids(self, now_s: float) -> NDArray[np.intp]:
        session_ids, records = self.list_session_ids(), self.records
        is_standby = records["is_standby"][session_ids] & records["has_request"][session_ids]
        timeouts_s = np.where(is_standby, _STANDBY_TIMEOUT_S, _SESSION_TIMEOUT_S)
        return session_ids[now_s - records["last_seen_s"][session_ids] > timeouts_s]

    def list_left_ids(self) -> NDArray[np.intp]:
        """Return the open sessions whose device has sent `Kind.CLOSE`."""
        session_ids = self.list_session_ids()
        return session_ids[self.records["last_seen_s"][session_ids] == -np.inf]

    def _list_present_ids(self, now_s: float) -> NDArray[np.intp]:
        session_ids, records = self.list_session_ids(), self.records
        is_recent = now_s - records["last_seen_s"][session_ids] < _PRESENCE_TIMEOUT_S
        return session_ids[is_recent & ~records["is_standby"][session_ids]]

    def compute_reserved_frame_rate(self, now_s: float) -> float:
        """Return the declared frames/s, which include devices that are new or have backed off, or any higher rate.

        A device that has left counts in neither, so an edge that sheds load sees each departure at once.
        """
        session_ids, records = self._list_present_ids(now_s), self.records
        idle_durations_s = now_s - np.maximum(records["start_s"][session_ids], records["last_release_s"][session_ids])
        rates = records["fps"][session_ids[idle_durations_s < _RESERVATION_TIMEOUT_S]]
        return float(max(rates.clip(max=MAX_REQUEST_RATE).sum(), records["measured_frame_rate"][session_ids].sum()))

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

    def set_group_states(self, command: SetGroupStates) -> None:
        self.records["is_paused"][command.session_ids] = [state.is_paused for state in command.states]
        self.records["pinned_version"][command.session_ids] = [state.pinned_version for state in command.states]
        self.records["is_from_other_district"][command.session_ids] = command.are_from_other_district

    def set_advertisement(self, command: SetAdvertisement) -> None:
        session_ids, records = self.list_session_ids(), self.records
        offered_keys = np.array(command.offered_edge_keys or [NO_EDGE_KEY], np.uint32)
        records["edge_state"][session_ids] = EdgeState.OPEN if command.has_spare_capacity else EdgeState.FULL
        records["offered_edge_key"][session_ids] = offered_keys[session_ids % len(offered_keys)]
        records["edge_state"][list(command.target_keys)] = EdgeState.SHEDDING
        records["offered_edge_key"][list(command.target_keys)] = list(command.target_keys.values())
