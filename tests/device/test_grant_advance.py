"""A live camera's grant covers a dead zone from its first seconds, unless it restarts again and again."""

import asyncio
import contextlib

import pytest

from dpsplit.device.link import grant_advance
from dpsplit.device.link.budget import Budget
from tests.device.test_state_machine import FPS, LIMITS


async def run_camera(directory, monkeypatch, *, is_long=False, is_served=True):
    """Return the seconds of frames at the cap that the run's next request reserves."""

    async def end_run(duration_s):
        if not is_long:
            raise TimeoutError

    budget = Budget(LIMITS, fps=FPS, is_recorded=False)
    with monkeypatch.context() as patch, contextlib.suppress(TimeoutError):
        patch.setattr(asyncio, "sleep", end_run)
        await grant_advance.advance_grant(budget, directory, is_served=lambda: is_served, request_reservation=int)
    return budget.build_request(None).cumulative_total / (FPS * LIMITS.cap)


async def test_short_runs_end_the_advance_until_a_run_has_lasted(tmp_path, monkeypatch):
    assert [await run_camera(tmp_path, monkeypatch) for _ in range(5)] == [1200, 1200, 1200, 30, 30]
    assert await run_camera(tmp_path, monkeypatch, is_long=True) == 30
    assert await run_camera(tmp_path, monkeypatch) == 1200


async def test_a_run_that_no_edge_serves_takes_no_advance_and_is_not_counted(tmp_path, monkeypatch):
    assert [await run_camera(tmp_path, monkeypatch, is_served=False) for _ in range(4)] == [30] * 4
    assert await run_camera(tmp_path, monkeypatch) == 1200


@pytest.mark.parametrize("fault", ["unwritable", "damaged"])
async def test_a_run_that_cannot_count_the_earlier_ones_takes_no_advance(tmp_path, monkeypatch, caplog, fault):
    (tmp_path / "short-runs-1.txt").write_bytes(b"\xff")
    directory = tmp_path if fault == "damaged" else tmp_path / "short-runs-1.txt" / "data"
    assert await run_camera(directory, monkeypatch) == 30
    assert "covers a dead zone of 10 minutes only after" in caplog.text
