import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.protocol import datagrams


@given(st.lists(st.integers(0, 200) | st.integers(0, 2**63 - 1)))
def test_replay_window_accepts_each_recent_counter_exactly_once(counters):
    window, accepted = datagrams.ReplayWindow(), {0}
    for counter in counters:
        expected = counter not in accepted and max(accepted) - counter < datagrams.REPLAY_WINDOW_SIZE
        assert window.accept_counter(counter) == expected
        accepted |= {counter} if expected else set()


def test_frame_with_250_bytes_of_payload_and_reply_takes_under_480_bytes_over_ipv6():
    overhead_bytes = 40 + 8 + datagrams.ENVELOPE_STRUCT.size + datagrams.TAG_BYTES
    assert 250 + 2 * overhead_bytes + datagrams.REQUEST_STRUCT.size + datagrams.REPLY_STRUCT.size < 480


def test_the_cost_of_every_level_fits_a_request():
    assert max(LEVEL_COSTS) <= np.iinfo(datagrams.REQUEST_DTYPE["cost"]).max
