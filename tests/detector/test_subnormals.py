import platform

import numpy as np
import pytest

from dpsplit.detector.subnormals import call_without_subnormals


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it changes only x86-64 registers")
def test_subnormals_are_zero_only_inside_the_call():
    values = np.array([1e-30, 1], np.float32)
    products = call_without_subnormals(np.multiply, values, np.float32(1e-10))
    assert (products > 0).tolist() == [False, True]
    assert (values * np.float32(1e-10) > 0).all()
