"""A worker process: one core, one UDP socket, and the control process's commands."""

import collections
import gc
import itertools
import select
import socket
import time

import numpy as np

from dpsplit.common.child_process import ParentConnection
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.counts.reporting.exchange import FeedCommand
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.edge import admission, worker_messages
from dpsplit.edge.detection import DetectionService
from dpsplit.edge.load import MIN_STALL_DURATION_S, compute_stall_duration_s, compute_target_utilization
from dpsplit.edge.secure_socket import SecureSocket
from dpsplit.edge.sessions import SessionTable
from dpsplit.edge.warm_up import measure_head_duration_s
from dpsplit.edge.worker_messages import WorkerReport
from dpsplit.protocol.datagrams import EdgeState
from dpsplit.protocol.timeliness import Outcome

# The least time between the starts of two batches, unless releases wait. Half of it would cost 2% of a core more.
_BATCH_INTERVAL_S = 0.004
# A worker notices its own stalls by waking late. An idle one sets few timers, until one of them has shown a stall.
_POLL_TIMEOUT_S = 0.02
_IDLE_TIMER_INTERVAL_S = 0.17  # no multiple of a CPU quota's period
_MAX_OPENING_DURATION_S = 0.002  # further sessions are opened after the next batch
# A running control process collects a report four times a second. A hung one applies no policy and delivers no feed.
_COMMAND_TIMEOUT_S = 6.0
# A worker learns of no stop or revocation then, so it closes the sessions that have not moved. This counts rate
# windows, so that a pause of the whole machine closes none.
_MAX_SILENT_WINDOW_COUNT = 15
_ANSWER_BUFFER_BYTES = 2**22  # a larger answer blocks the worker until the control process reads it


