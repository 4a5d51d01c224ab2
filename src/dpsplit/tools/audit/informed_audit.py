"""Runs the informed attackers on appearances, each beside a control in which the boxes do depend on the entry."""

import itertools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.frames import Boxes
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_limits
from dpsplit.tools.audit import informed_attack
from dpsplit.tools.audit.appearances import Appearance, compute_max_costs
from dpsplit.tools.audit.copies import COPIES, AuditTarget, Copy, detect_entries
from dpsplit.tools.audit.evidence import Evidence, Values, collect_evidence, plant_leak
from dpsplit.tools.audit.informed_attack import ATTACKERS, Attacker, compute_success_rate

LONG_DURATIONS_S = {"face": 300, "plate": 3600}
_TRIALS_PER_ENTRY = 4
_ENTRIES_PER_JOB = 25
_CONTROL_SHIFT = 0.12  # of `plant_leak`


class _Case(NamedTuple):
    appearance: Appearance
    evidence: Evidence
    transferred_effects: Values  # what the `path` attacker expects of each entry, by row and feature


def audit_appearances(
    target: AuditTarget,
    appearances: Sequence[Appearance],
    build_progress_callback: Callable[[str], ProgressCallback | None],
) -> dict[str, dict[str, dict[str, Any]]]:
    """Return the rates by attacker and scenario. The scenario "all faces" pools every appearance of a face."""
    candidates = _detect_copies(target, appearances, build_progress_callback("detections"))

    def build_evidence(job: tuple[bool, int]) -> Evidence:
        is_control, index = job
        rows, limits = candidates[index], compute_limits(target.profile, fps=appearances[index].fps)
        return collect_evidence(
            {copy: plant_leak(entries, _CONTROL_SHIFT) for copy, entries in rows.items()} if is_control else rows,
            layout=target.model.spec.layout,
            costs=compute_max_costs(limits, len(rows["camera"][0])),
            trial_count=_TRIALS_PER_ENTRY * len(rows["camera"]),
        )

    jobs = list(itertools.product((False, True), range(len(appearances))))
    evidence = list(map_in_processes(build_evidence, jobs, build_progress_callback("releases")))
    cases, controls = (_build_cases(appearances, evidence[start:]) for start in (0, len(appearances)))
    scenarios: dict[str, list[int]] = {}
    for index, appearance in enumerate(appearances):
        scenarios.setdefault(appearance.scenario, []).append(index)
    if face_indexes := [index for index, appearance in enumerate(appearances) if appearance.subject == "face"]:
        scenarios["all faces"] = face_indexes

    def run_attacker(job: tuple[Attacker, str]) -> dict[str, Any]:
        attacker, indexes = job[0], scenarios[job[1]]
        subject = appearances[indexes[0]].subject
        rate, control_rate = (
            compute_success_rate([_score_case(attacker, source[index], APPEARANCE_DURATION_S) for index in indexes])
            for source in (cases, controls)
        )
        part_s = LONG_DURATIONS_S[subject] / len(indexes)
        long_scores = np.sum([_score_case(attacker, cases[index], part_s) for index in indexes], 0)
        return {
            "subject": subject,
            "appearance_count": len(indexes),
            "chance_rate": 1 / len(target.galleries[subject]),
            "rate": rate,
            "long_duration_s": LONG_DURATIONS_S[subject],
            "long_rate": compute_success_rate([long_scores]),
            "control_rate": control_rate,
        }

    attacks = list(itertools.product(ATTACKERS, scenarios))
    results = iter([*map_in_processes(run_attacker, attacks, build_progress_callback("informed attacks"))])
    return {attacker: {scenario: next(results) for scenario in scenarios} for attacker in ATTACKERS}


def _detect_copies(
    target: AuditTarget, appearances: Sequence[Appearance], on_progress: ProgressCallback | None
) -> list[dict[Copy, list[list[Boxes]]]]:
    jobs = [
        (index, copy, range(len(target.galleries[appearance.subject]))[start : start + _ENTRIES_PER_JOB])
        for (index, appearance), copy in itertools.product(enumerate(appearances), COPIES)
        for start in range(0, len(target.galleries[appearance.subject]), _ENTRIES_PER_JOB)
    ]
    results = map_in_processes(lambda job: detect_entries(target, appearances[job[0]], *job[1:]), jobs, on_progress)
    candidates: list[dict[Copy, list[list[Boxes]]]] = [{copy: [] for copy in COPIES} for _ in appearances]
    for (index, copy, _), entries in zip(jobs, results, strict=True):
        candidates[index][copy] += entries
    return candidates


def _build_cases(appearances: Sequence[Appearance], evidence: list[Evidence]) -> list[_Case]:
    """Each entry's effect is transferred from the subject's other appearances, or from the only one."""
    pairs, cases = list(zip(appearances, evidence, strict=False)), []
    rows = [informed_attack.find_subject_rows(each, appearance.released_regions) for appearance, each in pairs]
    signatures = list(map(informed_attack.compute_signatures, evidence, rows))
    for index, (appearance, each) in enumerate(pairs):
        is_other = [other.subject == appearance.subject and other is not appearance for other in appearances]
        signature = np.mean([*itertools.compress(signatures, is_other)] or [signatures[index]], 0)
        cases.append(_Case(appearance, each, signature[:, None] * rows[index][:, None]))
    return cases


def _score_case(attacker: Attacker, case: _Case, duration_s: float) -> NDArray[np.float32]:
    prediction = informed_attack.predict_features(attacker, case.evidence, case.transferred_effects)
    repeat_count = duration_s * case.appearance.fps / len(case.appearance.released_regions)
    return informed_attack.compute_scores(case.evidence, prediction, repeat_count)
