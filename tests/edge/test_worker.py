"""A whole worker, with its feed, under the most extreme cameras and releases that the protocol admits."""

import asyncio
import contextlib
import time

import numba.core.event
import numpy as np

from dpsplit.counts.reporting.exchange import FeedCommand
from dpsplit.edge import detection, worker_messages
from dpsplit.edge.worker import Worker
from dpsplit.edge.worker_client import spawn_worker
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.protocol.datagrams import EdgeState, Kind, Status
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import CameraDescription
from tests.edge.test_detection import MODEL, Client, Clock
from tests.support.camera_description import CAMERA


def test_no_camera_description_or_release_ends_a_worker_or_makes_it_compile(deployment, monkeypatch):
    monkeypatch.setattr(detection, "time", Clock())
    random, trust = np.random.default_rng(0), deployment.build_runtime(Role.EDGE).credentials.trust
    worker = Worker(worker_messages.Start("127.0.0.1", 0, trust))
    worker.run_command(MODEL)
    exchange = FeedCommand(0.0, watched_device_ids=["camera"], needs_snapshot=True)

    def draw_value(*values):
        return values[random.integers(len(values))]

    with contextlib.ExitStack() as stack:
        stack.enter_context(worker.sockets[0])
        compilations = stack.enter_context(numba.core.event.install_recorder("numba:compiler_lock"))
        for _ in range(30):
            geometry = draw_value(1, 65535), draw_value(1, 65535), draw_value(1 / 64, 1.0, 64.0)
            camera = CameraDescription(*geometry, draw_value(0.001, 15.0, 1000.0), "balanced", "1")
            worker.run_command(worker_messages.AddSession(0, bytes(32), "camera", 1, 2**63 - 1, camera, False, 0))
            client = Client(worker.sockets[0].getsockname(), 0, bytes(32))
            stack.enter_context(client.socket)
            first_sequence = draw_value(1, 2**48 - 4, 2**63 - 4, 2**64 - 9)
            for index in range(8):
                cost, sequence = draw_value(*LEVEL_COSTS), first_sequence + (index ^ draw_value(0, 1))
                size = MODEL.spec.layout.get_level(cost).payload_size_bytes
                fields = {
                    "cost": cost,
                    "cumulative_spend": index + 1 << 32,
                    "timestamp_ms": draw_value(0, 2**31, 67 * index),
                }
                client.send_release(sequence, draw_value(bytes(size), b"\xff" * size, random.bytes(size)), **fields)
                worker.service.serve_batch()
                assert client.receive_reply()[0].status == (Status.OK if sequence < 2**62 else Status.MALFORMED)
                worker.run_command(exchange)
            worker.run_command(worker_messages.CollectReport())
            worker.run_command(worker_messages.RemoveSessions([0]))
    assert not compilations.buffer


async def test_worker_asks_its_devices_to_move_while_the_control_process_sends_no_command(deployment):
    trust = deployment.build_runtime(Role.EDGE).credentials.trust

    async def run_command(command):
        return await worker.run_command(command, max_stall_s=300)

    def is_move_requested():
        client.send_release(0, b"", kind=Kind.HEARTBEAT)
        return client.receive_reply()[0].edge_state == EdgeState.SHEDDING

    async with spawn_worker(print) as worker:
        port = await run_command(worker_messages.Start("127.0.0.1", 0, trust))
        await run_command(worker_messages.AddSession(0, bytes(32), "camera", 1, 1, CAMERA, False, 0))
        client = Client(("127.0.0.1", port), 0, bytes(32))
        with client.socket:
            assert not is_move_requested()
            deadline_s = time.monotonic() + 30
            while not is_move_requested():
                assert time.monotonic() < deadline_s
                await asyncio.sleep(0.1)
            await run_command(worker_messages.SetAdvertisement(has_spare_capacity=True))
            assert not is_move_requested()


def test_worker_closes_the_sessions_that_stay_while_the_control_process_hangs(deployment):
    worker = Worker(worker_messages.Start("127.0.0.1", 0, deployment.build_runtime(Role.EDGE).credentials.trust))
    client = Client(worker.sockets[0].getsockname(), 0, bytes(32))

    def count_served_windows(max_count):
        for index in range(max_count):
            client.send_release(0, b"", kind=Kind.HEARTBEAT)
            if not worker.service.serve_batch():
                return index
            worker._end_rate_window(time.monotonic())
        return max_count

    with worker.sockets[0], client.socket:
        worker.run_command(worker_messages.AddSession(0, bytes(32), "camera", 1, 1, CAMERA, False, 0))
        assert count_served_windows(15) == 15
        assert worker.run_command(worker_messages.CollectReport()).closed_session_ids == []
        assert count_served_windows(30) == 16
        assert worker.run_command(worker_messages.CollectReport()).closed_session_ids == [0]
