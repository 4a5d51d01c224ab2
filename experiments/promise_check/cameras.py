"""Runs many devices of the product in one process, with a detector that reports the scene of walks.py.

They supply the load and the rounds' 200 uploads, which are random vectors. Usage: cameras.py FPS DEVICE...
"""

import asyncio
import logging
import math
import random
import sys
import time
import types
from pathlib import Path

import numpy as np
from walks import get_person_x

from dpsplit.configuration.deployment import load_configuration
from dpsplit.detector.emission import Observation, draw_objects
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.view import CameraView
from dpsplit.device.device import Device
from dpsplit.device.frames import Camera, Frame
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

PIXELS = np.zeros((192, 256, 3), np.uint8)
RESULT_FIELDS = "frame_index", "source", "model_version", "model_digest", "incarnation", "sequence", "reply"


class ScriptedDetector:
    def __init__(self, graphs, model, view):
        self.model = model
        self.view = view
        self.network = types.SimpleNamespace(model=model, name="large", preferred_name="large")

    def prepare_model(self, model):
        pass

    def load_model(self, model):
        self.model = model

    def mask_frame(self, pixels):
        return pixels

    def observe_frame(self, pixels, *, timestamp_s):
        x = get_person_x(timestamp_s + time.time() - time.monotonic())
        rows = [] if x is None else [[256 * x - 12, 70, 256 * x + 12, 130, 0.95, 0]]
        return Observation(np.array(rows, np.float32).reshape(-1, 6))

    def draw_objects(self, observation):
        return draw_objects(observation)


async def draw_update(source, model, frames, mechanism, timeout_s):
    return mechanism.clip_update(np.random.default_rng().normal(size=model.get_trainable_vector().size))


async def run_device(configuration, graphs, name, fps):
    from sitecustomize import append_record

    def record_result(result):
        fields = {field: getattr(result, field) for field in RESULT_FIELDS}
        append_record(name, "result", fields | {"reason": result.reason and str(result.reason)})

    device = Device(
        Runtime(configuration, Role.DEVICE, name),
        camera=Camera(view=CameraView(fps=fps, warp_secret=bytes(32))),
        on_result=record_result,
        home_edge=f"edge-{int(name.rpartition('-')[2]) % len(configuration.edges)}",
        graphs=graphs,
        run_update=draw_update,
        create_detector=ScriptedDetector,
    )
    task = asyncio.create_task(device.run())
    start_s = time.monotonic() - random.random() / fps
    index = 0
    while not task.done():
        index = max(index + 1, math.ceil((time.monotonic() - start_s) * fps))
        await asyncio.sleep(start_s + index / fps - time.monotonic())
        now_s = time.monotonic()
        append_record(name, "frame", index)
        device.submit_frame(Frame(index, start_s + index / fps, now_s, PIXELS))
    append_record(name, "device_ended", repr(task.exception()))


async def run_devices(fps, *names):
    configuration = load_configuration(Path())
    graphs = load_graphs()
    draw_objects(Observation(np.array([[0, 0, 9, 9, 0.9, 0]], np.float32)))  # loads its kernels
    await asyncio.gather(*(run_device(configuration, graphs, name, float(fps)) for name in names))


if __name__ == "__main__":
    logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(name)s %(message)s")
    asyncio.run(run_devices(*sys.argv[1:]))
