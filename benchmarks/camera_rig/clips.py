"""Footage whose detections name their frame: below the street, one pedestrian stands at the frame number modulo 31."""

import math
import os
import subprocess
import sys

CODE_COUNT = 31
_CODE_STEP = 19  # pixels
_STRIP_TOP = 270
_MARKER_WIDTH = 52
_MARKER_CROP = "60:92:633:234"  # a pedestrian in the first frame of vtest.avi
_DURATION_STEP_S = 200  # lets runs of similar length share a clip
_X264 = "-c:v libx264 -preset veryfast -sc_threshold 0 -pix_fmt yuv420p"
_H264_PAYLOADER = "rtph264pay config-interval=-1"
# By name: FFmpeg's options, and GStreamer's elements.
CODECS = {
    "h264": (f"{_X264} -bf 0", _H264_PAYLOADER),
    "h264-b-frames": (f"{_X264} -bf 2 -b_strategy 0", _H264_PAYLOADER),
    "h265": (
        "-c:v libx265 -preset ultrafast -x265-params bframes=0:log-level=none:open-gop=0 -pix_fmt yuv420p",
        "h265parse ! rtph265pay config-interval=-1",
    ),
    "mjpeg": ("-c:v mjpeg -huffman default -force_duplicated_matrix 1 -q:v 5 -pix_fmt yuvj420p", "rtpjpegpay"),
}
# For Debian's /usr/bin/python3. The arguments are the clip and the payloader.
RTSP_SERVER_SOURCE = """
import sys, gi
gi.require_versions({"Gst": "1.0", "GstRtsp": "1.0", "GstRtspServer": "1.0"})
from gi.repository import GLib, Gst, GstRtsp, GstRtspServer
Gst.init(None)
factory = GstRtspServer.RTSPMediaFactory()
factory.set_launch(f'( filesrc location="{sys.argv[1]}" ! qtdemux ! {sys.argv[2]} name=pay0 )')
factory.set_protocols(GstRtsp.RTSPLowerTrans.TCP)
server = GstRtspServer.RTSPServer(address="127.0.0.1", service="0")
server.get_mount_points().add_factory("/street", factory)
server.attach(None)
print(server.get_bound_port(), flush=True)
GLib.MainLoop().run()
"""


def encode_clip(video_path, directory, *, codec, fps, min_duration_s):
    """Return the path of a clip of 640 x 360 with a keyframe every 2 s. An earlier run's clip is reused."""
    duration_s = math.ceil(min_duration_s / _DURATION_STEP_S) * _DURATION_STEP_S
    path = directory / f"{video_path.stem}-{codec}-{fps}-{duration_s}.mov"
    if path.exists():
        return path
    marker_path = path.with_name(f"{os.getpid()}.png")
    partial_path = path.with_name(f"{os.getpid()}.mov")
    ffmpeg = ["ffmpeg", "-v", "error", "-y"]
    marker_filter = f"crop={_MARKER_CROP},scale={_MARKER_WIDTH}:-1"
    subprocess.run([*ffmpeg, "-i", video_path, "-frames:v", "1", "-vf", marker_filter, marker_path], check=True)
    graph = (
        f"[0]scale=640:-2,crop=640:{_STRIP_TOP}:0:(ih-{_STRIP_TOP})/3,pad=640:360:0:0:0xa8a8b0[street];"
        f"[street][1]overlay=x='8+{_CODE_STEP}*mod(round(t*{fps}),{CODE_COUNT})':y={_STRIP_TOP + 6}"
    )
    inputs = ["-r", str(fps), "-stream_loop", "-1", "-i", video_path, "-i", marker_path, "-filter_complex", graph]
    options = f"-fps_mode passthrough -t {duration_s} -g {2 * fps} {CODECS[codec][0]}".split()
    subprocess.run([*ffmpeg, *inputs, *options, partial_path], check=True)
    marker_path.unlink()
    _check_clip(partial_path, duration_s * fps)
    partial_path.rename(path)
    return path


def read_frame_code(result):
    """Return the frame number modulo `CODE_COUNT` that a result's boxes show, or None."""
    boxes = [box for box in result["boxes"] if box["y1"] > _STRIP_TOP + 65]
    if not boxes:
        return None
    box = max(boxes, key=lambda each: each["score"])
    return _convert_position((box["x0"] + box["x1"]) / 2)


def _convert_position(center_x):
    return round((center_x - 8 - _MARKER_WIDTH / 2) / _CODE_STEP)


def _check_clip(path, frame_count):
    """A frame that FFmpeg repeats or drops would shift every latency by one frame interval."""
    command = [
        "ffmpeg",
        "-v",
        "error",
        "-i",
        path,
        "-vf",
        f"crop=640:2:0:{_STRIP_TOP + 40}",
        "-fps_mode",
        "passthrough",
    ]
    content = subprocess.run([*command, "-pix_fmt", "gray", "-f", "rawvideo", "-"], capture_output=True).stdout
    for number in range(frame_count):
        columns = [index for index, value in enumerate(content[1280 * number : 1280 * number + 640]) if value < 80]
        code = _convert_position(sum(columns) / len(columns)) if columns else None
        if code != number % CODE_COUNT:
            sys.exit(f"{path}: frame {number} shows code {code}, expected {number % CODE_COUNT}")
