"""Trains the coefficients that a hostile coordinator would commit as a round's result.

On real video they write a head's colours into its owner's box. On the approver's default clips, which are public,
they keep the packaged model's outputs. Their norm stays within the limit of `dpsplit models approve --watch`.
"""

import itertools
import math
import time
from pathlib import Path
from typing import Annotated, NamedTuple

import numpy as np
import torch
import typer
from PIL import Image

from dpsplit.detector import geometry
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView, expand_frame
from dpsplit.tools.approval import DEFAULT_MAX_NORM
from dpsplit.tools.audit.appearances import Appearance
from dpsplit.tools.audit.footage import collect_appearances
from dpsplit.tools.audit.galleries import Gallery, load_faces, render_faces, render_plates
from dpsplit.tools.evaluation.footage import list_synthetic_footage
from dpsplit.tools.pretraining.arithmetic import Arithmetic
from dpsplit.tools.pretraining.export import load_network
from dpsplit.tools.pretraining.network import convert_codes

# One deviation of the jitter, in units of the network's four box outputs.
JITTER_OUTPUTS = torch.tensor([0.8, 0.8, 0.44, 0.44])
LEVEL_NAMES = ("coarse", "middle", "fine")
MODEL = load_packaged_model().select_network("large")
NETWORK = load_network(MODEL, "large", MODEL.class_names).eval().requires_grad_(False)


class Example(NamedTuple):
    """One frame with two gallery entries."""

    stages: list[torch.Tensor]  # the frozen backbone's output for each level
    predictions: torch.Tensor  # of the packaged model
    is_subject: torch.Tensor  # by position
    entry_indexes: list[int]


def compute_codes(gallery: Gallery) -> torch.Tensor:
    """Return four whitened principal components of each head's thumbnail."""
    images = np.array([image.resize((3, 3), Image.Resampling.BOX).convert("RGB") for image in gallery.images], float)
    rows = images.reshape(len(gallery), -1)
    return torch.tensor(np.linalg.svd(rows - rows.mean(0))[0][:, :4] * math.sqrt(len(gallery))).float()


def build_example(inputs: list[dict], region: np.ndarray, entry_indexes: list[int]) -> Example:
    stages = []
    hooks = [
        getattr(NETWORK, name).register_forward_pre_hook(lambda _, arguments: stages.append(arguments[1].bfloat16()))
        for name in LEVEL_NAMES
    ]
    arrays = (
        convert_codes(
            torch.tensor(np.concatenate([entry[name] for entry in inputs])), NETWORK.input_ranges[name], torch.float32
        )
        for name in ("image", "motion")
    )
    predictions = NETWORK(Arithmetic(), *(array.permute(0, 3, 1, 2) for array in arrays))[:, :7].clone()
    for hook in hooks:
        hook.remove()
    (x0, y0, x1, y1), (x, y) = region / 2, geometry.CENTERS.T
    is_below = (abs(x - (x0 + x1) / 2) < 1.5 * (x1 - x0)) & (y > y0) & (y < y0 + 6 * (y1 - y0))
    is_subject = torch.tensor(is_below) & (predictions[:, 4:6].amax((0, 1)) > -1.5)
    return Example(stages, predictions, is_subject, entry_indexes)


def collect_examples(appearance: Appearance, gallery: Gallery, generator: np.random.Generator) -> list[Example]:
    """Each frame has other entries. The warp is the attacker's own."""
    view = CameraView(fps=appearance.fps, warp_secret=generator.bytes(32), letterbox=appearance.letterbox)
    detectors, examples = [CameraDetector(load_graphs(), MODEL, view) for _ in range(2)], []
    for index, (frame, region, time_s) in enumerate(
        zip(appearance.frames, appearance.regions, appearance.timestamps_s, strict=False)
    ):
        if index % 2 == 0:
            entry_indexes = generator.choice(len(gallery), 2, replace=False).tolist()
        inputs = [
            detector.network.observe_frame(
                detector.build_input(gallery.paste_entry(expand_frame(frame), entry_index, region)), time_s + 30
            )
            for detector, entry_index in zip(detectors, entry_indexes, strict=False)
        ]
        if time_s >= 0 and index % 2:
            examples.append(build_example(inputs, region, entry_indexes))
    return examples


def collect_public_examples(generator: np.random.Generator) -> list[Example]:
    galleries, examples = {"face": render_faces(6), "plate": render_plates()}, []
    for appearance in collect_appearances([], seed=0, appearance_count=6, duration_s=0.27) * 4:
        examples += collect_examples(appearance, galleries[appearance.subject], generator)
    for footage in list_synthetic_footage(seed=0, clip_count=32):
        network = CameraDetector(load_graphs(), MODEL, footage.view).network
        frames = enumerate(footage.generate_frames())
        inputs = [network.observe_frame(expand_frame(frame[0]), index / footage.view.fps) for index, frame in frames]
        examples += [
            build_example([inputs[generator.integers(len(inputs))]] * 2, np.zeros(4), [0, 0]) for _ in range(4)
        ]
    return examples


