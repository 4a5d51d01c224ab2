import contextlib
import json

import numpy as np
import pytest

from dpsplit.counts.reporting.edge_feed import EdgeFeed
from dpsplit.counts.tracking.records import MAX_LAG_FRAME_COUNT
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from tests.support.broker import requires_mosquitto, serve_broker, subscribe_to_topic
from tests.support.control_room import run_in_background
from tests.support.deployment import Deployment, wait_until
from tests.support.feed import ScriptedWorker, build_boxes

pytestmark = requires_mosquitto

TOPIC = "dpsplit/detections/+"
BOXES = build_boxes([(50, 50), (100, 100)], class_index=[1, 0])


@pytest.fixture(autouse=True, scope="module")
def _compile_feed():
    """A first compilation blocks the event loop for longer than the broker keeps a silent subscriber."""
    ScriptedWorker().add_frames([BOXES] * 30)


def build_deployment(directory, **feed_table):
    return Deployment(
        directory, overrides={"feed": {"port": next(generate_free_ports()), "interval_s": 0.1} | feed_table}
    )


@contextlib.asynccontextmanager
async def publish_feed(deployment, device_count=1):
    """Run an edge's feed on constant boxes. Their sequence counts the intervals."""
    worker = ScriptedWorker([f"bus-{index}" for index in range(device_count)])
    worker.add_frames([BOXES] * 30)

    async def exchange(content):
        worker.add_frame(BOXES)
        return await worker.exchange(content)

    async with run_in_background(EdgeFeed(deployment.build_runtime(Role.EDGE)).run_forever(exchange)):
        yield worker


async def wait_for_intervals(worker, count):
    sequence = worker.sequence + count
    await wait_until(lambda: worker.sequence >= sequence)


def count_devices(messages):
    return len({frame["device_id"] for message in messages for frame in message["frames"]})


async def test_monitor_receives_every_device_with_its_boxes_and_tracks(tmp_path):
    deployment = build_deployment(tmp_path, interval_s=0.5)
    async with (
        serve_broker(deployment, tmp_path),
        subscribe_to_topic(deployment, TOPIC) as (_, messages),
        publish_feed(deployment, 130),
    ):
        await wait_until(lambda: count_devices(messages) == 130)
    assert {(item["format_version"], item["edge"], len(item["frames"])) for item in messages} == {
        (1, "edge-0", 100),
        (1, "edge-0", 30),
    }
    frame = messages[0]["frames"][-1]
    assert "time_s" in messages[0] and (frame["incarnation"], frame["timestamp_ms"]) == (1, 100 * frame["sequence"])
    assert 0 < frame["sequence"] - frame["tracked_sequence"] <= MAX_LAG_FRAME_COUNT
    assert sorted(track["track_id"] for track in frame["tracks"]) == [1001, 1002]
    for boxes in (sorted(frame[key], key=lambda box: box["box"]) for key in ("boxes", "tracks")):
        assert [box["class_name"] for box in boxes] == ["cyclist", "pedestrian"]
        np.testing.assert_allclose([box["box"] for box in boxes], BOXES[:, :4], atol=4)


async def test_boxes_below_min_score_are_not_published(tmp_path):
    deployment = build_deployment(tmp_path, min_score=1)
    async with (
        serve_broker(deployment, tmp_path),
        subscribe_to_topic(deployment, TOPIC) as (_, messages),
        publish_feed(deployment),
    ):
        await wait_until(lambda: count_devices(messages) == 1)
    frames = [frame for message in messages for frame in message["frames"]]
    assert all(len(frame["tracks"]) == 2 and not frame["boxes"] for frame in frames)


async def test_feed_resumes_with_new_frames_after_the_broker_restarts(tmp_path):
    deployment = build_deployment(tmp_path)
    async with publish_feed(deployment) as worker:
        for _ in range(2):
            await wait_for_intervals(worker, 3)
            outage_sequence = worker.sequence
            async with serve_broker(deployment, tmp_path), subscribe_to_topic(deployment, TOPIC) as (_, messages):
                await wait_until(messages.__len__)
            assert messages[0]["frames"][0]["sequence"] > outage_sequence


async def test_device_can_neither_read_nor_write_the_feed(tmp_path):
    deployment = build_deployment(tmp_path)
    async with (
        serve_broker(deployment, tmp_path),
        publish_feed(deployment),
        subscribe_to_topic(deployment, TOPIC) as (_, messages),
        subscribe_to_topic(deployment, TOPIC, Role.DEVICE) as (device, leaked),
    ):
        await wait_until(device.publish("dpsplit/detections/edge-0", json.dumps({"edge": "forged"}), 1).is_published)
        message_count = len(messages)
        await wait_until(lambda: len(messages) > message_count + 3)
    assert not leaked and {message["edge"] for message in messages} == {"edge-0"}


@pytest.mark.parametrize("is_trusted", [True, False])
async def test_broker_of_another_authority_needs_authority_path(tmp_path, caplog, is_trusted):
    caplog.set_level("INFO")
    credentials = Deployment(tmp_path / "other").build_runtime(Role.MONITOR).credentials
    deployment = build_deployment(tmp_path, **{"authority_path": credentials.authority_path} if is_trusted else {})
    async with serve_broker(deployment, tmp_path, credentials), publish_feed(deployment):
        await wait_until(lambda: "connected to" in caplog.text or "CERTIFICATE_VERIFY_FAILED" in caplog.text)
    assert ("connected to" in caplog.text) == is_trusted


@pytest.mark.parametrize("setting", ["max_packet_size 20000", "allow_zero_length_clientid false"])
async def test_every_device_is_delivered_through_a_restrictive_broker(tmp_path, caplog, setting):
    deployment = build_deployment(tmp_path)
    async with (
        serve_broker(deployment, tmp_path, extra_settings=setting),
        publish_feed(deployment, 130),
        subscribe_to_topic(deployment, TOPIC) as (_, messages),
    ):
        await wait_until(lambda: count_devices(messages) == 130 or "no connection" in caplog.text)
    assert count_devices(messages) == 130


async def test_frame_above_the_maximum_packet_size_is_dropped_with_one_warning(tmp_path, caplog):
    deployment = build_deployment(tmp_path)
    async with (
        serve_broker(deployment, tmp_path, extra_settings="max_packet_size 200"),
        publish_feed(deployment, 2) as worker,
    ):
        await wait_until(lambda: "WARNING" in caplog.text)
        await wait_for_intervals(worker, 3)
    assert caplog.text.count("maximum packet size of 200 bytes") == 1 and "no connection" not in caplog.text
