"""The devices of `fleet.precomputed_fraction`, of which one process runs hundreds (journal/precomputed-devices.md).

Each has the production `Driver`, and so its own credentials, grants, sessions, noise and uploads. In place of the
camera's half, it looks up its objects in `precomputed.py`, and its results have no boxes.
"""

import asyncio
import contextlib
import ctypes
import hashlib
import logging
import math
import time
from pathlib import Path
from typing import Annotated, Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import get_temporary_path, write_file_atomically
from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.device import link_messages
from dpsplit.device.camera.model_work import UpdateRunner
from dpsplit.device.events import ModelFileWritten
from dpsplit.device.frames import Camera, Reason
from dpsplit.device.link import edge_link
from dpsplit.device.link.driver import Driver, lock_device_key
from dpsplit.device.link.models import load_first_model
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.device.training.training_data import TrainingFrame, UpdateSource
from dpsplit.device.transitions import Action, DeliverResult, Input, ReportStatement
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import DEADLINE_MS, get_digest_prefix
from dpsplit.rounds.clients.model_file import MODEL_FILE_NAME, ModelFileWriter, StoredModel
from dpsplit.tools.simulation.cache_lines import CacheLines
from dpsplit.tools.simulation.compiler import interpret_function
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.fleet import DevicePlan
from dpsplit.tools.simulation.frame_bank import BankCamera
from dpsplit.tools.simulation.history_frames import FrameWriter, ReleaseCounter
from dpsplit.tools.simulation.link_delay import LinkDelay
from dpsplit.tools.simulation.precomputed import ClipDraws, LayoutTable, get_layout_table
from dpsplit.tools.simulation.recorded_events import ReleaseSampled
from dpsplit.tools.simulation.recorder import Recorder
from dpsplit.tools.simulation.recorder_network import RecordingNetwork
from dpsplit.tools.simulation.shared_socket import Floats, SharedChannel
from dpsplit.tools.simulation.simulated_camera import get_scene_index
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


@declare_fields
class EventClock(FlatObject):
    """The time of the devices of one process, which `LinkRunner` advances."""

    horizon_s: float  # every event until this time has been handled
    event_time_s: float  # while one is handled, and otherwise 0
    timers_s: Floats  # of the state machines, by device
    cache_lines: CacheLines

    def __init__(self, device_count: int) -> None:
        self.horizon_s = time.monotonic()
        self.timers_s = np.full(device_count, math.inf)
        self.cache_lines = CacheLines(device_count)

    def get_time_s(self) -> float:
        return self.event_time_s or time.monotonic()


@declare_fields
class Route(FlatObject):
    """What the layers of a session's channel know. It is a recording, a simulated and a shared channel."""

    session: edge_link._Session
    channel: SharedChannel
    recorded_id: int
    # Of the edge, in `FaultTable.values`.
    fault_index: int
    partition_index: int

    def __init__(self, session: Any, table: FaultTable) -> None:
        simulated_channel = session.channel.inner_channel
        self.session = session
        self.channel = simulated_channel.inner_channel
        self.recorded_id = session.channel.channel_id
        self.fault_index = table.locate_link_fault_count(simulated_channel.server_row)
        self.partition_index = table.locate_partition_count(simulated_channel.server_row)


class _BatchedDriver(Driver):
    """Has no timer of its own, since `LinkRunner` reads the state machine's."""

    device: "PrecomputedDevice"

    def handle_input(self, event: Input, min_time_s: float = 0.0) -> None:
        device = self.device
        clock = device.clock
        if not clock.event_time_s:
            device.control_time_s = time.monotonic()
        # A later time than the horizon would make the releases overdue whose replies the next batch delivers.
        self.perform_actions(event, clock.event_time_s or clock.horizon_s)
        device.update_routes()
        clock.timers_s[device.index] = self.machine.timer_s

    def _deliver_result(self, outcome: DeliverResult, now_s: float) -> None:
        self.device.record_result(outcome, self.device.clock.get_time_s())


