"""The wire format of noised features. It is applied after the noise, so it has no part in the guarantee."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from dpsplit.privacy.accounting import COST_PER_RHO

NOISE_SIGMA_STEPS = 2048
VALUE_BIT_COUNT = 8
_ZERO_CODE = 2 ** (VALUE_BIT_COUNT - 1)
_CODES = np.arange(2**VALUE_BIT_COUNT, dtype=np.uint8)
# Codes span this many sensitivities of signal plus this many standard deviations of noise, on each side of zero.
_SIGNAL_RANGE = 2.5
_NOISE_RANGE = 3.0


def compute_sensitivity_steps(cost: ArrayLike) -> NDArray[np.float64]:
    """Return the L2 sensitivity, in grid steps, at which noise of `NOISE_SIGMA_STEPS` costs `cost`."""
    return NOISE_SIGMA_STEPS * np.sqrt(2 * np.asarray(cost, np.float64) / COST_PER_RHO)


def compute_code_steps(cost: ArrayLike) -> NDArray[np.float64]:
    """Return the width of one code, a whole number of grid steps."""
    return np.ceil((_SIGNAL_RANGE * compute_sensitivity_steps(cost) + _NOISE_RANGE * NOISE_SIGMA_STEPS) / _ZERO_CODE)


def get_payload_size(value_count: int) -> int:
    return value_count * VALUE_BIT_COUNT // 8


def encode_payload(values: NDArray[np.int64], *, code_steps: int) -> bytes:
    return _CODES.take(values // code_steps + _ZERO_CODE, mode="clip").tobytes()


def decode_payloads(payloads: NDArray[np.uint8], costs: NDArray[np.int64]) -> NDArray[np.float32]:
    """Return one row of values per payload, in units of the sensitivity: their noise has sigma 1 / sqrt(2 rho)."""
    scales = (compute_code_steps(costs) / compute_sensitivity_steps(costs)).astype(np.float32)
    return (payloads.astype(np.float32) - (_ZERO_CODE - 0.5)) * scales[:, None]
