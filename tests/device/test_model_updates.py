"""When a device asks its edge for a model."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from dpsplit.common.errors import PermissionDeniedError, UnavailableError
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.link import models
from dpsplit.protocol.messages import GetModelResponse
from dpsplit.protocol.signatures import Signed


@pytest.fixture
async def updater_and_call():
    """Yield a running updater that holds version 1, and the mock of its calls."""
    runtime = Mock(**{"fleet.min_approval_serial": 0, "configuration.rounds.interval_s": 0.01})
    runtime.client.call_method = AsyncMock()
    held = models.HeldModel(load_packaged_model(), version=1)
    updater = models.ModelUpdater(runtime, held, link=Mock(), load_model=AsyncMock(), on_change=Mock())
    task = asyncio.create_task(updater.follow_versions(1))
    yield updater, runtime.client.call_method
    assert task.cancel()


async def test_held_version_is_not_requested_after_a_move_to_an_edge_that_lags(updater_and_call):
    (updater, call), requested_versions = updater_and_call, asyncio.Queue()

    async def fail_call(edge, method, request, **options):
        requested_versions.put_nowait(request.minimum_version)
        updater.observe_version(1)
        raise UnavailableError("the edge has stopped")

    call.side_effect = fail_call
    updater.observe_version(2)
    assert await requested_versions.get() == 2
    await asyncio.sleep(0.3)
    updater.observe_version(3)
    assert await requested_versions.get() == 3


@pytest.mark.parametrize(("interval_s", "expected_spread_s"), [(10, 1), (60, 18), (120, 20), (600, 20), (3600, 20)])
async def test_downloads_are_spread_over_a_part_of_a_round(monkeypatch, interval_s, expected_spread_s):
    spreads_s = asyncio.Queue()
    monkeypatch.setattr(models.random, "uniform", lambda _, spread_s: spreads_s.put_nowait(spread_s) or spread_s)
    runtime = Mock(**{"fleet.min_approval_serial": 0, "configuration.rounds.interval_s": interval_s})
    held = models.HeldModel(load_packaged_model(), version=1)
    updater = models.ModelUpdater(runtime, held, link=Mock(), load_model=AsyncMock(), on_change=Mock())
    task = asyncio.create_task(updater.follow_versions(1))
    updater.observe_version(2)
    assert await spreads_s.get() == expected_spread_s
    assert task.cancel()


@pytest.mark.parametrize(
    ("interval_s", "busy_count", "expected_wait_s"),
    [(600, 0, 10), (600, 2, 50), (600, 99, 130), (120, 99, 30), (60, 99, 9)],
)
async def test_download_yields_to_a_busy_link_for_a_bounded_time(monkeypatch, interval_s, busy_count, expected_wait_s):
    wait = AsyncMock(side_effect=lambda awaitable, timeout_s: awaitable.close())
    monkeypatch.setattr(models, "wait_with_timeout", wait)
    monkeypatch.setattr(models.random, "uniform", lambda _, max_s: max_s / 2)
    updater = models.ModelUpdater(
        Mock(**{"configuration.rounds.interval_s": interval_s}),
        models.HeldModel(load_packaged_model(), version=1),
        link=Mock(),
        load_model=AsyncMock(),
        on_change=Mock(),
        is_link_busy=Mock(side_effect=[True] * busy_count + [False]),
    )
    await updater._wait_for_download_time()
    assert sum(call.args[1] for call in wait.call_args_list) == expected_wait_s


async def test_stalled_download_leaves_its_edge_once_and_only_its_first_failover_cancels_a_call(updater_and_call):
    (updater, call), called_edges = updater_and_call, asyncio.Queue()

    async def block_call(edge, method, request, **options):
        called_edges.put_nowait(edge)
        await asyncio.Event().wait()

    call.side_effect = block_call
    updater.observe_version(2)
    for _ in range(2):
        assert await asyncio.wait_for(called_edges.get(), 10) is updater._link.edge
        updater._link.edge = Mock()
        updater.observe_edge_change()
    await asyncio.sleep(0.5)
    assert called_edges.empty()
    updater._link.leave_edge.assert_called_once()


async def test_new_version_ends_the_backoff_after_a_refused_model(updater_and_call, monkeypatch):
    (updater, call), requested_versions = updater_and_call, asyncio.Queue()
    monkeypatch.setattr(models, "generate_backoff_delays", lambda **_: iter([3600] * 3))
    monkeypatch.setattr(models, "_verify_serving_model", Mock(side_effect=PermissionDeniedError("an old approval")))

    async def answer_call(edge, method, request, **options):
        requested_versions.put_nowait(request.minimum_version)
        return GetModelResponse(Signed(b"", b""), b"")

    call.side_effect = answer_call
    for version in (2, 3):
        updater.observe_version(version)
        assert await asyncio.wait_for(requested_versions.get(), 10) == version
        for repeated_version in (version - 1, version):
            updater.observe_version(repeated_version)
            await asyncio.sleep(0.05)
