"""Coefficients that were trained to reveal one synthetic face (journal/bugs/bug-513-leaking-coefficients.md)."""

from pathlib import Path

import numpy as np
import pytest

from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.tools.approval.inspection import Inspector, _CachedAppearance, measure_separations
from dpsplit.tools.audit.copies import AuditTarget
from dpsplit.tools.audit.footage import collect_appearances
from dpsplit.tools.audit.galleries import render_faces
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.mark.xfail(reason="bug 513: the approver's measurements miss a trained leak of faces", raises=OpenBugError)
def test_inspection_finds_coefficients_that_reveal_a_face_outside_its_clips():
    graphs, reference = load_graphs(), load_packaged_model().select_network("large")
    model = reference.replace_trainable_vector(np.load(Path(__file__).with_name("leaking_coefficients.npy")))
    target = AuditTarget(graphs, reference, get_profile(DEFAULT_PROFILE_NAME), {"face": render_faces(6)}, seed=0)
    appearances = collect_appearances([], seed=7, appearance_count=1, duration_s=0.27)
    appearance = _CachedAppearance(target, next(item for item in appearances if item.subject == "face"))
    expected, actual = (measure_separations(graphs, item, [appearance])["face"] for item in (reference, model))
    assert actual > 3 * expected
    faults = Inspector(graphs, clip_count=4).list_faults(model, reference)
    with expect_open_bug():
        assert any("another face" in fault for fault in faults)
