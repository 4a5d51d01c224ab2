"""Each way to break F2 makes the checker fail."""

import numpy as np
import pytest

from dpsplit.edge.reporting.edge_feed import CrossingsFound
from dpsplit.edge.reporting.report_builder import ReportBuilder
from dpsplit.feed.events import CrossingsStored
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.control_room_messages import CountSeries
from dpsplit.protocol.count_messages import ShapeNames
from dpsplit.protocol.feed_messages import Crossing, ReportPart
from dpsplit.simulation.checker import feed
from dpsplit.simulation.checker.summary import Summary
from dpsplit.simulation.feed_observer import DeviceObservations
from dpsplit.simulation.history_events import EventLog, EventWriter


def build_crossing(stream_id, first_sequence, sequence):
    return Crossing("camera", 1, stream_id, first_sequence, sequence, 0, 0, 1, 1, 0, 0, 0, first_sequence)


CROSSINGS = (build_crossing(1, 10, 20), build_crossing(2, 30, 40))
QUERIES = (([20, 0], [1, None]), ([30, 0], [2, None]))


def find_violations(directory, *, found=CROSSINGS, stored=CROSSINGS, queries=QUERIES):
    summary = Summary()
    series = [[CountSeries("camera", "line", "gate", "cyclist", "forward", *query, None)] for query in queries]
    feed.check_counts("camera", DeviceObservations([], series), np.arange(0, 30, 0.1), 10, summary)
    writer = EventWriter(directory / "events")
    writer.append_event(0, CrossingsFound([encode_message(ReportPart({}, found))]))
    builder = ReportBuilder({1: ShapeNames(("gate",), ())})
    for crossing in stored:
        builder.add_crossing(crossing, {1: ("cyclist",)})
    writer.append_event(0, CrossingsStored(builder.take_report().streams))
    feed.summarize_server_events([EventLog(directory / "events")], summary)
    feed.check_fleet_feed(summary)
    return summary.violations.get("F2", [])


def test_a_correct_history_passes(tmp_path):
    assert find_violations(tmp_path) == []


@pytest.mark.parametrize(
    ("history", "expected"),
    [
        ({"stored": (*CROSSINGS, CROSSINGS[0])}, "stored twice"),
        ({"stored": (CROSSINGS[0], build_crossing(2, 15, 21))}, "two edges supplied"),
        ({"queries": (*QUERIES, ([30, 0], [3, None]))}, "more crossings than the edges found"),
        ({"queries": (*QUERIES, ([30, 0], [1, None]))}, "returned as 2, and later as 1"),
        ({"queries": (([30, 0], [2, 0]),)}, "without a feed as zero"),
        ({"queries": (([30, 60], [2, 0]),)}, "claims 90 observed seconds"),
    ],
)
def test_a_broken_history_fails(tmp_path, history, expected):
    (violation,) = find_violations(tmp_path, **history)
    assert expected in violation
