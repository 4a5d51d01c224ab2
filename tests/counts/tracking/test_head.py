"""Scripted objects through the production mechanism and the head."""

import msgspec
import numpy as np
import pytest

from dpsplit.counts.tracking.head import Head
from dpsplit.counts.tracking.records import TrackedFrames
from dpsplit.counts.tracking.scene_states import SCENE_STATES
from dpsplit.detector.boxes import fuse_reply
from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.head_settings import HeadSettings
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.replies import decode_reply
from dpsplit.detector.view import CameraView
from dpsplit.device.camera.results import ResultFormat
from dpsplit.device.frames import DetectionResult
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads
from tests.support.noise import seed_noise
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.replies import encode_reply
from tests.support.tracking import (
    FULL_PICTURE,
    SPEC,
    build_boxes,
    build_trajectory,
    observe_trajectories,
    park_cars,
    track_observations,
)

WALKERS = [build_trajectory((0, 30, 60), (10, 220, 70)), build_trajectory((0, 230, 150), (10, 40, 120))]


@pytest.fixture(autouse=True)
def _seed_noise(request):
    with seed_noise(request.node.name):
        yield


def compute_recall(observations, get_boxes, min_score=0.3):
    """Return the fraction of the objects that a box of their class overlaps by half."""
    hits = []
    for index, observation in enumerate(observations):
        boxes, objects = get_boxes(index), observation.candidates
        overlaps = compute_iou(objects[:, None], boxes) * (objects[:, 5:] == boxes[:, 5]) * (boxes[:, 4] > min_score)
        hits += (overlaps.max(1, initial=0) >= 0.5).tolist()
    return np.mean(hits)


def list_confirmed_ids(tracked):
    return set(tracked.tracks["track_id"][tracked.tracks["is_confirmed"]].tolist())


def start_head(session_count=1):
    head = Head(session_count)
    for session_id in range(session_count):
        head.reset_session(session_id, fps=15, letterbox=FULL_PICTURE, first_track_id=1000)
    return head


def send_releases(head, payloads, indexes, *, session_ids=0, first_timestamp_ms=0):
    session_ids, timestamps_ms = np.broadcast_to(session_ids, len(indexes)), first_timestamp_ms + indexes * 1000 // 15
    costs = np.full(len(indexes), payloads.cost)
    return head.process_releases(session_ids, indexes, timestamps_ms % 2**32, costs, payloads.rows[indexes], spec=SPEC)


@pytest.fixture
def payloads():
    return release_observations(observe_trajectories(WALKERS, 10), layout=SPEC.layout, cost=32000)


@pytest.mark.parametrize(("fps", "cost"), [(5, 32000), (15, 32000), (15, 64000), (30, 16000), (60, 8000)])
def test_each_walker_has_one_track_at_each_rate_that_the_budget_allows(fps, cost):
    observations = observe_trajectories(WALKERS, 10, fps=fps)
    results = track_observations(observations, fps=fps, cost=cost)
    assert len(list_confirmed_ids(results.tracked)) == 2
    assert compute_recall(observations, results.get_tracks) > 0.8
    assert compute_recall(observations, lambda index: decode_reply(results.replies[index]).boxes) > 0.5


def test_reply_has_the_bytes_of_its_decoded_form_and_the_identifiers_of_the_tracks():
    results = track_observations(observe_trajectories(WALKERS, 10))
    assert all(encode_reply(decode_reply(reply)) == reply for reply in results.replies)
    assert list_confirmed_ids(results.tracked) <= set(decode_reply(results.replies[75]).track_ids.tolist())
    assert decode_reply(results.replies[75]).activity > 0.5


@pytest.mark.parametrize("class_count", [1, 12, 128])
def test_tracks_keep_their_class_with_any_class_count(class_count):
    names = tuple(f"class {index}" for index in range(class_count))
    spec = msgspec.structs.replace(SPEC, class_names=names, log_aspects=(-0.7,) * class_count)
    observations = observe_trajectories([build_trajectory((0, 30, 60), (6, 200, 70), class_index=class_count - 1)], 6)
    assert compute_recall(observations, track_observations(observations, spec=spec).get_tracks) > 0.85


