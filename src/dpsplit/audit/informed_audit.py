"""Runs the informed attackers on appearances, each beside a control in which the boxes do depend on the entry."""

import itertools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.audit import informed_attack
from dpsplit.audit.appearances import Appearance, compute_max_costs
from dpsplit.audit.copies import COPIES, AuditTarget, Copy, detect_entries
from dpsplit.audit.evidence import Evidence, collect_evidence
from dpsplit.audit.informed_attack import ATTACKERS, Attacker
from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.frames import Boxes
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_limits

LONG_DURATIONS_S = {"face": 300, "plate": 3600}
_TRIALS_PER_ENTRY = 4
_ENTRIES_PER_JOB = 25
# The control's detector moves each side of every box by this fraction of its size, in a pattern that names the entry.
_CONTROL_SHIFT = 0.12


class _Case(NamedTuple):
    appearance: Appearance
    evidence: Evidence


def audit_appearances(
    target: AuditTarget,
    appearances: Sequence[Appearance],
    build_progress_callback: Callable[[str], ProgressCallback | None],
) -> dict[str, dict[str, dict[str, Any]]]:
    """Return the rates by attacker and scenario."""
    candidates = _detect_copies(target, appearances, build_progress_callback("detections"))

    def build_evidence(job: tuple[bool, int]) -> Evidence:
        is_control, index = job
        rows, limits = candidates[index], compute_limits(target.profile, fps=appearances[index].fps)
        return collect_evidence(
            {copy: _plant_leak(entries) for copy, entries in rows.items()} if is_control else rows,
            layout=target.model.spec.layout,
            costs=compute_max_costs(limits, len(rows["camera"][0])),
            trial_count=_TRIALS_PER_ENTRY * len(rows["camera"]),
        )

    jobs = list(itertools.product((False, True), range(len(appearances))))
    evidence = list(map_in_processes(build_evidence, jobs, build_progress_callback("releases")))
    cases, controls = (list(map(_Case, appearances, evidence[start:])) for start in (0, len(appearances)))

    def run_attacker(job: tuple[Attacker, Appearance]) -> dict[str, Any]:
        attacker, first = job
        rate, long_rate = _attack_scenario(attacker, first.scenario, cases)
        return {
            "subject": first.subject,
            "appearance_count": sum(appearance.scenario == first.scenario for appearance in appearances),
            "chance_rate": 1 / len(target.galleries[first.subject]),
            "rate": rate,
            "long_duration_s": LONG_DURATIONS_S[first.subject],
            "long_rate": long_rate,
            "control_rate": _attack_scenario(attacker, first.scenario, controls)[0],
        }

    attacks = list(itertools.product(ATTACKERS, {entry.scenario: entry for entry in appearances}.values()))
    report: dict[str, dict[str, dict[str, Any]]] = {attacker: {} for attacker in ATTACKERS}
    results = map_in_processes(run_attacker, attacks, build_progress_callback("informed attacks"))
    for (attacker, appearance), result in zip(attacks, results, strict=True):
        report[attacker][appearance.scenario] = result
    return report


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


def _plant_leak(entries: list[list[Boxes]]) -> list[list[Boxes]]:
    def shift_boxes(rows: Boxes, pattern: NDArray[np.float64]) -> Boxes:
        return rows + np.pad(np.tile(rows[:, 2:4] - rows[:, :2], 2) * pattern, ((0, 0), (0, 3))).astype(np.float32)

    patterns = np.random.default_rng(0).uniform(-_CONTROL_SHIFT, _CONTROL_SHIFT, (len(entries), 4))
    return [[shift_boxes(rows, pattern) for rows in entry] for entry, pattern in zip(entries, patterns, strict=True)]


def _attack_scenario(attacker: Attacker, scenario: str, cases: list[_Case]) -> tuple[float, float]:
    """Return the rate for 10 s of one appearance, and that for a long stay, which pools the scenario's appearances."""
    own_cases = [case for case in cases if case.appearance.scenario == scenario]
    subject, short_scores, long_scores = own_cases[0].appearance.subject, [], []
    subject_rows = [
        informed_attack.find_subject_rows(case.evidence, case.appearance.released_regions) for case in cases
    ]
    signatures = [
        informed_attack.compute_signatures(case.evidence, rows) for case, rows in zip(cases, subject_rows, strict=True)
    ]
    for index, (appearance, evidence) in enumerate(cases):
        if appearance.scenario != scenario:
            continue
        others = [
            signatures[other]
            for other, case in enumerate(cases)
            if other != index and case.appearance.subject == subject
        ]
        effects = np.mean(others or [0 * signatures[index]], 0)[:, None] * subject_rows[index][:, None]
        prediction = informed_attack.predict_features(attacker, evidence, effects)
        duration_s = len(appearance.released_regions) / appearance.fps
        short_scores.append(informed_attack.compute_scores(evidence, prediction, APPEARANCE_DURATION_S / duration_s))
        repeat_count = LONG_DURATIONS_S[subject] / len(own_cases) / duration_s
        long_scores.append(informed_attack.compute_scores(evidence, prediction, repeat_count))
    return informed_attack.compute_success_rate(short_scores), informed_attack.compute_success_rate(
        [np.sum(long_scores, 0)]
    )
