"""Repeats the audit's informed attack on a driving camera with heads from photographs, which no face penalty has seen.

`photographs` is the train.json of benchmarks/convert_photographs.py. A head is the top of a narrow pedestrian's box.
"""

import random
from pathlib import Path

import numpy as np
import typer
from PIL import Image

from dpsplit.detector.datasets.dataset import load_dataset
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_model
from dpsplit.privacy.profiles import get_profile
from dpsplit.scenes.clips import Scene, render_frames
from dpsplit.scenes.sprites import FACE_FRACTION, PEDESTRIAN, render_sprite
from dpsplit.tools.audit.appearances import IDENTITY_COUNT, AppearanceSampler, replace_face, subsample_frames
from dpsplit.tools.audit.identity_swap import compute_identification_rate
from dpsplit.tools.audit.observer import AuditTarget, Observer, select_reply
from dpsplit.tools.evaluation.pipeline import SplitDetector


def read_heads(photographs: Path) -> list[Image.Image]:
    heads = []
    for sequence in load_dataset(photographs).sequences:
        for class_index, x0, y0, x1, y1 in sequence.images[0].labels * (1, 256, 192, 256, 192):
            size, center = FACE_FRACTION * (y1 - y0), (x0 + x1) / 2
            if class_index == PEDESTRIAN and size > 10 and x1 - x0 < 0.35 * (y1 - y0) and min(x0, y0, 256 - x1) > 2:
                box = center - 0.45 * size, y0, center + 0.45 * size, y0 + size
                heads.append(Image.open(sequence.images[0].path).crop(box))
    return random.Random(0).sample(heads, IDENTITY_COUNT)


def paste_heads(scene: Scene, heads: list[Image.Image]) -> np.ndarray:
    scene = replace_face(scene, None)
    track, frames = scene.tracks[0], render_frames(scene).repeat(len(heads), 0).astype(np.float32)
    x0, _, x1, y1 = track.appearance.identity_region
    sprite, left = render_sprite(track.appearance)[:y1, x0:x1], track.compute_lefts(np.zeros(1))[0]
    changes = np.array([head.resize((x1 - x0, y1)) for head in heads], np.float32) - sprite[..., :3]
    frames[:, track.top : track.top + y1, left + x0 : left + x1] += (
        changes * scene.lighting.gain * sprite[..., 3:] / 255
    )
    return frames.clip(0, 255).astype(np.uint8)


def measure_real_faces(photographs: Path, models: list[Path], scene_count: int = 64) -> None:
    heads, sampler = read_heads(photographs), AppearanceSampler(0)
    for path in models:
        target = AuditTarget(SplitDetector(load_graphs(), load_model(path)), get_profile("balanced"), 13)
        reply, rates = select_reply(target, sampler), []
        for index in range(scene_count):
            generator = sampler.create_generator("informed", index)
            empty_scene = sampler.sample_empty_scene(generator, is_fixed=False)
            scene = subsample_frames(sampler.sample_appearance(generator, empty_scene, is_still=True), 1)
            frames = paste_heads(scene, heads)
            means = Observer(target, "driving", frames[0], reply).compute_clean_values(frames)
            rates.append(compute_identification_rate(means.reshape(len(heads), -1), np.random.default_rng(index)))
        print(f"{path.name}: mean {np.mean(rates):.1%}, worst scene {max(rates):.1%}")


if __name__ == "__main__":
    typer.run(measure_real_faces)
