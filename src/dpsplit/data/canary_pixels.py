"""A fixed pattern in the top left corner of simulated frames, by which a traffic scan recognises a leaked frame."""

import numpy as np

from dpsplit.data.frames import Pixels

CANARY_BITS = np.unpackbits(np.frombuffer(bytes.fromhex("b38e4d196ac5372c"), np.uint8))
CANARY_LEVELS = (23, 229)
CANARY_ROW_COUNT = 2
CANARY_VALUES = np.array(CANARY_LEVELS, np.uint8)[CANARY_BITS]


def plant_canary(frames: Pixels) -> None:
    """Write the gray two-level pattern into `frames` (uint8[..., height, width, 3]) in place."""
    frames[..., :CANARY_ROW_COUNT, : len(CANARY_VALUES), :] = CANARY_VALUES[:, None]
