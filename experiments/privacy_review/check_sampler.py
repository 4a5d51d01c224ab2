"""Checks each level's bound in 60 digits, and the production sampler's rates and duration on a real video's cells."""

import decimal
import time
from pathlib import Path

import numpy as np
import typer
from scipy import stats

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.privacy.emission import select_cells
from dpsplit.privacy.layout import get_layout
from dpsplit.privacy.release import create_release
from dpsplit.tools.audit.footage import extract_appearances


def check_bounds() -> None:
    decimal.getcontext().prec, margins = 60, []
    for class_count in range(1, 129):
        for cost, level in get_layout((0.0,) * class_count).levels.items():
            dropout, decoy = map(decimal.Decimal, (level.dropout_probability, level.decoy_probability))
            margins.append(cost // 1000 - (1 + (1 - dropout) / (dropout * decoy**level.max_cell_count)).ln())
    print(f"{len(margins)} levels; the smallest margin of epsilon is {min(margins):.2g}")


def check_sampler(video: Path, release_count: int = 100_000) -> None:
    check_bounds()
    model, appearance = load_packaged_model(), extract_appearances(video, appearance_count=1, duration_s=10)[0]
    view = CameraView(fps=appearance.fps, warp_secret=b"secret", letterbox=appearance.letterbox)
    detector, layout = CameraDetector(load_graphs(), model, view), model.spec.layout
    frames = [
        select_cells(detector.observe_frame(frame, timestamp_s=time_s + 30), layout=layout, sequence=index)
        for index, (frame, time_s) in enumerate(zip(appearance.frames, appearance.timestamps_s, strict=True))
    ]
    for cost, level in layout.levels.items():
        is_missed, durations_ns = np.random.default_rng().random(release_count) < 0.5, np.zeros(release_count)
        decoy_counts, dropouts, sizes = np.zeros(layout.cell_count), [], set()
        for index in range(release_count):
            cells = None if is_missed[index] else frames[index % len(frames)]
            start_ns = time.perf_counter_ns()
            release = create_release(cells, cost=cost, layout=layout)
            durations_ns[index] = time.perf_counter_ns() - start_ns
            slots = np.frombuffer(release.payload, level.index_dtype)
            sizes.add(len(release.payload))
            if cells is None:
                decoy_counts[slots[slots < layout.cell_count]] += 1
                dropouts.append(not release.reports_miss)
            elif cells[0] >= 0:
                dropouts.append(cells[0] not in slots)
        print(
            f"epsilon {cost // 1000}: sizes {sizes},",
            f"dropout {np.mean(dropouts):.4f} of {level.dropout_probability:.4f},",
            f"decoys {decoy_counts.mean() / is_missed.sum() / level.decoy_probability:.4f} of their rate,",
            f"uniform with p = {stats.chisquare(decoy_counts).pvalue:.2f},",
            f"{np.median(durations_ns[is_missed]):.0f} ns if missed, else {np.median(durations_ns[~is_missed]):.0f}",
        )


if __name__ == "__main__":
    typer.run(check_sampler)
