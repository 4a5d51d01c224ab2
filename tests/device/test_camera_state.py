"""A camera's queues and its frame processor, on a mock clock."""

import time

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.camera.video_schedule import FramePlan
from dpsplit.detector.boxes import compute_local_boxes, fuse_reply
from dpsplit.detector.frames import PADDING_VALUE
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.device.camera_state import CameraStateMachine, SourceKind
from dpsplit.device.frames import Frame, Reason
from dpsplit.device.link_messages import StartTicks, TicksPaused
from dpsplit.device.pacing import LIVE_REQUEST_LEAD_S, Pacing
from dpsplit.device.ticker import Ticker
from dpsplit.device.training_data import UpdateSource
from dpsplit.device.transitions import DeliverResult, EncodeFrame, FrameEncoded
from dpsplit.privacy.emission import Observation, draw_objects
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_limits
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.scenes.clips import SceneSettings, render_clip

PROFILE = get_profile("balanced")
LIMITS = compute_limits(PROFILE, fps=15)


class ConstantDetector:
    draw_objects = staticmethod(draw_objects)

    def __init__(self, candidates):
        self.view = CameraView(fps=15, warp_secret=None, masks=((0, 0, 1, 1),))
        self.model, self.candidates = load_packaged_model(), np.array(candidates, np.float32)

    def load_model(self, model):
        self.model = model

    def observe_frame(self, pixels, *, timestamp_s):
        return Observation(self.candidates)

    def decode_result(self, observation, reply):
        return fuse_reply(compute_local_boxes(observation.candidates), reply)


class Camera:
    def __init__(self, source_kind=SourceKind.FILE, candidates=((9, 9, 30, 60, 0.9, 0),), *, is_recording=False):
        self.now_s, self.results, self.messages = time.monotonic(), [], []
        self.frame_count = self.tick_count = self.outcome_count = 0
        self.machine = CameraStateMachine(
            ConstantDetector(candidates),
            PROFILE,
            Pacing(period_s=1 / 15, lead_s=0.04, min_request_lead_s=LIVE_REQUEST_LEAD_S),
            source_kind,
            send_message=self.messages.append,
            on_result=self.results.append,
            get_time_s=lambda: self.now_s,
            is_recording=is_recording,
        )

    def submit_frame(self, fps=15):
        pixels = np.full((192, 256, 3), self.frame_count % 256, np.uint8)
        self.machine.submit_frame(Frame(self.frame_count, self.frame_count / fps, self.now_s, pixels))
        self.frame_count += 1

    def issue_request(self, cost=LIMITS.levels[0], *, is_training_frame=False, reserved_indexes=None):
        self.tick_count = number = self.tick_count + 1
        request = EncodeFrame(number, self.now_s + 0.04, cost, number, is_training_frame, reserved_indexes)
        self.machine.handle_message(request)

    def deliver_outcome(self):
        if self.outcome_count < self.tick_count:
            self.outcome_count += 1
            self.machine.handle_message(
                DeliverResult(self.outcome_count, Reason.TIMEOUT, None, 1, self.outcome_count, 1)
            )

    def list_answers(self):
        return [message for message in self.messages if isinstance(message, FrameEncoded)]


@given(st.sampled_from(SourceKind), st.lists(st.sampled_from("fffooodddwWps"), max_size=80))
def test_each_frame_has_one_result_in_order_and_at_most_one_tick_in_any_interleaving(source_kind, steps):
    camera = Camera(source_kind)
    for step in steps:
        camera.now_s += {"w": 0.03, "W": 0.5}.get(step, 0)
        if action := {"f": camera.submit_frame, "o": camera.issue_request, "d": camera.deliver_outcome}.get(step):
            action()
        elif step == "p":
            camera.machine.handle_message(TicksPaused())
        elif step == "s":
            camera.machine.handle_silence(has_link_ended=False)
    camera.machine.handle_silence(has_link_ended=True)
    assert [result.frame_index for result in camera.results] == list(range(camera.frame_count))
    for numbers in ([each.tick_number for each in camera.list_answers()], [each.sequence for each in camera.results]):
        assert (np.diff(list(filter(None, numbers))) > 0).all()


