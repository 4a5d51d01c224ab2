"""Distils the small network on a few cores, from the buffer of render_examples.py.

Replicas never wait for each other. Each adds its gradients to a shared sum, and the parent process takes a step
whenever the sum has enough of them, so a gradient may be a step old.
"""

import copy
import ctypes
import multiprocessing
import signal

import distillation
import numpy as np
import torch
from soap import Soap

from dpsplit.common.child_process import set_parent_death_signal

M_TRIM_THRESHOLD = -1  # glibc's parameters of mallopt
M_MMAP_THRESHOLD = -3


def main():
    parser = distillation.build_parser(__doc__)
    parser.add_argument("--replicas", type=int, default=7)
    parser.add_argument("--gradient-count", type=int, default=12, help="of one step")
    arguments = parser.parse_args()
    for parameter in (M_TRIM_THRESHOLD, M_MMAP_THRESHOLD):  # Otherwise each step page-faults its activations in.
        ctypes.CDLL(None).mallopt(parameter, 2**30)
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    buffers = distillation.open_buffers(arguments)
    network = distillation.load_checkpoint(arguments.initial_checkpoint).share_memory()
    replica_network = copy.deepcopy(network)
    parameters, replica_parameters = list(network.parameters()), list(replica_network.parameters())
    noise = distillation.RoundingNoise(arguments.pair_count, arguments.noise_gain)

    def compute_gradients(generator):
        batch = distillation.sample_batch(buffers, generator, arguments.pair_count)
        with torch.no_grad():
            torch._foreach_copy_(replica_parameters, parameters)
        losses = distillation.compute_losses(replica_network, batch, noise)
        gradients = torch.autograd.grad(losses @ torch.tensor(arguments.loss_weights), replica_parameters)
        return [*gradients, torch.cat([losses.detach(), torch.ones(1)])]

    # The last sum has the losses, and the number of gradients. This call also compiles, once for all replicas.
    sums = [torch.zeros_like(value).share_memory_() for value in compute_gradients(np.random.default_rng())]
    context = multiprocessing.get_context("fork")
    sum_changed = context.Condition()

    def run_replica():
        set_parent_death_signal(signal.SIGKILL)
        torch.seed()
        generator = np.random.default_rng()
        while True:
            values = compute_gradients(generator)
            with sum_changed:
                torch._foreach_add_(sums, values)
                if sums[-1][-1] >= arguments.gradient_count:
                    sum_changed.notify()

    for _ in range(arguments.replicas):
        context.Process(target=run_replica, daemon=True).start()
    optimizer, schedule = Soap(network), distillation.Schedule(arguments, network, buffers[-1])
    while not schedule.is_finished:
        with sum_changed:
            sum_changed.wait_for(lambda: sums[-1][-1] >= arguments.gradient_count)
            gradient_count = float(sums[-1][-1])
            *gradients, losses = torch._foreach_div(sums, gradient_count)
            torch._foreach_zero_(sums)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient
        optimizer.apply_gradients(schedule.record_step(losses[:-1], gradient_count * arguments.batch_size))
    distillation.save_checkpoint(schedule.average, arguments.checkpoint)


if __name__ == "__main__":
    main()
