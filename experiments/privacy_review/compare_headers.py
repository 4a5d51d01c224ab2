"""Compares what leaves `dpsplit detect` for a video, gray frames and random pixels, under a head of constant output."""

import itertools
import tempfile
from pathlib import Path

import numpy as np
import typer
from trials import capture_run, decode_payload, read_frames, read_records

from dpsplit.detector.model import build_model, load_packaged_model
from dpsplit.privacy.payload import NOISE_SIGMA_STEPS
from dpsplit.protocol.datagrams import REQUEST_STRUCT, Kind, RequestHeader


def compare_headers(video_path: Path, frame_count: int = 400) -> None:
    model = load_packaged_model("balanced")
    weights = {name: value * (".head." not in name or "bias" in name) for name, value in model.weights.items()}
    frames = np.array(list(itertools.islice(read_frames(video_path, 512, 384), frame_count)))
    random_frames = np.random.default_rng(0).integers(256, size=frames.shape, dtype=np.uint8)
    for camera_type, network in model.spec.networks.items():
        all_headers = []
        for name, images in ("video", frames), ("gray", np.full_like(frames, 100)), ("random", random_frames):
            with tempfile.TemporaryDirectory() as directory:
                model_path, send_times_s = Path(directory, "model.safetensors"), {}
                model_path.write_bytes(build_model(weights, model.spec, model.metadata).content)
                options = ["--face-size", 24, "--model", model_path, *["--fixed"] * (camera_type == "fixed")]
                records, releases = capture_run(Path(directory), images, 10, *options)
                for time_s, datagram in read_records(Path(directory, "datagrams")):
                    if (header := RequestHeader(*REQUEST_STRUCT.unpack_from(datagram))).kind == Kind.RELEASE:
                        send_times_s.setdefault(header.sequence, time_s)
            all_headers.append([(header, len(payload)) for header, payload in releases.values()])
            residuals = np.array(
                [
                    decode_payload(network.payload, payload, header.cost)
                    - records[time_ms // 100][2] / NOISE_SIGMA_STEPS
                    for time_ms, (header, payload) in releases.items()
                ]
            )
            print(
                f"{camera_type}, {name}: equal headers and sizes {all_headers[-1] == all_headers[0]}; intervals "
                f"{(1000 * np.quantile(np.diff(list(send_times_s.values())), [0.1, 0.5, 0.9])).round(2)} ms; noise "
                f"{residuals.std():.3f}, lag-1 covariance {np.mean(residuals[1:] * residuals[:-1]):.3f}"
            )


if __name__ == "__main__":
    typer.run(compare_headers)
