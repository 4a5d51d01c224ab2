"""One device's part of the metrics that depend on free CPU: rates over time, latency and recovery. And its samples."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np

from dpsplit.device.events import ModelActivated
from dpsplit.device.frames import Reason
from dpsplit.protocol.datagrams import DEADLINE_MS, ENVELOPE_STRUCT, REPLY_STRUCT, REQUEST_STRUCT, TAG_BYTES
from dpsplit.tools.simulation.checker.device_history import (
    DeviceHistory,
    ProcessRun,
    get_end_s,
    is_first_occurrence,
    join_records,
)
from dpsplit.tools.simulation.checker.fault_impact import (
    RECOVERY_LIMIT_S,
    EligibleFrames,
    add_fault_impact,
    get_fault_key,
)
from dpsplit.tools.simulation.checker.summary import count_in_bins
from dpsplit.tools.simulation.checker.timing import add_milestone
from dpsplit.tools.simulation.feed_observer import DeviceObservations
from dpsplit.tools.simulation.history import INELIGIBLE_REASONS, FaultRecord, RunRecord
from dpsplit.tools.simulation.recorded_events import CallAnswered, CallStarted, ReleaseSampled, ResultSampled
from dpsplit.tools.simulation.scenario import STOPPING_ACTIONS
from dpsplit.tools.simulation.trace import MAX_TIMELY_ROUND_TRIP_S

LATENCY_BIN_MS = 0.25
LATENCY_BIN_COUNT = 4000
EDGE_LATENCY_BIN_MS = 5
EDGE_LATENCY_BIN_COUNT = 32
RECOVERY_BIN_S = 0.1
RECOVERY_BIN_COUNT = 600
SPEND_POINT_COUNT = 120
# A device that did not run for this long around a frame is exempt from the count of late results.
_PAUSE_MARGIN_S = 0.5
# A device with a fault of its own this close to an edge's fault is left out of that failover's metric.
_OWN_FAULT_MARGIN_S = 10


def add_metrics(history: DeviceHistory, observations: DeviceObservations | None) -> None:
    history.summary.add_total(f"device_count/{history.device.district}", 1)
    history.summary.add_total("precomputed_device_count", int(history.device.is_precomputed))
    if run_frames := [_add_frames(history, run) for run in history.runs]:
        add_fault_impact(history, EligibleFrames(*map(np.concatenate, zip(*run_frames, strict=True))))
    for run in history.runs:
        _add_edge_latencies(history.run_record, run)
        _add_bandwidth(run)
    for index, fault in enumerate(history.run_record.faults):
        start_s = np.array([history.run_record.start_monotonic_s + fault.start_s])
        has_own_fault = history.is_during(start_s, history.own_faults, margin_s=_OWN_FAULT_MARGIN_S).any()
        if fault.role == "edge" and fault.action != "clock_skew" and not has_own_fault:
            _add_failover(history, index, fault)
    _add_samples(history, observations)


def add_load_times(history: DeviceHistory, versions: Iterable[int]) -> None:
    """Keep when the device first held each version or a later one. If it never did, that is the end of the run.

    Only the coordinator's host knows a commit's time, so the key holds the time at which the device's faults ended.
    """
    summary, run_record, activations = history.summary, history.run_record, history.list_events(ModelActivated)
    for version in versions:
        times_s = [time_s - run_record.start_monotonic_s for time_s, event in activations if event.version >= version]
        loaded_at_s = min(times_s, default=run_record.duration_s)
        ends_s = [get_end_s(fault) for fault in history.own_faults if fault.start_s < loaded_at_s]
        recovered_at_s = max(ends_s, default=-math.inf) + RECOVERY_LIMIT_S
        summary.add_maximum(f"loaded_at_s/{version}/{recovered_at_s}", loaded_at_s)
        add_milestone(summary, f"version/{version}", min(times_s, default=math.inf))
        summary.add_total(f"missing_device_count/{version}", int(not times_s))


def _add_frames(history: DeviceHistory, run: ProcessRun) -> EligibleFrames:
    summary, run_record, district = history.summary, history.run_record, history.device.district
    second_count, captures = run_record.second_count, run.captures
    results = join_records(run.results, "frame_index", captures["frame_index"])
    times_s = captures["value"] - run_record.start_monotonic_s
    has_result, is_offloaded = results["kind"] > 0, results["status"] == 1
    latencies_ms = (results["time_s"] - captures["value"]) * 1000
    pauses = [fault for fault in history.own_faults if fault.action in STOPPING_ACTIONS]
    is_timed = has_result & ~history.is_during(captures["value"], pauses, margin_s=_PAUSE_MARGIN_S)
    is_eligible = ~run.has_reason(results, *INELIGIBLE_REASONS)

    exhausted_at_s = captures["value"][run.has_reason(results, Reason.BUDGET_EXHAUSTED)].min(initial=np.inf)
    skip_times_s = np.concatenate([[], *(skip["time_s"] - np.arange(skip["size"]) / history.fps for skip in run.skips)])
    is_skip_eligible = (skip_times_s < exhausted_at_s) & ~history.is_during(skip_times_s, pauses, margin_s=0)
    eligible_times_s = np.concatenate(
        [times_s[is_eligible], skip_times_s[is_skip_eligible] - run_record.start_monotonic_s]
    )

    summary.add_total("captured_count", len(captures))
    summary.add_total("skipped_count", len(skip_times_s))
    summary.add_total("local_count", int((has_result & ~is_offloaded).sum()))
    is_late = is_timed & (latencies_ms > DEADLINE_MS)
    summary.add_total("late_count", int(is_late.sum()))
    summary.add_total(f"eligible/{district}", count_in_bins(eligible_times_s, second_count))
    summary.add_total(f"offloaded/{district}", count_in_bins(times_s[is_offloaded], second_count))
    summary.add_total("latency_counts", count_in_bins(latencies_ms[is_timed] / LATENCY_BIN_MS, LATENCY_BIN_COUNT))
    summary.add_maximum("latency_ms", float(latencies_ms[is_timed].max(initial=0)))
    kind = "precomputed" if history.device.is_precomputed else "full"
    summary.add_total(f"captured_count/{kind}", len(captures))
    for name, values in (
        ("eligible", is_eligible),
        ("late", is_late),
        ("latency_ms", latencies_ms[is_offloaded]),
        ("edge_latency_ms", run.answers["value"]),
        ("reply_bytes", run.answers["size"]),
        ("payload_bytes", run.releases["size"]),
    ):
        summary.add_total(f"kind/{kind}/{name}", np.array([round(values.sum()), len(values)], np.int64))
    for reason in filter(None, run.reason_names):
        summary.add_total(f"reason/{reason}", count_in_bins(times_s[run.has_reason(results, reason)], second_count))
    for cost, count in zip(*np.unique(run.releases["cost"], return_counts=True), strict=True):
        summary.add_total(f"cost/{cost}", int(count))
    grant_times_s = [call.answered_at_s for call in run.list_reservations()]
    lacks_grant = run.has_reason(results, Reason.BUDGET_UNAVAILABLE)
    lacks_grant |= captures["value"] < min(grant_times_s, default=math.inf)
    skipped = np.zeros(is_skip_eligible.sum(), bool)
    frames = EligibleFrames(
        eligible_times_s, np.append(is_offloaded[is_eligible], skipped), np.append(lacks_grant[is_eligible], skipped)
    )
    # The goals count only the frames that a trace lets through in time. One without a release counts at its capture.
    sent = join_records(
        run.transmissions, "sequence", join_records(run.releases, "frame_index", captures["frame_index"])["sequence"]
    )
    sent_at_s = np.where(sent["kind"] > 0, sent["time_s"], captures["value"])
    round_trips_s = history.get_traced_round_trips_s(np.append(sent_at_s[is_eligible], skip_times_s[is_skip_eligible]))
    indexes = np.flatnonzero(round_trips_s < MAX_TIMELY_ROUND_TRIP_S)
    indexes = indexes[eligible_times_s[indexes].argsort(kind="stable")]
    frames = EligibleFrames(frames.times_s[indexes], frames.is_offloaded[indexes], frames.lacks_grant[indexes])
    summary.add_total(f"reachable/{district}", count_in_bins(frames.times_s, second_count))
    summary.add_total(f"reached/{district}", count_in_bins(frames.times_s[frames.is_offloaded], second_count))
    if history.device.trace_position is not None:
        summary.add_total("traced_frames", np.array([len(eligible_times_s), len(indexes), is_offloaded.sum()]))
    return frames


def _add_edge_latencies(run_record: RunRecord, run: ProcessRun) -> None:
    """Count the replies by the second of their arrival, and by the time that the request spent in the edge."""
    second_count = run_record.second_count
    seconds = np.clip((run.replies["time_s"] - run_record.start_monotonic_s) // 1, 0, second_count - 1)
    positions = seconds * EDGE_LATENCY_BIN_COUNT + np.minimum(
        run.replies["value"] / EDGE_LATENCY_BIN_MS, EDGE_LATENCY_BIN_COUNT - 1
    )
    run.summary.add_total("edge_latency_counts", count_in_bins(positions, second_count * EDGE_LATENCY_BIN_COUNT))


def _add_bandwidth(run: ProcessRun) -> None:
    for name, records, header, call_events in (
        ("sent_bytes", run.requests, REQUEST_STRUCT, run.events.list_events(CallStarted)),
        ("received_bytes", run.replies, REPLY_STRUCT, run.events.list_events(CallAnswered)),
    ):
        datagram_bytes = int(records["size"].sum()) + len(records) * (ENVELOPE_STRUCT.size + TAG_BYTES + header.size)
        run.summary.add_total(name, datagram_bytes + sum(event.size_bytes for _, event in call_events))


def _add_failover(history: DeviceHistory, fault_index: int, fault: FaultRecord) -> None:
    """For a device that was offloading to the failed edge, count the time until a later frame is offloaded."""
    start_s = history.run_record.start_monotonic_s + fault.start_s
    end_s = history.run_record.start_monotonic_s + get_end_s(fault)
    for run in history.runs:
        earlier = run.transmissions[run.transmissions["time_s"] < start_s]
        channel_id = earlier["channel"][is_first_occurrence(earlier["sequence"])][-1] if len(earlier) else 0
        is_running = run.captures["time_s"].max(initial=0) > start_s
        if not (is_running and run.find_edge_name(channel_id) in fault.names):
            continue
        offloaded = run.offloaded_results[run.offloaded_results["time_s"] > start_s]
        reply_channels = join_records(run.answers, "sequence", offloaded["sequence"])["channel"]
        times_s = offloaded["time_s"][(reply_channels != channel_id) | (offloaded["time_s"] > end_s)]
        if len(times_s) or Reason.BUDGET_EXHAUSTED not in run.reason_names:
            delay_s = times_s.min(initial=np.inf) - start_s
            counts = count_in_bins(np.array([delay_s / RECOVERY_BIN_S]), RECOVERY_BIN_COUNT + 1)
            history.summary.add_total(f"failover/{get_fault_key(history.run_record.faults, fault_index)}", counts)


def _add_samples(history: DeviceHistory, observations: DeviceObservations | None) -> None:
    generator, summary, run_record = history.create_generator("samples"), history.summary, history.run_record
    results = {result.frame_index: result for _, result in history.list_events(ResultSampled)}
    tracks = (
        {(incarnation, sequence): rows for incarnation, sequence, rows in observations.tracks} if observations else {}
    )
    for result in results.values():
        if result.is_uniform and result.labels is not None:
            summary.add_sample("accuracy", generator.random(), result.get_values())
            if observations is not None:
                rows = np.frombuffer(tracks.get((result.incarnation, result.sequence or 0), b""), np.float32)
                values = result.get_values() | {"boxes": rows.reshape(-1, 6), "reply": None}
                summary.add_sample("track_accuracy", generator.random(), values)
    scenes: list[dict[str, Any]] = []
    for _, sample in history.list_events(ReleaseSampled):
        if sample.pixels is not None and (outcome := results.get(sample.frame_index)) and outcome.reply is not None:
            camera = {"condition": history.device.condition, "is_fixed_camera": history.device.is_fixed_camera}
            scenes.append(sample.get_values() | camera | outcome.get_values())
    # The picture is the latest one with an object in view. It is not chosen by how well the edge did.
    scenes = [scene for scene in scenes if scene["labels"] is not None and len(scene["labels"])] or scenes
    if scenes:
        summary.add_sample("scenes", generator.random(), scenes[-1])
    if history.runs:
        times_s = run_record.start_monotonic_s + np.linspace(0, run_record.duration_s, SPEND_POINT_COUNT)
        spends = np.append(0.0, np.cumsum(history.releases["cost"]))[history.releases["time_s"].searchsorted(times_s)]
        is_exhausted = any(Reason.BUDGET_EXHAUSTED in run.reason_names for run in history.runs)
        summary.add_sample("exhausted_curves" if is_exhausted else "spend_curves", generator.random(), spends)
