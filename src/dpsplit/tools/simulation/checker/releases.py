"""What a device's datagrams may hold, and when: P2, P5, B4, B8, B9, and the per-frame limits of B2."""

import numpy as np

from dpsplit.detector.replies import get_activity
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.events import CostChosen, StatusObserved
from dpsplit.device.frames import Reason
from dpsplit.device.link.overload_backoff import MAX_RECOVERY_S
from dpsplit.device.link.state_machine import MAX_SLOT_DELAY_S
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.layout import get_layout
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import NO_VIDEO_REASON, Kind, Status
from dpsplit.tools.simulation.checker.arithmetic import compute_window_excesses
from dpsplit.tools.simulation.checker.device_history import (
    DeviceHistory,
    ProcessRun,
    find_first_indexes,
    is_first_occurrence,
    join_records,
)
from dpsplit.tools.simulation.history_frames import compute_body_digest
from dpsplit.tools.simulation.recorded_events import ChannelClosed, ReleaseSampled, ScoresSampled

# An event loop's timers count whole milliseconds of a coarse clock.
_TIMER_RESOLUTION_S = 0.003
_TIMESTAMP_RESOLUTION_S = 1e-6
_MAX_BACKOFF_FRAME_COUNT = 4
_REASONS_WITHOUT_RELEASE = (
    Reason.STARTING,
    Reason.BUDGET_CLOSED,
    Reason.BUDGET_EXHAUSTED,
    Reason.BUDGET_UNAVAILABLE,
    Reason.RATE_LIMITED,
    Reason.EDGE_UNREACHABLE,
    Reason.OFFLOADING_STOPPED,
    Reason.REPEATED_FRAME,
)


def check_releases(history: DeviceHistory) -> None:
    for run in history.runs:
        _check_payloads(run)
        _check_other_datagrams(run)
        _check_schedule(run)
        _replay_controller(history, run)
    _check_frames_across_runs(history)


def _check_payloads(run: ProcessRun) -> None:
    sent = run.transmissions
    created, first_sent = (join_records(records, "sequence", sent["sequence"]) for records in (run.releases, sent))
    is_created = (created["kind"] > 0) & (created["body_digest"] == sent["body_digest"])
    has_same_cost = (created["cost"] == sent["cost"]) & (created["spend"] == sent["spend"])
    for condition, is_met, fault in (
        ("P2", is_created, "carries bytes that the mechanism did not create for it"),
        ("B4", first_sent["body_digest"] == sent["body_digest"], "was sent with two payloads"),
        ("B9", has_same_cost, "states another cost than its noise was drawn for"),
        ("M9", created["model_prefix"] == sent["model_prefix"], "names another model than the one that produced it"),
    ):
        run.check_items(condition, sent, is_met, "sequence {[sequence]} " + fault)
    sequences = run.releases["sequence"]
    run.check_items("B8", sequences, is_first_occurrence(sequences), "sequence {} identifies two releases")


def _check_other_datagrams(run: ProcessRun) -> None:
    others = run.requests[run.requests["status"] != Kind.RELEASE]
    grants = [call.response.grant for call in run.list_reservations() if call.response]
    has_declared_body = np.zeros(len(others), bool)
    for kind, bodies in (
        (Kind.HEARTBEAT, [b"", *map(encode_message, grants)]),
        (Kind.CLOSE, [b""]),
        (Kind.IDLE_REASON, [reason.encode() for reason in (*Reason, NO_VIDEO_REASON)]),
    ):
        digests = np.array([*map(compute_body_digest, bodies)], np.uint64)
        has_declared_body |= (others["status"] == kind) & np.isin(others["body_digest"], digests)
    has_empty_header = others["cost"] | others["spend"] | others["model_prefix"] == 0
    detail = "datagram {[sequence]} is neither a release nor a heartbeat with at most a grant, nor an idle reason"
    run.check_items("P2", others, has_declared_body & has_empty_header, detail)