@declare_fields
class PrecomputedDevice(FlatObject):
    """`run_update` must read the training frames' pixels by their indexes."""

    index: int
    phase_s: float
    machine: DeviceStateMachine
    writer: FrameWriter
    release_counter: ReleaseCounter
    delay: LinkDelay
    scene: BankCamera
    draws: ClipDraws
    layout: LayoutTable
    routes: list[Route]  # of the primary and the standby session
    held_statement_number: int  # the device has reported it, and needs no fetch for it
    control_time_s: float  # when the latest input from a procedure call came; no later slot may precede it
    _table_values: Floats
    # The latest result's reason, with its index in the history and that of its count in `_table_values`.
    _reason: Reason | None
    _reason_index: int
    _count_index: int
    _model_prefix: Annotated[int, ctypes.c_uint64]
    # Of the frames that await a result, by frame index modulo the length.
    _capture_times_s: Floats
    _capture_model_prefixes: Annotated[NDArray[np.uint64], ArrayOf(np.uint64)]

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
        row: int,
        clock: EventClock,
        camera: Camera,
        home_edge: str,
        scene: BankCamera,
        draws: ClipDraws,
        has_labels: bool,
        update_source: UpdateSource,
        run_update: UpdateRunner,
        model_directory: Path,
    ) -> None:
        self.plan = plan
        self.recorder = recorder
        self.runtime = runtime
        self.network = network
        self.clock = clock
        self.index = index
        self.phase_s = plan.phase_s
        self.writer = recorder.frame_writer
        self.release_counter = recorder.release_counter
        self.delay = delay
        self.scene = scene
        self.draws = draws
        self.routes = []
        self.held_statement_number = -1
        self._routed_sessions: tuple[object, object] = (None, None)
        self._table = table
        self._table_values = table.values
        self._row = row
        self._change_reason(None)
        self._has_labels = has_labels
        self._update_source = update_source
        self._run_update = run_update
        self._capture_times_s = np.zeros(2 + math.ceil(plan.fps * DEADLINE_MS / 1000))
        self._capture_model_prefixes = np.zeros(len(self._capture_times_s), np.uint64)
        self._training_frames: list[TrainingFrame] = []
        self._update_task: asyncio.Task[None] | None = None
        held, self._checked_model = load_first_model(runtime, lambda model: model)
        self._load_checked_model()
        self.driver = _BatchedDriver(runtime, camera, held, home_edge=home_edge, send_message=self._handle_message)
        self.driver.device = self
        self.driver.models._writer = LinkingModelWriter(runtime, model_directory)
        self.driver.trainer.start_up_s = 0
        self.machine = self.driver.machine

    async def run(self) -> None:
        with lock_device_key(self.runtime):
            await self.driver.run()

    def update_routes(self) -> None:
        link = self.driver._link
        sessions = (link._primary, link._standby)
        if sessions != self._routed_sessions:
            is_primary_new = sessions[0] is not self._routed_sessions[0]
            self._routed_sessions = sessions
            old_routes = {id(route.session): route for route in self.routes}
            self.routes[:] = [old_routes.get(id(each)) or Route(each, self._table) for each in sessions if each]
            if self.routes and is_primary_new:
                self._update_cache_lines()

    def _update_cache_lines(self) -> None:
        machine = self.machine
        sessions = machine.sessions
        slots = (machine.latest_slot, *machine.queue.slots, *sessions.pending, *sessions.overdue)
        arrays = (self._capture_times_s, self._capture_model_prefixes)
        self.clock.cache_lines.set_lines(
            self.index,
            self,
            excluded_objects=(self.draws, self.layout, sessions.standby, *slots),
            addresses=(self.routes[0].channel._context, *(array.ctypes.data for array in arrays)),
        )

    def record_capture(self, frame_index: int, captured_at_s: float, now_s: float) -> None:
        index = frame_index % len(self._capture_times_s)
        self._capture_times_s[index] = captured_at_s
        self._capture_model_prefixes[index] = self._model_prefix
        self.writer.append_capture(now_s, frame_index, captured_at_s)

    def record_result(self, outcome: DeliverResult, now_s: float) -> None:
        index = outcome.frame_index % len(self._capture_times_s)
        latency_ms = (now_s - self._capture_times_s[index]) * 1000
        reason = outcome.reason
        reply = outcome.reply
        if reply is not None and latency_ms > DEADLINE_MS:
            reason = Reason.TIMEOUT
            reply = None
        if reason is not self._reason:
            self._change_reason(reason)
        self._table_values[self._count_index] += 1
        self.writer.append_result(
            now_s,
            outcome.frame_index,
            0 if outcome.sequence is None else int(outcome.sequence),
            0 if outcome.model_version is None else int(outcome.model_version),
            self._capture_model_prefixes[index],
            latency_ms,
            self._reason_index,
            reply,
            reply is not None,
        )

    @interpret_function
    def _change_reason(self, reason: Reason | None) -> None:
        self._reason = reason
        self._reason_index = self.recorder.index_reason(reason)
        self._count_index = self._table.locate_result_count(self._row, reason)

    @interpret_function
    def perform_action(self, action: Action, now_s: float) -> None:
        self.driver.perform_action(action, now_s)
        self.update_routes()
        if type(action) is ReportStatement and action.number <= self.runtime.fleet.statement.number:
            self.held_statement_number = action.number

    @interpret_function
    def scan_datagram(self, plaintext: Any) -> None:
        self.network.scan_message(plaintext, "a datagram")

    @interpret_function
    def record_sample(self, slot: PendingSlot, clean_cells: Any) -> None:
        """`clean_cells` are the bytes of that array."""
        assert slot.release is not None
        log_aspects = self.machine.model.layout.log_aspects
        fields = (slot.frame_index, slot.sequence, slot.cost, slot.release.payload, log_aspects)
        self.recorder.record_event(ReleaseSampled(*fields, np.frombuffer(clean_cells, np.int32), None, None))

    @interpret_function
    def collect_training_frame(self, frame_index: int, timestamp_s: float) -> None:
        position = self.scene.locate_frame(get_scene_index(timestamp_s))
        pixels = self.scene.clip.frames[position]
        labels = self.scene.clip.labels[position] if self._has_labels else None
        self._training_frames.append(TrainingFrame(pixels, pixels, frame_index, labels))

    def _handle_message(self, message: object) -> None:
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
        self.layout = get_layout_table(self._checked_model.spec.layout)
        self._model_prefix = get_digest_prefix(self._checked_model.digest)

    async def _compute_update(self, request: link_messages.ComputeUpdate, frames: list[TrainingFrame]) -> None:
        timeout_s = request.due_at_s - time.monotonic()
        try:
            update = await self._run_update(self._update_source, request.model, frames, request.mechanism, timeout_s)
        except (DpsplitError, OSError) as error:
            _logger.warning("no update was computed within %.1f s: %r", timeout_s, error)
        else:
            self.driver.handle_message(link_messages.UpdateComputed(request.due_at_s, update))
