"""Scenes whose counts or flags are wrong. A count is acceptable if it is right, or if its time is flagged."""

import numpy as np
import pytest

from dpsplit.counts.tracking.counting import TrackCounter
from dpsplit.counts.tracking.scene_states import CLEAR, CROWDED
from dpsplit.protocol.camera_layout import CameraLayout, Line, Zone
from tests.support.noise import seed_noise
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.tracking import FULL_PICTURE, build_trajectory, observe_trajectories, park_cars, track_observations

FPS = 15
LAYOUT = CameraLayout((Line("middle", ((0.5, 1), (0.5, 0))),), (Zone("all", ((0, 0), (1, 0), (1, 1), (0, 1))),))
TAKEOVER_FLAG_DURATION_S = 6


@pytest.fixture(autouse=True)
def _seed_noise(request):
    with seed_noise(request.node.name):
        yield


def count_session(observations, layout=LAYOUT, **options):
    """Return the counts of a new session, and whether each of its frames is flagged."""
    counter, tracked = TrackCounter(1), track_observations(observations, **options).tracked
    counter.set_layout(0, layout, FULL_PICTURE)
    return counter.count_frames(tracked), tracked.frames["state"] != CLEAR


def list_unflagged_counts(observations, session_count):
    """Return the number of crossings of each session that has no flag."""
    results = (count_session(observations) for _ in range(session_count))
    return [len(counts.crossings) for counts, is_flagged in results if not is_flagged.any()]


@pytest.mark.xfail(reason="bug 222: two people who share one detection count once, unflagged", raises=OpenBugError)
def test_pair_that_the_detector_merges_is_counted_twice_or_flagged():
    """The pair has two boxes while it stands, and one box around both people while it walks."""
    people = [build_trajectory((0, x, 100), (3, x, 100), size=(24, 70)) for x in (30, 48)]
    pair = build_trajectory((3.01, 39, 100), (9, 220, 100), size=(36, 70))
    crossing_counts = list_unflagged_counts(observe_trajectories([*people, pair], 10), 20)
    with expect_open_bug():
        assert sum(count != 2 for count in crossing_counts) <= 2, crossing_counts


@pytest.mark.xfail(reason="bug 222: faint parked cars have too low an occupancy, unflagged", raises=OpenBugError)
def test_occupancy_of_faint_parked_cars_is_right_or_flagged():
    cars = [
        build_trajectory((0, x, 90), (60, x, 90), scores=0.35, class_index=2, size=(32, 22)) for x in (50, 100, 200)
    ]
    counts, is_flagged = count_session(observe_trajectories(cars, 60))
    mean_occupancy = len(counts.occupants) / len(is_flagged)
    with expect_open_bug():
        assert is_flagged.mean() > 0.5 or mean_occupancy == pytest.approx(3, rel=0.15)


@pytest.mark.parametrize(
    ("offset", "box_options", "is_expected"),
    [(6, {}, True), (30, {}, False), (25, {"class_index": 2, "size": (50, 25)}, False)],
    ids=["overlapping people", "separate people", "overlapping cars"],
)
def test_people_who_keep_overlapping_are_flagged(offset, box_options, is_expected):
    """Both objects of a pair have a detection, so that their tracks are steady."""
    objects = [
        build_trajectory((start_s, 20 + x, 90 + y), (start_s + 6, 200 + x, 90 + y), **box_options)
        for start_s in range(0, 60, 6)
        for x, y in ((0, 0), (offset, 5))
    ]
    _, is_flagged = count_session(observe_trajectories(objects, 60))
    assert is_flagged[20 * FPS :].mean() == pytest.approx(float(is_expected), abs=0.1)


