import pytest

from dpsplit.feed.clock import FeedClock

YEAR_S = 365 * 86400


def run_clock(own_errors_s, edge_errors_s, *, has_followed=False):
    """Return the clock's error after each second. The arguments are the errors of the wall clocks in each second."""
    time_s, errors_s = 0, []
    clock = FeedClock(lambda: 1e9 + time_s + own_errors_s[time_s], lambda: time_s)
    for time_s in range(len(own_errors_s)):
        for index, errors in enumerate(edge_errors_s):
            clock.add_vote(f"edge-{index}", 1e9 + time_s + errors[time_s], 1e9 + time_s if has_followed else None)
        clock.update_time()
        errors_s.append(clock.get_time_s() - 1e9 - time_s)
    return errors_s


@pytest.mark.parametrize("offset_s", [YEAR_S, -YEAR_S, 60])
def test_no_single_clock_and_no_short_step_of_all_clocks_moves_the_time(offset_s):
    right, wrong, briefly_wrong = [0] * 100, [0] + [offset_s] * 99, [0] + [offset_s] * 10 + [0] * 89
    assert run_clock(wrong, [right]) == right
    assert run_clock(right, [[offset_s] * 100]) == right
    assert run_clock(briefly_wrong, [briefly_wrong]) == right
    assert run_clock([offset_s] * 100, [right], has_followed=True) == right


def test_a_lasting_step_of_most_clocks_is_followed():
    stepped = [0] + [3600] * 59
    assert run_clock(stepped, [stepped])[-1] == run_clock(stepped, [])[-1] == 3600
    assert run_clock([YEAR_S] * 60, [[0] * 60] * 2)[-1] == 0


def test_a_pause_of_the_service_confirms_no_step():
    time_s = 0
    clock = FeedClock(lambda: 1e9 + time_s, lambda: time_s)
    clock.update_time()
    time_s = 40
    for index in range(3):  # these votes have waited in sockets
        clock.add_vote(f"edge-{index}", 1e9, None)
    clock.update_time()
    assert clock.get_time_s() == 1e9 + time_s


def test_a_service_that_starts_with_its_edges_takes_their_median_at_once():
    assert run_clock([600] * 40, [[0] * 40] * 3) == [0] * 40


def test_the_time_of_any_edge_is_continued_although_a_restarted_edge_votes_first():
    clock = FeedClock(lambda: 1e9 + 600, lambda: 0)
    clock.add_vote("edge-0", 1e9 + 900, None)
    clock.add_vote("edge-1", 1e9 + 900, 1e9)
    assert clock.get_time_s() == 1e9


@pytest.mark.parametrize("outage_s", [50, 5000])
def test_a_service_that_is_cut_off_does_not_return_to_its_outvoted_clock(outage_s):
    time_s = 0
    clock = FeedClock(lambda: 1e9 + time_s - 3600, lambda: time_s)
    for time_s in range(outage_s + 100):
        for index in range(0 if 10 < time_s < 10 + outage_s else 3):
            clock.add_vote(f"edge-{index}", 1e9 + time_s, 1e9 + time_s)
        clock.update_time()
        assert clock.get_time_s() == 1e9 + time_s
