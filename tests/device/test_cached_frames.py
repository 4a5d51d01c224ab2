"""An RTSP server that starts at a cached keyframe, and sends faster than real time until its stream is live."""

import numpy as np
import pytest

from tests.device.test_slot_schedules import LiveRun
from tests.support.noise import seed_noise
from tests.support.open_bugs import OpenBugError, expect_open_bug

FPS = 10
CACHE_AGE_S = 4


def count_missed_slots(speed_factor):
    """Return how many frames miss their slots after the stream has become live."""
    times_s = np.arange(40 * FPS) / FPS
    delays_s = np.maximum(CACHE_AGE_S - times_s * (1 - 1 / speed_factor), 0)
    with seed_noise("cached frames"):
        run = LiveRun(times_s, delays_s - CACHE_AGE_S, fps=FPS)
    return np.count_nonzero(np.isinf(run.list_waits_s(np.count_nonzero(delays_s))))


def test_live_frames_after_a_burst_of_cached_ones_have_their_slots():
    assert count_missed_slots(speed_factor=100) <= 5


@pytest.mark.xfail(reason="bug 1360: frames miss their slots after a paced catch-up", raises=OpenBugError)
def test_live_frames_after_a_paced_catch_up_have_their_slots():
    missed_count = count_missed_slots(speed_factor=2)
    with expect_open_bug():
        assert missed_count <= 5
