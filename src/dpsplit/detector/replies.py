"""The edge's reply: its best candidates in descending order of score, and a context for the device's encoder.

Every byte string of `REPLY_SIZE` bytes is a valid reply, and all zeros mean no candidate and no context.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import MAX_OFFSET, MIN_SCORE, OUTPUT_SHAPE, POSITION_COUNT, Candidate, select_boxes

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
_OFFSETS = (np.arange(256, dtype=np.uint8).view(np.int8) * (MAX_OFFSET / SIGNED_STEPS)).tolist()


def _decode_candidates(reply: bytes) -> Iterator[Candidate]:
    """Yield the candidates up to the first below the minimum score."""
    for index in range(CANDIDATE_COUNT):
        score_code, class_index, position, *offset_codes = reply[index:CONTEXT_START:CANDIDATE_COUNT]
        if score_code < _MIN_SCORE_CODE:
            return
        yield (
            score_code / SCORE_STEPS,
            class_index,
            position % POSITION_COUNT,
            [_OFFSETS[code] for code in offset_codes],
        )


def decode_reply(reply: bytes) -> NDArray[np.float32]:
    """Return the edge's boxes as rows of (x0, y0, x1, y1, score, class index). They derive from releases alone."""
    return select_boxes(_decode_candidates(reply))


def build_reply_map(reply: bytes | None, class_slot_count: int) -> NDArray[np.float32]:
    """Return the fusion's input: each position's best candidate, as 4 offsets and a score in its class's channel."""
    reply_map = np.zeros((4 + class_slot_count, POSITION_COUNT), np.float32)
    values: Any = reply_map.data
    seen_positions = set()
    for score, class_index, position, offsets in _decode_candidates(reply) if reply else ():
        if position in seen_positions:
            continue
        seen_positions.add(position)
        values[0, position], values[1, position], values[2, position], values[3, position] = offsets
        values[4 + class_index % class_slot_count, position] = score * REPLY_SCORE_GAIN
    return reply_map


def get_class_scores(reply: bytes, class_count: int = 8) -> list[float]:
    """Return the highest score of each class."""
    indexes = (reply.find(class_index, CANDIDATE_COUNT, 2 * CANDIDATE_COUNT) for class_index in range(class_count))
    return [reply[index - CANDIDATE_COUNT] / SCORE_STEPS if index >= 0 else 0.0 for index in indexes]
