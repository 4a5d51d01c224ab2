import pytest

from dpsplit.feed.clock import ClockState, FeedClock
from dpsplit.feed.server import run_feed_service
from dpsplit.protocol.identity import Role
from tests.feed.test_lost_disks import count_walk
from tests.support.control_room import run_in_background
from tests.support.deployment import wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug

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


def run_services(get_service_error_s, get_edge_error_s, *, edge_count, start_times_s=(0, 0), is_linked=True):
    """Return two services' clocks and their errors after each second. Edge i follows service i once that is settled."""
    time_s, clocks, errors_s = 0, {}, []
    for time_s in range(200):
        for index, start_s in enumerate(start_times_s):
            if time_s == start_s:
                clocks[index] = FeedClock(lambda i=index: 1e9 + time_s + get_service_error_s(i, time_s), lambda: time_s)  # noqa: B023
        sources = [clocks.get(index % 2) or next(iter(clocks.values())) for index in range(edge_count)]
        feed_times_s = [source.get_time_s() if source.is_settled(edge_count, 1) else None for source in sources]
        for index, clock in clocks.items():
            for edge_index, feed_time_s in enumerate(feed_times_s):
                clock.add_vote(f"edge-{edge_index}", 1e9 + time_s + get_edge_error_s(edge_index, time_s), feed_time_s)
            if is_linked and (peer := clocks.get(1 - index)):
                clock.add_peer_vote("peer", peer.get_state(), wins_tie=index == 1)
            clock.update_time()
        errors_s.append({round(clock.get_time_s() - 1e9 - time_s) for clock in clocks.values()})
    return clocks, errors_s


@pytest.mark.parametrize("wrong_index", [0, 1])
def test_one_service_s_wrong_clock_is_outvoted_by_its_peer_and_one_edge(wrong_index):
    def get_error_s(index, _):
        return 300 * (index == wrong_index)

    assert run_services(get_error_s, lambda *_: 0, edge_count=1)[1] == [{0}] * 200
    for start_times_s in (0, 10), (10, 0), (0, 60), (60, 0):
        errors_s = run_services(get_error_s, lambda *_: 0, edge_count=1, start_times_s=start_times_s)[1]
        assert errors_s[100:] == [{0}] * 100


@pytest.mark.parametrize("wrong_index", [0, 1])
def test_two_hosts_with_an_edge_and_a_service_each_keep_their_time_when_one_clock_steps(wrong_index):
    def get_error_s(index, time_s):
        return 300 * (index == wrong_index and time_s > 20)

    assert run_services(get_error_s, get_error_s, edge_count=2)[1] == [{0}] * 200


@pytest.mark.parametrize("start_times_s", [(0, 0), (0, 1), (1, 0), (0, 10), (10, 0)])
@pytest.mark.parametrize("wrong_index", [0, 1])
def test_services_that_start_with_a_tie_agree_on_one_time(wrong_index, start_times_s):
    def get_error_s(index, _):
        return 300 * (index == wrong_index)

    clocks, errors_s = run_services(get_error_s, get_error_s, edge_count=2, start_times_s=start_times_s)
    assert len(set.union(*errors_s[50:])) == 1
    assert not any(clock.list_conflicting_edges() for clock in clocks.values())


def test_two_services_follow_a_lasting_step_of_all_clocks():
    def get_error_s(_, time_s):
        return 300 * (time_s > 20)

    errors_s = run_services(get_error_s, get_error_s, edge_count=2)[1]
    assert errors_s[:50] == [{0}] * 50 and errors_s[55:] == [{300}] * 145


@pytest.mark.parametrize("absent_name", ["edge-0", "peer"])
def test_the_outage_of_a_right_clock_does_not_break_a_tie(absent_name):
    time_s = error_s = 0
    clock = FeedClock(lambda: 1e9 + time_s + error_s, lambda: time_s)
    for time_s in range(300):
        error_s, true_time_s = 300 * (time_s > 20), 1e9 + time_s
        clock.add_vote("edge-1", true_time_s + error_s, true_time_s)
        if absent_name != "edge-0" or time_s < 100:
            clock.add_vote("edge-0", true_time_s, true_time_s)
        if absent_name != "peer" or time_s < 100:
            clock.add_peer_vote("peer", ClockState(true_time_s, true_time_s, time_s), wins_tie=True)
        clock.update_time()
        assert clock.get_time_s() == true_time_s


