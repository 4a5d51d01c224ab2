import numpy as np
import pytest

from dpsplit.edge import load


def record_batch(estimator, duration_s, *, cpu_time_s):
    estimator.record_chunk(240)
    estimator.record_batch(duration_s, cpu_time_s)


@pytest.fixture
def estimator():
    """That of a worker with a capacity of about 10,000 frames/s."""
    estimator = load.LoadEstimator()
    for _ in range(600):
        record_batch(estimator, 0.024, cpu_time_s=0.024)
    return estimator


def test_worker_stops_taking_devices_before_it_moves_any_and_moves_them_before_it_refuses(estimator):
    signs = [np.sign(estimator.compute_spare_frame_rate(rate, now_s=1)) for rate in (6000, 7000, 9200)]
    assert signs == [1, 0, -1]
    assert estimator.admit_releases(9200 // 20, now_s=1) == 9200 // 20
    assert estimator.compute_spare_frame_rate(9200 + estimator.compute_spare_frame_rate(9200, 1), now_s=1) == 0


def test_worker_takes_more_load_when_all_edges_are_busy(estimator):
    signs = []
    for fleet_utilization in (0.3, 0.75):
        estimator.target_utilization = load.compute_target_utilization(fleet_utilization)
        signs.append(np.sign(estimator.compute_spare_frame_rate(7600, now_s=1)))
    assert signs == [-1, 1]


def test_batches_are_shorter_while_an_overload_lasts(estimator):
    counts = [estimator.admit_releases(2000, now_s) for now_s in (1, 1.5, 1.5 + load.OVERLOAD_DURATION_S)]
    assert counts == pytest.approx([1000, 350, 1000], abs=3)


def test_lasting_slow_batches_saturate_a_worker_and_one_stall_does_not(estimator):
    record_batch(estimator, 10, cpu_time_s=0.024)
    assert estimator.frame_duration_s == pytest.approx(1e-4, rel=0.02)
    assert not estimator.is_saturated(now_s=1)
    for _ in range(20):
        record_batch(estimator, 0.06, cpu_time_s=0.024)
    assert estimator.compute_spare_frame_rate(100, now_s=1) < 0


def test_capacity_follows_the_share_of_a_core(estimator):
    for _ in range(2400):
        record_batch(estimator, 0.036, cpu_time_s=0.024)
    assert estimator.frame_duration_s == pytest.approx(1.5e-4, rel=0.02)


@pytest.mark.parametrize(
    ("frame_rate", "remaining_times_ms", "expected_s"),
    [(15, [110], 0.002), (9000, [110] * 100, 0.004), (9000, [110] * 95 + [10] * 5, 0.00263)],
)
def test_batch_interval_follows_the_load_and_the_least_time(estimator, frame_rate, remaining_times_ms, expected_s):
    estimator.admit_releases(frame_rate, now_s=1)
    estimator.end_rate_window(1, np.array(remaining_times_ms))
    assert estimator.batch_interval_s == pytest.approx(expected_s, rel=0.01)


def test_repeated_stalls_make_an_idle_worker_slow_until_they_end(estimator):
    for time_s in np.arange(1, 20, 1.0):
        estimator.record_stall(time_s)
        assert not estimator.describe_slowness(time_s)
    for time_s in np.arange(30, 32, 0.2):
        estimator.record_stall(time_s)
    assert "kept from running" in estimator.describe_slowness(34)
    assert estimator.compute_spare_frame_rate(0, 34) == 0 > estimator.compute_spare_frame_rate(15, 34)
    assert not estimator.describe_slowness(35) and estimator.compute_spare_frame_rate(15, 35) > 0


def test_lasting_missed_deadlines_make_a_worker_slow_at_any_cpu_use(estimator):
    verdicts = []
    for missed_count in (100, 0, 10, 10, 10, 1):
        estimator.admit_releases(200, now_s=1)
        estimator.missed_count = missed_count
        estimator.end_rate_window(1, np.full(10, 100))
        verdicts.append(estimator.compute_spare_frame_rate(200, now_s=1) < 0)
    assert verdicts == [False, False, False, False, True, False]
