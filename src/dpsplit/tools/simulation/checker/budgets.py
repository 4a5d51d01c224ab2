"""B1 to B9 for one device: its grants and receipts, what it sent, and its account after recovery."""

import functools
import math
from typing import NamedTuple

import numpy as np

from dpsplit.accountant.ledger import Account
from dpsplit.common.errors import BudgetExhaustedError, UnavailableError
from dpsplit.device.frames import Reason
from dpsplit.protocol.budget_messages import CHARGE_UPDATE, OPEN_INCARNATION, Grant
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.messages import RoundParameters
from dpsplit.tools.simulation.checker.arithmetic import compute_upload_cost
from dpsplit.tools.simulation.checker.device_history import DeviceHistory, ProcessRun, is_first_occurrence
from dpsplit.tools.simulation.recorded_events import UploadTransmitted

# The declared bound on the unused part of a run's grants, in seconds of frames at the cap: the first grant and twice
# the run's age, up to one steady grant.
FIRST_GRANT_S = 30
MAX_GRANT_S = 1200
_MIN_GRANT_FRAME_COUNT = 3


class _Totals(NamedTuple):
    """The costs of one incarnation. A process has one, and another each time that an operator fences it."""

    requested: int = 0
    granted: int = 0
    spent: int = 0
    max_forfeited: int = 0


def check_budgets(history: DeviceHistory, account: Account | None) -> None:
    history.check_item("B1", account is not None, "it has no account after recovery")
    if account is None:
        return
    spends, budgets = (account.feature_spend, account.training_spend), (account.feature_budget, account.training_budget)
    is_covered = account.feature_spend <= account.feature_budget and account.training_spend <= account.training_budget
    history.check_item("B2", is_covered, f"the recorded spends {spends} exceed the budgets {budgets}")
    enrolled_budgets = history.device.feature_budget, history.device.training_budget
    history.check_item("B7", budgets == enrolled_budgets, f"its budgets changed to {budgets}")
    _check_openings(history, account)
    _check_feature_spend(history, account)
    _check_training_spend(history, account)


def _check_openings(history: DeviceHistory, account: Account) -> None:
    latest = 0
    for run in history.runs:
        replies = [(call.request.nonce, call.response) for call in run.decode_calls(OPEN_INCARNATION)]
        openings = {(nonce, reply.incarnation) for nonce, reply in replies if reply and reply.is_opened}
        incarnations = {incarnation for _, incarnation in openings}
        run.check_item("B5", len(dict(openings)) == len(openings), "one nonce opened two incarnations")
        are_new = min(incarnations, default=math.inf) > latest and len(incarnations) == len(openings)
        detail = f"it reuses an incarnation: it opened {sorted(incarnations)} after {latest}"
        run.check_item("B8", are_new and set(np.unique(run.releases["value"])) <= incarnations, detail)
        latest = max([latest, *incarnations])
    detail = f"incarnation {latest} was opened, {account.incarnation} is stored"
    history.check_item("B1", account.incarnation >= latest, detail)


def _check_feature_spend(history: DeviceHistory, account: Account) -> None:
    totals, exhausted_at_s = _Totals(), math.inf
    recorded, budget, summary = account.feature_spend, account.feature_budget, history.summary
    for run in history.runs:
        numbers = {call.request.incarnation for call in run.list_reservations()}
        sent_numbers = run.transmitted_releases["value"]
        latest = _Totals()
        for number in sorted(numbers.union(np.unique(run.releases["value"]), np.unique(sent_numbers))):
            latest = _check_incarnation(history, run, number, earlier_granted=totals.granted, budget=budget)
            totals = _Totals(*map(sum, zip(totals, latest, strict=True)))
        for result in run.results[run.has_reason(run.results, Reason.BUDGET_EXHAUSTED)][:1]:
            exhausted_at_s = min(exhausted_at_s, result["time_s"])
            later_spend = int(run.releases["cost"][run.releases["time_s"] >= result["time_s"]].sum())
            remaining = latest.granted - latest.spent + later_spend + budget - recorded
            detail = f"reported exhaustion at frame {result['frame_index']} with {remaining} left"
            run.check_item("B6", remaining < history.limits.min_cost, detail)
        is_before_exhaustion = run.releases["time_s"] < exhausted_at_s
        run.check_items("B8", run.releases, is_before_exhaustion, "frame {[frame_index]} was released after exhaustion")
    requested, granted, spent, max_forfeited = totals
    history.check_item("B1", recorded >= granted, f"{granted} was granted, {recorded} is stored")
    history.check_item("B5", recorded <= requested, f"{requested} was requested, {recorded} is stored")
    detail = f"its runs spent {spent} in all, with {recorded} stored"
    history.check_item("B7", spent <= min(recorded, budget), f"{detail} and a budget of {budget}")
    history.check_item("B6", recorded - spent <= max_forfeited, f"{detail}, which differ by more than {max_forfeited}")
    summary.add_total("exhausted_device_count", int(exhausted_at_s < math.inf))
    summary.add_total("recorded_feature_spend", float(recorded))
    summary.add_total("recomputed_feature_spend", float(spent))
    summary.add_maximum("feature_spend", spent)
    for name in ("feature_budget", "training_spend", "training_budget"):
        summary.add_maximum(name, getattr(account, name))


