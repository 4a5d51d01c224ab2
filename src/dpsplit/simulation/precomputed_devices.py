"""The devices of `fleet.precomputed_fraction`, of which one process runs hundreds (journal/precomputed-devices.md).

Each has the production `Driver`, and so its own credentials, grants, sessions, noise and uploads. In place of the
camera's half, it looks up its objects in `precomputed.py`, and its results have no boxes.
"""

import asyncio
import bisect
import collections
import contextlib
import hashlib
import logging
import math
import random
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from dpsplit.clients.model_file import MODEL_FILE_NAME, ModelFileWriter, StoredModel
from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import get_temporary_path, write_file_atomically
from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.device import link_messages
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.driver import CallAt, Driver, lock_device_key
from dpsplit.device.events import ModelFileWritten
from dpsplit.device.frames import Camera, Reason
from dpsplit.device.model_work import UpdateRunner
from dpsplit.device.models import load_first_model
from dpsplit.device.training_data import TrainingFrame, UpdateSource
from dpsplit.device.transitions import DeliverResult, SlotDue
from dpsplit.privacy.emission import EmittedObjects, encode_objects
from dpsplit.privacy.release import CleanCells
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import DEADLINE_MS, get_digest_prefix
from dpsplit.simulation.fleet import DevicePlan
from dpsplit.simulation.frame_bank import BankCamera
from dpsplit.simulation.precomputed import DRAW_COUNT
from dpsplit.simulation.recorder import Recorder
from dpsplit.simulation.simulated_camera import get_scene_index
from dpsplit.transport.runtime import Runtime

_logger = logging.getLogger(__name__)


class LinkingModelWriter(ModelFileWriter):
    """Gives a device a hard link to its host's copy of a version. Copies of their own would take 72 GB in a fleet."""

    def __init__(self, runtime: Runtime, shared_directory: Path) -> None:
        super().__init__(runtime)
        self._shared_directory = shared_directory

    async def save_model(self, stored: StoredModel) -> None:
        key = hashlib.sha256(encode_message((stored.version, stored.approval))).hexdigest()
        shared_path = self._shared_directory / f"stored-{key}"
        path = self._runtime.data_directory / MODEL_FILE_NAME
        with contextlib.suppress(OSError):  # like a real device, it then downloads the model again after a restart
            if shared_path.exists():
                get_temporary_path(path).hardlink_to(shared_path)
                get_temporary_path(path).replace(path)
            else:
                write_file_atomically(path, encode_message(stored))
                shared_path.hardlink_to(path)
            self._runtime.emit_event(ModelFileWritten())


class PrecomputedDevice:
    """`run_update` must read the training frames' pixels by their indexes."""

    def __init__(
        self,
        plan: DevicePlan,
        runtime: Runtime,
        recorder: Recorder,
        *,
        camera: Camera,
        home_edge: str,
        scene: BankCamera,
        draws: Sequence[EmittedObjects],
        has_labels: bool,
        update_source: UpdateSource,
        run_update: UpdateRunner,
        model_directory: Path,
        call_at: CallAt,
        count_result: Callable[[Reason | None], None],
    ) -> None:
        self.plan = plan
        self.recorder = recorder
        self.runtime = runtime
        self._scene = scene
        self._draws = draws
        self._has_labels = has_labels
        self._update_source = update_source
        self._run_update = run_update
        self._count_result = count_result
        self._timestamp_s = 0.0  # of the latest slot
        self._pending_slots: collections.deque[tuple[float, int]] = collections.deque()  # capture and model prefix
        self._training_frames: list[TrainingFrame] = []
        self._update_task: asyncio.Task[None] | None = None
        held, self._checked_model = load_first_model(runtime, lambda model: model)
        self._load_checked_model()
        self.driver = Driver(
            runtime,
            camera,
            held,
            home_edge=home_edge,
            send_message=self._handle_message,
            call_at=call_at,
        )
        self.driver.models._writer = LinkingModelWriter(runtime, model_directory)
        self.driver.trainer.start_up_s = 0
        self._training_times_s = self.driver.machine.training_times_s

    async def run(self) -> None:
        with lock_device_key(self.runtime):
            await self.driver.run()

    def start_slot(self, frame_index: int, timestamp_s: float, captured_at_s: float) -> None:
        """Call this when the frame's release is due."""
        self.recorder.append_capture(frame_index, captured_at_s)
        self._timestamp_s = timestamp_s
        self._pending_slots.append((captured_at_s, self._model_prefix))
        if self._training_times_s and self._training_times_s[0] <= time.monotonic():
            position = self._scene.locate_frame(get_scene_index(timestamp_s))
            pixels = self._scene.clip.frames[position]
            labels = self._scene.clip.labels[position] if self._has_labels else None
            self._training_frames.append(TrainingFrame(pixels, pixels, frame_index, labels))
        send_at_s = captured_at_s + RELEASE_WAIT_S
        next_slot_s = send_at_s + 1 / self.plan.fps
        self.driver.handle_input(
            SlotDue(frame_index, timestamp_s, captured_at_s, send_at_s, self._get_cells, 0, 0, next_slot_s)
        )

    def _get_cells(self, sequence: int, cost: int) -> CleanCells:
        position = self._scene.locate_frame(round(self._timestamp_s * FRAME_RATE_HZ))
        objects = self._draws[int(DRAW_COUNT * (position + random.random()))]
        return encode_objects(objects, layout=self._layout, sequence=sequence)

    def _handle_message(self, message: object) -> None:
        if type(message) is DeliverResult:
            captured_at_s, model_prefix = self._pending_slots.popleft()
            latency_ms = (time.monotonic() - captured_at_s) * 1000
            reason = message.reason
            reply = message.reply
            if reply is not None and latency_ms > DEADLINE_MS:
                reason = Reason.TIMEOUT
                reply = None
            self.recorder.append_result(
                message.frame_index,
                message.sequence,
                message.model_version,
                model_prefix,
                latency_ms,
                reason,
                reply,
                reply is not None,
            )
            self._count_result(reason)
            return
        match message:
            case link_messages.CheckModel():
                self._checked_model = message.model
                self.driver.handle_message(link_messages.ModelChecked(message.model.digest, None))
            case link_messages.LoadCheckedModel():
                self._load_checked_model()
            case link_messages.CollectTrainingFrames() | link_messages.DiscardTrainingFrames():
                self._training_frames = []
            case link_messages.ComputeUpdate():
                self._update_task = asyncio.create_task(self._compute_update(message, self._training_frames))

    def _load_checked_model(self) -> None:
        self._layout = self._checked_model.spec.layout
        self._model_prefix = get_digest_prefix(self._checked_model.digest)

    async def _compute_update(self, request: link_messages.ComputeUpdate, frames: list[TrainingFrame]) -> None:
        timeout_s = request.due_at_s - time.monotonic()
        try:
            update = await self._run_update(self._update_source, request.model, frames, request.mechanism, timeout_s)
        except (DpsplitError, OSError) as error:
            _logger.warning("no update was computed within %.1f s: %r", timeout_s, error)
        else:
            self.driver.handle_message(link_messages.UpdateComputed(request.due_at_s, update))


