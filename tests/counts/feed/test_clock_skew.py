"""Servers whose wall clocks disagree."""

import time

import pytest

from dpsplit.counts.reporting.edge_clock import EdgeClock
from dpsplit.monitoring.status import StatusPoller
from dpsplit.protocol.control_room_messages import QUERY_COUNTS, CountsRequest
from tests.support.control_room import poll_until
from tests.support.feed import WALK


@pytest.mark.parametrize(
    ("service_errors_s", "edge_errors_s", "is_skewed"),
    [
        ([300], [], True),
        ([300], [0], False),
        ([300, 0], [], False),
        ([0], [300], False),
        ([0, 300], [300], True),
        ([1.9], [-1.9], False),
    ],
)
def test_an_edge_is_skewed_if_most_other_servers_disagree(service_errors_s, edge_errors_s, is_skewed):
    clock = EdgeClock(lambda: 1e9, lambda: 0)
    for index, service_error_s in enumerate(service_errors_s):
        offsets_s = {f"edge-{number}": error_s - service_error_s for number, error_s in enumerate(edge_errors_s)}
        clock.record_answer(f"feed-{index}", 1e9 + service_error_s, offsets_s, 0)
    assert clock.is_skewed() == is_skewed


@pytest.mark.parametrize("error_s", [0, 3, -3])
def test_a_late_answer_shows_no_skew_and_hides_none(error_s):
    time_s = 0
    clock = EdgeClock(lambda: 1e9 + time_s + error_s, lambda: time_s)
    clock.record_answer("feed", 1e9, {}, 0)
    time_s = 20
    clock.record_answer("feed", 1e9 + 10, {}, 0)
    assert clock.compute_difference_s("feed") == error_s


@pytest.mark.parametrize("skew_s", [-7200, 7200])
async def test_a_skewed_edge_is_named_and_flagged_and_its_camera_stays_offloading(room, skew_s):
    async def fetch_series():
        minute = int((time.time() + skew_s) // 60)
        return (await room.call_method(QUERY_COUNTS, CountsRequest([minute - 30, minute + 30], "camera"))).series

    async with room.run_scripted_edge(get_wall_time_s=lambda: time.time() + skew_s) as worker:
        worker.add_frames(WALK)
        series, *_ = await poll_until(fetch_series, lambda items: items and items[0].values == [1])
        assert series.flags == ["clock_skew"]
        camera = await poll_until(room.fetch_camera, lambda camera: camera.last_release_at_s)
        assert abs(camera.last_release_at_s - time.time()) < 600
        status = await StatusPoller(room.operator).poll_servers()
    errors = {item["name"]: item["error"] for item in status["servers"] if "clock" in (item["error"] or "")}
    assert list(errors) == ["edge-0"]
    assert "the clock of edge-0 is 7," in errors["edge-0"]
    assert ("ahead of" if skew_s > 0 else "behind") in errors["edge-0"]
