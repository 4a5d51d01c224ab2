import numpy as np
import pytest

from dpsplit.edge import load


def record_batch(estimator, duration_s, *, cpu_time_s):
    estimator.record_chunk(240, 240, 0)
    estimator.record_batch(duration_s, cpu_time_s)


@pytest.fixture
def estimator():
    """That of a worker with a capacity of about 10,000 frames/s."""
    estimator = load.LoadEstimator()
    for _ in range(600):
        record_batch(estimator, 0.024, cpu_time_s=0.024)
    return estimator


def test_worker_stops_taking_devices_before_it_moves_any(estimator):
    signs = [np.sign(estimator.compute_spare_frame_rate(rate, now_s=1)) for rate in (6000, 7000, 9200)]
    assert signs == [1, 0, -1]
    assert estimator.compute_spare_frame_rate(9200 + estimator.compute_spare_frame_rate(9200, 1), now_s=1) == 0


def test_worker_takes_more_load_when_all_edges_are_busy(estimator):
    signs = []
    for fleet_utilization in (0.3, 0.75):
        estimator.target_utilization = load.compute_target_utilization(fleet_utilization)
        signs.append(np.sign(estimator.compute_spare_frame_rate(7600, now_s=1)))
    assert signs == [-1, 1]


@pytest.mark.parametrize(
    ("waits_s", "is_overloaded"),
    [
        (np.linspace(0.002, 0.06, 60), True),
        (np.full(60, 0.06), True),
        (np.linspace(0.09, 0.002, 150), False),
        (np.interp(np.arange(90), [0, 10, 90], [0.01, 0.05, 0.02]), False),
        (np.tile(np.linspace(0.06, 0, 33), 10), False),
        (np.full(500, 0.005), False),
    ],
    ids=["rising", "constant", "after_a_stall", "after_a_peak", "bursts", "short"],
)
def test_only_a_standing_backlog_is_an_overload(estimator, waits_s, is_overloaded):
    for index, wait_s in enumerate(waits_s):
        estimator.record_backlog(wait_s, now_s=1 + 0.002 * index)
    assert estimator.is_saturated(now_s=1.5) == is_overloaded
    assert (estimator.max_wait_s == load.OVERLOAD_WAIT_S) == is_overloaded
    assert (estimator.compute_spare_frame_rate(100, now_s=1.5) < 0) == is_overloaded


def test_saturation_outlasts_an_overload(estimator):
    for wait_s, now_s in ((0.05, 1), (0.05, 1.2), (0, 1.3)):
        estimator.record_backlog(wait_s, now_s)
    assert estimator.max_wait_s == np.inf
    assert estimator.is_saturated(now_s=2) and not estimator.is_saturated(now_s=2.3)


def test_one_stall_does_not_lower_the_capacity(estimator):
    record_batch(estimator, 10, cpu_time_s=0.024)
    assert estimator.frame_duration_s == pytest.approx(1e-4, rel=0.02)


@pytest.mark.parametrize("stall_s", [0, 0.3])
def test_lasting_overload_shows_the_capacity(estimator, stall_s):
    """The worker gets a fifth of a core."""
    now_s = 1
    for index in range(50):
        duration_s = 0.01 + stall_s * (index == 20)
        estimator.record_chunk(18, 26, 8)
        estimator.record_backlog(0.05, now_s)
        estimator.record_batch(duration_s, 0.002)
        now_s += duration_s
        estimator.measure_capacity(now_s)
    assert estimator.max_chunk_size == pytest.approx(20, abs=1)
    assert estimator.compute_max_frame_rate(now_s) == pytest.approx(2000, rel=0.1)
    assert estimator.compute_spare_frame_rate(6000, now_s) == pytest.approx(0.68 * 2000 - 6000, rel=0.05)
    assert estimator.compute_max_frame_rate(now_s + 5) == pytest.approx(10_000, rel=0.1)


