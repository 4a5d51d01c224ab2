"""Groups cameras by the weakest guarantee under which each has ever run."""

import collections
from collections.abc import Iterable
from typing import Any, NamedTuple

from dpsplit.privacy.accounting import compute_epsilon, convert_cost_to_epsilon, convert_cost_to_rho
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, Guarantee
from dpsplit.protocol.account_messages import DeviceRecord

_DURATIONS_S = {"frame": 0, "appearance": APPEARANCE_DURATION_S, "minute": 60, "ten_minutes": 600}


class _GroupKey(NamedTuple):
    max_frame_cost: int
    max_window_cost: int
    profile: str
    fps: float


def group_cameras(records: Iterable[DeviceRecord]) -> list[dict[str, Any]]:
    """Return the groups, the worst first."""
    return [
        {
            "profile": key.profile,
            "fps": key.fps,
            "frame_epsilon": convert_cost_to_epsilon(key.max_frame_cost),
            "appearance_epsilon": convert_cost_to_epsilon(key.max_window_cost),
            "cameras": list(map(_describe_camera, members)),
        }
        for key, members in sorted(_group_records(records).items(), reverse=True)
    ]


def _describe_camera(record: DeviceRecord) -> dict[str, Any]:
    """`mask_count` is that of the latest run, and `min_mask_count` the fewest of any run. None means unknown."""
    weakest = record.weakest_settings
    is_history_known = weakest and not (record.has_unreported_runs and weakest.mask_count)
    return {
        "device_id": record.device_id,
        "mask_count": record.settings.mask_count if record.settings else None,
        "min_mask_count": weakest.mask_count if weakest and is_history_known else None,
    }


def describe_masks(camera: dict[str, Any]) -> str:
    count = camera["mask_count"]
    if not count:
        return "masks unknown" if count is None else "no masks"
    text = "1 mask" if count == 1 else f"{count} masks"
    if camera["min_mask_count"] is None:
        return f"{text}, earlier unknown"
    return text if camera["min_mask_count"] >= count else f"{text}, earlier {camera['min_mask_count']}"


def count_masked_cameras(groups: Iterable[dict[str, Any]]) -> dict[str, int]:
    counts = [camera["mask_count"] for group in groups for camera in group["cameras"]]
    return {"masked": sum(map(bool, counts)), "unmasked": counts.count(0), "unknown": counts.count(None)}


def weaken_guarantees(configured: dict[str, Guarantee], records: Iterable[DeviceRecord]) -> dict[str, Guarantee]:
    """Return the guarantees of the operator's configuration, each raised to that of the worst camera.

    A camera's burst holds at least one cap, so its two reported costs bound its rate, and with it any longer time.
    """
    weakest = dict(configured)
    for key in _group_records(records):
        max_rate_per_s = max(0, key.max_window_cost - key.max_frame_cost) / APPEARANCE_DURATION_S
        for name, duration_s in _DURATIONS_S.items():
            epsilon = convert_cost_to_epsilon(key.max_frame_cost + max_rate_per_s * duration_s)
            weakest[name] = max(weakest[name], weakest[name]._replace(epsilon=epsilon))
    return weakest


def describe_frozen_ledgers(records: Iterable[DeviceRecord]) -> list[dict[str, Any]]:
    """Return what each camera spent under the mechanism of releases 0.1 and 0.2, the largest spend first."""
    rows: list[dict[str, Any]] = []
    for record in records:
        if (frozen := record.frozen) and frozen.feature_spend:
            rho, settings = convert_cost_to_rho(frozen.feature_spend), frozen.weakest_settings
            rows.append(
                {
                    "device_id": record.device_id,
                    "rho_spent": rho,
                    "rho_budget": convert_cost_to_rho(frozen.feature_budget),
                    "profile": settings.profile if settings and not frozen.has_unreported_runs else None,
                }
            )
    rows.sort(key=lambda row: -row["rho_spent"])
    return rows


def describe_rho(cost: int) -> dict[str, float]:
    return {"rho": convert_cost_to_rho(cost), "epsilon": compute_epsilon(rho=convert_cost_to_rho(cost))}


def _group_records(records: Iterable[DeviceRecord]) -> dict[_GroupKey, list[DeviceRecord]]:
    groups = collections.defaultdict(list)
    for record in records:
        if item := record.weakest_settings:
            groups[_GroupKey(item.max_frame_cost, item.max_window_cost, item.profile, item.fps)].append(record)
    return groups
