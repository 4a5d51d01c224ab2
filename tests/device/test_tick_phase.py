"""A camera's requests for a shift of its ticks, through the real mechanism."""

import numpy as np
import pytest

from dpsplit.device.link_messages import StartTicks
from dpsplit.device.tick_phase import PHASE_SHIFTS_S, PhaseReader
from dpsplit.device.ticker import MIN_PERIOD_S, Ticker
from dpsplit.privacy.layout import STATUS_COUNT, STATUS_INTERVAL
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.privacy.release import create_release
from tests.privacy.test_release import LAYOUT, build_clean_cells


def list_shifts_s(status, cost, release_count):
    reader, cells = PhaseReader(), build_clean_cells([] if status is None else [LAYOUT.grid.cell_count + status])
    releases = (create_release(cells, cost=cost, layout=LAYOUT) for _ in range(release_count))
    shifts_s = [reader.read_shift_s(release.statuses, index) for index, release in enumerate(releases)]
    return list(filter(None, shifts_s))


@pytest.mark.parametrize("cost", LEVEL_COSTS)
@pytest.mark.parametrize("status", [0, STATUS_COUNT - 1])
def test_request_passes_the_mechanism_at_every_level(cost, status):
    assert list_shifts_s(status, cost, 200).count(PHASE_SHIFTS_S[status]) > 10


def test_decoys_rarely_shift_the_ticks():
    assert len(list_shifts_s(None, LEVEL_COSTS[-1], 3000)) <= 1


def test_statuses_of_a_release_are_those_of_its_payload():
    cells = build_clean_cells([5, LAYOUT.grid.cell_count, LAYOUT.cell_count - 1, LAYOUT.cell_count])
    releases = [create_release(cells, cost=LEVEL_COSTS[-1], layout=LAYOUT) for _ in range(500)]
    unfilled_releases = [release for release in releases if release.payload.endswith(b"\xff\xff")]
    assert all(release.statuses == LAYOUT.read_status(release.payload) for release in unfilled_releases)
    assert {bool(release.statuses) for release in unfilled_releases} == {False, True}


def test_object_counts_are_no_request():
    reader = PhaseReader()
    assert not any(reader.read_shift_s([0], index * STATUS_INTERVAL) for index in range(10))


@pytest.mark.parametrize("fps", [2, 15, 60])
def test_shift_keeps_half_a_period_and_the_shortest_interval(fps):
    (ticker := Ticker(None, wall_offset_s=0)).start_ticks(StartTicks(100, 1 / fps, 0.2))
    times_s = []
    for sequence in range(400):
        ticker.record_encoded_frame(ticker.request_at_s)
        times_s.append(ticker.take_tick(ticker.request_at_s).captured_at_s)
        ticker.observe_statuses([sequence // 40], sequence, sequence)
    assert np.diff(times_s).min() > max(MIN_PERIOD_S, 0.5 / fps) - 1e-9
    assert 1 / fps + 0.005 < np.diff(times_s).max() < 1.5 / fps
