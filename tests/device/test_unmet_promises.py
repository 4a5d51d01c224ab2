"""Promises that a camera does not keep yet."""

import asyncio
import subprocess
import sys
import time
import types

import numpy as np
import pytest

from dpsplit.counts.clients import feed_client
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.device.source.video import identify_recording, parse_source
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.feed_messages import ReadFramesResponse, TrackedFrame
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.scenes.street.scene import StreetScene
from dpsplit.tools.audit.appearances import render_appearance
from dpsplit.tools.audit.copies import AuditTarget, detect_entries
from dpsplit.tools.audit.galleries import render_faces
from dpsplit.tools.evaluation.pipeline import release_observations
from tests.counts.tracking.test_head import send_releases, start_head
from tests.support.deployment import wait_until
from tests.support.noise import seed_noise
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.video import run_ffmpeg, write_test_pattern
from tests.tools.audit.test_attacks import attack_candidates


def build_detector():
    return CameraDetector(load_graphs(None), load_packaged_model(), CameraView(fps=15, warp_secret=b"secret"))


@pytest.mark.xfail(reason="bug 314: a re-encoded file gets fresh noise", raises=OpenBugError)
def test_reencoded_file_is_recognised(tmp_path):
    run_ffmpeg("-i", path := write_test_pattern(tmp_path / "street.mp4"), copy_path := tmp_path / "copy.mp4")
    original, copy = (identify_recording(parse_source(str(each))) for each in (path, copy_path))
    with expect_open_bug():
        assert copy == original


@pytest.mark.xfail(reason="bug 316: the video and the secret identify a head in 5 minutes", raises=OpenBugError)
def test_head_cannot_be_identified_from_five_minutes_of_releases():
    target = AuditTarget(
        load_graphs(None), load_packaged_model(), get_profile("balanced"), {"face": render_faces(4)}, 0
    )
    candidates = detect_entries(target, render_appearance(0, "walking", 0, 60), "camera", range(4))
    with seed_noise("heads"):
        success_rate = attack_candidates(candidates, repeat_count=300 * 15 / 60)
    with expect_open_bug():
        assert success_rate < 0.25 + 0.1


@pytest.mark.xfail(reason="bug 321: the camera runs the heavy layers", raises=OpenBugError)
def test_edge_does_most_of_the_work_of_a_frame():
    detector, head, frames = build_detector(), start_head(), render_clip(SceneSettings(seed=3, frame_count=60)).frames
    start_s = time.thread_time()
    observations = [detector.observe_frame(frame, timestamp_s=index / 15) for index, frame in enumerate(frames)]
    camera_s = time.thread_time() - start_s
    payloads = release_observations(observations, layout=detector.model.spec.layout, cost=32000)
    send_releases(head, payloads, np.arange(1))  # compiles the head
    start_s = time.thread_time()
    send_releases(head, payloads, np.arange(1, 60))
    edge_s = time.thread_time() - start_s
    with expect_open_bug():
        assert edge_s > camera_s


@pytest.mark.xfail(reason="bug 326: the detector misses many cyclists", raises=OpenBugError)
def test_detector_finds_nine_of_ten_large_cyclists_in_streets_with_perspective():
    detections, labels = [], []
    for seed in range(40):
        scene, detector = StreetScene(seed, 20), build_detector()
        for time_s in (1, 4, 7, 9.9, 10):
            frame = scene.render_frame(time_s)
            observation = detector.observe_frame(frame.pixels, timestamp_s=time_s)
        detections.append(detector.decode_result(observation, None)[:, :6])
        labels.append((frame.labels, frame.ignore_regions))
    recall = compute_accuracy(
        detections, *zip(*labels, strict=True), detector.model.class_names, min_height=19
    ).cyclist_recall
    assert recall > 0.1
    with expect_open_bug():
        assert recall >= 0.9


@pytest.mark.xfail(reason="bug 750: frames of 8K exceed a device's memory limit", raises=OpenBugError)
def test_decoding_of_8k_frames_stays_within_the_memory_limit(tmp_path):
    code = (
        "import sys, threading, dpsplit.device.camera.video_pipeline; from dpsplit.device.source.video import *\n"
        "for frame in read_frames(parse_source(sys.argv[1]), None, threading.Event()): pass\n"
        "print(open('/proc/self/status').read().split('VmHWM:')[1].split()[0])"
    )
    source, path = ("-f", "lavfi", "-i", "color=s=7680x4320"), tmp_path / "large.mp4"
    run_ffmpeg(*source, "-frames:v", 8, "-preset", "superfast", "-threads", 1, path)
    peak_kib = int(subprocess.check_output([sys.executable, "-c", code, path]))
    with expect_open_bug():
        assert peak_kib <= 520 * 1024


@pytest.mark.xfail(reason="bug 1330: a feed line waits for the previous read's round trip", raises=OpenBugError)
async def test_feed_line_follows_its_frame_within_a_second_beside_the_return_trip(monkeypatch):
    async def read_frames(runtime, method, request, **options):
        await asyncio.sleep(one_way_s)
        frames = [TrackedFrame("camera", 1, 1, 0, 1, [], [], 32)] if read_times_s else []  # just after the first read
        read_times_s.append(time.monotonic())
        await asyncio.sleep(one_way_s)
        return ReadFramesResponse(is_watched=True, cursor=len(frames), frames=frames)

    one_way_s = 0.75
    read_times_s = []
    line_times_s = []
    monkeypatch.setattr(feed_client, "list_feed_services", lambda runtime: [])
    monkeypatch.setattr(feed_client, "call_feed_service", read_frames)
    reader = feed_client.FeedReader(types.SimpleNamespace(name="camera"))
    task = asyncio.create_task(reader.run(lambda frame: line_times_s.append(time.monotonic())))
    await wait_until(lambda: line_times_s)
    task.cancel()
    with expect_open_bug():
        assert line_times_s[0] < read_times_s[0] + one_way_s + 1