def test_saturation_without_losses_does_not_lower_the_capacity(estimator):
    for index in range(100):
        estimator.record_chunk(20, 20, index == 15)
        estimator.record_backlog(0.05 * (index < 20), 1 + 0.01 * index)
        estimator.record_batch(0.002, 0.002)
        estimator.measure_capacity(1 + 0.01 * index)
    assert estimator.is_saturated(2) and estimator.compute_max_frame_rate(2) == pytest.approx(10_000)


@pytest.mark.parametrize("excess_count", [1, -1])
def test_only_a_growing_queue_saturates(estimator, excess_count):
    for index in range(45):
        estimator.record_queue(1000, excess_count, 1 + 0.01 * index)
    assert estimator.is_saturated(1.5) == (excess_count > 0)


def test_capacity_follows_the_share_of_a_core(estimator):
    for _ in range(2400):
        record_batch(estimator, 0.036, cpu_time_s=0.024)
    assert estimator.frame_duration_s == pytest.approx(1.5e-4, rel=0.02)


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
        estimator.record_chunk(200, 200, missed_count)
        estimator.end_rate_window()
        verdicts.append(estimator.compute_spare_frame_rate(200, now_s=1) < 0)
    assert verdicts == [False, False, False, False, True, False]


def test_shared_core_does_not_shrink_the_chunks(estimator):
    for _ in range(2400):
        record_batch(estimator, 0.1, cpu_time_s=0.024)
    assert estimator.max_chunk_size == pytest.approx(20, abs=1)


def test_stall_of_a_mostly_idle_worker_sheds_almost_no_load(estimator):
    """The worker refuses what 0.1 s have queued, and then serves 2,000 frames/s."""
    for now_s in (1, 1.1):
        estimator.record_backlog(0.05, now_s)
        estimator.measure_capacity(now_s - 1e-6)
    estimator.record_chunk(20, 220, 200)
    for index in range(100):
        estimator.record_idle_time(0.008)
        estimator.record_chunk(20, 20, 0)
        estimator.record_batch(0.002, 0.002)
        estimator.measure_capacity(1.11 + 0.01 * index)
        assert -20 < estimator.compute_spare_frame_rate(2000, now_s=1.11 + 0.009 * index) < 0


@pytest.mark.parametrize(("frame_rate", "has_excess"), [(2000, False), (4000, True)])
def test_limit_moves_no_device_once_the_worker_carries_all_frames_again(estimator, frame_rate, has_excess):
    """For 0.6 s it runs 1,000 frames/s and refuses many. Then it refuses none of 2,000."""
    for index in range(140):
        now_s = 1 + 0.01 * index
        estimator.record_chunk(*(10, 10, 10) if index < 60 else (20, 20, 0))
        estimator.record_backlog(0.05 * (index < 60), now_s)
        estimator.record_batch(0.002, 0.002)
        estimator.measure_capacity(now_s)
        if index == 60:
            assert estimator.compute_spare_frame_rate(frame_rate, now_s) < -1000
    assert (estimator.compute_spare_frame_rate(frame_rate, now_s) < -20) == has_excess
    assert estimator.compute_spare_frame_rate(frame_rate, now_s + 2) <= 0


@pytest.mark.parametrize(("cpu_time_s", "is_stall"), [(0.001, True), (0.003, True), (0.007, False)])
def test_long_batch_on_a_small_share_of_a_core_is_no_stall(cpu_time_s, is_stall):
    assert (load.compute_stall_duration_s(0.1, cpu_time_s) > load.MIN_STALL_DURATION_S) == is_stall


def test_lasting_losses_correct_a_first_measurement_that_is_too_high(estimator):
    """Its devices back off, so it refuses only one release in twenty."""
    for index in range(200):
        now_s = 1 + 0.01 * index
        frame_count = 80 if index < 40 else 40
        estimator.record_chunk(frame_count, frame_count, frame_count // 20)
        estimator.record_backlog(0.05, now_s)
        estimator.record_batch(0.004, 0.004)
        estimator.measure_capacity(now_s)
    assert estimator.compute_max_frame_rate(now_s) == pytest.approx(4000, rel=0.1)
