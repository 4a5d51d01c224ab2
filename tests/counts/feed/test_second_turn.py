"""The counts of a camera that is turned again after the acknowledgement of its first turn."""

import itertools

from tests.counts.feed.test_state import open_service
from tests.detector.test_view_state import observe_two_turns

FPS = 5


def test_time_after_a_second_turn_is_missing_or_flagged():
    """The edge sees the device's state without noise or delay."""
    moved_states = [True, *(observe_two_turns(FPS, 30)[::FPS] > 0.5).tolist()]
    with open_service() as service:
        start_s, edge = service.time_s, service.edge
        edge.add_second(start_s, view_state="moved", starts_move=True, observed_seconds=0)
        service.state.table.set_acknowledgements({"camera": {"moved": start_s + 5}})
        for second, (was_moved, is_moved) in enumerate(itertools.pairwise(moved_states), 10):
            fields = {"view_state": "moved", "starts_move": not was_moved, "observed_seconds": 0} if is_moved else {}
            edge.add_second(start_s + second, **fields)
        service.time_s += 60
        service.store_reports(edge.reports)
        series = service.query_gate()
    assert series.observed_s == (series.flagged_s or [0])
