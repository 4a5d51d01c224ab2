"""Each way to break F2 makes the checker fail."""

from types import SimpleNamespace

import numpy as np
import pytest

from dpsplit.counts.feed.events import CrossingsStored
from dpsplit.counts.reporting.edge_feed import CrossingsFound
from dpsplit.counts.reporting.exchange import Crossing
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.protocol.control_room_messages import CountSeries
from dpsplit.protocol.count_messages import ShapeNames
from dpsplit.tools.simulation.checker import feed
from dpsplit.tools.simulation.checker.summary import Summary
from dpsplit.tools.simulation.feed_observer import Answer, DeviceObservations
from dpsplit.tools.simulation.history import FaultRecord
from dpsplit.tools.simulation.history_events import EventLog, EventWriter


def build_crossing(stream_id, first_sequence, sequence):
    return Crossing("camera", 1, 0, stream_id, 1, 0, 1, 0, first_sequence, sequence, 0, 0, 0, first_sequence)


CROSSINGS = (build_crossing(1, 10, 20), build_crossing(2, 30, 40))
QUERIES = (([20, 0], [1, None]), ([30, 0], [2, None]))


def build_answer(time_s, count, name="feed-0", *, is_final=False):
    return Answer(
        time_s, name, [CountSeries("camera", "line", "gate", "cyclist", "forward", [20], [count], None)], is_final
    )


def find_violations(
    directory, *, found=CROSSINGS, stored=CROSSINGS, queries=QUERIES, answers=None, faults=(), event_count=0
):
    summary, record = Summary(), SimpleNamespace(start_monotonic_s=0, duration_s=60, faults=faults)
    series = [[CountSeries("camera", "line", "gate", "cyclist", "forward", *query, None)] for query in queries]
    answers = answers or [Answer(index, "feed-0", items) for index, items in enumerate(series)]
    feed.check_counts("camera", DeviceObservations([], answers), np.arange(0, 30, 0.1), 10, record, summary, {"edge-0"})
    EventWriter(directory / "edge-events").append_event(
        0, CrossingsFound([crossing.device_id for crossing in found], ["camera"] * event_count)
    )
    feed.summarize_server_runs("edge-0", [EventLog(directory / "edge-events")], record, summary)
    writer = EventWriter(directory / "events")
    builder = ReportBuilder({1: ShapeNames(("gate",), ())})
    for crossing in stored:
        builder.add_crossing(crossing, {1: ("cyclist",)})
    writer.append_event(0, CrossingsStored(builder.take_report()))
    feed.summarize_server_runs("feed-0", [EventLog(directory / "events")], record, summary)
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
        ({"queries": (*QUERIES, ([30, 0], [1, None]))}, "returned as 2 by feed-0, and later as 1"),
        ({"queries": (([30, 0], [2, 0]),)}, "without a feed as zero"),
        ({"queries": (([30, 60], [2, 0]),)}, "claims 90 observed seconds"),
    ],
)
def test_a_broken_history_fails(tmp_path, history, expected):
    (violation,) = find_violations(tmp_path, **history)
    assert expected in violation


@pytest.mark.parametrize(
    ("offset_s", "count", "flags", "expected"),
    [
        (60, 2, "clock_skew", []),
        (1, 2, "", []),
        (60, 2, "takeover", ["has no flag on 2 crossings"]),
        (-60, 1, "clock_skew", ["lacks 1 crossings", "has no flag on 1 crossings"]),
    ],
)
def test_crossings_of_a_skewed_edge_must_be_stored_and_flagged(tmp_path, offset_s, count, flags, expected):
    answer = build_answer(60, count, is_final=True)
    answer.series[0].flags = [flags]
    fault = FaultRecord("clock_skew", "edge", ["edge-0"], -5, 5, offset_s=offset_s)
    violations = find_violations(tmp_path, answers=[answer], faults=[fault])
    assert len(violations) == len(expected)
    assert all(text in violation for text, violation in zip(expected, violations, strict=True))


@pytest.mark.parametrize("stored_count", [2, 3, 4])
def test_each_event_of_an_object_must_be_stored_once(tmp_path, stored_count):
    answer = build_answer(60, 2, is_final=True)
    answer.series.append(CountSeries("camera", "track", "", "cyclist", None, [20], [stored_count], None))
    violations = find_violations(tmp_path, answers=[answer], event_count=3)
    assert ["expected 3 to 3" in violation for violation in violations] == [True] * (stored_count != 3)


