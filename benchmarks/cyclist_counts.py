"""Measures "cyclists seen", the tracks of the class cyclist, on real cameras with and without cyclists.

The production detector, noise controller, head and counter run on each camera. The numbers of cyclists are
model-labelled, from frames at most 2 s apart. docs/accuracy.md lists the data directory's files.
"""

import argparse
import json
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.counting import TrackCounter
from dpsplit.counts.tracking.head import compile_head
from dpsplit.counts.tracking.scene_states import CLEAR
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.protocol.count_messages import TRACK_EVENT
from dpsplit.scenes.sprites import CLASS_NAMES

import numpy as np

import replay
from adaptive_noise import track_with_controller

CYCLIST_COUNTS = {"driving": 3, "car_park": 2, "motorway": 1, "station_walk": 0, "stroller": 0, "sunny_walk": 0}


def count_tracks(recording: replay.Recording, spec: ModelSpec) -> dict[str, float]:
    """The head starts with the scored frames, since an object counts only once, also if it was there in the warm-up."""
    recording = recording._replace(observations=recording.observations[recording.first_index :])
    tracked = track_with_controller(recording, spec, get_profile(DEFAULT_PROFILE_NAME))
    counter = TrackCounter(1)
    counter.set_layout(0, recording.layout, recording.view.letterbox)
    events = counter.count_frames(tracked, np.ones(len(tracked.frames), np.bool_)).events
    counts = np.bincount(events["class_index"][events["kind"] == TRACK_EVENT], minlength=len(CLASS_NAMES))
    return dict(zip(CLASS_NAMES, counts.tolist(), strict=True)) | {
        "flagged_fraction": np.mean(tracked.frames["state"] != CLEAR),
        "duration_s": len(recording.observations) / recording.view.fps,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--run-count", type=int, default=24, help="each run draws fresh noise")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    model = load_initial_model(None)
    recordings = replay.load_recordings(model, list(CYCLIST_COUNTS), arguments.data_directory)
    compile_head(model.spec)

    def measure_camera(name: str) -> dict:
        runs = [count_tracks(recordings[name], model.spec) for _ in range(arguments.run_count)]
        means = {key: round(float(np.mean([run[key] for run in runs])), 2) for key in runs[0]}
        counts = [run["cyclist"] for run in runs]
        return {"labelled_cyclists": CYCLIST_COUNTS[name], "cyclist_range": [min(counts), max(counts)]} | means

    report = dict(zip(CYCLIST_COUNTS, map_in_processes(measure_camera, list(CYCLIST_COUNTS)), strict=True))
    print(json.dumps(report) if arguments.json else "\n".join(f"{name}: {row}" for name, row in report.items()))


if __name__ == "__main__":
    main()
