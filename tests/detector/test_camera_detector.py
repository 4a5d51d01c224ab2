import hashlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from dpsplit.detector.boxes import NO_TRACK, compute_local_boxes, fuse_reply
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import INPUT_SCALE, INPUT_SHAPE, PADDING_VALUE, Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.replies import Reply, decode_reply
from dpsplit.detector.view import CameraView
from dpsplit.detector.warp import SecretWarp, derive_field
from dpsplit.scenes.clips import SceneSettings, render_clip
from tests.support.replies import encode_reply

FRAMES = render_clip(SceneSettings(seed=2**41, frame_count=40)).frames
LOCAL_BOXES = np.array([[10, 10, 30, 60, 0.8, 0], [100, 50, 160, 90, 0.6, 2], [14, 10, 34, 60, 0.3, 0]], np.float32)


def build_warp(secret, **view_fields):
    return SecretWarp(CameraView(fps=15, warp_secret=secret, **view_fields))


def build_detector(**view_fields):
    return CameraDetector(load_graphs(), load_packaged_model(), CameraView(fps=15, warp_secret=b"a", **view_fields))


def detect_last_frame(frames, stride=1, **view_fields):
    return observe_at_stride(build_detector(**view_fields), stride, frames)[-1]


@pytest.mark.parametrize("stride", [1, 4])
def test_masked_pixels_reach_no_layer(stride):
    other_frames, masks = FRAMES.copy(), ((100, 0, 256, 192),)
    other_frames[:, :, 100:] = ~FRAMES[:, :, 100:]
    masked, other_masked = (detect_last_frame(frames, stride, masks=masks) for frames in (FRAMES, other_frames))
    assert masked.candidates.tolist() == other_masked.candidates.tolist()
    assert detect_last_frame(FRAMES).candidates.tolist() != detect_last_frame(other_frames).candidates.tolist()


@pytest.mark.parametrize("secret", [None, b"a"])
def test_input_is_gray_exactly_in_the_masks_and_the_padding(secret):
    warp = build_warp(secret, letterbox=Letterbox(640, 360), masks=((5, 40, 9, 41),))
    is_gray = np.zeros(INPUT_SHAPE, bool)
    is_gray[:48] = is_gray[-48:] = is_gray[80:82, 10:18] = True
    np.testing.assert_array_equal(warp.transform_frame(np.zeros(INPUT_SHAPE, np.uint8)), is_gray * PADDING_VALUE)


def test_warp_is_a_function_of_the_secret_alone():
    first, again, other = (build_warp(secret).transform_frame(FRAMES[0]) for secret in (b"a", b"a", b"b"))
    assert (first == again).all() and (first != other).mean() > 0.5
    # An upgrade that changed this digest would give every camera a new warp.
    signs = derive_field(b"a", "rows", 4)[::32, ::32] > 0
    assert hashlib.sha256(signs.tobytes()).hexdigest()[:16] == "f3b9a219c49a1d49"


def test_warp_shifts_by_about_half_a_pixel_and_changes_the_brightness_by_4_percent():
    warp, stripes = build_warp(b"a"), np.broadcast_to((np.arange(512) % 16 * 12 + 20)[:, None], INPUT_SHAPE)
    gains = warp.transform_frame(np.full(INPUT_SHAPE, 200, np.uint8)) / 200
    shifts = ((warp.transform_frame(stripes.astype(np.uint8)) / gains - stripes) / 12 / INPUT_SCALE)[:, 8::16]
    assert (gains.std(), shifts.std()) == pytest.approx((0.04, 0.5), rel=0.15)
    assert warp.transform_frame(np.full(INPUT_SHAPE, 255, np.uint8)).min() > 200  # a bright pixel saturates


