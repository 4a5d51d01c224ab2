"""Turns a batch of the head's predictions into replies. `replies` defines their layout."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import POSITION_COUNT
from dpsplit.detector.replies import (
    CANDIDATE_COUNT,
    CANDIDATE_FIELD_COUNT,
    CONTEXT_START,
    MAX_LOGIT,
    REPLY_SIZE,
    SCORE_STEPS,
    SIGNED_STEPS,
)

ZERO_CODE = 128  # of a signed value in the head's uint8 maps
_LOGITS = (np.arange(256) - ZERO_CODE) * MAX_LOGIT / SIGNED_STEPS
_SCORE_CODES = np.rint(SCORE_STEPS / (1 + np.exp(-_LOGITS))).astype(np.uint8)
_POSITIONS = np.arange(POSITION_COUNT, dtype=np.uint32)


def encode_replies(predictions: NDArray[np.uint8], contexts: NDArray[np.uint8], class_count: int) -> NDArray[np.uint8]:
    """Return one reply for each row of the head's `predictions`: (releases, positions, 4 offsets + class logits)."""
    # One sort of (logit, class, position) keys selects the candidates and gives three of their fields.
    keys = predictions[:, :, 4 : 4 + class_count].transpose(0, 2, 1).astype(np.uint32, order="C")
    keys <<= 16
    keys |= _POSITIONS | np.arange(class_count, dtype=np.uint32)[:, None] << 8
    keys = keys.reshape(len(keys), class_count * POSITION_COUNT)
    keys.sort()
    keys = keys[:, : -CANDIDATE_COUNT - 1 : -1]
    replies = np.empty((len(keys), REPLY_SIZE), np.uint8)
    fields = replies[:, :CONTEXT_START].reshape(-1, CANDIDATE_FIELD_COUNT, CANDIDATE_COUNT)
    fields[:, 0], fields[:, 1], fields[:, 2] = _SCORE_CODES.take(keys >> 16), keys >> 8, keys
    rows = fields[:, 2] + np.arange(len(keys))[:, None] * POSITION_COUNT
    candidates = predictions.reshape(-1, predictions.shape[2]).take(rows, axis=0)
    np.bitwise_xor(candidates[:, :, :4].transpose(0, 2, 1).copy(), ZERO_CODE, out=fields[:, 3:])
    np.bitwise_xor(contexts, ZERO_CODE, out=replies[:, CONTEXT_START:])
    return replies
