"""Trains the networks. Nothing here has a privacy guarantee for the training data."""

import copy
import functools
import itertools
import json
import logging
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import cv2
import numpy as np
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import Tensor

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import write_file_atomically
from dpsplit.detector.basis import attach_basis
from dpsplit.detector.datasets.dataset import Dataset
from dpsplit.detector.datasets.labelled_images import read_image_size
from dpsplit.detector.gradients import FrameLabels, FramePair, TrainingSample
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model, build_model, load_packaged_model, parse_header
from dpsplit.detector.spec import (
    NETWORK_PREFIXES,
    ModelSpec,
    NetworkName,
    check_class_names,
    find_default_priority_class,
)
from dpsplit.privacy.cell_grid import MAX_LOG_ASPECT
from dpsplit.tools.pretraining import backbone
from dpsplit.tools.pretraining.clips import ClipSource, TrainingClip
from dpsplit.tools.pretraining.examples import Example, generate_examples
from dpsplit.tools.pretraining.export import extract_weights, load_network
from dpsplit.tools.pretraining.network import NETWORK_TYPES, DetectorNetwork, LargeNetwork, count_class_slots
from dpsplit.tools.pretraining.optimization import Progress, Schedule, minimize_losses
from dpsplit.tools.pretraining.replay_buffer import start_replay_buffer
from dpsplit.tools.pretraining.replicas import Replica, run_replicas
from dpsplit.tools.pretraining.teacher import get_fast_dtype

BASIS_SAMPLE_COUNT = 120
_BATCH_SIZE, _BUFFER_CAPACITY = 4, 256  # examples per replica, of 1 MB each
_STEM_IMAGE_COUNT = 200
_FRACTION_NAME, _CLASS_NAMES_KEY = "elapsed_fraction", "class_names"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class TrainingSettings:
    """Without `initial_model`, the weights start from the ImageNet backbone. `spec` has the classes of `source`."""

    duration_s: float
    source: ClipSource
    spec: ModelSpec
    graphs: Graphs
    initial_model: Model | None
    checkpoint_path: Path
    seed: int = 0
    process_count: int = 8
    initial_class_names: tuple[str, ...] = ()  # the initial model's name for each class; by default the same name

    @property
    def schedule(self) -> Schedule:
        if self.initial_model is None:
            return Schedule(self.duration_s, (1.6e-3, 0), (2, 7), frozen_fraction=0.15)
        return Schedule(self.duration_s, (2e-4, 0), (7, 7))

    def generate_examples(self, *indexes: int) -> Iterator[Example]:
        return generate_examples(self.source, np.random.default_rng([self.seed, *indexes]), self.spec.class_names)


def build_spec(dataset: Dataset | None, initial_model: Model | None) -> ModelSpec:
    """Return the classes of `dataset` or the packaged ones, with the settings of the initial model's head."""
    spec = load_packaged_model().spec
    spec = replace(spec, trainable_layers=(), head=initial_model.spec.head if initial_model else spec.head)
    if dataset is None or dataset.class_names == spec.class_names:
        return spec
    try:
        check_class_names(names := dataset.class_names)
        priority_class = find_default_priority_class(names)
        return replace(
            spec, class_names=names, priority_class=priority_class, log_aspects=_measure_log_aspects(dataset)
        )
    except ValueError as error:
        raise InvalidInputError(f"{dataset.path}: {error}") from error


def _measure_log_aspects(dataset: Dataset) -> tuple[float, ...]:
    """Return each class's median ln(width / height), and 0 for a class without labels."""
    log_aspects: list[list[float]] = [[] for _ in dataset.class_names]
    for sequence in dataset.sequences:
        width, height = read_image_size(sequence.images[0].path)
        for image in sequence.images:
            for class_index, x0, y0, x1, y1 in image.labels.tolist():
                log_aspects[int(class_index)].append(math.log((x1 - x0) * width / ((y1 - y0) * height)))
    medians = np.clip([np.median(values or [0]) for values in log_aspects], -MAX_LOG_ASPECT, MAX_LOG_ASPECT)
    return tuple(medians.round(2).tolist())


def train_network(
    settings: TrainingSettings, on_progress: Callable[[Progress], None], *, resume: bool = False
) -> Model:
    """Return a model that rounds can train. `on_progress` may be called in a forked process."""
    torch.set_num_threads(1)  # Neither library's threads survive a fork.
    cv2.setNumThreads(1)
    torch.manual_seed(settings.seed)
    networks = [_create_network(settings, name) for name in NETWORK_TYPES]
    start_fraction = _load_checkpoint(networks, settings.checkpoint_path, settings.spec.class_names) if resume else 0
    for network in networks:
        if isinstance(network, LargeNetwork) and settings.initial_model is None and not resume:
            examples = itertools.islice(settings.generate_examples(), _STEM_IMAGE_COUNT)
            backbone.initialize_network(network, torch.tensor(np.array([example["image"] for example in examples])))
        network.share_memory()
    train_replica = functools.partial(_train_replica, networks, settings, start_fraction, on_progress)
    run_replicas(train_replica, settings.process_count)
    return finish_model(networks, settings.spec, settings.graphs, settings.source)


