"""What rounds without labels teach the device's detector on real footage.

Ten fixed cameras of `real_cameras.py` form two groups, and each group in turn is the fleet. A device is one of its
cameras at a random time in the first 60% of the video. Scores are the mAP50 of the device's own boxes in the last 35%.
The planner, the teacher, the clipping, the noise and the optimiser are the production ones. Only the data is scaled:
--gradient-count devices supply a round's mean, and its noise is that of --device-count devices.

  planned       The default training budget, spent over --round-count rounds. It gives the two headline figures.
  default       The first --round-count rounds of the default schedule, which has no end.
  server_only   The control: no device and no noise. The server trains on its labelled synthetic clips.
"""

import argparse
import itertools
import json
import math
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import INPUT_SCALE, Letterbox
from dpsplit.detector.gradients import FramePair, GradientFunction, TrainingSample, build_examples
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_class_ap50
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.detector.teacher import label_frames
from dpsplit.launcher.local_configuration import build_local_table, parse_table
from dpsplit.privacy.accounting import COST_PER_RHO, compute_update_cost
from dpsplit.privacy.profiles import DEFAULT_TRAINING_BUDGET
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS, UpdateMechanism
from dpsplit.rounds.coordinator.model_builder import ModelBuilder
from dpsplit.rounds.coordinator.planning import plan_round
from dpsplit.scenes.training_samples import render_training_sample
from dpsplit.tools.approval.inspection import Inspector
from dpsplit.tools.evaluation.footage import build_footage_view

import numpy as np

from real_cameras import CAMERAS, load_labels, read_frame_rate, read_frames

GROUPS = (
    ("pets", "freeway", "car_park", "overhead", "aisle"),
    ("hall", "motorway", "warehouse", "shopfront", "bridge"),
)
CAMERA_NAMES = GROUPS[0] + GROUPS[1]
RUN_NAMES = ("planned", "default", "server_only")
TRAINING_FRACTION, LATER_FRACTION = 0.6, 0.65
CAPTURE_S, PAIR_COUNT = 30, 4  # as in a round of ten minutes
MIN_CLASS_LABEL_COUNT = 10


class CameraData(NamedTuple):
    """Neither part depends on the weights that rounds train."""

    device_examples: list[list[dict]]
    scored_frames: list[tuple[dict, np.ndarray, np.ndarray]]  # the network's inputs, labels and ignore regions


def prepare_camera(name, data_directory, capture_count):
    camera, graphs, model = CAMERAS[name], load_graphs(), load_packaged_model()
    path, labels, frames = data_directory / camera.file_name, load_labels(data_directory, name), []
    for frame in read_frames(path, camera.frame_step):
        letterbox = Letterbox(frame.width, frame.height)
        frames.append(letterbox.resize_image(frame.to_ndarray(format="rgb24"), INPUT_SCALE))
    fps = read_frame_rate(path) / camera.frame_step
    detector, scored_frames = CameraDetector(graphs, model, build_footage_view(0, letterbox, fps)), []
    for index, pixels in enumerate(frames):
        inputs = detector.network.observe_frame(detector.build_input(pixels), index / fps)
        if index >= LATER_FRACTION * len(frames) and index in labels:
            boxes = (np.column_stack([rows[:, 0], letterbox.map_boxes_to_input(rows[:, 1:])]) for rows in labels[index])
            scored_frames.append((inputs, *boxes))
    generator, end_index = np.random.default_rng(list(name.encode())), round(TRAINING_FRACTION * len(frames))
    stride, teacher, examples = int(min(CAPTURE_S * fps, 0.8 * end_index) / PAIR_COUNT), Network(graphs, model), []
    for start in generator.integers(1, end_index - (PAIR_COUNT - 1) * stride, capture_count):
        pairs = [FramePair(frames[index - 1], frames[index]) for index in start + stride * np.arange(PAIR_COUNT)]
        examples.append(build_examples(teacher, TrainingSample(pairs, label_frames(teacher, pairs))))
    return CameraData(examples, scored_frames)


def score_camera(model, camera):
    """Return the AP50 of each class that has enough labels."""
    network, (inputs, labels, ignore_regions) = Network(load_graphs(), model), zip(*camera.scored_frames, strict=True)
    detections = [compute_local_boxes(network.detect_objects(arrays)) for arrays in inputs]
    return {
        name: compute_class_ap50(detections, labels, ignore_regions, index)
        for index, name in enumerate(model.class_names)
        if (np.concatenate(labels)[:, 0] == index).sum() >= MIN_CLASS_LABEL_COUNT
    }


