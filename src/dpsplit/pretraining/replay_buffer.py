"""Keeps a replica's recent examples. Another process renders them, and each is used several times."""

import contextlib
import mmap
import multiprocessing
import os
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from typing import TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from dpsplit.common.errors import DpsplitError
from dpsplit.pretraining.examples import Example

Batch: TypeAlias = dict[str, Tensor]  # The first axis of each is the example.
_CHUNK_COUNT, _CHUNK_SIZE = 4, 16
_RENDERING_NICENESS = 7  # On a core that also trains, rendering gets a sixth of the time, and the idle time.


class ReplayBuffer:
    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._tensors: Batch = {}
        self.added_count = 0

    def add_batch(self, batch: Batch) -> None:
        """Replace the oldest examples. The capacity must be a multiple of the batch's size."""
        start = self.added_count % self._capacity
        for name, values in batch.items():
            if name not in self._tensors:
                self._tensors[name] = values.new_empty((self._capacity, *values.shape[1:]))
            self._tensors[name][start : start + len(values)] = values
        self.added_count += len(batch["image"])

    def sample_batch(self, size: int) -> Batch:
        indexes = torch.randint(min(self.added_count, self._capacity), (size,))
        return {name: values.index_select(0, indexes) for name, values in self._tensors.items()}


def _fill_chunks(examples: Iterator[Example], chunks: dict[str, NDArray[np.generic]], connection: Connection) -> None:
    """Fill each chunk whose index arrives, and send the index back. An invalid image's error takes its place."""
    os.nice(_RENDERING_NICENESS)
    with contextlib.suppress(EOFError, ConnectionError):  # The replica has ended.
        try:
            while True:
                chunk_index = connection.recv()
                for index, example in zip(range(_CHUNK_SIZE), examples, strict=False):
                    for name, array in example.items():
                        chunks[name][chunk_index, index] = array
                connection.send(chunk_index)
        except DpsplitError as error:
            connection.send(error)
            while True:
                connection.recv()


@contextlib.contextmanager
def render_in_process(examples: Iterator[Example]) -> Iterator[Callable[[ReplayBuffer], None]]:
    """Fork a process that renders into shared memory, and yield a function that adds what it has finished."""
    chunks = {
        name: np.ndarray(
            (_CHUNK_COUNT, _CHUNK_SIZE, *array.shape),
            array.dtype,
            mmap.mmap(-1, _CHUNK_COUNT * _CHUNK_SIZE * array.nbytes),
        )
        for name, array in next(examples).items()
    }
    connection, child_connection = multiprocessing.Pipe()

    def run_renderer() -> None:
        connection.close()
        _fill_chunks(examples, chunks, child_connection)

    def collect_examples(buffer: ReplayBuffer) -> None:
        if connection.poll() or not buffer.added_count:
            if isinstance(chunk_index := connection.recv(), DpsplitError):
                raise chunk_index
            buffer.add_batch({name: torch.from_numpy(array[chunk_index]) for name, array in chunks.items()})
            connection.send(chunk_index)

    process = multiprocessing.get_context("fork").Process(target=run_renderer)
    process.start()
    child_connection.close()
    try:
        for index in range(_CHUNK_COUNT):
            connection.send(index)
        yield collect_examples
    finally:
        connection.close()
        process.kill()
        process.join()
