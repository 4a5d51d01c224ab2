"""Records the plaintext of a process's calls and datagrams, and a few events. It changes no message.

The interpreter imports this file through PYTHONPATH, so unmodified `dpsplit` commands and their children run it.
A tenth of the charges, uploads and replays is sent a second time, as a network could do.
"""

import asyncio
import contextlib
import hashlib
import os
import pickle
import random
import time
import uuid
from pathlib import Path

from dpsplit.common.errors import DpsplitError
from dpsplit.transport.network import Network
from dpsplit.transport.runtime import Runtime

RECORDED_FIELDS = {
    "version_committed": ("version", "digest"),
    "round_aborted": ("reason",),
    "sum_unmasked": ("round_number", "parameters", "device_ids", "values"),
    "answer_sent": ("round_number", "device_ids", "answer"),
    "release_created": ("frame_index", "incarnation", "sequence", "version", "digest"),
    "upload_created": ("upload_digest", "clipped_update"),
    "parent_selected": ("version", "digest"),
}
REPEATED_METHODS = {"open_incarnation", "reserve_budget", "charge_update", "send_upload", "replay_segment"}
REPEAT_PROBABILITY = 0.1
_descriptors = {}
_tasks = set()


def append_record(*record):
    """One write per record, so that the record survives SIGKILL. The file's name starts with the run's."""
    if os.getpid() not in _descriptors:
        path = Path(os.environ["PROMISE_CHECK_RECORDS"], f"{os.environ['PROMISE_CHECK_RUN']}.{uuid.uuid4().hex}")
        _descriptors[os.getpid()] = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(_descriptors[os.getpid()], pickle.dumps((time.time(), *record)))


class DeviceNetwork(Network):
    def __init__(self, name):
        self.name = name

    async def exchange(self, endpoint, method_name, request, send):
        async def repeat_request():
            await asyncio.sleep(random.uniform(0, 8))
            with contextlib.suppress(DpsplitError, OSError, EOFError):
                response = await asyncio.wait_for(send(), 3)
                append_record(self.name, "repeated_response", method_name, endpoint.name, summary, response)

        summary = hashlib.sha256(request).digest() + request[:24] if method_name == "send_upload" else request
        append_record(self.name, "request", method_name, endpoint.name, summary)
        if method_name in REPEATED_METHODS and random.random() < REPEAT_PROBABILITY:
            task = asyncio.create_task(repeat_request())
            _tasks.add(task)
            task.add_done_callback(_tasks.discard)
        response = await send()
        if method_name != "get_model":
            append_record(self.name, "response", method_name, endpoint.name, summary, response)
        return response

    def open_channel(self, endpoint, ticket, on_message, on_broken):
        return RecordedChannel(self.name, endpoint, ticket, on_message, on_broken)


class RecordedChannel:
    def __init__(self, name, endpoint, ticket, on_message, on_broken):
        self.name = name
        self.session = endpoint.name, ticket.key
        self.on_message = on_message
        self.channel = Network().open_channel(endpoint, ticket, self.receive_message, on_broken)
        self.close = self.channel.close

    def send_message(self, plaintext):
        append_record(self.name, "sent", *self.session, bytes(plaintext))
        self.channel.send_message(plaintext)

    def receive_message(self, plaintext):
        append_record(self.name, "received", *self.session, bytes(plaintext))
        self.on_message(plaintext)


class OperatorNetwork(Network):
    async def exchange(self, endpoint, method_name, request, send):
        if method_name == "serve_version":
            append_record("operator", "approval", request)
        return await send()


def initialize_runtime(runtime, *arguments, **options):
    _initialize_runtime(runtime, *arguments, **options)
    on_event = runtime.on_event

    def record_event(event):
        if event.name in RECORDED_FIELDS:
            append_record(runtime.name, event.name, {key: getattr(event, key) for key in RECORDED_FIELDS[event.name]})
        on_event(event)

    runtime.on_event = record_event
    if runtime.role == "device":
        runtime.network = DeviceNetwork(runtime.name)
    elif runtime.role == "operator":
        runtime.network = OperatorNetwork()


_initialize_runtime = Runtime.__init__
Runtime.__init__ = initialize_runtime