class Worker:
    def __init__(self, start: worker_messages.Start) -> None:
        self._table = SessionTable()
        self._feed = WorkerFeed()
        self._socket = SecureSocket(start.host, start.port)
        self.service = DetectionService(self._socket, self._table, start.trust, self._feed)
        self._commands: collections.deque[worker_messages.Command] = collections.deque()
        self.service.load.set_head_duration(measure_head_duration_s())
        self._closed_session_ids: list[int] = []
        self._unreached_session_count = 0
        self._outcome_counts = np.zeros(len(Outcome))
        self._silent_window_count = 0  # that have ended since the last command
        self._window_start_s = self._last_command_s = time.monotonic()
        self.sockets = self._socket.sockets

    def serve_forever(self, parent: ParentConnection) -> None:
        """Commands run before datagrams, so that a worker that was stopped first applies the revocations."""
        poller = select.poll()
        for readable_socket in (*self.sockets, parent.socket):
            poller.register(readable_socket, select.POLLIN)
        service = self.service
        parent_descriptor = parent.socket.fileno()
        end_s = previous_start_s = time.monotonic()
        end_cpu_time_s = time.thread_time()
        has_work = is_busy = False
        while not parent.is_closed:
            is_alert = is_busy or has_work or service.load.has_recent_stall(end_s)
            timeout_s = _POLL_TIMEOUT_S if is_alert else -end_s % _IDLE_TIMER_INTERVAL_S
            events = poller.poll(0 if has_work else timeout_s * 1000)
            start_s = time.monotonic()
            start_cpu_time_s = time.thread_time()
            for descriptor, _ in events:
                if descriptor == parent_descriptor:
                    self._commands.extend(itertools.chain.from_iterable(parent.read_messages(is_blocking=False)))
            if self._commands:
                parent.send_message(self._run_commands())
            request_count = service.serve_batch() if events or has_work else 0
            if not has_work:  # several requests have gathered within a batch interval, so a longer wait was a stall
                max_idle_s = _BATCH_INTERVAL_S if request_count > 1 else timeout_s
                service.load.record_idle_time(min(start_s - end_s, max_idle_s))
            self._finish_batch(start_s)
            now_s = time.monotonic()
            cpu_time_s = time.thread_time()
            service.load.record_batch(now_s - start_s, cpu_time_s - start_cpu_time_s)
            service.load.measure_capacity(now_s)
            if compute_stall_duration_s(now_s - end_s, cpu_time_s - end_cpu_time_s) > timeout_s + MIN_STALL_DURATION_S:
                service.load.record_stall(now_s)
            has_work = bool(service.waiting_count or self._commands or self._feed.has_pending_layouts)
            # At a low rate, sleeping would add a wake-up to each request, and gather no batch.
            is_busy = request_count > 0 and start_s - previous_start_s < 2 * _BATCH_INTERVAL_S
            if is_busy and not has_work:
                time.sleep(max(0.0, start_s + _BATCH_INTERVAL_S - now_s))
            end_s = now_s
            end_cpu_time_s = cpu_time_s
            previous_start_s = start_s

    def _run_commands(self) -> list[object]:
        """Return the answers of the commands that have run."""
        end_s = time.monotonic() + _MAX_OPENING_DURATION_S
        answers = [self.run_command(self._commands.popleft())]
        while self._commands and (
            time.monotonic() < end_s or type(self._commands[0]) is not worker_messages.AddSession
        ):
            answers.append(self.run_command(self._commands.popleft()))
        return answers

    def _finish_batch(self, now_s: float) -> None:
        if self.service.flooding_session_ids:
            self._close_sessions(list(self.service.flooding_session_ids))
            self.service.flooding_session_ids.clear()
        if self._feed.has_pending_layouts:
            self._feed.apply_layouts()
        if now_s >= self._window_start_s + admission.RATE_WINDOW_S:
            self._end_rate_window(now_s)

    def _end_rate_window(self, now_s: float) -> None:
        self.service.load.end_rate_window()
        self._table.end_rate_window(now_s - self._window_start_s)
        self._window_start_s = now_s
        self._outcome_counts += self._feed.update_outcomes(self._table.records, now_s)
        self._close_sessions(self._table.list_expired_ids(now_s).tolist())
        if now_s - self._last_command_s > _COMMAND_TIMEOUT_S:
            self._table.records["edge_state"] = EdgeState.SHEDDING
        self._silent_window_count += 1
        if self._silent_window_count > _MAX_SILENT_WINDOW_COUNT:
            self._close_sessions(self._table.list_session_ids().tolist())

    def _close_sessions(self, session_ids: list[int]) -> None:
        if not session_ids:
            return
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
            case worker_messages.SetGroupStates():
                self._table.set_group_states(command)
            case worker_messages.LoadModel():
                self.service.add_model(command)
            case worker_messages.SetAnnouncement():
                self.service.set_announcement(command)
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
        self._close_sessions(table.list_left_ids().tolist())  # or the plan would count their moves twice
        active_ids, idle_reasons = table.split_by_activity(now_s)[0], table.list_idle_reasons(now_s)
        frame_rate = table.compute_reserved_frame_rate(now_s)
        dropped_request_count, dropped_reply_count = self._socket.take_drop_counts()
        report = WorkerReport(
            closed_session_ids=self._closed_session_ids,
            # An identifier is reused only after this report, so its record is intact.
            closed_session_spends=table.records["last_spend"][self._closed_session_ids].tolist(),
            promoted_session_ids=service.promoted_session_ids,
            unreached_session_count=self._unreached_session_count,
            missing_digest_prefixes=list(service.missing_digest_prefixes),
            status_counts=service.status_counts.tolist(),
            latency_counts=service.latency_counts.tolist(),
            outcome_counts=self._outcome_counts.tolist(),
            dropped_request_count=dropped_request_count,
            dropped_reply_count=dropped_reply_count,
            has_reached_session=bool(table.records["has_request"][table.list_session_ids()].any()),
            active_session_count=len(active_ids),
            other_district_session_count=int(table.records["is_from_other_district"][active_ids].sum()),
            idle_reasons={table.sessions[index].device_id: reason for index, reason in idle_reasons.items()},
            frame_rate=frame_rate,
            late_percent=int(np.median(table.records["late_percent"][active_ids])) if len(active_ids) else 0,
            late_percent_sum=int(table.records["late_percent"][active_ids].sum()),
            round_trips_ms=table.records["round_trip_ms"][active_ids].tobytes(),
            small_network_count=self._feed.count_small_networks(active_ids),
            max_frame_rate=service.load.compute_max_frame_rate(now_s),
            spare_frame_rate=service.load.compute_spare_frame_rate(frame_rate, now_s),
            slowness=service.load.describe_slowness(now_s),
        )
        self._closed_session_ids, self._unreached_session_count, service.missing_digest_prefixes = [], 0, set()
        service.promoted_session_ids = []
        self._outcome_counts[:] = 0
        service.status_counts[:] = service.latency_counts[:] = 0
        return report


def run_worker(parent: ParentConnection) -> None:
    """Serve until the control process ends. Raise UnavailableError if the worker cannot start."""
    try:
        worker = Worker(*next(parent.read_messages()))
    except (DpsplitError, OSError) as error:
        raise UnavailableError(str(error)) from error
    gc.freeze()
    parent.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _ANSWER_BUFFER_BYTES)
    parent.send_message([worker.sockets[0].getsockname()[1]])
    worker.serve_forever(parent)
