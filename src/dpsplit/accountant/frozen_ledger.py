"""Accounts of format versions 1 and 2, whose feature budgets were in rho for a face-sized region. No I/O.

That ledger is frozen. It stays in the account, and no value of it is converted to epsilon.
"""

import math

from msgspec.structs import asdict, replace

from dpsplit.accountant.ledger import FORMAT_VERSION, Account, fence_incarnation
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
    """Return the profiles for which `frozen` has a default budget. There is none if an operator chose its total."""
    frame_cost, remainder = divmod(frozen.feature_budget, max(frozen.planned_frame_count, 1))
    min_cap_count = min(_MIN_DEFAULT_CAP_COUNT, rate_fraction * _MIN_RATE_FRACTION_FACTOR)
    return [
        name
        for name, cap in FROZEN_CAPS.items()
        if not remainder and min_cap_count <= frame_cost / cap <= _MAX_CHARGE_FACTOR
    ]


def is_frozen_exhausted(frozen: FrozenLedger) -> bool:
    return frozen.feature_spend >= frozen.feature_budget


def charge_frozen_ledger(frozen: FrozenLedger, *, profile_name: str, duration_s: float) -> FrozenLedger:
    """Add the most that an earlier release can have charged in `duration_s`, at any frame rate."""
    window_count = math.ceil((duration_s + _MAX_GRANT_S) / _WINDOW_S)
    charge = math.ceil(_MAX_CHARGE_FACTOR * FROZEN_WINDOW_CAP_COUNT * FROZEN_CAPS[profile_name]) * window_count
    return replace(
        frozen, feature_spend=min(frozen.feature_budget, frozen.feature_spend + charge), has_unreported_runs=True
    )
