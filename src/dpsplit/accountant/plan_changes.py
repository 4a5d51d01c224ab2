"""The new plans of `dpsplit budget open` and `dpsplit budget raise`, each derived from the device's own. No I/O."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from dpsplit.accountant import ledger
from dpsplit.accountant.budget_options import BudgetOptions, compute_planned_budget, convert_to_cost, get_cached_profile
from dpsplit.accountant.ledger import Account, BudgetPlan, Usage
from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.privacy import DAYS_PER_YEAR
from dpsplit.migrations.frozen_ledger import FROZEN_CAPS, has_default_budget, is_frozen_exhausted, list_default_profiles
from dpsplit.privacy.accounting import COST_PER_EPSILON, COST_PER_RHO
from dpsplit.privacy.profiles import DEFAULT_TRAINING_BUDGET


class PlanChanges(NamedTuple):
    plans: dict[str, BudgetPlan]  # of the devices that change
    skipped_ids: dict[str, list[str]]  # by the reason why `--all` leaves a budget as it is


def plan_openings(
    configuration: Configuration,
    accounts: Mapping[str, Account],
    selection: Mapping[str, BudgetOptions],
    *,
    is_named: bool,
) -> PlanChanges:
    """Give each closed account a budget for the rest of its planned lifetime. Its training budget stays."""
    changes = PlanChanges({}, {})
    for device_id, options in selection.items():
        account = accounts[device_id]
        if not (account.is_closed and account.frozen):
            continue
        if account.is_revoked:
            raise InvalidInputError(f"device {device_id} is revoked, so its budget stays closed")
        own_usage = infer_usage(configuration, account)
        usage, frame_count = _apply_options(configuration, account, own_usage, options)
        remaining_frame_count = frame_count - account.captured_frame_count
        reason = None
        if is_frozen_exhausted(account.frozen):
            reason = "its earlier budget is exhausted"
        elif own_usage.is_custom:
            reason = "an operator chose its earlier budget"
        elif remaining_frame_count <= 0:
            reason = "its planned lifetime has ended"
        if reason and not is_named:
            changes.skipped_ids.setdefault(reason, []).append(device_id)
            continue
        if remaining_frame_count <= 0 and options.feature_epsilon is None:
            raise InvalidInputError(
                f"the planned lifetime of device {device_id} has ended; give a longer --lifetime-years"
            )
        budget = compute_planned_budget(configuration.privacy, usage, max(0, remaining_frame_count))
        if usage.is_custom:  # as many frames at the cap as its earlier budget had
            cap = get_cached_profile(configuration.privacy, usage.profile).cap
            budget = min(budget, account.frozen.feature_budget * cap // FROZEN_CAPS[own_usage.profile])
        plan = _build_plan(account, options, usage, frame_count, budget)
        changes.plans[device_id] = replace(plan, training_budget=account.training_budget)
    return changes


def plan_raises(
    configuration: Configuration,
    accounts: Mapping[str, Account],
    selection: Mapping[str, BudgetOptions],
    *,
    is_named: bool,
) -> PlanChanges:
    """Return the totals that the options name. A longer lifetime keeps the device's own budget per frame."""
    changes = PlanChanges({}, {})
    for device_id, options in selection.items():
        account = accounts[device_id]
        if options.lifetime_years is None and (options.fps or options.hours_per_day):
            raise InvalidInputError("fps and hours_per_day raise a budget only together with lifetime_years")
        raises_features = options.lifetime_years is not None or options.feature_epsilon is not None
        if (raises_features or options.profile) and account.is_closed and is_named:
            raise InvalidInputError(
                f"the budget of device {device_id} is closed; run `dpsplit budget open {device_id}`"
            )
        if not is_named and (reason := _find_skip_reason(account, options, raises_features=raises_features)):
            changes.skipped_ids.setdefault(reason, []).append(device_id)
            continue
        usage, frame_count, budget = account.usage, account.planned_frame_count, account.feature_budget
        if raises_features or options.profile:
            usage, frame_count = _apply_options(configuration, account, infer_usage(configuration, account), options)
            budget_frame_count = max(0, frame_count - account.closed_frame_count)
            if options.changes_usage and options.lifetime_years is not None:
                budget = compute_planned_budget(configuration.privacy, usage, budget_frame_count)
            elif (own_frame_count := account.planned_frame_count - account.closed_frame_count) > 0:
                budget = budget * budget_frame_count // own_frame_count
        plan = _build_plan(account, options, usage, frame_count, budget)
        if ledger.raise_budget(account, plan) != account:
            changes.plans[device_id] = plan
    return changes


def infer_usage(configuration: Configuration, account: Account) -> Usage:
    """Return the account's usage. An earlier release stored only totals, from which this takes the lower estimate."""
    if account.usage:
        return account.usage
    privacy, fleet, frozen = configuration.privacy, configuration.fleet, account.frozen
    settings = frozen.settings if frozen else None
    profile_name = settings.profile if settings and settings.profile in FROZEN_CAPS else privacy.profile
    default_names = list_default_profiles(frozen, rate_fraction=privacy.rate_fraction) if frozen else [profile_name]
    if default_names and profile_name not in default_names:
        profile_name = default_names[0]
    fps = settings.fps if settings else None
    frames_per_day = min(
        max(account.planned_frame_count, 1) / (DAYS_PER_YEAR * fleet.lifetime_years),
        (fps or fleet.fps) * 3600 * fleet.hours_per_day,
    )
    is_custom = frozen is not None and not has_default_budget(frozen, privacy, fleet)
    return Usage(profile_name, fps, frames_per_day, is_custom=is_custom)


def _find_skip_reason(account: Account, options: BudgetOptions, *, raises_features: bool) -> str | None:
    if options.training_rho is not None and account.training_budget < DEFAULT_TRAINING_BUDGET:
        return "an operator limited its training budget"
    if account.is_closed:
        return "its budget is closed until `dpsplit budget open`" if raises_features else None
    if account.usage and account.usage.is_custom:
        return "an operator chose its feature budget"
    return None if account.unreserved_budget else "its feature budget is exhausted"


def _apply_options(
    configuration: Configuration, account: Account, usage: Usage, options: BudgetOptions
) -> tuple[Usage, int]:
    """Return `usage` with the values that `options` names, and the planned frames of the whole lifetime."""
    if options.fps or options.hours_per_day:
        own_fps = usage.fps or configuration.fleet.fps
        fps, hours_per_day = options.fps or own_fps, options.hours_per_day or usage.frames_per_day / (3600 * own_fps)
        usage = replace(usage, fps=fps, frames_per_day=fps * 3600 * hours_per_day)
    usage = replace(
        usage,
        profile=options.profile or usage.profile,
        is_custom=usage.is_custom or options.feature_epsilon is not None,
    )
    if options.lifetime_years is None:
        return usage, account.planned_frame_count
    return usage, round(usage.frames_per_day * DAYS_PER_YEAR * options.lifetime_years)


def _build_plan(
    account: Account, options: BudgetOptions, usage: Usage | None, frame_count: int, feature_budget: int
) -> BudgetPlan:
    return BudgetPlan(
        feature_budget=convert_to_cost(options.feature_epsilon, COST_PER_EPSILON, feature_budget),
        training_budget=convert_to_cost(options.training_rho, COST_PER_RHO, account.training_budget),
        planned_frame_count=frame_count,
        usage=usage,
    )
