"""The door attacker. It has no video, but knows the subject's box and head region, and each head's releases elsewhere.

It has two classifiers of the released cells around the subject: a linear discriminant of their moments, and a network.
Neither is the stronger one at every door (journal/door-leak.md).
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
import torch.nn.functional as F
from numpy.typing import NDArray
from torch import Tensor, nn

from dpsplit.privacy.cell_grid import compute_sizes, compute_states
from dpsplit.tools.audit.evidence import STATE_SIZE, Values

WINDOW_COUNT = 3
# The linear classifier's settings: how much of the variation between segments counts as noise of a whole appearance.
_SCENE_WEIGHTS = (0.03, 0.0, 0.01, 0.1, 0.3, 1.0)
_RIDGE = 1e-3  # relative to the mean variance of a feature
_NETWORK_WIDTH = 64
_BATCH_SIZE = 512  # segments
_MAX_EPOCH_COUNT = 20
_MAX_STEP_COUNT = 1500
_LEARNING_RATE = 8e-3


class ReleasedClip(NamedTuple):
    """The cells near the subject. An appearance is divided into segments, each with a fixed number of slots."""

    offsets: NDArray[np.float16]  # by trial, gallery entry, segment, slot, window and component of the state
    class_indexes: NDArray[np.int16]  # by trial, gallery entry, segment and slot; -1 in an empty slot
    contexts: NDArray[np.float32]  # by segment: the values of `describe_subject`


class _Moments(NamedTuple):
    trials: Values  # by trial, gallery entry and feature
    segments: Values  # by segment and feature: the mean over all trials and entries


def compute_offsets(states: Values, box: Values, head: Values) -> Values:
    """Return each cell's offsets by window, in the window's deviations. Both regions are (x0, y0, x1, y1).

    The windows are around the subject's box, around a person whose top is the head's, and around the head alone.
    """
    box_state, head_state = compute_states(np.array([box, head]))
    head_size = head[2] - head[0]
    tops = states[:, 1] - compute_sizes(states[:, 2:])[:, 1] / 2
    person_offsets = [
        (states[:, 0] - head_state[0]) / head_size,
        (tops - head[1]) / head_size,
        2 * (states[:, 2] - head_state[2] - 1),
        states[:, 3] + 0.5,
    ]
    windows = (
        (states - box_state) * (*(3.3 / compute_sizes(box_state[2:])), 3.3, 1.8),
        np.column_stack(person_offsets) / 1.2,
        (states - head_state) * (2.5 / head_size, 2.5 / head_size, 3, 1.5),
    )
    return np.stack(windows, 1).clip(-5, 5)


def describe_subject(box: Values, head: Values) -> Values:
    """Return the log sizes of the head and of the box, and the box's log aspect ratio, each near 0 at a door."""
    box_state, head_state = compute_states(np.array([box, head]))
    return np.array([head_state[2] - 3.7, box_state[2] - head_state[2] - 0.8, box_state[3] + 0.3])


def compute_linear_scores(training: Sequence[ReleasedClip], tests: Sequence[ReleasedClip], class_count: int) -> Values:
    """Return scores by test clip, trial, true entry and guessed entry. The training clips choose the setting."""
    moments = [_sum_moments(clip, class_count) for clip in training]

    def validate_setting(scene_weight: float) -> float:
        scores = [
            _apply_discriminant(moments[:index] + moments[index + 1 :], [clip], scene_weight)
            for index, clip in enumerate(moments)
        ]
        is_better = np.array(scores) > np.diagonal(scores, 0, -2, -1)[..., None]
        return float(np.mean(1 / (1 + is_better.sum(-1))))

    scene_weight = max(_SCENE_WEIGHTS, key=validate_setting) if len(training) > 1 else _SCENE_WEIGHTS[0]
    return _apply_discriminant(moments, [_sum_moments(clip, class_count) for clip in tests], scene_weight)


