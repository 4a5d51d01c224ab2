"""D1 to D4: each frame's result, and the edge's answers."""

import numpy as np

from dpsplit.device.frames import Reason
from dpsplit.protocol.datagrams import DEADLINE_MS, Kind, Status
from dpsplit.tools.simulation.checker.device_history import (
    DeviceHistory,
    ProcessRun,
    find_first_indexes,
    join_records,
)
from dpsplit.tools.simulation.scenario import DISK_ACTIONS, STOPPING_ACTIONS, Action

# A release counts as ignored if the same session answers one that was sent at least this much later.
_REORDERING_MARGIN_S = 2.0
_FAULT_MARGIN_S = 3.0
_RECORDING_DELAY_S = 0.05  # from a request's record until the simulated link reads the trace, on a busy host


def check_results(history: DeviceHistory) -> None:
    history.check_item("D1", history.runs, "it has no history")
    for run in history.runs:
        _check_completeness(history, run)
        _check_labels(run)
        _check_answers(run)
        _count_ignored_releases(history, run)


def _check_completeness(history: DeviceHistory, run: ProcessRun) -> None:
    captured, delivered = run.captures["frame_index"], run.results["frame_index"]
    was_killed = not run.is_closed and any(
        fault.action in (Action.KILL, *DISK_ACTIONS) or (fault.action in STOPPING_ACTIONS and fault.end_s is None)
        for fault in history.own_faults
    )
    due = captured[: len(delivered)] if was_killed else captured
    run.check_items("D1", due, find_first_indexes(delivered, due)[1], "frame {} has no result")
    detail = f"the {len(delivered)} results are not one each, in order, for the {len(captured)} captures"
    run.check_item("D1", np.array_equal(captured[: len(delivered)], delivered), detail)
    if len(captured):
        skipped = run.skips[(run.skips["frame_index"] > captured.min()) & (run.skips["frame_index"] < captured.max())]
        missing_count = captured.max() - captured.min() + 1 - len(captured) - int(skipped["size"].sum())
        run.check_item("D1", missing_count <= 0, f"{missing_count} frames are neither captured nor skipped")


def _check_labels(run: ProcessRun) -> None:
    is_labelled = (run.results["status"] == 1) == run.has_reason(run.results, "")
    detail = "frame {[frame_index]} is local without a reason, or offloaded with one"
    run.check_items("D4", run.results, is_labelled, detail)
    offloaded, indexes = run.offloaded_results, run.offloaded_results["frame_index"]
    releases = join_records(run.releases, "frame_index", indexes)
    accepted = run.answers.compress(run.answers["status"] == Status.OK)
    # A retry can be answered twice, with different bodies, so a reply is found by its sequence and its body together.
    accepted["body_digest"] ^= accepted["sequence"]
    replies = join_records(accepted, "body_digest", offloaded["body_digest"] ^ releases["sequence"])
    has_reply = (releases["kind"] > 0) & (replies["kind"] > 0) & (replies["time_s"] <= offloaded["time_s"])
    run.check_items("D4", indexes, has_reply, "frame {} is offloaded without an edge's reply to its release")
    capture_times_s = join_records(run.captures, "frame_index", indexes)["value"]
    reply_latencies_ms = (replies["time_s"] - capture_times_s) * 1000
    is_on_time = np.maximum(reply_latencies_ms, offloaded["value"]) <= DEADLINE_MS
    run.check_items("D2", indexes, is_on_time, f"frame {{}} is delivered as offloaded after {DEADLINE_MS} ms")


def _check_answers(run: ProcessRun) -> None:
    answers = run.answers
    is_well_formed = (answers["status"] == Status.OK) | (answers["size"] == 0) & (answers["status"] < len(Status))
    is_requested = find_first_indexes(run.transmissions["sequence"], answers["sequence"])[1]
    detail = "the reply to sequence {[sequence]} is neither detections nor a refusal of a release that was sent"
    run.check_items("D3", answers, is_well_formed & is_requested, detail)
    run.check_item("D3", np.isin(run.replies["reason"], list(Kind)).all(), "the edge sent a malformed datagram")
    for status in Status:
        if status != Status.OK and (reason := Reason[f"REFUSED_{status.name}"]) in run.reason_names:
            refused = run.results[run.has_reason(run.results, reason)]
            is_refused = np.isin(refused["sequence"], answers["sequence"][answers["status"] == status])
            detail = f"frame {{[frame_index]}} is labelled {reason}, but the edge sent no such refusal"
            run.check_items("D3", refused, is_refused, detail)


def _count_ignored_releases(history: DeviceHistory, run: ProcessRun) -> None:
    summary = history.summary
    last_answered_s = np.zeros(int(run.transmissions["channel"].max(initial=0)) + 1)
    first_sent = run.first_transmissions
    first_answers = run.first_answers
    is_answered = first_answers["kind"] > 0
    answered = first_sent.compress(is_answered & (first_answers["channel"] == first_sent["channel"]))
    np.maximum.at(last_answered_s, answered["channel"], answered["time_s"])
    link_faults = history.own_faults + [fault for fault in history.run_record.faults if fault.role == "edge"]
    is_due = first_sent["time_s"] + _REORDERING_MARGIN_S < last_answered_s[first_sent["channel"]]
    is_due &= ~history.is_during(first_sent["time_s"], link_faults, margin_s=_FAULT_MARGIN_S)
    for offset_s in (0, _RECORDING_DELAY_S):
        is_due &= history.get_traced_round_trips_s(first_sent["time_s"] + offset_s) < _REORDERING_MARGIN_S / 2
    summary.add_total("due_release_count", int(is_due.sum()))
    summary.add_total("ignored_release_count", int((is_due & ~is_answered).sum()))
