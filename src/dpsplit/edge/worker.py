"""A worker process: one core, one UDP socket, and the control process's commands."""

import gc
import itertools
import select
import socket
import time

import numpy as np

from dpsplit.common.child_process import ParentConnection
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.edge import admission, worker_messages
from dpsplit.edge.detection import DetectionService
from dpsplit.edge.load import MIN_STALL_DURATION_S, compute_target_utilization
from dpsplit.edge.reporting.exchange import FeedCommand
from dpsplit.edge.reporting.worker_feed import WorkerFeed
from dpsplit.edge.secure_socket import SecureSocket
from dpsplit.edge.served_models import ServedModels
from dpsplit.edge.sessions import SessionTable
from dpsplit.edge.warm_up import measure_head_duration_s
from dpsplit.edge.worker_messages import WorkerReport
from dpsplit.protocol.datagrams import EdgeState

# An idle worker wakes this often, so that it notices its own stalls.
_POLL_TIMEOUT_S = 0.02
_MAX_COMMAND_COUNT = 256
# A running control process collects a report twice a second. A hung one applies no policy and delivers no feed.
_COMMAND_TIMEOUT_S = 6.0
# A worker learns of no stop or revocation then, so it closes the sessions that have not moved. This counts rate
# windows, so that a pause of the whole machine closes none.
_MAX_SILENT_WINDOW_COUNT = 15
_ANSWER_BUFFER_BYTES = 2**22  # a larger answer blocks the worker until the control process reads it


