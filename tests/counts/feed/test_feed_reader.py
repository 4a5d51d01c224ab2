"""F1: each served frame of a watched camera reaches its reader once."""

import asyncio
from types import SimpleNamespace

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.clients.feed_client import FeedReader
from dpsplit.device.link.link_process import _LinkProcess
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.feed_messages import REPORT_LIVENESS, ReadFramesResponse, TrackedFrame
from dpsplit.protocol.identity import Role
from dpsplit.transport.network import Network
from tests.support.control_room import ControlRoom, run_in_background
from tests.support.deployment import wait_until
from tests.support.feed import WALK


class ScriptedNetwork(Network):
    def __init__(self, pages):
        self.pages = pages

    async def exchange(self, endpoint, method_name, request, send):
        sequences = self.pages.pop(0) if self.pages else []
        frames = [TrackedFrame("camera", 1, sequence, 0, 1, [], [], 32) for sequence in sequences]
        return encode_message(ReadFramesResponse(True, 1, frames))


class LivenessOutage(Network):
    is_active, failure_count = False, 0

    async def exchange(self, endpoint, method_name, request, send):
        if self.is_active and method_name == REPORT_LIVENESS.name:
            self.failure_count += 1
            raise UnavailableError("the report was lost")
        return await send()


@pytest.mark.parametrize(
    ("max_reordering_s", "expected_sequences"), [(3.5, [1, 2, 3, 4, 5, 7]), (0, [1, 4, 5, 2, 3, 7])]
)
async def test_overtaken_frames_are_delivered_once(tmp_path, monkeypatch, max_reordering_s, expected_sequences):
    monkeypatch.setattr("dpsplit.counts.clients.feed_client._MAX_REORDERING_S", max_reordering_s, raising=False)
    runtime = ControlRoom(tmp_path).build_runtime(Role.MONITOR, network=ScriptedNetwork([[1], [4, 5], [1, 2, 3, 4, 7]]))
    frames, reader = [], FeedReader(runtime, "camera")
    async with run_in_background(reader.run(frames.append)):
        assert await reader.wait_for_frame(1, 7)
    assert [frame.sequence for frame in frames] == expected_sequences


async def test_frames_outlast_failed_liveness_reports(room):
    frames, reader, network = [], FeedReader(room.monitor, "camera"), LivenessOutage()
    async with room.run_scripted_edge(network=network) as worker, run_in_background(reader.run(frames.append)):
        await reader.start()
        network.is_active = True
        for expected_count in (3, 6):
            worker.add_frames(WALK[:10])
            await wait_until(lambda count=expected_count: network.failure_count >= count)
        network.is_active = False
        await reader.start()
        worker.add_frames(WALK[:10])
        await wait_until(lambda: frames and frames[-1].sequence == worker.sequence)
    assert [frame.sequence for frame in frames] == list(range(1001, worker.sequence + 1))


async def test_a_device_opens_no_session_before_its_frames_are_forwarded():
    async def start_feed():
        await asyncio.sleep(0.05)
        events.append("watched")

    async def run_driver():
        events.append("offloading")

    async def wait_forever(*_):
        await asyncio.Event().wait()

    events, link = [], _LinkProcess(None, None, noise_allowance_s=0)
    driver = SimpleNamespace(run=run_driver, wait_until_online=wait_forever)
    link._runners[0] = SimpleNamespace(
        driver=driver, wait_until_finished=wait_forever, handle_message=lambda _: None, is_live_stream=False
    )
    runtime = SimpleNamespace(client=SimpleNamespace(close=lambda: asyncio.sleep(0)))
    async with run_in_background(link._run_camera(0, runtime, SimpleNamespace(start=start_feed, run=wait_forever))):
        await wait_until(lambda: "offloading" in events)
    assert events == ["watched", "offloading"]
