"""Runs `dpsplit detect` on an RTSP stream of real footage, and tests what its datagrams show beside their payloads.

`time-releases` switches the picture between a busy and an empty video by a secret bit, and tests the releases' times.
`replay-levels` predicts each release's level from the earlier payloads and replies. Run both from the repository root.
"""

import bisect
import contextlib
import itertools
import json
import os
import pickle
import subprocess
import sys
from pathlib import Path

import av
import numpy as np
import typer

from dpsplit.detector.model import load_packaged_model
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader, RequestHeader, Status

sys.path.append(".")
from tests.support.video import RtspServer

FPS, WIDTH, HEIGHT = 15, 1280, 720
LAYOUT = load_packaged_model().spec.layout
app = typer.Typer()


def capture_traffic(video_path: Path, frame_count: int, *, is_live: bool = True) -> tuple[list, list, list[dict]]:
    """Return each release's first transmission and each reply, with their times, and the device's clean results."""
    (capture_path := video_path.with_suffix(".capture")).unlink(missing_ok=True)
    search_path = os.pathsep.join([str(Path(__file__).parent / "wire_hooks"), "src"])
    environment = {"PYTHONPATH": search_path, "CAPTURE_PATH": str(capture_path), "CAPTURE_REPLIES": "1"}
    output_path, releases, replies = video_path.with_suffix(".jsonl"), {}, []
    with RtspServer(video_path) if is_live else contextlib.nullcontext() as server:
        arguments = [
            "detect",
            server.url if server else video_path,
            "--output",
            output_path,
            "--frames",
            str(frame_count),
        ]
        subprocess.run([sys.executable, "-m", "dpsplit", *arguments], env=os.environ | environment, check=True)
    with capture_path.open("rb") as file, contextlib.suppress(EOFError):
        while True:
            time_s, name, content = pickle.load(file)
            if name == "datagram" and content[0] == Kind.RELEASE:
                header = RequestHeader._make(REQUEST_STRUCT.unpack_from(content))
                releases.setdefault(header.sequence, (time_s, header, content[REQUEST_STRUCT.size :]))
            elif name == "reply" and content[0] == Kind.RELEASE:
                header = ReplyHeader._make(REPLY_STRUCT.unpack_from(content))
                replies.append((time_s, header, content[REPLY_STRUCT.size :]))
    return list(releases.values()), replies, [json.loads(line) for line in output_path.read_text().splitlines()]


def write_secret_video(paths: tuple[Path, Path], output_path: Path, frame_count: int) -> None:
    clips = []
    for path, start in zip(paths, (1500, 0), strict=True):
        with av.open(path) as container:
            frames = itertools.islice(container.decode(video=0), start, start + 12)
            clips.append([frame.reformat(WIDTH, HEIGHT).to_ndarray() for frame in frames])
    with av.open(output_path, "w") as output:
        stream = output.add_stream("libx264", FPS, {"preset": "ultrafast", "g": "15"}, width=WIDTH, height=HEIGHT)
        for index, bit in enumerate(np.random.default_rng().integers(2, size=frame_count)):
            output.mux(stream.encode(av.VideoFrame.from_ndarray(clips[bit][index % 12], "yuv420p")))
        output.mux(stream.encode())


def compute_p_value(values: np.ndarray, secret: np.ndarray) -> float:
    """Compare the largest rank correlation over 9 lags with those of all other circular shifts of `secret`."""
    ranks = values.argsort(kind="stable").argsort() - (len(values) - 1) / 2
    correlations = np.abs(np.fft.irfft(np.fft.rfft(ranks) * np.fft.rfft(secret - secret.mean()).conj(), len(values)))
    maxima = np.max([np.roll(correlations, lag) for lag in range(-4, 5)], 0)
    return float(np.mean(maxima >= maxima[0]))


@app.command()
def time_releases(busy_path: Path, empty_path: Path, video_path: Path, frame_count: int = 1800) -> None:
    if not video_path.exists():
        write_secret_video((busy_path, empty_path), video_path, frame_count + 10 * FPS)
    releases, _, results = capture_traffic(video_path, frame_count)
    times_s, headers, payloads = zip(*releases[2 * FPS :], strict=True)
    steps_ms = np.diff([header.timestamp_ms for header in headers])
    print(f"{len(headers)} releases; steps in ms: {dict(zip(*np.unique(steps_ms, return_counts=True), strict=True))}")
    print(f"levels and sizes: { {(h.cost, len(payload)) for h, payload in zip(headers, payloads, strict=True)} }")
    ticks_ms = np.r_[0, np.cumsum(steps_ms)]
    delays_ms = 1000 * np.array(times_s) - np.round(ticks_ms * FPS / 1000) * 1000 / FPS
    result_times_ms = np.array([round(1000 * result["timestamp"]) % 2**32 for result in results])
    result_indexes = (np.searchsorted(result_times_ms, [header.timestamp_ms for header in headers]) - 1).clip(0)
    box_counts = np.array([len(result["boxes"]) for result in results])[result_indexes]
    is_busy = box_counts > box_counts.mean()
    print(f"boxes per frame: {box_counts[~is_busy].mean():.1f} and {box_counts[is_busy].mean():.1f}")
    print(f"interquartile range of the delays: {np.subtract(*np.percentile(delays_ms, [75, 25])):.2f} ms")
    noise = np.random.default_rng().uniform(0, 1e-6, len(headers))  # breaks ties
    features = {
        "time": delays_ms,
        "remaining_ms": np.array([header.remaining_ms for header in headers]),
        "cost": np.array([header.cost for header in headers]),
        **{f"control, time + {shift} ms": delays_ms + shift * is_busy for shift in (0.05, 0.1, 0.2)},
    }
    for name, values in features.items():
        print(f"{name}: p = {compute_p_value(values + noise, is_busy):.3f}")


@app.command()
def replay_levels(video_path: Path, frame_count: int = 1600) -> None:
    """Predict the levels with a copy of the controller's rule, for a video of `FPS` and the default budget."""
    releases, replies, _ = capture_traffic(video_path, frame_count)
    tick_times_s = [time_s - 0.215 for time_s, _, _ in releases]  # a tick's level is chosen that long before it leaves
    alert_indexes, track_indexes = [0], []
    for time_s, header, body in replies:
        if header.status == Status.OK and body and body[0] / 255 >= 0.3:
            track_indexes.append(bisect.bisect(tick_times_s, time_s))
    for time_s, header, payload in releases:
        if header.sequence % 8 == 0 and any(0 < status < 8 for status in LAYOUT.read_status(payload)):
            alert_indexes.append(bisect.bisect(tick_times_s, time_s))
    expected = np.full(len(releases), 8000)
    for indexes, length, cost in ((track_indexes, 167, 16000), (track_indexes + alert_indexes, 17, 32000)):
        for index in indexes:
            expected[index : index + length] = cost
    costs = np.array([header.cost for _, header, _ in releases])
    print(f"levels {np.unique(costs, return_counts=True)}, with {np.count_nonzero(np.diff(costs))} changes")
    print(f"of {len(costs)} releases, these differ from the prediction: {np.flatnonzero(costs != expected)}")


if __name__ == "__main__":
    app()
