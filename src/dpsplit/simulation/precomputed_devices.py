"""The devices of `fleet.precomputed_fraction`, of which one process runs hundreds (journal/precomputed-devices.md).

Each has the production `Driver`, and so its own credentials, grants, sessions, noise and uploads. In place of the
camera's half, it looks up its objects in `precomputed.py`, and its results have no boxes.
"""

import asyncio
import collections
import contextlib
import hashlib
import logging
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from dpsplit.clients.model_file import MODEL_FILE_NAME, ModelFileWriter, StoredModel
from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import get_temporary_path, write_file_atomically
from dpsplit.device import link_messages
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.driver import Driver, lock_device_key
from dpsplit.device.events import ModelFileWritten
from dpsplit.device.frames import Camera, Reason
from dpsplit.device.model_work import UpdateRunner
from dpsplit.device.models import load_first_model
from dpsplit.device.offload_queue import REPLY_TIMEOUT_S
from dpsplit.device.pending_slot import PendingSlot
from dpsplit.device.training_data import TrainingFrame, UpdateSource
from dpsplit.device.transitions import DeliverResult, Input, SlotDue
from dpsplit.flat_objects import copy_fields
from dpsplit.privacy.emission import encode_objects
from dpsplit.privacy.layout import ReleaseLayout
from dpsplit.privacy.release import _CONSTRUCTION_TOKEN, CleanCells, Release
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import DEADLINE_MS, REQUEST_STRUCT, RequestHeader, get_digest_prefix
from dpsplit.simulation.compiled_links import CompiledDevice, Route
from dpsplit.simulation.fault_table import FaultTable
from dpsplit.simulation.fleet import DevicePlan
from dpsplit.simulation.frame_bank import BankCamera
from dpsplit.simulation.link_delay import LinkDelay
from dpsplit.simulation.precomputed import ClipDraws, choose_draw
from dpsplit.simulation.recorded_events import ReleaseSampled
from dpsplit.simulation.recorder import Recorder
from dpsplit.simulation.recorder_network import RecordingNetwork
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


class EventClock:
    """The time of the devices of one process, which `LinkRunner` advances."""

    def __init__(self) -> None:
        self.horizon_s = time.monotonic()  # every event until this time has been handled
        self.event_time_s: float | None = None  # while the interpreter handles one
        self.interpreted_devices: dict[int, PrecomputedDevice] = {}  # since the latest batch, by index

    def get_time_s(self) -> float:
        return time.monotonic() if self.event_time_s is None else self.event_time_s


class _BatchedDriver(Driver):
    """Has no timer of its own, since `LinkRunner` reads the state machine's."""

    device: "PrecomputedDevice"

    def handle_input(self, event: Input, min_time_s: float = 0.0) -> None:
        device = self.device
        device.take_link()
        time_s = device.clock.event_time_s
        if time_s is None:  # a later time would make the releases overdue whose replies the next batch delivers
            time_s = self.machine.now_s if device.queued_events else device.clock.horizon_s
            device.compiled.control_time_s = time.monotonic()
        self.perform_actions(event, time_s)


