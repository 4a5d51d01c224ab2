import time

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from dpsplit.edge import admission
from dpsplit.edge.sessions import SessionTable
from dpsplit.edge.worker_messages import AddSession
from dpsplit.protocol.datagrams import REQUEST_DTYPE
from tests.support.camera_description import CAMERA


@given(st.lists(st.tuples(st.integers(0, 9), st.integers(1, 2)), max_size=60))
def test_chunks_keep_each_session_in_order_and_serve_the_own_district_first(requests):
    table = SessionTable()
    table.records["is_from_other_district"][5:] = True
    session_ids, spec_indexes = np.array(requests, np.int64).reshape(-1, 2).T
    chunks = list(admission.split_into_chunks(table, session_ids, spec_indexes, max_chunk_size=4))
    order = [index for chunk in chunks for index in chunk]
    assert sorted(order) == list(range(len(requests)))
    own_count = np.count_nonzero(session_ids < 5)
    assert table.records["is_from_other_district"][session_ids[order[own_count + 3 :]]].all()
    for chunk in chunks:
        assert 0 < len(chunk) <= 4
        assert len(set(spec_indexes[chunk])) == 1
    for session_id in set(session_ids):
        assert [index for index in order if session_ids[index] == session_id] == np.flatnonzero(
            session_ids == session_id
        ).tolist()


def test_overload_keeps_timely_releases_then_the_own_district_and_then_the_newest():
    table, session_ids = SessionTable(), np.arange(6)
    table.records["is_from_other_district"][[1, 3, 4]] = True
    is_selected = admission.select_releases(table, session_ids, session_ids == 5, max_count=3)
    assert np.flatnonzero(is_selected).tolist() == [0, 2, 4]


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
    table, seen, headers = SessionTable(), {0}, np.zeros(1, REQUEST_DTYPE)
    table.add_session(AddSession(0, bytes(32), "camera", 1, 0, CAMERA, False, 0))
    for sequence in sequences:
        headers["sequence"] = sequence
        expected = admission.REORDERED if sequence not in seen and max(seen) - sequence < 64 else admission.REPEATED
        (arrival,) = admission.record_releases(table.records, np.array([0]), np.array([0]), headers, 0.0)
        assert arrival == (admission.NEWEST if sequence > max(seen) else expected)
        seen.add(sequence)
