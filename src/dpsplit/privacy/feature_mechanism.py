"""The only code that turns a frame's cells into bytes that may leave the device."""

import functools
import math
from dataclasses import InitVar, dataclass

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy import quantizer
from dpsplit.privacy.certificate import FACE_REGION, Certificate, Region, certify_projection
from dpsplit.privacy.projection import GRID_SHAPE, Projection, clip_cells
from dpsplit.privacy.sampler import sample_discrete_gaussian

_CONSTRUCTION_TOKEN = object()


@dataclass(frozen=True, slots=True)
class Release:
    """Noised features that satisfy zCDP at `cost`. Only `FeatureMechanism` constructs one; a retry reuses it."""

    payload: bytes
    cost: int
    construction_token: InitVar[object]

    def __post_init__(self, construction_token: object) -> None:
        if construction_token is not _CONSTRUCTION_TOKEN:
            raise TypeError("a Release is constructed only by FeatureMechanism.create_release")


class FeatureMechanism:
    """The discrete Gaussian mechanism over clipped, projected cells.

    If each cell is a function of its own pixels, of constants and of earlier releases, then a release satisfies zCDP
    at its cost for any two frames that differ only inside one `region`, whatever the weights are.
    """

    def __init__(
        self,
        projection_weights: NDArray[np.floating],
        *,
        stride: int,
        region: Region = FACE_REGION,
        mask: NDArray[np.bool_] | None = None,
    ) -> None:
        """Certify the weights, or raise ValueError. Cells where `mask` is true do not contribute to any release."""
        if mask is not None and mask.shape != GRID_SHAPE:
            raise ValueError(f"mask must have shape {GRID_SHAPE}, got {mask.shape}")
        weights = projection_weights.astype(np.float64)
        self.projection, self.certificate = _build_certified_projection(
            weights.tobytes(), weights.shape, stride, region
        )
        self.payload_size = quantizer.get_payload_size(math.prod(self.projection.output_shape))
        self._cell_shape = (*GRID_SHAPE, weights.shape[1])
        self.region = region
        self.mask = mask

    def create_release(self, cells: NDArray[np.float32], *, cost: int) -> Release:
        """Draw fresh noise for `cells`. The caller has already charged `cost`."""
        values = self.compute_clean_values(cells, cost=cost)
        values += sample_discrete_gaussian(sigma=quantizer.NOISE_SIGMA_STEPS, count=len(values))
        payload = quantizer.encode_payload(values, code_steps=_calibrate_grid(self.certificate, cost)[1])
        return Release(payload, cost, _CONSTRUCTION_TOKEN)

    def compute_clean_values(self, cells: NDArray[np.float32], *, cost: int) -> NDArray[np.int64]:
        """Return the values before noise, in grid steps. They must not leave the device."""
        if cells.shape != self._cell_shape or cells.dtype != np.float32:
            raise ValueError(f"cells must be float32 of shape {self._cell_shape}, got {cells.dtype} {cells.shape}")
        clipped_cells = clip_cells(cells)
        if self.mask is not None:
            clipped_cells[self.mask] = 0
        return self.projection.project_cells(clipped_cells) // _calibrate_grid(self.certificate, cost)[0]

    def compute_cost_factor(self, other_region: Region) -> float:
        """Return an upper bound on a release's cost for `other_region`, relative to the protected region's."""
        other = certify_projection(self.projection, other_region)
        bound_ratio = other.l2_bound / self.certificate.l2_bound if other.l2_bound else 0.0
        # The sensitivity is the sum of two terms, each of which grows by at most the larger of these ratios.
        return max(bound_ratio**2, other.output_count / self.certificate.output_count)


@functools.lru_cache(maxsize=4)
def _build_certified_projection(
    weight_bytes: bytes, shape: tuple[int, ...], stride: int, region: Region
) -> tuple[Projection, Certificate]:
    """Cached by the weights' value: versions usually share their projection."""
    projection = Projection(np.frombuffer(weight_bytes).reshape(shape), stride=stride)
    return projection, certify_projection(projection, region)


@functools.lru_cache(maxsize=64)
def _calibrate_grid(certificate: Certificate, cost: int) -> tuple[int, int]:
    """Return the divisor that brings the sensitivity down to what `cost` pays for, and the width of a wire code.

    Floor division adds less than 1 to each difference, so the sensitivity is l2_bound / divisor + sqrt(output_count).
    """
    # The margin covers the floating-point error of this function.
    max_sensitivity = float(quantizer.compute_sensitivity_steps(max(cost, 0))) * (1 - 1e-9)
    signal_steps = max_sensitivity - math.sqrt(certificate.output_count)
    if signal_steps < 1:
        raise ValueError(f"cost {cost} is too small to cover the rounding of {certificate.output_count} outputs")
    return math.floor(certificate.l2_bound / signal_steps) + 1, int(quantizer.compute_code_steps(cost))
