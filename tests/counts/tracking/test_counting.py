import numpy as np
import pytest

from dpsplit.counts.tracking.counting import TrackCounter
from dpsplit.counts.tracking.records import FRAME_DTYPE, TRACK_ROW_DTYPE, TrackedFrames
from dpsplit.counts.tracking.scene_states import CLEAR
from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import Letterbox
from dpsplit.protocol.camera_layout import DIRECTIONS, CameraLayout, Line, Zone
from tests.support.noise import seed_noise
from tests.support.tracking import (
    FULL_PICTURE,
    PERSON_SIZE,
    build_trajectory,
    observe_trajectories,
    park_cars,
    track_observations,
)

UPWARD_LINE = Line("upward", ((0.5, 0.75), (0.5, 0.25)))  # from (128, 144) to (128, 48); feet are 14 below a centre
OSCILLATION = [(4 + index / 2, 127 + 2 * (index % 2), 90) for index in range(10)]
CAR = {"class_index": 2, "size": (50, 25)}
WIDE_PICTURE = Letterbox(1280, 720)  # its rows are 24 to 168
REPETITION_COUNT = 300


@pytest.fixture(autouse=True)
def _seed_noise(request):
    with seed_noise(request.node.name):
        yield


def count_trajectories(trajectories, duration_s, layout, **options):
    counter = TrackCounter(1)
    counter.set_layout(0, layout, options.get("letterbox", FULL_PICTURE))
    tracked = track_observations(observe_trajectories(trajectories, duration_s, **options), **options).tracked
    return counter.count_frames(tracked)


@pytest.mark.parametrize("fps", [5, 15])
@pytest.mark.parametrize(
    ("waypoints", "expected"),
    [
        pytest.param([(0, 60, 90), (7, 200, 90)], ["forward"], id="left to right"),
        pytest.param([(0, 200, 90), (5, 100, 90), (6, 100, 90), (11, 200, 90)], ["backward", "forward"], id="and back"),
        pytest.param([(0, 60, 150), (7, 200, 150)], [], id="past the end"),
        pytest.param([(0, 90, 150), (4, 160, 150), (8, 160, 90), (12, 90, 90)], ["backward"], id="around the end"),
        pytest.param([(0, 70, 90), *OSCILLATION, (13, 200, 90)], ["forward"], id="stopping on the line"),
        pytest.param([(0, 128, 90), (14, 128, 90)], [], id="a still detection on the line"),
    ],
)
def test_crossings(waypoints, expected, fps):
    layout = CameraLayout((Line("elsewhere", ((0, 0.05), (1, 0.05))), UPWARD_LINE))
    crossings = count_trajectories([build_trajectory(*waypoints)], 14, layout, fps=fps).crossings
    assert (crossings["line_index"] == 1).all()
    assert [DIRECTIONS[index] for index in crossings["direction_index"]] == expected


@pytest.mark.parametrize(
    "trajectory",
    [
        pytest.param(build_trajectory((0, 40, 90), (36, 220, 90), **CAR), id="a car at 0.1 lengths per second"),
        pytest.param(build_trajectory((0, 40, 90), (3, 128, 90), (63, 128, 90), (66, 220, 90), **CAR), id="car waits"),
        pytest.param(build_trajectory((0, 40, 90), (4, 128, 90), (64, 128, 90), (68, 220, 90)), id="person waits"),
    ],
)
def test_slow_object_or_a_pause_on_the_line_is_one_crossing(trajectory):
    crossings = count_trajectories([trajectory], 70, CameraLayout((UPWARD_LINE,))).crossings
    assert crossings["direction_index"].tolist() == [0]


@pytest.mark.parametrize("margin", [0.05, 0.1, 0.15])
@pytest.mark.parametrize("side", ["right", "top", "bottom"])
@pytest.mark.parametrize("box_options", [{}, CAR], ids=["person", "car"])
def test_every_exit_past_a_line_near_the_border_is_counted(side, margin, box_options):
    end, points = {
        "right": ((290, 96), ((1 - margin, 1), (1 - margin, 0))),
        "top": ((128, 0), ((1, margin), (0, margin))),
        "bottom": ((128, 192), ((0, 1 - margin), (1, 1 - margin))),
    }[side]
    paths = [build_trajectory((4 * index, 128, 96), (4 * index + 3, *end), **box_options) for index in range(15)]
    counts = count_trajectories(paths, 62, CameraLayout((Line("exit", points),)), letterbox=WIDE_PICTURE)
    assert counts.crossings["direction_index"].tolist() == [0] * 15


