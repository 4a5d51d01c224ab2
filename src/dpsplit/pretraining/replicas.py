"""Data-parallel training on CPU cores: under `torchrun`, each process is a replica with its own clips.

The replicas of a host average their gradients at every step. Hosts average their weights now and then, so neither the
network's latency nor a slow host holds back a step.
"""

import contextlib
import os
from collections.abc import Iterator, Sequence
from typing import Any

import torch
import torch.distributed
from torch import Tensor

REPLICA_INDEX, REPLICA_COUNT = int(os.environ.get("RANK", "0")), int(os.environ.get("WORLD_SIZE", "1"))
HOST_REPLICA_COUNT = int(os.environ.get("LOCAL_WORLD_SIZE", "1"))

_groups: dict[str, Any] = {}


@contextlib.contextmanager
def join_replicas() -> Iterator[None]:
    if REPLICA_COUNT == 1:
        yield
        return
    torch.distributed.init_process_group("gloo")
    try:
        indexes = torch.arange(REPLICA_COUNT).reshape(-1, HOST_REPLICA_COUNT)
        for name, members in (("host", indexes), ("peers", indexes.T)):
            if members.shape[1] > 1:
                _groups[name], _ = torch.distributed.new_subgroups_by_enumeration(members.tolist())
        yield
    finally:
        _groups.clear()
        torch.distributed.destroy_process_group()


def average_within_host(tensors: Sequence[Tensor]) -> None:
    _average_tensors(tensors, _groups.get("host"))


def average_across_hosts(tensors: Sequence[Tensor]) -> None:
    _average_tensors(tensors, _groups.get("peers"))


@torch.no_grad()
def _average_tensors(tensors: Sequence[Tensor], group: Any) -> None:
    """Replace each tensor by its mean over `group`, in one exchange."""
    if group is not None:
        values = torch.cat([tensor.flatten() for tensor in tensors]) / group.size()
        torch.distributed.all_reduce(values, group=group)
        for tensor, mean in zip(tensors, values.split([tensor.numel() for tensor in tensors]), strict=True):
            tensor.copy_(mean.view(tensor.shape))
