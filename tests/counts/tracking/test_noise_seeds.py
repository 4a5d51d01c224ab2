"""Counting tests under other draws of the noise than their own."""

from tests.counts.tracking import test_counting
from tests.support.noise import seed_noise


def test_count_after_a_takeover_holds_for_any_seed():
    for seed in range(30):
        with seed_noise(seed):
            test_counting.test_new_session_counts_the_people_who_pass_parked_cars_from_its_second_second_on()
