"""F1 and F2: releases enter the feed once, and each crossing that an edge finds is stored once and kept."""

import collections
import functools
import itertools
from collections.abc import Collection, Mapping
from typing import cast

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.clock_skew import MAX_CLOCK_SKEW_S
from dpsplit.counts.feed.events import CrossingsStored
from dpsplit.counts.reporting.edge_feed import CrossingsFound, SegmentCounted
from dpsplit.protocol.control_room_messages import DEFAULT_SERIES_KINDS
from dpsplit.protocol.count_messages import CROSSING_DTYPE, STREAM_DTYPE, decode_camera, split_line_series
from dpsplit.protocol.datagrams import Status
from dpsplit.tools.simulation.checker import replays
from dpsplit.tools.simulation.checker.device_history import DeviceHistory, get_end_s, join_records
from dpsplit.tools.simulation.checker.fault_impact import RECOVERY_LIMIT_S
from dpsplit.tools.simulation.checker.summary import Subject, Summary
from dpsplit.tools.simulation.feed_observer import Answer, DeviceObservations
from dpsplit.tools.simulation.history import RunRecord
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.scenario import DISK_ACTIONS, Action

_MAX_BRIDGED_GAP_S = 3.0
_MAX_FEED_DELAY_S = 4.0  # beside the lag
_MAX_LAG_FRAME_COUNT = 15
_FAULT_MARGIN_S = 5.0
_CLOCK_READ_DELAY_S = 2.0  # within which an edge's workers date by a new reading of its clock
_SKEW_TOLERANCE_S = 0.5  # of an edge's measurement
# These keep no report from a feed service.
_HARMLESS_ACTIONS = ("clock_skew", "drop_datagrams", "pause_worker", "limit_workers")


def check_device_feed(history: DeviceHistory, observations: DeviceObservations | None) -> None:
    if observations is None:
        return
    summary = history.summary
    send_times_s = np.concatenate([[], *(run.transmissions["time_s"] for run in history.runs)])
    send_times_s = np.concatenate([send_times_s, *map(replays.list_replayed_times_s, history.runs)])
    edge_names = {event.edge_name for run in history.runs for _, event in run.channels}
    check_counts(
        history.device.device_id, observations, send_times_s, history.fps, history.run_record, summary, edge_names
    )
    refusal_times_s = np.array(observations.refusal_times_s)
    server_faults = [fault for fault in history.run_record.faults if fault.role == "feed"]
    is_excused = history.is_during(refusal_times_s, server_faults, margin_s=RECOVERY_LIMIT_S)
    summary.add_total("feed/refused_count", int((~is_excused).sum()))
    _add_observed_time(history, observations)
    summary.add_evidence("F1", len(observations.frames))
    summary.add_total("feed/repeated_count", len(observations.frames) - len(set(observations.frames)))
    if len(history.runs) == 1:  # sequences identify releases
        record, (run,) = history.run_record, history.runs
        # The session of the first transmission owns a release. A standby answers a hedge without counting it.
        owner_channels = join_records(run.transmissions, "sequence", run.answers["sequence"])["channel"]
        answers = run.answers[run.answers["channel"] == owner_channels]
        delay_s = _MAX_FEED_DELAY_S + _MAX_LAG_FRAME_COUNT / history.fps
        # The frames of a watched camera pass through the memory of an edge and the feed service, and die with them.
        faults = [fault for fault in record.faults if fault.role in ("edge", "feed")]
        run_times_s = answers["time_s"] - record.start_monotonic_s
        is_expected = (answers["status"] == Status.OK) & ~history.is_during(answers["time_s"], faults, margin_s=delay_s)
        is_expected &= (run_times_s > _MAX_FEED_DELAY_S) & (run_times_s < record.duration_s - delay_s)
        expected = set(answers["sequence"][is_expected].tolist())
        summary.add_total("feed/expected_count", len(expected))
        summary.add_total("feed/entered_count", len(expected & {sequence for _, sequence in observations.frames}))


