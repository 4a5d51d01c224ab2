import numpy as np
import pytest

from dpsplit.audit.copies import AuditTarget
from dpsplit.audit.door_audit import DetectedClip, attack_clips
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.profiles import get_profile

BODY = np.array([90.0, 50, 170, 170])
HEAD = np.array([110.0, 50, 150, 90])


@pytest.fixture(autouse=True)
def run_in_one_process(monkeypatch):
    """Forked workers would repeat the test's seeded noise, and so train on the releases that they classify."""
    monkeypatch.setattr("dpsplit.audit.door_audit.map_in_processes", lambda function, jobs, _: map(function, jobs))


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
