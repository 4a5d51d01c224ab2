"""Each camera's limits, and every epsilon that a report states. All come from enforced bounds, never from spend."""

import math
from typing import NamedTuple

from dpsplit.privacy.accounting import DEFAULT_DELTA, compute_epsilon, convert_cost_to_epsilon, convert_cost_to_rho
from dpsplit.privacy.profiles import Profile
from dpsplit.privacy.spending import SpendingLimits

APPEARANCE_DURATION_S = 10
# A faster camera divides this rate's spend among its frames.
FULL_RATE_FPS = 15


class Guarantee(NamedTuple):
    """(`epsilon`, `delta`)-differential privacy of `unit`, for any two videos."""

    epsilon: float
    delta: float
    unit: str


def compute_limits(profile: Profile, *, fps: float) -> SpendingLimits:
    if not 0 < fps < math.inf:
        raise ValueError(f"fps must be finite and positive, got {fps}")
    # The bucket rounds each frame's tokens down, so each frame gets one more.
    rate_per_s = math.ceil(profile.cap * min(fps, FULL_RATE_FPS) * profile.rate_fraction + min(fps, FULL_RATE_FPS))
    return SpendingLimits(
        fps=fps, cap=profile.cap, rate_per_s=rate_per_s, burst=profile.cap * max(1, profile.burst_frame_count)
    )


def compute_default_budget(profile: Profile, *, fps: float, frame_count: int) -> int:
    """Return the feature budget with which a camera can spend at its rate for `frame_count` frames."""
    return math.ceil(compute_limits(profile, fps=fps).rate_per_s / fps) * frame_count


def compute_hourly_spend(*, cap: int, fps: float) -> float:
    """Return the spend of an hour at the cap. The token bucket admits at most `FULL_RATE_FPS` caps per second."""
    return cap * min(fps, FULL_RATE_FPS) * 3600


def compute_max_feature_spend(profile: Profile, *, max_fps: float, duration_s: float) -> int:
    """Bound the spend of any camera of `profile`, at any frame rate up to `max_fps`, within `duration_s` seconds."""
    return math.ceil(compute_limits(profile, fps=max_fps).compute_max_spend(duration_s))


def compute_guarantees(limits: SpendingLimits, *, feature_budget: int, training_budget: int) -> dict[str, Guarantee]:
    """Return the guarantees of one camera. They depend neither on the model nor on what the camera shows."""
    costs = {
        "frame": (limits.cap, "one release"),
        "appearance": (limits.compute_max_spend(APPEARANCE_DURATION_S), f"the releases of {APPEARANCE_DURATION_S} s"),
        "minute": (limits.compute_max_spend(60), "the releases of 1 minute"),
        "ten_minutes": (limits.compute_max_spend(600), "the releases of 10 minutes"),
        "lifetime": (feature_budget, "all releases of a device"),
    }
    training_epsilon = compute_epsilon(rho=convert_cost_to_rho(training_budget))
    return {name: Guarantee(convert_cost_to_epsilon(cost), 0, unit) for name, (cost, unit) in costs.items()} | {
        "training": Guarantee(training_epsilon, DEFAULT_DELTA, "all updates of a device")
    }