def test_approaching_cars_are_followed_while_they_grow_fivefold():
    def build_car(start_s):
        def get_box(time_s):
            distance_m = 50 - 20 * (time_s - start_s)
            if not 9 < distance_m < 50:
                return None
            center, size = (128 + 700 / distance_m, 20 + 1500 / distance_m), np.divide((560, 480), distance_m)
            return build_boxes([center], class_index=2, size=size)[0]

        return get_box

    observations = observe_trajectories([build_car(start_s) for start_s in range(0, 60, 3)], 60)
    results = track_observations(observations)
    assert compute_recall(observations, results.get_tracks) > 0.8
    assert 20 <= len(list_confirmed_ids(results.tracked)) <= 22


def test_person_who_waits_90_s_keeps_one_track_while_others_pass():
    waiting = build_trajectory((0, 20, 100), (5, 128, 100), (95, 128, 100), (100, 240, 100))
    passers = [build_trajectory((start_s, 250, 116), (start_s + 10, 5, 116)) for start_s in range(8, 90, 12)]
    results = track_observations(observe_trajectories([waiting, *passers], 100))
    identifiers = set()
    for index in range(30, 1470, 15):
        tracks = results.get_tracks(index)
        identifiers.add(tracks[(compute_iou(waiting(index / 15), tracks) * tracks[:, 4]).argmax(), 6])
    assert len(identifiers) == 1


def test_tracks_survive_lost_releases_and_the_wrap_of_the_timestamp(payloads):
    indexes = np.array([index for index in range(150) if index % 5 and not 60 < index < 72])
    output = send_releases(start_head(), payloads, indexes, first_timestamp_ms=2**32 - 5000)
    assert len(list_confirmed_ids(output.tracked)) == 2


@pytest.mark.parametrize("jump_ms", [60_000, -4000])
def test_jump_of_the_timestamp_ends_every_track(payloads, jump_ms):
    head = start_head()
    before = send_releases(head, payloads, np.arange(75)).tracked
    after = send_releases(head, payloads, np.arange(75, 150), first_timestamp_ms=jump_ms).tracked
    assert len(list_confirmed_ids(TrackedFrames.join([before, after]))) == 4


def test_each_release_is_output_once_whatever_the_batches_and_flushes(payloads):
    head, alone = start_head(3), send_releases(start_head(), payloads, np.arange(100))
    interleaved = send_releases(head, payloads, np.arange(100).repeat(3), session_ids=np.tile([2, 0, 1], 100))
    np.testing.assert_array_equal(interleaved.replies[2::3], alone.replies)
    flushed = head.flush_sessions([1, 1])
    later = send_releases(head, payloads, np.arange(100, 150), session_ids=1)
    tracked = TrackedFrames.join([interleaved.tracked, flushed, later.tracked, head.flush_sessions([1])])
    frames = tracked.frames[tracked.frames["session_id"] == 1]
    assert frames["sequence"].tolist() == list(range(150))
    assert tracked.tracks[frames["track_start"][-1] :]["is_confirmed"].sum() == 2
    assert tracked.tracks["track_id"].min() >= 1000


def test_reset_session_forgets_everything(payloads):
    head = start_head()
    first = send_releases(head, payloads, np.arange(150))
    head.reset_session(0, fps=15, letterbox=FULL_PICTURE, first_track_id=1000)
    np.testing.assert_array_equal(send_releases(head, payloads, np.arange(150)).replies, first.replies)


def test_boxes_are_clipped_to_the_picture_and_not_to_its_padding():
    letterbox = Letterbox(1280, 720)  # its rows are 24 to 168
    paths = [build_trajectory((start_s, 100, 10), (start_s + 2, 100, 182)) for start_s in range(0, 20, 2)]
    results = track_observations(observe_trajectories(paths, 20, letterbox=letterbox), letterbox=letterbox)
    boxes = results.tracked.tracks["box"]
    assert (boxes[:, 1].min(), boxes[:, 3].max()) == (24, 168)


@pytest.mark.parametrize("cost", LEVEL_COSTS)
@pytest.mark.parametrize("cell_range", [(0, 2**16), (0, 1), (20_000, 20_040)], ids=["any", "one", "adjacent"])
def test_any_payload_gives_finite_boxes(cost, cell_range):
    generator, slot_count = np.random.default_rng(0), SPEC.layout.get_level(cost).slot_count
    rows = generator.integers(*cell_range, (600, slot_count), np.uint16).view(np.uint8)
    timestamps_ms = generator.choice([0, 16, 66, 2900], 600).cumsum()
    output = start_head().process_releases([0] * 600, range(600), timestamps_ms, [cost] * 600, rows, spec=SPEC)
    tracks = output.tracked.tracks
    assert ((tracks["box"] >= 0) & (tracks["box"] <= 256)).all()
    assert ((tracks["score"] > 0) & (tracks["score"] <= 1)).all()


