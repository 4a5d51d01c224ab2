"""Accounts of format versions 1 and 2, whose feature budgets were in rho for a face-sized region. No I/O.

That ledger is frozen. It stays in the account, and no value of it is converted to epsilon.
"""

import bisect
import functools
import math

from msgspec.structs import asdict, replace

from dpsplit.accountant.ledger import FORMAT_VERSION, Account, fence_incarnation
from dpsplit.configuration.privacy import FleetSettings, PrivacySettings
from dpsplit.protocol.account_messages import FrozenLedger, FrozenSettings

# The most that one frame could cost, in millionths of rho: epsilon 2, 8 and 64 at delta 1e-6. In ascending order.
FROZEN_CAPS = {"strict": 88_152, "balanced": 1_052_358, "accurate": 27_005_277}
FROZEN_WINDOW_CAP_COUNT = 150  # in any 10 s
_WINDOW_S = 10
_MAX_GRANT_S = 90
# A fixed camera was also charged for its reference image. No default budget had more caps per frame.
_MAX_CHARGE_FACTOR = 5.2
# Just below the caps per frame of a default budget in release 0.1, and in 0.2 at 60 frames/s.
_MIN_DEFAULT_CAP_COUNT, _MIN_RATE_FRACTION_FACTOR = 0.49, 0.7
_REFERENCE_RATIO = 1.28
# An account does not record the frame rate that it was planned for.
_USUAL_RATES = (*(index / 2 for index in range(1, 121)), 0.1, 0.2, 0.25, 14.985, 23.976, 29.97, 59.94)


class EarlierAccount(Account, frozen=True, kw_only=True):
    settings: FrozenSettings | None = None  # type: ignore[assignment]
    weakest_settings: FrozenSettings | None = None  # type: ignore[assignment]


def freeze_account(earlier: EarlierAccount) -> Account:
    """Return the account with a closed feature budget and no open run. Training and frame limits carry over."""
    has_unreported_runs = earlier.has_unreported_runs or (
        earlier.format_version == 1 and earlier.feature_spend + earlier.training_spend > 0
    )
    frozen = FrozenLedger(
        feature_budget=earlier.feature_budget,
        feature_spend=earlier.feature_spend,
        planned_frame_count=earlier.planned_frame_count,
        settings=earlier.settings,
        weakest_settings=earlier.weakest_settings,
        has_unreported_runs=has_unreported_runs,
    )
    return replace(
        fence_incarnation(Account(**asdict(earlier)), increment=0),
        format_version=FORMAT_VERSION,
        frozen=frozen,
        feature_budget=0,
        feature_spend=0,
        board_id=None,
        settings=None,
        weakest_settings=None,
        has_unreported_runs=False,
    )


def list_default_profiles(frozen: FrozenLedger, *, rate_fraction: float) -> list[str]:
    """Return the profiles whose default budgets are of about the size of `frozen`."""
    frame_cost, remainder = divmod(frozen.feature_budget, max(frozen.planned_frame_count, 1))
    min_cap_count = min(_MIN_DEFAULT_CAP_COUNT, rate_fraction * _MIN_RATE_FRACTION_FACTOR)
    return [
        name
        for name, cap in FROZEN_CAPS.items()
        if not remainder and min_cap_count <= frame_cost / cap <= _MAX_CHARGE_FACTOR
    ]


def has_default_budget(frozen: FrozenLedger, privacy: PrivacySettings, fleet: FleetSettings) -> bool:
    """Return whether an earlier release computes exactly this total, at a usual or the camera's own frame rate."""
    frame_cost, remainder = divmod(frozen.feature_budget, max(frozen.planned_frame_count, 1))
    rates = [fleet.fps, *(item.fps for item in (frozen.settings, frozen.weakest_settings) if item)]
    # Half of a default can equal the default at twice the frame rate, so a higher rate needs as many planned frames.
    max_fps = 1.001 * fleet.fps * max(1, frozen.planned_frame_count / fleet.planned_frame_count)
    rates += [fps for fps in _USUAL_RATES if fps <= max_fps]
    return not remainder and any(
        frame_cost in (FROZEN_CAPS[name] // 2, int(FROZEN_CAPS[name] * privacy.rate_fraction))  # release 0.1
        or any(
            frame_cost == _compute_frame_cost(FROZEN_CAPS[name], fps, privacy.rate_fraction, privacy.burst_frame_count)
            for fps in rates
        )
        for name in list_default_profiles(frozen, rate_fraction=privacy.rate_fraction)
    )


@functools.lru_cache(maxsize=4096)
def _compute_frame_cost(profile_cap: int, fps: float, rate_fraction: float, burst_frame_count: int) -> int:
    """Return the default budget per frame of release 0.2: the highest rate that kept a fixed camera in its profile."""
    phase_count = next((count for count in (38, 19) if count < 20 * fps), 9)
    slot_s, ratio = max(20 / phase_count, 1.05 / fps), _REFERENCE_RATIO / phase_count
    delay_slot_count, charge_factor = math.ceil(round(10 / slot_s, 6)), (1 + _REFERENCE_RATIO) ** 2
    max_cap = math.ceil(profile_cap * charge_factor)

    def compute_rate(cap: int) -> int:
        return math.ceil((cap + 1) * fps * rate_fraction)

    def compute_cost(cap: int, duration_s: float) -> float:
        burst, rate_per_s = max(max_cap, cap * burst_frame_count), compute_rate(cap)
        total = burst + rate_per_s * duration_s if duration_s else cap
        for count in range(1, min(phase_count, math.ceil(duration_s / slot_s) + 1) + 1):
            use_s = duration_s + (phase_count - 2 * count + 3) * slot_s
            total += ratio**2 * (2 * count - 1) * (burst + rate_per_s * use_s)
            if (overlap_s := duration_s - (delay_slot_count + count - 1) * slot_s) >= 0:
                total += 2 * ratio * (burst + rate_per_s * overlap_s)
        return total / charge_factor

    def exceeds_profile(cap: int) -> bool:
        limits = ((0, profile_cap), (_WINDOW_S, FROZEN_WINDOW_CAP_COUNT * profile_cap))
        return any(compute_cost(cap, duration_s) > max_cost - 1 for duration_s, max_cost in limits)

    return math.ceil(compute_rate(bisect.bisect(range(1, max_cap), False, key=exceeds_profile)) / fps)


def is_frozen_exhausted(frozen: FrozenLedger) -> bool:
    return frozen.feature_spend >= frozen.feature_budget


def charge_frozen_ledger(frozen: FrozenLedger, *, profile_name: str, duration_s: float) -> FrozenLedger:
    """Add the most that an earlier release can have charged in `duration_s`, at any frame rate."""
    window_count = math.ceil((duration_s + _MAX_GRANT_S) / _WINDOW_S)
    charge = math.ceil(_MAX_CHARGE_FACTOR * FROZEN_WINDOW_CAP_COUNT * FROZEN_CAPS[profile_name]) * window_count
    return replace(
        frozen, feature_spend=min(frozen.feature_budget, frozen.feature_spend + charge), has_unreported_runs=True
    )