def _create_network(settings: TrainingSettings, network_name: NetworkName) -> DetectorNetwork:
    """A network that the initial model lacks starts from the packaged one."""
    if (model := settings.initial_model) is None:
        network = NETWORK_TYPES[network_name](count_class_slots(len(settings.spec.class_names)))
        network.add_normalization()
        return network
    if network_name not in model.network_names:
        model = load_packaged_model()
    return load_network(model, network_name, settings.initial_class_names or settings.spec.class_names)


def finish_model(networks: Sequence[DetectorNetwork], spec: ModelSpec, graphs: Graphs, source: ClipSource) -> Model:
    """Return the model of `networks`, with the basis in which rounds train, estimated on clips of `source`."""
    for network in networks:
        network.disable_unused_classes(len(spec.class_names))
    generator = np.random.default_rng(0)
    samples = [_select_sample(source(generator)) for _ in range(BASIS_SAMPLE_COUNT)]
    return attach_basis(graphs, build_model(extract_weights(networks), spec, {}), samples)


def _select_sample(clip: TrainingClip) -> TrainingSample:
    """A device's background is the median of a sample's first frames, so a collage gives its own as two of three."""
    pairs = clip.pairs[::4] if len(clip.pairs) > 1 else [*[(clip.history[0], clip.pairs[0][1])] * 2, *clip.pairs]
    return TrainingSample(
        [FramePair(previous_pixels, frame.pixels) for previous_pixels, frame in pairs],
        [FrameLabels(frame.labels, frame.ignore_regions) for _, frame in pairs],
    )


def _get_tensors(networks: Sequence[DetectorNetwork]) -> dict[str, Tensor]:
    """Return the networks' own tensors, not copies."""
    return {
        name: tensor
        for network in networks
        for name, tensor in network.state_dict(prefix=NETWORK_PREFIXES[network.name]).items()
    }


def _set_tensors(networks: Sequence[DetectorNetwork], tensors: dict[str, Tensor]) -> None:
    for network in networks:
        network.load_state_dict({name: tensors[NETWORK_PREFIXES[network.name] + name] for name in network.state_dict()})


def _load_checkpoint(networks: Sequence[DetectorNetwork], path: Path, class_names: tuple[str, ...]) -> float:
    """Return the fraction of the schedule that had elapsed. A checkpoint of release 0.3 lacks the small network."""
    try:
        tensors = safetensors.torch.load_file(path)
        if (names := parse_header(path.read_bytes())[1].get(_CLASS_NAMES_KEY)) is None:
            _logger.warning("%s is of release 0.3, so the order of its classes cannot be checked", path)
        elif names != json.dumps(class_names):
            raise InvalidInputError(
                f"{path}: its classes are {names}, and the data's are {json.dumps(class_names)}; "
                "restore their names and order, or train without --resume"
            )
        fraction = float(tensors.pop(_FRACTION_NAME))
        tensors = _get_tensors(networks[1:]) | tensors
        if unknown_names := tensors.keys() - _get_tensors(networks).keys():
            raise KeyError(min(unknown_names))
        _set_tensors(networks, tensors)
    except (OSError, KeyError, RuntimeError, safetensors.SafetensorError) as error:
        raise InvalidInputError(f"{path}: is no checkpoint of a training with these options: {error!r:.200}") from error
    return fraction


def _train_replica(
    shared_networks: Sequence[DetectorNetwork],
    settings: TrainingSettings,
    start_fraction: float,
    on_progress: Callable[[Progress], None],
    replica: Replica,
) -> None:
    def report_progress(progress: Progress) -> None:
        if replica.index % replica.host_replica_count == 0:
            tensors = {name: tensor.contiguous() for name, tensor in _get_tensors(networks).items()}
            tensors[_FRACTION_NAME] = torch.tensor(progress.fraction)
            metadata = {_CLASS_NAMES_KEY: json.dumps(settings.spec.class_names)}
            write_file_atomically(settings.checkpoint_path, safetensors.torch.save(tensors, metadata))
        if replica.index == 0:
            on_progress(progress)

    torch.manual_seed(int(np.random.default_rng([settings.seed, replica.index]).integers(2**62)))
    torch.set_flush_denormal(True)
    networks = [
        copy.deepcopy(network).to(memory_format=torch.channels_last)  # type: ignore[call-overload]
        for network in shared_networks
    ]
    # A resumed training draws other examples than its first part did.
    examples = settings.generate_examples(replica.index, round(1e6 * start_fraction))
    with start_replay_buffer(examples, _BUFFER_CAPACITY) as sample_batch, replica.join_group():
        minimize_losses(
            networks,
            functools.partial(sample_batch, _BATCH_SIZE),
            settings.schedule,
            dtype=get_fast_dtype(),
            replica=replica,
            on_progress=report_progress,
            start_fraction=start_fraction,
        )
    if replica.index == 0:
        _set_tensors(shared_networks, _get_tensors(networks))
