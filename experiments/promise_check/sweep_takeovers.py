"""Moves a takeover across noisy walks, frame by frame. Usage: sweep_takeovers.py BATCH_COUNT [SCENARIO...]

Releases come from the real mechanism, and pass through two workers' heads and counters. The first worker is flushed, as
after a planned move. Every walk goes forward. It is `doubled` if both workers count it, and `then_backward` if the
second adds a backward crossing. The first four totals are of an uninterrupted worker.
`missed_s` is the span of takeover times that lose a crossing.
"""

import collections
import math
import sys
from typing import NamedTuple

import numpy as np

from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate, Releases
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.detector.spec import DEFAULT_LOG_ASPECTS, ModelSpec
from dpsplit.privacy.emission import Observation, select_cells
from dpsplit.privacy.release import create_release
from dpsplit.protocol.camera_layout import CameraLayout, Line
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.messages import CameraDescription

SPEC = ModelSpec(class_names=("walker", "cyclist", "car"), priority_class="cyclist", log_aspects=DEFAULT_LOG_ASPECTS)
HALF_DURATION_S = 4  # the object is on the line at this time
WALK_COUNT, STRIDE = 400, 5


class Scenario(NamedTuple):
    speed: float = 30  # pixels per second
    size: tuple[int, int] = (24, 60)
    line_x: int = 128
    visible_s: float = HALF_DURATION_S  # on each side of the line
    interval_s: float = math.inf  # between two walks
    pause_s: float = 0  # just past the line
    fps: int = 10
    cost: int = 32_000
    score: float = 0.95
    hedge_count: int = 3


SCENARIOS = {
    "recorded": Scenario(visible_s=1.75, interval_s=5),
    "no_hedges": Scenario(visible_s=1.75, hedge_count=0),
    "slow": Scenario(speed=10),
    "slow_car": Scenario(speed=20, size=(70, 40)),
    "pause": Scenario(pause_s=1.5),
    "entry": Scenario(line_x=10),
    "car_entry": Scenario(speed=60, size=(70, 40), line_x=25),
    "faint_entry": Scenario(line_x=20, score=0.5),
    "exit": Scenario(line_x=246),
    "car_exit": Scenario(speed=60, size=(70, 40), line_x=231),
    "faint": Scenario(size=(11, 28), speed=15, score=0.5),
    "low_level": Scenario(cost=16_000),
    "5_fps": Scenario(fps=5),
}


def draw_payloads(scenario):
    (width, height), frame_count = scenario.size, 2 * HALF_DURATION_S * scenario.fps
    payloads, generator = [], np.random.default_rng()
    for _ in range(WALK_COUNT):
        phase, y = generator.random(), generator.uniform(90, 170)
        for index in range(frame_count):
            time_s = math.remainder((index + phase) / scenario.fps - HALF_DURATION_S, scenario.interval_s)
            paused_s = np.clip(time_s - 0.2 * width / scenario.speed, 0, scenario.pause_s)
            x = scenario.line_x + scenario.speed * (time_s - paused_s)
            left, right = np.clip([x - width / 2, x + width / 2], 0, 256)
            is_visible = right - left > 0.4 * width and abs(time_s) < scenario.visible_s
            rows = np.array([[left, y - height, right, y, scenario.score, 0]] * int(is_visible), np.float32)
            cells = select_cells(Observation(rows.reshape(-1, 6)), layout=SPEC.layout, sequence=index + 1)
            payloads.append(create_release(cells, cost=scenario.cost, layout=SPEC.layout).payload)
    return np.frombuffer(b"".join(payloads), np.uint8).reshape(WALK_COUNT, frame_count, -1)


def count_walks(scenario, payloads, start, end, epoch):
    """Return each walk's forward and backward crossings in a session that owns the frames from `start` to `end`."""
    count, x = len(payloads), scenario.line_x / 256
    feed, layout = WorkerFeed(lambda: 0, count), encode_message(CameraLayout((Line("gate", ((x, 1), (x, 0))),), ()))
    for index in range(count):
        feed.open_session(index, str(index), 1, CameraDescription(640, 480, 1.0, scenario.fps, "balanced", "1.0"))
        feed.start_stream(index, epoch)
    feed.run_command(FeedCommand(0, [LayoutUpdate(str(index), 1, layout) for index in range(count)]))
    for index in range(max(0, start - scenario.hedge_count), end):
        values = index + 1, index * 1000 // scenario.fps, scenario.cost, 1, index >= start
        columns = (np.full(count, value) for value in values)
        feed.process_releases(Releases(np.arange(count), *columns, payloads[:, index].copy()), SPEC)
    feed.close_sessions(range(count))
    crossings = decode_message(feed.run_command(FeedCommand(0)), FeedOutput).crossings
    indexes = [item.direction_index * count + int(item.device_id) for item in crossings]
    return np.bincount(indexes, minlength=2 * count).reshape(2, count)


def sweep_takeovers(name, batch_count):
    """Each batch has new walks, and takes every fifth frame as the takeover's."""
    scenario, totals = SCENARIOS[name], collections.Counter()
    for batch_index in range(batch_count):
        frame_count = (payloads := draw_payloads(scenario)).shape[1]
        reference, backward = count_walks(scenario, payloads, 0, frame_count, 1)
        totals.update(walks=WALK_COUNT, counted=np.sum(reference > 0), counted_twice=np.sum(reference > 1))
        totals.update(backward=np.sum(backward > 0))
        for index in range(2 * scenario.fps + batch_index % STRIDE, frame_count - 2 * scenario.fps, STRIDE):
            first, _ = count_walks(scenario, payloads, 0, index, 1)
            second, backward = count_walks(scenario, payloads, index, frame_count, 2)
            totals.update(takeovers=WALK_COUNT, missed=np.sum((first + second == 0) & (reference > 0)))
            totals.update(doubled=np.sum(first * second > 0), then_backward=np.sum(first * backward > 0))
    missed_s = totals.pop("missed") * STRIDE / totals["counted"] / scenario.fps
    print(name, *(f"{key}={value}" for key, value in totals.items()), f"missed_s={missed_s:.2f}", flush=True)


if __name__ == "__main__":
    for name in sys.argv[2:] or SCENARIOS:
        sweep_takeovers(name, int(sys.argv[1]))
