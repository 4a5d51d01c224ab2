"""Identifies heads in real video from production payloads, with a likelihood that shares no code with the audit's.

A cell is present with the probability of a decoy plus that of the candidates' jittered boxes. The attacker computes
that for each head, under the camera's secret or under warps of its own. Nothing is extrapolated.

The audit's attackers run on the same candidates, and their extrapolation is compared with the actual longer video.
"""

# ruff: noqa: B023 (each closure is called in its own iteration)
import hashlib
import itertools
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from scipy.special import ndtr

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model, load_initial_model
from dpsplit.detector.view import CameraView
from dpsplit.privacy import emission
from dpsplit.privacy.cell_grid import SHAPE_STEPS
from dpsplit.privacy.release import create_release
from dpsplit.tools.audit import informed_attack
from dpsplit.tools.audit.appearances import Appearance
from dpsplit.tools.audit.evidence import collect_evidence
from dpsplit.tools.audit.footage import collect_appearances
from dpsplit.tools.audit.galleries import Gallery, load_faces

COST, TRIAL_COUNT, EMISSION_DRAW_COUNT = 32_000, 400, 24
COPIES = ("camera", "first_warp", "second_warp")


def detect_head(model: Model, appearance: Appearance, gallery: Gallery, copy: str, index: int) -> list[np.ndarray]:
    view = CameraView(
        fps=appearance.fps, warp_secret=hashlib.sha256(copy.encode()).digest(), letterbox=appearance.letterbox
    )
    detector, candidates = CameraDetector(load_graphs(), model, view), []
    for frame, region, time_s in zip(appearance.frames, appearance.regions, appearance.timestamps_s, strict=False):
        rows = detector.network.compute_candidates(
            detector.build_input(gallery.paste_entry(frame, index, region)), time_s + 30
        )
        if time_s >= 0:
            candidates.append(rows[rows[:, 4] > emission.MIN_CANDIDATE_SCORE])
    return candidates


def compute_intensities(model: Model, rows: np.ndarray, cells: np.ndarray, sequence: int, clip: float) -> np.ndarray:
    """Return the probability that each of `cells` is a true cell. `clip` is the fraction that passes the clip."""
    grid, emissions = model.spec.layout.grid, emission.compute_emissions(rows)
    totals = np.array([(emissions.rivalries > level) @ emissions.weights for level in np.linspace(0.06, 0.94, 8)])
    probabilities = clip * emissions.probabilities * (emissions.weights / totals).mean(0)
    centers, anchors = grid.decode_cells(cells, sequence)
    half_widths = np.column_stack([grid.strides[anchors], np.tile(SHAPE_STEPS, (len(cells), 1))]) / 2
    offsets, deviations = centers[:, None] - emissions.states, emissions.jitter_deviations
    masses = ndtr((offsets + half_widths[:, None]) / deviations) - ndtr((offsets - half_widths[:, None]) / deviations)
    return (masses.prod(2) * (grid.class_indexes[anchors, None] == emissions.class_indexes)) @ probabilities


def score_frame(model: Model, rows: dict[str, list[np.ndarray]], head_x: float, sequence: int) -> np.ndarray:
    """Return the log likelihoods by attacker, trial and head."""
    layout, head_count = model.spec.layout, len(rows["camera"])
    observations, level = list(map(emission.Observation, rows["camera"])), layout.get_level(COST)
    is_present = np.zeros((TRIAL_COUNT, layout.grid.cell_count), bool)
    for trial, row in enumerate(is_present):
        cells = emission.select_cells(observations[trial % head_count], layout=layout, sequence=sequence)
        row[layout.decode_payload(create_release(cells, cost=COST, layout=layout).payload)] = True
    emissions = emission.compute_emissions(rows["first_warp"][0])
    counts = [len(emission.draw_emitted_indexes(emissions)) for _ in range(EMISSION_DRAW_COUNT)]
    clip = (1 - level.dropout_probability) * min(1, level.max_cell_count / (np.mean(counts) + 1e-9))
    cells = np.arange(layout.grid.cell_count)
    cells = cells[abs(layout.grid.decode_cells(cells, sequence)[0][:, 0] - head_x) < 30]
    cells = cells[compute_intensities(model, rows["first_warp"][0], cells, sequence, clip) > 1e-4]
    intensities = {
        copy: np.array([compute_intensities(model, entry, cells, sequence, clip) for entry in entries])
        for copy, entries in rows.items()
    }
    scores = []
    for predicted in (intensities["camera"], (intensities["first_warp"] + intensities["second_warp"]) / 2):
        rates = (predicted + level.decoy_probability).clip(max=0.95)
        scores.append(is_present[:, cells] @ np.log(rates / (1 - rates)).T + np.log1p(-rates).sum(1))
    return np.array(scores)


def attack_heads(
    video: Path,
    faces: Annotated[Path, typer.Option()],
    model_path: Path | None = None,
    head_count: int = 100,
    appearance_count: int = 1,
) -> None:
    model, gallery = load_initial_model(model_path), Gallery(load_faces(faces).images[:head_count])
    appearances = collect_appearances([video], seed=0, appearance_count=appearance_count)
    appearances = [appearance for appearance in appearances if appearance.subject == "face"]
    own_scores, evidence = [], []
    for appearance in appearances:
        jobs = list(itertools.product(COPIES, range(head_count)))
        results = iter(list(map_in_processes(lambda job: detect_head(model, appearance, gallery, *job), jobs, None)))
        candidates = {copy: list(itertools.islice(results, head_count)) for copy in COPIES}
        regions = appearance.released_regions

        def run_job(index: int):
            if index < 0:
                costs = [COST] * len(regions)
                return collect_evidence(candidates, layout=model.spec.layout, costs=costs, trial_count=TRIAL_COUNT)
            rows = {copy: [entry[index] for entry in entries] for copy, entries in candidates.items()}
            return score_frame(model, rows, regions[index, ::2].mean() / 2, index + 1)

        first, *frame_scores = map_in_processes(run_job, range(-1, len(regions)), None)
        evidence.append(first)
        own_scores.append(np.sum(frame_scores, 0))
        print(f"an appearance with heads of {np.median(regions[:, 3] - regions[:, 1]):.0f} input pixels", flush=True)

    count, truth = len(appearances), np.arange(TRIAL_COUNT) % head_count
    print(f"{video.name}: {count} appearances of 10 s, chance {1 / head_count:.1%}")
    for index, attacker in enumerate(("known_secret", "exact_video")):
        own = np.array(own_scores)[:, index]

        def score_appearances(repeat_count: float) -> list[np.ndarray]:
            predictions = (informed_attack.predict_features(attacker, entry, np.zeros(0)) for entry in evidence)
            return [
                informed_attack.compute_scores(*pair, repeat_count) for pair in zip(evidence, predictions, strict=False)
            ]

        scores, compute_rate = score_appearances(1), informed_attack.compute_success_rate
        print(f"{attacker}, 10 s: audit {compute_rate(scores):.1%}, own {(own.argmax(2) == truth).mean():.1%}")
        print(
            f"  actual {10 * count} s: audit {compute_rate([sum(scores)]):.1%}, "
            f"own {(own.sum(0).argmax(1) == truth).mean():.1%}"
        )
        for duration_s, used_count in itertools.product((10 * count, 300), sorted({1, min(3, count), count})):
            scores = score_appearances(duration_s / 10 / used_count)
            rates = [compute_rate([sum(subset)]) for subset in itertools.combinations(scores, used_count)]
            print(f"  {duration_s} s, extrapolated from {used_count}: {np.mean(rates):.1%}")


if __name__ == "__main__":
    typer.run(attack_heads)
