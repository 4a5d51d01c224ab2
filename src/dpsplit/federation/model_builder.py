"""From a round's unmasked sum to the weights of the next version. Its methods block, and run in a thread."""

import functools
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from dpsplit.data.frames import Clip
from dpsplit.detector.device_network import DeviceNetwork
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model, parse_model
from dpsplit.federation.optimizer import propose_step
from dpsplit.federation.validation import choose_step_fraction, compute_validation_loss, load_validation_clips
from dpsplit.privacy.certificate import FACE_REGION
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS, UpdateMechanism
from dpsplit.protocol.configuration import Configuration
from dpsplit.protocol.errors import InvalidInputError

_MAX_CACHED_LOSS_COUNT = 64


@dataclass(frozen=True)
class TrainedModel:
    model: Model
    step_fraction: float
    optimizer_state: bytes


class ModelBuilder:
    def __init__(self, configuration: Configuration) -> None:
        self._settings = configuration.rounds
        self._graphs = load_graphs(configuration.model.graph_directory)
        self._cost = configuration.privacy.build_profile().cap
        self._losses: dict[bytes, float] = {}
        self._load_clips = functools.lru_cache(maxsize=1)(functools.partial(load_validation_clips, self._settings))

    def load_usable_model(self, content: bytes) -> Model:
        """Return the model, or raise InvalidInputError if a device would reject it or a round could not use it."""
        model = parse_model(content)
        self._graphs.check_model(model)
        try:
            DeviceNetwork(self._graphs, model, None).build_mechanism(FACE_REGION, None)
        except ValueError as error:
            raise InvalidInputError(f"the model has no sensitivity certificate: {error}") from error
        if self._settings.enabled:
            self.compute_loss(model)
        return model

    def get_validation_clips(self, model: Model) -> list[Clip]:
        return self._load_clips(tuple(model.class_names))

    def compute_loss(self, model: Model) -> float:
        loss = self._losses.pop(model.digest, None)
        if loss is None:
            loss = compute_validation_loss(self._graphs, model, self.get_validation_clips(model), self._cost)
        self._losses = dict([*self._losses.items(), (model.digest, loss)][-_MAX_CACHED_LOSS_COUNT:])
        return loss

    def apply_sum(
        self,
        steps: NDArray[np.int64],
        *,
        contributor_count: int,
        mechanism: UpdateMechanism,
        parent: Model,
        base: Model,
        optimizer_state: bytes,
    ) -> TrainedModel:
        """Equal arguments give equal bytes. If the whole step is rejected, so is the optimiser's state."""
        steps_per_unit = contributor_count * mechanism.clip_steps
        proposal = propose_step(
            steps / steps_per_unit,
            noise_sigma=math.sqrt(2) * FULL_SIGMA_STEPS / steps_per_unit,
            step_size=self._settings.step_size,
            state=optimizer_state,
        )

        def build_candidate(fraction: float) -> Model:
            return parent.replace_trainable_vector(parent.get_trainable_vector() + fraction * proposal.step)

        step_fraction = choose_step_fraction(
            lambda fraction: self.compute_loss(build_candidate(fraction)),
            parent_loss=self.compute_loss(parent),
            base_loss=self.compute_loss(base),
        )
        if not step_fraction:
            return TrainedModel(parent, 0.0, b"")
        return TrainedModel(build_candidate(step_fraction), step_fraction, proposal.state)
