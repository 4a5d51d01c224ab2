import functools

from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.rtsp_fuzzing import build_sessions, play_bytes

EDITS = st.lists(st.tuples(st.integers(0, 9999), st.integers(0, 8), st.binary(max_size=8)), max_size=6)
get_sessions = functools.cache(build_sessions)


def test_unchanged_sessions_give_pictures():
    assert min(map(play_bytes, get_sessions())) >= 5


@settings(max_examples=300)
@given(st.integers(0, 3), EDITS)
def test_damaged_session_gives_pictures_or_a_clear_error(session_index, edits):
    content = bytearray(get_sessions()[session_index])
    for offset, size_bytes, replacement in edits:
        content[offset % len(content) : offset % len(content) + size_bytes] = replacement
    assert play_bytes(bytes(content)) <= 7
