"""P3 and P4 on the Gaussian noise of the sampled uploads."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.simulation.checker import statistics
from dpsplit.simulation.checker.summary import Summary

MAX_SIGN_COUNT = 1024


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
