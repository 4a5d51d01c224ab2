"""Sets of slots, cells or zones as the bits of a 64-bit integer."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from dpsplit.counts.tracking.compilation import compile_inline


@compile_inline
def _generate_indexes(bits: int) -> Iterator[int]:
    while bits:
        yield trailing_zeros(bits)  # type: ignore[call-arg]
        bits &= bits - 1


@compile_inline
def iterate_bits(bits: Any) -> Iterator[int]:
    """Yield the index of each set bit, lowest first. The conversion gives Numba one generator type for all callers."""
    return _generate_indexes(np.int64(bits))  # type: ignore[arg-type]
