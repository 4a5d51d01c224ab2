"""Both halves of a device in one event loop, for synthetic frames. They exchange the same messages by direct calls.

A server can time the pixel work of such a device, so a real camera uses `CameraDevice`, which has two processes.
"""

from collections.abc import Callable

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import Graphs, load_graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.device.camera_state import CameraStateMachine, SourceKind
from dpsplit.device.driver import Driver, lock_device_key
from dpsplit.device.frame_processor import FrameDetector, FrameProcessor
from dpsplit.device.frames import Camera, DetectionResult, Frame
from dpsplit.device.link import Link
from dpsplit.device.model_work import ModelWork, UpdateRunner, compute_update_in_child
from dpsplit.device.models import load_first_model
from dpsplit.device.pacing import Pacing
from dpsplit.device.transitions import DeliverResult, EncodeFrame, FrameDue, FrameEncoded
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
        held, self.detector = load_first_model(runtime, lambda model: create_detector(graphs, model, camera.view))
        self._runtime = runtime
        self._tick_s = 0.0
        self.processor = FrameProcessor(self.detector, runtime.configuration.privacy.build_profile(), on_result)
        self._camera = CameraStateMachine(
            self.processor,
            Pacing(period_s=1 / camera.view.fps, lead_s=0),
            SourceKind.LIVE,
            send_message=self._send_to_link,
            get_time_s=lambda: self._tick_s,  # the link's timers cannot expire during the pixel work
        )
        self._model_work = ModelWork(
            self.processor,
            graphs,
            camera,
            send_message=self._send_to_link,
            load_model=self._camera.queue_model,
            run_update=run_update or compute_update_in_child,
        )
        self._link = Link(self._send_to_camera)
        if run_update:
            self._link.start_up_s = 0
        self.driver = Driver(runtime, camera, held, self._link, home_edge=home_edge)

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
        self._camera.submit_frame(frame)

    def _send_to_camera(self, message: object) -> None:
        self._camera.handle_message(message)
        if not isinstance(message, (EncodeFrame, DeliverResult)):
            self._model_work.handle_message(message)

    def _send_to_link(self, message: object) -> None:
        if isinstance(message, FrameEncoded):
            self.driver.handle_input(message)
        else:
            self._link.handle_message(message)
