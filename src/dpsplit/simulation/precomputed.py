"""Pixel work that is computed once per clip, ahead of a run, for the devices of `fleet.precomputed_fraction`.

Such a device runs the production grid, decoys, state machine, sessions and rounds, but not the camera's half. Its
objects are one of a few draws from the initial model's candidates, and its results have no boxes, so the report's
accuracy leaves it out.
"""

import collections
import random
import time
import types
from typing import Any

import numpy as np

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.device.device import RELEASE_WAIT_S, Device
from dpsplit.device.frames import DetectionResult, Frame, Reason
from dpsplit.device.link_messages import CheckModel, LoadCheckedModel, ModelChecked
from dpsplit.device.training_data import TrainingFrame
from dpsplit.device.transitions import DeliverResult, SlotDue
from dpsplit.privacy.emission import EmittedObjects, encode_objects
from dpsplit.privacy.release import CleanCells
from dpsplit.protocol.datagrams import DEADLINE_MS
from dpsplit.simulation.frame_bank import BankCamera
from dpsplit.simulation.simulated_camera import get_scene_index
from dpsplit.transport.runtime import Runtime

_WARM_UP_STRIDE = 5  # every fifth frame of the clip gives the network its background
_DRAW_COUNT = 4
_NO_BOXES = np.zeros((0, 7), np.float32)


def observe_clip(detector: CameraDetector, scene: BankCamera) -> list[list[EmittedObjects]]:
    """Return `_DRAW_COUNT` draws of the objects of each frame of the clip."""
    first_index = next(index for index in range(2 * scene.frame_count) if scene.locate_frame(index) == 0)
    observations = [
        detector.observe_frame(scene.get_frame(first_index + offset), timestamp_s=offset / FRAME_RATE_HZ)
        for offset in (*range(1 - scene.frame_count, 0, _WARM_UP_STRIDE), *range(scene.frame_count))
    ][-scene.frame_count :]
    return [[detector.draw_objects(observation) for _ in range(_DRAW_COUNT)] for observation in observations]


def select_draw(draws: list[list[EmittedObjects]], scene: BankCamera, timestamp_s: float) -> EmittedObjects:
    return draws[scene.locate_frame(get_scene_index(timestamp_s))][int(random.random() * _DRAW_COUNT)]


def _build_idle_detector(graphs: Graphs, model: Model, view: CameraView) -> Any:
    """The frame processor of a precomputed device only holds its training frames."""
    return types.SimpleNamespace(model=model, view=view)


class PrecomputedDevice(Device):
    """Gives the driver each slot itself. It needs a `run_update` that reads the training frames' pixels by index."""

    def __init__(self, draws: list[list[EmittedObjects]], scene: BankCamera, runtime: Runtime, **options: Any) -> None:
        super().__init__(runtime, create_detector=_build_idle_detector, **options)
        self._draws, self._scene, self._model = draws, scene, self.detector.model
        self.driver.machine.reports_controller_calls = False
        self._pending: collections.deque[tuple[Frame, Model]] = collections.deque()

    def submit_frame(self, frame: Frame) -> None:
        """Call this at the time of the frame's release, which then needs no timer and finds the caches warm."""
        self._pending.append((frame, self._model))
        training_times_s = self.driver.machine.training_times_s
        if training_times_s and training_times_s[0] <= time.monotonic():
            self.processor.training_frames.append(TrainingFrame(frame.pixels, frame.pixels, frame.index, frame.labels))
        send_at_s = frame.captured_at_s + RELEASE_WAIT_S
        self.driver.handle_input(
            SlotDue(frame.index, frame.timestamp_s, frame.captured_at_s, send_at_s, self._get_cells), send_at_s
        )

    def _get_cells(self, sequence: int, cost: int) -> CleanCells:
        frame, model = self._pending[-1]
        objects = select_draw(self._draws, self._scene, frame.timestamp_s)
        return encode_objects(objects, layout=model.spec.layout, sequence=sequence)

    def _send_to_camera(self, message: object) -> None:
        if type(message) is DeliverResult:
            self._deliver_result(message, *self._pending.popleft())
        elif type(message) is CheckModel:  # a thread of low priority could be preempted while it holds the interpreter
            self._checked_model = message.model
            self.driver.handle_message(ModelChecked(message.model.digest, None))
        elif type(message) is LoadCheckedModel:
            self._model = self._checked_model
        else:
            super()._send_to_camera(message)

    def _deliver_result(self, outcome: DeliverResult, frame: Frame, model: Model) -> None:
        reason, reply, latency_ms = outcome.reason, outcome.reply, (time.monotonic() - frame.captured_at_s) * 1000
        if reply is not None and latency_ms > DEADLINE_MS:
            reason, reply = Reason.TIMEOUT, None
        self._on_result(
            DetectionResult(
                frame.index,
                frame.timestamp_s,
                "local" if reply is None else "offloaded",
                reason,
                outcome.model_version,
                model.digest,
                max(latency_ms, 0),
                _NO_BOXES,
                outcome.sequence,
                reply,
            )
        )
