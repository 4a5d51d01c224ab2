"""Python loads this in every process of the captured cluster. It logs TLS keys, and makes one device leak."""

import asyncio
import os
from pathlib import Path

import aiohttp

from dpsplit.common.errors import DpsplitError
from dpsplit.protocol import datagrams, messages
from dpsplit.simulation import recorder
from dpsplit.simulation.precomputed_devices import PrecomputedDevice
from dpsplit.transport import datagram_server
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, _Call

_build_context = Credentials.build_context
_start_slot = PrecomputedDevice.start_slot


def build_context(credentials, *arguments):
    context = _build_context(credentials, *arguments)
    context.keylog_filename = os.environ["CAPTURE_KEY_LOG"]
    return context


class LoggedCallKey(datagram_server.CallKey):
    def __init__(self, credentials):
        super().__init__(credentials)
        path = Path(os.environ["CAPTURE_KEY_LOG"]).with_name(f"{credentials.identity.role}.{os.getpid()}.x25519")
        path.write_bytes(self.private_key.private_bytes_raw())


def start_slot(device, frame_index, *times_s):
    """The leak bypasses the recorder, so only the packets show it."""
    runtime, link = device.runtime, device.driver._link
    if runtime.name != os.environ["CAPTURE_LEAKING_DEVICE"] or link.edge is None:
        return _start_slot(device, frame_index, *times_s)
    pixels = device._scene.get_frame(frame_index)
    on_event, edge, channel = runtime.on_event, link.edge, link._primary.channel.inner_channel

    async def post_pixels():
        try:
            await runtime.client._post_request(
                edge, messages.GET_MODEL, pixels[:2].tobytes(), _Call(False, DEFAULT_TIMEOUT_S)
            )
        except (DpsplitError, OSError, aiohttp.ClientError):
            return

    def leak_release(event):
        on_event(event)
        if event.name == "release_created" and event.clean_cells is not None:
            header = datagrams.REQUEST_STRUCT.pack(*datagrams.RequestHeader(datagrams.Kind.HEARTBEAT, 0))
            for content in (pixels[0].tobytes(), event.clean_cells.astype("<i4").tobytes()):
                channel.send_message(header + content[:1024])
            device.leak_task = asyncio.create_task(post_pixels())

    runtime.on_event = leak_release
    try:
        return _start_slot(device, frame_index, *times_s)
    finally:
        runtime.on_event = on_event


recorder.RELEASE_SAMPLE_INTERVAL = 1  # the first releases, which are always sampled, hold few clean cells
Credentials.build_context = build_context
PrecomputedDevice.start_slot = start_slot
datagram_server.CallKey = LoggedCallKey
