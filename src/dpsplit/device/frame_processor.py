"""The pixel work of one camera: it carries out the state machine's requests on the frames, and delivers the results."""

import collections
import dataclasses
import time
from collections.abc import Callable
from typing import Protocol

from dpsplit.common.errors import DpsplitError
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.device.frames import DetectionResult, Frame, Reason
from dpsplit.device.training_data import TrainingFrame
from dpsplit.device.transitions import DeliverResult, EncodeFrame, FrameEncoded
from dpsplit.privacy.emission import EmittedObjects, Observation, encode_objects
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import Profile
from dpsplit.privacy.spending import TokenBucket
from dpsplit.protocol.datagrams import DEADLINE_MS


class FrameDetector(Protocol):
    """The part of `CameraDetector` that a device uses."""

    view: CameraView

    @property
    def model(self) -> Model: ...

    def prepare_model(self, model: Model) -> None: ...

    def load_model(self, model: Model) -> None: ...

    def observe_frame(self, pixels: Pixels, *, timestamp_s: float) -> Observation: ...

    def draw_objects(self, observation: Observation) -> EmittedObjects: ...

    def decode_result(self, observation: Observation, reply: bytes | None) -> Boxes: ...


@dataclasses.dataclass(slots=True)
class _PendingFrame:
    frame: Frame
    model: Model
    observation: Observation
    tick_number: int
    outcome: DeliverResult | None = None


class FrameProcessor:
    """`on_result` receives one result for each frame, in order."""

    def __init__(self, detector: FrameDetector, profile: Profile, on_result: Callable[[DetectionResult], None]) -> None:
        self.detector = detector
        self._on_result = on_result
        self._pending: collections.deque[_PendingFrame] = collections.deque()
        self._training_frames: list[TrainingFrame] = []
        self._model_version: int | None = None
        self._timestamp_s = 0.0
        self._previous_pixels: Pixels | None = None
        self._bucket = TokenBucket(compute_limits(profile, fps=detector.view.fps))

    def encode_frame(self, request: EncodeFrame, frame: Frame) -> FrameEncoded:
        """Use `frame` for the request's tick.

        The state machine's limits count ticks. They are applied again here, to the frame's own index and timestamp,
        since a delayed link or a damaged file can put other frames on the ticks than the schedule assumed.
        """
        if request.is_training_frame and self._previous_pixels is not None:
            previous_pixels, pixels = map(self.detector.view.mask_frame, (self._previous_pixels, frame.pixels))
            self._training_frames.append(TrainingFrame(previous_pixels, pixels, frame.index, frame.labels))
        pending = self._observe_frame(frame, request.tick_number)
        is_reserved = request.reserved_indexes is None or frame.index in request.reserved_indexes
        if not (is_reserved and 0 < request.release_cost <= self._bucket.add_frame(self._timestamp_s)):
            return FrameEncoded(request.tick_number, None)
        self._bucket.spend_tokens(request.release_cost)
        objects, layout = self.detector.draw_objects(pending.observation), pending.model.spec.layout
        return FrameEncoded(request.tick_number, encode_objects(objects, layout=layout, sequence=request.sequence))

    def add_local_frame(self, frame: Frame, reason: Reason) -> None:
        """Give a local result to a frame that has no tick."""
        self._observe_frame(frame, 0).outcome = DeliverResult(0, reason, None, 0, None, None)
        self._deliver_results()

    def accept_outcome(self, outcome: DeliverResult) -> bool:
        """Return whether a frame awaited it. The outcome of a tick that had no frame is ignored."""
        for pending in self._pending:
            if pending.tick_number == outcome.tick_number:
                pending.outcome = outcome
                self._deliver_results()
                return True
        return False

    def expire_pending_frames(self) -> None:
        """Give a local result to each frame that awaits its outcome."""
        for pending in self._pending:
            if pending.outcome is None:
                pending.outcome = DeliverResult(pending.tick_number, Reason.TIMEOUT, None, 0, None, self._model_version)
        self._deliver_results()

    def get_candidates(self, frame_index: int) -> Boxes | None:
        """Return the network's output for a frame that has no result yet."""
        return next((each.observation.candidates for each in self._pending if each.frame.index == frame_index), None)

    def take_training_frames(self) -> list[TrainingFrame]:
        frames, self._training_frames = self._training_frames, []
        if not frames:
            raise DpsplitError("no frame was available for training")
        return frames

    def discard_training_frames(self) -> None:
        self._training_frames = []

    def _observe_frame(self, frame: Frame, tick_number: int) -> _PendingFrame:
        self._timestamp_s, self._previous_pixels = max(frame.timestamp_s, self._timestamp_s), frame.pixels
        observation = self.detector.observe_frame(frame.pixels, timestamp_s=self._timestamp_s)
        self._pending.append(pending := _PendingFrame(frame, self.detector.model, observation, tick_number))
        return pending

    def _deliver_results(self) -> None:
        while self._pending and (outcome := self._pending[0].outcome) is not None:
            pending = self._pending.popleft()
            frame, reason, reply = pending.frame, outcome.reason, outcome.reply
            if pending.tick_number:
                self._model_version = outcome.model_version
            boxes = self.detector.decode_result(pending.observation, reply)
            latency_ms = (time.monotonic() - frame.captured_at_s) * 1000
            if reply is not None and latency_ms > DEADLINE_MS:
                reason, reply, boxes = Reason.TIMEOUT, None, self.detector.decode_result(pending.observation, None)
            self._on_result(
                DetectionResult(
                    frame_index=frame.index,
                    timestamp_s=frame.timestamp_s,
                    source="local" if reply is None else "offloaded",
                    reason=reason,
                    model_version=self._model_version,
                    model_digest=pending.model.digest,
                    latency_ms=max(latency_ms, 0),
                    boxes=boxes,
                    sequence=outcome.sequence,
                    reply=reply,
                    incarnation=outcome.incarnation,
                    class_names=pending.model.class_names,
                    cost=outcome.cost,
                )
            )