def run_rounds(run_name, device_examples, options):
    """Return the last version, the rho that each device spent, and the fraction of each step that was applied."""
    rounds = {"max_invited_count": options.device_count}
    if run_name != "default":
        rounds["planned_round_count"] = options.round_count
    with tempfile.TemporaryDirectory() as directory:
        configuration = parse_table(build_local_table() | {"rounds": rounds}, Path(directory))
    builder, generator, model = ModelBuilder(configuration), np.random.default_rng(options.seed), load_packaged_model()
    has_devices, budget, step_fractions = run_name != "server_only", DEFAULT_TRAINING_BUDGET, []
    for round_index in range(options.round_count):
        plan = plan_round(
            dict.fromkeys(map(str, range(options.device_count)), budget),
            settings=configuration.rounds,
            finished_round_count=round_index,
            max_update_cost=configuration.privacy.build_profile().max_update_cost,
        )
        budget -= compute_update_cost(noise_multiplier=plan.noise_multiplier)
        mechanism = UpdateMechanism(
            clip_norm=configuration.rounds.clip_norm,
            noise_multiplier=plan.noise_multiplier,
            planned_count=options.device_count,
            value_count=len(model.get_trainable_vector()),
        )
        function = GradientFunction(load_graphs(), model)
        updates = [
            mechanism.clip_update(
                function.compute_gradient(device_examples[index], protects_priority_class=has_devices)[1]
            )
            for index in generator.choice(len(device_examples), options.gradient_count)
        ]
        steps = options.device_count * np.mean(updates, 0)
        steps += has_devices * generator.normal(0, math.sqrt(2) * FULL_SIGMA_STEPS, len(steps))
        model, step_fraction = builder.apply_sum(
            steps, contributor_count=options.device_count, mechanism=mechanism, parent=model, round_index=round_index
        )
        step_fractions.append(step_fraction)
    return model, has_devices * (DEFAULT_TRAINING_BUDGET - budget) / COST_PER_RHO, step_fractions


def summarize_changes(scores, base_scores):
    """Return the mean change of the cameras' mAP50, and each class's mean change over the cameras that show it."""
    changes = {
        camera: {name: ap50 - base_scores[camera][name] for name, ap50 in entry.items()}
        for camera, entry in scores.items()
    }
    by_camera = {camera: float(np.mean(list(entry.values()))) for camera, entry in changes.items() if entry}
    by_class = {
        name: float(np.mean([entry[name] for entry in changes.values() if name in entry]))
        for name in sorted(set().union(*changes.values()))
    }
    return {"map50_gain": float(np.mean(list(by_camera.values()))), "by_class": by_class, "by_camera": by_camera}


def measure_gains(cameras, options):
    def run_job(job):
        run_name, group = job
        examples = [capture for name in group for capture in cameras[name].device_examples]
        if run_name == "server_only":
            network, seeds = Network(load_graphs(), load_packaged_model()), range(2 * options.capture_count)
            examples = [
                build_examples(network, render_training_sample(seed, is_moving=seed % 2 == 1)) for seed in seeds
            ]
        model, rho, step_fractions = run_rounds(run_name, examples, options)
        details = {"rho": rho, "mean_step_fraction": float(np.mean(step_fractions))}
        details["norm"] = float(np.linalg.norm(model.get_trainable_vector()))
        details["approval_faults"] = inspector.list_faults(model, load_packaged_model())
        return {name: score_camera(model, camera) for name, camera in cameras.items()}, details

    (inspector := Inspector(load_graphs())).measure_model(load_packaged_model())
    base_scores = {name: score_camera(load_packaged_model(), camera) for name, camera in cameras.items()}
    jobs = list(itertools.product(options.runs, GROUPS))
    results, runs = dict(zip(jobs, map_in_processes(run_job, jobs), strict=True)), {}
    for run_name in options.runs:
        (first_scores, second_scores), details = zip(*(results[run_name, group] for group in GROUPS), strict=True)
        runs[run_name] = {"groups": details} | {
            role: summarize_changes({name: scores[name] for scores, group in pairs for name in group}, base_scores)
            for role, pairs in (
                ("participants", zip((first_scores, second_scores), GROUPS, strict=True)),
                ("others", zip((second_scores, first_scores), GROUPS, strict=True)),
            )
        }
    classes = [int(row[0]) for camera in cameras.values() for _, labels, _ in camera.scored_frames for row in labels]
    first_run = runs[options.runs[0]]
    return {
        "packaged_map50": float(np.mean([np.mean(list(entry.values())) for entry in base_scores.values() if entry])),
        "participant_map50_gain": first_run["participants"]["map50_gain"],
        "other_map50_gain": first_run["others"]["map50_gain"],
        "worst_class_change": min(min(first_run[role]["by_class"].values()) for role in ("participants", "others")),
        **{f"{name}_map50_gain": runs[name]["participants"]["map50_gain"] for name in options.runs[1:]},
        "label_counts": dict(zip(load_packaged_model().class_names, np.bincount(classes).tolist(), strict=True)),
        "runs": runs,
    }


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--data-directory", type=Path, required=True, help="the videos of docs/accuracy.md")
    parser.add_argument("--runs", nargs="+", choices=RUN_NAMES, default=RUN_NAMES, help="the first is the headline")
    parser.add_argument("--device-count", type=int, default=1500)
    parser.add_argument("--round-count", type=int, default=32)
    parser.add_argument("--gradient-count", type=int, default=24, help="per round")
    parser.add_argument("--capture-count", type=int, default=100, help="per camera")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args(arguments)


def main():
    options = parse_options()
    file_names = [CAMERAS[name].file_name for name in CAMERA_NAMES]
    if missing := [name for name in file_names if not (options.data_directory / name).exists()]:
        sys.exit(f"{options.data_directory} lacks {', '.join(missing)}; see docs/accuracy.md")
    for name in CAMERA_NAMES:
        load_labels(options.data_directory, name)  # A missing label file is computed on all cores.
    prepared = map_in_processes(
        lambda name: prepare_camera(name, options.data_directory, options.capture_count), CAMERA_NAMES
    )
    report = measure_gains(dict(zip(CAMERA_NAMES, prepared, strict=True)), options)
    if options.json:
        print(json.dumps(report))
    else:
        print("\n".join(f"{key}: {value:+.3f}" for key, value in report.items() if isinstance(value, float)))


if __name__ == "__main__":
    main()
