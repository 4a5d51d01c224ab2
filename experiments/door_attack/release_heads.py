"""Pastes every head into every frame context, and stores the released cells near the subject.

Usage: release_heads.py HEAD_DIRECTORY default|slow SECRET_INDEX train|test [NEAR_COUNT DOOR_COUNT]

A cell is (x, y, log extent, log aspect, class, weight, is_raw_candidate). In mode `slow`, the network's previous frame is
the previous sample, and three releases in four are extrapolated.
"""  # noqa: E501

import copy
import dataclasses
import hashlib
import os
import pickle
import sys
from pathlib import Path

import numpy as np

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.extrapolation import extrapolate_candidates
from dpsplit.detector.frames import get_planes
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.stillness import StillnessMonitor
from dpsplit.detector.view import CameraView
from dpsplit.privacy.cell_grid import compute_states
from dpsplit.privacy.emission import Observation
from dpsplit.privacy.layout import get_layout
from dpsplit.tools.audit.evidence import compute_boxes, compute_sent_probabilities, release_cells
from dpsplit.tools.audit.galleries import load_faces
from dpsplit.tools.audit.likelihood import compute_deviations

ROOT = Path(os.environ["SPLIT_ROOT"])
GALLERY, MODE, SECRET_INDEX, IS_TEST = (
    load_faces(Path(sys.argv[1])),
    sys.argv[2],
    int(sys.argv[3]),
    sys.argv[4] == "test",
)
VIDEOS = [video for video in pickle.loads((ROOT / "cache/ram/appearances.pickle").read_bytes()) if video["samples"]]
GRAPHS, MODEL, COST, MAX_CELL_COUNT = load_graphs(), load_packaged_model(), 32000, 48
LAYOUT = get_layout(tuple(MODEL.spec.log_aspects))
RELEASE_COUNT = 6
# The positive control moves every box by this many deviations of the jitter.
PATTERNS = np.random.default_rng(1).normal(size=(len(GALLERY), 4))
SECRET = hashlib.sha256(f"secret {SECRET_INDEX}".encode()).digest()
DETECTORS = {
    letterbox: CameraDetector(GRAPHS, MODEL, CameraView(fps=15, warp_secret=SECRET, letterbox=letterbox))
    for letterbox in {video["letterbox"] for video in VIDEOS}
}


def select_near_cells(rows, box, region):
    """Keep the rows that overlap the subject and are at least half as large as the head, nearest first."""
    (subject,), head_size = compute_states(box[None]), (region[2] - region[0]) / 2
    distances = (np.abs(rows[:, :2] - subject[:2]) / np.maximum(box[2:] - box[:2], 2 * head_size)).max(1)
    indexes = np.flatnonzero((distances < 0.9) & (rows[:, 2] > np.log(max(head_size, 12) / 2)))
    indexes = indexes[(distances + np.abs(rows[:, 2] - subject[2]) - rows[:, 5])[indexes].argsort()[:MAX_CELL_COUNT]]
    cells = np.zeros((MAX_CELL_COUNT, 7), np.float32)
    cells[: len(indexes)] = rows[indexes]
    return cells


def release_observations(observations, first_sequence):
    parts = []
    for sequence, observation in enumerate(observations, first_sequence):
        states, anchors = LAYOUT.grid.decode_cells(release_cells(observation, LAYOUT, COST, sequence), sequence)
        parts.append(np.column_stack([states, LAYOUT.grid.class_indexes[anchors]]))
    rows = np.concatenate(parts)
    return np.column_stack([rows, np.full(len(rows), 1 / len(observations)), np.zeros(len(rows))])


def list_clean_rows(observation):
    emissions, rows = observation.emissions, observation.candidates
    probabilities = compute_sent_probabilities(emissions, LAYOUT.get_level(COST).max_cell_count)
    return (
        np.column_stack([emissions.states, emissions.class_indexes, probabilities, np.zeros(len(probabilities))]),
        np.column_stack([compute_states(rows), rows[:, 5], rows[:, 4], np.ones(len(rows))]),
    )


