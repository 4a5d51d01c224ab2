"""The commands of docs/tutorial.md give counts from a real RTSP server, with no calibration."""

import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from dpsplit.scenes.clips import SceneSettings, render_clip
from tests.support.command import run_command, run_init_command, start_command, wait_for_text
from tests.support.video import RtspServer, run_ffmpeg, write_video

LINES = [{"name": f"line {x}", "points": [[x, 1], [x, 0]]} for x in (0.3, 0.5, 0.7)]
ROUND_TRIP_MS = 90


@contextlib.contextmanager
def run_delayed_link(fleet):
    command = [sys.executable, "-m", "benchmarks.delayed_link", fleet, "--round-trip-ms", str(ROUND_TRIP_MS)]
    with subprocess.Popen(command, cwd=Path(__file__).parents[1], stdout=subprocess.PIPE) as relay:
        try:
            assert b"delayed.toml" in relay.stdout.readline()
            yield
        finally:
            relay.terminate()


@contextlib.contextmanager
def run_tutorial(directory, *enrollment_options):
    """Yield the fleet's directory while its servers and one camera run."""
    frames = render_clip(SceneSettings(seed=11, frame_count=225)).frames
    clip_path = write_video(directory / "clip.mp4", frames, options=("-pix_fmt", "yuv420p", "-g", 15, "-bf", 0))
    run_ffmpeg("-stream_loop", 19, "-i", clip_path, "-c", "copy", video_path := directory / "street.mp4")
    (directory / "lines.json").write_text(json.dumps({"cameras": {"gate-1": {"lines": LINES}}}))
    run_init_command(fleet := directory / "fleet")
    with RtspServer(video_path) as camera, start_command("up", fleet, log_path=directory / "up.log"):
        wait_for_text(directory / "up.log", "the page is at")
        run_command("enroll", "local", "gate-1", *enrollment_options, cwd=fleet)
        run_command("lines", "import", directory / "lines.json", cwd=fleet)
        environment = os.environ | {"DPSPLIT_SOURCE": camera.url}
        arguments = ("serve", "device", "--config", "delayed.toml")
        with (
            run_delayed_link(fleet),
            start_command(*arguments, log_path=directory / "device.log", cwd=fleet, env=environment),
        ):
            yield fleet


def wait_for_count_row(fleet, predicate):
    """Return all rows once one of them satisfies `predicate`."""
    deadline_s, rows = time.monotonic() + 120, []
    while not any(map(predicate, rows)):
        assert time.monotonic() < deadline_s, rows
        rows = json.loads(run_command("counts", "--since", "5m", "--interval", "1m", "--json", cwd=fleet).stdout)[
            "rows"
        ]
    return rows


def read_device(fleet):
    (device,) = json.loads(run_command("devices", "--json", cwd=fleet).stdout)["devices"]
    return device


def test_an_rtsp_camera_is_counted(tmp_path):
    with run_tutorial(tmp_path) as fleet:
        rows = wait_for_count_row(fleet, lambda row: row["count"] and row["observed_s"])
        deadline_s = time.monotonic() + 120
        device = read_device(fleet)
        while device["round_trip_ms"] is None:
            assert time.monotonic() < deadline_s, device
            device = read_device(fleet)
    assert device["round_trip_ms"] > 0.8 * ROUND_TRIP_MS  # a lower bound, so load cannot violate it
    assert device["edge"] == "edge-0" and device["last_release_at_s"]
    assert rows[0]["count"] is None and rows[0]["missing_s"] == 60


def test_a_budget_that_is_too_small_for_counting_gives_a_flag_and_an_alert(tmp_path):
    with run_tutorial(tmp_path, "--feature-epsilon", 30_000) as fleet:
        wait_for_count_row(fleet, lambda row: row["flagged_s"] and "low_level" in row["flags"])
        deadline_s = time.monotonic() + 120
        while "low_level" not in (alert_kinds := [alert["kind"] for alert in read_device(fleet)["alerts"]]):
            assert time.monotonic() < deadline_s, alert_kinds
