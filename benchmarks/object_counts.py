"""Measures the counts of tracks, movements and dwell times on real cameras, against their labelled trajectories.

The production detector, noise controller, head and counter run on each camera. A row has the labelled and the counted
value of each question. `raw_tracks` counts every confirmed track, without joining broken ones. `movement_error` is the
sum of the absolute errors of each pair of lines, relative to all labelled movements. With `--takeover-interval-s`, a
new session takes over at that interval. docs/accuracy.md lists the data directory's files.
"""

import argparse
import collections
import itertools
import json
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.reporting.worker_feed import TAKEOVER_DELAY_S
from dpsplit.counts.tracking.counting import TrackCounter
from dpsplit.counts.tracking.head import compile_head
from dpsplit.counts.tracking.records import MIN_COUNTED_SCORE, TrackedFrames
from dpsplit.counts.tracking.scene_states import CLEAR
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.protocol.camera_layout import CameraLayout, Zone
from dpsplit.protocol.count_messages import MOVEMENT_EVENT, TRACK_EVENT, VISIT_EVENT
from dpsplit.scenes.sprites import CLASS_NAMES

import numpy as np

import real_cameras
import replay
from adaptive_noise import track_with_controller
from real_cameras import CAMERAS, compute_count_error

_MIDDLE = (0.3, 0, 0.7, 1)
# Each camera with labelled trajectories, and its zone as (x0, y0, x1, y1). No constant was fitted to the last four.
ZONES = {
    "pets": (0.35, 0.25, 0.8, 0.75),
    "shopfront": (0.25, 0.38, 0.6, 0.8),
    "entrance": (0.25, 0.45, 0.8, 0.65),
    "night_street": _MIDDLE,
    "square": _MIDDLE,
    "stroller": _MIDDLE,
    "plaza": _MIDDLE,
    "town_centre": _MIDDLE,
    "station_walk": _MIDDLE,
    "sunny_walk": _MIDDLE,
}
# Cameras whose vehicles all cross both lines, so that the lines' model-labelled counts give the movements.
VEHICLE_MOVEMENTS = {"freeway": {(1, 0): 44}, "motorway": {(1, 0): 23}, "approach": {(0, 1): 11}}
_MIN_ABSENCE_S = 1  # of a labelled object from the picture or the zone, after which it counts again


def compute_expected_values(data_directory: Path, name: str, recording: replay.Recording) -> dict:
    if name in VEHICLE_MOVEMENTS:
        return {"movements": collections.Counter(VEHICLE_MOVEMENTS[name])}
    is_continuous = name in ("pets", "entrance")  # the others are scored from a cut, at which every object appears
    x0, y0, x1, y1 = ZONES[name]
    values = {"tracks": 0, "visits": 0, "zone_s": 0, "movements": collections.Counter()}
    start_s = recording.first_index / recording.view.fps if is_continuous else -1
    for trajectory in real_cameras.load_trajectories(data_directory, name, 0):
        for rows in np.split(trajectory, np.flatnonzero(np.diff(trajectory[:, 0]) > _MIN_ABSENCE_S) + 1):
            times_s, x, y = rows.T
            values["tracks"] += times_s[0] >= start_s
            is_inside = (x0 <= x) & (x <= x1) & (y0 <= y) & (y <= y1)
            is_entry = np.diff(times_s[is_inside], prepend=-np.inf) > _MIN_ABSENCE_S
            values["visits"] += (times_s[is_inside][is_entry] >= start_s).sum()
            values["zone_s"] += np.diff(times_s)[is_inside[1:] & (times_s[1:] >= start_s)].sum()
            values["movements"].update(_list_movements(rows, CAMERAS[name].lines, start_s))
    return values


def _list_movements(rows: np.ndarray, lines: tuple, start_s: float) -> list[tuple[int, int]]:
    origins, movements = collections.defaultdict(set), []
    for start, end in itertools.pairwise(rows):
        for line_index, _ in real_cameras.count_crossings([np.array([start[1:], end[1:]])], lines):
            movements += [(origin, line_index) for origin in origins.pop(line_index, ()) if end[0] >= start_s]
            for other_index in set(range(len(lines))) - {line_index}:
                origins[other_index].add(line_index)
    return movements


