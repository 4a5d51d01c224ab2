"""What the control process knows about one running worker: its sessions, its load and its faults."""

import collections
import heapq
import time

from dpsplit.common.errors import UnavailableError
from dpsplit.edge.load import MAX_TARGET_UTILIZATION
from dpsplit.edge.move_planner import Placement
from dpsplit.edge.worker_client import WorkerClient
from dpsplit.edge.worker_messages import CollectReport, WorkerReport
from dpsplit.protocol.datagrams import MAX_SESSION_COUNT
from dpsplit.protocol.messages import OpenSessionRequest

# A worker that has stalled for this long gets no new session, and nothing waits for it.
MAX_STALL_S = 1.5
# Each busy worker pays the fixed cost of its batches, so one is filled up to this fraction of its capacity before the
# next gets a session. A crowded camera costs almost three times as much as a usual one.
_PACKED_UTILIZATION = 1 / 3
# The same for a worker that serves no release yet. A fleet's start on shared hosts has had half of that estimate.
_PACKED_IDLE_UTILIZATION = 1 / 5
# The same for standby sessions, whose heartbeats would wake an idle worker. It is the load if all of them take over.
_PACKED_TAKEOVER_UTILIZATION = 0.6
# A worker with more sessions offers no capacity, so that other districts' standbys leave room for its own devices.
_MAX_OFFERING_SESSION_COUNT = 0.75 * MAX_SESSION_COUNT
# Nor is a worker filled first beyond this many, since its reports take time for each session.
_MAX_PACKED_SESSION_COUNT = MAX_SESSION_COUNT // 2
# The port counts as unreachable after this many recent sessions that ended without a datagram.
_UNREACHED_SESSION_COUNT, _UNREACHED_WINDOW_S = 2, 30.0


class WorkerState:
    def __init__(self, client: WorkerClient, datagram_port: int) -> None:
        self.client = client
        self.datagram_port = datagram_port
        self.report = WorkerReport()
        self.device_ids: dict[int, str] = {}  # by session identifier, until the worker reports the session closed
        self.standby_session_ids: set[int] = set()
        self.placements: dict[int, Placement] = {}  # by session identifier, like `device_ids`
        self.primary_placements: dict[int, Placement] = {}  # the same without the standby sessions
        self._free_session_ids: list[int] = []
        self._unreported_frame_rate = 0.0  # of the sessions that were added after `report`
        self._unreached_times_s: collections.deque[float] = collections.deque(maxlen=_UNREACHED_SESSION_COUNT)

    @property
    def is_stalled(self) -> bool:
        return self.client.stall_duration_s >= MAX_STALL_S

    @property
    def is_unreachable(self) -> bool:
        times_s = self._unreached_times_s
        return len(times_s) == times_s.maxlen and time.monotonic() - times_s[0] < _UNREACHED_WINDOW_S

    @property
    def is_full(self) -> bool:
        return len(self.device_ids) >= MAX_SESSION_COUNT

    @property
    def spare_frame_rate(self) -> float:
        if len(self.device_ids) >= _MAX_OFFERING_SESSION_COUNT:
            return 0.0
        return max(0.0, self.report.spare_frame_rate - self._unreported_frame_rate)

    @property
    def planned_frame_rate(self) -> float:
        return self.report.frame_rate + self._unreported_frame_rate

    def has_capacity(self, fps: float, *, is_from_other_district: bool) -> bool:
        """Another district's device may have lost its edge, and a refusal costs a further handshake."""
        if is_from_other_district:
            max_frame_rate = MAX_TARGET_UTILIZATION * self.report.max_frame_rate
            return not self.report.slowness and self.planned_frame_rate + fps <= max_frame_rate
        return fps <= self.spare_frame_rate

    def rank_load(self, fps: float) -> float:
        """Return a lower value if this worker suits a new session better: fill few in part, and then all evenly."""
        packed_utilization = _PACKED_UTILIZATION if self.report.active_session_count else _PACKED_IDLE_UTILIZATION
        return self._rank_frame_rate(self.planned_frame_rate + fps, packed_utilization)

    def rank_standby_load(self, fps: float) -> float:
        takeover_rate = (len(self.standby_session_ids) + 1) * fps  # it assumes cameras like the new one
        return self._rank_frame_rate(self.planned_frame_rate + takeover_rate, _PACKED_TAKEOVER_UTILIZATION)

    def _rank_frame_rate(self, frame_rate: float, packed_utilization: float) -> float:
        can_pack = not self.report.slowness and len(self.device_ids) < _MAX_PACKED_SESSION_COUNT
        return -frame_rate if can_pack and frame_rate <= packed_utilization * self.report.max_frame_rate else frame_rate

    def allocate_session_id(self, device_id: str, request: OpenSessionRequest) -> int:
        if self.is_full:
            raise UnavailableError(f"the worker has reached its limit of {MAX_SESSION_COUNT} sessions")
        session_id = heapq.heappop(self._free_session_ids) if self._free_session_ids else len(self.device_ids)
        self.device_ids[session_id] = device_id
        self.placements[session_id] = Placement(request.camera.fps, request.home_edge, time.monotonic())
        if request.is_standby:
            self.standby_session_ids.add(session_id)
        else:
            self.primary_placements[session_id] = self.placements[session_id]
        if request.is_optional or not request.is_standby:
            self._unreported_frame_rate += request.camera.fps
        return session_id

    def release_session_id(self, session_id: int) -> str:
        heapq.heappush(self._free_session_ids, session_id)
        self.standby_session_ids.discard(session_id)
        self.primary_placements.pop(session_id, None)
        del self.placements[session_id]
        return self.device_ids.pop(session_id)

    async def collect_report(self, *, max_stall_s: float) -> WorkerReport:
        reported_frame_rate = self._unreported_frame_rate
        answer = await self.client.run_command(CollectReport(), max_stall_s=max_stall_s)
        self._unreported_frame_rate -= reported_frame_rate
        self.apply_report(answer)
        return self.report

    def apply_report(self, report: WorkerReport) -> None:
        self.report, now_s = report, time.monotonic()
        for session_id in self.standby_session_ids.intersection(report.promoted_session_ids):
            self.standby_session_ids.remove(session_id)
            self.placements[session_id].arrived_at_s = now_s
            self.primary_placements[session_id] = self.placements[session_id]
        self._unreached_times_s.extend([now_s] * report.unreached_session_count)
        if report.has_reached_session:
            self._unreached_times_s.clear()
