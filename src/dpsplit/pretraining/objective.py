"""The training loss on a random batch of the examples."""

import torch
from torch import Tensor

from dpsplit.detector.background import FEATURE_COUNT
from dpsplit.pretraining.arithmetic import Arithmetic
from dpsplit.pretraining.examples import Examples
from dpsplit.pretraining.loss import compute_detection_losses, mirror_targets
from dpsplit.pretraining.network import DetectorNetwork, convert_features
from dpsplit.pretraining.teacher import get_fast_dtype


class Objective:
    def __init__(self, network: DetectorNetwork, examples: Examples, batch_size: int) -> None:
        self.network, self._batch_size = network, batch_size
        self._features, self._targets = (examples[name].flatten(0, 1) for name in ("features", "targets"))

    def compute_loss(self) -> Tensor:
        indexes = torch.randint(len(self._features), (self._batch_size,))
        codes, targets = self._features.index_select(0, indexes), self._targets[indexes].float()
        half = self._batch_size // 2
        codes[:half] = codes[:half].unflatten(3, (4 * FEATURE_COUNT, 4)).flip(2, 4).flatten(3)
        targets[:half] = mirror_targets(targets[:half])
        predictions = self.network(Arithmetic(), convert_features(codes, get_fast_dtype()))
        return compute_detection_losses(predictions.float().contiguous().flatten(2), targets).mean()