def test_live_frame_skips_an_expired_tick_and_a_recorded_frame_does_not():
    for source_kind, expected_tick_number in ((SourceKind.LIVE, 2), (SourceKind.FILE, 1)):
        camera = Camera(source_kind)
        camera.issue_request()
        camera.now_s += 1 / 15
        camera.issue_request()
        camera.submit_frame()
        assert [answer.tick_number for answer in camera.list_answers()] == [expected_tick_number]


def test_request_that_waits_for_its_frame_keeps_the_model_that_its_header_names():
    camera, old_model = Camera(), load_packaged_model()
    new_model = old_model.replace_trainable_vector(old_model.get_trainable_vector() + 0.01)
    camera.issue_request()
    camera.machine.queue_model(new_model)
    camera.issue_request()
    for _ in range(2):
        camera.submit_frame()
        camera.deliver_outcome()
    assert [result.model_digest for result in camera.results] == [old_model.digest, new_model.digest]


def test_bound_holds_in_source_time_when_a_growing_delay_puts_180_ticks_on_ten_seconds():
    camera = Camera()
    for _ in range(180):
        camera.issue_request(LIMITS.cap)
        camera.submit_frame(fps=18)
    spend = LIMITS.cap * sum(answer.clean_cells is not None for answer in camera.list_answers())
    assert 0.95 < spend / LIMITS.compute_max_spend(APPEARANCE_DURATION_S) <= 1


def test_only_reserved_frames_are_released():
    camera = Camera()
    for _ in range(4):
        camera.issue_request(reserved_indexes=range(1, 3))
        camera.submit_frame()
    assert [answer.clean_cells is not None for answer in camera.list_answers()] == [False, True, True, False]


def test_training_frame_is_masked_and_comes_with_its_predecessor():
    camera = Camera()
    for index in range(4):
        camera.issue_request(is_training_frame=index == 3)
        camera.submit_frame()
    [frame] = camera.machine.training_frames
    assert [set(np.unique(pixels)) for pixels in frame[:2]] == [{2, PADDING_VALUE}, {3, PADDING_VALUE}]


def test_update_depends_only_on_the_unmasked_pixels_of_its_own_frames():
    def compute_update(images):
        camera = Camera()
        detector = camera.machine.detector
        detector.view = CameraView(fps=15, warp_secret=None, masks=((33, 81, 90, 150),))
        for index, pixels in enumerate(images):
            camera.issue_request(is_training_frame=index == 3)
            camera.machine.submit_frame(Frame(index, index / 15, camera.now_s, pixels))
        value_count = len(detector.model.get_trainable_vector())
        mechanism = UpdateMechanism(clip_norm=1, noise_multiplier=2, planned_count=200, value_count=value_count)
        source = UpdateSource(load_graphs(), None, detector.view.letterbox)
        return source.compute_update(detector.model, camera.machine.training_frames, mechanism).tolist()

    images = render_clip(SceneSettings(3, 4, "day", True)).frames
    expected_update, other_images = compute_update(images), images.copy()
    other_images[:, 81:150, 33:90] ^= 255
    other_images[:2] = 0
    assert compute_update(other_images) == expected_update
    other_images[:, 81:150, 90] ^= 255
    assert compute_update(other_images) != expected_update


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 0, 1e30])
@pytest.mark.parametrize("column", range(6))
def test_any_output_of_the_network_gives_cells_of_one_size_and_a_result(value, column):
    candidates = np.tile([9, 9, 30, 60, 0.9, 0], (192, 1))
    candidates[:, column] = value
    camera = Camera(candidates=candidates)
    camera.issue_request()
    camera.submit_frame()
    camera.deliver_outcome()
    assert camera.list_answers()[0].clean_cells.shape == (MAX_CELL_COUNT,)
    assert np.isfinite(camera.results[0].boxes).all()


