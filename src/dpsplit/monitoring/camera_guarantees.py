"""Groups cameras by the weakest guarantee under which each has ever run."""

import collections
import dataclasses
from collections.abc import Iterable
from typing import Any, NamedTuple

from dpsplit.privacy.accounting import compute_epsilon, convert_cost_to_rho
from dpsplit.privacy.guarantees import Guarantee, build_guarantee, compute_face_guarantees, compute_limits
from dpsplit.privacy.profiles import PROFILE_EPSILONS, Profile, get_profile
from dpsplit.protocol.account_messages import DeviceRecord

# These guarantees are multiples of another, by a factor that depends on the model.
_BASE_GUARANTEE_NAMES = {"plate": "frame", "whole_frame": "frame", "passing_plate": "appearance"}


class _GroupKey(NamedTuple):
    max_frame_cost: int
    max_window_cost: int
    profile: str
    fps: float


def group_cameras(records: Iterable[DeviceRecord]) -> list[dict[str, Any]]:
    """Return the groups, the worst first."""
    groups = []
    for key, members in sorted(_group_records(records).items(), reverse=True):
        group = {
            "profile": key.profile,
            "fps": key.fps,
            "frame_epsilon": compute_epsilon(rho=convert_cost_to_rho(key.max_frame_cost)),
            "appearance_epsilon": compute_epsilon(rho=convert_cost_to_rho(key.max_window_cost)),
            "cameras": [{"device_id": record.device_id} for record in members],
        }
        groups.append(group)
    return groups


def weaken_guarantees(configured: dict[str, Guarantee], records: Iterable[DeviceRecord]) -> dict[str, Guarantee]:
    """Return the guarantees of the operator's configuration, each raised to that of the worst camera."""
    weakest = dict(configured)
    for key in _group_records(records):
        limits = compute_limits(_infer_profile(key), "fixed", fps=key.fps)
        guarantees = compute_face_guarantees(limits, feature_budget=0)
        for name, cost in (("frame", key.max_frame_cost), ("appearance", key.max_window_cost)):
            guarantees[name] = build_guarantee(cost, guarantees[name].unit)
        weakest |= {name: max(weakest[name], guarantee) for name, guarantee in guarantees.items()}
    for name, base_name in _BASE_GUARANTEE_NAMES.items():
        rho = configured[name].rho * (weakest[base_name].rho / configured[base_name].rho)
        weakest[name] = Guarantee(rho, compute_epsilon(rho=rho), configured[name].unit)
    return weakest


def _infer_profile(key: _GroupKey) -> Profile:
    """Return a profile that allows at least what the cameras reported, at the highest rate."""
    profile = get_profile(key.profile if key.profile in PROFILE_EPSILONS else "strict")
    return dataclasses.replace(profile, cap=max(profile.cap, key.max_frame_cost), rate_fraction=1)


def _group_records(records: Iterable[DeviceRecord]) -> dict[_GroupKey, list[DeviceRecord]]:
    groups = collections.defaultdict(list)
    for record in records:
        if item := record.weakest_settings:
            key = _GroupKey(item.max_frame_cost, item.max_window_cost, item.profile, item.fps)
            groups[key].append(record)
    return groups