def test_extreme_settings_of_a_model_give_boxes_inside_the_picture(payloads):
    generator = np.random.default_rng(0)
    for _ in range(40):
        values = {
            field.name: generator.choice([1e-4, 0.99 if "le=0.99" in str(field.type) else 100], np.shape(field.default))
            for field in msgspec.structs.fields(HeadSettings)
        }
        settings = msgspec.convert({name: value.tolist() for name, value in values.items()}, HeadSettings)
        spec, view = msgspec.structs.replace(SPEC, head=settings), CameraView(fps=15, warp_secret=None)
        tracks = track_payloads(payloads, spec=spec, view=view).tracked.tracks
        assert ((tracks["box"] >= 0) & (tracks["box"] <= 256)).all()
        assert ((tracks["score"] > 0) & (tracks["score"] <= 1)).all()


@pytest.mark.parametrize(
    ("session_id", "cost", "size_bytes", "message"),
    [(1, 8000, 600, "session_ids"), (-2, 8000, 600, "session_ids"), (0, 9000, 600, "costs"), (0, 32000, 20, "fit 20")],
)
def test_invalid_arguments_never_reach_compiled_code(session_id, cost, size_bytes, message):
    head = Head(2)
    head.reset_session(0, fps=15, letterbox=FULL_PICTURE)
    with pytest.raises(ValueError, match=message):
        head.process_releases([session_id], [0], [0], [cost], np.zeros((1, size_bytes), np.uint8), spec=SPEC)


