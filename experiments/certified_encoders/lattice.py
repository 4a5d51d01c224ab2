"""The staggering of samples. A frame supplies at most one phase, which holds few points of any region."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Lattice(NamedTuple):
    """Point (row, column) has the phase (column + `row_shift` * row) mod `phase_count`."""

    phase_count: int
    row_shift: int

    def compute_phases(self, shape: tuple[int, int]) -> NDArray[np.int64]:
        return (np.arange(shape[1]) + self.row_shift * np.arange(shape[0])[:, None]) % self.phase_count

    def count_phase_points(self, shape: tuple[int, int]) -> int:
        """Return the most points of one phase in a rectangle of `shape`, at any position."""
        return int(np.bincount(self.compute_phases(shape).ravel()).max())
