"""One device's part of the time table: a frame's phases, the sessions, and when the device reached each milestone."""

import collections
import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.events import Ready
from dpsplit.device.events import UploadSent
from dpsplit.protocol.datagrams import DEADLINE_MS, Status
from dpsplit.protocol.messages import OPEN_SESSION
from dpsplit.tools.simulation.checker.device_history import DeviceHistory, ProcessRun, get_end_s, join_records
from dpsplit.tools.simulation.checker.fault_impact import get_fault_key
from dpsplit.tools.simulation.checker.summary import Summary, count_in_bins
from dpsplit.tools.simulation.history import FaultRecord
from dpsplit.tools.simulation.recorded_events import ChannelClosed, LagMeasured

PHASE_BIN_MS = 0.5
PHASE_BIN_COUNT = 1000


def add_milestone(summary: Summary, name: str, time_s: float) -> None:
    """Count a device at `time_s`, rounded up to 0.1 s. An infinite time stands for a device that never got there."""
    rounded_s = math.ceil(time_s * 10) / 10 if math.isfinite(time_s) else math.inf
    summary.add_total(f"milestone/{name}/{rounded_s}", 1)


def add_timing(history: DeviceHistory) -> None:
    for run in history.runs:
        _add_phases(history, run)
        _add_lag(history, run)
    _add_milestones(history)
    for index, fault in enumerate(history.run_record.faults):
        if fault.role == "edge" and fault.action == "kill":
            _add_standby_time(history, get_fault_key(history.run_record.faults, index), fault)


def _add_phases(history: DeviceHistory, run: ProcessRun) -> None:
    summary = history.summary
    record = history.run_record

    def add_durations(name: str, durations_ms: NDArray[np.float64]) -> None:
        summary.add_total(name, count_in_bins(durations_ms / PHASE_BIN_MS, PHASE_BIN_COUNT))

    sent = run.first_transmissions
    answers = run.first_answers
    frame_indexes = join_records(run.releases, "sequence", sent["sequence"])["frame_index"]
    captured_at_s = join_records(run.captures, "frame_index", frame_indexes)["value"]
    add_durations("phase/capture_to_send", (sent["time_s"] - captured_at_s) * 1000)
    is_answered = answers["kind"] > 0
    is_served = is_answered & (answers["status"] == Status.OK)
    is_late = ~is_answered | is_served & (answers["time_s"] - captured_at_s > DEADLINE_MS / 1000)
    sent_at_s = sent["time_s"] - record.start_monotonic_s
    summary.add_total("timeline/released", count_in_bins(sent_at_s, record.second_count))
    summary.add_total("timeline/late_or_unanswered", count_in_bins(sent_at_s[is_late], record.second_count))
    edge_ms = answers["value"]
    network_ms = (answers["time_s"] - sent["time_s"]) * 1000 - edge_ms
    summary.add_total("edge_frame_count", len(run.answers))
    for channel_id in np.flatnonzero(np.bincount(answers["channel"][is_served])).tolist():
        prefix = f"edge/{run.find_edge_name(channel_id)}"
        is_selected = is_served & (answers["channel"] == channel_id)
        summary.add_total(f"{prefix}/served", count_in_bins(sent_at_s[is_selected], record.second_count))
        add_durations(f"{prefix}/edge", edge_ms[is_selected])
        add_durations(f"{prefix}/network", network_ms[is_selected])


def _add_lag(history: DeviceHistory, run: ProcessRun) -> None:
    for _, lag in run.events.list_events(LagMeasured)[-1:]:
        for name in ("request_count", "delayed_request_count", "total_delay_s"):
            history.summary.add_total(f"lag/{name}", getattr(lag, name))
        history.summary.add_maximum("batch_interval_s", lag.max_batch_interval_s)


def _add_milestones(history: DeviceHistory) -> None:
    summary = history.summary
    record = history.run_record
    start_s = record.start_monotonic_s
    for time_s, _ in history.list_events(Ready)[:1]:
        summary.add_maximum("start_up_s", start_s - time_s)
    session_times_s = np.array([time_s for run in history.runs for time_s, _ in run.channels]) - start_s
    summary.add_total("timeline/opened", count_in_bins(session_times_s[session_times_s > 0], record.second_count))
    for call in (call for run in history.runs for call in run.decode_calls(OPEN_SESSION)):
        if call.response and call.answered_at_s > start_s:
            summary.add_total(f"session_reason/{call.request.reason}", 1)
    first_reply_s = min((run.replies["time_s"].min(initial=math.inf) for run in history.runs), default=math.inf)
    add_milestone(summary, "first_session", first_reply_s - start_s)
    times_s = [run.offloaded_results["time_s"].min(initial=math.inf) for run in history.runs]
    add_milestone(summary, "first_on_time_frame", min(times_s, default=math.inf) - start_s)
    upload_times_s = {event.round_number: time_s for time_s, event in reversed(history.list_events(UploadSent))}
    for time_s in upload_times_s.values():
        add_milestone(summary, "upload", (time_s - start_s) % record.round_interval_s)


def _add_standby_time(history: DeviceHistory, fault_key: str, fault: FaultRecord) -> None:
    """For a device that had a session with the killed edge, count the time until two running edges have answered."""
    record = history.run_record
    start_s = record.start_monotonic_s + fault.start_s
    down_until_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)
    for other in record.faults:
        if other.role == "edge" and other.action == "kill" and other.start_s <= fault.start_s + 1:
            down_until_s.update(dict.fromkeys(other.names, record.start_monotonic_s + get_end_s(other)))
    for run in history.runs:
        closed_at_s = {event.channel_id: time_s for time_s, event in run.events.list_events(ChannelClosed)}
        channels = [
            (at_s, event) for at_s, event in run.channels if closed_at_s.get(event.channel_id, math.inf) > start_s
        ]
        is_running = run.captures["time_s"].max(initial=0) > start_s
        if not (is_running and any(at_s < start_s and event.edge_name in fault.names for at_s, event in channels)):
            continue
        intervals = []
        for opened_at_s, event in channels:
            if max(opened_at_s, start_s) > down_until_s[event.edge_name]:
                answered_at_s = run.replies["time_s"][run.replies["channel"] == event.channel_id].min(initial=math.inf)
                intervals.append((max(answered_at_s, start_s), closed_at_s.get(event.channel_id, math.inf)))
        times_s = [at_s for at_s, _ in intervals if sum(first <= at_s < last for first, last in intervals) >= 2]
        add_milestone(history.summary, f"standby/{fault_key}", min(times_s, default=math.inf) - start_s)
