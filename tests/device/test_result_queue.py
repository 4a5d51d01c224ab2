"""Results and their labels, on a mock clock."""

import math
import types

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.detector.model import load_packaged_model
from dpsplit.device.camera.frame_processor import ProcessedFrame
from dpsplit.device.camera.result_queue import ResultQueue
from dpsplit.device.frames import Frame, Reason
from dpsplit.device.link_messages import SlotStarted
from dpsplit.device.transitions import DeliverResult

MODEL = load_packaged_model()
NO_BOXES = np.zeros((0, 6), np.float32)


class Camera:
    """Frame n has slot n. Timers expire `timer_delay_s` late."""

    def __init__(self, *, has_capture_times=True, timer_delay_s=0.0):
        self.now_s, self.timer_delay_s, self._timer = 0.0, timer_delay_s, (math.inf, None)
        self.results, self.late_releases = [], []
        self.queue = ResultQueue(
            self.results.append,
            has_capture_times=has_capture_times,
            on_late_release=lambda index, outcome: self.late_releases.append((index, outcome.sequence)),
            get_time_s=lambda: self.now_s,
            call_at=self._call_at,
        )

    def _call_at(self, time_s, callback):
        self._timer = time_s + self.timer_delay_s, callback
        return types.SimpleNamespace(cancel=lambda: None)

    def advance_clock(self, duration_s):
        end_s = self.now_s + duration_s
        while self._timer[0] <= end_s:
            (self.now_s, callback), self._timer = self._timer, (math.inf, None)
            callback()
        self.now_s = end_s

    def add_frame(self, index, *, age_s=0.0):
        frame = Frame(index, index / 15, self.now_s - age_s, None)
        self.queue.add_frame(ProcessedFrame(frame, index, MODEL, NO_BOXES, NO_BOXES, None))

    def start_slot(self, index, *, is_missed=False, reason=None):
        outcome = DeliverResult(index, reason or Reason.TIMEOUT, None, 1, None if reason else index + 1, 1)
        self.queue.handle_slot(
            SlotStarted(outcome, self.now_s, MODEL.digest, None if is_missed else index, is_missed, self.now_s)
        )

    def deliver_reply(self, index):
        self.queue.handle_outcome(DeliverResult(index, None, b"reply", 1, index + 1, 1))


@given(st.booleans(), st.lists(st.tuples(st.sampled_from(["frame", "slot", "reply"]), st.floats(0, 0.1)), max_size=60))
def test_each_frame_has_one_result_in_order_and_none_is_offloaded_late(has_capture_times, steps):
    camera, frame_count, slot_count, reply_count = Camera(has_capture_times=has_capture_times), 0, 0, 0
    camera.timer_delay_s, missed_indexes = 0.05, set()
    for action, duration_s in steps:
        if action == "frame":
            camera.add_frame(frame_count, age_s=duration_s)
            frame_count += 1
        elif action == "slot":
            missed_indexes |= {slot_count} if slot_count >= frame_count else set()
            camera.start_slot(slot_count, is_missed=slot_count in missed_indexes)
            slot_count += 1
        elif reply_count < slot_count:
            camera.deliver_reply(reply_count)
            reply_count += 1
        camera.advance_clock(duration_s)
    camera.queue.close_link()
    assert [result.frame_index for result in camera.results] == list(range(frame_count))
    for result in camera.results:
        assert (result.source == "offloaded") == (result.reason is None) == (result.reply is not None)
        assert result.source == "local" or (result.latency_ms <= 150 and result.frame_index not in missed_indexes)


@pytest.mark.parametrize(("reply_s", "expected_source"), [(0.1, "offloaded"), (0.111, "local")])
def test_deadline_counts_from_the_capture(reply_s, expected_source):
    camera = Camera(timer_delay_s=1)
    camera.add_frame(0, age_s=0.04)
    camera.start_slot(0)
    camera.advance_clock(reply_s)
    camera.deliver_reply(0)
    [result] = camera.results
    assert (result.source, result.latency_ms) == (expected_source, pytest.approx(40 + 1000 * reply_s))


@pytest.mark.parametrize("timer_delay_s", [0, 0.003, 0.01])
def test_local_result_starts_early_enough_for_the_timers(timer_delay_s):
    camera = Camera(timer_delay_s=timer_delay_s)
    for index in range(5):
        camera.add_frame(index)
        camera.start_slot(index)
        camera.advance_clock(0.2)
    assert [(result.reason, result.sequence) for result in camera.results[1:3]] == [("timeout", 2), ("timeout", 3)]
    assert all(140 < result.latency_ms <= 149 for result in camera.results[1:])


def test_one_late_timer_does_not_start_local_results_before_the_expected_replies():
    camera = Camera(timer_delay_s=0.02)
    camera.queue.min_timeout_s = 0.142
    camera.add_frame(0)
    camera.advance_clock(0.2)
    camera.timer_delay_s = 0
    camera.add_frame(1)
    camera.start_slot(1)
    camera.advance_clock(0.14)
    camera.deliver_reply(1)
    assert [result.source for result in camera.results] == ["local", "offloaded"]


def test_stalled_link_delays_no_result():
    camera = Camera()
    camera.start_slot(0, reason=Reason.BUDGET_EXHAUSTED)
    camera.add_frame(1)
    camera.advance_clock(0.149)
    assert [result.reason for result in camera.results] == [Reason.BUDGET_EXHAUSTED]


def test_frame_that_has_missed_its_slot_gets_its_result_at_once():
    camera = Camera()
    camera.start_slot(0, is_missed=True)
    camera.add_frame(0)
    assert [(result.reason, result.sequence) for result in camera.results] == [(Reason.DEVICE_OVERLOADED, 1)]


def test_release_after_its_result_is_reported_for_the_feed():
    camera = Camera()
    camera.add_frame(0, age_s=0.2)
    camera.advance_clock(0.001)
    camera.start_slot(0)
    assert len(camera.results) == 1 and camera.late_releases == [(0, 1)]


def test_reordered_frame_does_not_wait_for_an_earlier_result():
    camera = Camera()
    camera.add_frame(0)
    camera.add_frame(1, age_s=0.1)
    camera.advance_clock(0.049)
    assert len(camera.results) == 2


def test_deferred_boxes_replace_only_those_of_their_own_pending_frame():
    camera, boxes = Camera(), np.float32([[1, 2, 30, 40, 0.9, 0]])
    frames = [ProcessedFrame(Frame(index, 0, 0, None), index, MODEL, NO_BOXES, NO_BOXES, None) for index in range(3)]
    for index, replaced_index in enumerate([0, 0, 2]):
        camera.queue.add_frame(frames[index])
        camera.queue.replace_frame(frames[replaced_index]._replace(boxes=boxes))
    camera.queue.close_link()
    camera.queue.replace_frame(frames[2])
    assert [len(result.boxes) for result in camera.results] == [1, 0, 1]
