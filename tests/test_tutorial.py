"""The commands of docs/tutorial.md give counts from a real RTSP server, with no calibration."""

import json
import os
import time

from dpsplit.scenes.clips import SceneSettings, render_clip
from tests.support.command import run_command, run_init_command, start_command, wait_for_text
from tests.support.video import RtspServer, write_video

LINES = [{"name": f"line {x}", "points": [[x, 1], [x, 0]]} for x in (0.3, 0.5, 0.7)]


def test_an_rtsp_camera_is_counted(tmp_path):
    frames = render_clip(SceneSettings(seed=11, frame_count=225)).frames
    video_path = write_video(tmp_path / "street.mp4", frames, options=("-pix_fmt", "yuv420p", "-g", 15, "-bf", 0))
    (tmp_path / "lines.json").write_text(json.dumps({"cameras": {"gate-1": {"lines": LINES}}}))
    run_init_command(fleet := tmp_path / "fleet")
    with RtspServer(video_path) as camera, start_command("up", fleet, log_path=tmp_path / "up.log"):
        wait_for_text(tmp_path / "up.log", "the page is at")
        run_command("enroll", "local", "gate-1", cwd=fleet)
        run_command("lines", "import", tmp_path / "lines.json", cwd=fleet)
        environment, deadline_s, rows = os.environ | {"DPSPLIT_SOURCE": camera.url}, time.monotonic() + 120, []
        with start_command("serve", "device", log_path=tmp_path / "device.log", cwd=fleet, env=environment):
            while not any(row["count"] and row["observed_s"] for row in rows):
                assert time.monotonic() < deadline_s, rows
                rows = json.loads(
                    run_command("counts", "--since", "5m", "--interval", "1m", "--json", cwd=fleet).stdout
                )["rows"]
            (device,) = json.loads(run_command("devices", "--json", cwd=fleet).stdout)["devices"]
    assert device["edge"] == "edge-0" and device["last_release_at_s"]
    assert rows[0]["count"] is None and rows[0]["missing_s"] == 60
