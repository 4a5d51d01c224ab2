"""Counts of a slow board, whose missed ticks alternate with frames."""

import numpy as np
import pytest

from dpsplit.detector.view import CameraView
from dpsplit.privacy.release import create_release
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads
from tests.counts.feed.test_observed_time import Pipeline
from tests.counts.feed.test_state import open_service
from tests.support.feed import COST, FPS, SPEC, WALK
from tests.support.noise import seed_noise
from tests.support.tracking import build_trajectory, observe_trajectories

WALK_COUNT = 5


def count_crossings(monkeypatch, missed_cells):
    """Send only `missed_cells` on every second tick of each walk. The payloads have no noise."""
    content = np.array(missed_cells, SPEC.layout.index_dtype).tobytes()
    missed_payload = content.ljust(SPEC.layout.get_level(COST).payload_size_bytes, b"\xff")
    with open_service() as service:
        pipeline = Pipeline(service)
        for index, boxes in enumerate(WALK_COUNT * WALK):
            with monkeypatch.context() as patch:
                if index % 2:
                    patch.setattr("tests.support.feed.build_payload", lambda *_, **__: missed_payload)
                pipeline.add_frames([boxes])
        pipeline.add_frames(WALK[-1:] * 20)
        return sum(value or 0 for value in service.query_gate().values)


def test_crossings_are_counted_when_every_second_tick_is_missed(monkeypatch):
    assert count_crossings(monkeypatch, []) == WALK_COUNT  # the payload of release 0.3
    assert count_crossings(monkeypatch, [SPEC.layout.cell_count]) == WALK_COUNT


@pytest.mark.parametrize(("cost", "max_observed_s"), [(32_000, 0), (8_000, 15)])
def test_time_without_any_frame_is_missing_despite_dropout(monkeypatch, cost, max_observed_s):
    monkeypatch.setattr(
        "tests.support.feed.build_payload", lambda *_, **__: create_release(None, cost=cost, layout=SPEC.layout).payload
    )
    with seed_noise("missed ticks"), open_service() as service:
        Pipeline(service).add_frames(WALK[:1] * 250 * FPS, cost=cost)
        assert service.query_gate(1, 4).observed_s[0] <= max_observed_s


def test_track_keeps_its_score_through_missed_ticks():
    observations = observe_trajectories([build_trajectory((0, 40, 90), (6, 200, 90))], 6)
    with seed_noise("track"):
        payloads = release_observations(observations, layout=SPEC.layout, cost=COST)
        for index in (index for index in range(30, len(observations)) if index % 3):
            payloads.rows[index] = np.frombuffer(create_release(None, cost=COST, layout=SPEC.layout).payload, np.uint8)
    results = track_payloads(payloads, spec=SPEC, view=CameraView(fps=15, warp_secret=None))
    assert np.mean([results.get_tracks(index)[:, 4].max(initial=0) for index in range(60, 80)]) > 0.7
