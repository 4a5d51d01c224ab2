"""Precomputed devices against a scripted edge on a real socket.

The batches run on a clock far ahead of the host's, so a reply arrives one simulated round trip after its request, plus
the moment that the test takes to answer. No assertion limits that moment.
"""

import asyncio
import collections
import functools
import gc
import itertools
import math
import os
import random
import socket
import sys
import time
import types
from unittest.mock import Mock

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from scipy import stats

from dpsplit.configuration.endpoints import LOOPBACK_HOST, EdgeEndpoint
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.device import transitions
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.frames import Camera
from dpsplit.device.link import edge_link, state_machine
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.privacy import release
from dpsplit.privacy.emission import EmittedObjects, encode_objects
from dpsplit.protocol.budget_messages import ReserveBudgetResponse
from dpsplit.protocol.datagrams import (
    EDGE_COUNTER_BIT,
    ENVELOPE_STRUCT,
    NONCE_PREFIX,
    PROTOCOL_VERSION,
    REPLY_STRUCT,
    REQUEST_STRUCT,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import SessionTicket
from dpsplit.protocol.signatures import Signed
from dpsplit.scenes.canary_pixels import CANARY_VALUES
from dpsplit.tools.simulation.canary_filter import is_suspect_message
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.frame_bank import BankCamera
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.history_frames import RecordKind, read_records
from dpsplit.tools.simulation.link_delay import LinkDelay
from dpsplit.tools.simulation.link_runner import MAX_STALL_S, LinkRunner, compile_kernels
from dpsplit.tools.simulation.network import SimulatedNetwork
from dpsplit.tools.simulation.precomputed import DRAW_COUNT, ClipDraws
from dpsplit.tools.simulation.precomputed_devices import EventClock, PrecomputedDevice
from dpsplit.tools.simulation.recorded_events import CanaryFound, ReleaseSampled
from dpsplit.tools.simulation.recorder import Recorder
from dpsplit.tools.simulation.scenario import NetworkSettings
from dpsplit.tools.simulation.shared_socket import MAX_ADVANCE_S, SharedSocket
from dpsplit.transport.datagram_channel import DatagramChannel

pytestmark = pytest.mark.slow  # the first use compiles

FPS = 15
ROUND_TRIP_S = 0.03
MAX_LAG_S = 0.05
GRANTED_TOTAL = 2**50
LAYOUT = load_packaged_model().spec.layout
OBJECTS = EmittedObjects(2, np.array([[30, 40, 3.0, -0.5], [300, -5, 9, 3], [90, 150, 2.2, 0.1]]), np.arange(3))
SESSION_NUMBERS = (1, 2)


class ScriptedEdge:
    """Serves all sessions. `change_reply` returns a reply's header and body, or None for a loss."""

    def __init__(self):
        self.socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.socket.bind((LOOPBACK_HOST, 0))
        self.tickets = []
        self.requests = collections.defaultdict(list)  # by session identifier
        self.replies = collections.defaultdict(list)
        self.change_reply = lambda header: (header, b"")
        self.address = None

    def create_ticket(self):
        self.tickets.append(SessionTicket(len(self.tickets), os.urandom(32), self.socket.getsockname()[1]))
        return self.tickets[-1]

    def encrypt_reply(self, session_id, counter, plaintext):
        envelope = ENVELOPE_STRUCT.pack(PROTOCOL_VERSION, session_id, EDGE_COUNTER_BIT | counter)
        return envelope + AESGCM(self.tickets[session_id].key).encrypt(NONCE_PREFIX + envelope, plaintext, None)

    def answer_requests(self):
        while True:
            try:
                datagram, self.address = self.socket.recvfrom(2000)
            except BlockingIOError:
                return
            _, session_id, _ = ENVELOPE_STRUCT.unpack_from(datagram)
            nonce = NONCE_PREFIX + datagram[: ENVELOPE_STRUCT.size]
            plaintext = AESGCM(self.tickets[session_id].key).decrypt(nonce, datagram[ENVELOPE_STRUCT.size :], None)
            self.requests[session_id].append(plaintext)
            kind, sequence, *_ = REQUEST_STRUCT.unpack_from(plaintext)
            reply = self.change_reply(ReplyHeader(kind, sequence, Status.OK, 0, GRANTED_TOTAL, 0, 0))
            if reply:
                replies = self.replies[session_id]
                replies.append(REPLY_STRUCT.pack(*reply[0]) + reply[1])
                self.socket.sendto(self.encrypt_reply(session_id, len(replies), replies[-1]), self.address)


class Process:
    """Device i has the sessions 2i and 2i + 1."""

    def __init__(self, deployment, directory, phases_s, fps, draws):
        self.directory = directory
        self.fps = fps
        self.draws = draws
        self.edge = ScriptedEdge()
        self.table = FaultTable.create(directory / "table", [Role.EDGE, Role.DEVICE])
        self.socket = SharedSocket(256)
        self.clock = EventClock(len(phases_s))
        self.delayed_datagrams = []  # of a link with a fault
        self.start_s = time.monotonic() + 10_000
        self.now_s = self.start_s
        self.devices = [self._build_device(deployment, *pair) for pair in enumerate(phases_s)]
        self.created_at_s = [device.driver.machine.now_s for device in self.devices]
        self.clock.event_time_s = self.start_s
        for device in self.devices:
            self._connect_device(device)
        self.clock.event_time_s = 0
        self.runner = LinkRunner(
            self.devices,
            self.socket,
            self.clock,
            table=self.table,
            row=1,
            max_lag_s=MAX_LAG_S,
        )

    def _build_device(self, deployment, index, phase_s):
        name = f"camera-{index}"
        recorder = Recorder(self.directory, Role.DEVICE, name, is_precomputed=True, get_time_s=self.clock.get_time_s)
        delay = LinkDelay(NetworkSettings(round_trip_ms=1000 * ROUND_TRIP_S, jitter_ms=50))
        inner_network = SimulatedNetwork(
            self.table,
            1,
            {"edge": 0},
            delay.draw_round_trip_s,
            lambda time_s, callback: self.delayed_datagrams.append(callback),
            open_inner_channel=functools.partial(self.socket.open_channel, index),
            max_advance_s=MAX_ADVANCE_S,
            get_time_s=self.clock.get_time_s,
        )
        network = recorder.wrap_network(inner_network, is_suspect_message)
        runtime = deployment.build_runtime(Role.DEVICE, name, network=network, on_event=recorder.record_event)
        return PrecomputedDevice(
            types.SimpleNamespace(phase_s=phase_s, fps=self.fps),
            runtime,
            recorder,
            index=index,
            network=network,
            delay=delay,
            table=self.table,
            row=1,
            clock=self.clock,
            camera=Camera(view=CameraView(fps=self.fps, warp_secret=b"unused")),
            home_edge="edge",
            scene=BankCamera(types.SimpleNamespace(frames=[None]), 0, 0),
            draws=ClipDraws(self.draws),
            has_labels=False,
            update_source=None,
            run_update=None,
            model_directory=self.directory,
        )

    def _connect_device(self, device):
        driver = device.driver
        for event in list_start_inputs(driver.machine):
            driver.handle_input(event)
        endpoint = EdgeEndpoint(name="edge", host=LOOPBACK_HOST, port=1)
        for number in SESSION_NUMBERS:

            def receive_message(plaintext, number=number):
                driver.handle_input(transitions.DatagramReceived(number, plaintext))

            channel = device.network.open_channel(endpoint, self.edge.create_ticket(), receive_message, None)
            session = edge_link._Session(number, endpoint, None, channel, response_time_s=0.05)
            driver._link._start_session(session, is_standby=number > 1)

    def run_batches(self, duration_s, interval_s=0.008):
        for _ in range(math.ceil(duration_s / interval_s)):
            self.now_s += interval_s
            self.runner.run_batch(self.now_s)
            self.edge.answer_requests()

    def run_frames(self, duration_s):
        self.runner.schedule_slots(self.start_s, duration_s, self.start_s)
        self.run_batches(duration_s + 0.5)

    def read_records(self, index, kind):
        records = read_records(self.directory / f"device/camera-{index}/000000.frames")
        return records[np.isin(records["kind"], kind)]

    def list_events(self, index, event_type):
        log = EventLog(self.directory / f"device/camera-{index}/000000.events")
        return [event for _, event in log.list_events(event_type)]


def list_start_inputs(machine):
    request = machine.budget.build_request(None)
    response = ReserveBudgetResponse(Signed(b"", b""), GRANTED_TOTAL, 10**9)
    return [
        transitions.ModelLoaded(1, machine.model.digest, LAYOUT),
        transitions.IncarnationOpened(0, 0),
        transitions.GrantReceived(request, response, GRANTED_TOTAL, math.inf),
    ]


@pytest.fixture(scope="module", autouse=True)
def compile_before_seeding():
    """Each test replaces the mechanism's source of randomness with a seeded one, which cannot be compiled."""
    compile_kernels()


@pytest.fixture
async def start_process(deployment, tmp_path):
    processes = []

    def start_process(phases_s=(0.01,), fps=FPS, draws=(OBJECTS,) * DRAW_COUNT):
        processes.append(Process(deployment, tmp_path, phases_s, fps, draws))
        return processes[-1]

    yield start_process
    for process in processes:
        process.socket.close()
        process.edge.socket.close()


def replay_inputs(process, monkeypatch):
    """Give the recorded slots and replies of device 0 to an interpreted machine, and return it and its actions."""
    original = process.devices[0].driver.machine
    payloads = {}
    for request in process.edge.requests[0] + process.edge.requests[1]:
        header = RequestHeader._make(REQUEST_STRUCT.unpack_from(request))
        if header.kind == Kind.RELEASE:
            payloads[header.sequence] = request[REQUEST_STRUCT.size :]

    def repeat_release(sequence, *, cost, layout):
        payload = payloads[sequence]
        return release.Release(payload, cost, False, release._CONSTRUCTION_TOKEN, layout.read_status(payload))

    monkeypatch.setattr(state_machine, "create_release", repeat_release)
    machine = state_machine.DeviceStateMachine(
        original.model, original.budget.limits, is_recorded=False, now_s=process.created_at_s[0]
    )
    machine.sessions.policy._max_late_count = original.sessions.policy._max_late_count
    edge_key = edge_link.compute_edge_key("edge")
    opened = [transitions.SessionOpened(number, number > 1, edge_key) for number in SESSION_NUMBERS]
    inputs = [(process.start_s, event) for event in list_start_inputs(machine) + opened]
    unread_replies = {number: process.edge.replies[number - 1].copy() for number in SESSION_NUMBERS}
    for record in process.read_records(0, (RecordKind.CAPTURE, RecordKind.REPLY)):
        time_s = float(record["time_s"])
        if record["kind"] == RecordKind.CAPTURE:
            index = int(record["frame_index"])
            timestamp_s = process.devices[0].plan.phase_s + index / process.fps
            event = transitions.SlotDue(index, timestamp_s, record["value"], time_s, lambda sequence, cost: sequence)
        else:
            replies = unread_replies[record["channel"]]
            key = record["reason"], record["sequence"], record["status"]
            reply = next(reply for reply in replies if REPLY_STRUCT.unpack_from(reply)[:3] == key)
            replies.remove(reply)
            event = transitions.DatagramReceived(int(record["channel"]), reply)
        inputs.append((time_s, event))
    actions = []
    for time_s, event in [*inputs, (process.now_s, None)]:
        while machine.timer_s <= time_s:
            actions += machine.handle_input(transitions.TimerExpired(), machine.timer_s)
        actions += machine.handle_input(event, time_s) if event else []
    return machine, actions


@pytest.mark.parametrize(("fps", "fault_fraction"), [(15, 0), (1, 0), (30, 0), (15, 0.02), (15, 0.2)])
async def test_compiled_link_sends_and_delivers_what_the_interpreted_one_does(
    start_process, monkeypatch, fps, fault_fraction
):
    def change_reply(header):
        """All replies to one release are equal, so that the replay need not tell them apart."""
        generator = random.Random(f"{header.kind}/{header.sequence}")
        draw = generator.random()
        if header.kind != Kind.RELEASE:
            return header, b""
        if draw < fault_fraction:
            return None
        if draw < 1.5 * fault_fraction:
            return header._replace(status=generator.choice([Status.OVERLOADED, Status.DEADLINE])), b""
        activity = 200 * (header.sequence % 250 < 20)
        return header._replace(offered_edge_key=header.sequence // 50, edge_latency_ms=3), bytes([activity, 7, 0])

    # With these statuses and the replies' activity, the controller chooses each of its three costs.
    process = start_process(fps=fps, draws=[OBJECTS] + [OBJECTS._replace(status=0)] * (DRAW_COUNT - 1))
    process.edge.change_reply = change_reply
    process.run_frames(30)
    _, actions = replay_inputs(process, monkeypatch)
    for number in SESSION_NUMBERS:
        sent = [action for action in actions if isinstance(action, transitions.SendDatagram)]
        assert process.edge.requests[number - 1] == [each.plaintext for each in sent if each.session_number == number]
    outcomes = [action for action in actions if isinstance(action, transitions.DeliverResult)]
    results = process.read_records(0, RecordKind.RESULT)
    assert results["frame_index"].tolist() == [outcome.frame_index for outcome in outcomes] == list(range(30 * fps))
    assert results["status"].tolist() == [outcome.reason is None for outcome in outcomes]
    assert len(process.edge.requests[1]) >= 5


@pytest.mark.parametrize("has_edge", [True, False])
async def test_frame_calls_no_interpreted_method_and_leaks_no_object(start_process, has_edge):
    """A method that Numba can no longer compile still works, at many times the cost. This test names it."""
    process = start_process()
    process.runner.schedule_slots(process.start_s, 60, process.start_s)
    process.run_batches(2)
    if not has_edge:
        process.edge.change_reply = lambda header: None
        process.run_batches(10)
        assert process.devices[0].machine.sessions.primary is None
    call_counts = collections.Counter()

    def count_call(frame, event, argument):
        if event == "call" and "/dpsplit/device/" in frame.f_code.co_filename:
            call_counts[frame.f_code.co_qualname] += 1

    def count_slots():
        return sum(isinstance(each, PendingSlot | transitions.Command) for each in gc.get_objects())

    slot_count = count_slots()
    sys.setprofile(count_call)
    try:
        process.run_batches(20)
    finally:
        sys.setprofile(None)
    assert call_counts.total() < 10 * FPS, call_counts
    assert len(process.read_records(0, RecordKind.RESULT)) > 20 * FPS
    assert count_slots() < slot_count + FPS


async def test_error_of_an_interpreted_method_ends_the_batch(start_process):
    process = start_process()
    process.devices[0].recorder.record_event = Mock(side_effect=OSError("the disk is full"))
    with pytest.raises(OSError, match="the disk is full"):
        process.run_frames(1)


async def test_due_batch_precedes_each_step_of_a_burst_of_tasks(start_process, monkeypatch):
    process = start_process()
    events = []

    async def block_event_loop():
        events.append("step")
        time.sleep(0.003)  # noqa: ASYNC251 (longer than any delay between batches)

    monkeypatch.setattr(process.runner, "run_batch", lambda now_s: events.append("batch"))
    batches = asyncio.create_task(process.runner.run_batches(0.002, 0))
    while not events:  # noqa: ASYNC110
        await asyncio.sleep(0)
    await asyncio.gather(*(block_event_loop() for _ in range(20)))
    batches.cancel()
    assert events.count("step") == 20
    assert ("step", "step") not in itertools.pairwise(events)


async def test_compiled_releases_hide_the_encoded_objects_among_the_level_s_decoys(start_process):
    process = start_process([index / 20 / FPS for index in range(20)])
    process.edge.change_reply = lambda header: (header, b"\xff")  # the activity keeps the cost at the cap
    process.run_frames(8)
    samples = [sample for index in range(20) for sample in process.list_events(index, ReleaseSampled)]
    assert len(samples) >= 40
    for sample in samples:
        assert np.array_equal(sample.clean_cells, encode_objects(OBJECTS, layout=LAYOUT, sequence=sample.sequence))
    requests = [request for index in range(20) for request in process.edge.requests[2 * index]]
    level = LAYOUT.get_level(process.devices[0].driver.machine.budget.limits.cap)
    decoys = []
    dropped_count = 0
    payloads = {}
    for request in requests:
        header = RequestHeader._make(REQUEST_STRUCT.unpack_from(request))
        if header.cost == level.cost:
            payloads[request[REQUEST_STRUCT.size :]] = header.sequence
    for payload, sequence in payloads.items():
        cells = [cell for cell in np.frombuffer(payload, level.index_dtype).tolist() if cell < level.cell_count]
        assert cells == sorted(set(cells))
        assert len(payload) == level.payload_size_bytes
        clean_cells = set(encode_objects(OBJECTS, layout=LAYOUT, sequence=sequence)[: level.max_cell_count].tolist())
        dropped_count += len(clean_cells & set(cells)) < 2
        decoys += set(cells) - clean_cells
    assert len(payloads) > 1000
    assert stats.binomtest(dropped_count, len(payloads), level.dropout_probability).pvalue > 1e-8
    assert len(decoys) == pytest.approx(len(payloads) * level.cell_count * level.decoy_probability, rel=0.03)
    assert stats.kstest(np.array(decoys) / level.cell_count, "uniform").pvalue > 1e-8


@pytest.mark.parametrize("stall_s", [0.02, 0.33])
async def test_each_frame_is_released_after_the_real_wait_or_skipped_if_its_lag_is_too_long(start_process, stall_s):
    phases_s = (0.01, 0.03, 0.05)
    process = start_process(phases_s)
    process.runner.schedule_slots(process.start_s, 2, process.start_s + 0.52)
    process.run_batches(1)
    process.run_batches(stall_s, stall_s)
    process.run_batches(2)
    for index, phase_s in enumerate(phases_s):
        captures = process.read_records(index, RecordKind.CAPTURE)
        skips = process.read_records(index, RecordKind.SKIP)
        skipped_indexes = [skip["frame_index"] + offset for skip in skips for offset in range(skip["size"])]
        expected_indexes = [frame for frame in range(2 * FPS) if phase_s + frame / FPS >= 0.52]
        assert sorted([*captures["frame_index"], *skipped_indexes]) == expected_indexes
        assert len(skipped_indexes) == pytest.approx(max(0, stall_s - MAX_STALL_S) * FPS, abs=0.99)
        assert captures["value"] - process.start_s == pytest.approx(phase_s + captures["frame_index"] / FPS)
        assert captures["time_s"] - captures["value"] == pytest.approx(RELEASE_WAIT_S)
        requests = process.read_records(index, RecordKind.REQUEST)
        for reply in process.read_records(index, RecordKind.REPLY):
            is_same = (requests["status"] == reply["reason"]) & (requests["sequence"] == reply["sequence"])
            assert reply["time_s"] - requests["time_s"][is_same & (requests["channel"] == reply["channel"])][0] >= (
                ROUND_TRIP_S
            )


@pytest.mark.parametrize("stall_count", [1, 3])
async def test_only_repeated_stalls_skip_slots_that_could_be_on_time(start_process, stall_count):
    device_count = 20
    stall_s = 0.1
    process = start_process([index / device_count / FPS for index in range(device_count)])
    process.runner.schedule_slots(process.start_s, 2, process.start_s)
    process.run_batches(1)
    for _ in range(stall_count):
        process.run_batches(stall_s, stall_s)
    process.run_batches(2)
    skipped_count = sum(process.read_records(index, RecordKind.SKIP)["size"].sum() for index in range(device_count))
    expected_count = (stall_count - 1) * (stall_s - MAX_LAG_S) * FPS * device_count
    assert skipped_count == pytest.approx(expected_count, rel=0.1)


@pytest.mark.parametrize("row", [0, 1], ids=["edge", "device"])
async def test_no_datagram_passes_a_partition_in_compiled_code(start_process, row):
    process = start_process()
    process.runner.schedule_slots(process.start_s, 3, process.start_s)
    process.run_batches(1)
    process.table.partition_counts[row] = 1
    process.table.link_fault_counts[row] = 1
    cut_at_s = process.now_s
    request_count = len(process.edge.requests[0])
    process.run_batches(1)
    assert np.sum(process.read_records(0, RecordKind.REQUEST)["time_s"] > cut_at_s) >= FPS
    for transmit_datagram in process.delayed_datagrams:
        transmit_datagram()
    process.run_batches(0.008)
    assert len(process.edge.requests[0]) == request_count >= FPS
    assert process.read_records(0, RecordKind.REPLY)["time_s"].max() <= cut_at_s


async def test_no_release_exceeds_the_grant_in_compiled_code(start_process):
    process = start_process()
    budget = process.devices[0].driver.machine.budget
    budget.granted_total = 20 * budget.limits.cap
    process.run_frames(10)
    assert process.devices[0].driver._account._is_low.is_set()
    spend = process.read_records(0, RecordKind.RELEASE)["cost"].sum()
    assert budget.granted_total - budget.min_cost < spend <= budget.granted_total
    assert len(process.read_records(0, RecordKind.RESULT)) == 10 * FPS


async def test_canary_in_a_reply_is_found(start_process):
    process = start_process()
    pixels = bytes(np.resize(np.array(CANARY_VALUES, np.uint8), 200))
    process.edge.change_reply = lambda header: (header, pixels if header[:2] == (Kind.RELEASE, 20) else b"")
    process.run_frames(2)
    assert {event.link_name for event in process.list_events(0, CanaryFound)} == {"a datagram"}


def open_plain_channel(process, on_message):
    return process.socket.open_channel(0, LOOPBACK_HOST, process.edge.create_ticket(), on_message, None)


@pytest.mark.parametrize("lag_s", [0, 0.5, 2])
async def test_reply_takes_the_edge_s_time_and_the_longer_of_the_round_trip_and_the_lag(start_process, lag_s):
    process = start_process()
    times_s = []
    channel = open_plain_channel(process, lambda plaintext: times_s.append(process.clock.get_time_s()))
    process.devices[0].driver.machine.now_s = 0
    process.socket.flush_messages()
    process.edge.change_reply = lambda header: (header, b"") if header.sequence == 77 else None
    first_s = time.monotonic()
    channel.send_early(REQUEST_STRUCT.pack(*RequestHeader(Kind.RELEASE, 77)), first_s - lag_s + 1)
    process.socket.flush_messages()
    time.sleep(0.05)  # noqa: ASYNC251 (the edge's time)
    process.edge.answer_requests()
    last_s = time.monotonic()
    time.sleep(0.05)  # noqa: ASYNC251 (a late batch)
    process.run_batches(0.008)
    assert 0.049 <= times_s[0] - first_s - max(0, 1 - lag_s) <= last_s - first_s + 0.025
    assert process.socket.delayed_count == 1 or lag_s < 1


async def test_datagrams_equal_those_of_a_real_device(start_process):
    process = start_process()
    process.run_batches(0.008)
    ticket = SessionTicket(65535, os.urandom(32), process.edge.socket.getsockname()[1])
    datagrams = []
    for open_channel in (DatagramChannel, functools.partial(process.socket.open_channel, 0)):
        channel = open_channel(LOOPBACK_HOST, ticket, None, None)
        for plaintext in (b"first", bytes(1000)):
            channel.send_message(plaintext)
            datagrams.append(await asyncio.get_running_loop().sock_recv(process.edge.socket, 2000))
        channel.close()
    assert datagrams[:2] == datagrams[2:]


async def test_each_authentic_reply_reaches_its_own_channel_once(start_process):
    process = start_process()
    process.run_batches(0.008)
    edge = process.edge
    messages = [[] for _ in range(100)]
    channels = [open_plain_channel(process, each.append) for each in messages]
    channels[1].close()
    replies = [edge.encrypt_reply(2 + index, 1, b"%d" % index) for index in range(100)]
    forged = edge.encrypt_reply(2, 2, b"forged")[:-1] + b"x" * 2
    request_envelope = ENVELOPE_STRUCT.pack(PROTOCOL_VERSION, 2, 3)
    reflected = request_envelope + AESGCM(edge.tickets[2].key).encrypt(NONCE_PREFIX + request_envelope, b"own", None)
    for datagram in (b"", reflected, forged, replies[0], *replies):
        edge.socket.sendto(datagram, edge.address)
    process.run_batches(0.008)
    assert messages == [[b"0"], [], *([b"%d" % index] for index in range(2, 100))]


async def test_address_change_keeps_the_session(start_process):
    process = start_process()
    messages = []
    open_plain_channel(process, messages.append)
    addresses = []
    for address_number in range(2):
        process.table.address_numbers[1] = address_number
        process.run_batches(1)
        addresses.append(process.edge.address)
    for counter, address in enumerate(addresses, start=1):
        process.edge.socket.sendto(process.edge.encrypt_reply(2, counter, b"%d" % counter), address)
    process.run_batches(0.008)
    assert messages == [b"2"]
