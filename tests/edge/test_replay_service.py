"""A device replays a gap to real edges and a feed service, in one event loop."""

import asyncio
import contextlib

import pytest
from msgspec import structs

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.replay_messages import (
    REPLAY_SEGMENT,
    REQUEST_REPLAY_PERMIT,
    PermitRequest,
    ReplayRequest,
)
from tests.support.deployment import wait_until
from tests.support.detection import DetectionCluster, RecordingNetwork
from tests.support.edge_cluster import TIMEOUT_S, poll_until

pytestmark = pytest.mark.slow


class ReplayNetwork(RecordingNetwork):
    def __init__(self):
        super().__init__()
        self.replays = []  # the edge and the request of each that an edge has accepted
        self.lost_response_count = 0
        self.is_replay_blocked = False

    async def exchange(self, endpoint, method_name, request, send):
        if self.is_replay_blocked and method_name == REQUEST_REPLAY_PERMIT.name:
            raise ConnectionRefusedError("blocked")
        response = await super().exchange(endpoint, method_name, request, send)
        if method_name == REPLAY_SEGMENT.name:
            self.replays.append((endpoint, decode_message(request, ReplayRequest)))
            if len(self.replays) <= self.lost_response_count:
                raise ConnectionResetError("the response is lost")
        return response


@contextlib.asynccontextmanager
async def run_camera(directory):
    service = {"name": "feed", "port": next(generate_free_ports())}
    cluster = DetectionCluster(directory, overrides={"feed_services": [service]}, edge_count=2)
    async with cluster.run_servers():
        await cluster.start_server(Role.FEED, "feed")
        await cluster.enroll_device()
        runtime = cluster.deployment.build_runtime(Role.DEVICE, "camera", network=ReplayNetwork())
        async with cluster.run_device(runtime) as camera:
            await camera.detect_until_offloaded()
            yield cluster, runtime, camera


async def queue_gap(camera):
    """Lose the replies of over a second of releases, and return the device's log once it has a segment."""
    log = camera.device.driver.machine.log
    camera.network.alter_reply = lambda plaintext: None
    await camera.detect_until(lambda _: log.is_unanswered)
    camera.network.alter_reply = lambda plaintext: plaintext
    await wait_until(lambda: log.queued_count, TIMEOUT_S)
    return log


def describe_segment(segment):
    releases = segment.read_releases()[["digest_prefix", "cumulative_spend", "cost", "timestamp_ms"]]
    return structs.replace(segment, releases=releases.tolist())


async def test_a_segment_is_repeated_with_the_same_payloads_until_a_feed_service_has_it(tmp_path):
    async with run_camera(tmp_path) as (cluster, _, camera):
        network = camera.network
        network.lost_response_count = 1
        log = await queue_gap(camera)
        await wait_until(lambda: not log.queued_count, TIMEOUT_S)
        first, second = (request.segment for _, request in network.replays[:2])
        assert describe_segment(first) == describe_segment(second)
        for _, header, payload in network.transmissions:
            assert payload in first.payloads or header.sequence < first.start_sequence
        await cluster.stop_server("feed")
        network.replays.clear()
        network.lost_response_count = 0
        await camera.detect_until_offloaded()
        await queue_gap(camera)
        await wait_until(lambda: network.replays, TIMEOUT_S)
        edge, request = network.replays[0]
        await cluster.stop_server(edge.name)
        assert log.queued_count
        await cluster.start_server(Role.FEED, "feed")
        await wait_until(lambda: not log.queued_count, TIMEOUT_S)
        other_segments = [describe_segment(item.segment) for other, item in network.replays if other != edge]
        assert describe_segment(request.segment) in other_segments


async def test_an_edge_refuses_invalid_segments_and_those_of_a_stopped_or_revoked_device(tmp_path):
    async with run_camera(tmp_path) as (cluster, runtime, camera), cluster.open_operator() as operator:
        network = camera.network
        log = await queue_gap(camera)
        await wait_until(lambda: not log.queued_count, TIMEOUT_S)
        edge, request = network.replays[0]

        async def send_segment(segment=request.segment, **fields):
            changed = structs.replace(request, segment=segment, **fields)
            return await runtime.client.call_method(edge, REPLAY_SEGMENT, changed, timeout_s=TIMEOUT_S)

        def change_release(field, value):
            releases = request.segment.read_releases().copy()
            releases[field][-1] = value
            return structs.replace(request.segment, releases=releases.tobytes())

        for segment, expected in (
            (change_release("cumulative_spend", 2**60), "stay within the grant"),
            (change_release("time_s", 60), "time_s must be from"),
            (change_release("time_s", float("nan")), "time_s must be from"),
            (change_release("size_bytes", 1), "payloads must have"),
            (structs.replace(request.segment, last_counted_sequence=10**6), "are not within"),
            (structs.replace(request.segment, releases=b""), "must have 1 to"),
        ):
            with pytest.raises(InvalidInputError, match=expected):
                await send_segment(segment)
        with pytest.raises(UnavailableError, match="lacks the model"):
            await send_segment(change_release("digest_prefix", 7))
        with pytest.raises(UnavailableError, match="is not valid"):
            await send_segment(permit_time_s=1e12)

        network.is_replay_blocked = True
        await camera.detect_until_offloaded()
        await queue_gap(camera)
        runtime.fleet.report_approval_serial(1)
        assert not log.queued_count
        runtime.fleet.report_approval_serial(0)
        await camera.detect_until_offloaded()
        await queue_gap(camera)
        replay_count = len(network.replays)
        await operator.set_offloading_stopped(True)
        await wait_until(lambda: not log.queued_count, TIMEOUT_S)
        network.is_replay_blocked = False

        async def request_permit():
            with contextlib.suppress(UnavailableError):
                return await runtime.client.call_method(edge, REQUEST_REPLAY_PERMIT, PermitRequest(request.grant, True))

        await poll_until(request_permit, lambda permit: permit and permit.is_stopped)
        with pytest.raises(UnavailableError, match="offloading is stopped"):
            await send_segment()
        await operator.revoke_devices(["camera"])
        await operator.set_offloading_stopped(False)
        with pytest.raises(PermissionDeniedError, match="revoked"):
            async with asyncio.timeout(TIMEOUT_S):
                while True:
                    await request_permit()
                    await asyncio.sleep(0.1)
        with pytest.raises((PermissionDeniedError, UnavailableError)):
            await send_segment()
        assert len(network.replays) == replay_count
