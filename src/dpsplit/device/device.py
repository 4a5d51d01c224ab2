"""A device whose pixel work runs in its driver's event loop, for synthetic frames.

A server can time that work, so a real camera uses `CameraDevice`, which runs the same parts in two processes.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import Graphs, load_graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.device.driver import Driver, lock_device_key
from dpsplit.device.frame_processor import (
    FrameDetector,
    FrameProcessor,
    UpdateRunner,
    build_update_source,
    compute_update_in_child,
)
from dpsplit.device.frames import Camera, DetectionResult, Frame
from dpsplit.device.models import load_first_model
from dpsplit.device.trainer import CHILD_START_UP_S
from dpsplit.device.transitions import DeliverResult, EncodeFrame, FrameDue, FrameEncoded
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.transport.runtime import Runtime


class Device:
    """Construct it inside an event loop, keep `run` running, and call `submit_frame` from that loop.

    `on_result` receives one result per frame, in order. Frames get local results until the device is online.
    """

    def __init__(
        self,
        runtime: Runtime,
        *,
        camera: Camera,
        on_result: Callable[[DetectionResult], None],
        home_edge: str,
        graphs: Graphs | None = None,
        run_update: UpdateRunner | None = None,
        create_detector: Callable[[Graphs, Model, CameraView], FrameDetector] = CameraDetector,
    ) -> None:
        graphs = graphs or load_graphs(runtime.configuration.model.graph_directory)
        held, detector = load_first_model(runtime, lambda model: create_detector(graphs, model, camera.view))
        profile = runtime.configuration.privacy.build_profile()
        self._runtime = runtime
        self.processor = FrameProcessor(detector, profile, on_result)
        self._update_source = build_update_source(graphs, camera)
        self._run_update = run_update or compute_update_in_child
        self.start_up_s = 0 if run_update else CHILD_START_UP_S
        self.detector = detector
        self.driver = Driver(runtime, camera, held, self, home_edge=home_edge)

    async def run(self) -> None:
        with lock_device_key(self._runtime):
            await self.driver.run()

    async def wait_until_online(self) -> None:
        await self.driver.wait_until_online()

    def submit_frame(self, frame: Frame) -> None:
        self._frame = frame
        self.driver.handle_input(FrameDue(frame.index, frame.timestamp_s, frame.captured_at_s))

    def encode_frame(self, order: EncodeFrame) -> FrameEncoded:
        return self.processor.encode_frame(order, self._frame)

    def deliver_result(self, outcome: DeliverResult) -> None:
        self.processor.accept_outcome(outcome)

    async def load_model(self, model: Model) -> None:
        self.detector.load_model(model)

    async def compute_update(self, model: Model, mechanism: UpdateMechanism, timeout_s: float) -> NDArray[np.int64]:
        frames = self.processor.take_training_frames()
        return await self._run_update(self._update_source, model, frames, mechanism, timeout_s)

    def discard_training_frames(self) -> None:
        self.processor.discard_training_frames()
