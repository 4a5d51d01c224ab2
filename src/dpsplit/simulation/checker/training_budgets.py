"""B1, B3 to B6 and B9 for one device's training budget: its receipts, its uploads and its account."""

import functools
import math

from dpsplit.accountant.ledger import Account
from dpsplit.common.errors import BudgetExhaustedError, UnavailableError
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.codec import decode_message
from dpsplit.simulation.checker.arithmetic import compute_upload_cost
from dpsplit.simulation.checker.device_history import DeviceHistory
from dpsplit.simulation.recorded_events import UploadTransmitted


def check_training_spend(history: DeviceHistory, account: Account) -> None:
    requested_costs: dict[int, int] = {}
    acknowledged_costs: dict[int, int] = {}
    unanswered_costs: dict[int, int] = {}  # of the requests that may have taken effect without a reply
    receipt_times_s: dict[tuple[int, bytes], float] = {}
    for run in history.runs:
        for call in run.decode_calls(budget_messages.CHARGE_UPDATE):
            parameters = decode_message(call.request.round_parameters.body, messages.RoundParameters)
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
