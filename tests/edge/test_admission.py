import time

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from dpsplit.edge import admission
from dpsplit.edge.sessions import SessionTable
from dpsplit.edge.worker_messages import AddSession
from dpsplit.protocol.datagrams import REQUEST_DTYPE
from tests.support.camera_description import CAMERA


def create_session():
    table = SessionTable()
    table.add_session(AddSession(0, bytes(32), "camera", 1, 0, CAMERA, False, 0))
    return table.records[0]


def compute_remaining_times_ms(timestamps_ms, arrivals_ms):
    session = create_session()
    return [
        round(1000 * admission.compute_deadline(session, timestamp_ms, 70, 1000 + arrival_ms / 1000))
        - 10**6
        - arrival_ms
        for timestamp_ms, arrival_ms in zip(timestamps_ms, arrivals_ms, strict=True)
    ]


def test_releases_of_a_stalled_link_are_late():
    timestamps_ms = range(0, 4000, 100)
    arrivals_ms = [3000 if 2000 <= time_ms < 3000 else time_ms for time_ms in timestamps_ms]
    remaining_times_ms = compute_remaining_times_ms(timestamps_ms, arrivals_ms)
    assert max(remaining_times_ms[20:29]) < 0
    assert set(remaining_times_ms[:20] + remaining_times_ms[30:]) == {70}


@pytest.mark.parametrize(
    ("timestamps_ms", "arrivals_ms"),
    [
        (range(0, 4000, 100), [100 * index + 45 * (index % 2) for index in range(40)]),
        (range(0, 4000, 100), range(0, 400, 10)),
        (range(0, 4000, 100), range(0, 6000, 150)),
        ([time_ms % 2**32 for time_ms in range(-2000, 2000, 100)], range(0, 4000, 100)),
    ],
    ids=["jitter", "fast_file", "slow_file", "wrap"],
)
def test_other_releases_keep_their_stated_time(timestamps_ms, arrivals_ms):
    assert set(compute_remaining_times_ms(timestamps_ms, arrivals_ms)) == {70}


def test_lasting_delay_becomes_the_usual_one():
    timestamps_ms = range(0, 10_000, 100)
    arrivals_ms = [time_ms + 500 * (time_ms > 1000) for time_ms in timestamps_ms]
    assert compute_remaining_times_ms(timestamps_ms, arrivals_ms)[20:] == [70] * 80


def test_capacity_is_reserved_before_the_first_release():
    table = SessionTable()
    for index in range(150):
        table.add_session(AddSession(index, bytes(32), "camera", 1, 0, CAMERA, index < 10, 0, is_standby=index >= 100))
    start_s = time.monotonic()
    assert table.compute_reserved_frame_rate(start_s) == 100 * CAMERA.fps
    table.records["last_seen_s"][:] = start_s + 1000
    assert table.compute_reserved_frame_rate(start_s + 1000) == 0


@settings(deadline=None)
@given(st.lists(st.integers(0, 150) | st.integers(0, 2**62 - 1), max_size=40))
def test_each_recent_release_has_one_first_arrival(sequences):
    session, seen, headers = create_session(), {0}, np.zeros(1, REQUEST_DTYPE)
    for sequence in sequences:
        headers["sequence"] = sequence
        expected = admission.REORDERED if sequence not in seen and max(seen) - sequence < 64 else admission.REPEATED
        arrival = admission.record_release(session, headers[0], 0.0)
        assert arrival == (admission.NEWEST if sequence > max(seen) else expected)
        seen.add(sequence)
