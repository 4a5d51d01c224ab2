"""The optimisation loop, which each replica runs on its own core."""

import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

import torch
from torch import Tensor, nn

from dpsplit.detector.spec import NetworkName
from dpsplit.tools.pretraining.network import DetectorNetwork
from dpsplit.tools.pretraining.objective import compute_losses
from dpsplit.tools.pretraining.replay_buffer import Batch
from dpsplit.tools.pretraining.replicas import Replica

_WEIGHT_DECAY, _MAX_GRADIENT_NORM = 0.05, 200.0
_WARM_UP_STEP_COUNT = 40
_REPORT_INTERVAL_S = 4.0


class Schedule(NamedTuple):
    """The learning rate and the identity loss's weight each move linearly from their first value to their second.

    From `frozen_fraction` of the duration on, batch normalisation keeps its statistics, as it does on a device.
    """

    duration_s: float
    learning_rates: tuple[float, float]
    identity_weights: tuple[float, float]
    frozen_fraction: float = 0.0


class Progress(NamedTuple):
    fraction: float
    losses: dict[NetworkName, list[float]]  # the detection loss and the identity loss


class _Optimizer:
    """Muon for the dense hidden convolutions, and AdamW for the rest. The network must have its channels last."""

    def __init__(self, network: DetectorNetwork) -> None:
        self._weights = [layer.weight for layer in network.list_convolutions() if layer.groups == 1]
        self._matrices = [_view_matrix(weight.detach()) for weight in self._weights]
        weight_ids = set(map(id, self._weights))
        others = [value for value in network.parameters() if value.requires_grad and id(value) not in weight_ids]
        self._optimizers = (
            torch.optim.Muon(self._matrices, weight_decay=_WEIGHT_DECAY, momentum=0.9, adjust_lr_fn="match_rms_adamw"),
            torch.optim.AdamW(others, betas=(0.9, 0.99), weight_decay=0, fused=True),
        )

    def apply_gradients(self, learning_rate: float) -> None:
        for matrix, weight in zip(self._matrices, self._weights, strict=True):
            assert weight.grad is not None
            matrix.grad = _view_matrix(weight.grad)
        for optimizer in self._optimizers:
            optimizer.param_groups[0]["lr"] = learning_rate
            optimizer.step()


def _view_matrix(weight: Tensor) -> Tensor:
    return weight.permute(0, 2, 3, 1).view(len(weight), -1)


def minimize_losses(
    networks: Sequence[DetectorNetwork],
    sample_batch: Callable[[], Batch],
    schedule: Schedule,
    *,
    dtype: torch.dtype,
    replica: Replica,
    on_progress: Callable[[Progress], None],
    start_fraction: float = 0,
) -> None:
    """Run the schedule from `start_fraction` on. Afterwards all replicas have equal weights.

    The first network is the teacher of the others.
    """
    modules = nn.ModuleList(networks).train()
    optimizers = [_Optimizer(network) for network in networks]
    normalizations = [module for module in modules.modules() if isinstance(module, nn.BatchNorm2d)]
    statistics = [buffer for buffer in modules.buffers() if buffer.is_floating_point()]
    elapsed_s = torch.tensor(start_fraction * schedule.duration_s)
    start_s, step_count = time.monotonic() - float(elapsed_s), 0
    while (fraction := float(elapsed_s) / schedule.duration_s) < 1:
        learning_rate, identity_weight = (
            first + fraction * (last - first) for first, last in (schedule.learning_rates, schedule.identity_weights)
        )
        for normalization in normalizations:
            normalization.train(fraction < schedule.frozen_fraction)
        reports, end_s = [], min(float(elapsed_s) + _REPORT_INTERVAL_S, schedule.duration_s)
        while float(elapsed_s) < end_s:
            step_count += 1
            modules.zero_grad()
            losses = compute_losses(networks, sample_batch(), dtype)
            torch.stack([entry.detection + identity_weight * entry.identity for entry in losses]).sum().backward()
            gradients = [parameter.grad for parameter in modules.parameters() if parameter.grad is not None]
            reports.append(torch.stack([torch.stack(entry) for entry in losses]).detach())
            # Replicas must agree on the time, which decides the learning rate and the last step.
            replica.average_tensors([*gradients, reports[-1], elapsed_s.fill_(time.monotonic() - start_s)])
            for network, optimizer in zip(networks, optimizers, strict=True):
                nn.utils.clip_grad_norm_(network.parameters(), _MAX_GRADIENT_NORM)
                optimizer.apply_gradients(learning_rate * min(1, step_count / _WARM_UP_STEP_COUNT))
        replica.average_tensors(statistics)
        mean_losses = zip((network.name for network in networks), torch.stack(reports).mean(0).tolist(), strict=True)
        on_progress(Progress(min(1, float(elapsed_s) / schedule.duration_s), dict(mean_losses)))
