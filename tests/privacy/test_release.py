import functools
import gc
import itertools
import math
import sys
from fractions import Fraction
from unittest import mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy import stats

from dpsplit.privacy import levels, release
from dpsplit.privacy.layout import get_layout
from dpsplit.privacy.levels import MAX_CELL_COUNT, PROBABILITY_STEPS, Level, build_level, tabulate_draw_counts
from dpsplit.privacy.release import NO_CELL, Release, create_release, sample_cells

LAYOUT = get_layout((-0.7, -0.5, 0.2))
SMALL_LEVEL = build_level(cost=2000, cell_count=4, max_cell_count=2, dropout_probability=0.4)
SMALL_INPUTS = [cells for count in range(4) for cells in itertools.product([NO_CELL, 0, 1, 2, 3, 4], repeat=count)]


def build_clean_cells(cells):
    return np.array([*cells, *[NO_CELL] * (MAX_CELL_COUNT - len(cells))], np.int32)


@functools.cache
def compute_subset_probability(size, level):
    """Return the exact probability that the tabulated number of uniform draws hits one given set of indexes."""
    limits = [0, *map(int.from_bytes, tabulate_draw_counts(level.index_count, level.decoy_threshold)), 2**256]
    probability = 0
    for draw_count, (lower, upper) in enumerate(itertools.pairwise(limits)):
        onto_count = sum((-1) ** k * math.comb(size, k) * (size - k) ** draw_count for k in range(size + 1))
        probability += Fraction((upper - lower) * onto_count, 2**256 * level.index_count**draw_count)
    return probability


def enumerate_distribution(cells, level, monkeypatch):
    """Run the production sampler on every set of drawn indexes, and sum each output's exact probability."""
    limits = (bytes(32), *tabulate_draw_counts(level.index_count, level.decoy_threshold))
    distribution = {}
    for is_dropped, *is_drawn in itertools.product([True, False], repeat=1 + level.index_count):
        # Each index is drawn twice, once with high bits. The other draws are at the limits of their outcomes.
        indexes = np.flatnonzero(is_drawn)
        draws = np.concatenate([indexes, indexes + 2**31]).astype(np.uint32)
        header = (level.dropout_threshold - is_dropped).to_bytes(2) + limits[len(draws)]
        contents = [header, draws.tobytes() + bytes(4 * level.max_cell_count + 4)]
        monkeypatch.setattr(release, "os", mock.Mock(urandom=mock.Mock(side_effect=contents)))
        output = tuple(sample_cells(build_clean_cells(cells), level).tolist())
        assert [call.args[0] for call in release.os.urandom.mock_calls] == list(map(len, contents))
        dropout = Fraction(level.dropout_threshold, PROBABILITY_STEPS)
        probability = (dropout if is_dropped else 1 - dropout) * compute_subset_probability(len(indexes), level)
        distribution[output] = distribution.get(output, 0) + probability
    return distribution


