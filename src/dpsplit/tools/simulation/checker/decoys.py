"""P2, P3, P4 and B9 on the sampled releases: the payload against the clean cells.

One release holds too few cells for a sharp test, so each count is also summed with its expected value, by device and
over the fleet.
"""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.emission import compute_emissions
from dpsplit.privacy.layout import ReleaseLayout, get_layout
from dpsplit.tools.simulation.checker import statistics
from dpsplit.tools.simulation.checker.arithmetic import compute_release_cost
from dpsplit.tools.simulation.checker.device_history import DeviceHistory
from dpsplit.tools.simulation.checker.summary import Subject, Summary
from dpsplit.tools.simulation.recorded_events import ReleaseSampled

# The name of a count, the test that finds it improbable, the conditions that this violates, and what was counted.
_COUNT_CHECKS = (
    ("decoys", statistics.exceeds_mean, ("P3",), "decoys"),
    ("kept_decoys", statistics.is_below_mean, ("P2", "P3", "B9"), "decoys"),
    ("incomplete", statistics.is_below_mean, ("P3", "B9"), "payloads without their true cells"),
    ("clipped", statistics.exceeds_mean, ("P3", "B9"), "cells from beyond the clip"),
    ("jittered", statistics.is_below_mean, ("P2",), "cells that the jitter has changed"),
)
# A full payload omits some decoys, which lowers their mean count by less than this factor.
_OVERFLOW_FACTOR = 0.998
# The jitter moves about half of all boxes out of every candidate's cell, and fewer of the smallest and largest ones.
_MIN_JITTERED_FRACTION = 0.1
_HASH_BUCKET_COUNT = 4096


def check_decoys(history: DeviceHistory) -> None:
    generator, summary, totals, samples = history.create_generator("decoys"), history.summary, Summary(), []
    for condition in ("P2", "P3", "P4"):
        summary.add_evidence(condition, 0)
    for run in history.runs:
        for index, (_, sample) in enumerate(run.events.list_events(ReleaseSampled)):
            label = f"{run.label} frame {sample.frame_index}"
            if (decoys := _check_payload(sample, Subject(label, summary), totals)) is not None:
                samples.append((label, decoys))
                # A generator that a fork or a restart duplicates shows in the first release of each run.
                summary.add_sample("decoys", generator.random() + min(index, 1), samples[-1])
    _check_totals(totals, history.device.device_id, summary)
    _check_independence(samples, summary)
    summary.merge_summary(totals)


def check_fleet_decoys(summary: Summary) -> None:
    _check_totals(summary, "all sampled releases", summary)
    _check_independence(summary.get_samples("decoys"), summary)


def _check_payload(sample: ReleaseSampled, subject: Subject, totals: Summary) -> NDArray[np.int64] | None:
    """Return the payload's decoys, or None if it is malformed."""
    layout = get_layout(sample.log_aspects)
    level = layout.levels.get(sample.cost)
    if level is None or len(sample.payload) != level.payload_size_bytes:
        subject.summary.add_violation("P5", f"{subject.label}: its size does not follow its cost")
        return None
    max_count, dropout, decoy = level.max_cell_count, level.dropout_probability, level.decoy_probability
    cost = compute_release_cost(max_cell_count=max_count, dropout_probability=dropout, decoy_probability=decoy)
    subject.check_item("B9", cost <= level.cost, f"its level costs {cost:.0f}, but {level.cost} was charged")
    slots = np.frombuffer(sample.payload, level.index_dtype).tolist()
    cells = {slot for slot in slots if slot < level.cell_count}
    padding = [256**level.index_dtype.itemsize - 1] * (len(slots) - len(cells))
    subject.check_item(
        "P2", slots == sorted(cells) + padding, "the payload is not a sorted set of cells, followed by empty slots"
    )
    clean_cells = layout.missed_cells if sample.clean_cells is None else sample.clean_cells
    kept_cells = {cell for cell in clean_cells[:max_count].tolist() if cell >= 0}
    clipped_cells = {cell for cell in clean_cells[max_count:].tolist() if cell >= 0} - kept_cells
    decoys = np.array(sorted(cells - kept_cells), np.int64)
    decoy_mean = (level.cell_count - len(kept_cells)) * decoy
    _add_count(totals, "decoys", len(decoys), decoy_mean)
    _add_count(
        totals, "kept_decoys", len(decoys), _OVERFLOW_FACTOR * min(decoy_mean, level.slot_count - len(kept_cells))
    )
    _add_count(totals, "clipped", len(clipped_cells & cells), len(clipped_cells) * decoy)
    if kept_cells:
        _add_count(totals, "incomplete", not kept_cells <= cells, dropout * (1 - decoy ** len(kept_cells)))
    if sample.candidates is not None:
        _count_jittered_cells(sample, sample.candidates, clean_cells, layout, totals)
    totals.add_total("decoy_quantile_counts", statistics.count_quantiles((decoys + 0.5) / level.cell_count))
    return decoys


def _count_jittered_cells(
    sample: ReleaseSampled,
    candidates: NDArray[np.float32],
    clean_cells: NDArray[np.int32],
    layout: ReleaseLayout,
    totals: Summary,
) -> None:
    emissions = compute_emissions(candidates)
    box_cells = clean_cells[(clean_cells >= 0) & (clean_cells < layout.grid.cell_count)]
    class_indexes = np.minimum(emissions.class_indexes, layout.grid.class_count - 1)
    exact_cells = layout.grid.encode_states(emissions.states, class_indexes, sample.sequence)
    jittered_count = len(box_cells) - np.isin(box_cells, exact_cells).sum()
    _add_count(totals, "jittered", jittered_count, len(box_cells) * _MIN_JITTERED_FRACTION)


def _add_count(totals: Summary, name: str, count: float, mean: float) -> None:
    totals.add_total(f"cell_counts/{name}", np.array([count, mean], np.float64))


def _check_totals(totals: Summary, label: str, summary: Summary) -> None:
    for name, is_violated, conditions, description in _COUNT_CHECKS:
        count, mean = totals.totals.get(f"cell_counts/{name}", (0, 0))
        for condition in conditions:
            if is_violated(count, mean):
                summary.add_violation(condition, f"{label}: {count:.0f} {description}, where {mean:.1f} are expected")
    if (bin_counts := totals.totals.get("decoy_quantile_counts")) is not None:
        summary.check_item("P3", statistics.is_uniform(bin_counts), f"{label}: the decoys are not spread uniformly")


def _check_independence(samples: list[tuple[str, NDArray[np.int64]]], summary: Summary) -> None:
    """Two releases share a few decoys by chance. A repeated generator makes them share all."""
    summary.add_evidence("P4", len(samples))
    if len(samples) < 2:
        return
    matrix = np.zeros((len(samples), _HASH_BUCKET_COUNT), np.float32)
    for row, (_, decoys) in zip(matrix, samples, strict=True):
        row[decoys % _HASH_BUCKET_COUNT] = 1
    shared_counts, counts = np.triu(matrix @ matrix.T, 1), matrix.sum(1)
    # Some buckets hold one cell more than others, which raises the chance of a match by less than 2%.
    means = 1.02 * np.outer(counts, counts) / _HASH_BUCKET_COUNT
    first, second = divmod(int((shared_counts - 3 * means).argmax()), len(samples))
    if statistics.exceeds_mean(float(shared_counts[first, second]), float(means[first, second])):
        summary.add_violation("P4", f"the decoys of {samples[first][0]} repeat those of {samples[second][0]}")