def _check_schedule(run: ProcessRun) -> None:
    releases, frame_indexes = run.releases, run.releases["frame_index"]
    size_keys = releases["model_prefix"] ^ releases["cost"]
    has_same_size = releases["size"] == releases["size"][find_first_indexes(size_keys, size_keys)[0]]
    detail = "the payload size of frame {} differs from that of the model's other releases of its cost"
    run.check_items("P5", frame_indexes, has_same_size, detail)
    first_sent = join_records(run.transmissions, "sequence", releases["sequence"])
    offsets_s = first_sent["time_s"] - join_records(run.captures, "frame_index", frame_indexes)["value"]
    results = join_records(run.results, "frame_index", frame_indexes)
    session_times_s = np.array([time_s for time_s, _ in run.channels])
    has_new_session = session_times_s.searchsorted(results["time_s"]) > session_times_s.searchsorted(releases["time_s"])
    may_stay_unsent = run.has_reason(results, Reason.EDGE_UNREACHABLE, Reason.OFFLOADING_STOPPED)
    may_stay_unsent |= has_new_session | (results["kind"] == 0)
    # A frame that has missed its slot gets that reason, also if its release waits for a replay.
    closed_at_s = {event.channel_id: time_s for time_s, event in run.events.list_events(ChannelClosed)}
    closed_times_s = np.sort([*closed_at_s.values()])  # a channel can be closed twice
    has_session = session_times_s.searchsorted(releases["time_s"]) > closed_times_s.searchsorted(releases["time_s"])
    may_stay_unsent |= run.has_reason(results, Reason.DEVICE_OVERLOADED) & ~has_session
    is_timely = np.where(first_sent["kind"] > 0, offsets_s >= RELEASE_WAIT_S - _TIMER_RESOLUTION_S, may_stay_unsent)
    detail = "the release of frame {} left before the fixed offset, or was withheld from an open session"
    run.check_items("P5", frame_indexes, is_timely, detail)
    unreleased = run.results[~find_first_indexes(frame_indexes, run.results["frame_index"])[1]]
    slot_delays_s = unreleased["value"] / 1000 - RELEASE_WAIT_S
    is_overdue = run.has_reason(unreleased, Reason.DEVICE_OVERLOADED) & (slot_delays_s > MAX_SLOT_DELAY_S)
    refusal_times_s = np.append(-np.inf, run.replies["time_s"][run.replies["status"] == Status.OVERLOADED])
    refused_at_s = refusal_times_s[refusal_times_s.searchsorted(unreleased["time_s"]) - 1]
    is_after_refusal = unreleased["time_s"] - slot_delays_s < refused_at_s + MAX_RECOVERY_S
    is_backoff = run.has_reason(unreleased, Reason.EDGE_OVERLOADED) & is_after_refusal
    has_public_reason = run.has_reason(unreleased, *_REASONS_WITHOUT_RELEASE) | is_overdue | is_backoff
    detail = "frame {[frame_index]} has no release, and no reason that is independent of its content"
    run.check_items("P5", unreleased, has_public_reason, detail)
    other_indexes = np.flatnonzero(~run.has_reason(run.results, Reason.EDGE_OVERLOADED))
    skipped_count = np.diff(other_indexes, prepend=-1, append=len(run.results)).max() - 1
    detail = f"a backoff skipped {skipped_count} consecutive frames"
    run.check_item("P5", skipped_count <= _MAX_BACKOFF_FRAME_COUNT, detail)


def _replay_controller(history: DeviceHistory, run: ProcessRun) -> None:
    """A second controller, which is given only the releases, the replies and the budget, must choose the same costs."""
    controller, costs = NoiseController(compute_limits(history.run_record.profile, fps=history.fps)), []
    samples = {sample.sequence: sample for _, sample in run.events.list_events(ReleaseSampled)}
    list_events = run.events.list_events
    events = list_events(CostChosen) + list_events(ScoresSampled) + list_events(StatusObserved)
    for _, event in sorted(events, key=lambda entry: entry[0]):
        if isinstance(event, CostChosen):
            costs.append(controller.choose_cost(**event.arguments))
        elif isinstance(event, StatusObserved):
            controller.observe_status(statuses=event.statuses)
            sample = samples.get(event.sequence)
            is_from_release = sample and event.statuses == get_layout(sample.log_aspects).read_status(sample.payload)
            detail = f"the controller read statuses {event.statuses}, which release {event.sequence} lacks"
            run.check_item("P5", is_from_release, detail)
        else:
            controller.observe_scores(**event.arguments)
            is_from_reply = event.reply is not None and event.arguments == {"object_score": get_activity(event.reply)}
            detail = f"the controller read {event.arguments}, which reply {event.sequence} does not hold"
            run.check_item("P5", is_from_reply, detail)
    replayed_costs = np.array([cost for cost in costs if cost][: len(run.releases)], np.uint64)
    releases = run.releases[: len(replayed_costs)]
    detail = "the cost of frame {[frame_index]} does not follow from the budget, the releases and the replies"
    run.check_items("P5", releases, replayed_costs == releases["cost"], detail)


def _check_frames_across_runs(history: DeviceHistory) -> None:
    releases, limits = history.releases, history.limits
    indexes, costs = releases["frame_index"].astype(np.int64), releases["cost"].astype(np.int64)
    history.check_items("B4", indexes, is_first_occurrence(indexes), "frame {} was noised twice")
    # One pair of equal 64-bit digests occurs by chance in one of 10^7 runs of the full fleet, so it takes two.
    repeat_count = len(releases) - len(np.unique(releases["body_digest"]))
    history.check_item("P4", repeat_count < 2, f"{repeat_count} payloads equal those of earlier frames")
    history.check_items("B2", indexes, releases["cost"] <= limits.cap, f"frame {{}} exceeds the cap {limits.cap}")
    excesses = compute_window_excesses(costs, np.diff(indexes, prepend=0).clip(0) * (limits.rate_per_s / history.fps))
    is_within_bucket = excesses <= limits.burst + limits.rate_per_s * _TIMESTAMP_RESOLUTION_S
    history.check_items("B2", indexes, is_within_bucket, "frame {} ends a window above the token bucket's bound")
