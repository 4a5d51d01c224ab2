"""Runs `dpsplit detect` on videos of one format with different pixels, and prints what the servers receive."""

import collections
import contextlib
import itertools
import os
import pickle
import subprocess
import sys
from pathlib import Path

import av
import numpy as np
import typer

from dpsplit.protocol.datagrams import REQUEST_STRUCT, Kind, RequestHeader

FPS = 15


def write_videos(street_path: Path, directory: Path, size: tuple[int, int], frame_count: int) -> list[Path]:
    generator, (width, height), paths = np.random.default_rng(0), size, []
    changes = {
        "black": lambda image, index: 0 * image,
        "street": lambda image, index: image,
        "covered": lambda image, index: image // (1 if index < frame_count // 3 else 64),
        "noise": lambda image, index: generator.integers(0, 256, image.shape, np.uint8),
    }
    for name, change in changes.items():
        paths.append(path := directory / f"{name}-{height}.mp4")
        if path.exists():
            continue
        with av.open(street_path) as source, av.open(path, "w") as output:
            stream = output.add_stream(
                "libx264", FPS, {"preset": "superfast", "threads": "1"}, width=width, height=height
            )
            for index, frame in enumerate(itertools.islice(source.decode(video=0), frame_count)):
                image = change(frame.to_ndarray(width=width, height=height, format="rgb24"), index)
                output.mux(stream.encode(av.VideoFrame.from_ndarray(image)))
            output.mux(stream.encode())
    return paths


def print_capture(path: Path) -> None:
    records, releases, counts = [], {}, collections.Counter()
    with path.open("rb") as file, contextlib.suppress(EOFError):
        while True:
            records.append(pickle.load(file))
    for time_s, name, content in records:
        if name == "datagram":
            header = RequestHeader._make(REQUEST_STRUCT.unpack_from(content))
            name = Kind(header.kind).name
            if header.kind == Kind.RELEASE:
                payload = content[REQUEST_STRUCT.size :]
                assert releases.setdefault(header.sequence, (time_s, header, payload))[2] == payload
                name = f"epsilon {header.cost // 1000} in {len(content)} bytes"
        counts[name] += 1
    times_s, headers, _ = zip(*releases.values(), strict=False)
    print(f"  {dict(sorted(counts.items()))}")
    print(
        f"  steps of the timestamps: {dict(collections.Counter(np.diff([h.timestamp_ms for h in headers]).tolist()))}"
    )
    periods_ms = [f"{1000 * np.median(part):.1f}" for part in np.array_split(np.diff(times_s), 4)]
    print(f"  {len(releases)} releases in {times_s[-1] - times_s[0]:.1f} s; period by quarter: {periods_ms} ms")


def compare_traffic(street_path: Path, directory: Path, height: int = 360, frame_count: int = 240) -> None:
    for path in write_videos(street_path, directory, (height * 16 // 9, height), frame_count):
        (capture_path := path.with_suffix(".capture")).unlink(missing_ok=True)
        environment = {"PYTHONPATH": str(Path(__file__).parent / "wire_hooks"), "CAPTURE_PATH": str(capture_path)}
        command = [sys.executable, "-m", "dpsplit", "detect", path, "--output", path.with_suffix(".jsonl")]
        subprocess.run(command, env=os.environ | environment, check=True)
        print_capture(capture_path)


if __name__ == "__main__":
    typer.run(compare_traffic)
