"""Runs the healthy links of a process's precomputed devices in compiled code (journal/precomputed-devices.md).

It holds no rule of the link. For each slot, reply and timer, it asks the device's state machine whether the event is
routine, and then calls the same steps of that machine as the interpreter would, on the same objects. Any other event
becomes an `Exit` for the interpreter, which keeps the device until its link is healthy again.

Only the releases in flight have two containers: the machine's lists while it is interpreted, and a ring here.
"""

import enum
import math
from typing import Annotated, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.replies import get_activity
from dpsplit.device.edge_session import EdgeSession
from dpsplit.device.pending_slot import PendingSlot
from dpsplit.device.state_machine import DeviceStateMachine
from dpsplit.edge.compilation import copy_items
from dpsplit.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader, RequestHeader
from dpsplit.simulation import history_frames
from dpsplit.simulation.canary_filter import is_suspect
from dpsplit.simulation.compiled_library import compile_entry_point
from dpsplit.simulation.compiler import build_cast, build_packer, build_unpacker, get_object_address, replace_function
from dpsplit.simulation.frame_bank import BankCamera
from dpsplit.simulation.history_frames import FrameWriter, ReleaseCounter
from dpsplit.simulation.link_delay import LinkDelay
from dpsplit.simulation.precomputed import ClipDraws, LayoutTable, choose_draw
from dpsplit.simulation.shared_socket import (
    MAX_ADVANCE_S,
    Bytes,
    Floats,
    Rows,
    SharedChannel,
    SharedSocket,
    unpack_reply,
)

_REQUEST_HEADER_BYTES = REQUEST_STRUCT.size
_REPLY_HEADER_BYTES = REPLY_STRUCT.size
_RELEASE_KIND = Kind.RELEASE.value
_HEARTBEAT_KIND = Kind.HEARTBEAT.value
_MAX_EVENT_EXIT_COUNT = 16  # of an event, with the timers before it
_pack_request = build_packer(REQUEST_STRUCT)
_unpack_request = build_unpacker(REQUEST_STRUCT, RequestHeader)


class Exit(enum.IntEnum):
    # The interpreter takes the device over, runs its timers until the event, and then handles the event.
    TIMER = 0
    SLOT = 1  # value: the frame index
    REPLY = 2  # value: the channel's address; content: the plaintext
    # The device stays compiled.
    SAMPLE = 3  # value: the frame index; content: the request; with the clean cells
    SCAN = 4  # content: a plaintext that may hold the canary
    RESERVE = 5
    MOVE_WINDOW = 6


EXIT_DTYPE = np.dtype([("kind", "i8"), ("device_index", "i8"), ("time_s", "f8"), ("value", "i8"), ("size", "i8")])


class _SlotDue(NamedTuple):
    """The numbers of `transitions.SlotDue`."""

    frame_index: int
    timestamp_s: float
    captured_at_s: float
    send_at_s: float
    clock_offset_s: float
    grace_s: float


def _reject_full_window(self: FrameWriter) -> None:
    raise RuntimeError("compiled code has filled the window of a history file")


def _strip_padding(body: Bytes) -> Bytes:
    size = len(body)
    while size and not body[size - 1]:
        size -= 1
    return body[:size]


replace_function(FrameWriter.move_window, _reject_full_window)
replace_function(history_frames.pack_record, build_packer(history_frames.RECORD_STRUCT))
replace_function(history_frames.strip_padding, _strip_padding)


@declare_fields
class Route(FlatObject):
    """What the layers of one session's channel know."""

    channel: SharedChannel | None
    recorded_id: int
    fault_index: int  # of the edge's count of link faults, in `FaultTable.values`
    latest_version: int  # that `EdgeLink` has seen in the session's heartbeats


@declare_fields
class CompiledDevice(FlatObject):
    index: int
    phase_s: float
    machine: DeviceStateMachine
    writer: FrameWriter
    release_counter: ReleaseCounter
    delay: LinkDelay
    scene: BankCamera
    draws: ClipDraws
    is_compiled: bool
    control_time_s: float  # when the latest input from a procedure call came; no later slot may precede it
    # The interpreter sets these when it returns the device.
    can_check: bool  # a routine check of the sessions has no other effect
    interpreted_slot_at_s: float  # the trainer needs a frame from this time on
    version: int
    primary_route: Route
    standby_route: Route
    # The releases in flight.
    slots: Annotated[list[PendingSlot], ArrayOf(PendingSlot)]
    payloads: Rows
    first_slot_index: int
    slot_count: int
    offloaded_at_s: float
    offloaded_reason_index: int

    @property
    def oldest_sent_at_s(self) -> float:
        return self.slots[self.first_slot_index].sent_at_s if self.slot_count else math.inf

    @property
    def timeout_at_s(self) -> float:
        return self.slots[self.first_slot_index].timer_s if self.slot_count else math.inf