class SlotSchedule:
    """Starts the slots of devices with one frame rate, in the order of their phases, with one timer for all.

    Slot n belongs to frame `n // len(devices)` of device `n % len(devices)`. A slot that this process reaches more than
    `max_delay_s` too late is recorded as skipped.
    """

    def __init__(self, devices: Sequence[PrecomputedDevice], call_at: CallAt, *, max_delay_s: float) -> None:
        self._devices = sorted(devices, key=lambda device: device.plan.phase_s)
        self._phases_s = [device.plan.phase_s for device in self._devices]
        self._fps = devices[0].plan.fps
        self._call_at = call_at
        self._max_delay_s = max_delay_s
        self._slot_number = self._end_number = 0
        self._start_monotonic_s = math.inf
        self._completion: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run_slots(self, start_monotonic_s: float, duration_s: float) -> None:
        """Run from now until `duration_s`. Frames that were due while no process ran are not this run's."""
        self._start_monotonic_s = start_monotonic_s
        self._slot_number = self._count_slots_before(time.monotonic() - start_monotonic_s)
        self._end_number = self._count_slots_before(duration_s)
        try:
            self._handle_timer()
            await self._completion
        finally:
            self._skip_slots_before(time.monotonic() - start_monotonic_s - RELEASE_WAIT_S)

    def _handle_timer(self) -> None:
        if self._completion.done():
            return
        try:
            self._start_due_slots()
        except Exception as error:
            self._completion.set_exception(error)

    def _start_due_slots(self) -> None:
        start_s = self._start_monotonic_s
        due_timestamp_s = time.monotonic() - start_s - RELEASE_WAIT_S
        self._skip_slots_before(due_timestamp_s - self._max_delay_s)
        while self._slot_number < self._end_number:
            frame_index, position = divmod(self._slot_number, len(self._devices))
            timestamp_s = self._phases_s[position] + frame_index / self._fps
            if timestamp_s > due_timestamp_s:
                self._call_at(start_s + timestamp_s + RELEASE_WAIT_S, self._handle_timer)
                return
            self._slot_number += 1
            self._devices[position].start_slot(frame_index, timestamp_s, start_s + timestamp_s)
        self._completion.set_result(None)

    def _skip_slots_before(self, timestamp_s: float) -> None:
        end_number = min(self._count_slots_before(timestamp_s), self._end_number)
        device_count = len(self._devices)
        for number in range(self._slot_number, min(end_number, self._slot_number + device_count)):
            frame_index, position = divmod(number, device_count)
            self._devices[position].recorder.record_skipped_frames(
                frame_index, math.ceil((end_number - number) / device_count)
            )
        self._slot_number = max(self._slot_number, end_number)

    def _count_slots_before(self, timestamp_s: float) -> int:
        frame_index = max(0, math.floor(timestamp_s * self._fps))
        return frame_index * len(self._devices) + bisect.bisect_left(
            self._phases_s, timestamp_s - frame_index / self._fps
        )
