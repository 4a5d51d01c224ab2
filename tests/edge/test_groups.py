"""Running cameras follow their groups' settings, and other cameras are not affected."""

import asyncio
import contextlib
import itertools

import pytest

from dpsplit.detector.model import load_packaged_model
from dpsplit.device.frames import Reason
from dpsplit.device.link import account_link
from dpsplit.protocol.datagrams import compute_edge_key, get_digest_prefix
from dpsplit.protocol.identity import Role
from tests.support.approval import build_trained_model, serve_model
from tests.support.detection import DetectionCluster
from tests.support.groups import change_labels, remove_rule, set_rule, set_version

pytestmark = pytest.mark.slow
TRAINED = build_trained_model()


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.edge.move_planner.RETURN_INTERVAL_S", 1)
    async with DetectionCluster(tmp_path, edge_count=2).run_servers() as cluster:
        for name in "member", "other":
            await cluster.enroll_device(name)
        await change_labels(cluster.deployment, {"member": {"depot": "south"}})
        yield cluster


@contextlib.asynccontextmanager
async def run_device(cluster, name):
    async with cluster.run_device(await cluster.enroll_device(name)) as device:
        yield device


async def detect_with_version(device, version):
    return await device.detect_until(lambda result: (result.source, result.model_version) == ("offloaded", version))


async def detect_until_stopped(device):
    await device.detect_until(lambda result: result.reason == Reason.OFFLOADING_STOPPED)


async def test_pause_stops_the_releases_and_outlasts_a_restart(cluster, monkeypatch):
    def set_grant_poll_interval(interval_s):
        def generate_delays(*, max_delay_s):
            return itertools.repeat(interval_s if max_delay_s == account_link._MAX_RETRY_DELAY_S else 0.1)

        monkeypatch.setattr(account_link, "generate_backoff_delays", generate_delays)

    async with run_device(cluster, "other") as other:
        async with run_device(cluster, "member") as member:
            await member.detect_until_offloaded()
            await set_rule(cluster.deployment, "depot=south")
            await detect_until_stopped(member)
            member.network.transmissions.clear()
            for _ in range(10):
                await asyncio.gather(other.detect_until_offloaded(), member.detect_frame())
            assert not member.network.transmissions
        set_grant_poll_interval(3600)  # only the edge's reply can end this wait
        spend = (await cluster.read_account("member")).feature_spend
        async with run_device(cluster, "member") as member:
            await detect_until_stopped(member)
            assert not member.network.transmissions
            assert (await cluster.read_account("member")).feature_spend == spend
            await asyncio.sleep(2 * account_link._RESUME_POLL_INTERVAL_S)
            set_grant_poll_interval(0.1)
            await remove_rule(cluster.deployment, "pause", "depot=south")
            await member.detect_until_offloaded()


async def test_camera_moves_to_its_new_home_and_starts_there(cluster):
    async def detect_at_edge(device, name):
        await device.detect_until(lambda result: result.source == "offloaded" and get_edge_name(device) == name)

    def get_edge_name(device):
        return device.network.transmissions[-1][0]

    async with run_device(cluster, "member") as member:
        await detect_at_edge(member, "edge-0")
        await set_rule(cluster.deployment, "depot=south", home_edge="edge-1")
        await detect_at_edge(member, "edge-1")
    async with run_device(cluster, "member") as member:
        await member.detect_until_offloaded()
        assert member.device.driver._link._get_home_key() == compute_edge_key("edge-1")
        await detect_at_edge(member, "edge-1")
        await remove_rule(cluster.deployment, "edge", "depot=south")
        await detect_at_edge(member, "edge-0")


async def test_group_keeps_its_version_and_returns_under_a_later_number(cluster):
    async with run_device(cluster, "other") as other:
        async with run_device(cluster, "member") as member:
            await detect_with_version(member, 1)
            await set_version(cluster.deployment, "depot=south", model=TRAINED)
            await detect_with_version(member, 2)
            assert member.network.transmissions[-1][1].digest_prefix == get_digest_prefix(TRAINED.digest)
            await detect_with_version(other, 1)
            await serve_model(cluster.deployment, source_version=1)
            await detect_with_version(other, 3)
            await detect_with_version(member, 2)
        for name in "coordinator-0", "edge-0", "edge-1":
            await cluster.stop_server(name)
        await cluster.start_server(Role.EDGE, "edge-0")
        async with run_device(cluster, "member") as member:
            await detect_with_version(member, 2)
            await remove_rule(cluster.deployment, "version", "depot=south")
            await detect_with_version(member, 3)
            assert member.network.transmissions[-1][1].digest_prefix == get_digest_prefix(load_packaged_model().digest)
        assert {result.model_version for result in other.results} <= {None, 1, 3}
