"""Runs the trained attacks, and turns their trials into metrics and a picture."""

import functools
import itertools
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal

import numpy as np
from matplotlib.figure import Figure
from numpy.typing import NDArray

from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.frames import Pixels
from dpsplit.tools.audit.copies import AuditTarget
from dpsplit.tools.audit.examples import ACCESSES, APPEARANCES_PER_SCENE, Access, Example, Examples, build_examples
from dpsplit.tools.audit.galleries import SUBJECTS, Subject
from dpsplit.tools.audit.trained_attack import Guesses, run_attack

RATE_NAMES = {"face": "face_identification_rate", "plate": "plate_character_rate"}
_PICTURE_COLUMN_COUNTS = {"face": 10, "plate": 4}
_WINDOW_SIZE = 7
_MEAN_CONSTANT, _VARIANCE_CONSTANT = (0.01 * 255) ** 2, (0.03 * 255) ** 2


def _average_windows(images: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.lib.stride_tricks.sliding_window_view(images, (_WINDOW_SIZE,) * 2, axis=(1, 2)).mean(axis=(-2, -1))


def compute_ssim(originals: Pixels, reconstructions: Pixels) -> NDArray[np.float64]:
    """Return each image's structural similarity (Wang et al., 2004), averaged over channels and uniform windows."""
    x, y = originals.astype(np.float64), reconstructions.astype(np.float64)
    mean_x, mean_y = _average_windows(x), _average_windows(y)
    variance_sum = _average_windows(x * x + y * y) - mean_x**2 - mean_y**2
    covariance = _average_windows(x * y) - mean_x * mean_y
    luminance = (2 * mean_x * mean_y + _MEAN_CONSTANT) / (mean_x**2 + mean_y**2 + _MEAN_CONSTANT)
    structure = (2 * covariance + _VARIANCE_CONSTANT) / (variance_sum + _VARIANCE_CONSTANT)
    return (luminance * structure).mean(axis=(1, 2, 3))


def _write_picture(path: Path, trials: dict[Subject, Examples], guesses: dict[Access, dict[Subject, Guesses]]) -> None:
    """Show the first trials, not selected ones: originals above each attack's reconstructions."""
    figure = Figure(figsize=(12, 3.4), layout="constrained")
    for axes, subject in zip(figure.subplots(1, len(SUBJECTS)), SUBJECTS, strict=True):
        patches = [trials[subject]["patch"], *(row[subject].patches for row in guesses.values())]
        rows = [np.concatenate(row[: _PICTURE_COLUMN_COUNTS[subject]], 1) for row in patches]
        axes.imshow(np.concatenate(rows), interpolation="nearest")
        axes.set(xticks=[], yticks=(np.arange(len(rows)) + 0.5) * len(rows[0]), yticklabels=["original", *guesses])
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
    picture_path: Path | None,
    build_progress_callback: Callable[[str], ProgressCallback | None],
) -> dict[str, Any]:
    """Train each attack on `training_count` appearances, and run it on `trial_count` others."""

    def collect_examples(purpose: Literal["training", "trial"], count: int) -> dict[Subject, Examples]:
        indexes, rows = range(math.ceil(count / APPEARANCES_PER_SCENE)), list[dict[Subject, Example]]()
        build_scene = functools.partial(build_examples, target, purpose)
        for scene_rows in map_in_processes(build_scene, indexes, build_progress_callback(f"{purpose} scenes")):
            rows += scene_rows
        return {
            subject: {name: np.array([row[subject][name] for row in rows]) for name in example}
            for subject, example in rows[0].items()
        }

    training, trials = collect_examples("training", training_count), collect_examples("trial", trial_count)

    def train_attack(job: tuple[Access, Subject]) -> Guesses:
        access, subject = job
        return run_attack(training[subject], trials[subject], access, class_count=len(target.galleries[subject]))

    jobs = list(itertools.product(ACCESSES, SUBJECTS))
    results = iter([*map_in_processes(train_attack, jobs, build_progress_callback("attacks"))])
    guesses = {access: {subject: next(results) for subject in SUBJECTS} for access in ACCESSES}
    if picture_path:
        _write_picture(picture_path, trials, guesses)
    counts = {"training_count": len(training["face"]["classes"]), "trial_count": len(trials["face"]["classes"])}
    return counts | {str(access): _summarize_attack(trials, row) for access, row in guesses.items()}
