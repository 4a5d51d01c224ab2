"""Data-parallel training on CPU cores: each process is a replica with its own clips. Threads would gain nothing."""

import contextlib
import ctypes
import os
import tempfile
import traceback
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import torch
import torch.distributed
from torch import Tensor

from dpsplit.common.errors import DpsplitError
from dpsplit.common.parallel import count_cores, map_in_processes

# glibc's M_TRIM_THRESHOLD and M_MMAP_THRESHOLD. Page faults on freed tensors otherwise take a tenth of a step.
_MALLOC_OPTIONS = {-1: 2**30, -3: 2**25}


@dataclass(frozen=True)
class Replica:
    index: int = 0
    count: int = 1
    host_replica_count: int = 1
    rendezvous_url: str = "env://"

    @contextlib.contextmanager
    def join_group(self) -> Iterator[None]:
        """The exit closes the connections, so that a replica that waits for this one fails."""
        if self.count > 1:
            torch.distributed.init_process_group("gloo", self.rendezvous_url, rank=self.index, world_size=self.count)
        try:
            yield
        finally:
            if self.count > 1:
                torch.distributed.destroy_process_group()

    @torch.no_grad()
    def average_tensors(self, tensors: Sequence[Tensor]) -> None:
        """Replace each tensor by its mean over the replicas, in one exchange."""
        if self.count > 1 and tensors:
            values = torch.cat([tensor.flatten() for tensor in tensors]) / self.count
            torch.distributed.all_reduce(values)
            for tensor, mean in zip(tensors, values.split([tensor.numel() for tensor in tensors]), strict=True):
                tensor.copy_(mean.view(tensor.shape))


def get_launched_replica() -> Replica:
    """Return this process's replica under `torchrun`, and otherwise the only one."""
    index, count, host_replica_count = (
        int(os.environ.get(name, default))
        for name, default in (("RANK", 0), ("WORLD_SIZE", 1), ("LOCAL_WORLD_SIZE", 1))
    )
    return Replica(index, count, host_replica_count)


def run_replicas(function: Callable[[Replica], None], process_count: int) -> None:
    """Call `function` in `process_count` forked replicas, at most one per core; in this process if that is one."""
    torch.set_num_threads(1)
    launched_replica, count = get_launched_replica(), min(process_count, count_cores())
    if launched_replica.count > 1 or count == 1:
        function(launched_replica)
        return

    def run_replica(replica: Replica) -> Exception | None:
        for option in _MALLOC_OPTIONS.items():
            ctypes.CDLL(None).mallopt(*option)
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        try:
            function(replica)
        except Exception as error:
            return error if isinstance(error, DpsplitError | OSError) else RuntimeError(traceback.format_exc())
        return None

    with tempfile.TemporaryDirectory() as directory:
        replicas = [Replica(index, count, count, f"file://{directory}/rendezvous") for index in range(count)]
        errors = [error for error in map_in_processes(run_replica, replicas) if error]
    if errors:
        # One replica's failure breaks the others' connections: report the cause.
        raise min(errors, key=lambda error: isinstance(error, RuntimeError))