def run_slow_board(network_duration_s, extrapolation_duration_s=0):
    """Return the fractions of the frames that reach their tick, and that the network reads."""

    def extrapolate_observation(timestamp_s):
        camera.now_s += extrapolation_duration_s
        return Observation(detector.candidates)

    def observe_frame(pixels, *, timestamp_s):
        camera.now_s += network_duration_s
        observed_times_s.append(timestamp_s)
        return Observation(detector.candidates)

    camera, observed_times_s, on_time_count, frame_count = Camera(SourceKind.LIVE), [], 0, 3000
    detector, start_s = camera.machine.detector, camera.now_s
    detector.observe_frame, detector.extrapolate_observation = observe_frame, extrapolate_observation

    def count_answer(message):
        nonlocal on_time_count
        if isinstance(message, FrameEncoded):
            on_time_count += camera.now_s < start_s + (message.tick_number - 1) / 15 + 0.05

    camera.machine.send_message = count_answer
    for index in range(frame_count + 3):
        captured_at_s = start_s + index / 15 + 0.04
        if index >= 3:
            camera.now_s = max(camera.now_s, start_s + (index - 3) / 15)
            camera.submit_frame()
        camera.now_s = max(camera.now_s, captured_at_s - LIVE_REQUEST_LEAD_S)
        camera.machine.handle_message(EncodeFrame(index + 1, captured_at_s, 0, 0, False, None))
    return on_time_count / frame_count, len(observed_times_s) / frame_count


@pytest.mark.parametrize("network_duration_s", [0.01, 0.055, 0.09])
def test_live_camera_keeps_its_ticks_and_extrapolates_only_if_the_network_is_too_slow(network_duration_s):
    on_time_fraction, observed_fraction = run_slow_board(network_duration_s)
    assert on_time_fraction > 0.98
    assert (observed_fraction < 0.99) == (network_duration_s > 1 / 15)
    assert observed_fraction > 0.4


def test_board_that_is_too_slow_for_one_detection_in_five_frames_keeps_its_ticks():
    assert run_slow_board(0.105, extrapolation_duration_s=0.059)[0] > 0.9


@pytest.mark.parametrize(("source_kind", "expected_cell"), [(SourceKind.LIVE, None), (SourceKind.FILE, -1)])
def test_repeated_live_frame_keeps_its_tick_and_releases_no_cell(source_kind, expected_cell):
    """None is a missed tick, whose time an edge does not count as observed."""
    camera = Camera(source_kind, candidates=[(9, 9, 30, 60, 1, 0)], is_recording=source_kind is SourceKind.FILE)
    for index in range(20):
        camera.issue_request()
        camera.machine.submit_frame(Frame(index, index / 15, camera.now_s, np.zeros((192, 256, 3)), is_repeated=True))
        camera.deliver_outcome()
    assert [np.max(answer.clean_cells) for answer in camera.list_answers()] == [expected_cell] * 20
    assert [result.reason for result in camera.results] == [Reason.REPEATED_FRAME] * 20


def test_negative_timestamps_fill_the_token_bucket():
    camera = Camera(SourceKind.CALLS)
    for index in range(20):
        camera.issue_request()
        camera.machine.submit_frame(Frame(index, index / 15 - 100, camera.now_s, np.zeros((192, 256, 3))))
    assert [answer.clean_cells is not None for answer in camera.list_answers()] == [True] * 20


@pytest.mark.parametrize(("cost", "min_missed_count"), [(8000, 280), (32_000, 320)])
def test_repeated_frame_of_a_file_that_a_service_plays_is_a_missed_tick_and_keeps_the_period(cost, min_missed_count):
    camera = Camera(SourceKind.FILE)  # with `is_recording` False, as in `serve device FILE`
    ticker = Ticker(FramePlan(np.arange(400), np.arange(400) / 15), wall_offset_s=0, is_real_time=True)
    ticker.start_ticks(StartTicks(100, 1 / 15, 0.8))
    layout, missed_count = camera.machine.detector.model.spec.layout, 0
    for number in range(1, 321):
        ticker.record_encoded_frame(ticker.request_at_s)
        assert ticker.take_tick(ticker.request_at_s).captured_at_s == pytest.approx(100 + (number - 1) / 15)
        camera.issue_request()
        camera.machine.submit_frame(Frame(number, number / 15, camera.now_s, np.zeros((192, 256, 3)), is_repeated=True))
        kept_cells = camera.list_answers()[-1].clean_cells[: layout.get_level(cost).max_cell_count]
        assert kept_cells.min() >= (layout.grid.cell_count if number % 8 else layout.cell_count)
        if layout.cell_count in kept_cells:
            missed_count += 1
            ticker.observe_reported_miss(number)
        ticker.observe_statuses((kept_cells - layout.grid.cell_count).tolist(), number, number)
    assert missed_count >= min_missed_count
