"""A detection-only cluster inside the test's event loop, with devices and raw sessions."""

import asyncio
import contextlib
import functools
import time

import numpy as np
import tomli_w

from dpsplit.detector.view import CameraView
from dpsplit.device.device import Device
from dpsplit.device.frames import Camera, Frame
from dpsplit.launcher.roles import load_entry_point
from dpsplit.protocol import datagrams
from dpsplit.protocol.datagrams import Kind, RequestHeader
from dpsplit.protocol.identity import Role
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.transport.network import Network
from tests.support.accountant import enroll_devices, open_operator
from tests.support.deployment import Deployment, run_role, wait_until
from tests.support.store import serve_store

# Devices delay the download of a new version by a random part of a fifth of the interval.
_DEFAULT_ROUND_SETTINGS = {"enabled": False, "interval_s": 5}


@functools.cache
def get_clip():
    return render_clip(SceneSettings(seed=11, frame_count=16))


class RecordingNetwork(Network):
    """Records each transmitted release as (edge name, header, payload), and can lose or alter the edges' replies."""

    def __init__(self):
        self.transmissions = []
        self.silent_edge_names = set()
        self.alter_reply = lambda plaintext: plaintext
        self.alter_response = lambda method_name, response: response

    async def exchange(self, endpoint, method_name, request, send):
        if endpoint.name in self.silent_edge_names:
            await asyncio.Event().wait()
        return self.alter_response(method_name, await send())

    def open_channel(self, endpoint, ticket, on_message, on_broken):
        def receive_message(plaintext):
            if endpoint.name not in self.silent_edge_names and (plaintext := self.alter_reply(plaintext)):
                on_message(plaintext)

        def send_message(plaintext):
            header = RequestHeader._make(datagrams.REQUEST_STRUCT.unpack_from(plaintext))
            if header.kind == Kind.RELEASE:
                self.transmissions.append((endpoint.name, header, plaintext[datagrams.REQUEST_STRUCT.size :]))
            send_original(plaintext)

        channel = super().open_channel(endpoint, ticket, receive_message, on_broken)
        send_original, channel.send_message = channel.send_message, send_message
        return channel


class RunningDevice:
    def __init__(self, runtime, *, fps=15, home_edge="edge-0", **camera_options):
        self.network, self.results, self.frame_count, self.fps = runtime.network, [], 0, fps
        camera = Camera(view=CameraView(fps=fps, warp_secret=b"secret"), **camera_options)
        self.device = Device(runtime, camera=camera, on_result=self.results.append, home_edge=home_edge)

    def submit_frame(self, *, index=None, age_s=0.0, pixels=None):
        index = self.frame_count if index is None else index
        self.frame_count = index + 1
        pixels = get_clip().frames[index % 16] if pixels is None else np.asarray(pixels, np.uint8)
        self.device.submit_frame(Frame(index, index / self.fps, time.monotonic() - age_s, pixels))

    async def detect_frame(self, **options):
        result_count = len(self.results)
        self.submit_frame(**options)
        await wait_until(lambda: len(self.results) > result_count)
        return self.results[result_count]

    async def detect_until(self, predicate, timeout_s=60):
        """Submit frames until one's result satisfies `predicate`. A loaded machine can make any single frame late."""
        async with asyncio.timeout(timeout_s):
            while not predicate(result := await self.detect_frame()):  # noqa: ASYNC110
                await asyncio.sleep(0.01)
        return result

    async def detect_until_offloaded(self):
        return await self.detect_until(lambda result: result.source == "offloaded")


class DetectionCluster:
    def __init__(self, directory, *, round_settings=None, overrides=None, **table_options):
        self.deployment = Deployment(
            directory,
            overrides={"rounds": round_settings or _DEFAULT_ROUND_SETTINGS} | (overrides or {}),
            **table_options,
        )
        self.configuration = self.deployment.configuration
        self._servers = {}

    def write_configuration(self):
        table = self.configuration.model_dump(mode="json", exclude_unset=True)
        (self.deployment.directory / "dpsplit.toml").write_text(tomli_w.dumps(table))

    async def start_server(self, role, name):
        stack = self._servers[name] = contextlib.AsyncExitStack()
        await stack.enter_async_context(run_role(load_entry_point(role), self.deployment.build_runtime(role, name)))

    async def stop_server(self, name):
        await self._servers.pop(name).aclose()

    def open_operator(self):
        return open_operator(self.deployment)

    async def read_account(self, name="camera"):
        async with self.open_operator() as operator:
            return (await operator.read_accounts([name]))[name]

    async def enroll_device(self, name="camera", plan=None):
        """Return a new runtime of the device, which is enrolled if it is not yet."""
        await enroll_devices(self.deployment, [name], plan)
        return self.deployment.build_runtime(Role.DEVICE, name, network=RecordingNetwork())

    @contextlib.asynccontextmanager
    async def run_device(self, runtime=None, **camera_options):
        runtime = runtime or await self.enroll_device()
        running = None

        async def run_device(runtime):
            nonlocal running
            running = RunningDevice(runtime, **camera_options)
            await running.device.run()

        async with run_role(run_device, runtime):
            yield running

    @contextlib.asynccontextmanager
    async def run_servers(self):
        async with serve_store(self.deployment):
            try:
                for role in (Role.ACCOUNTANT, Role.COORDINATOR, Role.EDGE):
                    await asyncio.gather(
                        *(self.start_server(role, item.name) for item in self.configuration.get_endpoints(role))
                    )
                yield self
            finally:
                for name in reversed(list(self._servers)):
                    await self.stop_server(name)
                await self.deployment.close()
