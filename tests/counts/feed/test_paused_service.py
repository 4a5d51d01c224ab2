"""A feed service's own pause does not make its peer count as unreachable."""

import asyncio
from unittest import mock

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.feed.catch_up import CatchUp
from dpsplit.protocol.count_messages import READ_COVERAGE, READ_INCIDENTS
from tests.support.deployment import wait_until


@pytest.mark.parametrize("failing_method", [READ_COVERAGE, READ_INCIDENTS], ids=lambda method: method.name)
@pytest.mark.parametrize(("duration_s", "is_reachable"), [(40, True), (3, False)])
async def test_timeout_during_a_pause_is_repeated(monkeypatch, failing_method, duration_s, is_reachable):
    async def call_method(peer, method, request, **_):
        if method is failing_method and not clock.monotonic.return_value:
            clock.monotonic.return_value = duration_s
            raise UnavailableError("timed out")
        return mock.Mock(instance_id=request and request.instance_id, change_number=0, items=[], incidents=[])

    monkeypatch.setattr("dpsplit.counts.feed.catch_up.time", clock := mock.Mock(**{"monotonic.return_value": 0}))
    runtime, peer, states = mock.Mock(**{"client.call_method": call_method}), mock.Mock(), []
    thread = mock.Mock(run_function=mock.AsyncMock(return_value=[]))
    catch_up = CatchUp(runtime, thread, is_publisher_ready=bool, on_stored=print)
    catch_up._signal_progress = lambda: states.append(catch_up._peers[peer.name].is_reachable)
    async with asyncio.TaskGroup() as task_group:
        task = task_group.create_task(catch_up._follow_peer(peer))
        await wait_until(lambda: states)
        task.cancel()
    assert states[0] == is_reachable
