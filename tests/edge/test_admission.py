import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.edge import admission
from dpsplit.edge.sessions import SessionTable


@given(st.lists(st.tuples(st.integers(0, 9), st.integers(1, 2)), max_size=60))
def test_chunks_keep_each_session_in_order_and_serve_the_own_district_first(requests):
    table = SessionTable()
    table.is_guest[5:] = table.is_fixed_camera[::2] = True
    session_ids, head_numbers = np.array(requests, np.int64).reshape(-1, 2).T
    chunks = list(admission.split_into_chunks(table, session_ids, head_numbers, max_chunk_size=4))
    order = [index for chunk in chunks for index in chunk]
    assert sorted(order) == list(range(len(requests)))
    assert table.is_guest[session_ids[order]].tolist() == sorted(table.is_guest[session_ids])
    for chunk in chunks:
        assert len(set(session_ids[chunk])) == len(chunk) <= 4
        assert len(set(head_numbers[chunk])) == 1
        assert (is_fixed := table.is_fixed_camera[session_ids[chunk]].tolist()) == sorted(is_fixed)
    for session_id in set(session_ids):
        assert [index for index in order if session_ids[index] == session_id] == np.flatnonzero(
            session_ids == session_id
        ).tolist()


def test_batch_may_use_the_remaining_time_unless_an_overload_lasts():
    normal_s, overloaded_s = (
        admission.compute_max_batch_duration_s(0.12, is_overloaded=flag) for flag in (False, True)
    )
    assert 2 * overloaded_s < normal_s < 0.12


def test_overload_keeps_the_own_district_and_then_the_newest_releases():
    table = SessionTable()
    table.is_guest[[1, 3, 4]] = True
    assert np.flatnonzero(admission.select_releases(table, np.arange(5), max_count=3)).tolist() == [0, 2, 4]
