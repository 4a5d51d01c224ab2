"""Data-parallel training on CPU cores: under `torchrun`, each process is a replica with its own clips."""

import contextlib
import os
from collections.abc import Iterator, Sequence

import torch
import torch.distributed
from torch import Tensor

REPLICA_INDEX, REPLICA_COUNT = int(os.environ.get("RANK", "0")), int(os.environ.get("WORLD_SIZE", "1"))


@contextlib.contextmanager
def join_replicas() -> Iterator[None]:
    if REPLICA_COUNT > 1:
        torch.distributed.init_process_group("gloo")
    try:
        yield
    finally:
        if REPLICA_COUNT > 1:
            torch.distributed.destroy_process_group()


def average_across_replicas(tensors: Sequence[Tensor]) -> None:
    """Replace each tensor by its mean over all replicas, in one exchange."""
    if REPLICA_COUNT > 1:
        values = torch.cat([tensor.flatten() for tensor in tensors]) / REPLICA_COUNT
        torch.distributed.all_reduce(values)
        for tensor, mean in zip(tensors, values.split([tensor.numel() for tensor in tensors]), strict=True):
            tensor.copy_(mean.view(tensor.shape))
