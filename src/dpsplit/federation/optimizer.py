"""The server optimiser: momentum over the noised mean gradient, with steps of a fixed size. No I/O."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

MOMENTUM = 0.5


@dataclass(frozen=True)
class Proposal:
    """`step` is added to the trainable vector. `state` is stored with the version and passed to the next round."""

    step: NDArray[np.float32]
    state: bytes


def propose_step(mean_gradient: NDArray[np.float64], *, noise_sigma: float, step_size: float, state: bytes) -> Proposal:
    """Return the next step. `state` is empty after a base model or a rollback.

    `mean_gradient` and `noise_sigma`, the standard deviation of its noise in each value, are in units of the clip
    norm. `step_size` is the root mean square of a step's values.
    """
    previous_momentum = np.frombuffer(state, "<f4") if state else 0.0
    momentum = MOMENTUM * previous_momentum + (1 - MOMENTUM) * mean_gradient
    scale = max(float(np.sqrt(np.mean(momentum**2))), noise_sigma / 2)
    return Proposal((momentum * (-step_size / scale)).astype(np.float32), momentum.astype("<f4").tobytes())
