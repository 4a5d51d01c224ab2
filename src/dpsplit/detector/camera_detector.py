"""All pixel work of one camera. Everything here derives from the clean frame, and stays on the device."""

import collections
import dataclasses

from dpsplit.detector.boxes import compute_local_boxes, fuse_reply
from dpsplit.detector.extrapolation import extrapolate_candidates
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import Network
from dpsplit.detector.stillness import StillnessMonitor
from dpsplit.detector.view import CameraView, expand_frame
from dpsplit.detector.view_state import ViewMonitor
from dpsplit.detector.warp import SecretWarp
from dpsplit.privacy.emission import EmittedObjects, Observation, draw_objects

_MAX_EXTRAPOLATION_FACTOR = 4  # relative to the interval between the two observations


class CameraDetector:
    """Only one thread at a time may call its methods, apart from `prepare_model`."""

    def __init__(self, graphs: Graphs, model: Model, view: CameraView) -> None:
        self.view = view
        self.network = Network(graphs, model, view.letterbox.content_size[1])
        self._warp = SecretWarp(view)
        self._monitor = ViewMonitor(view)
        self._stillness = StillnessMonitor()
        self._history: collections.deque[tuple[float, Observation]] = collections.deque(maxlen=2)

    @property
    def model(self) -> Model:
        return self.network.model

    def prepare_model(self, model: Model) -> None:
        """Do the slow part of `load_model`. Raise InvalidInputError if `model` cannot run."""
        self.network.prepare_model(model)

    def load_model(self, model: Model) -> None:
        """Use `model` from now on, or raise InvalidInputError and change nothing."""
        self.network.load_model(model)
        self._history.clear()

    def build_input(self, pixels: Pixels) -> Pixels:
        """Return the network's input for a frame from `Letterbox.resize_image`: masked, and secretly distorted."""
        return self._warp.transform_frame(pixels)

    def observe_frame(self, pixels: Pixels, *, timestamp_s: float) -> Observation:
        pixels, monitor = expand_frame(pixels), self._monitor
        monitor.observe_frame(pixels, timestamp_s)  # the gain pattern would give a covered camera edges
        candidates = self.network.compute_candidates(self.build_input(pixels), timestamp_s)
        stillness = self._stillness.measure_candidates(candidates, timestamp_s)
        observation = Observation(candidates, monitor.covered_probability, monitor.moved_probability, stillness)
        self._history.append((timestamp_s, observation))
        return observation

    def extrapolate_observation(self, timestamp_s: float) -> Observation | None:
        """Predict `observe_frame` from its last two results with the current model. Return None without them."""
        if len(self._history) < 2:
            return None
        (earlier_s, earlier), (latest_s, latest) = self._history
        if not 0 < timestamp_s - latest_s <= _MAX_EXTRAPOLATION_FACTOR * (latest_s - earlier_s):
            return None
        factor = (timestamp_s - latest_s) / (latest_s - earlier_s)
        candidates = extrapolate_candidates(earlier.candidates, latest.candidates, factor)
        return dataclasses.replace(latest, candidates=candidates)

    def draw_objects(self, observation: Observation) -> EmittedObjects:
        return draw_objects(observation)

    def decode_result(self, observation: Observation, reply: bytes | None) -> Boxes:
        """Return the rows of `fuse_reply`."""
        return fuse_reply(compute_local_boxes(observation.candidates), reply)
