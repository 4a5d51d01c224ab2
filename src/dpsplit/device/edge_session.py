"""The state of one session of a device with an edge: its heartbeats, and whether the edge still serves. No I/O."""

from dpsplit.device.budget import Budget
from dpsplit.device.transitions import Action, LeaveEdge, SendDatagram
from dpsplit.privacy.release import Release
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import (
    HEARTBEAT_INTERVAL_S,
    REQUEST_STRUCT,
    STANDBY_HEARTBEAT_INTERVAL_S,
    EdgeState,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)

MAX_MISSED_HEARTBEAT_COUNT = 4
# This many unanswered releases show a dead edge as well as two heartbeats do, and save their 0.5 s. If a standby
# has not taken over by then, the fault is probably in the device's own network.
_MIN_MISSED_RELEASE_COUNT = 10
# A host limits its rate of "port unreachable" errors, so most devices detect a killed edge by heartbeats alone.
HEARTBEAT_RETRY_S = 0.25
# Only a heartbeat's reply names the fleet statement, which can withdraw the weights or revoke the edge.
MAX_HEARTBEAT_GAP_S = 2.0
MAX_UNSERVED_S = 2.0
_MIN_UNSERVED_COUNT = 3
_SERVED_STATUSES = (Status.OK, Status.STOPPED)


class EdgeSession:
    """Sends nothing from the frame path but a `Release`. A session whose `epoch` is 0 is a standby."""

    def __init__(self, number: int, budget: Budget, actions: list[Action]) -> None:
        self.number = number
        self.epoch = 0
        self.is_edge_stopping = False
        self.timer_s = self.heartbeat_sent_at_s = 0.0
        self.heartbeat_sequence = self.address_token = 0
        self._budget = budget
        self._actions = actions
        self._silent_interval_count = self._covered_total = self._unserved_count = 0
        self._unserved_since_s = 0.0
        self._refusal_status: int | None = None

    def start_epoch(self, epoch: int, now_s: float) -> None:
        self.epoch, self.timer_s = epoch, now_s + HEARTBEAT_INTERVAL_S
        self._silent_interval_count, self._unserved_count = 1, 0
        self.send_heartbeat(now_s)

    def start_probe(self, now_s: float) -> None:
        """Make a heartbeat due at once, so that an edge that no longer answers is found within seconds."""
        self._silent_interval_count, self.timer_s = 1, now_s

    def send_release(self, header: bytes, release: Release, now_s: float) -> None:
        if not isinstance(release, Release):
            raise TypeError(f"only a Release may be sent, got {type(release).__name__}")
        self._actions.append(SendDatagram(header + release.payload, self.number))
        if not self._unserved_count:
            self._unserved_since_s, self._refusal_status = now_s, None
        self._unserved_count += 1

    def send_heartbeat(self, now_s: float) -> None:
        """Ask for a reply, and present the grant if the edge has not acknowledged it."""
        is_covered = self._covered_total >= self._budget.granted_total
        self.send_control_message(Kind.HEARTBEAT, b"" if is_covered else encode_message(self._budget.grant), now_s)

    def send_control_message(self, kind: Kind, body: bytes, now_s: float) -> None:
        self.heartbeat_sequence += 1
        self.heartbeat_sent_at_s = now_s
        header = REQUEST_STRUCT.pack(
            *RequestHeader(kind, self.heartbeat_sequence, session_epoch=self.epoch, address_token=self.address_token)
        )
        self._actions.append(SendDatagram(header + body, self.number))

    def check_heartbeat(self, now_s: float, *, has_standby: bool) -> bool:
        """Return whether the edge may still answer.

        This counts intervals, not time, so that a pause of this process is not taken for the edge's silence.
        """
        has_missed_releases = self._unserved_count >= _MIN_MISSED_RELEASE_COUNT and not has_standby
        if self._silent_interval_count + 2 * has_missed_releases > MAX_MISSED_HEARTBEAT_COUNT:
            return False
        is_due = self.epoch and now_s >= self.heartbeat_sent_at_s + MAX_HEARTBEAT_GAP_S
        if is_due or self._silent_interval_count or self._covered_total < self._budget.granted_total:
            self.send_heartbeat(now_s)
        interval_s = HEARTBEAT_INTERVAL_S if self.epoch else STANDBY_HEARTBEAT_INTERVAL_S
        self.timer_s = now_s + (HEARTBEAT_RETRY_S if self._silent_interval_count else interval_s)
        self._silent_interval_count += 1
        is_unserved = self._unserved_count >= _MIN_UNSERVED_COUNT and now_s >= self._unserved_since_s + MAX_UNSERVED_S
        if is_unserved and self.epoch:
            self._unserved_count = 0
            answer = next((status.name.lower() for status in Status if status == self._refusal_status), "none")
            self._actions.append(LeaveEdge(f"it has served no release for {MAX_UNSERVED_S:g} s (answer: {answer})"))
        return True

    def receive_header(self, header: ReplyHeader) -> None:
        self._silent_interval_count = 0
        self._covered_total = header.covered_total
        if header.kind == Kind.RELEASE:
            if header.status in _SERVED_STATUSES:
                self._unserved_count = 0
            else:
                self._refusal_status = header.status
        self.address_token = header.address_token
        if header.edge_state >= EdgeState.SHEDDING:
            self.is_edge_stopping |= header.edge_state == EdgeState.STOPPING
            if self.epoch and not self.is_edge_stopping:
                self._actions.append(LeaveEdge(None))
