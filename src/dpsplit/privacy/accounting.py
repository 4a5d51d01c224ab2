"""The units of both budgets. Costs are integers, are rounded up, and compose by addition.

A release's cost is in thousandths of epsilon, with delta 0. An update's cost is in millionths of rho, the parameter of
zero-concentrated differential privacy (zCDP). Addition remains valid when each cost is chosen from earlier outputs.
The two kinds are never added to each other.
"""

import bisect
import functools
import math
from fractions import Fraction

COST_PER_EPSILON = 1000
COST_PER_RHO = 1_000_000
DEFAULT_DELTA = 1e-6


def convert_cost_to_epsilon(cost: float) -> float:
    return cost / COST_PER_EPSILON


def convert_rho_to_cost(rho: float | Fraction) -> int:
    """Return the smallest integer cost that is at least `rho`."""
    return math.ceil(Fraction(rho) * COST_PER_RHO)


def convert_cost_to_rho(cost: float) -> float:
    return cost / COST_PER_RHO


def compute_epsilon(*, rho: float, delta: float = DEFAULT_DELTA) -> float:
    """Return an epsilon for which rho-zCDP implies (epsilon, delta)-differential privacy.

    This is the Renyi conversion of Canonne, Kamath and Steinke (2020). It is an upper bound at every order, so an
    inexact search for the best order can only overstate epsilon.
    """
    if not 0 <= rho < math.inf:
        raise ValueError(f"rho must be finite and at least 0, got {rho}")
    if not 0 < delta < 1:
        raise ValueError(f"delta must be between 0 and 1 exclusive, got {delta}")

    def compute_bound(log_excess: float) -> float:
        excess = math.exp(log_excess)  # the Renyi order minus one
        return (1 + excess) * rho - math.log1p(1 / excess) - (math.log(delta) + math.log1p(excess)) / excess

    low, high = -60.0, 60.0
    for _ in range(100):
        third = (high - low) / 3
        if compute_bound(low + third) <= compute_bound(high - third):
            high -= third
        else:
            low += third
    return max(0.0, compute_bound(low))


def format_epsilon(epsilon: float) -> str:
    """Round upwards, so that the text never states a stronger guarantee than the bound."""
    return f"{math.ceil(epsilon):,}" if epsilon >= 100 else f"{math.ceil(epsilon * 100) / 100:.2f}"


@functools.lru_cache(maxsize=16)
def compute_max_cost(*, epsilon: float, delta: float = DEFAULT_DELTA) -> int:
    """Return the largest cost whose epsilon at `delta` does not exceed `epsilon`."""
    if not 0 < epsilon < math.inf:
        raise ValueError(f"epsilon must be finite and positive, got {epsilon}")
    costs = range(1, convert_rho_to_cost(epsilon + 1))
    return bisect.bisect(costs, epsilon, key=lambda cost: compute_epsilon(rho=convert_cost_to_rho(cost), delta=delta))


def compute_update_cost(*, noise_multiplier: float) -> int:
    """Return the training cost of one upload, 1 / (2 z^2). The unit is a device's whole update (zero-out adjacency)."""
    if not 0 < noise_multiplier < math.inf:
        raise ValueError(f"noise_multiplier must be finite and positive, got {noise_multiplier}")
    return convert_rho_to_cost(1 / (2 * Fraction(noise_multiplier) ** 2))
