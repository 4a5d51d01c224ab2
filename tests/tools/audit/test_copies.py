import numpy as np

from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.profiles import get_profile
from dpsplit.tools.audit.appearances import render_appearance
from dpsplit.tools.audit.copies import AuditTarget, detect_entries
from dpsplit.tools.audit.galleries import render_faces


def detect_appearance(stride, indexes):
    target = AuditTarget(
        load_graphs(), load_packaged_model(), get_profile("balanced"), {"face": render_faces(2)}, 0, stride
    )
    return detect_entries(target, render_appearance(0, "near", 0, 7), "camera", indexes)


def test_frames_within_a_stride_keep_the_scores_and_move_the_boxes():
    (frames,) = detect_appearance(4, range(1))
    assert [np.array_equal(rows[:, 4], frames[0][:, 4]) for rows in frames] == [True] * 4 + [False] * 3
    assert not np.array_equal(frames[3][:, :4], frames[0][:, :4])


def test_entry_does_not_depend_on_the_one_before_it():
    for rows, expected in zip(detect_appearance(4, range(2))[1], detect_appearance(4, range(1, 2))[0], strict=True):
        assert np.array_equal(rows, expected)
