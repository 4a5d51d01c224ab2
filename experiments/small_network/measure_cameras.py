"""Replays real cameras through the production detector, mechanism and head, at the profile's cap, for one network.

It needs benchmarks/ on PYTHONPATH. Each row has the device's and the tracks' mAP50, and the same for cyclists alone.
"""

import argparse
import functools
from pathlib import Path

import numpy as np
import replay

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.head import compile_head
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.model import load_model
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.scenes.sprites import CYCLIST
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

CAMERA_SETS = {
    "guiding": ["pets", "car_park", "hall", "freeway", "motorway", "aisle", "sidewalk", "promenade", "shopping_street"],
    "held_out": ["night_street", "square", "stroller", "platform", "crossing", "dark_yard", "driving"],
}
DRAW_COUNT = 3  # of the releases' noise


def select_cyclists(recording):
    return recording._replace(labels=recording.labels[recording.labels[:, 1] == CYCLIST])


def measure_recording(model, recording):
    boxes = [
        (index, *row)
        for index in recording.scored_indexes
        for row in compute_local_boxes(recording.observations[index].candidates)
    ]
    cost, tracks = get_profile(DEFAULT_PROFILE_NAME).cap, []
    for _ in range(DRAW_COUNT):
        payloads = release_observations(recording.observations, layout=model.spec.layout, cost=cost)
        tracks.append(replay.list_track_rows(track_payloads(payloads, spec=model.spec, view=recording.view).tracked))
    return [
        np.mean([replay.compute_map([labelled], [rows]) for rows in draws])
        for labelled in (recording, select_cyclists(recording))
        for draws in ([np.array(boxes, np.float32).reshape(-1, 7)], tracks)
    ]


def measure_camera(model, data_directory, name):
    return measure_recording(model, replay.record_footage(model, replay.load_real_footage(data_directory, name)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--network", default="small")
    parser.add_argument("--cameras", choices=CAMERA_SETS, default="guiding")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    arguments = parser.parse_args()
    model = load_model(arguments.model).select_network(arguments.network)
    compile_head(model.spec)
    names = CAMERA_SETS[arguments.cameras]
    rows = np.array(list(map_in_processes(functools.partial(measure_camera, model, arguments.data_directory), names)))
    for name, row in zip([*names, "mean"], [*rows, np.nanmean(rows, 0)], strict=True):
        print(f"{name:15}", *(f"{value:.3f}" for value in row))


if __name__ == "__main__":
    main()
