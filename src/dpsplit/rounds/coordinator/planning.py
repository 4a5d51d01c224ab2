"""The choice of a round's devices, noise multiplier and times. No I/O."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from dpsplit.configuration.rounds import RoundSettings
from dpsplit.privacy.accounting import COST_PER_RHO, compute_update_cost
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.rounds.coordinator.absences import Absence

MAX_NOISE_MULTIPLIER = 64.0
MIN_UPDATE_COST = compute_update_cost(noise_multiplier=MAX_NOISE_MULTIPLIER)
_SAFE_INVITED_COUNT = 3 * MIN_CONTRIBUTOR_COUNT // 2  # commits at 33% dropout
_RETRY_FRACTION = 0.25  # of the invitations beyond MIN_CONTRIBUTOR_COUNT, for devices that missed their last round
_OMITTED_FRACTION = 0.25  # of the margin for dropout, before devices that cannot pay lower the charge of all
_MIN_BUDGET_FRACTION = 0.5  # of the charge; a device with less budget does not lower the charge
_FIRST_HORIZON_UPLOAD_COUNT = 128
_MIN_DURATION_FRACTION = 0.4
_SUFFICIENT_DURATION_S = 60
# A round invites the devices with the most budget from a random sample, so that it reads few accounts of a large fleet.
_CANDIDATES_PER_INVITATION = 8
_MIN_CANDIDATE_COUNT = 4096


@dataclass(frozen=True)
class RoundPlan:
    """The planned count is the number of `invited_ids`, so the shares of noise add up to no more than needed."""

    noise_multiplier: float
    invited_ids: list[str]


def compute_closing_time(wall_time_s: float, interval_s: float) -> float | None:
    """Return the next multiple of `interval_s`, or None if a round that opened now would be too short to fill."""
    closes_at_s = (wall_time_s // interval_s + 1) * interval_s
    min_duration_s = min(_MIN_DURATION_FRACTION * interval_s, _SUFFICIENT_DURATION_S)
    return closes_at_s if closes_at_s - wall_time_s >= min_duration_s else None


def compute_poll_interval(interval_s: float) -> float:
    """Return the seconds between two calls of the leader to an edge."""
    return min(1.0, interval_s / 40)


def compute_grace_period(interval_s: float) -> float:
    """Return the most seconds for which a close waits for resent or late uploads.

    After a failover, devices spread their resends over a tenth of the interval, and at most 10 s.
    """
    return min(15.0, interval_s / 4)


def compute_max_helper_outage(interval_s: float) -> float:
    """Return the most seconds for which a close waits for the aggregation helper."""
    return max(60.0, interval_s)


def count_candidates(invited_count: int) -> int:
    """Return the size of the sample of devices that can pay, from which to choose `invited_count`."""
    return max(_MIN_CANDIDATE_COUNT, _CANDIDATES_PER_INVITATION * invited_count)


def rank_devices(budgets: Mapping[str, int], min_budget: int) -> list[str]:
    """Return the devices with at least `min_budget`, in descending order of budget."""
    eligible_ids = [device_id for device_id, budget in budgets.items() if budget >= min_budget]
    return sorted(eligible_ids, key=budgets.__getitem__, reverse=True)


def estimate_remaining_uploads(settings: RoundSettings, finished_round_count: int, invited_fraction: float) -> float:
    """Return the number of uploads over which a device should spread its remaining budget.

    Without a planned end, the horizon grows by one with each upload. The noise multiplier then grows linearly, and
    the charges form a convergent series that the budget covers.
    """
    if settings.planned_round_count is not None and finished_round_count < settings.planned_round_count:
        return max(1.0, (settings.planned_round_count - finished_round_count) * invited_fraction)
    return _FIRST_HORIZON_UPLOAD_COUNT + finished_round_count * invited_fraction


def compute_target_cost(
    ranked_budgets: list[int], settings: RoundSettings, finished_round_count: int, sampled_fraction: float = 1.0
) -> int:
    """Return the charge that spreads the median invited budget evenly. `ranked_budgets` is in descending order."""
    invited_count = min(len(ranked_budgets), settings.max_invited_count)
    invited_fraction = sampled_fraction * invited_count / len(ranked_budgets)
    upload_count = estimate_remaining_uploads(settings, finished_round_count, invited_fraction)
    return max(int(ranked_budgets[invited_count // 2] / upload_count), MIN_UPDATE_COST)


def convert_cost_to_noise_multiplier(cost: int) -> float:
    """Return the smallest noise multiplier, to within 1e-9, whose charge is at most `cost`."""
    return math.sqrt(COST_PER_RHO / (2 * cost)) * (1 + 1e-9)


def select_candidates(
    ranked_ids: list[str], absences: Mapping[str, Absence], *, max_count: int, finished_round_count: int
) -> list[str]:
    """Return up to `max_count` of `ranked_ids`, in their order. Absent devices displace few of the others."""
    absent_ids = sorted((device_id for device_id in ranked_ids if device_id in absences), key=absences.__getitem__)
    retry_count = sum(absences[device_id].retry_round_count <= finished_round_count for device_id in absent_ids)
    deferred_ids = dict.fromkeys(
        absent_ids[min(retry_count, int(_RETRY_FRACTION * (max_count - MIN_CONTRIBUTOR_COUNT))) :]
    )
    ordered_ids = [*(device_id for device_id in ranked_ids if device_id not in deferred_ids), *deferred_ids]
    selected_ids = set(ordered_ids[:max_count])
    return [device_id for device_id in ranked_ids if device_id in selected_ids]


def plan_round(
    budgets: Mapping[str, int],
    *,
    settings: RoundSettings,
    finished_round_count: int,
    max_update_cost: int,
    update_limits: Mapping[str, int] | None = None,
    absences: Mapping[str, Absence] | None = None,
    sampled_fraction: float = 1.0,
) -> RoundPlan | None:
    """Plan a round from the online devices' remaining training `budgets`. Return None if too few can pay any charge.

    For a fixed total charge, the noise in the mean update falls with the square root of the device count. So a round
    invites as many devices as the settings allow, and the median budget among them sets the charge. No device is
    invited to a charge above its entry in `update_limits`. `budgets` has `sampled_fraction` of the online devices.
    """
    update_limits, absences = update_limits or {}, absences or {}
    max_costs = {name: min(budget, update_limits.get(name, budget)) for name, budget in budgets.items()}
    ranked_ids = [name for name in rank_devices(budgets, MIN_UPDATE_COST) if max_costs[name] >= MIN_UPDATE_COST]
    if len(ranked_ids) < MIN_CONTRIBUTOR_COUNT:
        return None
    present_ids = [device_id for device_id in ranked_ids if device_id not in absences]
    payer_ids = present_ids if len(present_ids) >= MIN_CONTRIBUTOR_COUNT else ranked_ids
    max_cost = min(
        compute_target_cost([budgets[name] for name in payer_ids], settings, finished_round_count, sampled_fraction),
        budgets[payer_ids[MIN_CONTRIBUTOR_COUNT - 1]],
        max_update_cost,
    )
    payer_ids = [name for name in payer_ids if budgets[name] >= _MIN_BUDGET_FRACTION * max_cost]
    payer_costs = sorted((max_costs[device_id] for device_id in payer_ids), reverse=True)
    safe_count = min(len(payer_ids), settings.max_invited_count, _SAFE_INVITED_COUNT)
    min_count = safe_count - int(_OMITTED_FRACTION * (safe_count - MIN_CONTRIBUTOR_COUNT))
    affordable_cost = min(payer_costs[min_count - 1], max_update_cost)
    payer_ids = [name for name in payer_ids if update_limits.get(name, affordable_cost) >= affordable_cost]
    target_cost = compute_target_cost(
        [budgets[name] for name in payer_ids], settings, finished_round_count, sampled_fraction
    )
    cost = min(target_cost, affordable_cost)
    invited_ids = select_candidates(
        [device_id for device_id in ranked_ids if max_costs[device_id] >= cost],
        absences,
        max_count=settings.max_invited_count,
        finished_round_count=finished_round_count,
    )
    return RoundPlan(convert_cost_to_noise_multiplier(cost), invited_ids)


def count_replacements(*, planned_count: int, invited_count: int, expected_count: int, max_invited_count: int) -> int:
    """Return how many more devices to invite, if `expected_count` of the invited have uploaded or still may.

    A device that went offline may return and pay, so it still counts towards `max_invited_count`.
    """
    target_count = max(planned_count, min(_SAFE_INVITED_COUNT, max_invited_count))
    return max(0, min(target_count - expected_count, min(2 * target_count, max_invited_count) - invited_count))
