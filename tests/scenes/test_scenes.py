import random
from dataclasses import replace

import numpy as np
import pytest

from dpsplit.detector.frames import Letterbox
from dpsplit.scenes import sprites
from dpsplit.scenes.clips import SceneSettings, build_scene, compute_labels, render_clip


def test_clip_is_a_function_of_its_settings():
    settings = SceneSettings(seed=1, frame_count=3, condition="rain")
    assert np.array_equal(render_clip(settings).frames, render_clip(settings).frames)
    assert not np.array_equal(render_clip(settings).frames, render_clip(replace(settings, seed=2)).frames)


@pytest.mark.parametrize("class_index", range(3))
def test_identity_changes_only_a_region_of_the_declared_size(class_index):
    generator = random.Random(0)
    is_vehicle = class_index == sprites.VEHICLE
    max_size = (24, 10) if is_vehicle else (13, 13)
    for height in list(range(32, 77) if is_vehicle else range(40, 96)) * 4:
        appearance = sprites.sample_appearance(generator, class_index, height)
        blank = replace(appearance, face_identity=None, plate_text=None)
        is_changed = (sprites.render_sprite(appearance) != sprites.render_sprite(blank)).any(axis=-1)
        left, top, right, bottom = appearance.identity_region
        assert right - left <= max_size[0]
        assert bottom - top <= max_size[1]
        assert 0 < is_changed[top:bottom, left:right].sum() == is_changed.sum()


def test_objects_in_view_have_the_same_distribution_at_every_time():
    clips = [compute_labels(build_scene(SceneSettings(seed, 200, is_moving=seed % 2 == 1)))[0] for seed in range(200)]
    assert {len(boxes) for labels in clips for boxes in labels} == {1, 2, 3, 4, 5}
    for frame_index in (0, 199):
        classes = np.concatenate([labels[frame_index][:, 0] for labels in clips]).astype(int)
        assert np.bincount(classes) / len(classes) == pytest.approx([0.5, 0.25, 0.25], abs=0.06)


@pytest.mark.parametrize("activity", [0, 0.1, 0.6])
def test_activity_is_the_fraction_of_frames_with_an_object(activity):
    clips = [compute_labels(build_scene(SceneSettings(seed, 1000, activity=activity)))[0] for seed in range(40)]
    assert np.mean([len(boxes) > 0 for labels in clips for boxes in labels]) == pytest.approx(activity, abs=0.06)


def test_boxes_cover_every_pixel_of_the_objects():
    settings = SceneSettings(seed=5, frame_count=40, is_moving=True)
    clip, empty_clip = render_clip(settings), render_clip(replace(settings, activity=0))
    for index, is_changed in enumerate((clip.frames != empty_clip.frames).any(axis=-1)):
        assert is_changed.any()
        for _, x0, y0, x1, y1 in np.concatenate([clip.labels[index], clip.ignore_regions[index]]).astype(int):
            is_changed[y0:y1, x0:x1] = False
        assert not is_changed.any()


@pytest.mark.parametrize("size", [(1920, 1080), (480, 640), (256, 192), (100, 60), (333, 257)])
def test_letterbox_maps_boxes_with_their_pixels(size):
    width, height = size
    box = np.array([[width // 4, height // 4, width // 2, height // 2]], np.float32)
    image = np.zeros((height, width, 3), np.uint8)
    image[height // 4 : height // 2, width // 4 : width // 2] = 255
    letterbox = Letterbox(width, height)
    frame = letterbox.resize_image(image)
    rows, columns = np.nonzero(frame[..., 0] > 127)
    input_box = letterbox.map_boxes_to_input(box)
    assert input_box[0] == pytest.approx([columns.min(), rows.min(), columns.max() + 1, rows.max() + 1], abs=1)
    assert letterbox.map_box_to_source(input_box[0]) == pytest.approx(box[0], abs=0.01)
