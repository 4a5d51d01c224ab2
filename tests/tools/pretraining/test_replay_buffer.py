import itertools
import os
import time

import numpy as np
import pytest

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.tools.pretraining.replay_buffer import start_replay_buffer


def generate_examples(numbers):
    return ({"image": np.full(100_000, number), "targets": np.full(3, number)} for number in numbers)


def test_batches_hold_whole_examples_while_the_renderer_overwrites_the_buffer():
    with start_replay_buffer(generate_examples(itertools.count()), capacity=16) as sample_batch:
        deadline_s, oldest_number = time.monotonic() + 60, 0
        while oldest_number < 5000:
            assert time.monotonic() < deadline_s
            batch = {name: values.numpy() for name, values in sample_batch(2).items()}
            assert (batch["image"] == batch["targets"][:, :1]).all()
            assert np.ptp(batch["targets"]) < 16
            oldest_number = batch["targets"].min()


def raise_invalid_input():
    raise InvalidInputError("a.png: cannot be read")


@pytest.mark.parametrize(("fail", "cause"), [(raise_invalid_input, "a.png"), (lambda: os._exit(9), "exited with 9")])
def test_failure_of_the_renderer_stops_the_sampling(fail, cause):
    numbers = (number if number < 20 else fail() for number in itertools.count())
    with start_replay_buffer(generate_examples(numbers), 32) as sample_batch, pytest.raises(DpsplitError, match=cause):
        for _ in range(3000):
            sample_batch(1)
            time.sleep(0.01)
