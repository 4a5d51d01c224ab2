"""What a replay may hold, and that its counts are stored once and at their own time: P2, B3, B4, B9, F2 and L4."""

import itertools
import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting.edge_feed import SegmentCounted
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import CROSSING_DTYPE, REPLAY_EPOCH, STREAM_DTYPE, CountReport, decode_camera
from dpsplit.protocol.replay_messages import (
    MAX_CROSSING_RELEASE_COUNT,
    RELEASE_DTYPE,
    REPLAY_SEGMENT,
    REQUEST_REPLAY_PERMIT,
    ReportPosition,
    Segment,
)
from dpsplit.tools.simulation.checker.device_history import DeviceHistory, ProcessRun, join_records
from dpsplit.tools.simulation.checker.summary import Summary
from dpsplit.tools.simulation.history import RunRecord
from dpsplit.tools.simulation.history_frames import Records
from dpsplit.tools.simulation.recorded_events import SegmentTransmitted
from dpsplit.tools.simulation.scenario import Action

# A crossing is dated early by the delay of its permit's response, and late if the hosts' times 0 differ.
_MAX_ADVANCE_S = 3.0
_MAX_DELAY_S = 1.0
_TIME_RESOLUTION_S = 0.002


def check_replays(history: DeviceHistory) -> None:
    for run in history.runs:
        transmissions = run.events.list_events(SegmentTransmitted)
        for time_s, event in transmissions:
            _check_request(history, run, time_s, event)
        segments = [event.request.segment for _, event in transmissions]
        ranges = sorted({(item.first_counted_sequence, item.last_counted_sequence) for item in segments})
        for earlier, later in itertools.pairwise(ranges):
            run.check_item("F2", earlier[1] < later[0], f"the segments {earlier} and {later} count the same releases")
        if segments:
            _check_repetitions(run, segments)
            history.summary.add_total("replay/release_count", sum(last - first + 1 for first, last in ranges))
            history.summary.add_total("replay/repeated_segment_count", len(segments) - len(ranges))


def list_replayed_times_s(run: ProcessRun) -> NDArray[np.float64]:
    """Return the capture time of each release that a segment counts."""
    segments = [event.request.segment for _, event in run.events.iterate_events(SegmentTransmitted)]
    sequences = [np.arange(item.first_counted_sequence, item.last_counted_sequence + 1) for item in segments]
    releases = join_records(run.releases, "sequence", np.concatenate([np.zeros(0, np.int64), *sequences]))
    return _find_capture_times_s(run, releases)


def _find_capture_times_s(run: ProcessRun, releases: Records) -> NDArray[np.float64]:
    return join_records(run.captures, "frame_index", releases["frame_index"])["value"]


def _check_request(history: DeviceHistory, run: ProcessRun, time_s: float, event: SegmentTransmitted) -> None:
    segment = event.request.segment
    records = np.frombuffer(segment.releases, RELEASE_DTYPE)
    sequences = segment.start_sequence + np.arange(len(records))
    created = join_records(run.releases, "sequence", sequences)
    has_own_payload = (created["kind"] > 0) & (created["body_digest"] == np.frombuffer(segment.payloads, np.uint64))
    is_sent = join_records(run.transmissions, "sequence", sequences)["kind"] > 0
    grant = decode_message(event.request.grant.body, Grant)
    has_grant = any(
        call.response and call.response.grant == event.request.grant and call.answered_at_s <= time_s
        for call in run.list_reservations()
    )
    is_covered = has_grant & (created["spend"] <= grant.cumulative_total) & (created["value"] == grant.incarnation)
    has_same_cost = (created["cost"] == records["cost"]) & (created["spend"] == records["cumulative_spend"])
    capture_times_s = _find_capture_times_s(run, created)
    offsets_s = capture_times_s - records["time_s"]
    for condition, is_met, fault in (
        ("P2", has_own_payload, "carries bytes that the mechanism did not create for it"),
        ("B4", has_own_payload, "has a second payload"),
        ("B3", is_covered, "left without a grant that covers it"),
        ("B9", has_same_cost, "states another cost than its noise was drawn for"),
        (
            "M9",
            created["model_prefix"] == records["digest_prefix"],
            "names another model than its own",
        ),
        ("F2", records["is_sent"] | ~is_sent, "denies its transmission in a session, so it may be counted twice"),
        ("P2", abs(offsets_s - offsets_s[0]) <= _TIME_RESOLUTION_S, "states another time than its slot's"),
    ):
        run.check_items(condition, sequences, is_met, "the replay of sequence {} " + fault)
    run.check_item("P2", event.is_canonical, f"a request of {REPLAY_SEGMENT.name} holds undeclared content")
    # A capture's time is linear in the sequence between two of these knots.
    is_knot = np.ones(len(sequences), np.bool_)
    is_knot[1:-1] = abs(np.diff(capture_times_s, 2)) > _TIME_RESOLUTION_S
    knots = sequences[is_knot].tolist(), (capture_times_s[is_knot] - history.run_record.start_monotonic_s).tolist()
    key = _build_key(history.device.device_id, grant.incarnation, segment.first_counted_sequence)
    history.summary.add_fact("replay/capture_times", key, knots)


