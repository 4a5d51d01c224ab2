"""The pixel work of one camera, frame by frame. Everything here derives from clean frames."""

import collections
import logging
import math
import time
from collections.abc import Sequence
from typing import NamedTuple

from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import Boxes
from dpsplit.detector.model import Model
from dpsplit.detector.sampling import CameraImage
from dpsplit.device.camera.network_pacer import NetworkPacer, Verdict
from dpsplit.device.camera.network_selector import NetworkSelector
from dpsplit.device.frames import Frame
from dpsplit.device.link_messages import FrameDetected, SlotTiming
from dpsplit.device.problem_log import ProblemLog
from dpsplit.device.training.training_data import TrainingFrame
from dpsplit.privacy.emission import EmittedObjects

_logger = logging.getLogger(__name__)


class ProcessedFrame(NamedTuple):
    frame: Frame
    slot_number: int | None  # None if it has no slot, or takes the next one
    model: Model
    candidates: Boxes
    boxes: Boxes  # the local result
    objects: EmittedObjects | None  # None for a repeated or dropped frame
    is_deferred: bool = False  # `FrameProcessor.detect_deferred_frame` must follow

    def build_message(self, timing: SlotTiming | None) -> FrameDetected:
        timestamp_s = self.frame.timestamp_s if self.frame.has_source_time else None
        return FrameDetected(self.frame.index, self.slot_number, timestamp_s, self.model.digest, self.objects, timing)


class FrameProcessor:
    """One thread calls `process_frame`. Any thread may call the other methods.

    A live source's frames skip the network while the CPU is too slow for all of them. With a `selector`, the small
    network comes before that.
    """

    def __init__(
        self,
        detector: CameraDetector,
        log_prefix: str = "",
        selector: NetworkSelector | None = None,
        *,
        has_one_core: bool = False,
    ) -> None:
        self.detector = detector
        self._pacer = NetworkPacer(has_one_core=has_one_core)
        self.max_delay_s = math.inf  # from a live frame's capture to its cells, if its reply is to be on time
        self._selector = selector
        self._log_prefix = log_prefix
        self._models: collections.deque[tuple[int, Model]] = collections.deque()  # with their first slots' numbers
        self._training_times_s: list[float] = []
        self.training_frames: list[TrainingFrame] = []
        self._previous_pixels: CameraImage | None = None
        self._latest: ProcessedFrame | None = None
        self._timestamp_s = -math.inf
        self._problems = ProblemLog(_logger)

    def queue_model(self, model: Model, first_slot_number: int) -> None:
        self._models.append((first_slot_number, model))

    def collect_training_frames(self, times_s: Sequence[float]) -> None:
        """Keep the first frame from each of these times on."""
        self._training_times_s = list(times_s)

    def discard_training_frames(self) -> None:
        self._training_times_s = []
        self.training_frames = []

    def process_frame(self, frame: Frame, slot_number: int | None) -> ProcessedFrame:
        """A call of the Python interface, which has no `slot_number` yet, gets the newest model."""
        is_call = slot_number is None and frame.assignment is None
        while self._models and (is_call or (slot_number is not None and self._models[0][0] <= slot_number)):
            self.detector.load_model(self._models.popleft()[1])
        self._timestamp_s = max(frame.timestamp_s, self._timestamp_s)
        verdict = self._judge_frame(frame)
        self._keep_training_frame(frame)
        model = self.detector.model
        if verdict is Verdict.DROP and self._latest is not None and self._latest.model is model:
            return ProcessedFrame(frame, slot_number, model, self._latest.candidates, self._latest.boxes, None)
        observation = self._observe_frame(frame, verdict)
        objects = None if frame.is_repeated else self.detector.draw_objects(observation)
        boxes = compute_local_boxes(observation.candidates)
        is_deferred = verdict is Verdict.DEFER
        self._latest = ProcessedFrame(frame, slot_number, model, observation.candidates, boxes, objects, is_deferred)
        return self._latest

    def detect_deferred_frame(self, processed: ProcessedFrame) -> ProcessedFrame:
        """Return the latest frame with the network's boxes in place of the shifted ones."""
        candidates = self._observe_frame(processed.frame, Verdict.DETECT).candidates
        return processed._replace(candidates=candidates, boxes=compute_local_boxes(candidates), is_deferred=False)

    def _get_selector(self) -> NetworkSelector | None:
        return self._selector if len(self.detector.network.model.network_names) > 1 else None

    def _judge_frame(self, frame: Frame) -> Verdict:
        """Choose the network, and whether it runs."""
        network = self.detector.network
        selector = self._get_selector()
        verdict = Verdict.DETECT
        if frame.assignment is not None:
            verdict = self._pacer.judge_frame(
                self._timestamp_s,
                frame.assignment.busy_s,
                remaining_s=frame.captured_at_s + self.max_delay_s - time.monotonic(),
                is_keyframe=frame.is_keyframe,
            )
        if selector and verdict in (Verdict.SKIP_OVERLOADED, Verdict.DROP):
            if selector.name == "large":
                self._pacer.forgive_debt()  # it was the large network's
                verdict = Verdict.DETECT
            selector.record_overload(self._timestamp_s)
        if selector and selector.name != network.preferred_name:
            network.preferred_name = selector.name
            _logger.info("%sthe %s network runs from now on, for the CPU's speed", self._log_prefix, selector.name)
        if network.preferred_name not in network.model.network_names:
            self._problems.log_problem(
                f"{self._log_prefix}the model has no {network.preferred_name} network, so the {network.name} one runs"
            )
        if verdict is Verdict.SKIP_OVERLOADED:
            self._problems.log_problem(f"{self._log_prefix}the CPU is too slow to detect in every frame")
        return verdict

    def _observe_frame(self, frame: Frame, verdict: Verdict) -> Observation:
        if verdict is not Verdict.DETECT:
            is_deferred = verdict is Verdict.DEFER
            return self.detector.shift_observation(frame.pixels, timestamp_s=self._timestamp_s, is_deferred=is_deferred)
        start_s = time.monotonic()
        observation = self.detector.observe_frame(frame.pixels, timestamp_s=self._timestamp_s)
        duration_s = time.monotonic() - start_s
        self._pacer.record_detection(duration_s)
        selector = self._get_selector()
        if selector:
            selector.record_detection(self._timestamp_s, duration_s)
        return observation

    def _keep_training_frame(self, frame: Frame) -> None:
        times_s = self._training_times_s
        if times_s and times_s[0] <= time.monotonic() and self._previous_pixels is not None:
            del times_s[0]
            previous_pixels, pixels = map(self.detector.mask_frame, (self._previous_pixels, frame.pixels))
            self.training_frames.append(TrainingFrame(previous_pixels, pixels, frame.index, frame.labels))
        self._previous_pixels = frame.pixels
