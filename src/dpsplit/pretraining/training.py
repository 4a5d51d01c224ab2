"""Trains the network. Nothing here has a privacy guarantee for the training data."""

import copy
import functools
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import torch

from dpsplit.common.parallel import count_cores
from dpsplit.detector.basis import attach_basis
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model
from dpsplit.detector.training_sample import FrameLabels, FramePair, TrainingSample
from dpsplit.pretraining.clips import ClipSource, TrainingClip, sample_procedural_clip
from dpsplit.pretraining.examples import Examples, render_examples
from dpsplit.pretraining.export import build_base_model, load_network
from dpsplit.pretraining.network import DetectorNetwork
from dpsplit.pretraining.objective import Objective
from dpsplit.pretraining.optimization import minimize_objective
from dpsplit.pretraining.replicas import Replica, run_replicas
from dpsplit.scenes.clips import FIRST_UNSEEN_SEED

_BATCH_SIZE = 24  # per step and replica
_BASIS_CLIP_COUNT = 100
_SEED_STRIDE = 2**16
# One core renders a clip in about 1 s, so this takes about a fifth of the time. A clip's examples take 2 MB.
_CLIPS_PER_CORE_SECOND, _MAX_CLIP_COUNT = 0.2, 5000


@dataclass(frozen=True, kw_only=True)
class TrainingSettings:
    """Rendering adds about a fifth to `duration_s`. Without `initial_model`, the weights start at random."""

    duration_s: float
    source: ClipSource = sample_procedural_clip
    initial_model: Model | None = None
    seed: int = 0
    process_count: int = 8


class TrainingProgress(NamedTuple):
    stage: str  # "clips" or "network"
    step_count: int
    fraction: float
    loss: float | None = None


def train_network(settings: TrainingSettings, on_progress: Callable[[TrainingProgress], None]) -> Model:
    """Return a model that rounds can train. `on_progress` may be called in a forked process."""
    torch.set_num_threads(1)
    torch.manual_seed(settings.seed)
    network = load_network(settings.initial_model) if settings.initial_model else DetectorNetwork()
    core_seconds = settings.duration_s * min(settings.process_count, count_cores())
    first_seed = settings.seed * _SEED_STRIDE % FIRST_UNSEEN_SEED
    seeds = range(first_seed, first_seed + min(2 + round(_CLIPS_PER_CORE_SECOND * core_seconds), _MAX_CLIP_COUNT))
    examples = render_examples(
        settings.source,
        seeds,
        lambda count, total_count: on_progress(TrainingProgress("clips", count, count / total_count)),
    )
    network.share_memory()
    run_replicas(functools.partial(_train_replica, network, examples, settings, on_progress), settings.process_count)
    samples = (select_sample(settings.source(seed)) for seed in seeds[:_BASIS_CLIP_COUNT])
    return attach_basis(load_graphs(), build_base_model(network, {}), samples)


def select_sample(clip: TrainingClip) -> TrainingSample:
    """Return four pairs of consecutive frames, spread over `clip`."""
    step = len(clip.frames) // 4
    pairs = list(zip(clip.frames[::step], clip.frames[1::step], strict=True))
    return TrainingSample(
        [FramePair(previous.pixels, frame.pixels) for previous, frame in pairs],
        [FrameLabels(frame.labels, frame.ignore_regions) for _, frame in pairs],
    )


def _train_replica(
    shared_network: DetectorNetwork,
    examples: Examples,
    settings: TrainingSettings,
    on_progress: Callable[[TrainingProgress], None],
    replica: Replica,
) -> None:
    def report_progress(step_count: int, fraction: float, loss: float) -> None:
        if replica.index == 0:
            on_progress(TrainingProgress("network", step_count, fraction, loss))

    torch.manual_seed(settings.seed * _SEED_STRIDE + replica.index)
    torch.set_flush_denormal(True)
    network = copy.deepcopy(shared_network).to(memory_format=torch.channels_last)  # type: ignore[call-overload]
    replica.join_groups()
    try:
        minimize_objective(Objective(network, examples, _BATCH_SIZE), replica, settings.duration_s, report_progress)
    finally:
        replica.leave_groups()
    if replica.index == 0:
        shared_network.load_state_dict(network.state_dict())
