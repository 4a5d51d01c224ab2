import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.common.errors import UnavailableError
from dpsplit.device.source.time_axis import TimeAxis

RATES = st.sampled_from([1, 5, 15, 30])
JUMPS_S = st.sampled_from([-10_800, -3, -1.5, 1.5, 3, 60, 10_800])


def convert_timestamps(timestamps_s, arrival_times_s):
    axis = TimeAxis()
    return [axis.convert_timestamp(*pair) for pair in zip(1000 + np.array(timestamps_s), arrival_times_s, strict=True)]


@given(RATES, st.lists(st.floats(0, 3), min_size=40, max_size=40))
def test_regular_timestamps_pass_whatever_the_delays(fps, delays_s):
    times_s = np.arange(40) / fps
    arrival_times_s = np.maximum.accumulate(times_s + delays_s)
    assert convert_timestamps(times_s, arrival_times_s)[2:] == pytest.approx(times_s[2:])


@given(RATES, JUMPS_S, st.integers(3, 30), st.sampled_from([1, 2, 99]))
def test_outliers_and_steps_are_removed(fps, jump_s, index, length):
    times_s = np.arange(40) / fps
    timestamps_s = times_s.copy()
    timestamps_s[index : index + length] += jump_s
    assert convert_timestamps(timestamps_s, times_s) == pytest.approx(times_s)


@pytest.mark.parametrize("jump_s", [-0.2, -0.1, 0.1, 0.2])
def test_small_outliers_do_not_accumulate(jump_s):
    times_s = np.arange(300) / 15
    assert convert_timestamps(times_s + jump_s * (np.arange(300) % 10 == 9), times_s) == pytest.approx(times_s)


@pytest.mark.parametrize("pattern", [[0, 0], [0, 0, 0], [0, 1, 2, 2, 4]])
@pytest.mark.parametrize("fps", [5, 15, 30])
@pytest.mark.parametrize("start", [0, 1, 2])
def test_repeated_timestamps_are_spread(pattern, fps, start):
    times_s = np.arange(60) / fps
    timestamps_s = [(index - index % len(pattern) + pattern[index % len(pattern)]) / fps for index in range(60)]
    converted_s = convert_timestamps(timestamps_s[start:], times_s[start:])
    assert np.diff(converted_s[12:]) == pytest.approx(1 / fps)


def test_gaps_jitter_and_changes_of_rate_are_kept():
    times_s = np.cumsum([0, *[1 / 15] * 20, 3, *[0.05, 0.083] * 10, *[1] * 12, *[1 / 30] * 20, 2 / 30, 1 / 30])
    assert convert_timestamps(times_s, times_s) == pytest.approx(times_s)


def test_restart_after_a_pause_keeps_pace_with_real_time():
    times_s = np.arange(40) / 10 + 3 * (np.arange(40) >= 20)
    assert convert_timestamps(np.arange(40) % 20 / 10, times_s)[21:] == pytest.approx(times_s[21:])


@given(st.lists(st.tuples(st.floats(-20, 20), st.floats(0, 2)), max_size=30))
def test_times_always_rise(frames):
    axis = TimeAxis()
    times_s = []
    try:
        for (timestamp_s, _), arrived_at_s in zip(frames, np.cumsum([step for _, step in frames]), strict=True):
            times_s.append(axis.convert_timestamp(timestamp_s, arrived_at_s))
    except UnavailableError:
        assert times_s[-1] > 5
    assert (np.diff(times_s) > 0).all()


def test_constant_timestamp_ends_the_connection():
    with pytest.raises(UnavailableError, match="have not advanced for 5 s"):
        convert_timestamps([0] * 200, np.arange(200) / 15)
