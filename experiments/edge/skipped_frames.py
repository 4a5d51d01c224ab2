"""Score the head, and time it, on cameras that release only every n-th frame. See journal/edge-overload.md."""

import argparse
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))

import dataclasses

import msgspec
import numpy as np
import replay
from tune_head import score_settings

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.head import compile_head
from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

CAMERA_COUNTS = {"street": 24, "clip": 12, "road": 12, "drive": 6}
# A session declares the lower frame rate, so the head adds no factor of its own.
THRESHOLD_NAMES = ("min_birth_weight", "min_existence", "min_candidate_weight")
THRESHOLD_FACTORS = (1, 2, 4, 8)


def skip_frames(recording: replay.Recording, step: int) -> replay.Recording:
    labels = recording.labels[recording.labels[:, 0] % step == 0]
    labels[:, 0] //= step
    return recording._replace(
        view=dataclasses.replace(recording.view, fps=recording.view.fps / step),
        observations=recording.observations[::step],
        first_index=recording.first_index // step,
        scored_indexes=recording.scored_indexes[recording.scored_indexes % step == 0] // step,
        labels=labels,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path("data"), help="holds the cache of observations")
    model, cost = load_packaged_model(), get_profile(DEFAULT_PROFILE_NAME).cap
    names = [f"{kind}_{index}" for kind, count in CAMERA_COUNTS.items() for index in range(count)]
    recordings = replay.load_recordings(model, names, parser.parse_args().data_directory)
    compile_head(model.spec)

    def score_step(step: int) -> list[str]:
        groups, lines, head = {kind: [] for kind in CAMERA_COUNTS}, [], model.spec.head
        for name, recording in recordings.items():
            skipped = skip_frames(recording, step)
            for _ in range(4):
                payloads = release_observations(skipped.observations, layout=model.spec.layout, cost=cost)
                groups[name.split("_")[0]].append((skipped, payloads))
        for factor in THRESHOLD_FACTORS:
            settings = msgspec.structs.replace(head, **{name: getattr(head, name) * factor for name in THRESHOLD_NAMES})
            spec, start_s = msgspec.structs.replace(model.spec, head=settings), time.thread_time()
            cameras = [camera for group in groups.values() for camera in group]
            count = sum(len(track_payloads(rows, spec=spec, view=item.view).replies) for item, rows in cameras)
            duration_us = (time.thread_time() - start_s) / count * 1e6
            scores = np.mean([score_settings(spec, group) for group in groups.values()], 0).round(3)
            lines.append(f"{step} {factor} {duration_us:.1f} {scores}")
        return lines

    print("step, factor, microseconds per frame, [mAP50 of the tracks and of the reply, count error]")
    for lines in map_in_processes(score_step, [1, 2, 3, 4]):
        print(*lines, sep="\n")


if __name__ == "__main__":
    main()
