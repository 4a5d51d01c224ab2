"""Records the plaintext of all that a device sends. With HOSTILE_REPLIES, each reply's body becomes random bytes."""

import os
import pickle
import time
from pathlib import Path

from dpsplit.device.link.offload_queue import OffloadQueue
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.protocol.identity import Role
from dpsplit.transport.datagram_channel import DatagramChannel
from dpsplit.transport.rpc_client import RpcClient

_send_message, _call_method = DatagramChannel.send_message, RpcClient.call_identified_method
_receive_reply = OffloadQueue.receive_reply


def append_record(*record):
    with Path(os.environ["CAPTURE_PATH"]).open("ab") as file:
        pickle.dump((time.monotonic(), *record), file)


def send_message(channel, plaintext):
    _send_message(channel, plaintext)
    append_record("datagram", plaintext)


def call_method(client, endpoint, method, request, **options):
    if client._credentials.identity.role is Role.DEVICE:
        append_record(method.name, request)
    return _call_method(client, endpoint, method, request, **options)


DatagramChannel.send_message, RpcClient.call_identified_method = send_message, call_method
if os.environ.get("HOSTILE_REPLIES"):
    OffloadQueue.receive_reply = lambda queue, header, body, now_s: _receive_reply(
        queue, header, os.urandom(os.urandom(1)[0] * 2), now_s
    )
if os.environ.get("CAPTURE_REPLIES"):
    _receive_datagram = DeviceStateMachine._receive_datagram
    DeviceStateMachine._receive_datagram = lambda machine, datagram: (
        _receive_datagram(machine, datagram),
        append_record("reply", datagram.plaintext),
    )