def _add_observed_time(history: DeviceHistory, observations: DeviceObservations) -> None:
    """Each service's final answer counts once. One that never came has observed nothing."""
    frame_count = sum(len(run.captures) + int(run.skips["size"].sum()) for run in history.runs)
    running_s = frame_count / history.fps
    final_series = [answer.series for answer in observations.answers if answer.is_final]
    for service_name in observations.silent_service_names:
        history.check_item("F2", False, f"{service_name} answered no count query after the run")
        final_series.append([])
    for series in final_series:
        observed_s = min((sum(each.observed_s) for each in series), default=0)
        history.summary.add_total("feed/running_s", running_s)
        history.summary.add_total("feed/observed_s", min(observed_s, running_s))


def check_counts(
    device_id: str,
    observations: DeviceObservations,
    send_times_s: NDArray[np.float64],
    fps: float,
    record: RunRecord,
    summary: Summary,
    edge_names: Collection[str],
) -> None:
    """`edge_names` are the edges at which the device had a session."""
    gaps_s, max_gap_s = np.diff(np.sort(send_times_s), prepend=-np.inf), _MAX_BRIDGED_GAP_S * max(1, 1 / fps)
    max_observed_s = np.where(gaps_s <= max_gap_s, gaps_s, max_gap_s + _MAX_FEED_DELAY_S).sum()
    returned: dict[tuple[object, ...], tuple[float, Answer]] = {}  # the highest value so far, and its latest answer
    for answer in observations.answers:
        current: dict[tuple[object, ...], float] = {}
        for series in answer.series:
            label = f"{device_id} {series.kind} {series.name}"
            claimed_s = sum(series.observed_s)
            detail = f"{label} claims {claimed_s} observed seconds, but releases covered {max_observed_s:.0f}"
            summary.check_item("F2", claimed_s <= max_observed_s, detail)
            for index, (value, observed_s) in enumerate(zip(series.values, series.observed_s, strict=True)):
                summary.check_item("F2", observed_s or value != 0, f"{label} reports time without a feed as zero")
                key = series.name, series.class_name, series.direction, index
                current["observed_s", *key] = observed_s
                current["count", *key] = (value or 0) if series.kind == "line" else 0
        for entry, (value, earlier) in returned.items():
            later = current.get(entry, 0)
            summary.check_item(
                "F2",
                later >= value or _may_lack_counts(earlier, answer, record, edge_names, 60 * cast("int", entry[-1])),
                f"{device_id}: {entry} was returned as {value} by {earlier.service_name}, and later as {later} by "
                f"{answer.service_name} at {answer.time_s - record.start_monotonic_s:.1f} s",
            )
        if answer.is_final:
            final_count = sum(value for key, value in current.items() if key[0] == "count")
            summary.add_fact("feed/final", f"{answer.service_name}/{device_id}", final_count)
            flagged_count = sum(
                value or 0
                for series in answer.series
                for value, flags in zip(series.values, series.flags, strict=False)
                if series.kind == "line" and "clock_skew" in flags.split()
            )
            summary.add_fact("feed/final_skewed", f"{answer.service_name}/{device_id}", flagged_count)
            event_series = [series for series in answer.series if series.kind not in DEFAULT_SERIES_KINDS]
            event_count = sum(value or 0 for series in event_series for value in series.values)
            summary.add_fact("feed/final_events", f"{answer.service_name}/{device_id}", event_count)
        returned |= {
            entry: (value, answer) for entry, value in current.items() if value >= returned.get(entry, (0,))[0]
        }
    count = sum(value for key, (value, _) in returned.items() if key[0] == "count")
    _add_crossings(summary, "feed/returned", {device_id: count})


def _may_lack_counts(
    earlier: Answer, later: Answer, record: RunRecord, edge_names: Collection[str], interval_start_s: float
) -> bool:
    """Return whether `later` may report as missing what `earlier` returned for the minute at `interval_start_s`.

    That takes two faults: one that cuts off the copy of the service that returned it, and one that cuts off the edge's.
    """
    start_s, end_s = (answer.time_s - record.start_monotonic_s for answer in (earlier, later))
    faults = [fault for fault in record.faults if fault.start_s <= end_s and fault.action not in _HARMLESS_ACTIONS]
    losses = [fault for fault in faults if fault.action in DISK_ACTIONS]
    active = [fault for fault in faults if not later.is_final and (fault.end_s or end_s) + _FAULT_MARGIN_S > end_s]
    recent_losses = [fault for fault in losses if fault.start_s > start_s - _FAULT_MARGIN_S]
    lacks_service_copy = any(earlier.service_name in fault.names for fault in active + recent_losses)
    if later.service_name == earlier.service_name:
        lacks_service_copy = any(earlier.service_name in fault.names for fault in recent_losses)
    # A feed service's own kill or lost disk keeps no edge from it once it answers.
    later_losses = [fault for fault in losses if get_end_s(fault) + _FAULT_MARGIN_S >= interval_start_s]
    lacks_edge_copy = any(name in edge_names for fault in active + later_losses for name in fault.names) or any(
        later.service_name in fault.names and fault.action not in ("kill", *DISK_ACTIONS) for fault in active
    )
    return lacks_service_copy and lacks_edge_copy