def _check_repetitions(run: ProcessRun, segments: list[Segment]) -> None:
    """An accepted segment is sent again only after another edge, or another run of its edge, has answered."""
    permits = [call for call in run.decode_calls(REQUEST_REPLAY_PERMIT) if call.response]
    calls = [call for call in run.calls if call.method_name == REPLAY_SEGMENT.name]
    acceptances: dict[int, tuple[float, int]] = {}  # by first sequence: the time, and the edge's run
    for segment, call in zip(segments, calls, strict=False):
        accepted_at_s, run_id = acceptances.pop(segment.first_counted_sequence, (math.inf, 0))
        has_cause = accepted_at_s == math.inf or any(
            accepted_at_s <= permit.answered_at_s <= call.started_at_s
            and permit.response
            and permit.response.stored_position.run_id != run_id
            for permit in permits
        )
        run.check_item("L4", has_cause, f"the segment from {segment.first_counted_sequence} was repeated without cause")
        if call.response:
            position = decode_message(call.response, ReportPosition)
            acceptances[segment.first_counted_sequence] = call.answered_at_s, position.run_id


def _build_key(device_id: str, incarnation: int, first_sequence: int) -> str:
    return f"{device_id}/{incarnation}/{first_sequence}"


def summarize_segment(event: SegmentCounted, summary: Summary, *, is_due: bool) -> None:
    """Any one edge's counts of a segment are stored. Near a release that a session had, that may have supplied them."""
    key = _build_key(event.device_id, event.incarnation, event.first_sequence)
    sent_sequences = np.append(event.sent_sequences, -math.inf)
    for suffix, sequences in (("", event.crossing_sequences), ("_events", event.event_sequences)):
        summary.add_maximum(f"replay/found{suffix}/{key}", len(sequences))
        distances = abs(np.array(sequences)[:, None] - sent_sequences).min(axis=1)
        due_count = int((distances > 2 * MAX_CROSSING_RELEASE_COUNT).sum())
        summary.add_maximum(f"replay/due{suffix}/{key}", -due_count)
    if is_due:
        summary.add_fact("replay/is_due", key, True)


def summarize_stored_times(report: CountReport, time_s: float, record: RunRecord, summary: Summary) -> None:
    """Keep the first and the last crossing of each replayed stream. A scenario's wall clock stops at its end."""
    streams = report.streams.view(STREAM_DTYPE)
    has_skew = any(fault.action == Action.CLOCK_SKEW and fault.role == "edge" for fault in record.faults)
    if has_skew or time_s - record.start_monotonic_s > record.duration_s:
        return
    crossings = report.crossings.view(CROSSING_DTYPE)
    crossings = crossings.compress(streams["session_epoch"][crossings["stream_index"]] == REPLAY_EPOCH)
    rows: dict[int, list[tuple[int, int]]] = {}
    for index, sequence, time_ms in crossings[["stream_index", "sequence", "time_ms"]].tolist():
        rows.setdefault(index, []).append((sequence, time_ms))
    for index, items in rows.items():
        stream = streams[index]
        key = _build_key(decode_camera(report.cameras[index])[0], stream["incarnation"], stream["first_sequence"])
        minute_s = 60 * int(stream["minute"])
        values = [(sequence, minute_s + time_ms / 1000, minute_s) for sequence, time_ms in (min(items), max(items))]
        summary.add_fact("replay/stored_times", f"{key}/{stream['stream_id']}-{minute_s}", values)


def check_fleet_replays(summary: Summary) -> None:
    """Call this before `feed.check_fleet_feed`, to whose totals it adds each segment's most and fewest counts."""
    for key, count in summary.maxima.items():
        if key.startswith("replay/"):
            _, name, segment_key = key.split("/", 2)
            if name.startswith("found") or segment_key in summary.facts.get("replay/is_due", {}):
                summary.add_total(f"feed/{name}/{segment_key.partition('/')[0]}", abs(count))
    for key, values in summary.facts.get("replay/stored_times", {}).items():
        segment_key = key.rpartition("/")[0]
        knots = summary.facts.get("replay/capture_times", {}).get(segment_key)
        summary.check_item("F2", knots, f"a service stored the segment {segment_key}, which no device has sent")
        if not knots:
            continue
        for sequence, time_s, minute_s in values:
            captured_at_s = float(np.interp(sequence, knots[0], knots[1]))
            is_timely = -_MAX_ADVANCE_S <= time_s - captured_at_s <= _MAX_DELAY_S
            is_in_minute = minute_s - _MAX_ADVANCE_S <= time_s <= minute_s + 60  # times are rounded
            detail = (
                f"a replayed crossing of {segment_key} from {captured_at_s:.1f} s is stored at {time_s:.1f} s, "
                f"in the minute from {minute_s} s"
            )
            summary.check_item("F2", is_timely and is_in_minute, detail)
