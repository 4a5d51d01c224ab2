"""Compares the noise controller with releases at the cap, on real cameras and on synthetic ones of uneven activity.

Both policies see the same cached observations, through the production token bucket, mechanism and head. A reply arrives
before the next frame. `spend_fraction` is the controller's spend, relative to the cap, and `flagged_fraction` the share
of its frames whose counts are flagged. Count errors are those of the production counter.
"""

import argparse
import json
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.head import Head, compile_head
from dpsplit.counts.tracking.records import TrackedFrames
from dpsplit.counts.tracking.scene_states import CLEAR
from dpsplit.detector.emission import select_cells
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.replies import get_activity
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, PROFILE_EPSILONS, Profile, get_profile
from dpsplit.privacy.release import create_release
from dpsplit.privacy.spending import TokenBucket
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

import numpy as np

import replay
from real_cameras import CAMERAS, compute_count_error


def track_with_controller(recording: replay.Recording, spec: ModelSpec, profile: Profile) -> TrackedFrames:
    view, limits, head = recording.view, compute_limits(profile, fps=recording.view.fps), Head(1)
    controller, bucket, tracked = NoiseController(limits), TokenBucket(limits), []
    head.reset_session(0, fps=view.fps, letterbox=view.letterbox)
    for index, observation in enumerate(recording.observations):
        max_cost = bucket.add_frame(index / view.fps)
        cost = controller.choose_cost(max_cost=max_cost, remaining_budget=10**15, remaining_frame_count=10**6)
        bucket.spend_tokens(cost)
        cells = select_cells(observation, layout=spec.layout, sequence=index)
        payload = create_release(cells, cost=cost, layout=spec.layout).payload
        rows, timestamp_ms = np.frombuffer(payload, np.uint8)[None], round(index * 1000 / view.fps)
        output = head.process_releases([0], [index], [timestamp_ms], [cost], rows, spec=spec)
        controller.observe_scores(object_score=get_activity(output.replies.tobytes()))
        if index % STATUS_INTERVAL == 0:
            controller.observe_status(statuses=spec.layout.read_status(payload))
        tracked.append(output.tracked)
    return TrackedFrames.join([*tracked, head.flush_sessions([0])])


def compare_policies(recording: replay.Recording, spec: ModelSpec, profile: Profile) -> dict[str, float]:
    payloads = release_observations(recording.observations, layout=spec.layout, cost=profile.cap)
    policies = {
        "cap": track_payloads(payloads, spec=spec, view=recording.view).tracked,
        "controller": track_with_controller(recording, spec, profile),
    }
    metrics = {"spend_fraction": policies["controller"].frames["cost"][recording.first_index :].mean() / profile.cap}
    metrics["flagged_fraction"] = np.mean(policies["controller"].frames["state"][recording.first_index :] != CLEAR)
    for name, tracked in policies.items():
        if len(recording.labels):
            metrics[f"{name}_map50"] = replay.compute_map([recording], [replay.list_track_rows(tracked)])
        if recording.crossings:
            counted = replay.count_tracks(recording, tracked)
            metrics[f"{name}_count_error"] = compute_count_error(counted, recording.crossings)
    return metrics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path("data"), help="real cameras are optional")
    parser.add_argument("--model", type=Path, help="default: the packaged model")
    parser.add_argument("--profile", choices=PROFILE_EPSILONS, default=DEFAULT_PROFILE_NAME)
    parser.add_argument("--run-count", type=int, default=10, help="each run draws fresh noise")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    model, profile = load_initial_model(arguments.model), get_profile(arguments.profile)
    names = [name for name, camera in CAMERAS.items() if (arguments.data_directory / camera.file_name).exists()]
    names += [f"activity_{percent}" for percent in (0, 5, 20, 50, 100)]
    recordings = replay.load_recordings(model, names, arguments.data_directory)
    compile_head(model.spec)

    def measure_camera(name: str) -> dict[str, float]:
        runs = [compare_policies(recordings[name], model.spec, profile) for _ in range(arguments.run_count)]
        return {key: round(float(np.mean([run[key] for run in runs])), 3) for key in runs[0]}

    cameras = dict(zip(names, map_in_processes(measure_camera, names), strict=True))
    losses = [
        metrics["cap_map50"] - metrics["controller_map50"] for metrics in cameras.values() if "cap_map50" in metrics
    ]
    report = {"quiet_spend_fraction": cameras["activity_5"]["spend_fraction"], "max_map50_loss": round(max(losses), 3)}
    if arguments.json:
        print(json.dumps(report | {"cameras": cameras}))
    else:
        print(*(f"{name}: {value}" for name, value in (cameras | report).items()), sep="\n")


if __name__ == "__main__":
    main()
