"""Whole fleets of the product's devices and balancers, through faults on a virtual clock."""

import asyncio
import math

import pytest

from dpsplit.device.link.edge_trial import Request, State, Trial
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.virtual_fleet import Link, run_virtual_fleet


def test_healthy_fleet_stays_at_home_and_sends_few_heartbeats():
    async def run_scenario(fleet):
        await fleet.start_districts([8, 6, 4], capacity=20)
        start_s = fleet.now_s
        await asyncio.sleep(10)
        assert fleet.measure_on_time_fraction(start_s) == 1 and fleet.attempt_count == 0
        assert [edge.camera_count for edge in fleet.edges] == [8, 6, 4]
        assert sum(fleet.datagram_counts.values()) < 1.02 * fleet.datagram_counts["release"]

    run_virtual_fleet(run_scenario)


def test_dead_edge_costs_three_frames_and_gets_its_cameras_back_without_polls():
    async def run_scenario(fleet):
        district, *_ = await fleet.start_districts([20, 2, 2], capacity=40)
        start_s = fleet.now_s
        fleet.edges[0].kill()
        await asyncio.sleep(10)
        assert all(camera.has_standby for camera in fleet.cameras)
        fleet.reset_counts()
        await asyncio.sleep(15)
        assert fleet.attempt_count == 0
        fleet.edges[0].start()
        await asyncio.sleep(15)
        assert fleet.edges[0].camera_count == len(district)
        assert max(camera.count_lost_frames(start_s - 1) for camera in district) <= 3

    run_virtual_fleet(run_scenario)


def test_fleet_recovers_from_the_loss_of_half_of_24_edges_without_an_accountant():
    async def run_scenario(fleet):
        await fleet.start_districts([4] * 24, capacity=20)
        start_s = fleet.now_s
        fleet.has_accountant = False
        for edge in fleet.edges[:12]:
            edge.kill()
        await asyncio.sleep(10)
        assert fleet.measure_on_time_fraction(start_s + 3) == 1
        assert all(camera.has_standby for camera in fleet.cameras) and fleet.list_count == 0

    run_virtual_fleet(run_scenario)


def test_hot_edge_sheds_its_excess_and_no_more():
    async def run_scenario(fleet):
        await fleet.start_districts([60, 2, 2, 2], capacity=80)
        start_s = fleet.now_s
        fleet.edges[0].capacity = 20
        await asyncio.sleep(5)
        assert fleet.measure_on_time_fraction(start_s + 3) > 0.99
        fleet.reset_counts()
        await asyncio.sleep(22)
        assert 14 <= fleet.edges[0].camera_count <= 17
        assert fleet.attempt_count == 0

    run_virtual_fleet(run_scenario)


@pytest.mark.parametrize("fault", ["overload", "delay"])
def test_uniform_lateness_opens_no_session_and_ends_with_its_cause(fault):
    def set_fault(fleet, is_active):
        for edge in fleet.edges:
            edge.capacity = 10 if is_active and fault == "overload" else 32
        for camera in fleet.cameras:
            camera.network.get_delay_s = lambda *_: 0.064 * (is_active and fault == "delay")

    async def run_scenario(fleet):
        await fleet.start_districts([16] * 3, capacity=32)
        start_s = fleet.now_s
        set_fault(fleet, is_active=True)
        await asyncio.sleep(20)
        assert 0.45 < fleet.measure_on_time_fraction(start_s + 2) < 0.7
        set_fault(fleet, is_active=False)
        await asyncio.sleep(5)
        assert fleet.measure_on_time_fraction(start_s + 22) == 1
        assert fleet.attempt_count == fleet.list_count == 0

    run_virtual_fleet(run_scenario)


def test_edges_that_stall_in_turn_move_a_camera_ever_less_often():
    async def run_scenario(fleet):
        await fleet.start_districts([3, 3], capacity=20)
        for index in range(20):
            fleet.edges[index % 2].is_stalling = True
            await asyncio.sleep(4)
            fleet.edges[index % 2].is_stalling = False
        assert all(3 <= len(camera.move_times_s) - 1 <= 6 for camera in fleet.cameras)

    run_virtual_fleet(run_scenario)


@pytest.mark.parametrize(("pausing_count", "expected_camera_count"), [(1, 0), (4, 3)])
def test_edge_loses_its_cameras_only_if_it_pauses_more_than_the_others(pausing_count, expected_camera_count):
    async def run_scenario(fleet):
        await fleet.start_districts([3, 1, 1, 1], capacity=20)
        tasks = [asyncio.create_task(edge.pause_repeatedly(0.4, 0.027)) for edge in fleet.edges[:pausing_count]]
        await asyncio.sleep(60)
        assert fleet.edges[0].camera_count == expected_camera_count
        assert fleet.departure_counts[None] == 3 - expected_camera_count
        for task in tasks:
            task.cancel()

    run_virtual_fleet(run_scenario)


