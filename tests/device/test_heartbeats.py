"""Each reply names the fleet statement, so a withdrawal reaches a device that needs no heartbeat."""

import pytest

from dpsplit.device.transitions import ReportStatement
from tests.device.test_failover import TwoEdges
from tests.device.test_state_machine import FPS


@pytest.mark.parametrize("round_trip_s", [0.03, 0.3])
def test_device_reports_a_new_statement_with_its_first_reply_and_then_every_2_seconds(round_trip_s):
    def list_reported_numbers(frame_count):
        edges.actions.clear()
        edges.run_frames(frame_count, lambda *_: round_trip_s)
        return [action.number for action in edges.actions if isinstance(action, ReportStatement)]

    edges = TwoEdges(round_trip_s)
    for number in (1, 2, 3):
        edges.get_reply_fields = lambda *_, number=number: {"statement_number": number}
        assert number in list_reported_numbers(1)
        assert set(list_reported_numbers(2 * FPS)) == {number}