def compute_network_scores(training: Sequence[ReleasedClip], tests: Sequence[ReleasedClip], class_count: int) -> Values:
    """Return scores as `compute_linear_scores` does. The network classifies segments, whose log probabilities add."""
    torch.set_num_threads(1)
    torch.manual_seed(0)
    offsets = torch.from_numpy(np.concatenate([clip.offsets for clip in training], 2))
    class_indexes = torch.from_numpy(np.concatenate([clip.class_indexes for clip in training], 2))
    contexts = torch.from_numpy(np.concatenate([clip.contexts for clip in training]))
    shape = class_indexes.shape[:3]
    network = _SegmentNetwork(class_count, contexts.shape[1], entry_count=shape[1])
    step_count = int(np.clip(_MAX_EPOCH_COUNT * shape.numel() / _BATCH_SIZE, 20, _MAX_STEP_COUNT))
    optimizer = torch.optim.AdamW(network.parameters(), weight_decay=0.05, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, _LEARNING_RATE, step_count, pct_start=0.1)
    for _ in range(step_count):
        trials, entries, segments = (torch.randint(count, (_BATCH_SIZE,)) for count in shape)
        logits = network(
            offsets[trials, entries, segments], class_indexes[trials, entries, segments], contexts[segments]
        )
        optimizer.zero_grad()
        F.cross_entropy(logits, entries).backward()
        optimizer.step()
        schedule.step()
    network.eval()
    with torch.no_grad():
        return np.array([network(*map(torch.from_numpy, clip)).log_softmax(-1).sum(2) for clip in tests], np.float64)


class _SegmentNetwork(nn.Module):
    """Embeds each cell, and classifies the sum over a segment."""

    def __init__(self, class_count: int, context_size: int, *, entry_count: int) -> None:
        super().__init__()
        self.class_count = class_count
        self.cells = _build_perceptron(WINDOW_COUNT * STATE_SIZE + class_count + context_size, _NETWORK_WIDTH, 2)
        self.segments = _build_perceptron(_NETWORK_WIDTH + context_size, 2 * _NETWORK_WIDTH, 1)
        self.normalization = nn.BatchNorm1d(_NETWORK_WIDTH)
        self.mixture = _build_perceptron(_NETWORK_WIDTH, 2 * _NETWORK_WIDTH, 1)
        self.output = nn.Linear(_NETWORK_WIDTH, entry_count)

    def forward(self, offsets: Tensor, class_indexes: Tensor, contexts: Tensor) -> Tensor:
        shape = class_indexes.shape[:-1]
        contexts = contexts.expand(*shape, -1).flatten(0, -2)
        is_used = class_indexes >= 0
        rows = is_used.flatten(0, -2).nonzero()[:, 0]
        classes = 2 * F.one_hot(class_indexes[is_used].long(), self.class_count)
        embeddings = self.cells(torch.cat([offsets[is_used].flatten(1).float(), classes, contexts[rows]], 1))
        sums = torch.zeros(len(contexts), _NETWORK_WIDTH).index_add(0, rows, embeddings) / 8
        values = self.normalization(sums + self.segments(torch.cat([sums, contexts], 1)))
        return self.output(values + self.mixture(values)).unflatten(0, shape)


def _build_perceptron(input_count: int, width: int, hidden_layer_count: int) -> nn.Sequential:
    layers: list[nn.Module] = []
    for index in range(hidden_layer_count):
        layers += [nn.Linear(width if index else input_count, width), nn.SiLU()]
    return nn.Sequential(*layers, nn.Linear(width, _NETWORK_WIDTH))


def _sum_moments(clip: ReleasedClip, class_count: int) -> _Moments:
    """Sum the offsets' moments up to the second, by class and Gaussian window."""
    rows, columns = np.triu_indices(STATE_SIZE + 1)
    sums = []
    for offsets, class_indexes in zip(clip.offsets, clip.class_indexes, strict=True):
        values = np.concatenate([offsets, np.ones_like(offsets[..., :1])], -1, dtype=np.float32)
        weights = np.exp(-0.5 * (values[..., :STATE_SIZE] ** 2).sum(-1, keepdims=True))
        moments = (weights * values[..., rows] * values[..., columns]).reshape(*class_indexes.shape, -1)
        is_class = class_indexes[..., None, :] == np.arange(class_count)[:, None]
        sums.append((is_class.astype(np.float32) @ moments).reshape(*class_indexes.shape[:2], -1))
    return _Moments(np.mean(sums, 2, np.float64), np.mean(sums, (0, 1), np.float64))


def _apply_discriminant(training: Sequence[_Moments], tests: Sequence[_Moments], scene_weight: float) -> Values:
    trials = np.array([clip.trials for clip in training])
    center = trials.mean((0, 1, 2))
    means = trials.mean((0, 1)) - center
    residuals = (trials - trials.mean((1, 2), keepdims=True) - means).reshape(-1, len(center))
    segments = np.concatenate([clip.segments for clip in training]) - center
    covariance = residuals.T @ residuals / len(residuals)
    covariance += scene_weight * (segments.T @ segments / len(segments) + means.T @ means / len(means))
    covariance += (_RIDGE * covariance.diagonal().mean() + 1e-12) * np.eye(len(center))
    weights = np.linalg.solve(covariance, means.T)
    scores: Values = (np.array([clip.trials for clip in tests]) - center) @ weights - (means.T * weights).sum(0) / 2
    return scores
