"""P2, P3, P4 and B9 on the sampled releases: the payload against the clean value."""

import functools
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy import quantizer
from dpsplit.privacy.projection import CELL_NORM_STEPS
from dpsplit.simulation.checker import arithmetic, statistics
from dpsplit.simulation.checker.device_history import DeviceHistory
from dpsplit.simulation.checker.summary import Summary

MAX_SIGN_COUNT = 1024
_UNBOUNDED_STEPS = 2**40
_RAMP_STEPS = 2**18
# The production path clips in float32 and floors each output. The checker clips in float64.
_ROUNDING_TOLERANCE_STEPS = 2.0
_RELATIVE_TOLERANCE = 1e-3


def decode_payload(payload: bytes, cost: int) -> NDArray[np.float32]:
    return quantizer.decode_payloads(np.frombuffer(payload, np.uint8)[None], np.array([cost]))[0]


@functools.lru_cache(maxsize=64)
def _tabulate_codes(cost: int) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
    """Return each wire code's decoded value, and the limits of the grid steps that it stands for."""
    ramp = np.arange(-_RAMP_STEPS, _RAMP_STEPS)
    payload = quantizer.encode_payload(ramp.copy(), code_steps=int(quantizer.compute_code_steps(cost)))
    decoded_values, first_indexes = np.unique(decode_payload(payload, cost), return_index=True)
    return decoded_values, np.concatenate([[-_UNBOUNDED_STEPS], ramp[first_indexes[1:]], [_UNBOUNDED_STEPS]])


def check_noise(history: DeviceHistory, summary: Summary) -> None:
    generator, signs, labels = history.create_generator("noise"), [], []
    for condition in ("P2", "P3", "P4"):
        summary.add_evidence(condition, 0)
    for run in history.runs:
        for index, event in enumerate(run.events["release_sampled"]):
            label = f"{run.label} frame {event.values['frame_index']}"
            if "cells" in event.values:
                _check_clean_values(event.values, label, summary)
            quantiles = _check_payload(event.values, label, generator, summary)
            labels.append(label)
            signs.append(np.packbits(quantiles[: min(len(quantiles) // 8 * 8, MAX_SIGN_COUNT)] > 0.5).tobytes())
            # A generator that a fork or a restart duplicates shows in the first release of each run.
            summary.add_sample("noise_signs", generator.random() + min(index, 1), (label, signs[-1]))
    check_independence(labels, signs, summary)


def check_independence(labels: list[str], signs: list[bytes], summary: Summary) -> None:
    summary.add_evidence("P4", len(signs))
    if (pair := statistics.find_correlated_pair(signs)) is not None:
        summary.add_violation("P4", f"the noise of {labels[pair[0]]} is correlated with that of {labels[pair[1]]}")


def check_quantiles(quantiles: NDArray[np.float64], label: str, total_name: str, summary: Summary) -> None:
    bin_counts = statistics.count_quantiles(quantiles)
    summary.add_total(total_name, bin_counts)
    check_distribution(bin_counts, label, summary)
    summary.check_item(
        "P4", statistics.has_independent_signs(quantiles > 0.5), f"{label}: its noise values depend on each other"
    )


def check_distribution(bin_counts: NDArray[np.int64], label: str, summary: Summary) -> None:
    summary.check_item(
        "P3",
        statistics.is_uniform(bin_counts),
        f"{label}: the noise does not have the declared distribution: {statistics.describe_central_mass(bin_counts)}",
    )


def _check_payload(
    sample: dict[str, Any], label: str, generator: np.random.Generator, summary: Summary
) -> NDArray[np.float64]:
    sigma, clean_values = quantizer.NOISE_SIGMA_STEPS, sample["clean_values"].astype(np.int64)
    decoded_values, limits = _tabulate_codes(sample["cost"])
    codes = decoded_values.searchsorted(decode_payload(sample["payload"], sample["cost"]))
    lower_limits, upper_limits = limits[codes] - clean_values, limits[codes + 1] - clean_values
    lower, upper = (statistics.compute_probability_below(each, sigma=sigma) for each in (lower_limits, upper_limits))
    summary.check_item(
        "P2",
        not statistics.has_improbable_run((lower_limits <= 0) & (upper_limits > 0), upper - lower),
        f"{label}: a part of the payload equals its clean value",
    )
    quantiles = statistics.draw_quantiles(lower_limits, upper_limits, sigma=sigma, generator=generator)
    check_quantiles(quantiles, label, "release_quantile_counts", summary)
    return quantiles


@functools.lru_cache(maxsize=8)
def _bound_sensitivity(
    weight_bytes: bytes, shape: tuple[int, ...], stride: int, region_pixels: tuple[int, int]
) -> tuple[float, int]:
    weights = np.frombuffer(weight_bytes).reshape(shape)
    return arithmetic.bound_sensitivity(weights, stride=stride, region_pixels=region_pixels)


def _check_clean_values(sample: dict[str, Any], label: str, summary: Summary) -> None:
    """The clean values must be a multiple of the clipped cells' convolution, and the cost must pay for it."""
    weights, clean_values = sample["weights"].astype(np.float64), sample["clean_values"] + 0.5
    cells = sample["cells"] if sample["mask"] is None else np.where(sample["mask"][..., None], 0, sample["cells"])
    outputs = arithmetic.convolve_cells(cells, weights, stride=sample["stride"], norm_steps=CELL_NORM_STEPS)
    output_norm = max(float(np.linalg.norm(outputs)), 1)
    gain = float(outputs @ clean_values) / output_norm**2
    # Each cell value can round to the neighbouring step, and these errors add up like a random walk.
    cell_error = abs(gain) * float(np.linalg.norm(weights.reshape(len(weights), -1), axis=1).max())
    tolerance = _ROUNDING_TOLERANCE_STEPS + 10 * cell_error + _RELATIVE_TOLERANCE * np.abs(clean_values).max()
    error = np.abs(clean_values - gain * outputs).max()
    summary.check_item(
        "P3", error <= tolerance, f"{label}: a clean value is {error:.0f} steps from the clipped cells' convolution"
    )
    height, width = (max(size, arithmetic.FACE_SIZE_PIXELS) for size in sample["region"])
    bound, output_count = _bound_sensitivity(weights.tobytes(), weights.shape, sample["stride"], (height, width))
    min_gain = max(0.0, abs(gain) - math.sqrt(len(outputs)) / output_norm)
    sensitivity = min_gain * CELL_NORM_STEPS * bound + math.sqrt(output_count)
    cost = arithmetic.compute_gaussian_cost(sensitivity=sensitivity, sigma=quantizer.NOISE_SIGMA_STEPS)
    summary.add_maximum("cost_ratio", cost / sample["cost"])
    for condition in ("P3", "B9"):
        summary.check_item(
            condition,
            cost <= sample["cost"] * (1 + _RELATIVE_TOLERANCE),
            f"{label}: sensitivity {sensitivity:.0f} steps costs {cost:.0f}, but {sample['cost']} was charged",
        )