def observe_group(object_count, **probabilities):
    centers = [(16 + 32 * (index % 8), 20 + 38 * (index // 8)) for index in range(object_count)]
    return Observation(build_boxes(centers), **probabilities)


@pytest.mark.parametrize(
    ("observation", "options", "expected"),
    [
        (observe_group(0), {"cost": 8000}, "clear"),
        (observe_group(8), {}, "clear"),
        (observe_group(30), {}, "crowded"),
        (observe_group(16), {"cost": 64000}, "clear"),
        (observe_group(8), {"cost": 8000}, "low_level"),
        (observe_group(2), {"cost": 8000}, "low_level"),
        (observe_group(5), {"cost": 16000}, "low_level"),
        (observe_group(1), {"cost": 16000}, "clear"),
        (observe_group(2), {"fps": 1}, "low_frame_rate"),
        (observe_group(0, covered_probability=1), {"cost": 8000}, "covered"),
        (observe_group(2, moved_probability=1), {}, "moved"),
    ],
)
def test_scene_state_follows_the_status_cells(observation, options, expected):
    observations = [observe_group(0)] * 150 + [observation] * 300 + [observe_group(0)] * 300
    right_count = 0
    for _ in range(10):
        states = np.take(SCENE_STATES, track_observations(observations, **options).tracked.frames["state"])
        is_clear_around = "fps" in options or set(states[:150]) == set(states[620:]) == {"clear"}
        right_count += is_clear_around and set(states[270:450]) == {expected}
    assert right_count >= 9  # decoy statuses mislead about one session in 300


LATE_WALKERS = [build_trajectory((start_s, 5, 150), (start_s + 10, 250, 150)) for start_s in (20, 30, 40)]


def flag_parked_cars(session_count):
    """Return, by session, which frames from 20 s on have a flag."""
    observations = observe_trajectories([*park_cars(20, 50), *LATE_WALKERS], 50)
    return np.array([track_observations(observations).tracked.frames["state"][300:] > 0 for _ in range(session_count)])


def test_parked_cars_flag_few_frames():
    assert flag_parked_cars(20).mean() < 0.25  # 0.09 is expected


@pytest.mark.xfail(reason="bug 236: 20 parked cars and a walker are flagged as crowded", raises=OpenBugError)
def test_parked_cars_flag_nothing():
    is_flagged = flag_parked_cars(10)
    with expect_open_bug():
        assert not is_flagged.any()


def test_parked_cars_leave_a_walker_its_track():
    results = track_observations(observe_trajectories([*park_cars(20, 50), *LATE_WALKERS], 50))
    assert compute_recall(observe_trajectories(LATE_WALKERS, 50), results.get_tracks) > 0.75
    tracks = results.tracked.tracks
    cars = tracks[(tracks["frame_index"] > 450) & (tracks["class_index"] == 2) & (tracks["score"] > 0.25)]
    assert np.mean(np.hypot(*cars["velocity"].T) > 10) < 0.01


def test_parked_cars_keep_their_tracks_at_the_idle_level_and_are_no_activity():
    observations = observe_trajectories(park_cars(2, 60), 60)
    results = track_observations(observations, cost=8000)
    assert compute_recall(observations, results.get_tracks) > 0.9
    assert np.mean([decode_reply(reply).activity > 0.3 for reply in results.replies[150:]]) < 0.15


def test_track_has_the_priority_class_if_two_fifths_of_its_cells_have_it():
    spec = msgspec.structs.replace(SPEC, priority_class="cyclist")
    observations = observe_trajectories(WALKERS, 10)
    for observation in observations[::5] + observations[2::5]:
        observation.candidates[0, 5] = 1
    tracks = track_observations(observations, spec=spec).get_tracks(100)
    tracks = tracks[tracks[:, 4] > 0.25]
    assert tracks[tracks[:, 1].argsort(), 5].tolist() == [1, 0]


def test_intermittent_detections_flag_the_counts_until_the_tracks_are_steady_again():
    walkers = [
        build_trajectory((start_s, 5, 90), (start_s + 10, 250, 90), scores=0.42 if 60 <= start_s < 150 else 0.9)
        for start_s in range(0, 240, 5)
    ]
    states = np.take(SCENE_STATES, track_observations(observe_trajectories(walkers, 240)).tracked.frames["state"])
    assert set(states[: 60 * 15]) == set(states[210 * 15 :]) == {"clear"}
    assert set(states[120 * 15 : 150 * 15]) == {"weak_tracks"}


@pytest.mark.parametrize("step", [2, 3])
def test_skipped_frames_keep_the_tracks_and_start_fewer_on_decoys(step):
    """Both sessions get the same releases. The first has declared the full frame rate, so it sees that frames lack."""
    observations = observe_trajectories(WALKERS, 10)[::step]
    payloads, indexes = release_observations(observations, layout=SPEC.layout, cost=32000), np.arange(len(observations))
    slot_counts = []
    for fps in (15, 15 / step):
        head, parts, slot_count = Head(1), [], 0
        head.reset_session(0, fps=fps, letterbox=FULL_PICTURE)
        for index in indexes:
            release = [0], [index], [index * step * 1000 // 15], [payloads.cost], payloads.rows[[index]]
            parts.append(head.process_releases(*release, spec=SPEC).tracked)
            slot_count += int(head._arrays.sessions["slot_bits"][0]).bit_count()
        assert len(list_confirmed_ids(TrackedFrames.join(parts))) == len(WALKERS)
        slot_counts.append(slot_count)
    assert slot_counts[0] < 0.7 * slot_counts[1]


@pytest.mark.parametrize("first_track_id", [2**16 - 1, 69_000, 2**47])
def test_result_has_the_whole_identifier_of_each_track(payloads, first_track_id):
    (head := Head(1)).reset_session(0, fps=15, letterbox=FULL_PICTURE, first_track_id=first_track_id)
    replies, sizes, tracked = send_releases(head, payloads, np.arange(100))
    reply = replies[75, : sizes[75]].tobytes()
    boxes = fuse_reply(decode_reply(reply).boxes, reply)
    result = DetectionResult(75, 5, "offloaded", None, 1, b"", 0, boxes, 75, reply, class_names=SPEC.class_names)
    track_ids = {box.track_id for box in ResultFormat("camera", FULL_PICTURE, 0).convert_result(result, 5).boxes}
    assert set() < list_confirmed_ids(tracked) <= track_ids


@pytest.mark.parametrize(("gap_count", "is_flagged"), [(1, False), (6, True)])
def test_only_recurring_gaps_lower_the_frame_rate(gap_count, is_flagged):
    intervals_ms = [67] * 150 + [12_000] * gap_count + [67] * 150
    count = len(intervals_ms)
    head = Head(1)
    head.reset_session(0, fps=15, letterbox=FULL_PICTURE)
    payloads = np.full((count, SPEC.layout.max_payload_size_bytes), 255, np.uint8)
    columns = [0] * count, range(1, count + 1), np.cumsum(intervals_ms), [32000] * count
    states = np.take(SCENE_STATES, head.process_releases(*columns, payloads, spec=SPEC).tracked.frames["state"])
    assert ("low_frame_rate" in states) == is_flagged
