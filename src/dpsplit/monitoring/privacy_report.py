"""The report for a data protection officer: the guarantee, its limits, the spend and the operators' actions."""

from typing import Any

import msgspec

from dpsplit.accountant.client import OperatorClient
from dpsplit.accountant.summary import build_device_record, summarize_fleet
from dpsplit.common.errors import UnavailableError
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.guarantees import compute_camera_guarantees, list_uniform_views
from dpsplit.detector.model import Model, parse_model
from dpsplit.monitoring.camera_guarantees import group_cameras, weaken_guarantees
from dpsplit.privacy.accounting import DEFAULT_DELTA, compute_epsilon, convert_cost_to_rho
from dpsplit.protocol.control_room_messages import LIST_FEED_ACTIONS
from dpsplit.protocol.messages import Empty
from dpsplit.transport.feed_client import call_feed_service
from dpsplit.transport.registry_client import RegistryClient

LIMITS = (
    "Only the figure for one face in one frame is a strong mathematical guarantee. The figures for a plate, for longer "
    "appearances and for a whole frame are too large to be one; there, the evidence is the measured failure of the "
    "attacks in `dpsplit audit`. The profile `accurate` does not protect an appearance.",
    "A server that ships weights of its own choice can recognise a known face in 10 s at a camera that drives, if it "
    "knows every other pixel. With the packaged weights, it can partly recognise a face that stays for minutes, on "
    "both camera types.",
    "A face larger than its camera's protected region is less protected than stated.",
    "On a fixed camera, still content such as a parked car's plate affects releases for up to 34 s after it arrives "
    "and after it leaves. In between it affects them only where shake, passers-by or shadows change its pixels. "
    "Under shake, a small or faint plate can become partly readable within an hour.",
    "On a moving camera, still content stops affecting releases while the vehicle stands. A plate that it follows "
    "while driving is covered only by the figures for 1 and 10 minutes.",
    "On a camera whose processor is overloaded, timing can depend on the picture, and that is not charged. The timing "
    "audit found no leak, at a detection limit of 0.09 bit/s. That is a measurement, and no bound.",
    "Each camera enforces its own settings, and reports them when it starts. This report relies on those reports.",
    "The plate and whole-frame figures hold for the named model version and a typical region. The others hold for any "
    "model and region.",
    "The lifetime figures use the largest budget of any camera, and trust the accountants and the store. Cameras that "
    "see the same person each spend their own budget.",
    "The training figure holds if the party that runs the aggregation helper does not collude with the operator. The "
    "data on which a base model was trained has no privacy guarantee.",
    "Spend counts all budget that was granted, used or not. Write access to a server's disk can bypass the log.",
)
_FIELD_LABELS = {"source_version": "weights of version"}


async def build_privacy_report(client: OperatorClient, region_size: int | None) -> tuple[dict[str, Any], Model]:
    """Return the report and the latest model. Revoked cameras count: what they released stays released."""
    configuration, registry = client.runtime.configuration, RegistryClient(client.runtime)
    accounts = (await client.read_accounts()).values()
    records = [build_device_record(account, configuration) for account in accounts]
    versions = await registry.list_versions()
    latest_version = await registry.get_version()
    model = parse_model(await registry.get_content(latest_version))
    configured_guarantees = compute_camera_guarantees(
        load_graphs(configuration.model.graph_directory),
        model,
        configuration.privacy.build_profile(),
        list_uniform_views(fps=configuration.fleet.fps, region_size=region_size),
        feature_budget=max((account.feature_budget for account in accounts), default=0),
        training_budget=max((account.training_budget for account in accounts), default=0),
    )
    max_spent_rhos = {
        "features": convert_cost_to_rho(max((account.feature_spend for account in accounts), default=0)),
        "training": convert_cost_to_rho(max((account.training_spend for account in accounts), default=0)),
    }
    contributor_counts = [version.contributor_count for version, _ in versions if version.origin == "round"]
    actions, warnings, groups = await client.read_actions(), [], group_cameras(records)
    if unreported_ids := [record.device_id for record in records if record.has_unreported_runs]:
        warnings.append(
            f"Cameras that may have run with unrecorded settings: {len(unreported_ids):,}. Release 0.1 recorded none, "
            "and a restore loses those since its backup. The figures cover such runs only if they used the "
            "operator's profile."
        )
    try:
        if configuration.feed_services:
            actions += await call_feed_service(client.runtime, LIST_FEED_ACTIONS, Empty())
    except UnavailableError:
        warnings.append("The feed service did not answer, so the log lacks sign-ins and changes to lines and alerts.")
    report = {
        "created_at_s": client.runtime.get_wall_time_s(),
        "profile": groups[0]["profile"] if groups else configuration.privacy.profile,
        "configured_profile": configuration.privacy.profile,
        "fps": configuration.fleet.fps,
        "model_version": latest_version.version,
        "delta": DEFAULT_DELTA,
        "warnings": warnings,
        "guarantees": {
            name: item._asdict() for name, item in weaken_guarantees(configured_guarantees, records).items()
        },
        "camera_groups": groups,
        "unreported_cameras": unreported_ids,
        "limits": LIMITS,
        "retention_days": max((item.retention_days for item in configuration.feed_services), default=None),
        "has_broker": configuration.feed is not None,
        "fleet": msgspec.to_builtins(summarize_fleet(accounts)),
        "max_spend": {kind: {"rho": rho, "epsilon": compute_epsilon(rho=rho)} for kind, rho in max_spent_rhos.items()},
        "trained_version_count": len(contributor_counts),
        "min_contributor_count": min(contributor_counts, default=None),
        "actions": msgspec.to_builtins(sorted(actions, key=lambda action: action.time_s)),
    }
    return report, model


def describe_change(fields: dict[str, Any]) -> str:
    """Return one subject's changed fields as text. Budgets are in rho, and key digests and coordinates are left out."""
    return ", ".join(
        f"{name.removesuffix('_budget')} rho {convert_cost_to_rho(value):,.15g}"
        if name.endswith("_budget")
        else f"{_FIELD_LABELS.get(name) or name.replace('_', ' ')} {value}"
        for name, value in fields.items()
        if not name.endswith(("digest", "layout")) and (value or name.endswith("_budget"))
    )
