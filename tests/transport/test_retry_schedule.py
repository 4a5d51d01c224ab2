import numpy as np
import pytest

from dpsplit.protocol.datagram_calls import MAX_DEFERRAL_MS
from dpsplit.transport.retry_schedule import RETRY_RATE_PER_S, RetrySchedule


def test_deferred_callers_return_at_the_retry_rate():
    schedule = RetrySchedule()
    due_times_s = [now_s + schedule.reserve_delay_s(now_s) for now_s in np.linspace(0, 2, 20_000)]
    assert np.diff(due_times_s) == pytest.approx(1 / RETRY_RATE_PER_S)


def test_flood_delays_no_caller_beyond_the_limit_and_is_forgotten():
    schedule = RetrySchedule()
    assert 1000 * max(schedule.reserve_delay_s(0) for _ in range(100_000)) <= MAX_DEFERRAL_MS
    assert schedule.reserve_delay_s(MAX_DEFERRAL_MS / 1000) == pytest.approx(RetrySchedule().reserve_delay_s(0))