def track_sessions(recording: replay.Recording, spec: ModelSpec, interval_s: float | None) -> list[TrackedFrames]:
    """Return each session's frames, numbered as in the recording. The first takeover is at a random time."""
    frame_count = len(recording.observations)
    step = round(interval_s * recording.view.fps) if interval_s else frame_count
    first_end = np.random.default_rng().integers(step, 2 * step)
    sessions = []
    for start, end in itertools.pairwise([0, *range(first_end, frame_count, step), frame_count]):
        part = recording._replace(observations=recording.observations[start:end])
        sessions.append(track_with_controller(part, spec, get_profile(DEFAULT_PROFILE_NAME)))
        sessions[-1].frames["sequence"] += start
    return sessions


def count_objects(name: str, recording: replay.Recording, sessions: list[TrackedFrames]) -> dict:
    """The authors of the trajectories have labelled only people."""
    layout = recording.layout
    if name in ZONES:
        x0, y0, x1, y1 = ZONES[name]
        layout = CameraLayout(layout.lines, (Zone("zone", ((x0, y0), (x1, y0), (x1, y1), (x0, y1))),))
    values = {"tracks": 0, "raw_tracks": 0, "visits": 0, "zone_s": 0, "movements": collections.Counter()}
    for session_index, tracked in enumerate(sessions):
        counter = TrackCounter(1)
        counter.set_layout(0, layout, recording.view.letterbox)
        if session_index:
            counter.mark_takeover(0)
        delay_frame_count = TAKEOVER_DELAY_S * recording.view.fps * (session_index > 0)
        counts = counter.count_frames(tracked, np.arange(len(tracked.frames)) >= delay_frame_count)
        tracks = tracked.tracks[tracked.tracks["score"] >= MIN_COUNTED_SCORE]
        first_rows = tracks[np.unique(tracks["track_id"], return_index=True)[1]]
        events, occupants, first_rows = (
            rows[
                (tracked.frames["sequence"][rows["frame_index"]] >= recording.first_index)
                & ((rows["class_index"] == CLASS_NAMES.index("pedestrian")) | (name not in ZONES))
            ]
            for rows in (counts.events, counts.occupants, first_rows)
        )
        values["raw_tracks"] += len(first_rows)
        values["tracks"] += (events["kind"] == TRACK_EVENT).sum()
        values["visits"] += (events["kind"] == VISIT_EVENT).sum()
        values["zone_s"] += len(occupants) / recording.view.fps
        values["movements"].update(
            events[events["kind"] == MOVEMENT_EVENT][["shape_index", "second_line_index"]].tolist()
        )
    frames = np.concatenate([tracked.frames for tracked in sessions])
    return values | {"flagged_fraction": np.mean(frames["state"][recording.first_index :] != CLEAR)}


def summarize_runs(expected: dict, runs: list[dict]) -> dict:
    """Return the labelled value, if there is one, and the mean of the runs."""

    def derive_values(values: dict) -> dict:
        result = {key: value for key, value in values.items() if key != "zone_s"}
        result["movements"] = values["movements"].total()
        if values.get("visits"):
            result["mean_dwell_s"] = values["zone_s"] / values["visits"]
        return result

    labelled, counted = derive_values(expected), list(map(derive_values, runs))
    for values, run in zip(counted, runs, strict=True):
        if expected["movements"]:
            values["movement_error"] = compute_count_error(run["movements"], expected["movements"])
    means = {key: round(float(np.mean([run[key] for run in counted if key in run])), 2) for key in counted[0]}
    return {key: [round(float(labelled[key]), 2), mean] if key in labelled else mean for key, mean in means.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--run-count", type=int, default=24, help="each run draws fresh noise")
    parser.add_argument("--takeover-interval-s", type=float)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    directory, model = arguments.data_directory, load_initial_model(None)
    names = [name for name in (*ZONES, *VEHICLE_MOVEMENTS) if (directory / CAMERAS[name].file_name).exists()]
    if not names:
        parser.error(f"{directory} has none of the cameras' videos; see docs/accuracy.md")
    recordings = replay.load_recordings(model, names, directory)
    compile_head(model.spec)

    def measure_camera(name: str) -> dict:
        recording = recordings[name]
        runs = [
            count_objects(name, recording, track_sessions(recording, model.spec, arguments.takeover_interval_s))
            for _ in range(arguments.run_count)
        ]
        return summarize_runs(compute_expected_values(directory, name, recording), runs)

    report = dict(zip(names, map_in_processes(measure_camera, names), strict=True))
    print(json.dumps(report) if arguments.json else "\n".join(f"{name}: {row}" for name, row in report.items()))


if __name__ == "__main__":
    main()
