"""The driver of a process's precomputed devices, in compiled code (journal/compiled-state-machine.md).

It gives each slot, reply and timer to the device's own state machine, whose methods `compiler.py` compiles. It performs
the two actions that every frame has: it sends a datagram, and it records a result. The device's `Driver` performs all
others. This file holds no rule of the link. It replaces only what draws a release or converts bytes.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from dpsplit.common.edge_compilation import copy_items
from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.counts.tracking.vector import prefetch_bytes, prefetch_rows
from dpsplit.device.link import edge_session
from dpsplit.device.link.budget import Budget
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.device.link.release_log import ReleaseLog
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.device.transitions import Action, DeliverResult, ReportStatement, SendDatagram
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.privacy.release import Release
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader, RequestHeader
from dpsplit.tools.simulation import history_frames
from dpsplit.tools.simulation.canary_filter import is_suspect
from dpsplit.tools.simulation.compiled_library import compile_entry_point
from dpsplit.tools.simulation.compiled_objects import (
    allocate_bytes,
    build_allocator,
    build_cast,
    get_items_address,
    get_object_id,
    release_objects,
    view_bytes,
)
from dpsplit.tools.simulation.compiler import build_packer, build_unpacker, interpret_function, replace_function
from dpsplit.tools.simulation.history_frames import FrameWriter
from dpsplit.tools.simulation.precomputed import choose_draw
from dpsplit.tools.simulation.precomputed_devices import EventClock, PrecomputedDevice, Route
from dpsplit.tools.simulation.shared_socket import (
    MAX_ADVANCE_S,
    Floats,
    SharedSocket,
    cast_channel,
    unpack_reply,
)

_REQUEST_HEADER_BYTES = REQUEST_STRUCT.size
_PREFETCH_BYTES = 192  # three records of the history, a slot, or a usual payload
_REPLY_HEADER_BYTES = REPLY_STRUCT.size
_pack_request = build_packer(REQUEST_STRUCT)
_unpack_request = build_unpacker(REQUEST_STRUCT, RequestHeader)
_allocate_release = build_allocator(Release)
_cast_datagram = build_cast(SendDatagram)
_cast_report = build_cast(ReportStatement)
_cast_result = build_cast(DeliverResult)


class _SlotDue(NamedTuple):
    """The numbers of `transitions.SlotDue`, and the device in place of `get_cells`."""

    frame_index: int
    timestamp_s: float
    captured_at_s: float
    send_at_s: float
    clock_offset_s: float
    grace_s: float
    next_slot_s: float
    device: PrecomputedDevice


def _create_release(self: DeviceStateMachine, slot: PendingSlot, due: _SlotDue) -> None:
    device = due.device
    level = device.layout.get_level(slot.cost)
    clean_cells = device.layout.clean_cells
    device.layout.encode_draw(device.draws, choose_draw(device.scene, due.timestamp_s), slot.sequence, clean_cells)
    content = allocate_bytes(level.payload_size_bytes)
    payload = view_bytes(content)
    statuses = device.layout.fill_payload(clean_cells, level, payload)
    release = _allocate_release()  # the mechanism's own sampler has drawn its payload
    release.payload = content
    release.cost = slot.cost
    release.reports_miss = False
    slot.release = release
    copy_items(self.log_release(slot, due, len(payload)), payload)  # type: ignore[arg-type]
    if slot.sequence % STATUS_INTERVAL == 0:
        self.controller.observe_status(statuses=statuses)
    device.writer.append_release(
        self.now_s,
        slot.frame_index,
        slot.sequence,
        int(slot.model_version),  # type: ignore[arg-type]
        slot.digest_prefix,
        slot.incarnation,
        level.cost,
        slot.cumulative_spend,
        payload,
    )
    if device.release_counter.count_release(slot.digest_prefix):
        device.record_sample(slot, clean_cells.view(np.uint8))


def _encode_request(header: RequestHeader, body: bytes) -> Any:
    plaintext = allocate_bytes(_REQUEST_HEADER_BYTES + len(view_bytes(body)))
    _pack_request(view_bytes(plaintext), 0, header)
    copy_items(view_bytes(plaintext)[_REQUEST_HEADER_BYTES:], view_bytes(body))
    return plaintext


def _strip_padding(content: Any) -> Any:
    body = view_bytes(content)
    size = len(body)
    while size and not body[size - 1]:
        size -= 1
    return body[:size]


def _ignore_cost(self: DeviceStateMachine, slot: PendingSlot) -> None:
    """The recorder keeps no event of a precomputed device's controller."""