@declare_fields
class CompiledLinks(FlatObject):
    """Slot n belongs to frame `n // len(devices)` of device `n % len(devices)`, so the devices' phases must ascend."""

    devices: Annotated[list[CompiledDevice], ArrayOf(CompiledDevice)]
    timers_s: Floats  # by device
    socket: SharedSocket
    layout: LayoutTable
    fault_values: Floats
    fault_index: int
    fps: float
    release_wait_s: float
    start_monotonic_s: float
    slot_number: int
    end_slot_number: int
    # Events up to `horizon_s` are due. No timer runs before `min_timer_s`.
    horizon_s: float
    min_timer_s: float
    exit_count: int
    exits: Annotated[NDArray[np.void], ArrayOf(EXIT_DTYPE)]
    exit_contents: Rows
    exit_cells: Annotated[NDArray[np.int32], ArrayOf(np.int32, 2)]
    offloaded_count: int

    def get_timestamp_s(self, device: CompiledDevice, frame_index: int) -> float:
        return device.phase_s + frame_index / self.fps

    def get_slot_time_s(self) -> float:
        """Return when the next slot's release is due."""
        if self.slot_number >= self.end_slot_number:
            return math.inf
        frame_index, device_index = divmod(self.slot_number, len(self.devices))
        timestamp_s = self.get_timestamp_s(self.devices[device_index], frame_index)
        return self.start_monotonic_s + timestamp_s + self.release_wait_s

    def run_events(self) -> bool:
        """Handle the due events in order, and send their requests. Return False if `exits` was too short for all."""
        self.exit_count = 0
        self.socket.receive_replies()
        is_complete = self._run_slots_and_replies() and self._run_all_timers()
        self.socket.send_requests()
        return is_complete

    def _run_slots_and_replies(self) -> bool:
        while self.exit_count + _MAX_EVENT_EXIT_COUNT < len(self.exits):
            slot_time_s = self.get_slot_time_s()
            reply_time_s = self.socket.get_reply_time_s()
            if min(slot_time_s, reply_time_s) > self.horizon_s:
                return True
            if reply_time_s <= slot_time_s:
                self._run_reply(reply_time_s)
            else:
                self._run_slot(slot_time_s)
        return False

    def _run_all_timers(self) -> bool:
        timers_s = self.timers_s
        for index in range(len(timers_s)):
            if timers_s[index] <= self.horizon_s:
                if self.exit_count + _MAX_EVENT_EXIT_COUNT >= len(self.exits):
                    return False
                if not self._run_timers(self.devices[index], self.horizon_s):
                    self._leave_device(Exit.TIMER, self.devices[index], self.horizon_s, 0)
        return True

    def _run_slot(self, time_s: float) -> None:
        frame_index, device_index = divmod(self.slot_number, len(self.devices))
        self.slot_number += 1
        device = self.devices[device_index]
        if not (self._run_timers(device, time_s) and self._release_frame(device, frame_index, time_s)):
            self._leave_device(Exit.SLOT, device, time_s, frame_index)

    def _run_reply(self, time_s: float) -> None:
        channel, plaintext = self.socket.take_reply()
        if channel is None:
            return
        device = self.devices[channel.device_index]
        if not (self._run_timers(device, time_s) and self._receive_reply(device, channel, plaintext, time_s)):
            self._leave_device(Exit.REPLY, device, time_s, get_object_address(channel))
            self._attach_content(plaintext)

    def _run_timers(self, device: CompiledDevice, time_s: float) -> bool:
        """Return whether the device is still compiled at `time_s`."""
        while device.is_compiled and max(self.timers_s[device.index], self.min_timer_s) <= time_s:
            if not self._check_sessions(device, max(self.timers_s[device.index], self.min_timer_s)):
                return False
        return device.is_compiled

    def _leave_device(self, kind: Exit, device: CompiledDevice, time_s: float, value: int) -> None:
        device.is_compiled = False
        self.timers_s[device.index] = math.inf
        self._add_exit(kind, device, time_s, value)

    def _add_exit(self, kind: Exit, device: CompiledDevice, time_s: float, value: int) -> None:
        record = self.exits[self.exit_count]
        record["kind"] = kind.value
        record["device_index"] = device.index
        record["time_s"] = time_s
        record["value"] = value
        self.exit_count += 1

    def _attach_content(self, content: Bytes) -> None:
        self.exits[self.exit_count - 1]["size"] = len(content)
        copy_items(self.exit_contents[self.exit_count - 1], content)

    def _scan_message(self, device: CompiledDevice, plaintext: Bytes) -> None:
        if is_suspect(plaintext):
            self._add_exit(Exit.SCAN, device, 0.0, 0)
            self._attach_content(plaintext)

    def _is_link_plain(self, device: CompiledDevice, route: Route, now_s: float) -> bool:
        """Return whether the simulated link has no fault, and the device's history has room for an event."""
        has_fault = self.fault_values[self.fault_index] or self.fault_values[route.fault_index]
        return not has_fault and device.delay.get_max_round_trip_s(now_s) <= MAX_ADVANCE_S and device.writer.has_room

    def _update_timer(self, device: CompiledDevice) -> None:
        self.timers_s[device.index] = min(device.machine.sessions.timer_s, device.timeout_at_s)

    def _release_frame(self, device: CompiledDevice, frame_index: int, send_at_s: float) -> bool:
        """The counterpart of `SlotDue`."""
        machine = device.machine
        primary: Any = machine.sessions.primary
        now_s = machine.advance_time(send_at_s)
        timestamp_s = self.get_timestamp_s(device, frame_index)
        due: Any = _SlotDue(frame_index, timestamp_s, self.start_monotonic_s + timestamp_s, send_at_s, 0.0, 0.0)
        is_routine = (
            now_s == send_at_s
            and device.control_time_s <= now_s < device.interpreted_slot_at_s
            and device.slot_count < len(device.slots)
            and self._is_link_plain(device, device.primary_route, now_s)
        )
        if not (is_routine and machine.is_release_certain(due)):
            return False
        slot_index = (device.first_slot_index + device.slot_count) % len(device.slots)
        slot = device.slots[slot_index]
        slot.frame_index = frame_index
        if machine.charge_slot(slot, due) is not None:
            raise RuntimeError("a slot whose release was certain has none")
        device.slot_count += 1
        level = self.layout.get_level(slot.cost)
        payload = device.payloads[slot_index, : level.payload_size_bytes]
        clean_cells = self.exit_cells[self.exit_count]
        self.layout.encode_draw(device.draws, choose_draw(device.scene, timestamp_s), slot.sequence, clean_cells)
        statuses = self.layout.fill_payload(clean_cells, level, payload)
        copy_items(machine.log_release(slot, due, len(payload)), payload)
        if slot.sequence % STATUS_INTERVAL == 0:
            machine.controller.observe_status(statuses=statuses)
        slot.mark_sent(now_s)
        machine.sessions.count_first_transmission(slot, primary, now_s)
        header = primary.start_release(slot, primary.epoch, now_s)
        device.writer.append_capture(now_s, frame_index, due.captured_at_s)
        device.writer.append_release(
            now_s,
            frame_index,
            slot.sequence,
            device.version,
            slot.digest_prefix,
            machine.budget.incarnation,
            level.cost,
            machine.budget.spent_total,
            payload,
        )
        request = self._send_request(device, device.primary_route, header, payload, now_s)
        if device.release_counter.count_release(slot.digest_prefix):
            self._add_exit(Exit.SAMPLE, device, now_s, frame_index)
            self._attach_content(request)
        self._scan_message(device, request)
        if machine.needs_reservation(slot):
            self._add_exit(Exit.RESERVE, device, now_s, 0)
        if device.writer.is_near_end:
            self._add_exit(Exit.MOVE_WINDOW, device, now_s, 0)
        self._update_timer(device)
        return True

    def _send_request(
        self, device: CompiledDevice, route: Route, header: RequestHeader, body: Bytes, now_s: float
    ) -> Bytes:
        due_at_s = now_s + device.delay.draw_round_trip_s(now_s)
        channel: Any = route.channel
        plaintext = self.socket.add_request(channel, _REQUEST_HEADER_BYTES + len(body), due_at_s)
        _pack_request(plaintext, 0, header)
        copy_items(plaintext[_REQUEST_HEADER_BYTES:], body)
        body = plaintext[_REQUEST_HEADER_BYTES:]
        device.writer.append_request(now_s, route.recorded_id, _unpack_request(plaintext, 0), body)
        return plaintext

    def _receive_reply(self, device: CompiledDevice, channel: SharedChannel, plaintext: Bytes, time_s: float) -> bool:
        """The counterpart of `DatagramReceived`."""
        machine = device.machine
        sessions = machine.sessions
        primary: Any = sessions.primary
        is_primary = channel is device.primary_route.channel
        if not (is_primary or channel is device.standby_route.channel) or len(plaintext) < _REPLY_HEADER_BYTES:
            return False
        route = device.primary_route if is_primary else device.standby_route
        session: Any = primary if is_primary else sessions.standby
        header = unpack_reply(plaintext, 0)
        now_s = machine.advance_time(time_s)
        slot = device.slots[device.first_slot_index]
        if header.kind == _RELEASE_KIND:
            is_awaited = is_primary and device.slot_count > 0 and header.sequence == slot.sequence
            is_routine = is_awaited and now_s <= slot.deadline_s
        else:  # `EdgeLink` reads these too, and its own probes have the sequence 0
            is_known = header.sequence > 0 and header.latest_version == route.latest_version
            is_routine = header.kind == _HEARTBEAT_KIND and is_known and device.can_check
        is_routine = is_routine and sessions.is_routine_header(session, header)
        if not (is_routine and self._is_link_plain(device, route, now_s)):
            return False
        body = plaintext[_REPLY_HEADER_BYTES:]
        device.writer.append_reply(now_s, route.recorded_id, header, body)
        self._scan_message(device, plaintext)
        session.receive_header(header, now_s)
        if header.kind == _RELEASE_KIND:
            session.score_reply(slot, header, now_s)
            machine.log.mark_served(slot.sequence)
            self._deliver_result(device, slot, header, body, now_s)
        sessions.set_timer(primary, device.oldest_sent_at_s)
        if is_primary:
            sessions.update_usual_state(primary, header, has_trial=False)
        self._update_timer(device)
        return True

    def _deliver_result(
        self, device: CompiledDevice, slot: PendingSlot, header: ReplyHeader, body: Any, now_s: float
    ) -> None:
        device.machine.observe_reply(header, get_activity(body))
        device.first_slot_index = (device.first_slot_index + 1) % len(device.slots)
        device.slot_count -= 1
        device.offloaded_at_s = now_s
        self.offloaded_count += 1
        latency_ms = (now_s - self.start_monotonic_s - self.get_timestamp_s(device, slot.frame_index)) * 1000
        device.writer.append_result(
            now_s,
            slot.frame_index,
            slot.sequence,
            device.version,
            slot.digest_prefix,
            latency_ms,
            device.offloaded_reason_index,
            body,
            is_offloaded=True,
        )

    def _check_sessions(self, device: CompiledDevice, time_s: float) -> bool:
        """The counterpart of `TimerExpired`, if no release is overdue. The interpreter may repeat a part of it."""
        machine = device.machine
        sessions = machine.sessions
        primary: Any = sessions.primary
        standby = sessions.standby
        now_s = machine.advance_time(time_s)
        is_overdue = now_s >= min(device.timeout_at_s, device.oldest_sent_at_s + primary.timeout_s)
        if is_overdue or not device.can_check or machine.is_idle_report_due():
            return False
        if not self._is_session_quiet(device, primary, device.primary_route, now_s):
            return False
        if standby is not None and not self._is_session_quiet(device, standby, device.standby_route, now_s):
            return False
        sessions.score_window(primary, now_s)
        if not sessions.policy.has_no_cause(primary, now_s):
            return False
        self._send_due_heartbeat(device, primary, device.primary_route, now_s)
        if standby is not None:
            self._send_due_heartbeat(device, standby, device.standby_route, now_s)
        sessions.schedule_check(primary, now_s)
        sessions.set_timer(primary, device.oldest_sent_at_s)
        self._update_timer(device)
        return True

    def _is_session_quiet(self, device: CompiledDevice, session: EdgeSession, route: Route, now_s: float) -> bool:
        return session.silent_since_s == math.inf and session.is_covered and self._is_link_plain(device, route, now_s)

    def _send_due_heartbeat(self, device: CompiledDevice, session: EdgeSession, route: Route, now_s: float) -> None:
        if session.is_heartbeat_due(now_s):
            header = session.start_control_message(_HEARTBEAT_KIND, now_s)
            request = self._send_request(device, route, header, device.payloads[0, :0], now_s)
            self._scan_message(device, request)


_cast_links = build_cast(CompiledLinks)


@compile_entry_point
def run_events(links_address: int) -> bool:
    return _cast_links(links_address).run_events()
