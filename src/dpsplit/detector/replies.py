"""The edge's reply: its best candidates in descending order of score, and a context for the device's encoder.

Every byte string of `REPLY_SIZE` bytes is a valid reply, and all zeros mean no candidate and no context.
"""

import struct

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import MAX_OFFSET, MIN_SCORE, OUTPUT_SHAPE, POSITION_COUNT, select_boxes

CANDIDATE_COUNT = 56
CONTEXT_CHANNEL_COUNT = 8
CONTEXT_SIZE = CONTEXT_CHANNEL_COUNT * OUTPUT_SHAPE[0]
# One row of bytes each for the scores, classes, positions and four offsets; offsets and context are signed.
CANDIDATE_FIELD_COUNT = 7
CONTEXT_START = CANDIDATE_FIELD_COUNT * CANDIDATE_COUNT
REPLY_SIZE = CONTEXT_START + CONTEXT_SIZE
SCORE_STEPS = 255
MAX_LOGIT = 6.0
REPLY_SCORE_GAIN = 4.0
SIGNED_STEPS = 127
MAX_CONTEXT = 2.0
_MIN_SCORE_CODE = round(MIN_SCORE * SCORE_STEPS)
_OFFSET_STEP = MAX_OFFSET / SIGNED_STEPS
_MAP_SCORE_STEP = REPLY_SCORE_GAIN / SCORE_STEPS
_CANDIDATE_STRUCT = struct.Struct(f"{3 * CANDIDATE_COUNT}B{4 * CANDIDATE_COUNT}b")
_FLOAT_BYTES = 4


def _list_candidates(reply: bytes) -> list[tuple[int, ...]]:
    """Return the codes of the score, class, position and offsets, up to the first candidate below the minimum score."""
    codes, candidates = _CANDIDATE_STRUCT.unpack_from(reply), []
    for index in range(CANDIDATE_COUNT):
        if codes[index] < _MIN_SCORE_CODE:
            break
        candidates.append(codes[index::CANDIDATE_COUNT])
    return candidates


def decode_reply(reply: bytes) -> NDArray[np.float32]:
    """Return the edge's boxes as rows of (x0, y0, x1, y1, score, class index). They derive from releases alone."""
    return select_boxes(
        (score / SCORE_STEPS, class_index, position % POSITION_COUNT, [offset * _OFFSET_STEP for offset in offsets])
        for score, class_index, position, *offsets in _list_candidates(reply)
    )


def build_reply_map(reply: bytes, class_slot_count: int) -> bytearray:
    """Return the fusion's input, as float32 of shape (4 + class slots, positions).

    It holds each position's best candidate: 4 offsets, and a score in its class's channel.
    """
    reply_map = bytearray((4 + class_slot_count) * POSITION_COUNT * _FLOAT_BYTES)
    values = memoryview(reply_map).cast("f")
    is_filled = [False] * POSITION_COUNT
    for score, class_index, position, shift_x, shift_y, log_width, log_height in _list_candidates(reply):
        position %= POSITION_COUNT
        if not is_filled[position]:
            is_filled[position] = True
            values[position] = shift_x * _OFFSET_STEP
            values[POSITION_COUNT + position] = shift_y * _OFFSET_STEP
            values[2 * POSITION_COUNT + position] = log_width * _OFFSET_STEP
            values[3 * POSITION_COUNT + position] = log_height * _OFFSET_STEP
            values[(4 + class_index % class_slot_count) * POSITION_COUNT + position] = score * _MAP_SCORE_STEP
    return reply_map


def get_class_scores(reply: bytes, class_count: int = 8) -> list[float]:
    """Return the highest score of each class."""
    class_indexes, scores = reply[CANDIDATE_COUNT : 2 * CANDIDATE_COUNT], []
    for class_index in range(class_count):
        index = class_indexes.find(class_index)
        scores.append(reply[index] / SCORE_STEPS if index >= 0 else 0.0)
    return scores
