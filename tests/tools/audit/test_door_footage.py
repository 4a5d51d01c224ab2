import numpy as np
import pytest
from skimage.data import astronaut

from dpsplit.common.errors import InvalidInputError
from dpsplit.tools.audit.door_footage import collect_doors
from tests.support.video import write_video

FACE_CENTER = (224, 120)  # in the photograph


def write_door_video(path):
    """The photograph moves right by 2 pixels per frame, after 10 empty frames."""
    photograph = astronaut()[:384]
    frames = [np.roll(photograph, 2 * index, 1) for index in range(16)]
    write_video(path, np.array([np.full_like(frames[0], 100)] * 10 + frames))
    return path


def test_head_region_follows_the_face(tmp_path):
    paths = [write_door_video(tmp_path / name) for name in ("front.mkv", "rear.mkv")]
    doors = collect_doors(paths, seed=0, clip_count=1, duration_s=None)
    assert [door.name for door in doors] == list(map(str, paths))
    regions = doors[0].clips[0].released_regions
    expected_centers = np.add(FACE_CENTER, np.outer(range(16), (2, 0)))
    assert np.abs((regions[:, :2] + regions[:, 2:]) / 2 - expected_centers).max() < 25
    assert (regions[:, 2] - regions[:, 0]) == pytest.approx(135, abs=30)


@pytest.mark.parametrize(
    ("names", "message"), [("a", "two or more different"), ("aa", "two or more different"), ("ab", "no frontal face")]
)
def test_unusable_videos_are_refused(tmp_path, names, message):
    paths = [tmp_path / f"{name}.mkv" for name in names]
    for path in paths:
        write_video(path, np.full((20, 192, 256, 3), 100, np.uint8))
    with pytest.raises(InvalidInputError, match=message):
        collect_doors(paths, seed=0, clip_count=1, duration_s=None)
