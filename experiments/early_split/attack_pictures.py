"""Trains a decoder from releases to pixels, and draws held-out frames.

Usage: attack_pictures.py SECONDS OUTPUT NAME[:clean] ...

`NAME:clean` has neither noise nor quantisation, as after averaging the releases of a still scene.
"""

import copy
import os
import pickle
import sys
import time
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from evaluate import load_model
from models import Layer, build_dense_block, convert_inputs, upsample
from PIL import Image, ImageDraw
from render_examples import build_input
from torch import nn
from train import Examples, Optimizer, unstack_blocks

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.frames import get_planes

ROOT = Path(os.environ["SPLIT_ROOT"])
FRAMES = {
    "face-demographics-walking-and-pause.mp4": 1.0,
    "cars_lp.mp4": 0.85,
    "WalkingPeople2.mp4": 0.7,
    "vtest.avi": 0.5,
}
torch.set_num_threads(1)
VIDEOS = {video["name"]: video for video in pickle.loads((ROOT / "cache/ram/appearances.pickle").read_bytes())}


def build_codes(video, sample):
    background = copy.copy(video["background"])
    background._previous_frame = get_planes(sample[0])[:, ::2, ::2]
    return torch.from_numpy(build_input(get_planes(sample[1]), background.compute_features(sample[1], 300.0)))


class Decoder(nn.Module):
    def __init__(self, channels):
        super().__init__()
        self.middle = nn.Sequential(Layer(channels, 48, 3), build_dense_block(48))
        self.coarse = nn.Sequential(Layer(48, 64, 3, 2), build_dense_block(64), Layer(64, 4 * 48))
        self.fusion, self.output = Layer(48, 96, 3), nn.Conv2d(96, 3 * 64, 1)

    def forward(self, maps):
        maps = self.middle(maps)
        return F.pixel_shuffle(self.output(self.fusion(maps + upsample(self.coarse(maps)))).float(), 8) * 0.25 + 0.45


def reconstruct_frames(job):
    name, _, mode = job.partition(":")
    model, examples = load_model(name), Examples("cpu")

    @torch.no_grad()
    def observe_codes(codes):
        if mode == "stem":  # The control: the first layer's activations.
            stem = model.encoder.stem[0] if hasattr(model.encoder, "stem") else model.encoder[0]
            return F.pixel_unshuffle(stem(convert_inputs(codes)), 2).contiguous(memory_format=torch.channels_last)
        cells = model.encode(convert_inputs(codes))[1]
        return (cells if mode == "clean" else model.release(cells)).contiguous(memory_format=torch.channels_last)

    with torch.autocast("cpu", torch.bfloat16, cache_enabled=False):
        decoder = Decoder(observe_codes(TEST_CODES).shape[1]).to(memory_format=torch.channels_last)
        optimizer, start, step = Optimizer(decoder, 0.01), time.time(), 0
        while (progress := (time.time() - start) / float(sys.argv[1])) < 1:
            codes, step = examples.sample_batch(6, 0)[0], step + 1
            codes = torch.cat(
                [
                    codes,
                    ATTACKER_CODES[torch.randint(len(ATTACKER_CODES), (2,))].roll(
                        np.random.randint(-8, 8, 2).tolist(), (1, 2)
                    ),
                ]
            )
            planes = unstack_blocks(codes)
            errors = (decoder(observe_codes(codes)) - planes[:, :3] / 255).square()
            weights = list(decoder.parameters())
            gradients = torch.autograd.grad((errors * (1 + 4 * planes[:, 7:])).mean() * 100, weights)
            optimizer.update_weights(
                dict(zip(weights, gradients, strict=False)),
                torch.tensor(0.02 * min(step / 20, 1, 1.5 * (1 - progress))),
            )
        with torch.no_grad():
            features = observe_codes(TEST_CODES)
            images = decoder.eval()(features).clamp(0, 1)
    psnr = -10 * (images - unstack_blocks(TEST_CODES)[:, :3] / 255).square().mean((1, 2, 3)).log10()
    print(job, step, "steps; PSNR", psnr.numpy().round(1))
    return F.interpolate(features[:, :3].float().clamp(0, 1), (192, 256)).numpy(), images.numpy()


samples = {name: sorted(VIDEOS[name]["samples"], key=lambda sample: sample[2][2] - sample[2][0]) for name in FRAMES}
TEST_CODES = torch.stack(
    [build_codes(VIDEOS[name], samples[name][round(quantile * 99)]) for name, quantile in FRAMES.items()]
)
ATTACKER_CODES = torch.stack(
    [
        build_codes(video, sample)
        for video in VIDEOS.values()
        if not video["is_test"]
        for sample in video["samples"][:: 1 if video["group"] == "door" else 8]
    ]
)
rows = [("frame (input resolution)", unstack_blocks(TEST_CODES)[:, :3].numpy() / 255)]
for job, (features, images) in zip(sys.argv[3:], map_in_processes(reconstruct_frames, sys.argv[3:]), strict=False):
    rows += [(f"{job} features", features)] * (":" not in job) + [(f"{job} reconstruction", images)]
picture = Image.fromarray(
    (np.array([row for _, row in rows]).transpose(0, 3, 1, 4, 2).reshape(-1, 256 * len(FRAMES), 3) * 255).astype(
        np.uint8
    )
)
for index, (title, _) in enumerate(rows):
    ImageDraw.Draw(picture).text(
        (4, 192 * index + 2), title, "yellow", font_size=15, stroke_width=2, stroke_fill="black"
    )
picture.save(sys.argv[2])
