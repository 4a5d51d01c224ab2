"""Python loads this in every process of the captured cluster. It logs TLS keys, and makes one device leak."""

import asyncio
import os
from pathlib import Path

import aiohttp

from dpsplit.common.errors import DpsplitError
from dpsplit.protocol import datagrams, messages
from dpsplit.tools.simulation import recorder
from dpsplit.tools.simulation.precomputed_devices import PrecomputedDevice
from dpsplit.tools.simulation.recorded_events import ReleaseSampled
from dpsplit.transport import datagram_server
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, _Call

_build_context = Credentials.build_context
_record_event = recorder.Recorder.record_event
_run_device = PrecomputedDevice.run
_leaking_devices = {}  # by recorder
_leak_tasks = []


def build_context(credentials, *arguments):
    context = _build_context(credentials, *arguments)
    context.keylog_filename = os.environ["CAPTURE_KEY_LOG"]
    return context


class LoggedCallKey(datagram_server.CallKey):
    def __init__(self, credentials):
        super().__init__(credentials)
        path = Path(os.environ["CAPTURE_KEY_LOG"]).with_name(f"{credentials.identity.role}.{os.getpid()}.x25519")
        path.write_bytes(self.private_key.private_bytes_raw())


def record_event(device_recorder, event):
    """The leak bypasses the recorder, so only the packets show it."""
    _record_event(device_recorder, event)
    device = _leaking_devices.get(device_recorder)
    if device is None or not isinstance(event, ReleaseSampled) or device.driver._link.edge is None:
        return
    link = device.driver._link
    edge = link.edge
    pixels = device.scene.get_frame(event.frame_index)

    async def post_pixels():
        try:
            await device.runtime.client._post_request(
                edge, messages.GET_MODEL, pixels[:2].tobytes(), _Call(False, DEFAULT_TIMEOUT_S)
            )
        except (DpsplitError, OSError, aiohttp.ClientError):
            return

    header = datagrams.REQUEST_STRUCT.pack(*datagrams.RequestHeader(datagrams.Kind.HEARTBEAT, 0))
    for content in (pixels[0].tobytes(), event.clean_cells.astype("<i4").tobytes()):
        link._primary.channel.inner_channel.send_message(header + content[:1024])
    _leak_tasks.append(asyncio.create_task(post_pixels()))


async def run_device(device):
    if device.runtime.name == os.environ["CAPTURE_LEAKING_DEVICE"]:
        _leaking_devices[device.recorder] = device
    await _run_device(device)


recorder.RELEASE_SAMPLE_INTERVAL = 1  # the first releases, which are always sampled, hold few clean cells
Credentials.build_context = build_context
recorder.Recorder.record_event = record_event
PrecomputedDevice.run = run_device
datagram_server.CallKey = LoggedCallKey