def _ignore_score(self: DeviceStateMachine, object_score: float, sequence: int) -> None:
    """The recorder keeps no event of a precomputed device's controller."""


def _ignore_suspension(self: Budget) -> None:
    """A simulation does not outlast its host's suspension."""


replace_function(DeviceStateMachine._create_release, _create_release)
replace_function(DeviceStateMachine._report_cost, _ignore_cost)
replace_function(DeviceStateMachine._report_score, _ignore_score)
replace_function(Budget.measure_suspension, _ignore_suspension)
replace_function(edge_session.encode_request, _encode_request)
replace_function(history_frames.pack_record, build_packer(history_frames.RECORD_STRUCT))
replace_function(history_frames.strip_padding, _strip_padding)
interpret_function(FrameWriter.move_window)


@declare_fields
class CompiledLinks(FlatObject):
    """Slot n belongs to frame `n // len(devices)` of device `n % len(devices)`, so the devices' phases must ascend."""

    devices: list[PrecomputedDevice]
    clock: EventClock
    socket: SharedSocket
    fault_values: Floats
    # Of this process, in `fault_values`.
    fault_index: int
    partition_index: int
    fps: float
    release_wait_s: float
    start_monotonic_s: float
    slot_number: int
    end_slot_number: int
    min_timer_s: float  # no timer runs before it

    def get_slot_time_s(self) -> float:
        """Return when the next slot's release is due."""
        if self.slot_number >= self.end_slot_number:
            return math.inf
        frame_index, device_index = divmod(self.slot_number, len(self.devices))
        timestamp_s = self.devices[device_index].phase_s + frame_index / self.fps
        return self.start_monotonic_s + timestamp_s + self.release_wait_s

    def run_events(self) -> None:
        """Handle the events until the clock's horizon in order, and send their requests."""
        horizon_s = self.clock.horizon_s
        self.socket.receive_replies()
        while True:
            slot_time_s = self.get_slot_time_s()
            reply_time_s = self.socket.get_reply_time_s()
            if min(slot_time_s, reply_time_s) > horizon_s:
                break
            if reply_time_s <= slot_time_s:
                self._run_reply(reply_time_s)
            else:
                self._run_slot(slot_time_s)
            release_objects()
        for index, timer_s in enumerate(self.clock.timers_s):
            if timer_s <= horizon_s:
                self._run_timers(self.devices[index], horizon_s)
        release_objects()
        self.clock.event_time_s = 0
        self.socket.send_requests()

    def _start_event(self, device: PrecomputedDevice, time_s: float) -> float:
        self.clock.event_time_s = device.machine.advance_time(time_s)
        return self.clock.event_time_s

    def _run_timers(self, device: PrecomputedDevice, time_s: float) -> None:
        timers_s = self.clock.timers_s
        while max(timers_s[device.index], self.min_timer_s) <= time_s:
            now_s = self._start_event(device, max(timers_s[device.index], self.min_timer_s))
            device.machine._run_timers(now_s)
            self._perform_actions(device, now_s)

    def _run_slot(self, send_at_s: float) -> None:
        frame_index, device_index = divmod(self.slot_number, len(self.devices))
        self.slot_number += 1
        self.clock.cache_lines.prefetch_lines(self.slot_number % len(self.devices))
        device = self.devices[device_index]
        machine = device.machine
        _prefetch_frames(device)
        _prefetch_log(machine.log)
        self._run_timers(device, send_at_s)
        now_s = self._start_event(device, max(send_at_s, device.control_time_s))
        timestamp_s = device.phase_s + frame_index / self.fps
        captured_at_s = self.start_monotonic_s + timestamp_s
        device.record_capture(frame_index, captured_at_s, now_s)
        if machine.training_times_s and machine.training_times_s[0] <= now_s:
            device.collect_training_frame(frame_index, timestamp_s)
        due: Any = _SlotDue(frame_index, timestamp_s, captured_at_s, send_at_s, 0.0, 0.0, -math.inf, device)
        machine._start_slot(due)
        self._perform_actions(device, now_s)

    def _run_reply(self, time_s: float) -> None:
        channel_id, plaintext = self.socket.take_reply()
        if not channel_id:
            return
        channel = cast_channel(channel_id)
        device = self.devices[channel.device_index]
        next_channel_id = self.socket.get_next_channel_id()
        if next_channel_id:
            self.clock.cache_lines.prefetch_lines(cast_channel(next_channel_id).device_index)
        _prefetch_frames(device)
        self._run_timers(device, time_s)
        now_s = self._start_event(device, time_s)
        for route in device.routes:
            if route.channel is channel and len(plaintext) >= _REPLY_HEADER_BYTES and not self._has_fault(route):
                header = unpack_reply(plaintext, 0)
                if _is_known_to_link(header, route):
                    body: Any = plaintext[_REPLY_HEADER_BYTES:]
                    device.writer.append_reply(now_s, route.recorded_id, header, body)
                    if is_suspect(plaintext):
                        device.scan_datagram(plaintext)
                    device.machine._receive_reply(route.session.number, header, body)
                    self._perform_actions(device, now_s)
                    return
        channel.deliver_message(plaintext)

    def _perform_actions(self, device: PrecomputedDevice, now_s: float) -> None:
        actions = device.machine._actions
        while actions and self._perform_frame_action(device, actions[0], now_s):
            actions.pop(0)
        if actions:  # the driver may give the machine further inputs
            for action in device.machine.take_actions():
                if not self._perform_frame_action(device, action, now_s):
                    device.perform_action(action, now_s)
        self.clock.timers_s[device.index] = device.machine.timer_s

    def _perform_frame_action(self, device: PrecomputedDevice, action: Action, now_s: float) -> bool:
        """Return False if the device's driver must perform it."""
        if type(action) is DeliverResult:
            device.record_result(_cast_result(action), now_s)
            return True
        if type(action) is ReportStatement:  # each window repeats it
            return bool(_cast_report(action).number == device.held_statement_number)
        return type(action) is SendDatagram and self._send_datagram(device, _cast_datagram(action), now_s)

    def _has_fault(self, route: Route) -> bool:
        return bool(self.fault_values[self.fault_index] + self.fault_values[route.fault_index] > 0)

    def _send_datagram(self, device: PrecomputedDevice, datagram: SendDatagram, now_s: float) -> bool:
        """Return False if `SimulatedChannel` must delay the datagram, or decide whether it is lost."""
        plaintext = view_bytes(datagram.plaintext)
        for route in device.routes:
            if route.session.number != datagram.session_number:
                continue
            max_round_trip_s = device.delay.get_max_round_trip_s(now_s)
            is_cut = self.fault_values[self.partition_index] + self.fault_values[route.partition_index] > 0
            if not (is_cut or max_round_trip_s == math.inf):
                if self._has_fault(route) or max_round_trip_s > MAX_ADVANCE_S:
                    return False
                due_at_s = now_s + device.delay.draw_round_trip_s(now_s)
                copy_items(self.socket.add_request(route.channel, len(plaintext), due_at_s), plaintext)
            body = plaintext[_REQUEST_HEADER_BYTES:]
            device.writer.append_request(now_s, route.recorded_id, _unpack_request(plaintext, 0), body)
            if is_suspect(plaintext):
                device.scan_datagram(plaintext)
            return True
        return False


