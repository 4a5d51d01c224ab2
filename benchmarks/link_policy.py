"""Runs the devices' and edges' policies through faults on a virtual clock, against modelled workers and networks.

The figures show what the policies cost, without the limits of any machine. `dpsplit simulate` measures real processes.
"""

import argparse
import asyncio
import csv
import gzip
import json
import math
import random
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))

from tests.support.virtual_fleet import FPS, Link, run_virtual_fleet

TRACE_INTERVAL_S = 0.2
MEAN_PAUSE_S = 0.03  # at half of the time


def summarize_run(fleet, start_s, cameras=None):
    """Return the figures of the time since `start_s`, at which the fleet's counts were reset."""
    duration_s = fleet.now_s - start_s
    seconds = range(min(10, int(duration_s)))
    camera_minutes = len(fleet.cameras) * duration_s / 60
    return {
        "on_time_percent": round(100 * fleet.measure_on_time_fraction(start_s, cameras=cameras), 2),
        "on_time_percent_by_second": [
            round(100 * fleet.measure_on_time_fraction(start_s + index, start_s + index + 1, cameras), 1)
            for index in seconds
        ],
        "sessions_per_camera_minute": round(fleet.opened_count / camera_minutes, 3),
        "attempts_per_camera_minute": round(fleet.attempt_count / camera_minutes, 3),
        "moves_per_camera": round(
            sum(time_s > start_s for camera in fleet.cameras for time_s in camera.move_times_s) / len(fleet.cameras), 3
        ),
        "probes_per_camera_minute": round(fleet.probe_count / camera_minutes, 3),
        "session_reasons": dict(fleet.reason_counts),
        "departures": {fault or "asked": count for fault, count in fleet.departure_counts.items()},
        "per_release": {
            name: round(count / fleet.datagram_counts["release"], 4)
            for name, count in {**fleet.datagram_counts, "timer": fleet.timer_count}.items()
            if name != "release"
        },
    }


async def measure_recovery(fleet):
    start_s = fleet.now_s
    await asyncio.sleep(5)
    return summarize_run(fleet, start_s)["on_time_percent_by_second"]


async def run_healthy_fleet(fleet, options):
    await fleet.start_districts([options.district_size] * options.edge_count, capacity=2 * options.district_size)
    start_s = fleet.now_s
    await asyncio.sleep(10)
    return summarize_run(fleet, start_s)


