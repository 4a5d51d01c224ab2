"""What a device's datagrams may hold, and when: P2, P5, B4, B8, B9, and the per-frame limits of B2."""

import numpy as np

from dpsplit.detector.replies import get_activity
from dpsplit.device.events import CostChosen, StatusObserved
from dpsplit.device.frames import Reason
from dpsplit.device.offload_queue import RELEASE_OFFSET_S, REPLY_TIMEOUT_S
from dpsplit.device.overload_backoff import MAX_RECOVERY_S
from dpsplit.device.state_machine import NO_VIDEO_REASON
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.layout import get_layout
from dpsplit.protocol import budget_messages
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import Kind, Status
from dpsplit.simulation.checker.arithmetic import compute_window_excesses
from dpsplit.simulation.checker.device_history import (
    DeviceHistory,
    ProcessRun,
    find_first_indexes,
    is_first_occurrence,
    join_records,
)
from dpsplit.simulation.checker.summary import Summary
from dpsplit.simulation.recorded_events import ReleaseSampled, ScoresSampled
from dpsplit.simulation.recorder_network import compute_body_digest

# An event loop's timers count whole milliseconds of a coarse clock.
_TIMER_RESOLUTION_S = 0.003
_TIMESTAMP_RESOLUTION_S = 1e-6
_MAX_BACKOFF_FRAME_COUNT = 4
_REASONS_WITHOUT_RELEASE = (
    Reason.STARTING,
    Reason.BUDGET_CLOSED,
    Reason.BUDGET_EXHAUSTED,
    Reason.BUDGET_UNAVAILABLE,
    Reason.EDGE_UNREACHABLE,
    Reason.OFFLOADING_STOPPED,
    Reason.REPEATED_FRAME,
)


def check_releases(history: DeviceHistory, summary: Summary) -> None:
    for run in history.runs:
        _check_datagrams(run, summary)
        _check_schedule(run, summary)
        _replay_controller(history, run, summary)
    if history.runs:
        _check_frames_across_runs(history, summary)


def _check_datagrams(run: ProcessRun, summary: Summary) -> None:
    sent, sequences = run.transmissions, run.transmissions["sequence"]
    created = join_records(run.releases, "sequence", sequences)
    first_sent = join_records(sent, "sequence", sequences)
    summary.check_items(
        "P2",
        (created["kind"] > 0) & (created["body_digest"] == sent["body_digest"]),
        f"{run.label}: sequence {{}} carries bytes that the mechanism did not create for it",
        sequences,
    )
    grant_digests = [compute_body_digest(b"")] + [
        compute_body_digest(encode_message(decode_message(call.response, budget_messages.ReserveBudgetResponse).grant))
        for call in run.get_calls(budget_messages.RESERVE_BUDGET.name)
        if call.response is not None
    ]
    reason_digests = [compute_body_digest(reason.encode()) for reason in (*Reason, NO_VIDEO_REASON)]
    others = run.requests[run.requests["status"] != Kind.RELEASE]
    summary.check_items(
        "P2",
        (
            (others["status"] == Kind.HEARTBEAT) & np.isin(others["body_digest"], np.array(grant_digests, np.uint64))
            | (others["status"] == Kind.IDLE_REASON)
            & np.isin(others["body_digest"], np.array(reason_digests, np.uint64))
        )
        & (others["cost"] | others["spend"] | others["model_prefix"] == 0),
        f"{run.label}: datagram {{}} is neither a release nor a heartbeat with at most a grant, nor an idle reason",
        others["sequence"],
    )
    summary.check_items(
        "B4",
        first_sent["body_digest"] == sent["body_digest"],
        f"{run.label}: sequence {{}} was sent with two payloads",
        sequences,
    )
    summary.check_items(
        "B8",
        is_first_occurrence(run.releases["sequence"]),
        f"{run.label}: sequence {{}} identifies two releases",
        run.releases["sequence"],
    )
    summary.check_items(
        "B9",
        (created["cost"] == sent["cost"]) & (created["spend"] == sent["spend"]),
        f"{run.label}: sequence {{}} states another cost than its noise was drawn for",
        sequences,
    )
    summary.check_items(
        "M9",
        created["model_prefix"] == sent["model_prefix"],
        f"{run.label}: sequence {{}} names another model than the one that produced it",
        sequences,
    )