@pytest.mark.parametrize("is_restarted", [False, True])
def test_edges_that_are_no_longer_configured_lose_their_votes(is_restarted):
    time_s, removed_names = 0, ["edge-1", "edge-2"]
    clock = FeedClock(lambda: 1e9 + time_s, lambda: time_s, is_configured=lambda _, name: name not in removed_names)
    if is_restarted:
        clock.expect_votes(dict.fromkeys(removed_names, 1e9), {})
    for time_s in range(150):
        for name in removed_names if time_s < 100 and not is_restarted else []:
            clock.add_vote(name, 1e9 + time_s + 300, 1e9 + time_s + 300)
        clock.add_vote("edge-0", 1e9 + time_s, 1e9 + time_s + 300)
        clock.update_time()
        assert time_s > (20 if is_restarted else 100) or clock.get_time_s() == 1e9 + time_s + 300
    assert clock.get_time_s() == 1e9 + time_s


def run_restarted_clock(edge_seen_at_s, peer_seen_at_s, *, edge_errors_s=(0, 300), **options):
    """Return the last error of a service whose own clock is 300 s fast, and whose edges continue the right time."""
    time_s = 0
    clock = FeedClock(lambda: 1e9 + time_s + 300, lambda: time_s, **options)
    clock.expect_votes(edge_seen_at_s, peer_seen_at_s)
    for time_s in range(100):
        for index, error_s in enumerate(edge_errors_s):
            clock.add_vote(f"edge-{index}", 1e9 + time_s + error_s, 1e9 + time_s)
        clock.update_time()
        assert time_s > 20 or clock.get_time_s() == 1e9 + time_s
    return clock.get_time_s() - 1e9 - time_s


def test_a_service_that_restarts_in_the_outage_of_a_right_clock_keeps_the_time_of_a_tie():
    edge_seen_at_s = {"edge-0": 1e9, "edge-1": 1e9}
    assert run_restarted_clock(edge_seen_at_s, {"peer": 1e9}) == 0
    assert run_restarted_clock(edge_seen_at_s | {"edge-2": 1e9}, {}) == 0
    assert run_restarted_clock(edge_seen_at_s, {"peer": 1e9 - 86400}) == 300
    assert run_restarted_clock(edge_seen_at_s, {"peer": 1e9}, edge_errors_s=(300, 300)) == 300


async def test_a_service_that_restarts_expects_the_votes_of_the_edges_that_it_has_seen(room, monkeypatch):
    async with room.run_scripted_edge() as worker:
        await count_walk(room, worker)
    await room.kill_server()
    names = []
    monkeypatch.setattr(FeedClock, "expect_votes", lambda _, *times_s: names.extend(map(list, times_s)))
    async with run_in_background(run_feed_service(room.build_runtime(Role.FEED))):
        await wait_until(lambda: names)
    assert names == [["edge-0"], []]


@pytest.mark.xfail(reason="bug 807: an absent server has no vote if it is unknown or unconfigured", raises=OpenBugError)
@pytest.mark.parametrize("edge_seen_at_s", [{}, {"edge-2": 1e9}], ids=["new_disk", "announced_edge"])
def test_the_outage_of_an_unknown_or_unconfigured_right_clock_does_not_break_a_tie(edge_seen_at_s):
    error_s = run_restarted_clock(edge_seen_at_s, {}, is_configured=lambda _, name: name != "edge-2")
    with expect_open_bug():
        assert error_s == 0


def test_a_service_names_the_edge_that_follows_the_other_time_of_an_unreachable_peer():
    clocks, _ = run_services(lambda index, _: 300 * index, lambda *_: 0, edge_count=1, is_linked=False)
    assert [clock.list_conflicting_edges() for clock in clocks.values()] == [[], ["edge-0"]]
