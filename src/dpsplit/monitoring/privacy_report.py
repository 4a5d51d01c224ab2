"""The report for a data protection officer: what is claimed, its limits, the spend and the operators' actions."""

import collections
from collections.abc import Sequence
from typing import Any

import msgspec

from dpsplit.accountant.summary import build_device_record, has_device_run, summarize_fleet
from dpsplit.administration.operator_client import OperatorClient
from dpsplit.counts.feed.camera_setups import list_actions
from dpsplit.detector.model import Model, load_packaged_model, parse_model
from dpsplit.monitoring import audit_records, camera_guarantees
from dpsplit.privacy.accounting import DEFAULT_DELTA, convert_cost_to_epsilon, convert_cost_to_rho
from dpsplit.privacy.guarantees import compute_guarantees, compute_limits
from dpsplit.protocol.account_messages import BudgetTotals, FleetSummary
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.transport.rpc_client import retry_unavailable

CLAIMS = {
    "proved": (
        "Each release has the stated epsilon for everything that its camera has seen, whatever the servers do and "
        "whatever the model is.",
        "Epsilons add, so the bound is weak over the seconds for which a person is in view. These figures limit how "
        "much information leaves a camera. They do not by themselves hide a face.",
    ),
    "enforced": (
        "A release holds only noised classes, boxes and coarse states: a range of the number of objects, and whether "
        "the camera is covered or was moved. It holds no picture.",
        "A camera computes releases only with its packaged model, a model installed on the camera itself, or one that "
        "the approval key has signed.",
        "Every release is charged to its camera's lifetime budget before it leaves. With no budget, none does.",
    ),
    "measured": (
        "Another face or plate moves a box by a fraction of a pixel. What attackers can read from that is measured, "
        "and not proved.",
        "The rates are how often an attacker identified a face, or one character of a plate. A long stay is 5 minutes "
        "for a face, and an hour for a plate. A failed attack proves no bound.",
        "This report runs no attack. It shows an audit only for exactly the weights and the profile on which that was "
        "run. The rates say nothing about any other version, earlier or later, that a camera runs.",
    ),
    "not_protected": (
        "An object's class, position, size and path. Tracks are personal data: someone who knows a person's route can "
        "follow them.",
        "Which cameras are online, and which take part in training.",
        "Whoever holds the approval key, or gets a backdoor past its checks, is limited only by the proved bound.",
        "Whoever controls a camera's software sees its frames.",
    ),
}
CLAIM_TITLES = {kind: kind.replace("_", " ").capitalize() for kind in CLAIMS}
LIMITS = (
    "The approval key must be on no server: a server that holds it can make cameras run a model of its choice. This "
    "report looks for that key only in the deployment's directory on the machine that creates the report.",
    "Each camera enforces its own settings, and reports them when it starts. This report relies on those reports.",
    "The lifetime figures use the largest budget of any camera, and trust the accountants and the store. Cameras that "
    "see the same person each spend their own budget.",
    "The training figure holds if the party that runs the aggregation helper does not collude with the operator. The "
    "data on which a base model was trained has no privacy guarantee.",
    "Spend counts all budget that was granted, used or not. Write access to a server's disk can bypass the log.",
)
UNAUDITED_NOTE = (
    "Not measured. Run `dpsplit audit --json` with this model, network and profile, and pass its output to --audit."
)
FROZEN_NOTE = (
    "Releases 0.1 and 0.2 sent noised features, and bounded one face-sized region of the picture in the unit rho. That "
    "spend is frozen. It is never converted to epsilon, and the figures above do not cover it."
)
_ACTION_LABELS = {
    "create_api_token": "Issue an API token",
    "revoke_api_token": "Revoke an API token",
    "enroll": "Enrol",
    "sign_in": "Issue a sign-in link",
    "raise_budget": "Raise budgets",
}
_FIELD_FORMATS = {
    "feature_budget": "earlier feature budget of rho {:,.15g}",
    "training_budget": "training budget of rho {:,.15g}",
    "feature_epsilon": "feature budget of epsilon {}",
    "planned_frame_count": "planned for {:,} frames",
    "charged_duration_s": "charged for {:,} s",
    "source_version": "with the weights of version {}",
    "first_version": "versions continue at {}",
    "further_devices": "and {:,} further cameras",
    "public_keys": "new public keys",
    "lines": "lines: {}",
    "zones": "zones: {}",
    "rollback": "rolled back, because {}",
}
_OMITTED_FIELD_SUFFIXES = ("digest", "sha256", "layout", "_at_s")


