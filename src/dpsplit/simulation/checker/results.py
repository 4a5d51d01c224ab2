"""D1 to D4: each frame's result, and the edge's answers."""

import numpy as np

from dpsplit.device.frames import Reason
from dpsplit.protocol.datagrams import DEADLINE_MS, Kind, Status
from dpsplit.simulation.checker.device_history import (
    DeviceHistory,
    ProcessRun,
    find_first_indexes,
    is_first_occurrence,
    join_records,
)
from dpsplit.simulation.checker.summary import Summary
from dpsplit.simulation.scenario import DISK_ACTIONS, STOPPING_ACTIONS, Action

# A release counts as ignored if the same session answers one that was sent at least this much later.
_REORDERING_MARGIN_S = 2.0
_FAULT_MARGIN_S = 3.0


def check_results(history: DeviceHistory, summary: Summary) -> None:
    summary.check_item("D1", history.runs, f"{history.device.device_id} has no history")
    for run in history.runs:
        _check_completeness(history, run, summary)
        _check_labels(run, summary)
        _check_answers(history, run, summary)


def _check_completeness(history: DeviceHistory, run: ProcessRun, summary: Summary) -> None:
    captured, delivered = run.captures["frame_index"], run.results["frame_index"]
    was_killed = not run.is_closed and any(
        fault.action in (Action.KILL, *DISK_ACTIONS) or (fault.action in STOPPING_ACTIONS and fault.end_s is None)
        for fault in history.own_faults
    )
    due = captured[: len(delivered)] if was_killed else captured
    summary.check_items("D1", find_first_indexes(delivered, due)[1], f"{run.label}: frame {{}} has no result", due)
    count = min(len(captured), len(delivered))
    summary.check_item(
        "D1",
        len(delivered) <= len(captured) and (captured[:count] == delivered[:count]).all(),
        f"{run.label}: the {len(delivered)} results are not one each, in order, for the {len(captured)} captures",
    )
    if len(captured):
        skipped = run.skips[(run.skips["frame_index"] > captured.min()) & (run.skips["frame_index"] < captured.max())]
        missing_count = captured.max() - captured.min() + 1 - len(captured) - int(skipped["size"].sum())
        summary.check_item(
            "D1", missing_count <= 0, f"{run.label}: {missing_count} frames are neither captured nor skipped"
        )


def _check_labels(run: ProcessRun, summary: Summary) -> None:
    is_offloaded = run.results["status"] == 1
    summary.check_items(
        "D4",
        is_offloaded == run.has_reason(run.results, ""),
        f"{run.label}: frame {{}} is local without a reason, or offloaded with one",
        run.results["frame_index"],
    )
    offloaded = run.results[is_offloaded]
    frame_indexes = offloaded["frame_index"]
    releases = join_records(run.releases, "frame_index", frame_indexes)
    accepted = run.answers[run.answers["status"] == Status.OK]
    # A retry can be answered twice, with different bodies, so a reply is found by its sequence and its body together.
    accepted["body_digest"] ^= accepted["sequence"]
    replies = join_records(accepted, "body_digest", offloaded["body_digest"] ^ releases["sequence"])
    has_reply = (releases["kind"] > 0) & (replies["kind"] > 0) & (replies["time_s"] <= offloaded["time_s"])
    summary.check_items(
        "D4", has_reply, f"{run.label}: frame {{}} is offloaded without an edge's reply to its release", frame_indexes
    )
    reply_latencies_ms = (replies["time_s"] - join_records(run.captures, "frame_index", frame_indexes)["value"]) * 1000
    summary.check_items(
        "D2",
        np.maximum(reply_latencies_ms, offloaded["value"]) <= DEADLINE_MS,
        f"{run.label}: frame {{}} is delivered as offloaded after {DEADLINE_MS} ms",
        frame_indexes,
    )


def _check_answers(history: DeviceHistory, run: ProcessRun, summary: Summary) -> None:
    answers, sent = run.answers, run.transmissions
    is_accepted = answers["status"] == Status.OK
    summary.check_items(
        "D3",
        (is_accepted | (answers["size"] == 0) & (answers["status"] < len(Status)))
        & find_first_indexes(sent["sequence"], answers["sequence"])[1],
        f"{run.label}: the reply to sequence {{}} is neither detections nor a refusal of a release that was sent",
        answers["sequence"],
    )
    summary.check_item(
        "D3", np.isin(run.replies["reason"], list(Kind)).all(), f"{run.label}: the edge sent a malformed datagram"
    )
    for status in Status:
        if status != Status.OK and (reason := Reason[f"REFUSED_{status.name}"]) in run.reason_names:
            refused = run.results[run.has_reason(run.results, reason)]
            summary.check_items(
                "D3",
                np.isin(refused["sequence"], answers["sequence"][answers["status"] == status]),
                f"{run.label}: frame {{}} is labelled {reason}, but the edge sent no such refusal",
                refused["frame_index"],
            )
    last_answered_s = np.zeros(int(sent["channel"].max(initial=0)) + 1)
    first_sent = sent[is_first_occurrence(sent["sequence"])]
    is_answered = find_first_indexes(answers["sequence"], first_sent["sequence"])[1]
    first_answers = join_records(answers, "sequence", first_sent["sequence"])
    answered = first_sent[is_answered & (first_answers["channel"] == first_sent["channel"])]
    np.maximum.at(last_answered_s, answered["channel"], answered["time_s"])
    link_faults = history.own_faults + [fault for fault in history.run_record.faults if fault.role == "edge"]
    is_due = first_sent["time_s"] + _REORDERING_MARGIN_S < last_answered_s[first_sent["channel"]]
    is_due &= ~history.is_during(first_sent["time_s"], link_faults, margin_s=_FAULT_MARGIN_S)
    summary.add_total("due_release_count", int(is_due.sum()))
    summary.add_total("ignored_release_count", int((is_due & ~is_answered).sum()))
