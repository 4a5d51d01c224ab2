import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy.stats import binom

from dpsplit.tools.simulation.checker import arithmetic, statistics


@pytest.mark.parametrize(("sigma", "code_steps"), [(2, 1), (50, 100), (2048, 64)])
def test_quantiles_of_correct_noise_are_uniform_under_any_quantisation_and_saturation(sigma, code_steps):
    generator, support = np.random.default_rng(0), np.arange(-10 * sigma, 10 * sigma + 1)
    weights = np.exp(-0.5 * (support / sigma) ** 2)
    clean_values = generator.integers(-3 * sigma, 3 * sigma, 1_000_000)
    codes = np.clip(
        (clean_values + generator.choice(support, 1_000_000, p=weights / weights.sum())) // code_steps, -4, 3
    )
    lower_limits = np.where(codes == -4, -(2**40), codes * code_steps) - clean_values
    upper_limits = np.where(codes == 3, 2**40, (codes + 1) * code_steps) - clean_values
    quantiles = statistics.draw_quantiles(lower_limits, upper_limits, sigma=sigma, generator=generator)
    assert statistics.is_uniform(statistics.count_quantiles(quantiles))
    assert statistics.has_independent_signs(quantiles[:20_000] > 0.5)


@given(st.lists(st.integers(0, 10), min_size=1, max_size=30))
def test_window_excess_equals_the_maximum_over_all_windows(costs):
    expected = [
        max(sum(costs[start : end + 1]) - 4 * (end - start) for start in range(end + 1)) for end in range(len(costs))
    ]
    assert arithmetic.compute_window_excesses(np.array(costs), np.full(len(costs), 4)).tolist() == expected


@pytest.mark.parametrize(("trial_count", "probability"), [(37_335, 0.0026), (2000, 0.1), (500, 0.001)])
def test_counts_are_refused_only_beyond_the_false_alarm_probability(trial_count, probability):
    mean, counts = trial_count * probability, range(trial_count)
    first_excess = next(count for count in counts if statistics.exceeds_mean(count, mean))
    assert 1e-26 < binom.sf(first_excess - 1, trial_count, probability) < statistics.FALSE_ALARM_PROBABILITY
    deficits = [count for count in counts if statistics.is_below_mean(count, mean)]
    assert bool(deficits) == (mean > statistics.SURPRISAL_LIMIT)
    assert binom.cdf(max(deficits, default=-1), trial_count, probability) < statistics.FALSE_ALARM_PROBABILITY
