import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from dpsplit.detector.drift import COLUMN_COUNT
from dpsplit.detector.emission import Observation, draw_objects, select_cells
from dpsplit.privacy import layout
from dpsplit.privacy.cell_grid import compute_states
from dpsplit.privacy.emission import JITTER_DEVIATIONS
from dpsplit.privacy.levels import MAX_CELL_COUNT

LAYOUT = layout.get_layout((-0.7, -0.5, 0.2))
PERSON = (100, 60, 120, 105)


def draw_cells(rows, *, count=2000, sequence=1, **probabilities):
    observation = Observation(np.array(rows, np.float32).reshape(-1, 6), **probabilities)
    return np.array([select_cells(observation, layout=LAYOUT, sequence=sequence) for _ in range(count)])


def count_cells(rows):
    return (draw_cells(rows) >= 0).sum(1)


@pytest.mark.filterwarnings("error")
@given(
    arrays(
        np.float32, st.tuples(st.integers(0, 200), st.just(6)), elements=st.floats(width=32) | st.floats(0, 1, width=32)
    ),
    st.floats(),
    st.integers(0, 2**64 - 1),
)
def test_any_candidates_give_valid_cells_without_an_error_or_a_warning(candidates, probability, sequence):
    cells = select_cells(Observation(candidates, probability, probability), layout=LAYOUT, sequence=sequence)
    assert cells.shape == (MAX_CELL_COUNT,)
    assert ((cells >= -1) & (cells < LAYOUT.cell_count)).all()


def test_candidates_of_one_object_give_one_cell_and_separate_objects_one_each():
    cluster = [(*np.add(PERSON, shift), 0.9, shift % 2) for shift in range(-2, 3)]
    assert set(count_cells(cluster)) == {1}
    assert set(count_cells([*cluster, (10, 60, 30, 105, 0.9, 0), (150, 60, 220, 105, 0.9, 2)])) == {3}


def test_emission_has_no_step_in_the_score_or_the_overlap():
    by_score = [count_cells([(*PERSON, score, 0)]).mean() for score in np.arange(0.1, 0.8, 0.025)]
    by_shift = [
        count_cells([(*PERSON, 0.9, 0), (*np.add(PERSON, (shift, 0, shift, 0)), 0.9, 0)]).mean()
        for shift in np.arange(0, 16, 0.5)
    ]
    assert (by_score[0], by_score[-1], by_shift[0], by_shift[-1]) == (0, 1, 1, 2)
    assert np.abs(np.diff(by_score)).max() < 0.15
    assert np.abs(np.diff(by_shift)).max() < 0.15


def test_decoded_cells_are_unbiased_and_carry_the_jitter():
    observation, errors = Observation(np.array([(*PERSON, 0.9, 0)], np.float32)), []
    for sequence in range(1, 8000, 2):
        cell = select_cells(observation, layout=LAYOUT, sequence=sequence)[:1]
        state, anchors = LAYOUT.grid.decode_cells(cell.astype(np.intp), sequence)
        errors.append((state[0] - compute_states(np.array([PERSON], float))[0], LAYOUT.grid.strides[anchors[0]]))
    offsets, strides = map(np.array, zip(*errors, strict=True))
    assert (np.abs(offsets.mean(0)) < 0.07 * offsets.std(0)).all()
    jitter_variances = offsets[:, :2].var(0) - (strides**2).mean(0) / 12
    assert np.sqrt(jitter_variances) == pytest.approx(0.12 * np.array([20, 45]), rel=0.15)
    assert (JITTER_DEVIATIONS >= (0.12, 0.12, 0.108, 0.216)).all()


def test_clip_favours_no_object():
    cells = draw_cells([(20 * index, 60, 20 * index + 15, 100, 0.9, 0) for index in range(10)])
    states, _ = LAYOUT.grid.decode_cells(cells[:, 0].astype(np.intp), 1)
    assert states[:, 0].mean() == pytest.approx(97.5, abs=6)


def test_one_release_in_eight_starts_with_a_status():
    rows = [(20 * index, 60, 20 * index + 15, 100, 0.9, 0) for index in range(5)]
    for sequence in range(1, 17):
        statuses = draw_cells(rows, count=1, sequence=sequence)[0] - LAYOUT.grid.cell_count
        assert statuses[statuses >= 0].tolist() == ([] if sequence % 8 else [layout.MIN_OBJECT_COUNTS.index(4)])
    statuses = draw_cells([], sequence=8, covered_probability=0.3, moved_probability=0.5)[:, 0] - LAYOUT.grid.cell_count
    fractions = [(statuses == status).mean() for status in (layout.COVERED_STATUS, layout.MOVED_STATUS, 0)]
    assert fractions == pytest.approx([0.3, 0.35, 0.35], abs=0.05)


NEAR_PERSON = (90, 50, 170, 170)


def list_classes(rows):
    cells = draw_cells(rows, count=300)
    return LAYOUT.grid.class_indexes[LAYOUT.grid.decode_cells(cells[cells >= 0].astype(np.intp), 1)[1]]


@pytest.mark.parametrize("part", [(112, 50, 148, 95, 0.8, 2), (90, 110, 170, 170, 0.7, 2)], ids=["head", "torso"])
def test_part_of_a_near_person_is_no_object(part):
    assert list_classes([(*NEAR_PERSON, 0.6, 0), part]).tolist() == [0] * 300
    assert list_classes([part]).tolist() == [2] * 300


@pytest.mark.parametrize("box", [(120, 110, 150, 170), (92, 55, 104, 95)], ids=["in front", "further back"])
def test_person_inside_a_near_box_is_emitted(box):
    assert set(count_cells([(*NEAR_PERSON, 0.9, 2), (*box, 0.9, 0)])) == {2}


@pytest.mark.parametrize(
    ("large_box", "car"),
    [(NEAR_PERSON, (120, 55, 140, 70)), (NEAR_PERSON, (80, 55, 120, 85)), ((40, 50, 220, 150), (110, 55, 150, 85))],
    ids=["small", "off centre", "wide box"],
)
def test_car_that_is_no_head_is_emitted(large_box, car):
    assert set(count_cells([(*large_box, 0.9, 0), (*car, 0.9, 2)])) == {2}


def test_near_box_hides_its_score_and_a_minority_class():
    assert set(count_cells([(*NEAR_PERSON, 0.56, 0)])) == {1}
    assert count_cells([(*PERSON, 0.56, 0)]).mean() == pytest.approx(0.88, abs=0.04)
    assert list_classes([(*NEAR_PERSON, 0.9, 0), (*NEAR_PERSON, 0.7, 1)]).mean() < 0.05
    assert list_classes([(*PERSON, 0.9, 0), (*PERSON, 0.7, 1)]).mean() > 0.1


@pytest.mark.parametrize(("box", "expected_shift"), [(NEAR_PERSON, 80), (PERSON, 0)])
def test_only_near_boxes_drift(box, expected_shift):
    observation = Observation(np.float32([(*box, 0.9, 0)]), drift=np.tile([1.0, 0, 0, 0], (COLUMN_COUNT, 1)))
    xs = [draw_objects(observation).states[0, 0] for _ in range(200)]
    assert np.mean(xs) - (box[0] + box[2]) / 2 == pytest.approx(expected_shift, abs=8)
