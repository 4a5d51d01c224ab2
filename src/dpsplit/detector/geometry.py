"""The outputs of the network, as training and inference share them."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH

# The network predicts on three grids, in this order and each row by row. Distances are in box coordinates.
LEVEL_STRIDES = (4, 8, 16)
LEVEL_SHAPES = tuple((FRAME_HEIGHT // stride, FRAME_WIDTH // stride) for stride in LEVEL_STRIDES)
# A position has two shifts and two log sizes, and then the class logits.
BOX_VALUE_COUNT = 4
# size = BASE_SIZE x stride x exp(LOG_SIZE_GAIN x output)
# shift = output x (BASE_SHIFT x stride + RELATIVE_SHIFT x size)
BASE_SIZE, LOG_SIZE_GAIN = 3.5, 0.35
BASE_SHIFT, RELATIVE_SHIFT = 0.3, 0.06

# The int8 graph's code ZERO_CODE + SIGNED_STEPS stands for MAX_LOGIT.
MAX_LOGIT, SIGNED_STEPS, ZERO_CODE = 6.0, 127, 128


def _list_positions() -> NDArray[np.float32]:
    levels = []
    for stride, shape in zip(LEVEL_STRIDES, LEVEL_SHAPES, strict=True):
        rows, columns = np.indices(shape).reshape(2, -1)
        levels.append(stride * np.column_stack([columns + 0.5, rows + 0.5, np.ones(len(rows))]))
    return np.concatenate(levels).astype(np.float32)


# The centre (x, y) and the stride of each position.
CENTERS, STRIDES = np.hsplit(_list_positions(), [2])
