"""The inputs and outputs of the network, as training and inference share them."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH

CLASS_COUNT = 3
# Per position: two shifts, two log sizes, the class logits, and one unused value.
PREDICTION_SIZE = 8
# size = BASE_SIZE x exp(LOG_SIZE_GAIN x output), and shift = output x (BASE_SHIFT + RELATIVE_SHIFT x size)
BASE_SIZE, LOG_SIZE_GAIN = (16.0, 32.0), 0.5
BASE_SHIFT, RELATIVE_SHIFT = 3.0, 0.12

# The int8 graph's code ZERO_CODE + SIGNED_STEPS stands for MAX_LOGIT.
MAX_LOGIT, SIGNED_STEPS, ZERO_CODE = 6.0, 127, 128


class Grid(NamedTuple):
    """The positions at which a network predicts boxes."""

    row_count: int
    column_count: int

    @property
    def strides(self) -> tuple[float, float]:
        """The distance between positions in x and y."""
        return FRAME_WIDTH / self.column_count, FRAME_HEIGHT / self.row_count

    def compute_centers(self) -> NDArray[np.float32]:
        """Return (x, y) of each position, in row-major order."""
        return ((np.indices(self).reshape(2, -1).T[:, ::-1] + 0.5) * self.strides).astype(np.float32)


GRID = Grid(24, 32)
