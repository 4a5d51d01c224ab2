"""The optimisation loop, which each replica runs on its own core."""

import time
from collections.abc import Callable

import torch
from torch import Tensor, nn

from dpsplit.pretraining.objective import Objective
from dpsplit.pretraining.optimizer import Optimizer
from dpsplit.pretraining.replicas import Replica
from dpsplit.pretraining.teacher import get_fast_dtype

_LEARNING_RATE, WEIGHT_DECAY, _MAX_GRADIENT_NORM = 0.0025, 0.03, 30.0
_MAX_FILTER_NORM = 1.4
_WARM_UP_STEP_COUNT, _REPORT_STEP_COUNT = 30, 20


@torch.no_grad()
def constrain_filters(network: nn.Module) -> None:
    """Centre the hidden spatial filters and limit their norms. Larger ones would saturate the fixed int8 ranges."""
    first_layer, *other_layers = (module for module in network.modules() if isinstance(module, nn.Conv2d))
    first_layer.weight.renorm_(2, 0, 2 * _MAX_FILTER_NORM)
    for layer in other_layers:
        if layer.kernel_size != (1, 1):
            layer.weight.sub_(layer.weight.mean((1, 2, 3), keepdim=True)).renorm_(2, 0, _MAX_FILTER_NORM)


def compute_learning_rate(step_count: int, elapsed_fraction: float) -> float:
    return _LEARNING_RATE * min(step_count / _WARM_UP_STEP_COUNT, 1, 1.3 * (1 - elapsed_fraction))


def run_step(objective: Objective, optimizer: Optimizer, replica: Replica, autocast: torch.autocast) -> Tensor:
    """Update the weights once and return the loss."""
    parameters = list(objective.network.parameters())
    objective.network.zero_grad()
    with autocast:
        loss = objective.compute_loss()
    loss.backward()
    replica.average_within_host([parameter.grad for parameter in parameters if parameter.grad is not None])
    nn.utils.clip_grad_norm_(parameters, _MAX_GRADIENT_NORM)
    with autocast:
        optimizer.apply_gradients()
    constrain_filters(objective.network)
    return loss.detach()


def minimize_objective(
    objective: Objective,
    replica: Replica,
    duration_s: float,
    on_progress: Callable[[int, float, float], None],
) -> None:
    """Train for `duration_s`. `on_progress` receives the step count, the elapsed fraction and the loss."""
    optimizer = Optimizer(objective.network, weight_decay=WEIGHT_DECAY)
    autocast = torch.autocast("cpu", enabled=get_fast_dtype() == torch.bfloat16)

    start_s, step_count, elapsed_fraction = time.monotonic(), 0, torch.zeros(())
    while (fraction := float(elapsed_fraction)) < 1:
        loss_sum = 0.0
        for _ in range(_REPORT_STEP_COUNT):
            step_count += 1
            optimizer.learning_rate.fill_(compute_learning_rate(step_count, fraction))
            loss_sum += run_step(objective, optimizer, replica, autocast).item()
        # Replicas must agree on the learning rate and on the last step.
        replica.average_within_host([elapsed_fraction.fill_((time.monotonic() - start_s) / duration_s)])
        on_progress(step_count, min(1, float(elapsed_fraction)), loss_sum / _REPORT_STEP_COUNT)
