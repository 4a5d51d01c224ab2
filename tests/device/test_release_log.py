"""Which releases a device queues for a replay, and for how long it releases without a session."""

import itertools
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from dpsplit.device import transitions
from dpsplit.device.frames import Reason
from dpsplit.device.link import release_log
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.device.link.release_log import ReleaseLog
from dpsplit.protocol.datagrams import Status
from dpsplit.protocol.replay_messages import MAX_SEGMENT_RELEASE_COUNT, compute_handover_release_count
from tests.device.test_state_machine import FPS, LIMITS, World

HANDOVER_COUNT = compute_handover_release_count(FPS)


def build_payload(sequence):
    return sequence.to_bytes(4) * (1 + sequence % 3)


def run_log(lost_sequences, count, *, fps=FPS, lag_count=0, log=None):
    """Serve each release `lag_count` releases later, unless it is lost. Seal once a second."""
    log = log or ReleaseLog(fps=fps, is_enabled=True)
    log.reserve_payloads(12)
    slot = PendingSlot(0, 1, 1)
    for sequence in range(log.newest_sequence + 1, log.newest_sequence + count + 1):
        slot.sequence = sequence
        payload = build_payload(sequence)
        log.add_release(slot, len(payload), sequence / fps, False)[:] = memoryview(payload)
        if sequence > lag_count and sequence - lag_count not in lost_sequences:
            log.mark_served(sequence - lag_count)
        if sequence % fps == 0:
            log.seal_segments(is_idle=False)
    return log


def list_counted_sequences(log):
    ranges = (range(item.first_counted_sequence, item.last_counted_sequence + 1) for item in log.segments)
    return list(itertools.chain(*ranges))


@pytest.mark.parametrize("lag_count", [0, 2, 40])
def test_lateness_and_short_losses_queue_nothing(lag_count):
    log = run_log({*range(100, 110), *range(200, 900, 2)}, 1000, lag_count=lag_count)
    assert not log.segments and not log.needs_alert


@pytest.mark.parametrize("fps", [1, 15, 60])
def test_a_gap_is_queued_with_its_handover_in_segments_of_the_original_payloads(fps):
    log = run_log(range(20 * fps, 620 * fps), 700 * fps, fps=fps)
    assert list_counted_sequences(log) == list(range(20 * fps, 620 * fps + compute_handover_release_count(fps)))
    for segment in log.segments:
        count = len(segment.read_releases())
        sequences = range(segment.start_sequence, segment.start_sequence + count)
        assert segment.payloads == b"".join(map(build_payload, sequences))
        assert sequences[0] == segment.first_counted_sequence - 10 * fps
        assert sequences[-1] == segment.last_counted_sequence + fps
        assert count <= MAX_SEGMENT_RELEASE_COUNT


def test_a_stall_is_queued_although_every_release_was_served():
    log = run_log(range(100, 141), 140)
    for sequence in range(100, 141):
        log.mark_served(sequence)
    assert set(range(100, 141)) <= set(list_counted_sequences(run_log((), 200, log=log)))


@settings(derandomize=True, max_examples=40, deadline=None)
@given(st.lists(st.integers(1, 600), min_size=2, max_size=8), st.integers(0, 30))
def test_each_release_of_a_gap_is_queued_once(lengths, lag_count):
    runs = [range(*item) for item in itertools.pairwise(itertools.accumulate([1, *lengths]))]
    log = run_log(set(itertools.chain(*runs[1::2])), runs[-1].stop + 250, lag_count=lag_count)
    sequences = list_counted_sequences(log)
    assert sequences == sorted(set(sequences))
    assert {sequence for run in runs[1::2] if len(run) >= FPS for sequence in run} <= set(sequences)
    assert log.queued_count == len(sequences)


def test_the_last_releases_of_an_idle_camera_are_queued():
    log = run_log(range(100, 200), 150)
    assert not log.segments
    log.seal_segments(is_idle=True)
    assert list_counted_sequences(log) == list(range(100, 151))


def start_dead_zone(*, is_recorded=False):
    world = World(is_recorded=is_recorded).go_online()
    world.run_frames(10)
    world.give_input(transitions.SessionClosed(world.session_number))
    return world


def capture_frames(world, count):
    """Return the outcomes."""
    for _ in range(count):
        world.capture_frame()
        world.advance_clock(1 / FPS)
    return world.outcomes[-count:]


def test_a_device_without_a_session_releases_until_its_queue_is_full():
    with mock.patch.object(release_log, "MAX_QUEUED_S", 4):
        world = start_dead_zone()
    request_count = len(world.requests)
    outcomes = capture_frames(world, 6 * FPS)
    assert [item.sequence is not None for item in outcomes] == [True] * 4 * FPS + [False] * 2 * FPS
    assert {item.reason for item in outcomes} == {Reason.EDGE_UNREACHABLE}
    assert len(world.requests) == request_count
    assert len(world.list_actions(transitions.ReplayGap)) == 1
    world.machine.log.seal_segments(is_idle=True)
    (segment,) = world.machine.log.segments
    assert segment.payloads == b"".join(item.release.payload for item in world.releases.values())


def test_a_device_without_a_session_releases_until_its_grant_ends():
    world = start_dead_zone()
    outcomes = capture_frames(world, 35 * FPS)
    assert outcomes[-1].reason is Reason.BUDGET_UNAVAILABLE
    spend = sum(item.release.cost for item in world.releases.values())
    assert 0 <= world.granted_totals[world.incarnation] - spend < LIMITS.levels[0]
    assert {item.cost for item in outcomes[5 * FPS : 25 * FPS]} == {LIMITS.cap}


def test_a_file_releases_nothing_without_a_session():
    assert not any(item.sequence for item in capture_frames(start_dead_zone(is_recorded=True), FPS))


@pytest.mark.parametrize("cause", ["stop", "revocation"])
def test_a_stop_or_a_revocation_discards_the_queue(cause):
    world = start_dead_zone()
    capture_frames(world, 3 * FPS)
    log = world.machine.log
    log.seal_segments(is_idle=True)
    capture_frames(world, FPS)
    assert log.segments
    if cause == "stop":
        world.open_session()
        world.answer_request(world.requests[-1], Status.STOPPED)
    else:
        world.give_input(transitions.IncarnationEnded(is_final=True))
    log.seal_segments(is_idle=True)
    assert not log.segments and log.end_alert()
    assert not any(item.sequence for item in capture_frames(world, FPS))
