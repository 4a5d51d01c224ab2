import numpy as np
import pytest

from dpsplit.detector.background import BackgroundModel, compute_median, stack_blocks

STREET = np.random.default_rng(0).integers(90, 200, (48, 64, 3), np.uint8).repeat(8, 0).repeat(8, 1)
FRAME_INTERVAL_S = 0.25
PERSON_SHAPE = (80, 28)


def draw_person(left):
    frame = STREET.copy()
    frame[200 : 200 + PERSON_SHAPE[0], left : left + PERSON_SHAPE[1]] = 20
    return frame


def count_foreground_pixels(render_frame, duration_s):
    """Return, by timestamp, the number of input pixels that differ from the background by more than 16."""
    model, timestamps_s = BackgroundModel(), np.arange(0, duration_s, FRAME_INTERVAL_S).tolist()
    return {time_s: 4 * (model.compute_features(render_frame(time_s), time_s)[0] > 80).sum() for time_s in timestamps_s}


def test_person_in_the_first_frame_leaves_no_ghost_after_three_seconds():
    counts = count_foreground_pixels(lambda time_s: draw_person(int(64 * time_s)), 6)
    assert {count for time_s, count in counts.items() if time_s >= 3} == {np.prod(PERSON_SHAPE)}


def test_person_who_waits_90_seconds_stays_foreground_and_leaves_no_ghost():
    counts = count_foreground_pixels(lambda time_s: draw_person(100) if 200 <= time_s < 290 else STREET, 330)
    assert counts == {time_s: np.prod(PERSON_SHAPE) * (200 <= time_s < 290) for time_s in counts}


def test_fade_to_a_third_of_the_brightness_gives_no_foreground():
    counts = count_foreground_pixels(lambda time_s: (STREET * (1 - time_s / 45)).astype(np.uint8), 30)
    assert set(counts.values()) == {0}


def test_shifted_view_is_background_within_six_seconds():
    counts = count_foreground_pixels(lambda time_s: np.roll(STREET, 4 * (time_s >= 100), 1), 110)
    assert counts[100] > 10_000
    assert {count for time_s, count in counts.items() if time_s >= 106} == {0}


def test_earlier_timestamp_restarts_the_model():
    model = BackgroundModel()
    model.compute_features(STREET, 100)
    assert not model.compute_features(draw_person(0), 0)[:3].any()


@pytest.mark.parametrize("sample_count", [1, 3, 11])
def test_median_equals_that_of_numpy(sample_count):
    samples = np.random.default_rng(0).integers(256, size=(sample_count, 50, 50), dtype=np.uint8)
    np.testing.assert_array_equal(compute_median(samples), np.median(samples, 0))


def test_stacked_block_holds_its_pixels_by_plane_row_and_column():
    planes = np.random.default_rng(0).integers(256, size=(5, 192, 256), dtype=np.uint8)
    np.testing.assert_array_equal(stack_blocks(planes)[2, 3], planes[:, 8:12, 12:16].ravel())
