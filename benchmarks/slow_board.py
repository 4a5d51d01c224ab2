"""Scores real cameras with the network on one frame in 1, 2, 4 and 8, through the detector, head and counter.

Each camera runs under several secrets, and each run is released several times at the default cap. `count_error` is that
of docs/accuracy.md, and `flagged` is the share of the scored frames whose state is `slow_board`.
"""

import argparse
import itertools
import json
import sys
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.head import compile_head
from dpsplit.counts.tracking.scene_states import SLOW_BOARD
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.model import Model, load_initial_model
from dpsplit.privacy.accounting import COST_PER_EPSILON
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

import numpy as np

import replay
from real_cameras import CAMERAS, compute_count_error

EPSILON = 32
# The cameras with vehicles that did not guide the settings of `detector.shifting`.
DEFAULT_CAMERA_NAMES = ("motorway", "highway", "bridge")


def score_recording(recording: replay.Recording, model: Model) -> dict[str, float]:
    payloads = release_observations(recording.observations, layout=model.spec.layout, cost=EPSILON * COST_PER_EPSILON)
    tracked = track_payloads(payloads, spec=model.spec, view=recording.view).tracked
    scores = {"flagged": float(np.mean(tracked.frames["state"][recording.first_index :] == SLOW_BOARD))}
    if recording.crossings:
        scores["count_error"] = compute_count_error(replay.count_tracks(recording, tracked), recording.crossings)
    if len(recording.labels):
        boxes = [compute_local_boxes(observation.candidates) for observation in recording.observations]
        frame_indexes = np.repeat(np.arange(len(boxes)), [len(rows) for rows in boxes])
        device_rows = np.column_stack([frame_indexes, np.concatenate(boxes)]).astype(np.float32)
        scores["device"] = replay.compute_map([recording], [device_rows])
        scores["tracks"] = replay.compute_map([recording], [replay.list_track_rows(tracked)])
    return scores


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--camera", action="append", choices=CAMERAS, help=f"default: {DEFAULT_CAMERA_NAMES}")
    parser.add_argument("--stride", action="append", type=int, help="frames per run of the network; default: 1 2 4 8")
    parser.add_argument("--secret-count", type=int, default=4)
    parser.add_argument("--run-count", type=int, default=3, help="releases of each camera, stride and secret")
    parser.add_argument("--model", type=Path, help="default: the packaged model")
    parser.add_argument("--network", choices=("small", "large"), default="large")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    model = load_initial_model(arguments.model).select_network(arguments.network)
    compile_head(model.spec)
    report: dict[str, dict[int, dict]] = {}
    for name in arguments.camera or DEFAULT_CAMERA_NAMES:
        footage = replay.load_real_footage(arguments.data_directory, name)

        def score_case(case: tuple[int, int], footage: replay.RealFootage = footage) -> list[dict[str, float]]:
            recording = replay.record_footage(model, footage, stride=case[0], secret_index=case[1])
            return [score_recording(recording, model) for _ in range(arguments.run_count)]

        for stride in arguments.stride or (1, 2, 4, 8):
            runs = list(map_in_processes(score_case, list(itertools.product([stride], range(arguments.secret_count)))))
            by_secret = {key: [np.mean([run[key] for run in each]) for each in runs] for key in runs[0][0]}
            row = {key: round(np.mean(values), 3) for key, values in by_secret.items()}
            row["by_secret"] = {key: np.round(values, 3).tolist() for key, values in by_secret.items()}
            report.setdefault(name, {})[stride] = row
            print(name, stride, json.dumps(row), file=sys.stderr if arguments.json else sys.stdout, flush=True)
    if arguments.json:
        print(json.dumps(report))


if __name__ == "__main__":
    main()
