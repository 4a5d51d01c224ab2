import numpy as np
import pytest

from dpsplit.detector.model import load_packaged_model
from dpsplit.tools.audit.timing import TimingCase, TimingSettings, measure_information, run_timing_audit


@pytest.mark.parametrize(("flip_probability", "expected_bits"), [(0, 1), (0.11, 0.5), (0.5, 0)])
@pytest.mark.parametrize("offset", [-1, 12])
def test_estimate_is_the_capacity_of_a_binary_symmetric_channel(flip_probability, expected_bits, offset):
    random = np.random.default_rng(0)
    bits = random.integers(2, size=5000)
    values = np.roll(bits, -offset) ^ (random.random(5000) < flip_probability)
    information = measure_information(values.astype(float), np.arange(5000), bits)
    assert information == pytest.approx(5000 * expected_bits, rel=0.06)


def test_empty_slots_after_the_last_frame_hold_no_information():
    bits, frame_numbers = np.random.default_rng(0).integers(2, size=5000), np.arange(4030).clip(max=4000)
    assert measure_information((frame_numbers == 4000).astype(float), frame_numbers, bits) == 0


@pytest.mark.cluster
def test_device_replays_the_outages_and_their_headers_do_not_leak():
    case = TimingCase("live", has_output=False, is_training=False, cuts_link=True)
    (row,) = run_timing_audit(TimingSettings(model=load_packaged_model(), duration_s=50), [case])["cases"]
    assert row["segment_count"] > 0 and row["replayed_release_count"] > 0
    assert [row["bits_per_s_by_feature"][name] for name in ("replayed_cost", "replayed_size_bytes")] == [0, 0]


@pytest.mark.cluster
def test_control_leaks_and_the_headers_of_a_real_camera_do_not():
    cases = [TimingCase(source, has_output=True, is_training=False) for source in ("control", "live")]
    report = run_timing_audit(TimingSettings(model=load_packaged_model(), duration_s=70), cases)
    control, live = report["cases"]
    assert control["bits_per_s"] > 0
    assert live["closed_connection_count"] > 0 and live["hedge_count"] > 0
    assert [live["bits_per_s_by_feature"][name] for name in ("cost", "size_bytes")] == [0, 0]
    # Scheduling varies these. Chance reaches 30 bits with probability 1e-8, and the audit's limit with 1e-4.
    for name in ("remaining_ms", "interval_s", "transmission_count", "close_time_s", "later_close_time_s"):
        assert live["bits_per_s_by_feature"][name] * live["duration_s"] < 30, name