class Worker:
    def __init__(self, start: worker_messages.Start) -> None:
        self._table, self._models, self._feed = SessionTable(), ServedModels(), WorkerFeed()
        self._socket = SecureSocket(start.host, start.port)
        self.service = DetectionService(self._socket, self._table, self._models, start.trust, self._feed)
        self.service.compile_kernels()
        self.service.load.set_head_duration(measure_head_duration_s())
        self._closed_session_ids: list[int] = []
        self._unreached_session_count = 0
        self._silent_window_count = 0  # that have ended since the last command
        self._window_start_s = self._last_command_s = time.monotonic()
        self.sockets = self._socket.sockets

    def serve_forever(self, parent: ParentConnection) -> None:
        """Commands run before datagrams, so that a worker that was stopped first applies the revocations."""
        poller = select.poll()
        for readable_socket in (*self.sockets, parent.socket):
            poller.register(readable_socket, select.POLLIN)
        load, end_s, end_cpu_time_s = self.service.load, time.monotonic(), time.thread_time()
        while not parent.is_closed:
            poller.poll(_POLL_TIMEOUT_S * 1000)
            wake_time_s, wake_cpu_time_s = time.monotonic(), time.thread_time()
            for command in itertools.islice(parent.read_messages(is_blocking=False), _MAX_COMMAND_COUNT):
                parent.send_message(self.run_command(command))
            start_s = time.monotonic()
            self.service.serve_batch()
            if self.service.flooding_session_ids:
                self._close_sessions(list(self.service.flooding_session_ids))
                self.service.flooding_session_ids.clear()
            if start_s >= self._window_start_s + admission.RATE_WINDOW_S:
                self._end_rate_window(start_s)
            now_s, cpu_time_s = time.monotonic(), time.thread_time()
            load.record_batch(now_s - wake_time_s, cpu_time_s - wake_cpu_time_s)
            if now_s - end_s - (cpu_time_s - end_cpu_time_s) > _POLL_TIMEOUT_S + MIN_STALL_DURATION_S:
                load.record_stall(now_s)
            end_s, end_cpu_time_s = now_s, cpu_time_s
            time.sleep(max(0.0, start_s + load.batch_interval_s - now_s))

    def _end_rate_window(self, now_s: float) -> None:
        active_ids, _ = self._table.split_by_activity(now_s)
        self.service.load.end_rate_window(now_s - self._window_start_s, self._table.records["remaining_ms"][active_ids])
        self._table.records["measured_frame_rate"] = self._table.records["request_count"] / (
            now_s - self._window_start_s
        )
        self._table.records["request_count"], self._window_start_s = 0, now_s
        self._close_sessions(self._table.list_expired_ids(now_s).tolist())
        if now_s - self._last_command_s > _COMMAND_TIMEOUT_S:
            self._table.records["edge_state"] = EdgeState.SHEDDING
        self._silent_window_count += 1
        if self._silent_window_count > _MAX_SILENT_WINDOW_COUNT:
            self._close_sessions(self._table.list_session_ids().tolist())

    def _close_sessions(self, session_ids: list[int]) -> None:
        self._feed.close_sessions(session_ids)
        self._closed_session_ids += session_ids
        self._unreached_session_count += int((~self._table.records["has_request"][session_ids]).sum())
        for session_id in session_ids:
            self._table.remove_session(session_id)
            self._socket.remove_key(session_id)

    def run_command(self, command: worker_messages.Start | worker_messages.Command) -> object:
        self._last_command_s, self._silent_window_count = time.monotonic(), 0
        match command:
            case worker_messages.AddSession():
                self._table.add_session(command)
                self._socket.add_key(command.session_id, command.key)
                self._feed.open_session(command.session_id, command.device_id, command.incarnation, command.camera)
            case worker_messages.RemoveSessions():
                self._close_sessions([index for index in command.session_ids if index in self._table.sessions])
            case worker_messages.RaiseSpend():
                spends = self._table.records["last_spend"]
                spends[command.session_id] = max(int(spends[command.session_id]), command.cumulative_spend)
            case worker_messages.SetInvitations():
                self._table.records["invited_round"][command.session_ids] = command.round_numbers
            case worker_messages.LoadModel():
                self._models.add_model(command)
            case worker_messages.SetAnnouncement():
                self.service.announcement = command
            case worker_messages.SetAdvertisement():
                self._table.set_advertisement(command)
                self.service.load.target_utilization = compute_target_utilization(command.fleet_utilization)
            case worker_messages.CollectReport():
                return self._collect_report()
            case FeedCommand():
                return self._feed.run_command(command, self._table.list_idle_reasons(time.monotonic()))
        return None

    def _collect_report(self) -> WorkerReport:
        service, table, now_s = self.service, self._table, time.monotonic()
        active_ids, idle_reasons = table.split_by_activity(now_s)[0], table.list_idle_reasons(now_s)
        frame_rate = table.compute_reserved_frame_rate(now_s)
        report = WorkerReport(
            closed_session_ids=self._closed_session_ids,
            # An identifier is reused only after this report, so its record is intact.
            closed_session_spends=table.records["last_spend"][self._closed_session_ids].tolist(),
            promoted_session_ids=service.promoted_session_ids,
            unreached_session_count=self._unreached_session_count,
            missing_digest_prefixes=list(service.missing_digest_prefixes),
            status_counts=service.status_counts.tolist(),
            latency_counts=service.latency_counts.tolist(),
            has_reached_session=bool(table.records["has_request"][table.list_session_ids()].any()),
            active_session_count=len(active_ids),
            other_district_session_count=int(table.records["is_from_other_district"][active_ids].sum()),
            idle_reasons={table.sessions[index].device_id: reason for index, reason in idle_reasons.items()},
            frame_rate=frame_rate,
            late_percent=int(np.median(table.records["late_percent"][active_ids])) if len(active_ids) else 0,
            max_frame_rate=1 / service.load.frame_duration_s,
            spare_frame_rate=service.load.compute_spare_frame_rate(frame_rate, now_s),
            slowness=service.load.describe_slowness(now_s),
        )
        self._closed_session_ids, self._unreached_session_count, service.missing_digest_prefixes = [], 0, set()
        service.promoted_session_ids = []
        service.status_counts[:] = service.latency_counts[:] = 0
        return report


def run_worker(parent: ParentConnection) -> None:
    """Serve until the control process ends. Raise UnavailableError if the worker cannot start."""
    try:
        worker = Worker(next(parent.read_messages()))
    except (DpsplitError, OSError) as error:
        raise UnavailableError(str(error)) from error
    gc.freeze()
    parent.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _ANSWER_BUFFER_BYTES)
    parent.send_message(worker.sockets[0].getsockname()[1])
    worker.serve_forever(parent)