def summarize_server_runs(name: str, runs: list[EventLog], record: RunRecord, summary: Summary) -> None:
    """A service that has lost its disk stores its crossings again, so each of its runs is then checked alone."""
    for time_s, report in (item for events in runs for item in events.iterate_events(CrossingsFound)):
        _add_crossings(summary, "feed/found", counts := collections.Counter(report.device_ids))
        event_counts = collections.Counter(report.event_device_ids)
        _add_crossings(summary, "feed/found_events", event_counts)
        if not _may_lose_crossing(name, time_s - record.start_monotonic_s, record):
            _add_crossings(summary, "feed/due", counts)
            _add_crossings(summary, "feed/due_events", event_counts)
            if _has_skewed_clock(name, time_s - record.start_monotonic_s, record):
                _add_crossings(summary, "feed/skewed", counts)
    for time_s, segment in (item for events in runs for item in events.iterate_events(SegmentCounted)):
        is_due = not _may_lose_crossing(name, time_s - record.start_monotonic_s, record)
        replays.summarize_segment(segment, summary, is_due=is_due)
    has_lost_disk = any(fault.action in DISK_ACTIONS and name in fault.names for fault in record.faults)
    for group in [[events] for events in runs] if has_lost_disk else [runs]:
        _check_stored_crossings(group, Subject(name, summary), record)


def _has_skewed_clock(edge_name: str, time_s: float, record: RunRecord) -> bool:
    """Return whether the edge has read a skewed clock by `time_s`, and no other edge or service has had one."""
    faults = [
        fault
        for fault in record.faults
        if fault.action == Action.CLOCK_SKEW and fault.role in ("edge", "feed") and fault.start_s <= time_s
    ]
    return (
        len(faults) == 1
        and faults[0].names == [edge_name]
        and abs(faults[0].offset_s or 0) > MAX_CLOCK_SKEW_S + _SKEW_TOLERANCE_S
        and faults[0].start_s + _CLOCK_READ_DELAY_S < time_s < get_end_s(faults[0])
    )


def _may_lose_crossing(edge_name: str, found_at_s: float, record: RunRecord) -> bool:
    """Return whether the run ended, or faults destroyed each copy, before every service had to have the crossing."""
    durable_at_s = found_at_s + _FAULT_MARGIN_S
    faults = [fault for fault in record.faults if fault.action not in _HARMLESS_ACTIONS]
    for loss in faults:
        if edge_name not in loss.names or loss.action not in (Action.KILL, *DISK_ACTIONS):
            continue
        # Each of these delays the edge's own write, or else the services' copies.
        delays = [
            fault
            for fault in faults
            if (edge_name in fault.names or (fault.role == "feed" and loss.action in DISK_ACTIONS))
            and fault.start_s <= loss.start_s
        ]
        safe_at_s = durable_at_s
        for delay in sorted(delays, key=lambda fault: fault.start_s):
            if delay.start_s <= safe_at_s and delay is not loss:
                safe_at_s = max(safe_at_s, get_end_s(delay) + RECOVERY_LIMIT_S)
        has_lost_service_copy = loss.action in DISK_ACTIONS and any(
            fault.role == "feed" and fault.action in DISK_ACTIONS and get_end_s(fault) >= found_at_s for fault in faults
        )
        if found_at_s <= get_end_s(loss) and (loss.start_s <= safe_at_s or has_lost_service_copy):
            return True
    return durable_at_s > record.duration_s