async def kill_edges(fleet, options, fraction):
    count = max(1, round(fraction * options.edge_count))
    districts = await fleet.start_districts(
        [options.district_size] * options.edge_count, capacity=3 * options.district_size
    )
    start_s = fleet.now_s
    for edge in fleet.edges[:count]:
        edge.kill()
    while not all(camera.has_standby for camera in fleet.cameras) or fleet.now_s < start_s + 4:  # noqa: ASYNC110
        await asyncio.sleep(0.1)
    displaced = [camera for district in districts[:count] for camera in district]
    lost_counts = sorted(camera.count_lost_frames(start_s - 1) for camera in displaced)
    return summarize_run(fleet, start_s) | {
        "lost_frames_median_max": [lost_counts[len(lost_counts) // 2], lost_counts[-1]],
        "standby_s": round(fleet.now_s - start_s, 1),
    }


async def overload_district(fleet, options):
    size = options.district_size
    (district, *_) = await fleet.start_districts([6 * size] + [size] * (options.edge_count - 1), capacity=8 * size)
    for edge in fleet.edges[1:]:
        edge.capacity = 2 * size
    await asyncio.sleep(2 + random.random())
    start_s = fleet.now_s
    fleet.edges[0].capacity = 2 * size
    utilizations = []
    for _ in range(40):
        await asyncio.sleep(1)
        utilizations.append(round(fleet.edges[0].camera_count / fleet.edges[0].capacity, 2))
    return summarize_run(fleet, start_s, district) | {"utilization_min_last": [min(utilizations), utilizations[-1]]}


async def overload_fleet(fleet, options):
    await fleet.start_districts([options.district_size] * options.edge_count, capacity=2 * options.district_size)
    start_s = fleet.now_s
    for edge in fleet.edges:
        edge.capacity = options.district_size / 1.6
        await asyncio.sleep(0.02)
    await asyncio.sleep(30)
    result = summarize_run(fleet, start_s)
    result["on_time_percent_of_capacity"] = round(160 * fleet.measure_on_time_fraction(start_s + 2), 1)
    result["releases_per_capacity"] = round(1.6 * fleet.datagram_counts["release"] / len(fleet.cameras) / FPS / 30.5, 2)
    for edge in fleet.edges:
        edge.capacity = 2 * options.district_size
    return result | {"recovery": await measure_recovery(fleet)}


async def delay_fleet(fleet, options, delay_s):
    await fleet.start_districts([options.district_size] * options.edge_count, capacity=2 * options.district_size)
    start_s = fleet.now_s
    for camera in fleet.cameras:
        camera.network.get_delay_s = lambda edge, time_s: delay_s * (time_s < start_s + 60)
    await asyncio.sleep(60)
    return summarize_run(fleet, start_s) | {"recovery": await measure_recovery(fleet)}


async def stall_cameras(fleet, options):
    await fleet.start_districts([options.district_size] * options.edge_count, capacity=2 * options.district_size)
    start_s = fleet.now_s
    for camera in random.sample(fleet.cameras, round(0.3 * len(fleet.cameras))):
        camera.network.stalled_until_s = start_s + 1
    await asyncio.sleep(10)
    return summarize_run(fleet, start_s)


async def slow_down_host(fleet, options):
    size = options.district_size
    (district, *_) = await fleet.start_districts([4 * size] + [size] * 7, capacity=8 * size)
    start_s = fleet.now_s
    fleet.edges[0].host_capacity = 2.4 * size
    utilizations = []
    for _ in range(18):
        await asyncio.sleep(10)
        utilizations.append(round(fleet.edges[0].camera_count / fleet.edges[0].host_capacity, 2))
    later_percent = round(100 * fleet.measure_on_time_fraction(start_s + 10, cameras=district), 2)
    return summarize_run(fleet, start_s, district) | {"utilizations": utilizations, "after_10_s": later_percent}


async def pause_edges(fleet, options, first_fraction, other_fraction):
    """For 2 minutes, hypervisors withhold these fractions of the first edge's time and of the others', in pauses."""
    (district, *_) = await fleet.start_districts(
        [options.district_size] * options.edge_count,
        capacity=3 * options.district_size,
        create_link=lambda: Link(0.03, 0.05),
    )
    start_s = fleet.now_s
    fractions = [first_fraction] + [other_fraction] * (options.edge_count - 1)
    tasks = [
        asyncio.create_task(edge.pause_repeatedly(fraction, MEAN_PAUSE_S * (0.5 + fraction)))
        for edge, fraction in zip(fleet.edges, fractions, strict=True)
    ]
    await asyncio.sleep(120)
    for task in tasks:
        task.cancel()
    return summarize_run(fleet, start_s) | {
        "first_district_percent_by_20_s": [
            round(100 * fleet.measure_on_time_fraction(start_s + offset_s, start_s + offset_s + 20, district), 2)
            for offset_s in range(0, 120, 20)
        ]
    }


async def delay_edge(fleet, options):
    """Round trips to one edge take 100 ms longer. A sixth of the cameras also read their replies late."""
    (district, *_) = await fleet.start_districts(
        [4 * options.district_size] + [1] * 5, capacity=8 * options.district_size
    )
    start_s = fleet.now_s
    for index, camera in enumerate(district):
        camera.network.get_delay_s = lambda edge, time_s, index=index: (
            0.1 * (edge is fleet.edges[0]) + 0.1 * (index % 6 == 0 and int(time_s * 10 + index) % 3 == 0)
        )
    await asyncio.sleep(40)
    times_s = sorted(
        min([time_s for time_s in item.move_times_s if time_s > start_s] or [math.inf]) for item in district
    )
    return summarize_run(fleet, start_s, district) | {
        "moved_50_95_100_percent_s": [
            round(times_s[int(share * (len(times_s) - 1))] - start_s, 1) for share in (0.5, 0.95, 1)
        ]
    }


async def run_crash_loop(fleet, options):
    """For 5 minutes, an edge runs for 12 s and is down for 6."""
    (district, *_) = await fleet.start_districts([options.district_size] * 6, capacity=3 * options.district_size)
    start_s = fleet.now_s
    while fleet.now_s < start_s + 300:
        fleet.edges[0].kill()
        await asyncio.sleep(6)
        fleet.edges[0].start()
        await asyncio.sleep(12)
    lost_counts = [camera.count_lost_frames(start_s - 1) for camera in district]
    return summarize_run(fleet, start_s, district) | {
        "sessions_per_camera_of_the_district": round(fleet.opened_count / len(district), 2),
        "lost_frames_mean_max": [round(sum(lost_counts) / len(district), 1), max(lost_counts)],
    }


async def measure_return(fleet, duration_s):
    """Return the figures of the time after an outage of every camera."""
    start_s = fleet.now_s
    fleet.reset_counts()
    await asyncio.sleep(duration_s)
    fractions = [fleet.measure_on_time_fraction(start_s + index, start_s + index + 1) for index in range(duration_s)]
    return summarize_run(fleet, start_s) | {
        "seconds_below_99_percent": sum(fraction < 0.99 for fraction in fractions),
        "sessions_per_camera": round(fleet.opened_count / len(fleet.cameras), 2),
        "attempts_per_camera": round(fleet.attempt_count / len(fleet.cameras), 2),
        "accountant_calls_per_camera": round(fleet.list_count / len(fleet.cameras), 2),
    }


def limit_handshakes(fleet, options):
    """A control process opens the sessions of a real district in about a second."""
    for edge in fleet.edges:
        edge.handshake_duration_s = 1 / options.district_size


async def cut_links(fleet, options):
    await fleet.start_districts([options.district_size] * options.edge_count, capacity=2 * options.district_size)
    limit_handshakes(fleet, options)
    end_s = fleet.now_s + 20
    for camera in fleet.cameras:
        camera.network.get_delay_s = lambda edge, time_s: math.inf if time_s < end_s else 0
    await asyncio.sleep(20)
    return await measure_return(fleet, 40)


async def restart_edges(fleet, options):
    """All edges are down for 15 s, and then return evenly over 20 s."""
    await fleet.start_districts([options.district_size] * options.edge_count, capacity=2 * options.district_size)
    limit_handshakes(fleet, options)
    for index, edge in enumerate(fleet.edges):
        edge.kill()
        asyncio.get_running_loop().call_later(15 + 20 * index / len(fleet.edges), edge.start)
    await asyncio.sleep(15)
    return await measure_return(fleet, 60)


async def start_fleet(fleet, options):
    """All cameras start within 3 s, and a control process needs 10 s for the first sessions of its district."""
    fleet.add_edges(options.edge_count, capacity=2 * options.district_size)
    for edge in fleet.edges:
        edge.handshake_duration_s = 10 / options.district_size
    await asyncio.sleep(2)
    for edge in fleet.edges * options.district_size:
        asyncio.get_running_loop().call_later(random.uniform(0, 3), fleet.add_cameras, edge, 1)
    result = await measure_return(fleet, 60)
    return result | {
        "standby_percent": round(100 * sum(camera.has_standby for camera in fleet.cameras) / len(fleet.cameras))
    }


async def replay_trace(fleet, options):
    with gzip.open(options.trace, "rt") as lines:
        round_trips_s = [float(row["round_trip_ms"] or math.inf) / 1000 for row in csv.DictReader(lines)]
    await fleet.start_districts([options.district_size] * options.edge_count, capacity=2 * options.district_size)
    start_s = fleet.now_s
    duration_s = 60
    samples_s = []
    for camera in fleet.cameras:
        first_index = random.randrange(len(round_trips_s) - 1000)
        part_s = round_trips_s[first_index : first_index + 1000]
        samples_s += part_s[: round(duration_s / TRACE_INTERVAL_S)]
        camera.network = Link(0, 0)
        camera.network.get_delay_s = lambda edge, time_s, part_s=part_s: part_s[
            int((time_s - start_s) / TRACE_INTERVAL_S)
        ]
    await asyncio.sleep(duration_s)
    below_percent = round(100 * sum(sample_s <= 0.11 for sample_s in samples_s) / len(samples_s), 2)
    return summarize_run(fleet, start_s) | {"round_trips_within_110_ms_percent": below_percent}


CASES = {
    "healthy": (run_healthy_fleet,),
    "one_edge_dies": (kill_edges, 0),
    "quarter_of_the_edges_die": (kill_edges, 0.25),
    "half_of_the_edges_die": (kill_edges, 0.5),
    "hot_district": (overload_district,),
    "overload": (overload_fleet,),
    "half_late": (delay_fleet, 0.064),
    "fifth_late": (delay_fleet, 0.049),
    "stall": (stall_cameras,),
    "slow_host": (slow_down_host,),
    "slow_network": (delay_edge,),
    "one_edge_pauses": (pause_edges, 0.4, 0.1),
    "all_edges_pause": (pause_edges, 0.4, 0.4),
    "crash_loop": (run_crash_loop,),
    "link_outage": (cut_links,),
    "power_loss": (restart_edges,),
    "cold_start": (start_fleet,),
    "trace": (replay_trace,),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}; by default all")
    parser.add_argument("--edge-count", type=int, default=24)
    parser.add_argument("--district-size", type=int, default=50)
    parser.add_argument("--trace", type=Path, help="a compressed table with a round_trip_ms column, at 5 rows/s")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for name in options.cases or [name for name in CASES if name != "trace" or options.trace]:
        scenario, *arguments = CASES[name]
        print(json.dumps({name: run_virtual_fleet(scenario, options, *arguments, seed=options.seed)}), flush=True)


if __name__ == "__main__":
    main()
