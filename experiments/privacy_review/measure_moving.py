"""Identifies real heads and plate characters, pasted into a moving camera's video, from `dpsplit detect`'s datagrams.

Four subjects at a time stay for 10 s. Each is in its own quarter of the columns, so no released value depends on two.
"""

import copy
import enum
import string
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
import typer
from PIL import Image, ImageDraw, ImageFont
from trials import Trial, capture_run, decode_payload, paste_sprites, read_frames, resize_heads, summarize_trials

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import PACKAGED_DIRECTORY, Model, build_model, load_model
from dpsplit.device.source.calibration import build_calibration
from dpsplit.privacy import release
from dpsplit.privacy.payload import NOISE_SIGMA_STEPS

SUBJECT_COUNT, START_S = 4, 10
Weights = enum.StrEnum("Weights", "unchanged random_encoder random")


def render_plates(width: int, height: int, position: int, contrast: int = 160) -> np.ndarray:
    """Return 36 RGBA plates that differ in the character at `position`."""
    plates = []
    for character in string.digits + string.ascii_uppercase:
        draw = ImageDraw.Draw(image := Image.new("L", (240, 100), 120 + contrast // 2))
        for index, other_character in enumerate("KD47M"):
            text, font = character if index == position else other_character, ImageFont.load_default(60)
            draw.text((32 + 44 * index, 50), text, 120 - contrast // 2, font, "mm", stroke_width=2)
        plates.append(image.resize((width, height), Image.Resampling.BOX).convert("RGBA"))
    return np.array(plates)


def choose_model(path: Path, weights: Weights) -> Model:
    """Random weights need no knowledge of the subjects. The model has no fixed network, so fixed cameras run it too."""
    model, generator = load_model(path), np.random.default_rng(0)
    changes = {}
    for name, value in model.weights.items():
        if (".encoder." in name and weights != "unchanged") or (".projection." in name and weights == "random"):
            values = generator.standard_normal(value.shape, np.float32) * ("context" not in name and "bias" not in name)
            changes[name] = values - values.mean(-1, keepdims=True)
        if ".head.output." in name:  # High scores keep the controller at the cap.
            changes[name] = np.full_like(value, "bias" in name)
    return build_model({**model.weights, **changes}, model.spec, model.metadata)


def measure_moving(
    video_path: Path,
    heads_path: Path | None = None,
    weights: Weights = Weights.unchanged,
    base_model: Path = PACKAGED_DIRECTORY / "moving/default.safetensors",
    face_size: int = 13,
    fixed: bool = False,
    fps: int = 15,
    period_count: int = 3,
) -> None:
    """Without --heads-path, the subjects are plates. --fixed gives the model to a fixed camera."""
    frames, model, generator = (
        list(read_frames(video_path, 256, 192)),
        choose_model(base_model, weights),
        np.random.default_rng(0),
    )
    frames = frames[: period_count * 10 * fps]
    trials = [[Trial(generator, 100 if heads_path else 36) for _ in range(SUBJECT_COUNT)] for _ in range(period_count)]
    if heads_path:
        sprites = resize_heads(np.load(heads_path), face_size, has_own_outline=False)
    else:
        sprites = render_plates(face_size * 24 // 13, face_size * 10 // 13, 2)
    _, height, width, _ = sprites.shape

    def build_frame(index, candidate_index=None):
        pixels = frames[index].copy()
        for subject_index, trial in enumerate(trials[index // (10 * fps)] * (index >= START_S * fps)):
            top = 84 + round(8 * np.sin(index / fps + subject_index))
            left = 64 * subject_index + 32 - width // 2 + int((32 - width) // 2 * np.cos(0.7 * index / fps))
            area = np.s_[top : top + height, left : left + width]
            sprite = sprites[trial.secret_index if candidate_index is None else candidate_index]
            pixels[area] = paste_sprites(sprite, pixels[area])
        return pixels

    with tempfile.TemporaryDirectory() as directory:
        (model_path := Path(directory, "model.safetensors")).write_bytes(model.content)
        options = ["--face-size", face_size, "--model", model_path, *["--fixed"] * fixed]
        records, releases = capture_run(Path(directory), map(build_frame, range(len(frames))), fps, *options)
    calibration = build_calibration(Letterbox(256, 192), face_size, is_fixed=fixed)
    network, driving_count, costs = CameraDetector(load_graphs(), model, calibration.build_view(fps)).network, 0, []
    layout = model.spec.networks["moving"].payload

    def replay_frame(mechanism, pixels, noises, *, reply, **arguments):
        with mock.patch.object(release, "sample_discrete_gaussian", lambda **_: noises[0]):
            return mechanism.compute_clean_values(pixels, network.encode_cells(pixels, reply), **arguments)

    def split_subjects(values):
        return np.moveaxis(values.reshape(len(values), layout.shape[0], SUBJECT_COUNT, -1), 2, 0)

    for index, (arguments, noises, clean_values) in enumerate(records):
        mechanism = network.mechanism
        if index >= START_S * fps and (entry := releases.get(round(1000 * index / fps))) and arguments["cost"]:
            copies = (copy.deepcopy(mechanism, {id(mechanism.projection): mechanism.projection}) for _ in sprites)
            means = [replay_frame(state, build_frame(index, i), noises, **arguments) for i, state in enumerate(copies)]
            residuals = decode_payload(layout, entry[1], entry[0].cost) - clean_values / NOISE_SIGMA_STEPS
            parts = split_subjects((means - clean_values) / NOISE_SIGMA_STEPS), split_subjects(residuals[None])
            for trial, differences, part in zip(trials[index // (10 * fps)], *parts, strict=True):
                trial.add_release(differences.reshape(len(sprites), -1), part.ravel())
            driving_count += mechanism.is_driving
            costs.append(entry[0].cost)
        if arguments["cost"]:
            assert np.array_equal(replay_frame(mechanism, build_frame(index), noises, **arguments), clean_values)
    print(f"driving {driving_count / len(costs):.0%}, mean cost {np.mean(costs) / 1e6:.2f}", end="; ")
    print(summarize_trials(scored_trials := [trial for period_trials in trials[1:] for trial in period_trials]))
    rates = np.mean([[trial.compute_success_rate(factor) for factor in (6, 30)] for trial in scored_trials], 0)
    print("extrapolated to 1 and 5 minutes: {:.1%}, {:.1%}".format(*rates))


if __name__ == "__main__":
    typer.run(measure_moving)
