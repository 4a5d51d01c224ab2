import msgspec
import numpy as np
import pytest

from dpsplit.detector.closeups import CloseupMonitor
from dpsplit.detector.emission import Observation, draw_objects
from dpsplit.detector.spec import DEFAULT_LOG_ASPECTS, ModelSpec

SPEC = ModelSpec(class_names=("pedestrian", "cyclist", "vehicle"), priority_class=None, log_aspects=DEFAULT_LOG_ASPECTS)
BODY = (80, 30, 180, 170)
HEAD = (108, 35, 152, 95)


def observe_stay(rows, duration_s, spec=SPEC):
    """Return the last observation of `rows`, which appear after 30 s of an empty view."""
    monitor = CloseupMonitor()
    candidates = np.float32(rows)
    for index in range(-450, round(15 * duration_s)):
        gains = monitor.measure_gains(candidates[: 0 if index < 0 else None], spec, index / 15)
    return Observation(candidates, score_gains=gains)


@pytest.mark.parametrize("score", [0.16, 0.3, 0.9])
def test_person_who_stays_is_released_at_any_score_and_hides_the_head(score):
    observation = observe_stay([(*HEAD, 0.8, 2), (*BODY, score, 0)], 60)
    assert {tuple(draw_objects(observation).class_indexes) for _ in range(100)} == {(0,)}
    assert observation.candidates[1, 4] == np.float32(score)


@pytest.mark.parametrize(
    ("row", "duration_s"),
    [((*BODY, 0.3, 0), 25), ((*BODY, 0.3, 2), 60), ((80, 30, 120, 130, 0.3, 0), 60), ((10, 30, 240, 170, 0.3, 0), 60)],
    ids=["passing", "vehicle", "further away", "wide"],
)
def test_other_candidates_keep_their_scores(row, duration_s):
    assert not observe_stay([row], duration_s).score_gains.any()


def test_model_without_an_upright_class_raises_no_score():
    spec = msgspec.structs.replace(SPEC, log_aspects=(0.0, 0.1, 0.2))
    assert not observe_stay([(*BODY, 0.3, 0)], 60, spec).score_gains.any()


def test_person_in_the_first_frame_is_raised_at_once_and_a_restart_forgets_them():
    monitor = CloseupMonitor()
    candidates = np.float32([(*BODY, 0.3, 0)])
    assert monitor.measure_gains(candidates, SPEC, 100) == pytest.approx([0.4])
    monitor.measure_gains(candidates[:0], SPEC, 0)
    monitor.measure_gains(candidates[:0], SPEC, 9)
    assert monitor.measure_gains(candidates, SPEC, 10) == 0


def test_people_who_keep_passing_keep_their_scores():
    monitor = CloseupMonitor()
    for index in range(600):
        left = 3 * index % 160
        gains = monitor.measure_gains(np.float32([(left, 30, left + 100, 170, 0.3, 0)]), SPEC, index / 15)
        assert index < 60 or not gains.any()
