"""Release 0.3.0 with its fixes is upgraded while cameras run, a reader is away and a round is open."""

import asyncio
import contextlib
import json
import subprocess
import sys
import threading

import paho.mqtt.client as mqtt
import pytest

from dpsplit.configuration.deployment import Configuration
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.trust.authority import Authority
from tests.cli.test_deployment_upgrade import LINES, Fleet, wait_for_value
from tests.support.broker import requires_mosquitto
from tests.support.command import read_results, run_command, run_init_command, start_command, wait_for_text
from tests.support.deployment import Deployment
from tests.support.releases import FIXED_THIRD_RELEASE_COMMIT, extract_release
from tests.support.round_cluster import run_round_cluster
from tests.support.video import run_ffmpeg, write_video

# It commits round 1, and stops while round 2 is open.
OLD_ROUNDS_PROGRAM = """
import asyncio, json, sys
from pathlib import Path
import pytest
from tests.support.round_cluster import run_round_cluster

async def main(directory):
    async with run_round_cluster(directory, pytest.MonkeyPatch()) as cluster:
        device_ids = await cluster.connect_devices(200)
        await cluster.fill_round(1, device_ids)
        assert (await cluster.close_round(1)).version == 2
        await cluster.wait_for_round(2)
        deployment = cluster.deployment
        state = deployment.configuration.model_dump(mode="json"), device_ids
        (directory / "state.json").write_text(json.dumps(state))

asyncio.run(main(Path(sys.argv[1])))
"""


class StoredDeployment(Deployment):
    def __init__(self, directory, table):
        self.directory = directory
        self.configuration = Configuration.model_validate(table)
        self.authority = Authority(directory / "authority")
        self._runtimes = []


@pytest.mark.slow
async def test_open_round_aborts_and_the_next_one_continues_the_versions(tmp_path, monkeypatch):
    directory = tmp_path / "fleet"
    options = extract_release(FIXED_THIRD_RELEASE_COMMIT, tmp_path)
    command = [sys.executable, "-c", OLD_ROUNDS_PROGRAM, directory]
    await asyncio.to_thread(subprocess.run, command, cwd=tmp_path, check=True, **options)
    table, device_ids = json.loads((directory / "state.json").read_text())
    async with run_round_cluster(directory, monkeypatch, deployment=StoredDeployment(directory, table)) as cluster:
        cluster.online_ids = device_ids
        await cluster.close_round(2)
        await cluster.fill_round(3, device_ids)
        await cluster.close_round(3)
        outcomes = await cluster.registry.list_outcomes()
    assert [(item.round_number, item.state, item.version) for item in outcomes[:3]] == [
        (1, "committed", 2),
        (2, "aborted", 0),
        (3, "committed", 3),
    ]


@contextlib.contextmanager
def run_camera(fleet, name, video_path):
    """Yield a function that returns the results of this run."""
    output_path = video_path.with_name(f"{video_path.stem}-{name}.jsonl")
    output_path.touch()
    arguments = ("serve", "device", video_path, "--name", name, "--output", output_path)
    with start_command(*arguments, log_path=output_path.with_suffix(".log"), **fleet.options):
        yield lambda: read_results(output_path)


def wait_for_source(read_camera_results, source):
    """Wait until a result that is written after this call has `source`."""
    start_index = len(read_camera_results())
    wait_for_value(lambda: {result["source"] for result in read_camera_results()[start_index:]}, lambda x: source in x)


@contextlib.contextmanager
def run_broker(fleet):
    with start_command("serve", "broker", log_path=fleet.directory / "broker.log", **fleet.options):
        yield


@contextlib.contextmanager
def open_session(directory, port):
    """Yield the distinct crossings of a persistent session, once the broker has confirmed its subscription."""
    crossings = set()
    is_subscribed = threading.Event()
    client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, "reader", clean_session=False)
    credentials = directory / "credentials/monitor/monitor"
    client.tls_set(*(str(credentials / name) for name in ("authority.pem", "certificate.pem", "key.pem")))
    client.on_connect = lambda *_: client.subscribe("dpsplit/crossings/#", 1)
    client.on_subscribe = lambda *_: is_subscribed.set()
    client.on_message = lambda _client, _data, message: crossings.update(
        map(json.dumps, json.loads(message.payload)["crossings"])
    )
    client.reconnect_delay_set(1, 1)
    client.connect_async("127.0.0.1", port)
    client.loop_start()
    try:
        assert is_subscribed.wait(180)
        yield crossings
    finally:
        client.disconnect()
        client.loop_stop()


@pytest.mark.slow
@requires_mosquitto
def test_cameras_of_the_other_release_stay_local_and_a_readers_session_gets_every_crossing(tmp_path):
    directory = tmp_path / "fleet"
    earlier = Fleet(directory, **extract_release(FIXED_THIRD_RELEASE_COMMIT, tmp_path))
    current = Fleet(directory)
    frames = render_clip(SceneSettings(seed=11, frame_count=225)).frames
    clip_path = write_video(tmp_path / "clip.mp4", frames, options=("-pix_fmt", "yuv420p", "-g", 15, "-bf", 0))
    run_ffmpeg("-stream_loop", 59, "-i", clip_path, "-c", "copy", video_path := tmp_path / "street.mp4")
    (tmp_path / "lines.json").write_text(json.dumps({"cameras": {"old": {"lines": LINES}}}))
    run_init_command(directory, env=earlier.options["env"])
    broker_port = next(generate_free_ports())
    with (directory / "dpsplit.toml").open("a") as file:
        file.write(f"\n[feed]\nport = {broker_port}\n")
    earlier.run_command("calibrate", video_path, "--mask", "0,0,16,16", "--yes")

    with contextlib.ExitStack() as cameras:
        with earlier.run_servers():
            earlier.run_command("enroll", "local", "old", "new")
            earlier.run_command("lines", "import", tmp_path / "lines.json")
            earlier.run_command("enroll", "request", "feed-broker", "--role", "monitor")
            earlier.run_command("enroll", "sign", "feed-broker.csr", "--role", "monitor")
            earlier.run_command("enroll", "install", "feed-broker.bundle")
            with run_broker(earlier):
                with open_session(directory, broker_port):
                    pass
                read_old_results = cameras.enter_context(run_camera(earlier, "old", video_path))
                read_new_results = cameras.enter_context(run_camera(current, "new", video_path))
                wait_for_value(earlier.read_crossings, bool)
                wait_for_text(tmp_path / "street-new.log", "frames are not offloaded")
                status = json.loads(run_command("status", "--json", cwd=directory, expected_status=1).stdout)
                assert "protocol version 2" in next(row["error"] for row in status["servers"] if row["role"] == "edge")
        early_results = read_new_results()
        assert early_results and all(result["source"] == "local" and result["reason"] for result in early_results)

        with current.run_servers(), run_broker(current):
            start_index = len(read_old_results())
            wait_for_source(read_new_results, "offloaded")  # with the model that the earlier release packaged
            wait_for_value(lambda: current.read_json("devices", "old")["devices"][0]["state"], "outdated".__eq__)
            wait_for_source(read_old_results, "local")
            assert all(result["source"] == "local" and result["reason"] for result in read_old_results()[start_index:])
            cameras.close()
            with open_session(directory, broker_port) as events:
                wait_for_value(lambda: sum(current.read_crossings().values()) - len(events), (0).__eq__)
            assert events
    for results in read_old_results(), read_new_results():
        assert [result["frame_index"] for result in results] == list(range(len(results)))
