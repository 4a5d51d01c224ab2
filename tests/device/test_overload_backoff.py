import pytest

from dpsplit.device.link.overload_backoff import MAX_RECOVERY_S, OverloadBackoff


@pytest.mark.parametrize(
    ("stall_count", "elapsed_s", "expected_count"),
    [(0, 0, 100), (2, 0, 100), (3, 0, 50), (50, 0, 20), (50, MAX_RECOVERY_S + 0.01, 100)],
)
def test_released_fraction_falls_with_refusals_and_recovers(stall_count, elapsed_s, expected_count):
    backoff = OverloadBackoff()
    for age in reversed(range(stall_count)):
        for _ in range(3):
            backoff.observe_refusal(1000 - 0.3 * age)
    released_count = sum(backoff.admit_frame(1000 + elapsed_s + 1e-6) for _ in range(100))
    assert released_count == expected_count


def test_four_refusals_in_a_row_halve_the_rate_at_once():
    backoff = OverloadBackoff()
    for index in range(4):
        backoff.observe_refusal(1000 + index / 15)
    assert sum(backoff.admit_frame(1000.2) for _ in range(100)) == 50
