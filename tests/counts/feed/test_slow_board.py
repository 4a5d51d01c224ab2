"""From a slow board's observations, through the mechanism and a worker, to a service's counts."""

import dataclasses

import numpy as np
import pytest

from dpsplit.counts.tracking.scene_states import SLOW_BOARD
from dpsplit.detector.emission import Observation, select_cells
from dpsplit.privacy.release import create_release
from tests.counts.feed.test_observed_time import Pipeline
from tests.counts.feed.test_state import open_service
from tests.support.feed import COST, SPEC, WALK
from tests.support.noise import seed_noise
from tests.support.tracking import observe_trajectories, park_cars, track_observations

EMPTY_STREET = Observation(np.zeros((0, 6), np.float32))


@pytest.fixture(autouse=True)
def _seed_noise(request):
    with seed_noise(request.node.name):
        yield


def find_slow_frames(observations, **options):
    return track_observations(observations, **options).tracked.frames["state"] == SLOW_BOARD


def mark_slow(observations):
    return [dataclasses.replace(observation, is_slow=True) for observation in observations]


@pytest.mark.parametrize("is_slow", [False, True])
def test_stored_counts_name_a_slow_board(monkeypatch, is_slow):
    def build_payload(boxes, sequence, **_):
        cells = select_cells(
            Observation(boxes.astype(np.float32), is_slow=is_slow), layout=SPEC.layout, sequence=sequence
        )
        return create_release(cells, cost=COST, layout=SPEC.layout).payload

    monkeypatch.setattr("tests.support.feed.build_payload", build_payload)
    with open_service() as service:
        Pipeline(service).add_frames(3 * WALK)
        series = service.query_gate()
    assert series.values[0] > 0
    assert ("slow_board" in "".join(series.flags or ())) == is_slow


@pytest.mark.parametrize(("cost", "min_share"), [(8_000, 0.9), (32_000, 1)])
def test_flag_starts_and_ends_with_the_slowness(cost, min_share):
    street = [EMPTY_STREET] * 450
    is_flagged = find_slow_frames(street + mark_slow(street) + street, cost=cost)
    assert not is_flagged[:450].any()
    assert is_flagged[600:900].mean() >= min_share
    assert not is_flagged[1000:].any()


def test_slow_board_is_named_also_in_a_crowd():
    assert find_slow_frames(mark_slow(observe_trajectories(park_cars(30, 10), 10)))[75:].all()