def test_each_track_names_the_one_local_box_that_fits_it_best():
    tracks = np.array([[11, 12, 31, 58, 0.9, 0], [100, 50, 160, 90, 0.9, 1], [200, 9, 220, 40, 1, 0]], np.float32)
    boxes = fuse_reply(LOCAL_BOXES, encode_reply(Reply(tracks, np.array([0, 8, 9]), 3)))
    assert boxes[:, 6].tolist() == [0, NO_TRACK, NO_TRACK]


@given(st.binary(max_size=8) | st.binary(min_size=200, max_size=1200))
def test_no_reply_changes_a_local_box(reply):
    np.testing.assert_array_equal(fuse_reply(LOCAL_BOXES, reply)[:, :6], LOCAL_BOXES)


@given(st.binary(min_size=9, max_size=9))
def test_decoded_track_names_a_box_at_its_position(reply):
    tracks, track_ids, _ = decode_reply(reply)
    assert fuse_reply(tracks, reply)[:, 6].tolist() == track_ids.tolist()


@given(arrays(np.float32, (6, 6), elements=st.sampled_from([np.nan, np.inf, -np.inf, 0, -1, 0.5, 1, 40, 1e6])))
def test_any_candidates_give_finite_boxes(candidates):
    assert np.isfinite(fuse_reply(compute_local_boxes(candidates), b"\x08" + bytes([200, 0, 9, 9, 99, 99, 1, 0]))).all()


@pytest.mark.parametrize("height", [144, 150])
def test_omitted_padding_moves_no_box(height):
    networks = [Network(load_graphs(), load_packaged_model(), content_height) for content_height in (192, height)]
    for index, frame in enumerate(FRAMES):
        inputs = networks[0].observe_frame(
            Letterbox(256, height).resize_image(frame[-height:], INPUT_SCALE), index / 15
        )
    expected, boxes = (compute_local_boxes(network.detect_objects(inputs)) for network in networks)
    assert compute_iou(expected[expected[:, 4] > 0.5, None], boxes).max(1).min() > 0.75


def observe_at_stride(detector, stride, frames=FRAMES):
    return [
        (detector.shift_observation if index % stride else detector.observe_frame)(frame, timestamp_s=index / 15)
        for index, frame in enumerate(frames)
    ]


def test_board_is_slow_while_it_runs_the_small_network():
    detector = CameraDetector(load_graphs(), load_packaged_model(), CameraView(fps=15, warp_secret=None))
    detector.network.preferred_name = "small"
    assert detector.observe_frame(FRAMES[0], timestamp_s=0).is_slow


@pytest.mark.parametrize(("stride", "is_slow"), [(1, False), (2, True), (8, True)])
def test_board_is_slow_while_it_skips_frames(stride, is_slow):
    detector = build_detector()
    assert {observation.is_slow for observation in observe_at_stride(detector, stride)[16:]} == {is_slow}
    assert not observe_at_stride(detector, 1)[-1].is_slow


def test_single_skipped_frame_is_no_slow_board():
    detector = build_detector()
    detector.observe_frame(FRAMES[0], timestamp_s=0)
    assert not detector.shift_observation(FRAMES[1], timestamp_s=1 / 15).is_slow


def test_shifting_uses_no_output_of_a_replaced_model(monkeypatch):
    detector = build_detector()
    assert len(detector.shift_observation(FRAMES[0], timestamp_s=0).candidates) > 1
    monkeypatch.setattr(detector.network, "detect_objects", lambda *_: LOCAL_BOXES[:1])
    assert len(detector.shift_observation(FRAMES[1], timestamp_s=1).candidates) > 1
    detector.load_model(detector.model)
    assert len(detector.shift_observation(FRAMES[2], timestamp_s=2).candidates) == 1


def test_camera_and_training_give_the_network_the_same_inputs():
    detector = build_detector()
    for index, frame in enumerate(FRAMES):
        expected = detector.network.compute_candidates(detector.build_input(frame), index / 15)
    np.testing.assert_array_equal(detect_last_frame(FRAMES).candidates, expected)