async def build_privacy_report(
    client: OperatorClient, own_audits: Sequence[audit_records.AuditRecord] = ()
) -> tuple[dict[str, Any], Model]:
    """Return the report and the latest model. Revoked cameras count: what they released stays released."""
    configuration, registry = client.runtime.configuration, RegistryClient(client.runtime)
    accounts = list((await client.read_accounts()).values())
    records = [build_device_record(account, configuration) for account in accounts]
    versions = await registry.list_versions()
    model = load_packaged_model()  # which cameras run while no version serves
    if serving_version := (await registry.get_serving_version()).version:
        model = parse_model(await registry.get_content(await registry.get_version(serving_version)))
    configured_guarantees = compute_guarantees(
        compute_limits(configuration.privacy.build_profile(), fps=configuration.fleet.fps),
        feature_budget=max((account.feature_budget for account in accounts), default=0),
        training_budget=max((account.training_budget for account in accounts), default=0),
    )
    contributor_counts = [version.contributor_count for version, _ in versions if version.origin == "round"]
    actions = await client.read_actions() + await retry_unavailable(lambda: list_actions(client.store))
    warnings, groups = [], camera_guarantees.group_cameras(records)
    if unreported_ids := [record.device_id for record in records if record.has_unreported_runs]:
        warnings.append(
            f"Cameras that may have run with unrecorded settings: {len(unreported_ids):,}. A restore loses those since "
            "its backup. The figures cover such runs only if they used the operator's profile."
        )
    guarantees = camera_guarantees.weaken_guarantees(configured_guarantees, records)
    states = collections.Counter(
        "never_ran" if record.state != "revoked" and not has_device_run(account) else record.state
        for record, account in zip(records, accounts, strict=True)
    )
    summary = summarize_fleet(accounts)
    profiles = [group["profile"] for group in groups] or [configuration.privacy.profile]
    report = {
        "created_at_s": client.runtime.get_wall_time_s(),
        "profile": groups[0]["profile"] if groups else configuration.privacy.profile,
        "configured_profile": configuration.privacy.profile,
        "fps": configuration.fleet.fps,
        "model_version": serving_version,
        "delta": DEFAULT_DELTA,
        "warnings": warnings,
        "claims": CLAIMS,
        "guarantees": {name: item._asdict() for name, item in guarantees.items()},
        "camera_counts": {name: states[name] for name in ("active", "exhausted", "closed", "revoked", "never_ran")},
        "audits": audit_records.match_records(model, profiles, own_audits),
        "camera_groups": groups,
        "mask_counts": camera_guarantees.count_masked_cameras(groups),
        "cameras_without_settings": [record.device_id for record in records if not record.weakest_settings],
        "unreported_cameras": unreported_ids,
        "limits": LIMITS,
        "retention_days": max((item.retention_days for item in configuration.feed_services), default=None),
        "hourly_retention_days": max(
            (max(item.retention_days, item.hourly_retention_days) for item in configuration.feed_services), default=None
        ),
        "has_broker": configuration.feed is not None,
        "fleet": msgspec.to_builtins(summary),
        "max_spend": _describe_spend(summary),
        "frozen_ledgers": camera_guarantees.describe_frozen_ledgers(records),
        "trained_version_count": len(contributor_counts),
        "min_contributor_count": min(contributor_counts, default=None),
        "actions": msgspec.to_builtins(sorted(actions, key=lambda action: action.time_s)),
    }
    return report, model


def _describe_spend(summary: FleetSummary) -> dict[str, dict[str, float]]:
    """Return the largest spend of each kind, and the shares of their budgets that the cameras have spent."""

    def describe_shares(totals: BudgetTotals) -> dict[str, float]:
        return {"median_fraction": totals.median_spent_fraction, "max_fraction": totals.max_spent_fraction}

    features, training = summary.features, summary.training
    return {
        "features": {"epsilon": convert_cost_to_epsilon(features.max_spend), **describe_shares(features)},
        "training": camera_guarantees.describe_rho(training.max_spend) | describe_shares(training),
    }


def describe_camera_counts(counts: dict[str, int]) -> str:
    labels = {"exhausted": "with no budget left", "closed": "with no budget opened", "never_ran": "that never ran"}
    return ", ".join(
        f"{count:,} {labels.get(name, name)}" for name, count in counts.items() if count or name == "active"
    )


def describe_mask_counts(counts: dict[str, int]) -> str:
    return (
        "A mask hides a part of the picture from the detector. Cameras by their latest run: "
        f"{counts['masked']:,} with masks, {counts['unmasked']:,} without, {counts['unknown']:,} unknown."
    )


def describe_audit(audit: dict[str, Any]) -> str:
    return f"The {audit['network']} network (SHA-256 {audit['network_digest'][:16]}), profile {audit['profile']}"


def describe_action(name: str) -> str:
    return _ACTION_LABELS.get(name) or name.replace("_", " ").capitalize()


def describe_change(fields: dict[str, Any]) -> str:
    """Return one subject's changed fields in words. Digests and coordinates are left out."""
    descriptions = []
    for name, value in fields.items():
        label = name.removeprefix("is_").replace("_", " ")
        if name.endswith(_OMITTED_FIELD_SUFFIXES) or not (value or name.endswith("_budget")):
            continue
        if value is True:
            descriptions.append(label)
        elif name in _FIELD_FORMATS:
            descriptions.append(
                _FIELD_FORMATS[name].format(convert_cost_to_rho(value) if name.endswith("_budget") else value)
            )
        else:
            descriptions.append(
                f"{label} {value:,}" if isinstance(value, int) else f"{label} {value.replace('_', ' ')}"
            )
    return ", ".join(descriptions)
