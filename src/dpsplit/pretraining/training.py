"""Trains initial models on public data. Nothing here has a privacy guarantee for that data."""

import contextlib
import functools
import os
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
import torch

from dpsplit.data.frames import Clip
from dpsplit.data.sprites import CLASS_NAMES
from dpsplit.detector.model import CAMERA_TYPES, CameraType, Model, build_model
from dpsplit.pretraining.clip_pool import CLIP_SIZE_BYTES, ClipPool
from dpsplit.pretraining.model_files import collect_weights, load_weights
from dpsplit.pretraining.network import Architecture, CameraNetwork
from dpsplit.pretraining.trainer import Recipe, Trainer
from dpsplit.pretraining.training_clips import render_training_clip, sample_dataset_clip
from dpsplit.privacy.certificate import FACE_REGION, Region
from dpsplit.protocol.errors import DpsplitError
from dpsplit.protocol.files import write_file_atomically

if TYPE_CHECKING:
    from dpsplit.data.datasets import Dataset

NOISE_FREE_COST = 10**12
_CHECKPOINT_INTERVAL_S = 60
_REPORT_INTERVAL_STEP_COUNT = 10
_GPU_CAMERA_COUNT = 48
_GPU_MEMORY_FRACTION, _CPU_POOL_SIZE_BYTES = 0.6, 2**31


@dataclass(frozen=True)
class Job:
    """One model to train, for releases that cost at most `max_cost`. It continues from `first_progress`, 0 to 1."""

    output_path: Path
    max_cost: int
    is_local_only: bool = False
    initial_model: Model | None = None
    first_progress: float = 0.0
    architecture: Architecture = field(default_factory=Architecture)
    recipe: Recipe | None = None


@dataclass(frozen=True)
class TrainingSettings:
    """Training ends after `step_count` steps. With `max_duration_s`, the schedule is shortened to end by then."""

    step_count: int
    max_duration_s: float = float("inf")
    seed: int = 0
    region: Region = FACE_REGION
    dataset: "Dataset | None" = None

    @property
    def class_names(self) -> tuple[str, ...]:
        return self.dataset.class_names if self.dataset else CLASS_NAMES


def get_checkpoint_path(output_path: Path) -> Path:
    return output_path.with_name(f"{output_path.name}.checkpoint")


