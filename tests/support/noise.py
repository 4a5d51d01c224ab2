"""Repeatable noise in the test's own process. The product has no seed: this replaces its `os.urandom`.

DPSPLIT_TEST_SEED selects other draws. A test must hold for any of them, with a margin of several standard deviations.
"""

import contextlib
import os
import random
import types
from unittest import mock

from dpsplit.privacy import randomness, release


@contextlib.contextmanager
def seed_noise(stream_name):
    """Return a context manager in which equal sequences of sampler calls give equal noise."""
    generator = random.Random(f"{os.environ.get('DPSPLIT_TEST_SEED', 0)}/{stream_name}")
    seeded_os = types.SimpleNamespace(**vars(os) | {"urandom": generator.randbytes})
    with mock.patch.object(randomness, "os", seeded_os), mock.patch.object(release, "os", seeded_os):
        yield
