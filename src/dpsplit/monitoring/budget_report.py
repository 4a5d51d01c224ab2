"""What a budget plan guarantees, and the bandwidth that it needs."""

from typing import Any

from dpsplit.accountant.budget_options import BudgetOptions
from dpsplit.configuration.deployment import Configuration
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.guarantees import compute_camera_guarantees, list_uniform_views
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.model_delta import estimate_delta_size
from dpsplit.privacy.accounting import COST_PER_EPSILON, DEFAULT_DELTA, convert_cost_to_rho
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.protocol import datagrams

_DAYS_PER_MONTH = 365 / 12
_IPV4_AND_UDP_HEADER_BYTES = 28


def describe_plan(configuration: Configuration, options: BudgetOptions, region_size: int | None) -> dict[str, Any]:
    """Return the budgets, guarantees and traffic of one device. Traffic counts every frame at its largest size."""
    fleet = options.build_fleet_settings(configuration.fleet)
    plan = options.build_plan(configuration.privacy, configuration.fleet)
    profile_name = options.profile or configuration.privacy.profile
    model = load_initial_model(configuration.model.path, profile_name)
    profile = options.build_profile(configuration.privacy)
    guarantees = compute_camera_guarantees(
        load_graphs(configuration.model.graph_directory),
        model,
        profile,
        list_uniform_views(fps=fleet.fps, region_size=region_size),
        feature_budget=plan.feature_budget,
        training_budget=plan.training_budget,
    )
    monthly_duration_s = 3600 * fleet.hours_per_day * _DAYS_PER_MONTH
    frame_count = monthly_duration_s * fleet.fps
    version_count = 0 if configuration.rounds_disabled_reason else monthly_duration_s / configuration.rounds.interval_s
    payload_size = max(
        network.payload.get_payload_size(compute_limits(profile, camera_type, fps=fleet.fps).cap)
        for camera_type, network in model.spec.networks.items()
    )
    reply_size = max(network.reply.size_bytes for network in model.spec.networks.values())
    overhead_bytes = _IPV4_AND_UDP_HEADER_BYTES + datagrams.ENVELOPE_STRUCT.size + datagrams.TAG_BYTES
    return {
        "profile": profile_name,
        **fleet.model_dump(),
        "planned_frame_count": plan.planned_frame_count,
        "feature_epsilon": plan.feature_budget / COST_PER_EPSILON,
        "feature_hours": plan.feature_budget / (profile.cap * fleet.fps * 3600),
        "training_rho": convert_cost_to_rho(plan.training_budget),
        "delta": DEFAULT_DELTA,
        "guarantees": {name: guarantee._asdict() for name, guarantee in guarantees.items()},
        "monthly_bytes": {
            "releases": round(frame_count * (overhead_bytes + datagrams.REQUEST_STRUCT.size + payload_size)),
            "replies": round(frame_count * (overhead_bytes + datagrams.REPLY_STRUCT.size + reply_size)),
            "models": round(version_count * estimate_delta_size(model)),
        },
    }