@pytest.mark.parametrize("cost", [8000, 32000])
def test_empty_hour_has_no_crossing_and_no_alert(cost):
    counter, lines = TrackCounter(1), [Line(f"line {x}", ((x / 8, 0), (x / 8, 1))) for x in range(1, 8)]
    counter.set_layout(0, CameraLayout(tuple(lines)), FULL_PICTURE)
    results = track_observations([Observation(np.empty((0, 6), np.float32))] * (3600 * 15), cost=cost)
    assert len(counter.count_frames(results.tracked).crossings) == 0
    assert (results.tracked.frames["state"] == CLEAR).all()
    assert np.mean([len(reply) for reply in results.replies]) < 2


def test_covered_camera_counts_nothing():
    counter, observations = TrackCounter(1), observe_trajectories([build_trajectory((0, 20, 90), (10, 180, 90))], 10)
    counter.set_layout(0, CameraLayout((UPWARD_LINE,)), FULL_PICTURE)
    tracked = track_observations([Observation(entry.candidates, 1) for entry in observations]).tracked
    assert tracked.tracks["is_confirmed"].any()
    assert len(counter.count_frames(tracked).crossings) == 0


def test_zones_follow_the_letterbox_and_may_be_concave():
    u_shape = Zone("u", ((0, 0), (0.25, 0), (0.25, 0.5), (0.75, 0.5), (0.75, 0), (1, 0), (1, 1), (0, 1)))
    layout = CameraLayout(zones=(u_shape, Zone("left", ((0, 0), (0.25, 0), (0.25, 1), (0, 1)))))
    centers = (30, 50), (128, 50), (128, 160)  # the last one's feet are below the picture
    paths = [build_trajectory((0, *center), (200, *center), class_index=index) for index, center in enumerate(centers)]
    occupants = count_trajectories(paths, 200, layout, letterbox=WIDE_PICTURE).occupants
    pairs, counts = np.unique(occupants[["zone_index", "class_index"]], return_counts=True)
    assert pairs.tolist() == [(0, 0), (0, 2), (1, 0)]
    assert counts == pytest.approx(3000, abs=30)


@pytest.mark.parametrize(("final_score", "expected_count"), [(0.9, 1), (0.2, 0)])
def test_crossing_of_an_uncertain_track_counts_only_if_its_score_rises_later(final_score, expected_count):
    counter = TrackCounter(1)
    counter.set_layout(0, CameraLayout((UPWARD_LINE,)), FULL_PICTURE)
    tracked = track_observations(observe_trajectories([build_trajectory((0, 60, 90), (7, 200, 90))], 7)).tracked
    tracks = tracked.tracks
    tracks["score"] = np.minimum(tracks["score"], np.where(tracks["box"][:, 0] < 160, 0.2, final_score))
    assert len(counter.count_frames(tracked).crossings) == expected_count


def count_after_takeover(observations):
    """Return the crossings of three lines between parked cars, in a session that starts 5 s after its device."""
    counter, lines = TrackCounter(1), [Line(f"line {x}", ((x / 256, 0), (x / 256, 1))) for x in (72, 108, 180)]
    counter.set_layout(0, CameraLayout(tuple(lines)), FULL_PICTURE)
    return counter.count_frames(track_observations(observations[75:]).tracked).crossings


@pytest.mark.parametrize("car_count", [20, 28])
def test_new_session_does_not_count_its_tracks_as_they_settle_on_parked_cars(car_count):
    observations = observe_trajectories(park_cars(car_count, 35), 35)
    assert np.mean([len(count_after_takeover(observations)) for _ in range(20)]) < 4  # without the ambiguity, over 50


def test_new_session_counts_the_people_who_pass_parked_cars_from_its_second_second_on():
    walkers = [build_trajectory((start_s, 40, 150), (start_s + 8, 220, 150)) for start_s in (5, 8, 11)]
    observations = observe_trajectories([*park_cars(14, 22), *walkers], 22)
    crossings = np.concatenate([count_after_takeover(observations) for _ in range(20)])
    assert np.sum(crossings["class_index"] == 0) > 0.9 * 20 * 3 * len(walkers)


def count_forward_crossings(observations, *xs):
    """Return the mean count of each upward line at a fraction `xs` of the width, in 20 draws of the noise."""
    counter, counts = TrackCounter(1), np.zeros(len(xs))
    for _ in range(20):
        counter.set_layout(0, CameraLayout(tuple(Line(f"line {x}", ((x, 1), (x, 0))) for x in xs)), FULL_PICTURE)
        crossings = counter.count_frames(track_observations(observations).tracked).crossings
        np.add.at(counts, crossings["line_index"], 1 - 2 * crossings["direction_index"])
    return counts / 20


@pytest.mark.parametrize("does_reappear", [False, True])
def test_person_who_is_hidden_by_a_companion_is_counted_once_at_each_line(does_reappear):
    walkers = [build_trajectory((0, 20, 90), (10, 220, 90)), build_trajectory((0, 45, 80), (4, 103, 88))]
    walkers += [build_trajectory((6, 143, 85), (7, 172, 78), (10, 240, 78))] * does_reappear
    counts = count_forward_crossings(observe_trajectories(walkers, 11), 0.3, 0.48, 0.7)
    assert counts == pytest.approx([2, 2, 2], abs=0.3)


