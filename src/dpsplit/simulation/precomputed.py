"""Pixel work that is computed once per clip, ahead of a run, for the devices of `fleet.precomputed_fraction`.

Such a device runs the production grid, decoys, state machine, sessions and rounds. Its objects are one of a few draws
from the initial model's candidates, and its results have no boxes, so the report's accuracy leaves it out.
"""

import random

import numpy as np

from dpsplit.detector.boxes import fuse_reply
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import FRAME_RATE_HZ, Boxes, Pixels
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.privacy.emission import EmittedObjects, Observation
from dpsplit.simulation.frame_bank import BankCamera
from dpsplit.simulation.simulated_camera import get_scene_index

_WARM_UP_STRIDE = 5  # every fifth frame of the clip gives the network its background
_DRAW_COUNT = 4
_NO_OBSERVATION = Observation(np.zeros((0, 6), np.float32))
_NO_BOXES = fuse_reply(_NO_OBSERVATION.candidates, None)


def observe_clip(detector: CameraDetector, scene: BankCamera) -> list[list[EmittedObjects]]:
    """Return `_DRAW_COUNT` draws of the objects of each frame of the clip."""
    first_index = next(index for index in range(2 * scene.frame_count) if scene.locate_frame(index) == 0)
    observations = [
        detector.observe_frame(scene.get_frame(first_index + offset), timestamp_s=offset / FRAME_RATE_HZ)
        for offset in (*range(1 - scene.frame_count, 0, _WARM_UP_STRIDE), *range(scene.frame_count))
    ][-scene.frame_count :]
    return [[detector.draw_objects(observation) for _ in range(_DRAW_COUNT)] for observation in observations]


class PrecomputedDetector:
    """A device's `FrameDetector` that looks its outputs up."""

    def __init__(
        self, draws: list[list[EmittedObjects]], scene: BankCamera, graphs: Graphs, model: Model, view: CameraView
    ) -> None:
        self._timestamp_s = 0.0
        self._draws, self._scene, self.model, self.view = draws, scene, model, view

    def prepare_model(self, model: Model) -> None:
        """No network runs, so there is nothing to prepare."""

    def load_model(self, model: Model) -> None:
        self.model = model

    def observe_frame(self, pixels: Pixels, *, timestamp_s: float) -> Observation:
        self._timestamp_s = timestamp_s
        return _NO_OBSERVATION

    def extrapolate_observation(self, timestamp_s: float) -> None:
        """Every frame is observed."""

    def draw_objects(self, observation: Observation) -> EmittedObjects:
        """Return a draw for the latest frame."""
        return random.choice(self._draws[self._scene.locate_frame(get_scene_index(self._timestamp_s))])

    def decode_result(self, observation: Observation, reply: bytes | None) -> Boxes:
        return _NO_BOXES