@pytest.mark.parametrize("level", [SMALL_LEVEL, LAYOUT.get_level(8000), LAYOUT.get_level(64_000)])
def test_draws_make_each_cell_an_independent_decoy(level):
    """The probability that no draw hits a set, for every size of the set, determines the whole distribution."""
    limits = [0, *map(int.from_bytes, tabulate_draw_counts(level.index_count, level.decoy_threshold)), 2**256]
    for size in (1, 2, 3, 4, level.cell_count // 4):
        miss_probability = 1 - Fraction(size, level.index_count)
        weights = (upper - lower for lower, upper in itertools.pairwise(limits))
        probability = sum(weight * miss_probability**count for count, weight in enumerate(weights)) / 2**256
        assert abs(probability - (1 - Fraction(level.decoy_threshold, PROBABILITY_STEPS)) ** size) < 2**-250


def test_exact_privacy_loss_on_a_small_grid_meets_the_cost(monkeypatch):
    distributions = [enumerate_distribution(cells, SMALL_LEVEL, monkeypatch) for cells in SMALL_INPUTS]
    assert all(len(distribution) == 16 and sum(distribution.values()) == 1 for distribution in distributions)
    ratios = [
        max(probabilities := [distribution[output] for distribution in distributions]) / min(probabilities)
        for output in distributions[0]
    ]
    assert 1.999 < math.log(max(ratios)) <= 2


@pytest.mark.parametrize("cells", [(), (2,), (1, 3), (0, 0, 3), (3, 1, 0)])
def test_sampler_draws_the_enumerated_distribution(cells, monkeypatch):
    with monkeypatch.context() as patches:
        expected = enumerate_distribution(cells, SMALL_LEVEL, patches)
    outputs = [tuple(sample_cells(build_clean_cells(cells), SMALL_LEVEL).tolist()) for _ in range(10_000)]
    counts = [outputs.count(output) for output in expected]
    assert stats.chisquare(counts, [10_000 * float(value) for value in expected.values()]).pvalue > 1e-6


@pytest.mark.parametrize("cost", levels.LEVEL_COSTS)
def test_payloads_have_the_declared_decoys_dropout_and_clip(cost):
    level, clean_cells, count = LAYOUT.get_level(cost), np.arange(MAX_CELL_COUNT, dtype=np.int32) * 1000, 4000
    is_released = np.zeros((count, LAYOUT.grid.cell_count), np.bool_)
    for row in is_released:
        row[LAYOUT.decode_payload(create_release(clean_cells, cost=cost, layout=LAYOUT).payload)] = True
    kept_cells = clean_cells[: level.max_cell_count]
    decoys = np.delete(is_released, kept_cells, 1)
    assert stats.binomtest(int(decoys.sum()), decoys.size, level.decoy_probability).pvalue > 1e-6
    assert stats.chisquare([part.sum() for part in np.split(decoys[:, :37_000], 100, 1)]).pvalue > 1e-6
    assert decoys.sum(1).var() == pytest.approx(decoys.sum(1).mean(), rel=0.12)
    assert decoys[:, clean_cells[level.max_cell_count :] - level.max_cell_count].sum() <= count * 0.04
    dropout_count = int((~is_released[:, kept_cells].all(1)).sum())
    assert stats.binomtest(dropout_count, count, level.dropout_probability).pvalue > 1e-6


def test_report_of_a_missed_tick_is_noised_like_any_cell():
    level, count = LAYOUT.get_level(8000), 20_000
    for clean_cells, kept_probability in ((None, 1 - level.dropout_probability), (build_clean_cells([5]), 0)):
        releases = [create_release(clean_cells, cost=level.cost, layout=LAYOUT) for _ in range(count)]
        expected = kept_probability + (1 - kept_probability) * level.decoy_probability
        assert stats.binomtest(sum(entry.reports_miss for entry in releases), count, expected).pvalue > 1e-6
        is_sent = np.array([LAYOUT.cell_count in np.frombuffer(entry.payload, level.index_dtype) for entry in releases])
        is_reported = np.array([entry.reports_miss for entry in releases])
        is_full = np.array([not entry.payload.endswith(b"\xff\xff") for entry in releases])
        assert not is_sent[~is_reported].any() and is_sent[is_reported & ~is_full].all()
        # A full payload omits the cell in about one release of 10,000.
        assert stats.binomtest(int(is_sent.sum()), count, expected).pvalue > 1e-6


def test_payload_and_report_of_a_miss_are_functions_of_the_sampled_cells(monkeypatch):
    """The bound is proved for `sample_cells`, so nothing after it may read whether the tick was missed."""
    for sampled_cells in ([], [5], [LAYOUT.cell_count], [5, LAYOUT.cell_count]):
        monkeypatch.setattr(release, "sample_cells", lambda *_, cells=sampled_cells: np.array(cells, np.intp))
        missed, encoded = (create_release(cells, cost=8000, layout=LAYOUT) for cells in (None, build_clean_cells([7])))
        assert missed == encoded
    assert all(level.cell_count == LAYOUT.cell_count + 1 for level in LAYOUT.levels.values())


@pytest.mark.parametrize("class_count", [1, 3, 6, 20, 128])
def test_every_level_of_any_class_count_meets_its_cost_and_fits_a_datagram(class_count):
    for cost, level in get_layout((0.0,) * class_count).levels.items():
        odds = (1 - level.dropout_probability) / level.dropout_probability
        assert math.log1p(odds / level.decoy_probability**level.max_cell_count) <= cost / 1000
        assert level.payload_size_bytes <= 1120


def test_level_with_too_few_decoys_cannot_be_constructed():
    level = LAYOUT.get_level(32_000)
    fields = {"cost": level.cost, "cell_count": level.cell_count, "dropout_threshold": level.dropout_threshold}
    for max_cell_count, decoy_threshold in [(5, level.decoy_threshold - 1), (6, level.decoy_threshold), (1, 0)]:
        with pytest.raises(ValueError, match="exceeds its cost"):
            Level(**fields, max_cell_count=max_cell_count, decoy_threshold=decoy_threshold)


@given(st.lists(st.integers(-(2**31), 2**31 - 1), max_size=MAX_CELL_COUNT), st.sampled_from(levels.LEVEL_COSTS))
def test_payload_size_depends_only_on_the_level(cells, cost):
    for clean_cells in (None, build_clean_cells(cells)):
        payload = create_release(clean_cells, cost=cost, layout=LAYOUT).payload
        assert len(payload) == LAYOUT.get_level(cost).payload_size_bytes


def test_sampler_runs_the_same_instructions_for_any_clean_cells():
    def trace_instructions(clean_cells):
        offsets = []

        def record_instruction(frame, event, _):
            frame.f_trace_opcodes = True
            offsets.append((frame.f_code.co_name, frame.f_lasti))
            return record_instruction

        previous_trace = sys.gettrace()
        gc.disable()  # a collection could run the finalizers of other tests' objects
        sys.settrace(record_instruction)
        try:
            sample_cells(clean_cells, LAYOUT.get_level(32_000))
        finally:
            sys.settrace(previous_trace)
            gc.enable()
        return tuple(offsets)

    sample_cells(build_clean_cells(()), LAYOUT.get_level(32_000))  # the first call fills the level's caches
    inputs = [(), (5,), range(MAX_CELL_COUNT), (2**31 - 1, -(2**31))] * 10
    assert len({trace_instructions(build_clean_cells(cells)) for cells in inputs}) == 1


def test_only_the_mechanism_constructs_a_release_and_only_at_a_level():
    with pytest.raises(TypeError, match="only by create_release"):
        Release(b"", 8000, False, object())
    with pytest.raises(ValueError, match="cost must be one of"):
        create_release(None, cost=7999, layout=LAYOUT)
