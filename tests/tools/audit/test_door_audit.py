import dataclasses

import numpy as np
import pytest

from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.profiles import get_profile
from dpsplit.tools.audit.copies import AuditTarget, detect_entries
from dpsplit.tools.audit.door_audit import DetectedClip, attack_clips
from dpsplit.tools.audit.door_footage import collect_doors
from dpsplit.tools.audit.evidence import build_observation, compute_sent_probabilities
from dpsplit.tools.audit.galleries import render_faces
from tests.support.open_bugs import OpenBugError, expect_open_bug

BODY = np.array([90.0, 50, 170, 170])
HEAD = np.array([110.0, 50, 150, 90])


@pytest.fixture(autouse=True)
def run_in_one_process(monkeypatch):
    """Forked workers would repeat the test's seeded noise, and so train on the releases that they classify."""
    monkeypatch.setattr(
        "dpsplit.tools.audit.door_audit.map_in_processes", lambda function, jobs, _: map(function, jobs)
    )


def attack_candidates(entries):
    """`entries` has the rows of (x0, y0, x1, y1, score, class index) that each head gives in every frame."""
    target = AuditTarget(load_graphs(), load_packaged_model(), get_profile("balanced"), {}, 0)
    candidates = [[np.pad(np.float32(rows), ((0, 0), (0, 1)))] for rows in entries]
    clip = DetectedClip(candidates, BODY[None], HEAD[None])
    return attack_clips(target, [clip] * 2, ["front", "rear"], lambda _: None)["all doors"]


def test_both_classifiers_find_a_head_that_is_released():
    row = attack_candidates([[(*BODY, 0.9, 0)], *([(*HEAD, 0.9, class_index)] for class_index in range(3))])
    assert min(row["classifier_rates"].values()) > 0.9


def test_head_that_is_detected_within_its_body_is_not_identified():
    row = attack_candidates([[(*BODY, 0.6 - index / 50, 0), (*HEAD, 0.2 + index / 10, 2)] for index in range(6)])
    assert row["chance_rate"] == pytest.approx(1 / 6)
    assert row["rate"] < 0.35
    assert row["control_rate"] > 0.5


def measure_rate_spreads():
    """Return, for three people in the background, the range of the cells per release over eight heads."""
    target = AuditTarget(load_graphs(), load_packaged_model(), get_profile("balanced"), {"face": render_faces(8)}, 0)
    spreads = []
    for clip in collect_doors([], seed=0, clip_count=3, duration_s=1 / 15)[0].clips:
        regions = np.tile(clip.regions[-1], (len(clip.frames), 1))
        regions[-1] += (6, 0, 6, 0)  # only the head moves
        still_clip = dataclasses.replace(clip, frames=clip.frames[-1:] * len(clip.frames), regions=regions)
        emissions = [
            build_observation(rows).emissions for (rows,) in detect_entries(target, still_clip, "camera", range(8))
        ]
        spreads.append(np.ptp([compute_sent_probabilities(each, 4).sum() for each in emissions]))
    return spreads


def test_faint_body_in_the_background_is_released_with_any_head():
    assert measure_rate_spreads()[0] < 0.05


@pytest.mark.xfail(reason="bug 1071: a head is released alone where the network finds no body", raises=OpenBugError)
def test_release_of_a_person_in_the_background_does_not_depend_on_the_head():
    spreads = measure_rate_spreads()
    with expect_open_bug():
        assert max(spreads) < 0.3
