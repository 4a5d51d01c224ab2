"""The trained attack: one network identifies the face or reads a plate's character, and reconstructs its pixels."""

import copy
import math
from typing import NamedTuple

import numpy as np
import torch
import torch.nn.functional as F
from numpy.typing import NDArray
from torch import Tensor, nn

from dpsplit.detector.frames import Pixels
from dpsplit.tools.audit.examples import Access, Examples

_WIDTH = 256
_BLOCK_COUNT = 3
_BATCH_SIZE = 128
_EPOCH_COUNT = 20
_MIN_SCHEDULE_STEP_COUNT = 20  # OneCycleLR divides by zero if its warm-up, a tenth of the steps, is one step
_LEARNING_RATE = 3e-3
_RECONSTRUCTION_WEIGHT = 4.0
_PIXEL_MEAN, _PIXEL_DEVIATION = 110.0, 50.0


class Guesses(NamedTuple):
    """For each trial: the gallery entry, and the reconstructed patch."""

    classes: NDArray[np.int64]
    patches: Pixels


class AttackNetwork(nn.Module):
    """Gated blocks, since the side information mostly decides how the observed values are to be combined."""

    def __init__(self, input_count: int, side_count: int, output_count: int) -> None:
        super().__init__()
        self.input = nn.Linear(input_count + side_count, _WIDTH)
        self.side = nn.Sequential(nn.Linear(side_count, _WIDTH // 2), nn.GELU(), nn.Linear(_WIDTH // 2, _WIDTH // 2))
        self.expansions = nn.ModuleList(nn.Linear(_WIDTH + _WIDTH // 2, 2 * _WIDTH) for _ in range(_BLOCK_COUNT))
        self.contractions = nn.ModuleList(nn.Linear(_WIDTH, _WIDTH) for _ in range(_BLOCK_COUNT))
        self.output = nn.Linear(_WIDTH, output_count)

    def forward(self, inputs: Tensor, side_information: Tensor) -> Tensor:
        hidden, side = self.input(torch.cat([inputs, side_information], 1)), self.side(side_information)
        for expansion, contraction in zip(self.expansions, self.contractions, strict=True):
            gates, values = expansion(torch.cat([F.layer_norm(hidden, (_WIDTH,)), side], 1)).chunk(2, 1)
            hidden = hidden + contraction(F.silu(gates) * values)
        return self.output(F.layer_norm(hidden, (_WIDTH,)))


def run_attack(training: Examples, trials: Examples, access: Access, *, class_count: int) -> Guesses:
    """Train on `training`, and guess the `trials`, whose classes and patches are not read.

    The attack on `no_access` is trained on `released`.
    """
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.manual_seed(0)
    training = training | {"no_access": training["released"]}
    names = (access, "side_information")
    means = {name: torch.from_numpy(training[name].mean(0)) for name in names}
    deviations = {name: torch.from_numpy(training[name].std(0)).clamp(min=1e-3) for name in names}
    patch_shape = training["patch"].shape[1:]
    output_sizes = [class_count, math.prod(patch_shape)]
    network = AttackNetwork(len(means[access]), len(means["side_information"]), sum(output_sizes))

    def predict_rows(examples: Examples, rows: NDArray[np.int64]) -> tuple[Tensor, Tensor]:
        inputs = ((torch.from_numpy(examples[name][rows]) - means[name]) / deviations[name] for name in names)
        logits, patches = network(*inputs).split(output_sizes, 1)
        return logits, patches.reshape(-1, *patch_shape)

    def compute_loss(rows: NDArray[np.int64]) -> Tensor:
        logits, patches = predict_rows(training, rows)
        target_patches = (torch.from_numpy(training["patch"][rows]) - _PIXEL_MEAN) / _PIXEL_DEVIATION
        loss = F.cross_entropy(logits, torch.from_numpy(training["classes"][rows]))
        return loss + _RECONSTRUCTION_WEIGHT * F.mse_loss(patches, target_patches)

    # The releases hold so little that a network soon memorises its examples, so the best epoch on others is kept.
    example_count, generator = len(training["classes"]), np.random.default_rng(0)
    validation_rows, training_rows = np.split(np.arange(example_count), [math.ceil(example_count / 10)])
    batch_count = math.ceil(len(training_rows) / _BATCH_SIZE)
    optimizer = torch.optim.AdamW(network.parameters(), _LEARNING_RATE, weight_decay=0.1, fused=True)
    step_count = max(_EPOCH_COUNT * batch_count, _MIN_SCHEDULE_STEP_COUNT)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, _LEARNING_RATE, step_count, pct_start=0.1)
    best_loss, best_weights = math.inf, network.state_dict()
    for _ in range(_EPOCH_COUNT):
        for rows in np.array_split(generator.permutation(training_rows), batch_count):
            optimizer.zero_grad()
            compute_loss(rows).backward()
            optimizer.step()
            schedule.step()
        if (loss := compute_loss(validation_rows).item()) < best_loss:
            best_loss, best_weights = loss, copy.deepcopy(network.state_dict())

    network.load_state_dict(best_weights)
    with torch.no_grad():
        logits, patches = predict_rows(trials, np.arange(len(trials[access])))
    pixels = (patches * _PIXEL_DEVIATION + _PIXEL_MEAN).round().clamp(0, 255).to(torch.uint8)
    return Guesses(logits.argmax(1).numpy(), pixels.numpy())
