"""Counts of a slow board, whose missed ticks alternate with frames. The payloads have no noise."""

import numpy as np
import pytest

from tests.feed.test_observed_time import Pipeline
from tests.feed.test_state import open_service
from tests.support.feed import COST, SPEC, WALK
from tests.support.open_bugs import OpenBugError, expect_open_bug

WALK_COUNT = 5


def count_crossings(monkeypatch, missed_cells):
    """Send only `missed_cells` on every second tick of each walk."""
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


@pytest.mark.xfail(reason="bug 863: frames between frequent missed ticks are not counted", raises=OpenBugError)
def test_crossings_are_counted_when_every_second_tick_is_missed(monkeypatch):
    assert count_crossings(monkeypatch, []) == WALK_COUNT  # the payload of release 0.3
    crossing_count = count_crossings(monkeypatch, [SPEC.layout.cell_count])
    with expect_open_bug():
        assert crossing_count == WALK_COUNT
