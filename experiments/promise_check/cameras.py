"""Runs devices of the product whose detector follows a script, so that the true number of crossings is known.

Usage: cameras.py DIRECTORY FPS DEVICE... One person passes the middle of the picture every `CROSSING_INTERVAL_S`.
"""

import asyncio
import logging
import math
import random
import sys
import time
from pathlib import Path

import numpy as np

from dpsplit.configuration.deployment import load_configuration
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.view import CameraView
from dpsplit.device.device import Device
from dpsplit.device.frames import Camera, Frame
from dpsplit.privacy.emission import Observation, draw_objects
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

CROSSING_INTERVAL_S = 5
WALK_DURATION_S = 3.5
PIXELS = np.zeros((192, 256, 3), np.uint8)


class ScriptedDetector:
    def __init__(self, graphs, model, view):
        self.model, self.view, self.phase_s = model, view, 0

    def prepare_model(self, model):
        pass

    def load_model(self, model):
        self.model = model

    def observe_frame(self, pixels, *, timestamp_s):
        """The person is on the line whenever `timestamp_s + phase_s` is a multiple of the interval."""
        offset_s = math.remainder(timestamp_s + self.phase_s, CROSSING_INTERVAL_S)
        x = 128 + 30 * offset_s
        rows = [[x - 12, 70, x + 12, 130, 0.95, 0]] if abs(offset_s) < WALK_DURATION_S / 2 else []
        return Observation(np.array(rows, np.float32).reshape(-1, 6))

    def draw_objects(self, observation):
        return draw_objects(observation)

    def decode_result(self, observation, reply):
        return np.zeros((0, 7), np.float32)


def get_phase_s(name):
    return random.Random(name).uniform(0, CROSSING_INTERVAL_S)


async def draw_update(source, model, frames, mechanism, timeout_s):
    return mechanism.clip_update(np.random.default_rng().normal(size=model.get_trainable_vector().size))


async def run_device(configuration, graphs, name, fps):
    from sitecustomize import append_record

    def record_result(result):
        fields = (
            "frame_index",
            "source",
            "reason",
            "model_version",
            "model_digest",
            "incarnation",
            "sequence",
            "reply",
        )
        append_record(name, "result", {field: getattr(result, field) for field in fields})

    device = Device(
        Runtime(configuration, Role.DEVICE, name),
        camera=Camera(view=CameraView(fps=fps, warp_secret=bytes(32))),
        on_result=record_result,
        home_edge=f"edge-{int(name.rpartition('-')[2]) % len(configuration.edges)}",
        graphs=graphs,
        run_update=draw_update,
        create_detector=ScriptedDetector,
    )
    device.detector.phase_s = get_phase_s(name)
    task, start_s = asyncio.create_task(device.run()), time.monotonic() - random.random()
    while not task.done():
        index = math.floor((time.monotonic() - start_s) * fps) + 1
        await asyncio.sleep(start_s + index / fps - time.monotonic() + 0.001)
        append_record(name, "frame", index, now_s := time.monotonic())
        device.submit_frame(Frame(index, now_s, now_s, PIXELS))
    append_record(name, "device_ended", repr(task.exception()))


async def run_devices(directory, fps, *names):
    configuration, graphs = load_configuration(Path(directory)), load_graphs()
    await asyncio.gather(*(run_device(configuration, graphs, name, float(fps)) for name in names))


if __name__ == "__main__":
    logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(name)s %(message)s")
    asyncio.run(run_devices(*sys.argv[1:]))
