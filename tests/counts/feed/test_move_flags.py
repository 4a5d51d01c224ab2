"""A moved camera's time is flagged until the acknowledgement, whichever edge has counted it."""

import pytest

from dpsplit.counts.feed.count_queries import query_counts
from dpsplit.protocol.control_room_messages import CountsRequest
from tests.counts.feed.test_state import Edge, open_service


@pytest.mark.parametrize("order", ["move first", "move last", "together"])
@pytest.mark.parametrize(
    ("acknowledged_s", "expected_flagged_s"), [(None, [0, 30, 60]), (-5, [0, 30, 60]), (130, [0, 30, 10])]
)
def test_time_at_an_edge_that_knows_no_move_is_flagged(order, acknowledged_s, expected_flagged_s):
    with open_service() as service:
        start_s, home, standby = service.time_s, Edge(1), Edge(2)
        for second in [*range(10), *range(90, 180)]:
            standby.add_second(start_s + second)
            standby.add_second(start_s + second, device_id="other")
        home.add_second(start_s + 20, view_state="moved", starts_move=True, observed_seconds=0)
        if acknowledged_s is not None:
            service.state.table.set_acknowledgements({"camera": {"moved": start_s + acknowledged_s}})
        service.time_s += 200
        batches = {
            "move first": [home.reports, standby.reports],
            "move last": [standby.reports, home.reports],
            "together": [standby.reports + home.reports],
        }
        for reports in batches[order]:
            service.store_reports(reports)
            service.advance_time(60)
        series = service.query_gate(0, 1, 2, 3)
        assert series.observed_s == [10, 30, 60] and series.flagged_s == expected_flagged_s
        assert not any(
            item.flags for item in query_counts(service.connection, CountsRequest([0, 2**30], "other")).series
        )


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(("acknowledged_s", "expected_flagged_s"), [(-5, 10), (40, 0)])
def test_time_between_two_moves_is_flagged_unless_the_first_was_acknowledged(
    acknowledged_s, expected_flagged_s, is_reversed
):
    with open_service() as service:
        start_s, edges = service.time_s, [Edge(1), Edge(2), Edge(3)]
        for edge, second in (edges[0], 20), (edges[2], 150):
            edge.add_second(start_s + second, view_state="moved", starts_move=True, observed_seconds=0)
        for second in range(100, 110):
            edges[1].add_second(start_s + second)
        service.state.table.set_acknowledgements({"camera": {"moved": start_s + acknowledged_s}})
        service.time_s += 200
        for edge in reversed(edges) if is_reversed else edges:
            service.store_reports(edge.reports)
        assert service.query_gate(0, 3).flagged_s == [expected_flagged_s]


def test_a_service_that_has_missed_two_acknowledgements_flags_no_time_between_the_moves():
    with open_service() as service:
        start_s, table = service.time_s, service.state.table
        table.record_move("camera", start_s, start_s)
        for second in [*range(100, 110), *range(230, 235)]:
            service.edge.add_second(start_s + second)
        service.time_s += 300
        table.record_move("camera", start_s + 150, service.time_s)  # the store has only the last of each
        table.set_acknowledgements({"camera": {"moved": start_s + 250}})
        service.store_reports(service.edge.reports)
        assert service.query_gate(0, 2, 4).flagged_s == [0, 5]