def run_job(job):
    """Return arrays by identity and frame."""
    seed, video_index, start, count, identities = job
    video, generator = VIDEOS[video_index], np.random.default_rng([seed, SECRET_INDEX])
    gain, shift, offset = 1.0, 0, np.zeros(2, int)
    if not IS_TEST:
        gain, shift, offset = (
            generator.lognormal(0, 0.05),
            np.tile(generator.integers(-2, 3, 2), 2),
            2 * generator.integers(-4, 5, 2),
        )

    def translate_frame(pixels):
        return np.roll(get_planes(pixels), offset[::-1], (1, 2)).transpose(1, 2, 0)

    detector = DETECTORS[video["letterbox"]]
    network = detector.network
    network._background = type(network._background)()
    for number, frame in enumerate(video["history"]):
        network.observe_frame(detector.build_input(translate_frame(frame)), 30.0 * number)
    background, lead_count = network._background, min(start, 2) if MODE == "slow" else 0
    samples = [
        (
            translate_frame(previous),
            translate_frame(frame),
            region + np.tile(offset, 2) + shift,
            box + np.tile(offset, 2) / 2,
        )
        for previous, frame, region, box, _ in video["samples"][start - lead_count : start + count]
    ]
    outputs = {name: [] for name in (("release",) if MODE == "slow" else ("release", "control", "clean"))}
    for identity in identities:
        network._background, monitor, earlier = copy.copy(background), StillnessMonitor(), None
        sequence = int(generator.integers(2**20))
        for index, (previous, frame, region, box) in enumerate(samples):
            if MODE != "slow" or index == 0:
                pixels = detector.build_input(GALLERY.paste_entry(previous, identity, region, gain=gain))
                network._background._previous_frame = get_planes(pixels)[:, ::2, ::2]
            candidates = network.compute_candidates(
                detector.build_input(GALLERY.paste_entry(frame, identity, region, gain=gain)), 300.0
            )
            observation = Observation(candidates, stillness=monitor.measure_candidates(candidates, 0.4 * index))
            observations, sequence = [observation] * RELEASE_COUNT, sequence + RELEASE_COUNT
            if MODE == "slow" and earlier is not None:
                variants = [observation] + [
                    dataclasses.replace(observation, candidates=extrapolate_candidates(earlier, candidates, step / 4))
                    for step in (1, 2, 3)
                ]
                observations = [variants[(sequence + step) % 4] for step in range(RELEASE_COUNT)]
            earlier = candidates
            if index < lead_count:
                continue
            outputs["release"].append(select_near_cells(release_observations(observations, sequence), box, region))
            if MODE != "slow":
                states = compute_states(candidates)
                moved = np.column_stack(
                    [compute_boxes(states + PATTERNS[identity] * compute_deviations(states)), candidates[:, 4:]]
                )
                control = dataclasses.replace(observation, candidates=moved.astype(np.float32))
                outputs["control"].append(
                    select_near_cells(release_observations([control] * RELEASE_COUNT, sequence), box, region)
                )
                outputs["clean"].append(
                    np.concatenate([select_near_cells(rows, box, region) for rows in list_clean_rows(observation)])
                )
    outputs = {name: np.array(values).reshape(len(identities), count, -1, 7) for name, values in outputs.items()}
    return outputs, np.array([np.r_[box, region / 2] for _, _, region, box in samples[lead_count:]], np.float32)


output_path = ROOT / f"cache/{MODE}_{SECRET_INDEX}_{sys.argv[4]}.pickle"
generator, results = (
    np.random.default_rng(SECRET_INDEX),
    pickle.loads(output_path.read_bytes()) if output_path.exists() else {},
)
for group, context_count in zip(("door", "near"), map(int, sys.argv[:4:-1] or (0, 0)), strict=False):
    if group not in os.environ.get("SUBJECT_GROUPS", "near,door"):
        continue
    indexes = [index for index, video in enumerate(VIDEOS) if video["group"] == group and video["is_test"] == IS_TEST]
    if IS_TEST:
        clips, count = (
            [(index, start) for index in indexes for start in range(0, len(VIDEOS[index]["samples"]), 25)],
            25,
        )
    else:
        count = 4 if MODE == "slow" else 1
        pool = [(index, start) for index in indexes for start in range(len(VIDEOS[index]["samples"]) - count + 1)]
        clips = [pool[index] for index in np.resize(generator.permutation(len(pool)), context_count // count)]
    part_count = 20 if IS_TEST else 1
    jobs = [
        (number * part_count + part, *clip, count, identities)
        for number, clip in enumerate(clips)
        for part, identities in enumerate(np.arange(len(GALLERY)).reshape(part_count, -1))
    ]
    parts = list(map_in_processes(run_job, jobs))
    results[group] = {
        name: np.concatenate(
            [
                np.concatenate([part[0][name] for part in parts[start : start + part_count]])
                for start in range(0, len(parts), part_count)
            ],
            1,
        )
        for name in parts[0][0]
    }
    results[group]["geometry"] = np.concatenate([part[1] for part in parts[::part_count]])
    results[group]["videos"] = np.repeat([clip[0] for clip in clips], count)
    results[group]["starts"] = np.repeat([clip[1] for clip in clips], count)
    print(
        MODE,
        SECRET_INDEX,
        sys.argv[4],
        group,
        results[group]["release"].shape,
        "mean near cells per release",
        results[group]["release"][..., 5].sum(-1).mean(),
    )
output_path.with_suffix(".tmp").write_bytes(pickle.dumps(results))
output_path.with_suffix(".tmp").replace(output_path)
