"""A `dpsplit serve device` process on a 1080p RTSP stream in a round of real servers, beside 199 scripted devices."""

import asyncio
import os

import pytest

from dpsplit.edge.federation import EdgeFederation
from dpsplit.protocol.identity import Role
from dpsplit.rounds.coordinator import model_builder
from dpsplit.rounds.coordinator.districts import OpenRound
from tests.support.command import start_command, wait_for_text
from tests.support.detection import DetectionCluster
from tests.support.round_cluster import RoundCluster
from tests.support.store import open_store
from tests.support.video import RtspServer, run_ffmpeg, write_test_pattern

REMAINING_S = 40.0
# The count derives from clean frames, so the device must not log it.
COUNT_HOOK = """
import pathlib
from dpsplit.privacy.update_mechanism import UpdateMechanism

def clip_update(mechanism, gradient, compute_update=UpdateMechanism.clip_update):
    update = compute_update(mechanism, gradient)
    pathlib.Path(__file__).with_name("nonzero_count").write_text(str((update != 0).sum()))
    return update

UpdateMechanism.clip_update = clip_update
"""


@pytest.mark.cluster
async def test_1080p_camera_contributes_a_nonzero_update_to_a_committed_version(tmp_path, monkeypatch):
    part_path = write_test_pattern(tmp_path / "part.mp4", size="1920x1080", fps=5, duration_s=3, options=("-g", 5))
    run_ffmpeg("-stream_loop", 99, "-i", part_path, "-c", "copy", tmp_path / "street.mp4")
    cluster, log_path = DetectionCluster(tmp_path, round_settings={"interval_s": 5}), tmp_path / "device.log"
    rounds, initialize_federation = RoundCluster(cluster.deployment, None), EdgeFederation.__init__
    cluster.write_configuration()

    def add_scripted_devices(federation, runtime, *, get_online_devices, **options):
        rounds.edges[0] = federation
        initialize_federation(
            federation, runtime, get_online_devices=lambda: [*get_online_devices(), *rounds.online_ids], **options
        )

    monkeypatch.setattr(EdgeFederation, "__init__", add_scripted_devices)
    monkeypatch.setattr(model_builder, "VALIDATION_CLIP_COUNT", 1)
    monkeypatch.setattr(model_builder, "ANCHOR_CLIP_COUNT", 1)
    monkeypatch.setattr(
        OpenRound, "remaining_s", property(lambda self: REMAINING_S * (self.round.round_number > rounds.closed_round))
    )
    with RtspServer(tmp_path / "street.mp4") as server:
        async with cluster.run_servers(), open_store(cluster.deployment) as rounds.store:
            await cluster.start_server(Role.AGGREGATION_HELPER, "helper-0")
            await cluster.enroll_device()
            device_ids = await rounds.connect_devices(199)
            arguments = (server.url, "--config", tmp_path)
            (tmp_path / "sitecustomize.py").write_text(COUNT_HOOK)
            monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
            with start_command("serve", "device", *arguments, log_path=log_path):
                await rounds.fill_round(1, device_ids)
                await asyncio.to_thread(wait_for_text, log_path, "sent the upload of round 1")
                rounds.closed_round = 1
                while not (outcomes := await rounds.registry.list_outcomes()):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
            assert (outcomes[0].state, outcomes[0].contributor_count) == ("committed", 200)
            manifest = await rounds.registry.get_manifest(await rounds.registry.get_version())
    assert "camera" in [contribution.device_id for contribution in manifest.contributions]
    assert int((tmp_path / "nonzero_count").read_text()) > 0
    assert "nonzero values" not in log_path.read_text()
    assert "is zero" not in log_path.read_text()
