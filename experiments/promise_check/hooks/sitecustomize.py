"""Records the calls, datagrams and events of every process of a run, and applies the link faults of `links.json`.

The interpreter imports this file through PYTHONPATH, so unmodified `dpsplit` commands and their children run it.
"""

import asyncio
import contextlib
import hashlib
import json
import os
import pickle
import random
import time
from pathlib import Path

from dpsplit.common.errors import DpsplitError
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.transport.network import Network
from dpsplit.transport.runtime import Runtime

DIRECTORY = Path(os.environ["PROMISE_CHECK_DIRECTORY"])
RECORDED_EVENTS = {"version_committed", "round_aborted", "sum_unmasked", "answer_sent"}
RECORDED_EVENTS |= {"release_created", "upload_created", "parent_selected"}
REPEATED_METHODS = {"open_incarnation", "reserve_budget", "charge_update", "send_upload", "get_mask_sum"}
REPEAT_PROBABILITY = 0.1
_descriptors, _tasks, _links = {}, set(), {"read_at_s": 0.0, "faults": []}


def append_record(*record):
    """One write per record, so that the record survives SIGKILL."""
    if (pid := os.getpid()) not in _descriptors:
        path = DIRECTORY / "records" / f"{pid}-{time.monotonic_ns()}"
        _descriptors[pid] = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(_descriptors[pid], pickle.dumps((time.monotonic(), *record)))


def draw_delay_s(sender, receiver, is_datagram=False):
    """Return the delay of one message, or None if it is lost."""
    if time.monotonic() > _links["read_at_s"] + 0.05:
        _links.update(read_at_s=time.monotonic(), faults=json.loads((DIRECTORY / "links.json").read_text()))
    delay_s = 0
    for fault in _links["faults"]:
        is_selected = sender.startswith(fault["sender"]) and receiver.startswith(fault["receiver"])
        if is_selected and sender != receiver and (is_datagram or not fault["is_datagram_only"]):
            if random.random() < fault["loss_probability"]:
                return None
            delay_s += random.uniform(*fault["delay_range_s"])
    return delay_s


class RecordedNetwork(Network):
    def __init__(self, name, is_device):
        self.name, self.is_device = name, is_device

    async def exchange(self, endpoint, method_name, request, send):
        async def delay_message(sender, receiver):
            while (delay_s := draw_delay_s(sender, receiver)) is None:  # noqa: ASYNC110
                await asyncio.sleep(0.2)
            if delay_s:
                await asyncio.sleep(delay_s)

        async def repeat_request():
            await asyncio.sleep(random.uniform(0, 8))
            with contextlib.suppress(DpsplitError, OSError, EOFError):
                response = await asyncio.wait_for(send(), 3)
                append_record(self.name, "repeated_response", method_name, endpoint.name, summary, response)

        summary = request if len(request) < 4096 else hashlib.sha256(request).digest() + request[:24]
        if self.is_device:
            append_record(self.name, "request", method_name, endpoint.name, summary)
        await delay_message(self.name, endpoint.name)
        if method_name in REPEATED_METHODS and random.random() < REPEAT_PROBABILITY:
            _tasks.add(task := asyncio.create_task(repeat_request()))
            task.add_done_callback(_tasks.discard)
        start_s, response = time.monotonic(), await send()
        await delay_message(endpoint.name, self.name)
        if (self.is_device and method_name != "get_model") or method_name in ("get_mask_sum", "serve_version"):
            append_record(self.name, "response", method_name, endpoint.name, summary, response, start_s)
        return response

    def open_channel(self, endpoint, ticket, on_message, on_broken):
        return RecordedChannel(self.name, endpoint, ticket, on_message, on_broken)


class RecordedChannel:
    def __init__(self, name, endpoint, ticket, on_message, on_broken):
        self.name, self.edge, self.on_message, self.is_closed = name, endpoint.name, on_message, False
        self.channel = Network().open_channel(endpoint, ticket, self.receive_message, on_broken)

    def forward_message(self, sender, receiver, function, plaintext):
        if (delay_s := draw_delay_s(sender, receiver, is_datagram=True)) == 0:
            function(plaintext)
        elif delay_s:
            asyncio.get_running_loop().call_later(delay_s, lambda: self.is_closed or function(plaintext))

    def send_message(self, plaintext):
        append_record(self.name, "sent", self.edge, bytes(plaintext))
        self.forward_message(self.name, self.edge, self.channel.send_message, plaintext)

    def receive_message(self, plaintext):
        self.forward_message(self.edge, self.name, self.deliver_message, plaintext)

    def deliver_message(self, plaintext):
        append_record(self.name, "received", self.edge, bytes(plaintext))
        self.on_message(plaintext)

    def close(self):
        self.is_closed = True
        self.channel.close()


class OperatorNetwork(RecordedNetwork):
    async def exchange(self, endpoint, method_name, request, send):
        if method_name == "serve_version":
            append_record(self.name, "approval", request)
        return await super().exchange(endpoint, method_name, request, send)


def initialize_runtime(runtime, *arguments, **options):
    _initialize_runtime(runtime, *arguments, **options)
    on_event = runtime.on_event

    def record_event(event):
        if event.name in RECORDED_EVENTS:
            omitted = {"layout", "content", "noised_update"} | ({"values"} if event.name == "upload_created" else set())
            values = {key: value for key, value in event.get_values().items() if key not in omitted}
            append_record(runtime.name, event.name, values)
        on_event(event)

    network_type = OperatorNetwork if runtime.role == "operator" else RecordedNetwork
    runtime.network, runtime.on_event = network_type(runtime.name, runtime.role == "device"), record_event


def add_crossing(builder, crossing, *arguments):
    append_record(crossing.device_id, "crossing", crossing)
    _add_crossing(builder, crossing, *arguments)


_add_crossing, ReportBuilder.add_crossing = ReportBuilder.add_crossing, add_crossing
_initialize_runtime, Runtime.__init__ = Runtime.__init__, initialize_runtime
