import numpy as np
import pytest

from dpsplit.detector.overlap import compute_iou

BOXES = np.array([[0, 0, 4, 2, 0.9], [2, 1, 6, 3, 0.5], [5, 5, 7, 7, 0.5], [1, 1, 1, 1, 0.1]], np.float32)


def test_iou_broadcasts_and_is_zero_for_disjoint_or_empty_boxes():
    expected = np.array([[1, 1 / 7, 0, 0], [1 / 7, 1, 0, 0], [0, 0, 1, 0], [0, 0, 0, 0]])
    assert compute_iou(BOXES[:, None], BOXES) == pytest.approx(expected)
    assert compute_iou(BOXES[0], BOXES) == pytest.approx(expected[0])
