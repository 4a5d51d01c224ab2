import decimal
import os
import secrets
import subprocess
import sys

import numpy as np
import pytest
from scipy.stats import chisquare

from dpsplit.privacy import sampler

# Noise is never seeded, so each statistical test has this false-positive probability.
SIGNIFICANCE = 1e-9


def compute_fit_probability(samples, sigma):
    support = np.arange(-12 * sigma, 12 * sigma + 1)
    weights = np.exp(-(support**2) / (2 * sigma**2))
    edges = np.unique(np.concatenate([support[:1], np.linspace(-2.5 * sigma, 2.5 * sigma, 200).round(), support[-1:]]))
    expected = np.histogram(support, edges, weights=weights / weights.sum())[0] * len(samples)
    return chisquare(np.histogram(samples, edges)[0], expected).pvalue


@pytest.mark.parametrize("sigma", [1, 2, 41, 2048, 8192])
def test_samples_have_the_discrete_gaussian_distribution(sigma):
    samples = sampler.sample_discrete_gaussian(sigma=sigma, count=2_000_000)
    assert compute_fit_probability(samples, sigma) > SIGNIFICANCE
    assert abs(np.corrcoef(samples[1:], samples[:-1])[0, 1]) < 0.005


def test_fit_rejects_a_scale_that_is_one_percent_too_small():
    assert compute_fit_probability(sampler.sample_discrete_gaussian(sigma=2028, count=2_000_000), 2048) < SIGNIFICANCE


def test_low_bits_are_uniform():
    samples = sampler.sample_discrete_gaussian(sigma=2048, count=1_000_000)
    assert chisquare(np.bincount(samples % 64)).pvalue > SIGNIFICANCE


@pytest.mark.parametrize(("sigma", "bit_count"), [(1, 64), (7, 64), (300, 64), (7, 512)])
def test_table_is_within_two_units_of_the_exact_cdf(sigma, bit_count):
    table = sampler.tabulate_cdf(sigma, bit_count)
    first_value = -(len(table) // 2)
    with decimal.localcontext(prec=bit_count // 3 + 30):
        support = range(2 * first_value, -2 * first_value + 1)
        weights = {value: (decimal.Decimal(-value * value) / (2 * sigma * sigma)).exp() for value in support}
        total, partial_sum = sum(weights.values()), 0
        for value, weight in weights.items():
            partial_sum += weight
            if 0 <= value - first_value < len(table):
                assert abs(table[value - first_value] - partial_sum / total * 2**bit_count) < 2


def test_refinement_alone_has_the_distribution():
    samples = np.array([sampler.refine_sample(2, secrets.randbits(2), 2) for _ in range(20_000)])
    assert compute_fit_probability(samples, 2) > SIGNIFICANCE


@pytest.mark.parametrize("sigma", [1, 50, 2048])
def test_guide_table_agrees_with_plain_inversion(sigma):
    prefixes = np.random.default_rng(0).integers(0, 2**64, 200_000, np.uint64)
    prefixes[:1000] >>= np.uint64(30)
    prefixes[-1000:] = ~prefixes[:1000]
    table = sampler.tabulate_cdf(sigma, 64)
    expected = np.array(table[:-1], np.uint64).searchsorted(prefixes, "right") - len(table) // 2
    np.testing.assert_array_equal(sampler.invert_prefixes(sigma, prefixes), expected)


@pytest.mark.parametrize("sigma", [1, 2, 3, 41, 700, 8192, sampler.MAX_SIGMA])
def test_both_ends_of_every_interval_give_its_sample_and_every_boundary_is_refined(sigma, monkeypatch):
    monkeypatch.setattr(sampler, "refine_sample", lambda *arguments: 2**40)
    table = sampler.tabulate_cdf(sigma, 64)
    values = np.arange(-6 * sigma, 6 * sigma)
    starts, ends = (np.array(table[:-1], np.uint64)[values + len(table) // 2 + offset] for offset in (-1, 0))
    for prefixes in (starts + 3, starts + (ends - starts) // 1000, ends - (ends - starts) // 1000, ends - 3):
        np.testing.assert_array_equal(sampler.invert_prefixes(sigma, prefixes), values)
    assert (sampler.invert_prefixes(sigma, np.concatenate([starts - 2, starts + 2])) == 2**40).all()


def test_prefix_on_a_boundary_is_decided_by_further_bits():
    table = sampler.tabulate_cdf(3, 64)
    samples = sampler.invert_prefixes(3, np.full(2000, table[len(table) // 2], np.uint64))
    assert set(samples) == {0, 1}


def test_tails_are_not_truncated():
    low, high = sampler.invert_prefixes(3, np.array([0, 2**64 - 1], np.uint64))
    assert low < -8 * 3 and high > 8 * 3


FORKING_SCRIPT = """
import os
from dpsplit.privacy.layout import get_layout
from dpsplit.privacy.release import create_release
from dpsplit.privacy.sampler import sample_discrete_gaussian

def draw_noise():
    release = create_release(None, cost=8000, layout=get_layout((0,)))
    return sample_discrete_gaussian(sigma=2048, count=8).tolist(), release.payload

draw_noise()
for _ in range(1000):
    if os.fork() == 0:
        print(*draw_noise(), sep="\\n", flush=True)
        os._exit(0)
    os.wait()
"""


def test_forked_processes_share_no_noise():
    assert len(set(subprocess.check_output([sys.executable, "-c", FORKING_SCRIPT]).splitlines())) == 2000


def test_each_call_takes_a_256_bit_key_from_the_kernel(monkeypatch):
    sizes, read_random_bytes = [], os.urandom
    monkeypatch.setattr(os, "urandom", lambda size: sizes.append(size) or read_random_bytes(size))
    for _ in range(2):
        sampler.sample_discrete_gaussian(sigma=2, count=5)
    assert sizes == [32, 32]
