"""Runs the trained attacks, and turns their trials into metrics and a picture."""

import functools
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from matplotlib.figure import Figure
from numpy.typing import NDArray

from dpsplit.audit.copies import AuditTarget
from dpsplit.audit.examples import (
    ACCESSES,
    APPEARANCES_PER_SCENE,
    Access,
    Examples,
    build_examples,
    concatenate_examples,
)
from dpsplit.audit.galleries import SUBJECTS, Subject
from dpsplit.audit.similarity import compute_ssim
from dpsplit.audit.trained_attack import Guesses, run_attack
from dpsplit.common.parallel import ProgressCallback, map_in_processes

RATE_NAMES = {"face": "face_identification_rate", "plate": "plate_character_rate"}
_PICTURE_COLUMN_COUNTS = {"face": 10, "plate": 4}


@dataclass(frozen=True)
class AuditResult:
    report: dict[str, Any]
    trials: dict[Subject, Examples]
    guesses: dict[tuple[Access, Subject], Guesses]

    def write_picture(self, path: Path) -> None:
        """Show the first trials, not selected ones: originals above each attack's reconstructions."""
        titles = ("original", "noise_free", "released", "no_access")
        figure = Figure(figsize=(12, 3.4), layout="constrained")
        columns = [
            (subject, index)
            for subject in SUBJECTS
            for index in range(min(_PICTURE_COLUMN_COUNTS[subject], len(self.trials[subject]["patch"])))
        ]
        aspect_ratios = [1 if subject == "face" else 2.4 for subject, _ in columns]
        grid = figure.subplots(len(titles), len(columns), width_ratios=aspect_ratios)
        patches: dict[tuple[str, Subject], Any] = {key: guesses.patches for key, guesses in self.guesses.items()}
        patches |= {("original", subject): self.trials[subject]["patch"] for subject in SUBJECTS}
        for title, row in zip(titles, grid, strict=True):
            row[0].set_ylabel(title, rotation=0, horizontalalignment="right", verticalalignment="center")
            for axes, (subject, index) in zip(row, columns, strict=True):
                axes.imshow(patches[title, subject][index], interpolation="nearest")
                axes.set(xticks=[], yticks=[])
        figure.savefig(path, dpi=100)


def _summarize_attack(trials: dict[Subject, Examples], guesses: dict[Subject, Guesses]) -> dict[str, Any]:
    rates: dict[str, NDArray[Any]] = {}
    for subject in SUBJECTS:
        rates[RATE_NAMES[subject]] = guesses[subject].classes == trials[subject]["classes"]
        rates[f"{subject}_ssim"] = compute_ssim(trials[subject]["patch"], guesses[subject].patches)
    rates["reconstruction_ssim"] = (rates["face_ssim"] + rates["plate_ssim"]) / 2
    summary: dict[str, Any] = {name: float(values.mean()) for name, values in rates.items()}
    summary["standard_errors"] = {name: float(values.std() / math.sqrt(len(values))) for name, values in rates.items()}
    return summary


def run_trained_attacks(
    target: AuditTarget,
    *,
    training_count: int,
    trial_count: int,
    build_progress_callback: Callable[[str], ProgressCallback | None],
) -> AuditResult:
    """Train each attack on `training_count` appearances, and run it on `trial_count` others."""

    def collect_examples(purpose: Literal["training", "trial"], count: int) -> dict[Subject, Examples]:
        indexes, on_progress = (
            range(math.ceil(count / APPEARANCES_PER_SCENE)),
            build_progress_callback(f"{purpose} scenes"),
        )
        return concatenate_examples(
            [*map_in_processes(functools.partial(build_examples, target, purpose), indexes, on_progress)]
        )

    training, trials = collect_examples("training", training_count), collect_examples("trial", trial_count)

    def train_attack(job: tuple[Access, Subject]) -> Guesses:
        access, subject = job
        return run_attack(training[subject], trials[subject], access, class_count=len(target.galleries[subject]))

    jobs = list(itertools.product(ACCESSES, SUBJECTS))
    guesses = dict(zip(jobs, map_in_processes(train_attack, jobs, build_progress_callback("attacks")), strict=True))
    report: dict[str, Any] = {
        "training_count": len(training["face"]["classes"]),
        "trial_count": len(trials["face"]["classes"]),
    }
    for access in ACCESSES:
        report[access] = _summarize_attack(trials, {subject: guesses[access, subject] for subject in SUBJECTS})
    return AuditResult(report, trials, guesses)
