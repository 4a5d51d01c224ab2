import numpy as np
import pytest

from dpsplit.scenes.street.camera import PERSON_HEIGHT_M, PinholeCamera
from dpsplit.scenes.street.scene import StreetScene


def test_frame_depends_on_the_seed_and_time_alone():
    scene = StreetScene(1, 20)
    scene.render_frame(3)
    for actual, expected in zip(scene.render_frame(10), StreetScene(1, 20).render_frame(10), strict=True):
        np.testing.assert_array_equal(actual, expected)
    assert not np.array_equal(scene.render_frame(10).pixels, StreetScene(2, 20).render_frame(10).pixels)


def test_labels_of_every_class_lie_where_objects_change_the_frame():
    changed_fractions = {0: [], 1: [], 2: []}
    for seed in range(40):
        scene = StreetScene(seed, 20)
        frame = scene.render_frame(10)
        scene.actors.clear()
        is_changed = np.abs(frame.pixels.astype(int) - scene.render_frame(10).pixels).max(2) > 5
        for class_index, left, top, right, bottom in (frame.labels * (1, 2, 2, 2, 2)).astype(int):
            changed_fractions[class_index].append(is_changed[top:bottom, left:right].mean())
    assert all(len(fractions) >= 10 and np.median(fractions) > 0.4 for fractions in changed_fractions.values())


@pytest.mark.parametrize("pitch_radians", [0.2, 0.7, 1.5])
def test_point_on_the_ray_of_a_pixel_projects_to_that_pixel(pitch_radians):
    camera = PinholeCamera(height_m=8, pitch_radians=pitch_radians, focal_length_pixels=600)
    for row in (150, 380):
        ray = camera.compute_ray(100, row)
        head = ray * (camera.height_m - PERSON_HEIGHT_M) / -ray[2] + (0, 0, camera.height_m)
        pixel, _ = camera.project_points(head)
        np.testing.assert_allclose(pixel, (100, row))