def test_person_whose_track_ends_as_another_passes_the_other_way_is_not_counted_with_them():
    walkers = [build_trajectory((0, 20, 90), (10, 220, 90)), build_trajectory((0, 160, 88), (4, 103, 88))]
    counts = count_forward_crossings(observe_trajectories(walkers, 11), 0.3, 0.7)
    assert counts == pytest.approx([1, 1], abs=0.1)


@pytest.mark.parametrize(("rebound_frame_count", "expected_count"), [(6, 1), (30, 0)])
def test_car_whose_track_rebounds_as_it_leaves_crosses_a_line_at_the_border(rebound_frame_count, expected_count):
    """The border cuts a large box, whose middle stops short of the line. A car that stays in view has turned back."""
    velocities = np.array([90] * 10 + [-15] * rebound_frame_count)
    frames, tracks = np.zeros(50, FRAME_DTYPE), np.zeros(len(velocities), TRACK_ROW_DTYPE)
    frames["timestamp_ms"], frames["track_start"] = np.arange(50) * 1000 // 15, np.arange(50)
    frames["track_count"][: len(tracks)], tracks["score"], tracks["velocity"][:, 0] = 1, 0.9, velocities
    tracks["box"] = np.add((70, 90, 140, 150), np.outer(velocities.cumsum() / 15, (1, 0, 1, 0)))
    counter = TrackCounter(1)
    counter.set_layout(0, CameraLayout((Line("exit", ((0.85, 1), (0.85, 0))),)), Letterbox(264, 352))  # x is 178
    assert len(counter.count_frames(TrackedFrames(frames, tracks)).crossings) == expected_count


@pytest.mark.parametrize("return_index", [40, 66, 74])
def test_hidden_person_who_returns_apart_from_the_companion_is_counted_once(return_index):
    """Track 1 ends beside track 0, and returns 60 pixels below it before, as or after track 0 crosses the line."""
    rows = [
        (index, slot, 20 + 2 * index + 4 * slot, 60 + 60 * (slot == 1 and index > 30))
        for index in range(80)
        for slot in (0, 1)
        if slot == 0 or not 25 <= index < return_index
    ]
    frame_indexes, slots, lefts, tops = np.transpose(rows)
    frames, tracks = np.zeros(80, FRAME_DTYPE), np.zeros(len(rows), TRACK_ROW_DTYPE)
    frames["timestamp_ms"], frames["track_count"] = np.arange(80) * 1000 // 15, np.bincount(frame_indexes)
    frames["track_start"] = frames["track_count"].cumsum() - frames["track_count"]
    tracks["slot"], tracks["track_id"], tracks["score"], tracks["velocity"] = slots, slots, 0.9, (30, 0)
    tracks["box"] = np.transpose([lefts, tops, lefts + 12, tops + 28])
    counter = TrackCounter(1)
    counter.set_layout(0, CameraLayout((Line("middle", ((0.6, 1), (0.6, 0))),)), FULL_PICTURE)
    assert sorted(counter.count_frames(TrackedFrames(frames, tracks)).crossings["track_id"]) == [0, 1]


def count_repeated_scene(segments, size):
    """Return the forward and backward crossings in `REPETITION_COUNT` repetitions of a scene of 10 s."""
    observations = observe_trajectories([build_trajectory(*segment, size=size) for segment in segments], 10, fps=10)
    counter, counts = TrackCounter(1), np.zeros(len(DIRECTIONS), int)
    for _ in range(REPETITION_COUNT):
        counter.set_layout(0, CameraLayout((UPWARD_LINE,)), FULL_PICTURE)
        crossings = counter.count_frames(track_observations(observations, fps=10).tracked).crossings
        np.add.at(counts, crossings["direction_index"], 1)
    return counts


@pytest.mark.parametrize(
    "segments",
    [
        pytest.param([[(0, 165, 90), (3.5, 165, 90)], [(5, 90, 90), (10, 90, 90)]], id="both stand"),
        pytest.param([[(0, 140, 90), (3.5, 165, 90)], [(5, 85, 90), (10, 115, 90)]], id="both walk forward"),
    ],
)
def test_track_that_moves_from_a_vanished_object_to_a_new_one_crosses_no_line(segments):
    assert count_repeated_scene(segments, (24, 60)).sum() <= 0.02 * REPETITION_COUNT