def test_people_who_pass_parked_vans_are_counted_without_a_flag():
    vans = [build_trajectory((0, x, 85), (60, x, 85), class_index=2, size=(48, 32)) for x in (55, 128, 200)]
    people = [build_trajectory((start_s, 20, 90), (start_s + 6, 230, 90)) for start_s in range(0, 54, 6)]
    observations = observe_trajectories([*vans, *people], 60)
    sessions = [count_session(observations) for _ in range(20)]
    # The middle van stands on the line, and its new track crosses it in about one session of 500.
    assert sum(len(counts.crossings) != 9 for counts, _ in sessions) <= 1
    assert all((counts.crossings["class_index"] == 0).sum() == 9 for counts, _ in sessions)
    assert all(is_flagged[20 * FPS :].mean() < 0.1 for _, is_flagged in sessions)


def count_doubled_companions(session_count):
    segments = [(0, 20, 90), (10, 220, 90)], [(0, 45, 80), (3, 85, 88)], [(4.5, 95, 150), (10, 205, 150)]
    observations = observe_trajectories([build_trajectory(*segment) for segment in segments], 11)
    return sum(len(count_session(observations)[0].crossings) > 2 for _ in range(session_count))


def observe_hidden_start():
    segments = [(0, 118, 90), (4, 118, 90)], [(5, 138, 90), (10, 238, 90)]
    return observe_trajectories([build_trajectory(*segment) for segment in segments], 10)


def count_missed_hidden_starts(session_count):
    observations = observe_hidden_start()
    return sum(len(count_session(observations)[0].crossings) == 0 for _ in range(session_count))


def test_person_who_starts_to_walk_while_hidden_is_counted():
    assert list_unflagged_counts(observe_hidden_start(), 200).count(0) <= 10


def test_hidden_companion_who_returns_under_a_new_track_is_mostly_counted_once():
    assert count_doubled_companions(40) <= 15  # 5 are expected, and 39 without the rule for returns


def test_person_who_starts_to_walk_while_hidden_is_mostly_counted():
    assert count_missed_hidden_starts(200) <= 25  # 7 are expected, and 114 without the model of abrupt starts


@pytest.mark.xfail(reason="bug 223: a hidden person is sometimes counted twice or never", raises=OpenBugError)
def test_hidden_person_is_always_counted_once():
    error_count = count_doubled_companions(60) + count_missed_hidden_starts(150)
    with expect_open_bug():
        assert error_count == 0


@pytest.mark.xfail(reason="bug 225: a takeover loses a crossing that is in progress", raises=OpenBugError)
def test_person_who_crosses_during_a_takeover_is_counted():
    observations = observe_trajectories([build_trajectory((0, 28, 90), (10, 228, 90))], 10)
    totals = [
        sum(len(count_session(part)[0].crossings) for part in (observations[:index], observations[index:]))
        for index in range(4 * FPS, 6 * FPS)
    ]
    with expect_open_bug():
        assert set(totals) == {1}


def iterate_false_crossing_counts(session_count):
    """Yield the number of unflagged crossings of each session that takes over a view of 40 parked cars."""
    layout = CameraLayout(tuple(Line(f"line {x}", ((x / 256, 0), (x / 256, 1))) for x in (72, 108, 180)))
    observations = observe_trajectories(park_cars(40, 35), 35)[5 * FPS :]
    for _ in range(session_count):
        counts, is_flagged = count_session(observations, layout)
        is_flagged[: TAKEOVER_FLAG_DURATION_S * FPS] = True
        yield np.sum(~is_flagged[counts.crossings["frame_index"]])


def test_parked_cars_have_no_unflagged_crossing_after_a_takeover():
    assert sum(iterate_false_crossing_counts(10)) == 0


def test_parked_cars_have_no_unflagged_crossing_after_any_takeover():
    assert not any(iterate_false_crossing_counts(1000))


def test_seven_parked_cars_are_not_flagged_after_a_takeover():
    observations = observe_trajectories(park_cars(7, 45), 45)[5 * FPS :]
    assert sum(count_session(observations)[1].any() for _ in range(10)) <= 2


