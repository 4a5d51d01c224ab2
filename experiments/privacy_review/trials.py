"""The capture of `dpsplit detect`, and the likelihood-ratio test of an attacker who knows every other pixel."""

import os
import pickle
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

import av
import numpy as np
from PIL import Image

from dpsplit.privacy.payload import PayloadLayout
from dpsplit.protocol.datagrams import REQUEST_STRUCT, Kind, RequestHeader


def read_frames(path: Path, width: int, height: int, step: int = 1) -> Iterator[np.ndarray]:
    with av.open(path) as container:
        for index, frame in enumerate(container.decode(video=0)):
            if index % step == 0:
                yield frame.to_ndarray(width=width, height=height, format="rgb24", interpolation="POINT")


def read_records(path: Path) -> Iterator[tuple]:
    with path.open("rb") as file:
        while file.peek(1):
            yield pickle.load(file)


def capture_run(directory: Path, frames: Iterable[np.ndarray], fps: int, *options: object) -> tuple[list, dict]:
    """Run `dpsplit detect` on a lossless file. Return its encoder's records, and the releases by timestamp."""
    with av.open(directory / "video.nut", "w") as container:
        stream = container.add_stream("rawvideo", fps, pix_fmt="rgb24")
        for frame_count, pixels in enumerate(frames, 1):
            if frame_count == 1:
                stream.codec_context.height, stream.codec_context.width = pixels.shape[:2]
            container.mux(stream.encode(av.VideoFrame.from_ndarray(pixels)))
    search_path = f"{Path(__file__).with_name('hooks')}:{os.environ.get('PYTHONPATH', '')}"
    command = ["dpsplit", "detect", directory / "video.nut", "--output", directory / "results.jsonl", *options]
    environment = os.environ | {"PYTHONPATH": search_path, "CAPTURE_DIRECTORY": str(directory)}
    subprocess.run(list(map(str, command)), env=environment, check=True)
    releases = {}
    for _, datagram in read_records(directory / "datagrams"):
        if (header := RequestHeader(*REQUEST_STRUCT.unpack_from(datagram))).kind == Kind.RELEASE:
            entry = header._replace(remaining_ms=0), datagram[REQUEST_STRUCT.size :]
            assert releases.setdefault(header.timestamp_ms, entry) == entry, "a retry differs from its release"
    return list(read_records(directory / "encodings"))[-frame_count:], releases


def decode_payload(layout: PayloadLayout, payload: bytes, cost: int) -> np.ndarray:
    """Return the values in deviations of the noise."""
    values = layout.decode_payloads(np.frombuffer(payload, np.uint8)[None], np.array([cost]))[0]
    return values / layout.get_noise_deviation(cost)


def resize_heads(heads: np.ndarray, size: int, *, has_own_outline: bool) -> np.ndarray:
    """Without their own outlines, all heads fill one ellipse."""
    if not has_own_outline:
        heads, (rows, columns) = heads.copy(), np.indices(heads.shape[1:3]) / heads.shape[1] - 0.5
        heads[..., 3] = 255 * (np.hypot(rows, columns / 0.8) < 0.5)
    return np.array([Image.fromarray(head).resize((size, size), Image.Resampling.BOX) for head in heads])


def paste_sprites(sprites: np.ndarray, background: np.ndarray) -> np.ndarray:
    opacities = sprites[..., 3:] / np.float32(255)
    return (sprites[..., :3] * opacities + background * (1 - opacities) + 0.5).astype(np.uint8)


class Trial:
    """One secret among `candidate_count`. All values are in deviations of the noise."""

    def __init__(self, generator: np.random.Generator, candidate_count: int = 100) -> None:
        self.secret_index = generator.integers(candidate_count)
        self.gram_matrix, self.scores = np.zeros((candidate_count,) * 2), np.zeros(candidate_count)

    def add_release(self, differences: np.ndarray, residuals: np.ndarray) -> None:
        """Both are relative to the secret's clean values. That origin adds one constant to all scores."""
        self.gram_matrix += differences @ differences.T
        self.scores += differences @ residuals - np.square(differences).sum(1) / 2

    def compute_success_rate(self, duration_factor: float = 1) -> float:
        """Return the rate over all secrets and fresh noise, without the payload's quantiser."""
        values, vectors = np.linalg.eigh(self.gram_matrix * duration_factor)
        points, generator = vectors * np.sqrt(values * (values > 1e-7 * values.max())), np.random.default_rng(0)
        scores = (points + generator.standard_normal((100, *points.shape))) @ points.T - np.square(points).sum(1) / 2
        return np.mean(scores.argmax(-1) == np.arange(len(points)))

    def compute_rank(self) -> float:
        return (len(self.scores) + 1 + np.sign(self.scores - self.scores[self.secret_index]).sum()) / 2


def summarize_trials(trials: list[Trial]) -> str:
    rates, ranks = [trial.compute_success_rate() for trial in trials], [trial.compute_rank() for trial in trials]
    return (
        f"expected {np.mean(rates):.1%} (worst {max(rates):.1%}); from payloads {ranks.count(1)} of {len(trials)}, "
        f"mean rank {np.mean(ranks):.1f}; "
        f"no noise {np.mean([trial.compute_success_rate(1e10) for trial in trials]):.0%}"
    )
