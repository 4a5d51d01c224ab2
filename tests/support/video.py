"""Video files made by the ffmpeg program, and a real RTSP server."""

import subprocess
from pathlib import Path

from dpsplit.launcher.local_configuration import generate_free_ports

# A recording runs at up to 60 frames/s. One of this duration outlasts a stall of the machine that makes replies late.
OFFLOADED_DURATION_S = 16
RTSP_PASSWORD = "s3cret-Passw0rd"


def run_ffmpeg(*arguments, content=None):
    subprocess.run(["ffmpeg", "-v", "error", "-y", *map(str, arguments)], input=content, check=True)


def write_video(path, images, *, fps=15, options=("-c:v", "libx264rgb", "-qp", "0")):
    """Encode uint8[T, height, width, 3], by default without loss."""
    size = f"{images.shape[2]}x{images.shape[1]}"
    source = ("-f", "rawvideo", "-pix_fmt", "rgb24", "-s", size, "-r", fps, "-i", "-")
    run_ffmpeg(*source, *options, path, content=images.tobytes())
    return path


def write_test_pattern(path, *, size="320x180", fps=15, duration_s=2, options=()):
    source = ("-f", "lavfi", "-i", f"testsrc=s={size}:r={fps}:d={duration_s}")
    run_ffmpeg(*source, "-pix_fmt", "yuv420p", "-preset", "ultrafast", "-g", 15, *options, path)
    return path


class RtspServer:
    def __init__(self, video_path, payloader="rtph264pay config-interval=-1"):
        self.payloader = payloader
        self.port = next(generate_free_ports())
        self.video_path = video_path
        self.url = f"rtsp://viewer:{RTSP_PASSWORD}@127.0.0.1:{self.port}/street"

    def start(self):
        script_path = Path(__file__).with_name("rtsp_server.py")
        arguments = ["/usr/bin/python3", "-I", script_path, self.video_path, str(self.port), "viewer", RTSP_PASSWORD]
        self.process = subprocess.Popen([*arguments, self.payloader], stdout=subprocess.PIPE)
        assert self.process.stdout.readline() == b"ready\n", "install the GStreamer packages that .ci/run lists"

    def stop(self):
        self.process.kill()
        self.process.communicate()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception):
        self.stop()
