import numpy as np

from dpsplit.detector.stillness import StillnessMonitor
from tests.support.tracking import build_boxes, build_trajectory, observe_trajectories


def test_object_is_still_after_standing_for_some_seconds_and_until_it_leaves():
    stopping = build_trajectory((0, 20, 100), (5, 100, 100), (15, 100, 100), (20, 180, 100))
    observations = observe_trajectories([stopping, build_trajectory((0, 10, 40), (20, 250, 40))], 20)
    stillness = np.array([observation.stillness for observation in observations])
    assert not stillness[:, 1].any()
    assert not stillness[:90, 0].any()
    assert (stillness[140:225, 0] == 1).all()
    assert not stillness[235:, 0].any()


def test_noise_of_a_parked_cars_box_and_score_changes_nothing():
    generator, monitor, values = np.random.default_rng(0), StillnessMonitor(), []
    for index in range(300):
        boxes = build_boxes(generator.normal(100, 0.5, (1, 2)), generator.uniform(0.4, 0.9), size=(40, 25))
        values.append(monitor.measure_candidates(np.vstack([boxes, np.full((1, 6), np.nan, np.float32)]), index / 15))
    assert (np.array(values[75:]) == (1, 0)).all()
