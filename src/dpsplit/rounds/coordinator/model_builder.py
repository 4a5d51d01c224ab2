"""From a round's unmasked sum to the weights of the next version. Its methods block, and run in a thread."""

import functools
import math
import threading
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.deployment import Configuration
from dpsplit.detector.datasets.dataset import load_dataset
from dpsplit.detector.frames import INPUT_SHAPE
from dpsplit.detector.gradients import GradientFunction
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model, parse_model
from dpsplit.detector.network import Network
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS, UpdateMechanism
from dpsplit.rounds.coordinator.optimizer import compute_rate, propose_step
from dpsplit.rounds.coordinator.validation import PublicData, choose_step_fraction

VALIDATION_CLIP_COUNT = 8
ANCHOR_CLIP_COUNT, ANCHOR_CLIPS_PER_ROUND = 32, 4
_MAX_CACHED_LOSS_COUNT = 8
_MAX_COEFFICIENT = float(np.finfo(np.float16).max)  # a model stores no infinite weight


class TrainedModel(NamedTuple):
    model: Model
    step_fraction: float


class ModelBuilder:
    def __init__(self, configuration: Configuration) -> None:
        self._settings, self._graph_directory = configuration.rounds, configuration.model.graph_directory
        dataset_path = None if configuration.rounds_disabled_reason else self._settings.validation_data
        self._dataset = load_dataset(dataset_path) if dataset_path else None
        self._load_public_data = functools.lru_cache(maxsize=1)(self._create_public_data)
        self._compute_cached_loss = functools.lru_cache(_MAX_CACHED_LOSS_COUNT)(self.compute_loss)
        self._compute_cached_gradient = functools.lru_cache(2 * ANCHOR_CLIP_COUNT)(self._compute_anchor_gradient)
        self._anchor_lock = threading.Lock()

    def load_usable_model(self, content: bytes) -> Model:
        """Return the model, or raise InvalidInputError unless a camera can run it."""
        model = parse_model(content)
        graphs = load_graphs(self._graph_directory)
        graphs.check_model(model)
        network = Network(graphs, model)
        for name in model.network_names:
            network.preferred_name = name
            network.compute_candidates(np.zeros(INPUT_SHAPE, np.uint8), 0)
        return model

    def prepare_round(self, parent: Model) -> None:
        """Cache both validation losses, or raise InvalidInputError if a round could not train `parent`."""
        if not parent.get_trainable_vector().size:
            raise InvalidInputError("the latest model has no weight that rounds train")
        for model in (parent, parent.build_base_model()):
            if not np.isfinite(loss := self._compute_cached_loss(model)).all():
                raise InvalidInputError(f"the validation loss of model {model.digest.hex()} is {loss}")

    def compute_loss(self, model: Model) -> NDArray[np.float64]:
        """Return each network's mean loss on the validation clips. Their number is fixed, to bound a round's close."""
        public_data = self._load_public_data(model.build_base_model())
        examples = [example for index in range(VALIDATION_CLIP_COUNT) for example in public_data.load_examples(index)]
        return GradientFunction(load_graphs(self._graph_directory), model).compute_gradient(examples)[0]

    def compute_anchor_gradients(self, parent: Model, round_index: int) -> list[list[NDArray[np.float32]]]:
        """Return the parent's and its base model's gradients. They are cached, so a call ahead shortens the close."""
        start = round_index * ANCHOR_CLIPS_PER_ROUND
        indexes = [index % ANCHOR_CLIP_COUNT for index in range(start, start + ANCHOR_CLIPS_PER_ROUND)]
        with self._anchor_lock:
            models = (parent, parent.build_base_model())
            return [[self._compute_cached_gradient(model, index) for index in indexes] for model in models]

    def apply_sum(
        self,
        steps: NDArray[np.int64],
        *,
        contributor_count: int,
        mechanism: UpdateMechanism,
        parent: Model,
        round_index: int,
    ) -> TrainedModel:
        """Return the next version. `round_index` counts the deployment's earlier rounds."""
        parent_update, base_update = (
            np.mean([mechanism.clip_update(gradient) for gradient in gradients], 0) / mechanism.clip_steps
            for gradients in self.compute_anchor_gradients(parent, round_index)
        )
        steps_per_unit, coefficients = contributor_count * mechanism.clip_steps, parent.get_trainable_vector()
        rate = compute_rate(
            noise_sigma=math.sqrt(2) * FULL_SIGMA_STEPS / steps_per_unit,
            noise_multiplier=mechanism.noise_multiplier,
            round_index=round_index,
            planned_round_count=self._settings.planned_round_count,
        )
        step = propose_step(
            coefficients,
            steps / steps_per_unit,
            parent_update - base_update,
            step_size=self._settings.step_size,
            rate=rate,
        )

        def build_candidate(fraction: float) -> Model:
            vector = np.clip(coefficients + fraction * step, -_MAX_COEFFICIENT, _MAX_COEFFICIENT)
            return parent.replace_trainable_vector(vector)

        step_fraction = choose_step_fraction(
            lambda fraction: self._compute_cached_loss(build_candidate(fraction)),
            parent_loss=self._compute_cached_loss(parent),
            base_loss=self._compute_cached_loss(parent.build_base_model()),
        )
        return TrainedModel(build_candidate(step_fraction), step_fraction)

    def _create_public_data(self, base: Model) -> PublicData:
        return PublicData(Network(load_graphs(self._graph_directory), base), self._dataset)

    def _compute_anchor_gradient(self, model: Model, clip_index: int) -> NDArray[np.float32]:
        examples = self._load_public_data(model.build_base_model()).load_examples(VALIDATION_CLIP_COUNT + clip_index)
        return GradientFunction(load_graphs(self._graph_directory), model).compute_gradient(examples)[1]