def test_host_with_a_hidden_queue_sheds_load_and_does_not_take_it_back():
    async def run_scenario(fleet):
        await fleet.start_districts([30, 4, 4], capacity=80)
        start_s = fleet.now_s
        fleet.edges[0].host_capacity = 18
        await asyncio.sleep(45)
        assert fleet.measure_on_time_fraction(start_s + 12) > 0.999
        assert 0 < fleet.edges[0].camera_count < 18

    run_virtual_fleet(run_scenario)


def test_cameras_behind_a_long_round_trip_keep_their_sessions():
    async def run_scenario(fleet):
        await fleet.start_districts([3, 3], capacity=20, create_link=lambda: Link(1.5, 1.6))
        await asyncio.sleep(15)
        fleet.reset_counts()
        await asyncio.sleep(20)
        assert fleet.attempt_count == 0 and fleet.datagram_counts["release"] == pytest.approx(6 * 20 * 15, abs=6)
        assert all(camera.has_standby and len(camera.move_times_s) == 1 for camera in fleet.cameras)

    run_virtual_fleet(run_scenario)


def test_cameras_recover_from_an_outage_of_their_own_link():
    async def run_scenario(fleet):
        await fleet.start_districts([3, 3, 3], capacity=20)
        end_s = fleet.now_s + 30
        for camera in fleet.cameras:
            camera.network.get_delay_s = lambda edge, time_s: math.inf if time_s < end_s else 0
        await asyncio.sleep(45)
        assert fleet.measure_on_time_fraction(end_s + 7) == 1
        assert all(camera.has_standby for camera in fleet.cameras)

    run_virtual_fleet(run_scenario)


def test_cameras_recover_from_a_partition_whenever_it_ends():
    async def run_scenario(fleet):
        await fleet.start_districts([2] * 6, capacity=20)
        end_times_s = [fleet.now_s + 10 + 2 * index for index in range(len(fleet.cameras))]
        for camera, end_s in zip(fleet.cameras, end_times_s, strict=True):
            camera.network.get_delay_s = lambda edge, time_s, end_s=end_s: math.inf if time_s < end_s else 0
        await asyncio.sleep(42)
        for camera, end_s in zip(fleet.cameras, end_times_s, strict=True):
            assert camera.count_lost_frames(end_s + 7) == 0

    run_virtual_fleet(run_scenario)


def test_end_of_a_partition_opens_few_sessions_although_calls_are_slow():
    async def run_scenario(fleet):
        await fleet.start_districts([1] * 24, capacity=20)
        end_s = fleet.now_s + 30
        for camera in fleet.cameras:
            camera.network.get_delay_s = lambda edge, time_s: math.inf if time_s < end_s else 0.4 * (time_s < end_s + 2)
        await asyncio.sleep(42)
        assert fleet.measure_on_time_fraction(end_s + 6) == 1 and all(camera.has_standby for camera in fleet.cameras)
        assert fleet.opened_count <= 4 * len(fleet.cameras)

    run_virtual_fleet(run_scenario)


def test_host_that_loses_bursts_of_datagrams_sheds_load_until_that_ends(monkeypatch):
    monkeypatch.setattr("dpsplit.edge.balancing._MIN_MEAN_STATEMENT_COUNT", 1)

    async def run_scenario(fleet):
        await fleet.start_districts([30, 4, 4], capacity=80)
        host = fleet.edges[0]

        def get_delay_s(edge, time_s):
            return 0.1 if edge is host and time_s % 4 < 0.15 and host.camera_count > 24 else 0

        for camera in fleet.cameras:
            camera.network.get_delay_s = get_delay_s
        await asyncio.sleep(40)
        assert 18 <= host.camera_count <= 24 and fleet.measure_on_time_fraction(fleet.now_s - 10) == 1

    run_virtual_fleet(run_scenario)


def test_move_opens_one_session_and_keeps_the_standby():
    async def run_scenario(fleet):
        district, *_ = await fleet.start_districts([12, 1, 1, 1, 1], capacity=40)
        standbys = [camera.link._standby for camera in district]
        fleet.edges[0].is_stalling = True
        await asyncio.sleep(15)
        assert fleet.edges[0].camera_count == 0 and fleet.opened_count == len(district)
        kept_count = sum(camera.link._standby is standby for camera, standby in zip(district, standbys, strict=True))
        assert kept_count >= len(district) / 2 and all(camera.has_standby for camera in fleet.cameras)

    run_virtual_fleet(run_scenario)


