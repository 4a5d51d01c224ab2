"""What `dpsplit budget open` and `dpsplit budget raise` will change, by groups of devices with equal guarantees."""

from collections.abc import Iterator, Mapping, Sequence

from dpsplit.accountant import ledger
from dpsplit.accountant.budget_options import get_cached_profile
from dpsplit.accountant.ledger import Account, BudgetPlan
from dpsplit.accountant.plan_changes import infer_usage
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.privacy import DAYS_PER_YEAR
from dpsplit.migrations.frozen_ledger import FROZEN_CAPS, FROZEN_WINDOW_CAP_COUNT
from dpsplit.privacy.accounting import COST_PER_EPSILON, compute_epsilon, convert_cost_to_rho, format_epsilon
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_hourly_spend, compute_max_feature_spend

_MAX_NAMED_DEVICE_COUNT = 5


def describe_openings(
    configuration: Configuration, accounts: Mapping[str, Account], plans: Mapping[str, BudgetPlan]
) -> Iterator[str]:
    """Yield a table for each group. Its lifetime row has the group's largest budgets."""
    groups: dict[tuple[int, int, str, float, bool], list[str]] = {}
    for device_id, plan in plans.items():
        account = accounts[device_id]
        assert account.frozen and plan.usage
        cap = FROZEN_CAPS[infer_usage(configuration, account).profile]
        weakest, latest = account.frozen.weakest_settings, account.frozen.settings
        costs = (weakest.max_frame_cost, weakest.max_window_cost) if weakest else (cap, FROZEN_WINDOW_CAP_COUNT * cap)
        # A device obeys its own configuration, whatever its budget was sized for.
        profile_name = latest.profile if latest and latest.profile in FROZEN_CAPS else plan.usage.profile
        fps = latest.fps if latest else plan.usage.fps or configuration.fleet.fps
        groups.setdefault((*costs, profile_name, fps, plan.usage.is_custom), []).append(device_id)
    for (frame_cost, window_cost, profile_name, fps, _), device_ids in sorted(groups.items(), reverse=True):
        profile = get_cached_profile(configuration.privacy, profile_name)
        old_budget = max(frozen.feature_budget for name in device_ids if (frozen := accounts[name].frozen))
        budget = max(plans[name].feature_budget for name in device_ids)
        new_window_cost = compute_max_feature_spend(profile, max_fps=fps, duration_s=APPEARANCE_DURATION_S)
        hours = f" ({budget / compute_hourly_spend(cap=profile.cap, fps=fps):,.1f} hours at the cap)"
        yield f"{describe_devices(device_ids)}: profile {profile_name}, {fps:g} frames/s"
        for label, before, after in (
            ("Epsilon for", "Before", "After"),
            ("a face in one frame", _format_frozen_cost(frame_cost), _format_cost(profile.cap)),
            ("a face in 10 s", _format_frozen_cost(window_cost), _format_cost(new_window_cost)),
            ("all of one frame", "no useful bound", _format_cost(profile.cap)),
            ("a face in the lifetime", _format_frozen_cost(old_budget), _format_cost(budget) + hours),
        ):
            yield f"  {label:<24}{before:<20}{after}"


def describe_raises(
    configuration: Configuration, accounts: Mapping[str, Account], plans: Mapping[str, BudgetPlan]
) -> Iterator[str]:
    """Yield one line for each group of devices with one usage and lifetime. It has the group's largest budget."""
    groups: dict[str, list[tuple[Account, Account]]] = {}
    for device_id, plan in plans.items():
        pair = old, new = accounts[device_id], ledger.raise_budget(accounts[device_id], plan)
        usages = [infer_usage(configuration, account) for account in pair]
        old_years, new_years = (
            f"{account.planned_frame_count / usage.frames_per_day / DAYS_PER_YEAR:.3g}"
            for account, usage in zip(pair, usages, strict=True)
        )
        profiles = " -> ".join(dict.fromkeys(usage.profile for usage in usages))
        text = f"profile {profiles}, {usages[1].frames_per_day:,.0f} frames a day"
        text += f", {old_years} -> {new_years} years"
        if new.training_budget > old.training_budget:
            old_rho, new_rho = (convert_cost_to_rho(account.training_budget) for account in pair)
            text += f", training rho {old_rho:g} -> {new_rho:g}"
        if new.feature_budget > old.feature_budget:
            factor = f"times {new.feature_budget / old.feature_budget:.3g}" if old.feature_budget else "from 0"
            text += f", feature epsilon {factor}"
        groups.setdefault(text, []).append(pair)
    for text, pairs in groups.items():
        old, new = max(pairs, key=lambda pair: pair[1].feature_budget)
        totals = f" ({_format_cost(old.feature_budget)} -> {_format_cost(new.feature_budget)})"
        device_ids = [account.device_id for account, _ in pairs]
        yield f"{describe_devices(device_ids)}: {text}{totals if new.feature_budget > old.feature_budget else ''}"


def describe_devices(device_ids: Sequence[str]) -> str:
    omitted_count = len(device_ids) - _MAX_NAMED_DEVICE_COUNT
    return ", ".join(device_ids[:_MAX_NAMED_DEVICE_COUNT]) + (
        f" and {omitted_count:,} more" if omitted_count > 0 else ""
    )


def _format_cost(cost: int) -> str:
    return format_epsilon(cost / COST_PER_EPSILON)


def _format_frozen_cost(cost: int) -> str:
    return format_epsilon(compute_epsilon(rho=convert_cost_to_rho(cost)))