def test_new_session_that_starts_as_an_object_vanishes_counts_only_the_next_object():
    segments = [[(0, 170, 90), (0.35, 180, 90)], [(1.8, 75, 90), (8.5, 276, 90)]]
    forward_share, backward_share = count_repeated_scene(segments, (24, 60)) / REPETITION_COUNT
    assert forward_share == pytest.approx(1, abs=0.02)
    assert backward_share <= 0.015


@pytest.mark.parametrize(
    ("segments", "min_share"),
    [
        pytest.param([[(0, 48, 90), (3.5, 118, 90)], [(4.5, 138, 90), (9, 228, 90)]], 0.98, id="hidden for 1 s"),
        pytest.param([[(0, 48, 90), (3.5, 118, 90)], [(4.5, 138, 90), (9, 138, 90)]], 0.9, id="stops afterwards"),
        # In a third of the repetitions, the head starts a second track beyond the line.
        pytest.param([[(0, 118, 90), (4, 118, 90)], [(5, 138, 90), (10, 238, 90)]], 0.5, id="starts while hidden"),
    ],
)
def test_person_who_is_hidden_at_the_line_is_counted(segments, min_share):
    forward_share, backward_share = count_repeated_scene(segments, PERSON_SIZE) / REPETITION_COUNT
    assert min_share <= forward_share <= 1.02
    assert backward_share <= 0.02


@pytest.mark.parametrize("first_timestamp_ms", [0, 2**32 - 4000])
@pytest.mark.parametrize(
    ("segments", "expected"),
    [
        pytest.param([(35, 30, 0.9), (15, -70, 0.3), (35, 30, 0.9)], ["forward"] * 2, id="back to the next person"),
        pytest.param([(35, 30, 0.9), (15, -70, 0.9)], ["forward", "backward"], id="an observed return"),
        pytest.param([(35, 30, 0.9), (15, -70, 0.3)], ["forward"], id="back along decoys"),
        pytest.param([(35, 0, 0.9), (10, 70, 0.3), (10, -70, 0.3), (20, 0, 0.9)], [], id="to decoys and back"),
        pytest.param([(35, 0, 0.9), (15, 50, 0.3), (20, 40, 0.9)], ["forward"], id="the later velocity agrees"),
        pytest.param([(5, 160, 0.15), (35, -30, 0.9)], ["backward"], id="a decoy as the first cell"),
    ],
)
def test_crossing_at_a_low_score_counts_only_if_an_observed_velocity_agrees(segments, expected, first_timestamp_ms):
    """`segments` are the (frame count, velocity, score) of one track that starts at x = 75, at 10 frames/s."""
    _, velocities, scores = np.repeat(segments, [segment[0] for segment in segments], 0).T
    frames, tracks = np.zeros(100, FRAME_DTYPE), np.zeros(len(scores), TRACK_ROW_DTYPE)
    frames["timestamp_ms"], frames["track_start"] = (first_timestamp_ms + np.arange(100) * 100) % 2**32, np.arange(100)
    frames["track_count"][: len(tracks)], tracks["score"], tracks["velocity"][:, 0] = 1, scores, velocities
    tracks["box"] = np.add((63, 60, 87, 120), np.outer(velocities.cumsum() / 10, (1, 0, 1, 0)))
    counter = TrackCounter(1)
    counter.set_layout(0, CameraLayout((UPWARD_LINE,)), FULL_PICTURE)
    crossings = counter.count_frames(TrackedFrames(frames, tracks)).crossings
    assert [DIRECTIONS[index] for index in crossings["direction_index"]] == expected


@pytest.mark.parametrize("does_move_index", [False, True])
def test_update_of_other_shapes_changes_no_crossing_of_a_line(does_move_index):
    walkers = [build_trajectory((0, 20, 90), (10, 220, 90)), build_trajectory((0, 45, 80), (4, 103, 88))]
    tracked = track_observations(observe_trajectories(walkers, 11)).tracked
    lines = (Line("new", ((0.3, 1), (0.3, 0))),) * does_move_index + (UPWARD_LINE,)
    new_layout, counter = CameraLayout(lines, (Zone("zone", ((0, 0), (1, 0), (1, 1))),)), TrackCounter(1)
    for update_index in range(len(tracked.frames)):
        is_earlier = np.arange(len(tracked.frames)) < update_index
        counter.set_layout(0, CameraLayout((UPWARD_LINE,)), FULL_PICTURE)
        earlier_count = len(counter.count_frames(tracked, is_earlier).crossings)
        counter.update_layout(0, new_layout, FULL_PICTURE)
        is_unchanged_line = counter.count_frames(tracked, ~is_earlier).crossings["line_index"] == len(lines) - 1
        assert earlier_count + is_unchanged_line.sum() == 2, update_index
        assert update_index < 60 or is_unchanged_line.all()  # both have passed the new line by then
        assert update_index > 20 or np.sum(~is_unchanged_line) == 2 * does_move_index
