"""Distils the small network on a GPU, from the buffer of render_examples.py. Forked workers assemble the batches."""

import distillation
import numpy as np
import torch
from soap import Soap

from dpsplit.tools.pretraining import loss


class BatchStream(torch.utils.data.IterableDataset):
    def __init__(self, buffers, pair_count):
        self.buffers, self.pair_count = buffers, pair_count

    def __iter__(self):
        generator = np.random.default_rng()
        while True:
            yield distillation.sample_batch(self.buffers, generator, self.pair_count)


def main():
    parser = distillation.build_parser(__doc__)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--device", default="cuda")
    parser.set_defaults(batch_size=256)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.backends.cudnn.benchmark = True
    buffers = distillation.open_buffers(arguments)
    stream = BatchStream(buffers, arguments.pair_count)
    batches = iter(torch.utils.data.DataLoader(stream, None, num_workers=arguments.workers, pin_memory=True))
    torch.set_default_device(arguments.device)  # for the constants that the losses create
    loss._STRIDES = loss._STRIDES.to(arguments.device)
    network = distillation.load_checkpoint(arguments.initial_checkpoint)
    optimizer, schedule = Soap(network), distillation.Schedule(arguments, network, buffers[-1])
    noise = distillation.RoundingNoise(arguments.pair_count, arguments.noise_gain)
    loss_weights = torch.tensor(arguments.loss_weights)
    while not schedule.is_finished:
        batch = {name: values.to(arguments.device, non_blocking=True) for name, values in next(batches).items()}
        losses = distillation.compute_losses(network, batch, noise)
        network.zero_grad()
        (losses @ loss_weights).backward()
        optimizer.apply_gradients(schedule.record_step(losses.detach(), arguments.batch_size))
    distillation.save_checkpoint(schedule.average, arguments.checkpoint)


if __name__ == "__main__":
    main()
