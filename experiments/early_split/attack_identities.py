"""Identifies pasted heads (1 of 100) and plate characters (1 of 36).

Usage: attack_identities.py informed|trained|decoys NAME ...

`informed` knows every other pixel and the model, and reads the release before its quantisation. `trained` knows only
the model and the subject's region, and learns from other videos. Both add up 25 frames of 6 releases each: 10 s.
"""

import copy
import functools
import os
import pickle
import sys
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from evaluate import decode_predictions, load_model
from models import convert_inputs
from render_examples import build_input
from torch import nn

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.frames import get_planes
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.privacy.layout import get_layout
from dpsplit.tools.audit.evidence import compute_separation
from dpsplit.tools.audit.galleries import load_faces, render_plates

ROOT = Path(os.environ["SPLIT_ROOT"])
GROUPS, WINDOW, REPEAT_COUNT = ("far", "near", "door", "plate"), 10, 6
MODE, NAMES = sys.argv[1], sys.argv[2:]
torch.set_num_threads(1)
VIDEOS = [video for video in pickle.loads((ROOT / "cache/ram/appearances.pickle").read_bytes()) if video["samples"]]
GALLERIES = {False: load_faces(ROOT / "cache/heads"), True: render_plates()}
MODELS = {name: load_model(name) for name in NAMES}


def build_example(video, sample, identity, gain=1.0, shift=0):
    """The subject has the same region in the previous frame."""
    previous, frame, region, *_ = sample
    background, gallery = copy.copy(video["background"]), GALLERIES[video["group"] == "plate"]
    previous, frame = (gallery.paste_entry(pixels, identity, region + shift, gain=gain) for pixels in (previous, frame))
    background._previous_frame = get_planes(previous)[:, ::2, ::2]
    return build_input(get_planes(frame), background.compute_features(frame, 300.0))


@torch.no_grad()
def encode_examples(examples, dtype):
    """Return each model's clean cells. The mechanisms of a sweep share one pass of the encoder."""
    outputs = {name: [] for name in NAMES}
    with torch.autocast("cpu", torch.bfloat16, enabled=dtype == torch.bfloat16):
        for codes in torch.from_numpy(np.array(examples)).split(10):
            inputs, hidden = convert_inputs(codes, dtype), {}
            for name, model in MODELS.items():
                if (key := name.partition("@")[0]) not in hidden:
                    hidden[key] = model.bottleneck[0](model.encoder(inputs, False)[1])
                outputs[name].append(model.compute_cells(hidden[key]))
    return {name: torch.cat(parts) for name, parts in outputs.items()}


def get_sigma(name):
    return float(MODELS[name].mechanisms[MODELS[name].mechanism_indexes, 0])


def compute_gram_matrices(job):
    video, sample = job
    count = len(GALLERIES[video["group"] == "plate"])
    cells = encode_examples([build_example(video, sample, identity) for identity in range(count)], torch.float32)
    rows = {name: (values - values.mean(0)).flatten(1).double() for name, values in cells.items()}
    return {name: (values @ values.T).numpy() for name, values in rows.items()}


def simulate_top_1(gram, sigma):
    """Return the success rate of the likelihood test whose noise has `sigma` in each value."""
    values, vectors = np.linalg.eigh(gram / max(sigma, 1e-4) ** 2)
    means, truths = vectors * values.clip(0) ** 0.5, np.arange(2000) % len(gram)
    observations = means[truths] + np.random.default_rng(0).normal(size=(2000, len(gram)))
    return np.mean((observations @ means.T - (means**2).sum(1) / 2).argmax(1) == truths)


def run_informed_attack():
    jobs = [(video, sample) for video in VIDEOS if video["is_test"] for sample in video["samples"][6::13]]
    results = list(map_in_processes(compute_gram_matrices, jobs))
    print("By group: d per frame (root mean square over pairs), and top-1 percent in 1 frame / 10 s", GROUPS)
    for name in NAMES:
        cells = []
        for group in GROUPS:
            grams = [
                np.mean([result[name] for job, result in zip(jobs, results, strict=False) if job[0] is video], 0)
                for video in VIDEOS
                if video["is_test"] and video["group"] == group
            ]
            sigma, distance = get_sigma(name), np.mean([2 * np.trace(gram) / (len(gram) - 1) for gram in grams]) ** 0.5
            rates = [100 * np.mean([simulate_top_1(gram * count, sigma) for gram in grams]) for count in (1, 150)]
            cells.append(f"d {distance / sigma if sigma else np.inf:5.2f} {rates[0]:3.0f}/{rates[1]:3.0f}")
        print(name.ljust(16), " | ".join(cells))


