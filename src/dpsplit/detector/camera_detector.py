"""All pixel work of one camera. Everything here derives from the clean frame, and stays on the device."""

from dpsplit.detector.boxes import compute_local_boxes, fuse_reply
from dpsplit.detector.closeups import CloseupMonitor
from dpsplit.detector.drift import DriftProcess
from dpsplit.detector.emission import Observation, draw_objects
from dpsplit.detector.frames import Boxes, Pixels, get_planes
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import INPUT_SCALES, Network
from dpsplit.detector.sampling import CameraImage, fit_image
from dpsplit.detector.shifting import CandidateShifter
from dpsplit.detector.stillness import StillnessMonitor
from dpsplit.detector.view import CameraView
from dpsplit.detector.view_state import ViewMonitor
from dpsplit.detector.warp import SecretWarp
from dpsplit.privacy.emission import EmittedObjects

# A board is slow while the network has skipped more than this share of the recent frames.
_SLOW_SKIPPED_SHARE = 0.25
# The weight of the latest frame in that share.
_SKIPPED_SHARE_WEIGHT = 1 / 16


class CameraDetector:
    """Only one thread at a time may call its methods, apart from `prepare_model`. It keeps no image."""

    def __init__(self, graphs: Graphs, model: Model, view: CameraView) -> None:
        self.view = view
        self.network = Network(graphs, model, view.letterbox.content_size[1])
        self._warp = SecretWarp(view)
        self._monitor = ViewMonitor(view)
        self._stillness = StillnessMonitor()
        self.closeups = CloseupMonitor()
        self._drift = DriftProcess()
        self._shifter: CandidateShifter | None = None
        self._skipped_share = 0.0

    @property
    def model(self) -> Model:
        return self.network.model

    @property
    def is_skipping(self) -> bool:
        """Whether the network has recently skipped many frames. Any thread may read this."""
        return self._skipped_share > _SLOW_SKIPPED_SHARE

    def prepare_model(self, model: Model) -> None:
        """Do the slow part of `load_model`. Raise InvalidInputError if `model` cannot run."""
        self.network.prepare_model(model)

    def load_model(self, model: Model) -> None:
        """Use `model` from now on, or raise InvalidInputError and change nothing."""
        self.network.load_model(model)
        self._shifter = None

    def build_input(self, image: CameraImage) -> Pixels:
        """Return the network's input: letterboxed, masked, and secretly distorted."""
        return self._warp.transform_frame(image, INPUT_SCALES[self.network.name])

    def mask_frame(self, image: CameraImage) -> Pixels:
        """Return a training frame: letterboxed and masked RGB of `INPUT_SHAPE`."""
        return self._warp.mask_frame(image)

    def observe_frame(self, image: CameraImage, *, timestamp_s: float) -> Observation:
        """Run the network on `image`."""
        image = fit_image(image, self.view.letterbox)
        frame = self._warp.stack_frame(image, INPUT_SCALES[self.network.name])
        motion = self.network.background.add_frame(frame.planes, timestamp_s)
        candidates = self.network.detect_objects({"image": frame.blocks[None], "motion": motion[None]})
        self._shifter = CandidateShifter(candidates, frame.planes, timestamp_s)
        self._latest_stillness = self._stillness.measure_candidates(candidates, timestamp_s)
        return self._build_observation(image, candidates, timestamp_s, is_skipped=False)

    def shift_observation(self, image: CameraImage, *, timestamp_s: float, is_deferred: bool = False) -> Observation:
        """Move the latest detection to `image`, without the network. It runs only if this model has no earlier one.

        With `is_deferred`, `observe_frame` gets the same image next.
        """
        if self._shifter is None or timestamp_s < self._shifter.timestamp_s:
            return self.observe_frame(image, timestamp_s=timestamp_s)
        image = fit_image(image, self.view.letterbox)
        planes = get_planes(self._warp.transform_frame(image, input_scale=1))
        if not is_deferred:
            self.network.background.skip_frame(planes)
        candidates = self._shifter.shift_candidates(planes, timestamp_s)
        return self._build_observation(image, candidates, timestamp_s, is_skipped=True)

    def _build_observation(
        self, image: CameraImage, candidates: Boxes, timestamp_s: float, *, is_skipped: bool
    ) -> Observation:
        monitor = self._monitor
        monitor.observe_frame(image, timestamp_s)  # without the warp, whose gains would give a covered camera edges
        self._skipped_share += _SKIPPED_SHARE_WEIGHT * (is_skipped - self._skipped_share)
        return Observation(
            candidates,
            monitor.covered_probability,
            monitor.moved_probability,
            self._latest_stillness,
            is_slow=self.is_skipping or self.network.name == "small",
            drift=self._drift.draw_drift(timestamp_s),
            score_gains=self.closeups.measure_gains(candidates, self.model.spec, timestamp_s),
        )

    def draw_objects(self, observation: Observation) -> EmittedObjects:
        return draw_objects(observation)

    def decode_result(self, observation: Observation, reply: bytes | None) -> Boxes:
        """Return the rows of `fuse_reply`."""
        return fuse_reply(compute_local_boxes(observation.candidates), reply)