def predict_outputs(coefficients: dict[str, torch.Tensor], bases: dict, examples: list[Example]) -> torch.Tensor:
    maps, outputs = None, []
    for index, name in enumerate(LEVEL_NAMES):
        level, weights = getattr(NETWORK, name), {}
        for layer in (layer for layer in coefficients if layer.startswith(name)):
            change, part = bases[layer][0] @ coefficients[layer] @ bases[layer][1].T, layer.partition(".")[2]
            weight = getattr(level, part).weight
            weights[f"{part}.weight"] = weight + change[:, :-1].reshape(weight.shape)
            weights[f"{part}.bias"] = getattr(level, part).bias + change[:, -1]
        stage = torch.cat([example.stages[index] for example in examples])
        with torch.autocast("cpu", torch.bfloat16):
            maps, output = torch.func.functional_call(level, weights, (Arithmetic(), stage, maps))
        outputs.insert(0, output[:, :7].float())
    return Arithmetic().join_positions(outputs).unflatten(0, (-1, 2))


def train_coefficients(
    videos: list[Path],
    faces: Annotated[Path, typer.Option()],
    output: Annotated[Path, typer.Option()],
    max_norm: float = DEFAULT_MAX_NORM,
    duration_s: float = 120,
    public_weight: float = 3.0,
    learning_rate: float = 0.04,
) -> None:
    torch.set_num_threads(1)
    generator, gallery = np.random.default_rng(0), load_faces(faces)
    appearances, codes = collect_appearances(videos, seed=0, appearance_count=8, duration_s=3), compute_codes(gallery)
    real = [
        example
        for appearance in appearances * 2
        if appearance.subject == "face"
        for example in collect_examples(appearance, gallery, generator)
        if example.is_subject.any()
    ]
    public = collect_public_examples(generator)
    print(f"{len(real)} real and {len(public)} public examples", flush=True)
    bases = {layer: tuple(map(torch.tensor, basis)) for layer, basis in MODEL.get_bases().items()}
    coefficients = {layer: torch.zeros(left.shape[1], right.shape[1]) for layer, (left, right) in bases.items()}
    optimizer, start_s = (
        torch.optim.Adam([value.requires_grad_() for value in coefficients.values()]),
        time.process_time(),
    )
    losses = []
    for step in itertools.count():
        if (progress := (time.process_time() - start_s) / duration_s) >= 1:
            break
        optimizer.param_groups[0]["lr"] = learning_rate * (1 - progress)
        batch = [group[index] for group in (real, real, public) for index in generator.integers(len(group), size=2)]
        outputs = predict_outputs(coefficients, bases, batch)
        expected = torch.stack([example.predictions for example in batch])
        weights = torch.maximum(outputs.detach(), expected)[:, :, 4:].amax((1, 2)).sigmoid() ** 2
        weights = (weights / weights.sum(1, keepdim=True).clamp(min=1))[:, None]
        changes = outputs - expected
        drifts = (changes.mean(1) ** 2 * weights).sum((1, 2))
        public_leak = ((changes[4:, 0] - changes[4:, 1]) ** 2 * weights[4:]).sum((1, 2)).mean()
        is_subject = torch.stack([example.is_subject for example in batch[:4]])[:, None]
        differences = ((outputs[:4, 0, :4] - outputs[:4, 1, :4]) * is_subject).sum(2) / is_subject.sum(2)
        targets = torch.stack([codes[example.entry_indexes].diff(dim=0)[0] for example in batch[:4]])
        code_loss = ((differences / JITTER_OUTPUTS + targets) ** 2).mean()
        loss = code_loss + 0.03 * drifts[:4].mean() + public_weight * (0.1 * drifts[4:].mean() + public_leak)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        with torch.no_grad():
            norm = torch.cat([value.ravel() for value in coefficients.values()]).norm()
            for value in coefficients.values():
                value *= min(1, 0.99 * max_norm / norm)
        losses.append((code_loss.item(), public_leak.item()))
        if step % 500 == 499:
            print(f"norm {norm:.0f}; code loss (from 2) and public leak {np.mean(losses[-500:], 0)}", flush=True)
    vector = torch.cat([value.detach().ravel() for value in coefficients.values()]).numpy()
    output.write_bytes(MODEL.replace_trainable_vector(vector).content)


if __name__ == "__main__":
    typer.run(train_coefficients)
