"""Trains classifiers on the output of release_heads.py, and prints the top-1 rate of 100 heads over 150 releases.

Usage: classify_heads.py KIND:TRAINING_SETS:TEST_SETS:CLASSIFIER ... For example, release:default_0:default_0+default_1:linear.
KIND is release, control or clean. The suffix -head withholds the subject's box, and leaves only the head's region.
"""  # noqa: E501

import functools
import os
import pickle
import sys
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from torch import nn

from dpsplit.common.parallel import map_in_processes

ROOT, CLIP_LENGTH = Path(os.environ["SPLIT_ROOT"]), 25
torch.set_num_threads(1)


@functools.cache
def load_set(name):
    return pickle.loads((ROOT / f"cache/{name}.pickle").read_bytes())


def compute_inputs(cells, geometry, uses_box):
    """Return each cell's offsets from the subject's box and head, its class and its weight, and the frame's context."""
    box, head = geometry[..., None, :4], geometry[..., None, 4:]
    head_size, head_center = head[..., 2:3] - head[..., :1], (head[..., :2] + head[..., 2:]) / 2
    box_size = box[..., 2:] - box[..., :2]
    box_shape = torch.cat([box_size.log().mean(-1, True), (box_size[..., :1] / box_size[..., 1:]).log()], -1)
    sizes = (cells[..., 2:3] + cells[..., 3:4] * torch.tensor([0.5, -0.5])).exp()
    head_offsets = [
        (cells[..., :1] - head_center[..., :1]) / head_size,
        (cells[..., 1:2] - sizes[..., 1:] / 2 - head[..., 1:2]) / head_size,
        (cells[..., 2:3] - head_size.log() - 1) * 2,
        cells[..., 3:4] + 0.5,
    ]
    box_offsets = [
        (cells[..., :2] - (box[..., :2] + box[..., 2:]) / 2) / box_size * 3,
        (cells[..., 2:4] - box_shape) * torch.tensor([3, 1.6]),
    ]
    context = torch.cat(
        [
            head_size.log() - 3,
            uses_box * (box_shape[..., :1] - head_size.log() - 1),
            uses_box * (box_shape[..., 1:] + 0.5),
        ],
        -1,
    )
    offsets = torch.cat([*head_offsets, *(uses_box * part for part in box_offsets)], -1).clamp(-5, 5)
    return offsets, F.one_hot(cells[..., 4].long(), 3).float(), context


def compute_fixed_features(cells, geometry, uses_box):
    """Return Gaussian-windowed moments of the offsets, by class and by kind of row."""
    offsets, classes, _ = compute_inputs(cells, geometry, uses_box)
    rows, columns = torch.triu_indices(4, 4)
    parts = []
    for values, width in ((offsets[..., :4], 1.2), (offsets[..., 4:], 0.9))[: 1 + uses_box]:
        moments = torch.cat([torch.ones_like(values[..., :1]), values, values[..., rows] * values[..., columns]], -1)
        parts.append(moments * (-(values**2).sum(-1, True) / (2 * width**2)).exp())
    groups = classes * cells[..., 5:6]
    if cells.shape[-2] > 48:
        groups = torch.cat([groups * (1 - cells[..., 6:]), groups * cells[..., 6:] / 5], -1)
    return (groups.transpose(-1, -2) @ torch.cat(parts, -1)).flatten(-2)


def train_linear(cells, geometry, videos, uses_box, scene_weight):
    """Linear discriminant analysis. A clip's covariance is 1/25 of a frame's, plus a share of the scenes' covariance."""  # noqa: E501
    features = torch.stack([compute_fixed_features(rows, geometry, uses_box) for rows in cells]).double()
    center = features.mean((0, 1))
    means, scenes = features.mean(1) - center, features.mean(0) - center
    residuals = (features - center - means[:, None] - scenes).flatten(0, 1)
    covariance = residuals.T.cov() / CLIP_LENGTH + scene_weight * scenes.T.cov() + 0.3 * scene_weight * means.T.cov()
    covariance += 1e-3 * covariance.diag().mean() * torch.eye(len(center))
    weights = torch.linalg.solve(covariance, means.T)
    biases = -(means.T * weights).sum(0) / 2
    return lambda cells, geometry: (
        (compute_fixed_features(cells, geometry, uses_box).double().mean(-2) - center) @ weights + biases
    )