def _check_stored_crossings(runs: list[EventLog], service: Subject, record: RunRecord) -> None:
    """Check the runs of one service that shared a disk. The full fleet stores 5 million crossings, so use columns."""
    device_indexes: dict[str, int] = {}

    @functools.cache
    def get_device_index(camera: bytes) -> int:
        return device_indexes.setdefault(decode_camera(camera)[0], len(device_indexes))

    def build_columns(time_s: float, batch: CrossingsStored) -> NDArray[np.int64]:
        report = batch.report
        replays.summarize_stored_times(report, time_s, record, service.summary)
        crossings = report.crossings.view(CROSSING_DTYPE)
        streams = report.streams.view(STREAM_DTYPE)[crossings["stream_index"]]
        devices = [get_device_index(report.cameras[index]) for index in crossings["stream_index"].tolist()]
        line_indexes, _, direction_indexes = split_line_series(cast("int", crossings["series"]))  # elementwise
        line_key = devices, streams["incarnation"], line_indexes, direction_indexes
        sequences, session = (
            (crossings["sequence"], crossings["first_sequence"]),
            (streams["session_epoch"], streams["stream_id"]),
        )
        return np.array([*line_key, *sequences, *session, crossings["track_id"]], np.int64)

    batches = (item for events in runs for item in events.iterate_events(CrossingsStored))
    columns = np.hstack([np.zeros((9, 0), np.int64), *itertools.starmap(build_columns, batches)])
    if not columns.size:
        return
    stored_counts = np.bincount(columns[0], minlength=len(device_indexes)).tolist()
    _add_crossings(service.summary, "feed/stored", dict(zip(device_indexes, stored_counts, strict=True)))
    columns = columns[:, np.lexsort(columns[::-1])]
    # Each crossing is compared with the previous one in that order.
    is_changed, (devices, _, _, _, sequences, first_sequences, *_) = columns[:, 1:] != columns[:, :-1], columns
    is_other_line, is_other_session = is_changed[:4].any(axis=0), is_changed[6:8].any(axis=0)
    device_ids = np.array(list(device_indexes), object)[devices[1:]]
    service.check_items("F2", device_ids, is_changed.any(axis=0), "a crossing of {} was stored twice")
    is_distinct = is_other_line | ~is_other_session | (sequences[:-1] < first_sequences[1:])
    service.check_items("F2", device_ids, is_distinct, "two edges supplied a crossing of {} from one release")


def check_fleet_feed(summary: Summary) -> None:
    """Queries cover a sample of the devices. The services' own events cover all, but omit what a peer supplied."""
    totals = summary.totals
    for key, count in totals.items():
        name, _, device_id = key.rpartition("/")
        if name == "feed/returned":
            excess = count - totals.get(f"feed/found/{device_id}", 0)
            detail = f"queries for {device_id} returned {excess:g} more crossings than the edges found"
            summary.check_item("F2", excess <= 0, detail)
        elif name == "feed/due":
            lost_count = count - totals.get(f"feed/stored/{device_id}", 0)
            summary.check_item("F2", lost_count <= 0, f"no service stored {lost_count} crossings of {device_id}")
    for key, count in summary.facts.get("feed/final", {}).items():
        service_name, _, device_id = key.partition("/")
        lost_count = totals.get(f"feed/due/{device_id}", 0) - count
        detail = f"the final answer of {service_name} lacks {lost_count:g} crossings of {device_id}"
        summary.check_item("F2", lost_count <= 0, detail)
        unflagged_count = totals.get(f"feed/skewed/{device_id}", 0) - summary.facts["feed/final_skewed"][key]
        detail = f"{service_name} has no flag on {unflagged_count:g} crossings of {device_id} that a skewed clock dated"
        summary.check_item("F2", unflagged_count <= 0, detail)
        min_count, max_count = (totals.get(f"feed/{name}_events/{device_id}", 0) for name in ("due", "found"))
        event_count = summary.facts["feed/final_events"][key]
        detail = (
            f"{service_name} has {event_count:g} tracks, movements and visits of {device_id}, "
            f"expected {min_count:g} to {max_count:g}"
        )
        summary.check_item("F2", min_count <= event_count <= max_count, detail)


def _add_crossings(summary: Summary, name: str, counts: Mapping[str, float]) -> None:
    for device_id, count in counts.items():
        summary.add_total(f"{name}/{device_id}", count)
