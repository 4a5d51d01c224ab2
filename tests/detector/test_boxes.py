import numpy as np
import pytest

from dpsplit.detector.boxes import MAX_OVERLAP, merge_candidates
from dpsplit.detector.overlap import compute_iou


@pytest.mark.parametrize("candidate_count", [0, 1, 2, 30, 192, 500])
def test_each_box_is_the_weighted_mean_of_the_candidates_that_it_suppresses(candidate_count):
    generator = np.random.default_rng(candidate_count)
    corners, sizes = generator.uniform(-30, 220, (candidate_count, 2)), generator.uniform(30, 90, (candidate_count, 2))
    scores, classes = (generator.permutation(candidate_count) + 1) / 512, generator.integers(2, size=candidate_count)
    candidates = np.column_stack([corners, corners + sizes, scores, classes]).astype(np.float32)
    rows, expected = candidates[np.argsort(-scores)], []
    while len(rows):
        is_member = (compute_iou(rows, rows[0]) > MAX_OVERLAP) & (rows[:, 5] == rows[0, 5])
        mean = np.average(rows[is_member, :4], 0, rows[is_member, 4] ** 2).clip(0, (256, 192, 256, 192))
        expected, rows = [*expected, [*mean, *rows[0, 4:]]], rows[~is_member]
    np.testing.assert_allclose(merge_candidates(candidates), np.reshape(expected, (-1, 6)), atol=1e-3)