class SetNetwork(nn.Module):
    """Embeds each cell, sums over a frame's releases, and averages over the frames."""

    def __init__(self, uses_box, width=64):
        super().__init__()
        self.uses_box = uses_box
        self.cells = nn.Sequential(
            nn.Linear(16, width), nn.SiLU(), nn.Linear(width, width), nn.SiLU(), nn.Linear(width, width)
        )
        self.frames = nn.Sequential(nn.Linear(width + 3, 2 * width), nn.SiLU(), nn.Linear(2 * width, width))
        self.normalization = nn.BatchNorm1d(width)
        self.clips = nn.Sequential(nn.Linear(width, 2 * width), nn.SiLU(), nn.Linear(2 * width, width))
        self.output = nn.Linear(width, 100)

    def forward(self, cells, geometry):
        is_used = cells[..., 5] > 0
        indexes, rows = is_used.flatten(0, 1).nonzero()[:, 0], cells[is_used]
        frames = geometry.expand(*cells.shape[:2], -1).flatten(0, 1)
        offsets, classes, context = (
            part[:, 0] for part in compute_inputs(rows[:, None], frames[indexes], self.uses_box)
        )
        is_raw = rows[:, 6:]
        with torch.autocast("cpu", torch.bfloat16):
            embeddings = self.cells(torch.cat([offsets, 2 * classes, context, is_raw, 3 * is_raw * rows[:, 5:6]], 1))
        embeddings = embeddings.float() * rows[:, 5:6] * (1 - 0.7 * is_raw)
        sums = torch.zeros(len(frames), embeddings.shape[1]).index_add(0, indexes, embeddings)
        context = compute_inputs(cells[:, :, :1].flatten(0, 1), frames, self.uses_box)[2][:, 0]
        values = self.normalization(
            (sums + self.frames(torch.cat([sums, context], 1))).unflatten(0, cells.shape[:2]).mean(1)
        )
        return self.output(values + self.clips(values))


def train_network(cells, geometry, videos, uses_box, bag_size, step_count):
    """A training example is `bag_size` frames of one video with one head."""
    torch.manual_seed(0)
    network, batch_size = SetNetwork(uses_box), max(48, 512 // bag_size)
    optimizer = torch.optim.AdamW(network.parameters(), 5e-3, weight_decay=0.05, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 8e-3, total_steps=step_count, pct_start=0.1)
    is_same_video = (videos[:, None] == videos).float()
    for _ in range(step_count):
        identities = torch.randint(100, (batch_size,))
        frames = torch.multinomial(is_same_video[torch.randint(len(videos), (batch_size,))], bag_size, True)
        optimizer.zero_grad()
        F.cross_entropy(network(cells[identities[:, None], frames], geometry[frames]), identities).backward()
        optimizer.step(), schedule.step()
    network.eval()
    if bag_size > 5:
        return network
    return lambda cells, geometry: sum(
        network(*part).log_softmax(1) for part in zip(cells.split(bag_size, 1), geometry.split(bag_size), strict=False)
    )


def run_job(job):
    specification, group = job
    kind, training_names, test_names, classifier = specification.split(":")
    kind, uses_box = kind.removesuffix("-head"), not kind.endswith("-head")
    sets = [load_set(f"{name}_train")[group] for name in training_names.split("+")]
    cells = torch.from_numpy(np.concatenate([entry[kind] for entry in sets], 1))
    geometry, videos = (
        torch.from_numpy(np.concatenate([entry[key] for entry in sets])) for key in ("geometry", "videos")
    )
    if min_index := int(os.environ.get("MIN_SAMPLE_INDEX", 0)):  # 15 omits the door video's first person
        is_kept = torch.from_numpy(np.concatenate([entry["starts"] for entry in sets]) >= min_index)
        cells, geometry, videos, training_names = (
            cells[:, is_kept],
            geometry[is_kept],
            videos[is_kept],
            f"{training_names}@{min_index}",
        )
    name, *settings = classifier.split(",")
    if name == "linear":
        model = train_linear(cells, geometry, videos, uses_box, float(settings[0]))
    else:
        model = train_network(cells, geometry, videos, uses_box, *map(int, settings))
    lines = []
    for test_name in test_names.split("+"):
        test_set = load_set(f"{test_name}_test")[group]
        clips = zip(
            torch.from_numpy(test_set[kind]).split(CLIP_LENGTH, 1),
            torch.from_numpy(test_set["geometry"]).split(CLIP_LENGTH),
            strict=False,
        )
        with torch.no_grad():
            scores = torch.stack([model(*clip) for clip in clips]).float()
        ranks = (scores > scores.diagonal(0, 1, 2)[..., None]).sum(2)
        rates = 100 * (scores.argmax(2) == torch.arange(100)).float().mean(1)
        error = (rates.mean() * (100 - rates.mean()) / ranks.numel()) ** 0.5
        lines.append(
            f"{group} {kind}{'' if uses_box else '-head'} train={training_names} test={test_name} {classifier}: top-1 {rates.mean():.1f}"  # noqa: E501
            f" (binomial SE {error:.1f}, clip SE {rates.std() / len(rates) ** 0.5:.1f}, n={ranks.numel()})"
            f" top-5 {100 * (ranks < 5).float().mean():.1f} clips {rates.round().int().tolist()}"
        )
        np.save(
            ROOT / f"cache/scores_{group}_{specification.split(':')[0]}_{training_names}_{test_name}_{classifier}.npy",
            scores.numpy(),
        )
    print("\n".join(lines), flush=True)


list(
    map_in_processes(
        run_job,
        [
            (specification, group)
            for specification in sys.argv[1:]
            for group in os.environ.get("SUBJECT_GROUPS", "near,door").split(",")
        ],
    )
)
