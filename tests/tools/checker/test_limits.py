import dataclasses

import pytest

from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import PROFILE_EPSILONS, get_profile
from dpsplit.tools.simulation.checker.arithmetic import derive_limits
from tests.support import scripted_history


@pytest.mark.parametrize("options", [{}, {"rate_fraction": 0.5, "burst_frame_count": 75}, {"burst_frame_count": 0}])
def test_derived_limits_equal_those_of_a_device(options):
    for name in PROFILE_EPSILONS:
        profile = get_profile(name, **options)
        for fps in (0.1, 0.5, 1, 2, 5, 7.5, 10, 15, 25, 30, 60):
            actual = compute_limits(profile, fps=fps)
            assert derive_limits(profile, fps) == (actual.cap, actual.rate_per_s, actual.burst, actual.levels[0])


def test_production_rate_that_is_1_percent_too_high_is_a_violation(script, assert_violation, monkeypatch):
    profile = get_profile("balanced", rate_fraction=0.75)
    script.run_fields, limits = {"profile": profile}, compute_limits(profile, fps=15)
    limits = dataclasses.replace(limits, rate_per_s=round(1.01 * limits.rate_per_s))
    monkeypatch.setattr(scripted_history, "compute_limits", lambda *_, **__: limits)
    with script.record_history():
        scripted_history.start_device(script).process_frames(range(280))
    assert_violation("B2", "above the token bucket's bound")
