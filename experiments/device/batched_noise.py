"""Draws the noise of 16 releases at once. It saves about 4% of a frame's CPU time.

It is not used, because a device restored from a memory snapshot would add the same noise to two different frames; see
journal/device-cpu.md.
"""

import os

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.sampler import sample_discrete_gaussian

BATCH_SIZE = 16

_unused_noise: dict[tuple[int, int], list[NDArray[np.int64]]] = {}
os.register_at_fork(after_in_child=_unused_noise.clear)


def take_discrete_gaussian(*, sigma: int, count: int) -> NDArray[np.int64]:
    batch = _unused_noise.pop((sigma, count), None)  # Another thread finds no batch, and draws its own.
    if not batch:
        batch = list(sample_discrete_gaussian(sigma=sigma, count=BATCH_SIZE * count).reshape(BATCH_SIZE, count))
    noise = batch.pop()
    _unused_noise[sigma, count] = batch
    return noise