def test_one_late_probe_does_not_end_a_requested_move():
    trial = Trial(State.ASKED, 0)
    for sequence, standby_time_s in enumerate([0.2] + [0.05] * 5):
        assert not trial.is_won and not trial.is_lost
        requests = Request(1, True, sequence), Request(2, True, sequence)
        trial.add_probe(*requests, deadline_s=0.12, timeout_s=0.3, now_s=0)
        for request, time_s in zip(requests, (0.05, standby_time_s), strict=True):
            trial.record_reply(request, time_s, is_served=True)
        trial.score_probes(0.2)
    assert trial.is_won


def test_stopping_edge_loses_no_frame_although_the_standby_stops_too():
    async def run_scenario(fleet):
        await fleet.start_districts([10, 10, 2], capacity=40)
        start_s = fleet.now_s
        for edge in fleet.edges[:2]:
            edge.is_stopping = True
        await asyncio.sleep(3)
        assert fleet.edges[2].camera_count == 22 and fleet.measure_on_time_fraction(start_s) == 1

    run_virtual_fleet(run_scenario)


def test_edge_in_a_crash_loop_fails_its_cameras_at_most_twice():
    async def run_scenario(fleet):
        district, *_ = await fleet.start_districts([6, 2, 2], capacity=20)
        for _ in range(6):
            fleet.edges[0].kill()
            await asyncio.sleep(6)
            fleet.edges[0].start()
            await asyncio.sleep(18)
        assert fleet.departure_counts["it has been silent"] <= 2 * len(district)

    run_virtual_fleet(run_scenario)


def test_cameras_find_one_of_160_edges_with_one_handshake_when_three_quarters_die():
    async def run_scenario(fleet):
        await fleet.start_districts([1] * 20 + [0] * 140, capacity=20)
        start_s = fleet.now_s
        for edge in fleet.edges[:120]:
            edge.kill()
        await asyncio.sleep(6)
        assert fleet.measure_on_time_fraction(start_s + 5) == 1
        assert fleet.attempt_count <= 2 * len(fleet.cameras) and fleet.list_count == 0

    run_virtual_fleet(run_scenario)


def test_saturated_control_processes_get_few_handshakes_per_camera():
    async def run_scenario(fleet):
        fleet.add_edges(6, capacity=40)
        for edge in fleet.edges:
            edge.handshake_duration_s = 0.5
            fleet.add_cameras(edge, 10)
        await asyncio.sleep(25)
        assert fleet.measure_on_time_fraction(20) == 1 and fleet.attempt_count < 3 * len(fleet.cameras)

    run_virtual_fleet(run_scenario)


@pytest.mark.parametrize(
    "edge_count",
    [
        24,
        pytest.param(
            96, marks=pytest.mark.xfail(reason="bug 1210: a search takes 0.25 s per edge", raises=OpenBugError)
        ),
    ],
)
def test_one_working_edge_is_found_within_10_s_after_a_long_outage(edge_count):
    async def run_scenario(fleet):
        await fleet.start_districts([1] * 24 + [0] * (edge_count - 24), capacity=40)
        for edge in fleet.edges:
            edge.kill()
        await asyncio.sleep(30)
        fleet.edges[5].start()
        await asyncio.sleep(11)
        with expect_open_bug():
            assert fleet.measure_on_time_fraction(fleet.now_s - 1) == 1

    run_virtual_fleet(run_scenario)


def test_all_cameras_leave_a_slow_network_within_9_s_and_open_two_sessions_at_most():
    async def run_scenario(fleet):
        district, *_ = await fleet.start_districts([24, 2, 2], capacity=40)
        start_s = fleet.now_s
        for camera in fleet.cameras:
            camera.network.get_delay_s = lambda edge, time_s: 0.1 * (edge is fleet.edges[0])
        await asyncio.sleep(60)
        assert fleet.measure_on_time_fraction(start_s + 9) == 1 and fleet.opened_count <= 2 * len(district)

    run_virtual_fleet(run_scenario)


def test_cameras_that_are_often_late_by_themselves_also_leave_a_slow_network():
    async def run_scenario(fleet):
        await fleet.start_districts([8, 1, 1], capacity=40)
        for camera in fleet.cameras:
            camera.network.get_delay_s = lambda edge, time_s: (
                0.15 * (edge is fleet.edges[0]) + 0.1 * (int(time_s * 10) % 3 == 0)
            )
        await asyncio.sleep(14)
        assert fleet.edges[0].camera_count == 0

    run_virtual_fleet(run_scenario)
