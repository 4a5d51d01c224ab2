"""B1 to B9 for one device: its grants and receipts, what it sent, and its account after recovery."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from dpsplit.accountant.ledger import Account
from dpsplit.device.frames import Reason
from dpsplit.protocol import budget_messages
from dpsplit.protocol.codec import decode_message
from dpsplit.simulation.checker.device_history import DeviceHistory, ProcessRun, join_records
from dpsplit.simulation.checker.summary import Summary
from dpsplit.simulation.checker.training_budgets import check_training_spend
from dpsplit.simulation.history_frames import Records

# The declared bound on the unused part of a run's grants, in seconds of frames at the cap: the first grant and twice
# the run's age, up to one steady grant.
FIRST_GRANT_S = 30
MAX_GRANT_S = 1200
_MIN_GRANT_FRAME_COUNT = 3


@dataclass
class _Reservation:
    started_at_s: float
    request: budget_messages.ReserveBudgetRequest
    answered_at_s: float = math.inf
    granted_total: int = 0
    unreserved_budget: int = 0


class _Incarnation(NamedTuple):
    """A process has one, and another each time that an operator fences it."""

    label: str
    reservations: list[_Reservation]
    releases: Records
    transmissions: Records
    frame_count: int  # that the process captured


def _list_incarnations(run: ProcessRun) -> list[_Incarnation]:
    reservations = _list_reservations(run)
    sent_numbers = join_records(run.releases, "sequence", run.transmissions["sequence"])["value"]
    numbers = {item.request.incarnation for item in reservations}.union(
        np.unique(run.releases["value"]), np.unique(sent_numbers)
    )
    return [
        _Incarnation(
            run.label,
            [item for item in reservations if item.request.incarnation == number],
            run.releases[run.releases["value"] == number],
            run.transmissions[sent_numbers == number],
            len(run.captures),
        )
        for number in sorted(numbers)
    ]


def _list_reservations(run: ProcessRun) -> list[_Reservation]:
    reservations = []
    for call in run.get_calls(budget_messages.RESERVE_BUDGET.name):
        reservation = _Reservation(
            call.started_at_s, decode_message(call.request or b"", budget_messages.ReserveBudgetRequest)
        )
        if call.response is not None and call.answered_at_s is not None:
            response = decode_message(call.response, budget_messages.ReserveBudgetResponse)
            reservation.answered_at_s, reservation.unreserved_budget = call.answered_at_s, response.unreserved_budget
            reservation.granted_total = decode_message(response.grant.body, budget_messages.Grant).cumulative_total
        reservations.append(reservation)
    return reservations


def check_budgets(history: DeviceHistory, account: Account | None, summary: Summary) -> None:
    device = history.device
    summary.check_item("B1", account is not None, f"{device.device_id} has no account after recovery")
    if account is None:
        return
    summary.check_item(
        "B2",
        account.feature_spend <= account.feature_budget and account.training_spend <= account.training_budget,
        f"{device.device_id}: the recorded spends {account.feature_spend} and {account.training_spend} exceed the "
        f"budgets {account.feature_budget} and {account.training_budget}",
    )
    summary.check_item(
        "B7",
        (account.feature_budget, account.training_budget) == (device.feature_budget, device.training_budget),
        f"{device.device_id}: its budgets changed to {account.feature_budget} and {account.training_budget}",
    )
    _check_incarnations(history, account, summary)
    _check_feature_spend(history, account, summary)
    _check_exhaustion(history, account, summary)
    check_training_spend(history, account, summary)


def _check_incarnations(history: DeviceHistory, account: Account, summary: Summary) -> None:
    latest_incarnation = 0
    for run in history.runs:
        openings = {
            (decode_message(call.request or b"", budget_messages.OpenIncarnationRequest).nonce, response.incarnation)
            for call in run.get_calls(budget_messages.OPEN_INCARNATION.name)
            if call.response
            and (response := decode_message(call.response, budget_messages.OpenIncarnationResponse)).is_opened
        }
        incarnations = {incarnation for _, incarnation in openings}
        summary.check_item(
            "B5", len(dict(openings)) == len(openings), f"{run.label}: one nonce opened two incarnations"
        )
        summary.check_item(
            "B8",
            min(incarnations, default=math.inf) > latest_incarnation
            and len(incarnations) == len(openings)
            and set(np.unique(run.releases["value"])) <= incarnations,
            f"{run.label} reuses an incarnation: it opened {sorted(incarnations)} after {latest_incarnation}",
        )
        latest_incarnation = max([latest_incarnation, *incarnations])
    summary.check_item(
        "B1",
        account.incarnation >= latest_incarnation,
        f"{history.device.device_id}: incarnation {latest_incarnation} was opened, {account.incarnation} is stored",
    )


def _check_feature_spend(history: DeviceHistory, account: Account, summary: Summary) -> None:
    """One process runs at a time, and it makes one reservation at a time, so each reply is a later read."""
    device_id, run_record = history.device.device_id, history.run_record
    earlier_granted = earlier_requested = spent = max_forfeited = 0
    for incarnation in (incarnation for run in history.runs for incarnation in _list_incarnations(run)):
        label, reservations, releases, _, frame_count = incarnation
        granted = requested = 0
        for reservation in reservations:
            requested = max(requested, reservation.request.cumulative_total)
            if reservation.answered_at_s < math.inf:
                granted = max(granted, reservation.granted_total)
                summary.check_item(
                    "B7" if earlier_granted else "B1",
                    reservation.granted_total == granted
                    and reservation.unreserved_budget <= account.feature_budget - earlier_granted - granted,
                    f"{label}: after grants of {earlier_granted + granted} out of {account.feature_budget}, "
                    f"a reply grants {reservation.granted_total} and leaves {reservation.unreserved_budget}",
                )
                summary.check_item("B5", granted <= requested, f"{label}: asked for {requested}, was granted {granted}")
        _check_coverage(incarnation, summary)
        run_spend = int(releases["cost"].sum())
        earlier_granted, earlier_requested = earlier_granted + granted, earlier_requested + requested
        spent += run_spend
        if reservations:
            age_s = math.inf if run_record.has_steady_grants else frame_count / history.fps
            grant_frame_count = math.ceil(min(MAX_GRANT_S, FIRST_GRANT_S + 2 * age_s) * history.fps)
            max_forfeited += max(_MIN_GRANT_FRAME_COUNT, grant_frame_count) * history.limits.cap
    recorded = account.feature_spend
    summary.check_item(
        "B1", recorded >= earlier_granted, f"{device_id}: {earlier_granted} was granted, {recorded} is stored"
    )
    summary.check_item(
        "B7",
        spent <= min(recorded, account.feature_budget),
        f"{device_id}: its runs spent {spent} in all, with {recorded} stored and a budget of {account.feature_budget}",
    )
    summary.check_item(
        "B5", recorded <= earlier_requested, f"{device_id}: {earlier_requested} was requested, {recorded} is stored"
    )
    summary.check_item(
        "B6",
        recorded - spent <= max_forfeited,
        f"{device_id}: {recorded} is stored and {spent} was spent, which differ by more than {max_forfeited}",
    )
    summary.add_total("recorded_feature_spend", float(recorded))
    summary.add_total("recomputed_feature_spend", float(spent))
    summary.add_maximum("feature_spend", spent)
    summary.add_maximum("feature_budget", account.feature_budget)
    summary.add_maximum("training_spend", account.training_spend)
    summary.add_maximum("training_budget", account.training_budget)


def _check_coverage(incarnation: _Incarnation, summary: Summary) -> None:
    """Each distinct payload is paid for by a grant that arrived before it left."""
    label, reservations, releases, sent, _ = incarnation
    summary.check_items(
        "B9",
        np.cumsum(releases["cost"]) == releases["spend"],
        f"{label}: the cumulative spend at sequence {{}} is not the sum of the releases' costs",
        releases["sequence"],
    )
    sent = sent[np.sort(np.unique(sent["body_digest"], return_index=True)[1])]
    grants = sorted((reservation.answered_at_s, reservation.granted_total) for reservation in reservations)
    times_s = np.array([time_s for time_s, _ in grants])
    totals = np.maximum.accumulate(np.array([0] + [total for _, total in grants], np.uint64))
    summary.check_items(
        "B3",
        np.cumsum(sent["cost"]) <= totals[times_s.searchsorted(sent["time_s"], "right")],
        f"{label}: sequence {{}} left before a grant covered it",
        sent["sequence"],
    )


def _check_exhaustion(history: DeviceHistory, account: Account, summary: Summary) -> None:
    exhausted_at_s = math.inf
    for run in history.runs:
        exhausted = run.results[run.has_reason(run.results, Reason.BUDGET_EXHAUSTED)]
        if len(exhausted):
            exhausted_at_s = min(exhausted_at_s, float(exhausted["time_s"][0]))
        summary.check_items(
            "B8",
            run.releases["time_s"] < exhausted_at_s,
            f"{run.label}: frame {{}} was released after exhaustion",
            run.releases["frame_index"],
        )
        if len(exhausted):
            granted = spent = 0
            for _, reservations, releases, *_ in _list_incarnations(run)[-1:]:
                granted = max((reservation.granted_total for reservation in reservations), default=0)
                spent = int(releases["cost"][releases["time_s"] < exhausted["time_s"][0]].sum())
            remaining = granted - spent + account.feature_budget - account.feature_spend
            summary.check_item(
                "B6",
                remaining < history.limits.min_cost,
                f"{run.label}: reported exhaustion at frame {exhausted['frame_index'][0]} with {remaining} left",
            )
    summary.add_total("exhausted_device_count", int(exhausted_at_s < math.inf))
