"""Keeps a replica's recent examples. Another process renders them, and each is used several times."""

import contextlib
import itertools
import mmap
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.queues import SimpleQueue
from typing import TypeAlias

import numpy as np
import torch
from torch import Tensor

from dpsplit.common.child_process import set_parent_death_signal
from dpsplit.common.errors import DpsplitError
from dpsplit.tools.pretraining.examples import Example

Batch: TypeAlias = dict[str, Tensor]  # The first axis of each is the example.
_INITIAL_EXAMPLE_COUNT = 16
_RENDERING_NICENESS = 7  # On a core that also trains, rendering gets a sixth of the time, and the idle time.


@contextlib.contextmanager
def start_replay_buffer(examples: Iterator[Example], capacity: int) -> Iterator[Callable[[int], Batch]]:
    """Fork a process that renders into a ring buffer in shared memory. Yield a function that samples a batch of it."""
    initial_examples = list(itertools.islice(examples, _INITIAL_EXAMPLE_COUNT))
    arrays = {
        name: np.ndarray((capacity, *array.shape), array.dtype, mmap.mmap(-1, capacity * array.nbytes))
        for name, array in initial_examples[0].items()
    }
    context = multiprocessing.get_context("fork")
    added_count = context.RawValue("q")
    errors: SimpleQueue[DpsplitError] = context.SimpleQueue()

    def add_examples(new_examples: Iterable[Example]) -> None:
        for example in new_examples:
            for name, array in example.items():
                arrays[name][added_count.value % capacity] = array
            added_count.value += 1

    def run_renderer() -> None:
        set_parent_death_signal(signal.SIGKILL)
        os.nice(_RENDERING_NICENESS)
        try:
            add_examples(examples)
        except DpsplitError as error:  # an invalid image
            errors.put(error)

    def sample_batch(size: int) -> Batch:
        if not process.is_alive():
            raise DpsplitError(f"the renderer exited with {process.exitcode}") if errors.empty() else errors.get()
        while True:
            end = added_count.value
            numbers = torch.randint(max(0, end - capacity + 1), end, (size,)).numpy()
            batch = {name: torch.from_numpy(array[numbers % capacity]) for name, array in arrays.items()}
            if numbers.min() > added_count.value - capacity:  # Otherwise the renderer has begun to overwrite one.
                return batch

    add_examples(initial_examples)
    process = context.Process(target=run_renderer)
    process.start()
    try:
        yield sample_batch
    finally:
        process.kill()
        process.join()