def train_models(
    jobs: Sequence[Job],
    settings: TrainingSettings,
    report_progress: Callable[[float, list[float]], None] = lambda *_: None,
) -> None:
    """Train all `jobs` side by side on the same clips, and write each one's model. On a CPU, the seed fixes the result.

    `report_progress` receives the progress and each network's recent loss.
    """
    first_progress = progress = min(job.first_progress for job in jobs)
    sources = _build_clip_sources(settings)
    with contextlib.ExitStack() as stack:
        worker_count = max(1, ((os.cpu_count() or 1) - 2) // len(sources))
        pools = {
            camera_type: stack.enter_context(
                ClipPool(source, f"{settings.seed} {camera_type} {progress}", min(worker_count, 8))
            )
            for camera_type, source in sources.items()
        }
        has_gpu = torch.cuda.is_available()
        _fill_pools(list(pools.values()), settings, has_gpu=has_gpu)
        trainers = [_create_trainers(job, settings, pools) for job in jobs]
        all_trainers = [trainer for job_trainers in trainers for trainer in job_trainers.values()]
        step_index, start_time, checkpoint_time = 0, time.monotonic(), time.monotonic()
        while progress < 1 - 1e-9:
            for trainer in all_trainers:
                trainer.run_step(progress)
            step_index += 1
            for pool in pools.values():
                pool.add_clips(pool.count_ready_clips() if has_gpu else 1)
            elapsed_fraction = (time.monotonic() - start_time) / settings.max_duration_s
            progress = first_progress + max(step_index / settings.step_count, elapsed_fraction * (1 - first_progress))
            if step_index % _REPORT_INTERVAL_STEP_COUNT == 0:
                report_progress(min(progress, 1), [trainer.mean_loss.item() for trainer in all_trainers])
            if time.monotonic() - checkpoint_time > _CHECKPOINT_INTERVAL_S and progress < 1:
                for job, job_trainers in zip(jobs, trainers, strict=True):
                    _save_model(get_checkpoint_path(job.output_path), job, job_trainers, settings, progress=progress)
                checkpoint_time = time.monotonic()
    for job, job_trainers in zip(jobs, trainers, strict=True):
        _save_model(job.output_path, job, job_trainers, settings, step_count=step_index)
        get_checkpoint_path(job.output_path).unlink(missing_ok=True)


def _build_clip_sources(settings: TrainingSettings) -> dict[CameraType, Callable[[random.Random], Clip]]:
    if settings.dataset is None:
        return {name: functools.partial(render_training_clip, is_fixed=name == "fixed") for name in CAMERA_TYPES}
    all_sequences = settings.dataset.sequences
    fixed_sequences = [sequence for sequence in all_sequences if sequence.reference_path]
    return {
        name: functools.partial(sample_dataset_clip, sequences=sequences, is_fixed=name == "fixed")
        for name, sequences in zip(CAMERA_TYPES, (fixed_sequences, all_sequences), strict=True)
        if sequences
    }


def _fill_pools(pools: list[ClipPool], settings: TrainingSettings, *, has_gpu: bool) -> None:
    size_bytes = _GPU_MEMORY_FRACTION * torch.cuda.mem_get_info()[0] if has_gpu else _CPU_POOL_SIZE_BYTES
    capacity = int(size_bytes / len(pools) / CLIP_SIZE_BYTES)
    first_clip_count = min(capacity, settings.step_count, 256 if has_gpu else 32)
    for pool in pools:
        pool.allocate_storage(capacity, torch.device("cuda" if has_gpu else "cpu"))
    for _ in range(first_clip_count):
        for pool in pools:
            pool.add_clips(1)


def _create_trainers(
    job: Job, settings: TrainingSettings, pools: dict[CameraType, ClipPool]
) -> dict[CameraType, Trainer]:
    torch.manual_seed(settings.seed)
    recipe = job.recipe or (Recipe(camera_count=_GPU_CAMERA_COUNT) if torch.cuda.is_available() else Recipe())
    trainers = {}
    for camera_type, pool in pools.items():
        network = CameraNetwork(
            job.architecture,
            class_count=len(settings.class_names),
            is_fixed=camera_type == "fixed",
            max_cost=job.max_cost,
            region=settings.region,
        )
        if job.initial_model:
            load_weights(
                network, job.initial_model, has_same_classes=job.initial_model.class_names == settings.class_names
            )
        trainers[camera_type] = Trainer(
            network, pool, replace(recipe, is_local_only=job.is_local_only), seed=settings.seed
        )
    return trainers


def _save_model(
    path: Path, job: Job, trainers: dict[CameraType, Trainer], settings: TrainingSettings, **metadata: float
) -> None:
    if torch.cuda.is_available():
        torch.cuda.synchronize()
    weights = dict(collect_weights({camera_type: trainer.network for camera_type, trainer in trainers.items()}))
    if not all(np.isfinite(value).all() for value in weights.values()):
        raise DpsplitError(f"training of {job.output_path} diverged: its weights are not finite")
    if "fixed" not in trainers:
        # The data has no reference image, so fixed cameras get the moving cameras' network and ignore theirs.
        weights |= {name.replace("moving", "fixed", 1): value for name, value in weights.items()}
        weights["fixed.encoder.difference_layer.weight"] = np.zeros_like(weights["fixed.encoder.frame_layer.weight"])
    if job.is_local_only:
        # The head is untrained. Zeros compress, and the biases keep its scores low.
        weights |= {
            name: np.zeros_like(value) for name, value in weights.items() if ".head." in name and value.ndim > 1
        }
    fields = {"max_cost": job.max_cost, "face_size": settings.region.width, "seed": settings.seed, **metadata}
    write_file_atomically(path, build_model(weights, settings.class_names, fields).content)
