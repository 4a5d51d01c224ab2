import math
from fractions import Fraction

import opendp.prelude as opendp
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy.stats import norm

from dpsplit.privacy import accounting
from dpsplit.privacy.profiles import get_profile

opendp.enable_features("contrib")


def compute_opendp_epsilon(rho, delta):
    space = opendp.atom_domain(T=float, nan=False), opendp.absolute_distance(T=float)
    measurement = opendp.m.make_gaussian(*space, scale=1 / math.sqrt(2 * rho))
    return opendp.c.make_zCDP_to_approxDP(measurement).map(1.0).epsilon(delta)


@pytest.mark.parametrize("delta", [1e-3, 1e-6, 1e-10])
@pytest.mark.parametrize("rho", [1e-4, 0.01, 0.25, 1, 8, 32, 158, 4000])
def test_epsilon_equals_opendp(rho, delta):
    expected = compute_opendp_epsilon(rho, delta)
    assert accounting.compute_epsilon(rho=rho, delta=delta) == pytest.approx(expected, rel=1e-6)


@given(st.floats(1e-3, 200))
def test_epsilon_is_not_below_the_exact_gaussian_curve(rho):
    epsilon, mu = accounting.compute_epsilon(rho=rho), math.sqrt(2 * rho)
    exact_delta = norm.cdf(mu / 2 - epsilon / mu) - math.exp(epsilon + norm.logcdf(-mu / 2 - epsilon / mu))
    assert exact_delta <= accounting.DEFAULT_DELTA


@pytest.mark.parametrize(("name", "epsilon"), [("strict", 2), ("balanced", 8), ("accurate", 64)])
def test_largest_update_keeps_a_training_frame_within_its_epsilon(name, epsilon):
    rho = 4 * accounting.convert_cost_to_rho(get_profile(name).max_update_cost)
    assert compute_opendp_epsilon(rho, 1e-6) <= epsilon < compute_opendp_epsilon(rho + 5e-6, 1e-6)


@given(st.floats(0.01, 1000))
def test_update_cost_is_rounded_up(noise_multiplier):
    exact_cost = accounting.COST_PER_RHO / (2 * Fraction(noise_multiplier) ** 2)
    assert exact_cost <= accounting.compute_update_cost(noise_multiplier=noise_multiplier) < exact_cost + 1