def _check_schedule(run: ProcessRun, summary: Summary) -> None:
    releases, frame_indexes = run.releases, run.releases["frame_index"]
    size_keys = releases["model_prefix"] ^ releases["cost"]
    summary.check_items(
        "P5",
        releases["size"] == releases["size"][find_first_indexes(size_keys, size_keys)[0]],
        f"{run.label}: the payload size of frame {{}} differs from that of the model's other releases of its cost",
        frame_indexes,
    )
    first_sent = join_records(run.transmissions, "sequence", releases["sequence"])
    is_sent = first_sent["kind"] > 0
    offsets_s = first_sent["time_s"] - join_records(run.captures, "frame_index", frame_indexes)["value"]
    results = join_records(run.results, "frame_index", frame_indexes)
    session_times_s = np.array([time_s for time_s, _ in run.channels])
    has_new_session = session_times_s.searchsorted(results["time_s"]) > session_times_s.searchsorted(releases["time_s"])
    may_stay_unsent = run.has_reason(results, Reason.EDGE_UNREACHABLE, Reason.OFFLOADING_STOPPED)
    summary.check_items(
        "P5",
        np.where(
            is_sent,
            offsets_s >= RELEASE_OFFSET_S - _TIMER_RESOLUTION_S,
            may_stay_unsent | has_new_session | (results["kind"] == 0),
        ),
        f"{run.label}: the release of frame {{}} left before the fixed offset, or was withheld from an open session",
        frame_indexes,
    )
    unreleased = run.results[~find_first_indexes(frame_indexes, run.results["frame_index"])[1]]
    is_overdue = run.has_reason(unreleased, Reason.DEVICE_OVERLOADED) & (unreleased["value"] > REPLY_TIMEOUT_S * 1000)
    refusal_times_s = np.append(-np.inf, run.replies["time_s"][run.replies["status"] == Status.OVERLOADED])
    refused_at_s = refusal_times_s[refusal_times_s.searchsorted(unreleased["time_s"]) - 1]
    is_after_refusal = unreleased["time_s"] - unreleased["value"] / 1000 < refused_at_s + MAX_RECOVERY_S
    is_backoff = run.has_reason(unreleased, Reason.EDGE_OVERLOADED) & is_after_refusal
    summary.check_items(
        "P5",
        run.has_reason(unreleased, *_REASONS_WITHOUT_RELEASE) | is_overdue | is_backoff,
        f"{run.label}: frame {{}} has no release, and no reason that is independent of its content",
        unreleased["frame_index"],
    )
    other_indexes = np.flatnonzero(~run.has_reason(run.results, Reason.EDGE_OVERLOADED))
    skipped_count = np.diff(other_indexes, prepend=-1, append=len(run.results)).max() - 1
    summary.check_item(
        "P5",
        skipped_count <= _MAX_BACKOFF_FRAME_COUNT,
        f"{run.label}: a backoff skipped {skipped_count} consecutive frames",
    )


def _replay_controller(history: DeviceHistory, run: ProcessRun, summary: Summary) -> None:
    """A second controller, which is given only the releases, the replies and the budget, must choose the same costs."""
    controller, costs = NoiseController(compute_limits(history.run_record.profile, fps=history.fps)), []
    samples = {sample.sequence: sample for _, sample in run.events.list_events(ReleaseSampled)}
    list_events = run.events.list_events
    events = list_events(CostChosen) + list_events(ScoresSampled) + list_events(StatusObserved)
    for _, event in sorted(events, key=lambda entry: entry[0]):
        if isinstance(event, CostChosen):
            costs.append(controller.choose_cost(**event.arguments))
            continue
        if isinstance(event, StatusObserved):
            controller.observe_status(statuses=event.statuses)
            sample = samples.get(event.sequence)
            summary.check_item(
                "P5",
                sample and event.statuses == get_layout(sample.log_aspects).read_status(sample.payload),
                f"{run.label}: the controller read statuses {event.statuses}, which release {event.sequence} lacks",
            )
            continue
        controller.observe_scores(**event.arguments)
        summary.check_item(
            "P5",
            event.reply is not None and event.arguments == {"object_score": get_activity(event.reply)},
            f"{run.label}: the controller read {event.arguments}, which reply {event.sequence} does not hold",
        )
    replayed_costs = np.array([cost for cost in costs if cost][: len(run.releases)], np.uint64)
    releases = run.releases[: len(replayed_costs)]
    summary.check_items(
        "P5",
        replayed_costs == releases["cost"],
        f"{run.label}: the cost of frame {{}} does not follow from the budget, the releases and the replies",
        releases["frame_index"],
    )


def _check_frames_across_runs(history: DeviceHistory, summary: Summary) -> None:
    device_id, limits = history.device.device_id, history.limits
    releases = np.concatenate([run.releases for run in history.runs])
    summary.check_items(
        "B4",
        is_first_occurrence(releases["frame_index"]),
        f"{device_id}: frame {{}} was noised twice",
        releases["frame_index"],
    )
    # One pair of equal 64-bit digests occurs by chance in one of 10^7 runs of the full fleet, so it takes two.
    repeat_count = len(releases) - len(np.unique(releases["body_digest"]))
    summary.check_item("P4", repeat_count < 2, f"{device_id}: {repeat_count} payloads equal those of earlier frames")
    summary.check_items(
        "B2",
        releases["cost"] <= limits.cap,
        f"{device_id}: frame {{}} exceeds the cap {limits.cap}",
        releases["frame_index"],
    )
    frame_indexes, costs = releases["frame_index"].astype(np.int64), releases["cost"].astype(np.int64)
    allowances = np.diff(frame_indexes, prepend=0).clip(0) * (limits.rate_per_s / history.fps)
    summary.check_items(
        "B2",
        compute_window_excesses(costs, allowances) <= limits.burst + limits.rate_per_s * _TIMESTAMP_RESOLUTION_S,
        f"{device_id}: frame {{}} ends a window above the token bucket's bound",
        frame_indexes,
    )
