import numpy as np

from dpsplit.tools.audit.canary import find_canary
from dpsplit.tools.simulation.frame_bank import CameraKind, build_frame_bank


def test_each_camera_gets_a_clip_of_its_kind(tmp_path):
    kinds = [CameraKind("day"), CameraKind("night", is_moving=True), CameraKind("fog", activity=0)] * 5
    for kind, camera in zip(kinds, build_frame_bank(kinds, seed=1, clip_count=2, frame_count=4), strict=True):
        assert (len(camera.clip.labels[0]) > 0) == (kind.activity > 0)
        assert (camera.get_frame(0)[2:].min() >= 125) == (kind.condition == "fog")
        for boxes in (camera.clip.labels[0], camera.clip.ignore_regions[0]):
            assert (boxes[:, 3:] > boxes[:, 1:3]).all()
        assert find_canary(camera.get_frame(0).tobytes())
        assert not camera.get_frame(0).flags.writeable


def test_objects_do_not_jump_when_a_clip_loops(tmp_path):
    camera = build_frame_bank([CameraKind()], seed=2, frame_count=5)[0]
    frames = [camera.get_frame(index).ctypes.data for index in range(30)]
    assert set(np.abs(np.diff(frames))) == {camera.get_frame(0).nbytes}
    assert len(set(frames)) == 5