def _prefetch_frames(device: PrecomputedDevice) -> None:
    """These addresses change too often for `CacheLines`."""
    machine = device.machine
    prefetch_bytes(np.int64(device.writer._window.ctypes.data) + device.writer._offset, _PREFETCH_BYTES)  # type: ignore[attr-defined]
    prefetch_bytes(get_object_id(machine.latest_slot), _PREFETCH_BYTES)
    prefetch_bytes(get_items_address(machine._actions), 1)
    prefetch_bytes(get_items_address(machine.queue.slots), 1)
    prefetch_bytes(get_items_address(machine.sessions.pending), 1)
    prefetch_bytes(get_items_address(device.routes), 1)


def _prefetch_log(log: ReleaseLog) -> None:
    index = (log.newest_sequence + 1) % len(log._records)
    prefetch_rows(log._records, index, index + 1)
    prefetch_bytes(np.int64(log._payloads[index].ctypes.data), _PREFETCH_BYTES)


def _is_known_to_link(header: ReplyHeader, route: Route) -> bool:
    """`EdgeLink` reads the replies to heartbeats too. Its own probes have the sequence 0."""
    session = route.session
    is_unchanged = header.latest_version == session.latest_version and header.address_token == session.address_token
    return header.kind != Kind.HEARTBEAT or (header.sequence > 0 and is_unchanged)


_cast_links = build_cast(CompiledLinks)


@compile_entry_point
def run_events(links_id: int) -> None:
    _cast_links(links_id).run_events()