def _check_incarnation(
    history: DeviceHistory, run: ProcessRun, number: int, *, earlier_granted: int, budget: int
) -> _Totals:
    """One process runs at a time, and it makes one reservation at a time, so each reply is a later read."""
    calls = [call for call in run.list_reservations() if call.request.incarnation == number]
    granted, requested, grants = 0, 0, []
    for call in calls:
        requested = max(requested, call.request.cumulative_total)
        if reply := call.response:
            total, left = decode_message(reply.grant.body, Grant).cumulative_total, reply.unreserved_budget
            granted = max(granted, total)
            grants.append((call.answered_at_s, total))
            all_granted = earlier_granted + granted
            detail = f"after grants of {all_granted} out of {budget}, a reply grants {total} and leaves {left}"
            run.check_item("B7" if earlier_granted else "B1", total == granted and left <= budget - all_granted, detail)
            run.check_item("B5", granted <= requested, f"asked for {requested}, was granted {granted}")
    spent = _check_coverage(run, number, sorted(grants))
    age_s = math.inf if history.run_record.has_steady_grants else len(run.captures) / history.fps
    frame_count = max(_MIN_GRANT_FRAME_COUNT, math.ceil(min(MAX_GRANT_S, FIRST_GRANT_S + 2 * age_s) * history.fps))
    return _Totals(requested, granted, spent, frame_count * history.limits.cap if calls else 0)


def _check_coverage(run: ProcessRun, number: int, grants: list[tuple[float, int]]) -> int:
    """Each distinct payload is paid for by a grant that arrived before it left. Return the incarnation's spend."""
    releases = run.releases.compress(run.releases["value"] == number)
    detail = "the cumulative spend at sequence {[sequence]} is not the sum of the releases' costs"
    run.check_items("B9", releases, np.cumsum(releases["cost"]) == releases["spend"], detail)
    sent = run.transmissions.compress(run.transmitted_releases["value"] == number)
    sent = sent.compress(is_first_occurrence(sent["body_digest"]))
    times_s = np.array([time_s for time_s, _ in grants])
    totals = np.maximum.accumulate(np.array([0] + [total for _, total in grants], np.uint64))
    is_covered = np.cumsum(sent["cost"]) <= totals[times_s.searchsorted(sent["time_s"], "right")]
    run.check_items("B3", sent, is_covered, "sequence {[sequence]} left before a grant covered it")
    return int(releases["cost"].sum())


def _check_training_spend(history: DeviceHistory, account: Account) -> None:
    requested_costs: dict[int, int] = {}
    acknowledged_costs: dict[int, int] = {}
    unanswered_costs: dict[int, int] = {}  # of the requests that may have taken effect without a reply
    receipt_times_s: dict[tuple[int, bytes], float] = {}
    for run in history.runs:
        for call in run.decode_calls(CHARGE_UPDATE):
            parameters = decode_message(call.request.round_parameters.body, RoundParameters)
            round_number, cost = parameters.round_number, compute_upload_cost(parameters.noise_multiplier)
            requested_costs[round_number] = max(cost, requested_costs.get(round_number, 0))
            if call.answered_at_s < math.inf:
                acknowledged_costs[round_number] = cost
                receipt_times_s.setdefault((round_number, call.request.upload_digest), call.answered_at_s)
            elif call.error_code in (None, "", UnavailableError.code):
                unanswered_costs[round_number] = cost
            elif call.error_code == BudgetExhaustedError.code:
                detail = f"round {round_number} was refused as exhausted, but its cost {cost} fits"
                run.check_item("B6", account.training_spend + cost > account.training_budget, detail)
    history.check_item("B4", len(receipt_times_s) == len(acknowledged_costs), "holds two receipts for one round")
    for time_s, upload in history.list_events(UploadTransmitted):
        has_receipt = receipt_times_s.get((upload.round_number, upload.upload_digest), math.inf) <= time_s
        history.check_item("B3", has_receipt, f"the upload of round {upload.round_number} left before its receipt")
    recorded, acknowledged = account.training_spend, sum(acknowledged_costs.values())
    detail = f"its receipts cost {acknowledged} at their noise multipliers, and {recorded} is stored"
    history.check_item(("B1", "B9"), recorded >= acknowledged, detail)
    # Bit n is set if some of the rounds whose receipts were all lost cost n together.
    lost_costs = [cost for number, cost in unanswered_costs.items() if number not in acknowledged_costs]
    lost_sums = functools.reduce(lambda sums, cost: sums | sums << cost, lost_costs, 1)
    excess = recorded - acknowledged
    detail = f"{excess} is stored beyond its receipts, and no lost replies explain that"
    history.check_item("B6", excess <= 0 or lost_sums >> excess & 1, detail)
    requested = sum(requested_costs.values())
    detail = f"one upload for each requested round costs {requested}, and {recorded} is stored"
    history.check_item(("B5", "B6"), recorded <= requested, detail)