WIPE, ROLLBACK = (FaultRecord(action, "feed", ["feed-0"], 12, 14) for action in ("wipe_disk", "rollback_disk"))
EDGE_KILL = FaultRecord("kill", "edge", ["edge-0"], 11, 25)
EDGE_WIPE = FaultRecord("wipe_disk", "edge", ["edge-0"], 11, 12)


@pytest.mark.parametrize(
    ("faults", "later", "is_violation"),
    [
        ([WIPE], build_answer(15, 1), True),
        ([ROLLBACK], build_answer(15, 1), True),
        ([WIPE], build_answer(13, 1, "feed-1"), True),
        ([FaultRecord("pause", "feed", ["feed-0"], 12, 20)], build_answer(13, 1, "feed-1"), True),
        ([EDGE_KILL, FaultRecord("kill", "feed", ["feed-0"], 12, 14)], build_answer(15, 1), True),
        ([EDGE_WIPE], build_answer(15, 1), True),
        ([WIPE, EDGE_KILL], build_answer(15, 1), False),  # the only other copy cannot be reached yet
        ([WIPE, EDGE_KILL], build_answer(31, 1), True),
        ([WIPE, EDGE_KILL], build_answer(26, 1, is_final=True), True),
        ([WIPE, EDGE_WIPE], build_answer(60, 1, is_final=True), False),  # two disks are lost
        ([EDGE_KILL], build_answer(15, 1, "feed-1"), True),
        ([EDGE_KILL, FaultRecord("kill", "feed", ["feed-0"], 12, 20)], build_answer(15, 1, "feed-1"), False),
        ([FaultRecord("partition", "feed", ["feed-1"], 5, 20)], build_answer(15, 1, "feed-1"), True),
        ([WIPE, FaultRecord("drop_datagrams", "edge", ["edge-0"], 11, 25)], build_answer(15, 1), True),
        (
            [EDGE_WIPE, FaultRecord("wipe_disk", "feed", ["feed-1"], 12, 14)],
            build_answer(60, 1, "feed-1", is_final=True),
            True,
        ),
    ],
)
def test_a_returned_count_must_outlive_any_one_disk(tmp_path, faults, later, is_violation):
    violations = find_violations(tmp_path, answers=[build_answer(10, 2), later], faults=faults)
    assert len([violation for violation in violations if "was returned as" in violation]) == is_violation
    assert bool(violations) == is_violation


def test_a_count_that_was_missing_during_faults_must_return(tmp_path):
    answers = [build_answer(10, 2), build_answer(15, 1), build_answer(60, 1, is_final=True)]
    violation, loss = find_violations(tmp_path, answers=answers, faults=[WIPE, EDGE_KILL])
    assert "at 60.0 s" in violation
    assert "lacks 1 crossings" in loss


@pytest.mark.parametrize(
    ("faults", "is_violation"),
    [
        ([], True),
        ([EDGE_KILL], True),
        ([EDGE_WIPE], True),
        ([WIPE], True),
        ([FaultRecord("kill", "edge", ["edge-1"], 1, 2)], True),
        ([FaultRecord("kill", "feed", ["feed-0"], 0, 20), EDGE_KILL], True),
        ([FaultRecord("kill", "edge", ["edge-0"], 1, 2)], False),
        ([FaultRecord("fill_disk", "edge", ["edge-0"], 0, 20), EDGE_KILL], False),
        ([FaultRecord("kill", "feed", ["feed-0"], 0, 20), EDGE_WIPE], False),
    ],
)
def test_crossing_that_is_lost_before_any_query_is_a_violation(tmp_path, faults, is_violation):
    answers = [build_answer(60, 1, is_final=True)]
    violations = find_violations(tmp_path, stored=CROSSINGS[:1], answers=answers, faults=faults)
    expected = ["no service stored 1 crossings of camera", "the final answer of feed-0 lacks 1 crossings of camera"]
    assert violations == expected * is_violation


def test_fault_of_another_edge_excuses_no_falling_count(tmp_path):
    faults = [WIPE, FaultRecord("kill", "edge", ["edge-1"], 11, 25)]
    (violation,) = find_violations(tmp_path, answers=[build_answer(10, 2), build_answer(15, 1)], faults=faults)
    assert "later as 1" in violation