class PrecomputedDevice:
    """`run_update` must read the training frames' pixels by their indexes."""

    def __init__(
        self,
        plan: DevicePlan,
        runtime: Runtime,
        recorder: Recorder,
        *,
        index: int,
        network: RecordingNetwork,
        delay: LinkDelay,
        table: FaultTable,
        clock: EventClock,
        camera: Camera,
        home_edge: str,
        scene: BankCamera,
        draws: ClipDraws,
        has_labels: bool,
        update_source: UpdateSource,
        run_update: UpdateRunner,
        model_directory: Path,
        count_result: Callable[[Reason | None], None],
    ) -> None:
        self.plan = plan
        self.recorder = recorder
        self.runtime = runtime
        self.network = network
        self.clock = clock
        self.queued_events: list[tuple[int, float, Any, bytes]] = []  # which wait for the interpreter
        self._table = table
        self._scene = scene
        self._draws = draws.draws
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
        self.driver = _BatchedDriver(runtime, camera, held, home_edge=home_edge, send_message=self._handle_message)
        self.driver.device = self
        self.driver.models._writer = LinkingModelWriter(runtime, model_directory)
        self.driver.trainer.start_up_s = 0
        self._training_times_s = self.driver.machine.training_times_s
        compiled = self.compiled = CompiledDevice()
        compiled.index = index
        compiled.phase_s = plan.phase_s
        compiled.machine = self.driver.machine
        compiled.writer = recorder.frame_writer
        compiled.release_counter = recorder.release_counter
        compiled.offloaded_reason_index = recorder.index_reason(None)
        compiled.delay = delay
        compiled.scene = scene
        compiled.draws = draws
        compiled.primary_route = Route()
        compiled.standby_route = Route()
        compiled.slots = [PendingSlot(0, 0, None) for _ in range(math.ceil(plan.fps * DEADLINE_MS / 1000))]
        compiled.payloads = np.zeros((len(compiled.slots), self._layout.max_payload_size_bytes), np.uint8)

    async def run(self) -> None:
        with lock_device_key(self.runtime):
            await self.driver.run()

    def take_link(self) -> None:
        """Give the link to the interpreter. Its state machine gets the releases that compiled code has sent."""
        compiled = self.compiled
        compiled.is_compiled = False
        self.clock.interpreted_devices[compiled.index] = self
        machine = compiled.machine
        while compiled.slot_count:
            slot = PendingSlot(0, machine.budget.incarnation, compiled.version)
            copy_fields(slot, compiled.slots[compiled.first_slot_index])
            size = machine.model.layout.levels[slot.cost].payload_size_bytes
            payload = compiled.payloads[compiled.first_slot_index, :size].tobytes()
            slot.release = Release(payload, slot.cost, False, _CONSTRUCTION_TOKEN)  # the same mechanism has created it
            slot.owner = machine.sessions.primary
            machine.queue.slots.append(slot)
            machine.sessions.pending.append(slot)
            captured_at_s = slot.timeout_at_s - REPLY_TIMEOUT_S
            self._pending_slots.append((captured_at_s, slot.digest_prefix))
            compiled.first_slot_index = (compiled.first_slot_index + 1) % len(compiled.slots)
            compiled.slot_count -= 1
        self.driver._offloaded_at_s = max(self.driver._offloaded_at_s, compiled.offloaded_at_s)

    def return_link(self, layout: ReleaseLayout) -> None:
        """Give the link to compiled code, if it is healthy and its releases have that code's `layout`."""
        compiled = self.compiled
        machine = compiled.machine
        sessions = machine.sessions
        primary = sessions.primary
        slots = machine.queue.slots
        version = machine.model.version
        link = self.driver._link
        if primary is None or version is None or not sessions.policy.is_idle or self.driver._logged_reasons:
            return
        if machine.model.layout is not layout or len(slots) > len(compiled.slots) or slots != sessions.pending:
            return
        for slot in slots:
            if slot.owner is not primary or slot.transmission_count > 1 or slot.is_scored or slot.timer_s == math.inf:
                return
            if slot.model_version != version:
                return
        for slot_index, slot in enumerate(slots):
            assert slot.release is not None
            copy_fields(compiled.slots[slot_index], slot)
            compiled.payloads[slot_index, : len(slot.release.payload)] = memoryview(slot.release.payload)
        compiled.first_slot_index = 0
        compiled.slot_count = len(slots)
        for container in (slots, sessions.pending, self._pending_slots):
            container.clear()
        self._describe_route(compiled.primary_route, link._primary)
        self._describe_route(compiled.standby_route, link._standby)
        statement_number = max(primary.statement_number, sessions.standby.statement_number if sessions.standby else 0)
        compiled.can_check = not sessions.overdue and statement_number <= self.runtime.fleet.statement.number
        compiled.interpreted_slot_at_s = self._training_times_s[0] if self._training_times_s else math.inf
        compiled.version = version
        compiled.is_compiled = True

    def _describe_route(self, route: Route, session: Any) -> None:
        """Take one of `EdgeLink`'s sessions, whose channel is a recording, a simulated and a shared one."""
        if session is None:
            route.channel = None
            return
        route.channel = session.channel.inner_channel.inner_channel
        route.recorded_id = session.channel.channel_id
        route.fault_index = self._table.locate_link_fault_count(session.channel.inner_channel.server_row)
        route.latest_version = session.latest_version

    def record_sample(self, frame_index: int, request: bytes, clean_cells: CleanCells) -> None:
        header = RequestHeader._make(REQUEST_STRUCT.unpack_from(request))
        payload = request[REQUEST_STRUCT.size :]
        log_aspects = self.compiled.machine.model.layout.log_aspects
        self.recorder.record_event(
            ReleaseSampled(frame_index, header.sequence, header.cost, payload, log_aspects, clean_cells, None, None)
        )

    def start_slot(self, frame_index: int, timestamp_s: float, captured_at_s: float) -> None:
        """Call this when the frame's release is due."""
        now_s = self.clock.get_time_s()
        self.recorder.frame_writer.append_capture(now_s, frame_index, captured_at_s)
        self._timestamp_s = timestamp_s
        self._pending_slots.append((captured_at_s, self._model_prefix))
        if self._training_times_s and self._training_times_s[0] <= now_s:
            position = self._scene.locate_frame(get_scene_index(timestamp_s))
            pixels = self._scene.clip.frames[position]
            labels = self._scene.clip.labels[position] if self._has_labels else None
            self._training_frames.append(TrainingFrame(pixels, pixels, frame_index, labels))
        send_at_s = captured_at_s + RELEASE_WAIT_S
        self.driver.handle_input(SlotDue(frame_index, timestamp_s, captured_at_s, send_at_s, self._get_cells))

    def _get_cells(self, sequence: int, cost: int) -> CleanCells:
        objects = self._draws[choose_draw(self._scene, self._timestamp_s)]
        return encode_objects(objects, layout=self._layout, sequence=sequence)

    def _handle_message(self, message: object) -> None:
        if type(message) is DeliverResult:
            captured_at_s, model_prefix = self._pending_slots.popleft()
            latency_ms = (self.clock.get_time_s() - captured_at_s) * 1000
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
                self.take_link()  # its return notes the time of the first frame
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
