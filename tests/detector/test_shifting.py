import numpy as np
import pytest
from PIL import Image

from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.shifting import CandidateShifter

BOX = np.array([60, 70, 100, 100], np.float32)
# Three candidates of one object, the last of which is too faint for a template, and one on the background.
CANDIDATES = np.array([[*BOX, 0.8, 2], [*BOX + 2, 0.4, 2], [*BOX - 2, 0.1, 0], [200, 20, 220, 60, 0.7, 0]], np.float32)


def draw_texture(seed, size):
    return Image.fromarray(np.random.default_rng(seed).integers(0, 256, (6, 8), np.uint8)).resize(size)


def render_frame(box):
    left, top, right, bottom = np.rint(box).astype(int).tolist()
    image = Image.fromarray(np.tile(draw_texture(0, (32, 24)), (8, 8)))
    image.paste(draw_texture(1, (right - left, bottom - top)), (left, top))
    return np.array([image] * 3)


def shift_through(candidates, boxes):
    shifter = CandidateShifter(candidates, render_frame(BOX), 0)
    return [shifter.shift_candidates(render_frame(box), index / 15) for index, box in enumerate(boxes, 1)][-1]


@pytest.mark.parametrize("step", [(0, 0, 0, 0), (9, 0, 9, 0), (-3, 6, -3, 6), (2, 2, 6, 5)])
def test_candidates_follow_their_object(step):
    boxes = BOX + np.arange(1, 8)[:, None] * step
    candidates = shift_through(CANDIDATES, boxes)
    assert compute_iou(candidates[:3], boxes[-1] + [[0], [2], [-2]]).min() > 0.75
    np.testing.assert_allclose(candidates[3], CANDIDATES[3], atol=1)
    np.testing.assert_array_equal(candidates[:, 4:], CANDIDATES[:, 4:])


def test_order_of_the_candidates_changes_nothing():
    boxes = [BOX + 3, BOX + 6]
    np.testing.assert_allclose(shift_through(CANDIDATES[::-1].copy(), boxes)[::-1], shift_through(CANDIDATES, boxes))


def test_result_is_continuous_in_a_score():
    results = []
    for score in np.linspace(0.1, 0.9, 161):
        candidates = CANDIDATES[:3].copy()
        candidates[1] = (80, 70, 130, 100, score, 2)  # mostly on the background, which does not move
        results.append(shift_through(candidates, [BOX - (8, 0, 8, 0)])[0, :4])
    assert abs(np.diff(results, axis=0)).max() < 0.05


@pytest.mark.parametrize("timestamps_s", [(0, 0, 0), (1e-6, 1e6, 1e12)])
def test_extreme_boxes_and_timestamps_give_finite_boxes(timestamps_s):
    candidates = np.array([[-1e6, -1e6, 1e6, 1e6, 1, 0], [300, 200, 300, 200, 1, 0], [9, 9, 0, 0, 1, 0]], np.float32)
    for rows in (candidates, candidates[:0]):
        shifter = CandidateShifter(rows, render_frame(BOX), 0)
        assert all(np.isfinite(shifter.shift_candidates(render_frame(BOX + 5), each)).all() for each in timestamps_s)


def test_result_is_continuous_in_a_box():
    offsets = np.linspace(0, 2, 101)
    candidates = [CANDIDATES[:1] + np.float32([offset] * 4 + [0, 0]) for offset in offsets]
    results = [shift_through(rows, [BOX + 3, BOX + 6, BOX + 9])[0, :4] - rows[0, :4] for rows in candidates]
    assert abs(np.diff(results, axis=0)).max() < 0.1


def test_upright_box_keeps_its_size_and_ignores_its_head():
    box = np.array([100, 40, 140, 160], np.float32)

    def shift_person(head_level):
        frames = [render_frame(box), render_frame(box + np.array([6, -2, 10, 4]))]
        frames[0][:, 40:70, 100:140] = head_level
        return CandidateShifter(np.float32([[*box, 0.8, 0]]), frames[0], 0).shift_candidates(frames[1], 1 / 15)[0, :4]

    shifted = shift_person(0)
    np.testing.assert_array_equal(shift_person(255), shifted)
    np.testing.assert_allclose(shifted - box, [8, 1, 8, 1], atol=1.5)
    np.testing.assert_allclose(shifted[2:] - shifted[:2], [40, 120], atol=1e-3)
