"""A device with a gap calls only an edge that invites it, so lateness adds no load."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.device.link import replay_link
from dpsplit.edge.replay_service import choose_invitation
from dpsplit.protocol.datagrams import MAX_REPLAY_INVITATION, EdgeState
from tests.device.test_release_log import capture_frames, start_dead_zone
from tests.device.test_state_machine import FPS

DURATION_S = 300


async def count_calls(monkeypatch, *, statement_number=0, **reply_fields):
    """Return the calls that a device with a queue makes in `DURATION_S` to an edge that answers none."""

    async def advance_clock(delay_s):
        nonlocal time_s
        time_s += delay_s
        if time_s > DURATION_S:
            raise TimeoutError

    async def call_method(*arguments):
        calls.append(arguments)
        raise UnavailableError("no answer")

    time_s = 0
    calls = []
    world = start_dead_zone()
    capture_frames(world, 2 * FPS)
    world.machine.log.seal_segments(is_idle=True)
    world.open_session()
    world.answer_request(world.requests[-1], **reply_fields)
    fleet = SimpleNamespace(
        min_approval_serial=0, add_listener=id, reported_number=statement_number, statement=SimpleNamespace(number=0)
    )
    runtime = SimpleNamespace(fleet=fleet, client=SimpleNamespace(call_method=call_method))
    link = replay_link.ReplayLink(runtime, world.machine, get_edge=lambda: "edge", get_camera=None)
    link._has_segments.set()
    with monkeypatch.context() as patch, contextlib.suppress(TimeoutError):
        patch.setattr(asyncio, "sleep", advance_clock)
        patch.setattr(replay_link, "time", SimpleNamespace(monotonic=lambda: world.now_s))
        patch.setattr(replay_link, "_get_boot_time_s", float)
        await link._upload_gaps()
    return len(calls)


async def test_an_invited_device_backs_off_from_an_edge_that_does_not_answer(monkeypatch):
    assert 10 <= await count_calls(monkeypatch, replay_invitation=MAX_REPLAY_INVITATION) <= 23


@pytest.mark.parametrize(
    "fields", [{"replay_invitation": 0}, {"edge_state": EdgeState.SHEDDING}, {"statement_number": 1}]
)
async def test_a_device_waits_for_an_invitation_a_healthy_edge_and_the_latest_statement(monkeypatch, fields):
    assert await count_calls(monkeypatch, **{"replay_invitation": MAX_REPLAY_INVITATION} | fields) == 0


@pytest.mark.parametrize("session_count", [0, 500, 2500, 16_000])
def test_an_invitation_bounds_the_requests_and_ends_within_four_busy_intervals(session_count):
    invitation = 0
    for _ in range(8):
        invitation = choose_invitation(invitation, session_count, is_busy=False)
    assert invitation * session_count / MAX_REPLAY_INVITATION == pytest.approx(min(session_count, 500), rel=0.02)
    for _ in range(4):
        invitation = choose_invitation(invitation, session_count, is_busy=True)
    assert invitation == 0


async def test_a_discard_ends_the_upload_in_flight():
    async def call_method(*arguments, **options):
        calls.append(asyncio.current_task())
        log.discard_releases()
        await asyncio.Event().wait()

    calls = []
    world = start_dead_zone()
    capture_frames(world, 2 * FPS)
    log = world.machine.log
    log.seal_segments(is_idle=True)
    fleet = SimpleNamespace(min_approval_serial=0, add_listener=id)
    runtime = SimpleNamespace(fleet=fleet, client=SimpleNamespace(call_method=call_method))
    link = replay_link.ReplayLink(runtime, world.machine, get_edge=None, get_camera=lambda: None)
    with pytest.raises(UnavailableError, match="discarded"):
        await asyncio.wait_for(link._replay_segment("edge", 0, world.now_s), 60)
    await asyncio.wait(calls)
    assert calls[0].cancelled()
    assert not (log.segments or log.queued_count)