def render_windows(job):
    """Return the identities, the regions' geometry, and the window of cells around each region."""
    seed, entries = job
    generator, examples, identities, regions = np.random.default_rng(seed), [], [], []
    for video, sample, identity in entries:
        gain, shift = (
            (1.0, 0) if video["is_test"] else (generator.lognormal(0, 0.05), np.tile(generator.integers(-2, 3, 2), 2))
        )
        if not video["is_test"]:  # A random translation gives the attacker every phase of the grid.
            offset = 2 * generator.integers(-4, 5, 2)
            sample = (
                *(np.roll(get_planes(pixels), offset[::-1], (1, 2)).transpose(1, 2, 0) for pixels in sample[:2]),
                sample[2] + np.tile(offset, 2),
            )
            video = video | {"background": copy.copy(video["background"])}
            video["background"]._median = np.roll(video["background"]._median, offset[::-1] // 2, (1, 2))
        examples.append(build_example(video, sample, identity, gain, shift))
        identities.append(identity)
        regions.append(sample[2] + shift)
    regions = torch.tensor(np.array(regions)).float()
    centers = (regions[:, :2] + regions[:, 2:]) / 32
    corners = centers.round().long().clamp(torch.tensor([0, 0]), torch.tensor([32, 24]))
    geometry = torch.cat([2 * (centers - corners), ((regions[:, 2:3] - regions[:, :1]) / 32).log()], 1)
    windows = {}
    for name, cells in encode_examples(examples, torch.bfloat16).items():
        padded = F.pad(cells, (WINDOW // 2,) * 4)
        windows[name] = (
            torch.stack(
                [
                    frame[:, y : y + WINDOW, x : x + WINDOW]
                    for frame, (x, y) in zip(padded, corners.tolist(), strict=False)
                ]
            )
            .half()
            .numpy()
        )
    # The control reads the same number of values, from the input's pixels in the region.
    planes = (
        torch.from_numpy(np.array(examples))[..., :48]
        .unflatten(3, (3, 4, 4))
        .permute(0, 3, 1, 4, 2, 5)
        .reshape(-1, 3, 192, 256)
    )
    crops = [
        image[None, :, max(y0, 0) : max(y1, 1), max(x0, 0) : max(x1, 1)]
        for image, (x0, y0, x1, y1) in zip(planes, (regions / 2).long().tolist(), strict=False)
    ]
    windows["pixels"] = (
        torch.cat(
            [
                F.adaptive_avg_pool2d(crop / 255, WINDOW) if crop.numel() else torch.zeros(1, 3, WINDOW, WINDOW)
                for crop in crops
            ]
        )
        .half()
        .numpy()
    )
    return np.array(identities), geometry.numpy(), windows


class Attacker(nn.Module):
    """Reads the window as it is, and resampled around the subject's exact centre."""

    def __init__(self, channels):
        super().__init__()
        self.cells = nn.Sequential(
            nn.Conv2d(2 * channels + 3, 48, 3),
            nn.BatchNorm2d(48),
            nn.ReLU(),
            nn.Conv2d(48, 48, 2, 2),
            nn.BatchNorm2d(48),
            nn.ReLU(),
        )
        self.layers = nn.Sequential(
            nn.Linear(48 * 16 + 3, 256),
            nn.BatchNorm1d(256),
            nn.ReLU(),
            nn.Linear(256, 256),
            nn.BatchNorm1d(256),
            nn.ReLU(),
            nn.Linear(256, 100),
        )

    def forward(self, windows, geometry):
        scales = (0.4 * geometry[:, 2].exp()).clamp(0.25, 1)[:, None, None] * torch.eye(2)
        grid = F.affine_grid(torch.cat([scales, geometry[:, :2, None] / WINDOW], 2), windows.shape, align_corners=False)
        maps = torch.cat(
            [
                windows,
                F.grid_sample(windows, grid, align_corners=False),
                geometry[..., None, None].expand(-1, -1, WINDOW, WINDOW),
            ],
            1,
        )
        with torch.autocast("cpu", torch.bfloat16):
            return self.layers(
                torch.cat([self.cells(maps.contiguous(memory_format=torch.channels_last)).flatten(1), geometry], 1)
            ).float()


def train_attacker(data, job, step_count=1500):
    name, is_plate, sigma = job
    identities, geometry, windows, groups, is_test = data
    windows = windows[name].float()
    candidates = (~is_test & ((groups == 3) == is_plate)).nonzero()[:, 0]
    deviation = (windows[candidates].var() + sigma**2) ** 0.5
    attacker = Attacker(windows.shape[1])
    optimizer = torch.optim.AdamW(attacker.parameters(), 4e-3, weight_decay=0.2, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 6e-3, total_steps=step_count)

    def compute_logits(indexes):
        values = windows[indexes]
        return attacker((values + sigma * torch.randn_like(values)) / deviation, geometry[indexes])

    for _ in range(step_count // (1 + is_plate)):
        indexes = candidates[torch.randint(len(candidates), (192,))]
        optimizer.zero_grad()
        F.cross_entropy(compute_logits(indexes), identities[indexes]).backward()
        optimizer.step(), [schedule.step() for _ in range(1 + is_plate)]
    attacker.eval()
    rates = {}
    for group in (3,) if is_plate else range(3):
        indexes = (is_test & (groups == group)).nonzero()[:, 0]
        with torch.no_grad():
            scores = compute_logits(indexes).log_softmax(1).unflatten(0, (-1, 25)).sum(1)
        rates[GROUPS[group]] = round(100 * (scores.argmax(1) == identities[indexes][::25]).float().mean().item())
    return rates


def run_trained_attack():
    generator, entries = np.random.default_rng(0), []
    for group, training_count, test_count in zip(GROUPS, (0, 32000, 10000, 10000), (100, 200, 100, 108), strict=False):
        identity_count = len(GALLERIES[group == "plate"])
        pool = [
            (video, sample)
            for video in VIDEOS
            if video["group"] == group and not video["is_test"]
            for sample in video["samples"]
        ]
        entries += [
            (*pool[generator.integers(len(pool))], generator.integers(identity_count)) for _ in range(training_count)
        ]
        clips = [
            (video, start)
            for video in VIDEOS
            if video["group"] == group and video["is_test"]
            for start in range(0, len(video["samples"]), 25)
        ]
        for trial in range(test_count):
            video, start = clips[generator.integers(len(clips))]
            entries += [(video, sample, trial % identity_count) for sample in video["samples"][start : start + 25]]
    parts = list(
        map_in_processes(
            render_windows, [(start, entries[start : start + 100]) for start in range(0, len(entries), 100)]
        )
    )
    identities, geometry = (torch.from_numpy(np.concatenate([part[index] for part in parts])) for index in range(2))
    windows = {name: torch.from_numpy(np.concatenate([part[2][name] for part in parts])) for name in ("pixels", *NAMES)}
    groups, is_test = (
        torch.tensor([GROUPS.index(entry[0]["group"]) for entry in entries]),
        torch.tensor([entry[0]["is_test"] for entry in entries]),
    )
    sigmas = {"pixels": [0]} | {name: sorted({get_sigma(name) / REPEAT_COUNT**0.5, 0}, reverse=True) for name in NAMES}
    jobs = [
        (name, is_plate, sigma) for name, values in sigmas.items() for sigma in values for is_plate in (False, True)
    ]
    results = iter(
        map_in_processes(functools.partial(train_attacker, (identities, geometry, windows, groups, is_test)), jobs)
    )
    for name, _, sigma in jobs[::2]:
        print(name.ljust(16), "with noise" if sigma else "noise-free", next(results) | next(results))


@torch.no_grad()
def compute_decoy_separations(job, entry_count=24):
    """Return the squared d of the product's release at epsilon 32, for the packaged network and each local head."""
    video, (previous, frame, region, *_) = job
    model, gallery = load_packaged_model(), GALLERIES[video["group"] == "plate"]
    network, candidates = Network(load_graphs(), model), {"packaged": []}
    for identity in range(entry_count):
        network._background = copy.copy(video["background"])
        network.observe_frame(gallery.paste_entry(previous, identity, region), 300.0)
        candidates["packaged"].append(network.compute_candidates(gallery.paste_entry(frame, identity, region), 300.0))
    inputs = convert_inputs(
        torch.from_numpy(np.array([build_example(*job, identity) for identity in range(entry_count)])), torch.float32
    )
    candidates |= {name: decode_predictions(detector.encoder(inputs)[0]) for name, detector in MODELS.items()}
    layout = get_layout(tuple(model.spec.log_aspects))
    return {
        name: 2 * compute_separation([[rows] for rows in entries], layout, layout.get_level(32000))
        for name, entries in candidates.items()
    }


def run_decoy_comparison():
    jobs = [(video, sample) for video in VIDEOS if video["is_test"] for sample in video["samples"][6::13]]
    results = list(map_in_processes(compute_decoy_separations, jobs))
    for name in results[0]:
        squares = {
            group: np.mean(
                [result[name] for job, result in zip(jobs, results, strict=False) if job[0]["group"] == group]
            )
            for group in GROUPS
        }
        print(name.ljust(16), {group: round(float(square**0.5), 2) for group, square in squares.items()})


{"decoys": run_decoy_comparison, "informed": run_informed_attack, "trained": run_trained_attack}[MODE]()
