"""What an edge tells the coordinator about the devices that cannot pay for an upload."""

from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.datagrams import Kind
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import SYNC_EDGE, SyncEdgeRequest
from tests.support.camera_description import CAMERA
from tests.support.edge_cluster import EdgeCluster, poll_until
from tests.support.groups import change_labels, set_rule


async def test_edge_reports_each_profiles_limit_and_0_without_video_or_rounds(tmp_path):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        devices = [await cluster.enroll_device(name) for name in ("healthy", "no-video", "disabled")]
        sessions = [await cluster.open_session(item, joins_rounds=item.name != "disabled") for item in devices]
        client, request = (
            cluster.deployment.build_runtime(Role.COORDINATOR).client,
            SyncEdgeRequest(1, 0, None, b"", [], 0, 2**60),
        )

        async def fetch_limits():
            for session, reason in zip(sessions, (b"budget_exhausted", b"no_video", b"starting"), strict=True):
                await session.exchange_message(Kind.IDLE_REASON, reason)
            return (
                await client.call_method(cluster.configuration.edges[0], SYNC_EDGE, request, timeout_s=60)
            ).update_limits

        limits = await poll_until(fetch_limits, lambda limits: limits.get("no-video") == 0)
        assert limits == {"healthy": get_profile(CAMERA.profile).max_update_cost, "no-video": 0, "disabled": 0}
        await change_labels(cluster.deployment, {"healthy": {"depot": "south"}})
        await set_rule(cluster.deployment, "depot=south")
        await poll_until(fetch_limits, lambda limits: limits.get("healthy") == 0)
