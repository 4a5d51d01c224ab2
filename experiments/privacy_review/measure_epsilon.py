"""Treats `create_release` as a black box: a lower bound on its epsilon, and tests of its draws' independence."""

import numpy as np
import typer
from scipy import stats

from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.release import create_release

LAYOUT = load_packaged_model().spec.layout
ERROR_PROBABILITY = 0.001


def draw_slots(cell_index: int, cost: int, release_count: int) -> np.ndarray:
    cells = np.full(MAX_CELL_COUNT, cell_index, np.int32)
    content = b"".join(create_release(cells, cost=cost, layout=LAYOUT).payload for _ in range(release_count))
    return np.frombuffer(content, LAYOUT.index_dtype).reshape(release_count, -1)


def measure_lowest_level(release_count: int) -> None:
    """The event "cell 0 without the other cell" has the largest ratio. Higher levels need over 10^7 releases."""
    other_index = LAYOUT.cell_count - 1
    first, second = (
        np.count_nonzero((slots == 0).any(1) & ~(slots == other_index).any(1))
        for slots in (draw_slots(index, min(LAYOUT.levels), release_count) for index in (0, other_index))
    )
    intervals = [
        stats.binomtest(count, release_count).proportion_ci(1 - ERROR_PROBABILITY) for count in (first, second)
    ]
    low, high = np.log(intervals[0].low / intervals[1].high), np.log(intervals[0].high / intervals[1].low)
    print(f"epsilon 8: measured {np.log(first / second):.2f}, between {low:.2f} and {high:.2f}")


def measure_epsilon(release_count: int = 1_000_000) -> None:
    measure_lowest_level(release_count)
    for cost, level in LAYOUT.levels.items():
        slots = draw_slots(0, cost, release_count // 10)
        is_decoy, is_kept = (slots > 0) & (slots < LAYOUT.cell_count), slots[:, 0] == 0
        counts, is_full = is_decoy.sum(1), slots[:, -1] < LAYOUT.cell_count
        gaps = np.diff(slots.astype(int))[is_decoy[:, :-1] & is_decoy[:, 1:]]
        repeat_count = sum(len(np.intersect1d(*pair)) for pair in zip(*(
            [row[mask] for row, mask in zip(slots[start::2], is_decoy[start::2], strict=True)] for start in (0, 1)
        ), strict=True))  # fmt: skip
        rate, limit = level.decoy_probability, level.slot_count - 2  # a count up to the limit never fills the slots
        p_values = {
            "adjacent decoys": stats.binomtest(int((gaps == 1).sum()), int(counts.sum()), rate).pvalue,
            "repeated decoys": stats.binomtest(repeat_count, int(counts[::2].sum()), rate).pvalue,
            "dropout and decoy count": stats.mannwhitneyu(*(np.minimum(counts[is_kept == x], limit) for x in (0, 1)))[
                1
            ],
            "consecutive dropouts": stats.pearsonr(is_kept[1:], is_kept[:-1]).pvalue,
        }
        is_sorted = bool((np.diff(slots.astype(int)) >= 0).all())
        summary = ", ".join(f"{name} p = {value:.2f}" for name, value in p_values.items())
        print(f"epsilon {cost // 1000}: sorted {is_sorted}, {is_full.mean():.2%} full, {summary}")


if __name__ == "__main__":
    typer.run(measure_epsilon)
