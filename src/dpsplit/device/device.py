"""Both halves of a device in one event loop, for synthetic frames. They exchange the same messages by direct calls.

A server can time the pixel work of such a device, so a real camera uses `CameraDevice`, which has two processes.
"""

from collections.abc import Callable

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import Graphs, load_graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.device.camera_state import CameraStateMachine, SourceKind
from dpsplit.device.driver import CallAt, Driver, lock_device_key
from dpsplit.device.frames import Camera, DetectionResult, Frame
from dpsplit.device.model_work import ModelWork, UpdateRunner
from dpsplit.device.models import load_first_model
from dpsplit.device.pacing import Pacing
from dpsplit.device.transitions import DeliverResult, EncodeFrame, FrameDue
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
        create_detector: Callable[[Graphs, Model, CameraView], CameraDetector] = CameraDetector,
        call_at: CallAt | None = None,
    ) -> None:
        graphs = graphs or load_graphs(runtime.configuration.model.graph_directory)
        held, self.detector = load_first_model(runtime, lambda model: create_detector(graphs, model, camera.view))
        self._runtime, self._on_result = runtime, on_result
        self._tick_s = 0.0
        self.driver = Driver(
            runtime, camera, held, home_edge=home_edge, send_message=self._send_to_camera, call_at=call_at
        )
        self.camera = CameraStateMachine(
            self.detector,
            runtime.configuration.privacy.build_profile(),
            Pacing(period_s=1 / camera.view.fps, lead_s=0),
            SourceKind.LIVE,
            send_message=self.driver.handle_message,
            on_result=on_result,
            get_time_s=lambda: self._tick_s,  # the link's timers cannot expire during the pixel work
        )
        self._model_work = ModelWork(self.camera, graphs, camera, run_update)
        if run_update:
            self.driver.trainer.start_up_s = 0

    async def run(self) -> None:
        try:
            with lock_device_key(self._runtime):
                await self.driver.run()
        finally:
            for task in self._model_work.tasks:
                task.cancel()

    async def wait_until_online(self) -> None:
        await self.driver.wait_until_online()

    def submit_frame(self, frame: Frame) -> None:
        """Issue a tick at the frame's capture time, and then queue the frame."""
        self._tick_s = frame.captured_at_s
        self.driver.handle_input(FrameDue(frame.index, frame.timestamp_s, frame.captured_at_s))
        self.camera.submit_frame(frame)

    def _send_to_camera(self, message: object) -> None:
        self.camera.handle_message(message)
        if not isinstance(message, (EncodeFrame, DeliverResult)):
            self._model_work.handle_message(message)
