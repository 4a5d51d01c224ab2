"""The outcomes that a device states to its edge, on a mock clock."""

import pytest

from dpsplit.device.frames import Reason
from dpsplit.protocol.datagrams import Kind, Status
from dpsplit.protocol.timeliness import OUTCOME_COUNT, Outcome
from tests.device.test_state_machine import FPS, World

LATE_COUNT = 6


def read_stated_counts(world):
    """Run healthy frames until every earlier slot has been settled and stated."""
    world.run_frames(6 * FPS)
    headers = (header for _, header, _ in world.requests if header.kind == Kind.RELEASE)
    return {Outcome(header.sequence % OUTCOME_COUNT): header.outcome_count for header in headers}


def select_local_counts(counts):
    return {outcome: count for outcome, count in counts.items() if count and outcome != Outcome.ON_TIME}


def run_frame(world, *, wait_s=0.015, network_s=0.0, edge_latency_ms=0):
    world.capture_frame(age_s=wait_s)
    request = next(request for request in reversed(world.requests) if request[1].kind == Kind.RELEASE)
    world.advance_clock(network_s + edge_latency_ms / 1000)
    world.answer_request(request, edge_latency_ms=min(edge_latency_ms, 255))
    world.advance_clock(1 / FPS)


@pytest.mark.parametrize(
    ("times", "expected_outcome"),
    [
        ({"network_s": 0.125}, None),
        ({"network_s": 0.14}, Outcome.LINK),
        ({"network_s": 0.12, "wait_s": 0.045}, Outcome.LINK),
        ({"network_s": 0.3, "edge_latency_ms": 30}, Outcome.LINK),
        ({"network_s": 0.1, "edge_latency_ms": 40}, Outcome.EDGE),
        ({"edge_latency_ms": 900}, Outcome.EDGE),
        ({"network_s": 0.06, "wait_s": 0.1, "edge_latency_ms": 20}, Outcome.BOARD),
    ],
)
def test_late_reply_is_attributed_to_its_slowest_phase(times, expected_outcome):
    world = World().go_online()
    world.run_frames(FPS)
    for _ in range(LATE_COUNT):
        run_frame(world, **times)
        world.run_frames(2)
    counts = read_stated_counts(world)
    assert select_local_counts(counts) == ({expected_outcome: LATE_COUNT} if expected_outcome else {})
    assert len(world.slots) - 2 * FPS < sum(counts.values()) <= len(world.slots)


def test_lost_release_counts_once_for_the_link():
    world = World().go_online()
    world.run_frames(FPS)
    world.run_frames(LATE_COUNT, status=None)
    assert select_local_counts(read_stated_counts(world)) == {Outcome.LINK: LATE_COUNT}


def test_refusals_and_the_slots_that_they_withhold_count_for_the_edge():
    world = World().go_online()
    world.run_frames(3 * FPS, status=Status.OVERLOADED)
    counts = read_stated_counts(world)
    reasons = [outcome.reason for outcome in world.outcomes if outcome.reason]
    assert set(reasons) == {Reason.REFUSED_OVERLOADED, Reason.EDGE_OVERLOADED}
    assert select_local_counts(counts) == {Outcome.EDGE: len(reasons)}


def test_stop_by_an_operator_is_no_fault():
    world = World().go_online()
    world.run_frames(FPS, status=Status.STOPPED)
    assert select_local_counts(read_stated_counts(world)) == {}


def test_slot_without_its_frame_is_stated_like_any_other():
    worlds = World().go_online(), World().go_online()
    for world, is_encoded in zip(worlds, (True, False), strict=True):
        world.run_frames(3 * FPS, is_encoded=is_encoded)
    first_counts, second_counts = map(read_stated_counts, worlds)
    assert first_counts == second_counts and select_local_counts(first_counts) == {}
