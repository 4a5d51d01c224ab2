"""What a budget plan guarantees, and the bandwidth that it needs."""

from typing import Any

from dpsplit.accountant.budget_options import BudgetOptions
from dpsplit.configuration.deployment import Configuration
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.model_delta import estimate_delta_size
from dpsplit.detector.replies import MAX_REPLY_SIZE_BYTES
from dpsplit.privacy.accounting import COST_PER_EPSILON, DEFAULT_DELTA, convert_cost_to_rho
from dpsplit.privacy.guarantees import compute_guarantees, compute_hourly_spend, compute_limits
from dpsplit.protocol import datagrams

_DAYS_PER_MONTH = 365 / 12
_IPV4_AND_UDP_HEADER_BYTES = 28


def describe_plan(configuration: Configuration, options: BudgetOptions) -> dict[str, Any]:
    """Return the budgets, guarantees and traffic of one device. Traffic counts every frame at its largest size."""
    fleet = options.build_fleet_settings(configuration.fleet)
    plan = options.build_plan(configuration.privacy, configuration.fleet)
    profile_name = options.profile or configuration.privacy.profile
    model = load_initial_model(configuration.model.path)
    profile = options.build_profile(configuration.privacy)
    limits = compute_limits(profile, fps=fleet.fps)
    guarantees = compute_guarantees(limits, feature_budget=plan.feature_budget, training_budget=plan.training_budget)
    monthly_duration_s = 3600 * fleet.hours_per_day * _DAYS_PER_MONTH
    frame_count = monthly_duration_s * fleet.fps
    version_count = 0 if configuration.rounds_disabled_reason else monthly_duration_s / configuration.rounds.interval_s
    payload_size = max(model.spec.layout.get_level(cost).payload_size_bytes for cost in limits.levels)
    overhead_bytes = _IPV4_AND_UDP_HEADER_BYTES + datagrams.ENVELOPE_STRUCT.size + datagrams.TAG_BYTES
    return {
        "profile": profile_name,
        **fleet.model_dump(),
        "planned_frame_count": plan.planned_frame_count,
        "feature_epsilon": plan.feature_budget / COST_PER_EPSILON,
        "feature_hours": plan.feature_budget / compute_hourly_spend(cap=profile.cap, fps=fleet.fps),
        "training_rho": convert_cost_to_rho(plan.training_budget),
        "delta": DEFAULT_DELTA,
        "guarantees": {name: guarantee._asdict() for name, guarantee in guarantees.items()},
        "monthly_bytes": {
            "releases": round(frame_count * (overhead_bytes + datagrams.REQUEST_STRUCT.size + payload_size)),
            "replies": round(frame_count * (overhead_bytes + datagrams.REPLY_STRUCT.size + MAX_REPLY_SIZE_BYTES)),
            "models": round(version_count * estimate_delta_size(model)),
        },
    }
