"""Both halves of a device in one event loop, for synthetic frames. They exchange the same messages by direct calls.

A server can time the pixel work of such a device, so a real camera uses `CameraDevice`, which has two processes.
"""

from collections.abc import Callable

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import Graphs, load_graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.device.camera.frame_processor import FrameProcessor
from dpsplit.device.camera.model_work import ModelWork, UpdateRunner
from dpsplit.device.camera.network_selector import NetworkSelector
from dpsplit.device.camera.result_queue import ResultQueue
from dpsplit.device.frames import Camera, DetectionResult, Frame
from dpsplit.device.link.driver import CallAt, lock_device_key
from dpsplit.device.link.models import load_first_model
from dpsplit.device.link.slot_runner import LinkPort, SlotRunner
from dpsplit.device.link.slot_schedules import LiveSlots
from dpsplit.device.link_messages import PlanSlots, SlotStarted
from dpsplit.device.source.slot_plan import Slot
from dpsplit.device.transitions import DeliverResult
from dpsplit.transport.runtime import Runtime

# From a real camera's capture to its release, as `benchmarks/camera_latency.py` measures it behind a long round trip.
RELEASE_WAIT_S = 0.026


class MeasuredSlots(LiveSlots):
    """Keeps `RELEASE_WAIT_S`. This device makes no request, so one that decoys imitate would never be undone."""

    def __init__(self) -> None:
        super().__init__(RELEASE_WAIT_S)

    def apply_request(self, status: int) -> None:
        pass

    def find_unprepared_number(self) -> int:
        """A frame is detected when its slot is planned, so a new model needs no lead."""
        return self._slots[-1].number + 1 if self._slots else self.next_number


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
        selector: NetworkSelector | None = None,
    ) -> None:
        graphs = graphs or load_graphs(runtime.configuration.model.graph_directory)
        held, self.detector = load_first_model(runtime, lambda model: create_detector(graphs, model, camera.view))
        self._runtime = runtime
        self._on_result = on_result
        self.processor = FrameProcessor(self.detector, selector=selector)
        # The link's timers are in this loop, and end each slot by its frame's deadline.
        self.results = ResultQueue(on_result, has_capture_times=True, has_timer=False)
        port = LinkPort(self._send_to_camera, self._send_to_camera, lambda: None, 0, lambda release_at_s: None)
        self._runner = SlotRunner(runtime, camera, held, MeasuredSlots(), port, home_edge=home_edge, call_at=call_at)
        self._runner.has_exact_times = True
        self.driver = self._runner.driver
        self._model_work = ModelWork(self.processor, graphs, camera, self._runner.handle_message, run_update)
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
        """Detect the frame, and give it a slot `RELEASE_WAIT_S` after its capture."""
        slot = Slot(frame.index, frame.timestamp_s)
        self._runner.handle_message(PlanSlots((slot,), frame.captured_at_s - frame.timestamp_s))
        processed = self.processor.process_frame(frame, slot.number)
        self._runner.handle_message(processed.build_message(None))
        self.results.add_frame(processed)

    def _send_to_camera(self, message: object) -> None:
        match message:
            case DeliverResult():
                self.results.handle_outcome(message)
            case SlotStarted():
                self.results.handle_slot(message)
            case _:
                self._model_work.handle_message(message)