def test_seven_parked_cars_and_passing_people_are_not_crowded_in_a_new_session():
    centers = [(25 + 34 * index, 60 + 50 * (index % 2)) for index in range(7)]
    cars = [build_trajectory((0, *center), (25, *center), class_index=2, size=(32, 22)) for center in centers]
    people = [build_trajectory((start_s, 20, 165), (start_s + 9, 230, 165)) for start_s in range(0, 25, 3)]
    observations = observe_trajectories([*cars, *people], 25)[5 * FPS :]
    assert sum(CROWDED in track_observations(observations).tracked.frames["state"] for _ in range(20)) <= 4


@pytest.mark.xfail(reason="bug 236: right counts are flagged as low_level", raises=OpenBugError)
def test_right_counts_at_a_low_level_are_not_flagged():
    cars = [build_trajectory((s, 30, 90), (s + 5, 226, 90), class_index=2, size=(50, 25)) for s in range(0, 300, 6)]
    counts, is_flagged = count_session(observe_trajectories(cars, 300), cost=8000)
    assert len(counts.crossings) == pytest.approx(len(cars), rel=0.1)
    with expect_open_bug():
        assert is_flagged.mean() < 0.2, len(counts.crossings)


@pytest.mark.parametrize("delay_s", [0, 0.5])
def test_two_people_at_a_doorway_are_not_joined(delay_s):
    """One person vanishes just beyond the line, and another appears near it."""
    segments = [(0, 32, 90), (4, 132, 90)], [(4 + delay_s, 110, 92), (8 + delay_s, 210, 92)]
    observations = observe_trajectories([build_trajectory(*segment, size=(16, 44)) for segment in segments], 10)
    assert sum(len(count_session(observations)[0].crossings) != 2 for _ in range(60)) <= 12  # 3 are expected


@pytest.mark.xfail(reason="bug 224: two people who meet at a doorway read as one who turns", raises=OpenBugError)
def test_person_who_enters_a_doorway_and_one_who_leaves_it_are_both_counted():
    segments = [(0, 32, 90), (4, 132, 90)], [(4, 134, 92), (8, 34, 92)]
    observations = observe_trajectories([build_trajectory(*segment, size=(16, 44)) for segment in segments], 10)
    crossing_counts = list_unflagged_counts(observations, 20)
    with expect_open_bug():
        assert sum(count != 2 for count in crossing_counts) <= 4, crossing_counts


def count_wrong_pauses(noise_fraction):
    """Return how many of 500 people who pause on a line have a net count other than one."""
    walk = build_trajectory((0, 36, 90), (3, 128, 90), (11, 128, 90), (14, 220, 90), size=(11.5, 32.6))
    generator, wrong_count = np.random.default_rng(0), 0

    def observe_walk(time_s):
        row = walk(time_s)
        return None if row is None else row + generator.normal(0, noise_fraction, 6) * (256, 192, 256, 192, 0, 0)

    for _ in range(50):
        observations = observe_trajectories([observe_walk], 16, fps=10)
        for _ in range(10):
            counts, _ = count_session(observations, fps=10)
            wrong_count += np.sum(1 - 2 * counts.crossings["direction_index"]) != 1
    return wrong_count


@pytest.mark.parametrize(("noise_fraction", "max_wrong_count"), [(0, 5), (0.01, 15)])
def test_person_who_pauses_on_a_line_mostly_has_a_net_count_of_one(noise_fraction, max_wrong_count):
    assert count_wrong_pauses(noise_fraction) <= max_wrong_count  # 14 and 41 without the split rule


@pytest.mark.xfail(reason="bug 224: a track that splits on a line can count twice or never", raises=OpenBugError)
def test_person_who_pauses_on_a_line_always_has_a_net_count_of_one():
    wrong_count = count_wrong_pauses(0) + count_wrong_pauses(0.01)
    with expect_open_bug():
        assert wrong_count == 0
