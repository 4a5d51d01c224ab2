"""A recurrent network on the edge that corrects the small network's tracks from their history and the released cells.

It trains on procedural cameras, and on the guiding real ones, whose licences forbid packaging the result. Each
variant is scored on real cameras that guided nothing. journal/temporal-correction.md has the results.
Usage: `PYTHONPATH=benchmarks:experiments/small_network python experiments/head/temporal_correction.py DATA_DIRECTORY`.
"""

import itertools
import sys
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import replay
import torch
import torch.nn.functional as F
from measure_cameras import CAMERA_SETS, select_cyclists
from torch import nn

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.head import compile_head
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.overlap import compute_iou
from dpsplit.privacy.cell_grid import compute_sizes, compute_states
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

MODEL = load_packaged_model().select_network("small")
CLASS_COUNT = len(MODEL.class_names)
DRAW_COUNT = 3  # of the releases' noise
LAG_S = 0.5  # the smoother has the cells of this much later
KERNEL_DEVIATIONS = np.array([0.35, 0.25, 0.3, 0.4])  # of a cell's state, relative to the track's size
WINDOW_LENGTH = 24  # frames of a track's history
HIDDEN_WIDTH = 32
STEP_COUNT = 2500
BATCH_SIZE = 256
MATCH_OVERLAP = 0.5
MIN_TEACHER_SCORE = 0.45
MIN_BOX_OVERLAP = 0.3  # with a label, of a track whose box is fitted to it


class TrackSamples(NamedTuple):
    """One draw of a camera. `windows` indexes `features`, with one row for each track in a scored frame."""

    rows: np.ndarray
    features: np.ndarray
    windows: np.ndarray
    targets: np.ndarray  # the overlap with the nearest label, its class, and the offset to its state


def get_scales(states):
    return np.column_stack([compute_sizes(states[:, 2:]), np.ones((len(states), 2))])


def weigh_cells(states, cells):
    """Return for each track the weights of the near cells and of the wider surroundings by class, and their offset."""
    cell_states, class_indexes = cells
    offsets = (cell_states - states[:, None]) / get_scales(states)[:, None] / KERNEL_DEVIATIONS
    weights = np.exp(-0.5 * np.square(offsets).sum(2))
    classes = np.eye(CLASS_COUNT)[class_indexes]
    return np.column_stack([weights @ classes, weights**0.25 @ classes, (weights[..., None] * offsets).sum(1)])


def describe_frame(tracks, cells, view):
    """`cells` has those of this frame and of the frames within the lag."""
    states = compute_states(tracks["box"])
    extents = np.exp(states[:, 2:3])
    steps = np.pad(tracks["velocity"] / view.fps, ((0, 0), (0, 2)))
    evidence = [weigh_cells(states + age * steps, entry) for age, entry in enumerate(cells)]
    overlaps = compute_iou(tracks["box"][:, None], tracks["box"]) * (tracks["score"] > tracks["score"][:, None])
    columns = (
        np.log(tracks["score"] + 1e-3),
        np.eye(CLASS_COUNT)[tracks["class_index"]],
        tracks["is_confirmed"],
        states[:, 2:] - (3, 0),
        np.log1p(np.abs(tracks["velocity"]) / extents),
        np.minimum(np.abs(tracks["box"] - view.letterbox.picture_box) / extents, 1),
        overlaps.max(1),
        np.full(len(tracks), np.log(len(tracks))),
    )
    return np.column_stack([*columns, evidence[0], 3 * np.mean(evidence, 0)])


def compute_target(box, labels):
    state = compute_states(box[None])
    if not len(labels):
        return np.zeros(6)
    overlaps = compute_iou(box, labels[:, 2:6])
    nearest = labels[overlaps.argmax()]
    return np.r_[overlaps.max(), nearest[1], ((compute_states(nearest[None, 2:6]) - state) / get_scales(state))[0]]


def draw_samples(recording):
    layout, view = MODEL.spec.layout, recording.view
    payloads = release_observations(recording.observations, layout=layout, cost=get_profile(DEFAULT_PROFILE_NAME).cap)
    tracked = track_payloads(payloads, spec=MODEL.spec, view=view).tracked
    cells = []
    for sequence, row in enumerate(payloads.rows):
        states, anchors = layout.grid.decode_cells(layout.decode_payload(row.tobytes()), sequence)
        cells.append((states, layout.grid.class_indexes[anchors]))
    features = [
        describe_frame(tracked.tracks[start : start + count], cells[index : index + 1 + int(LAG_S * view.fps)], view)
        for index, (start, count) in enumerate(tracked.frames[["track_start", "track_count"]].tolist())
        if count
    ]
    if not features:
        return None
    is_scored = np.isin(tracked.tracks["frame_index"], recording.scored_indexes)
    labels, histories, windows, targets = recording.labels[recording.labels[:, 6] == 0], {}, [], []
    for index, track in enumerate(tracked.tracks):
        history = histories.setdefault(track["track_id"], [-1] * WINDOW_LENGTH)
        history.append(index)
        if is_scored[index]:
            windows.append(history[-WINDOW_LENGTH:])
            targets.append(compute_target(track["box"], labels[labels[:, 0] == track["frame_index"]]))
    features = np.pad(np.concatenate(features), ((0, 1), (0, 0)))  # Index -1 is the time before a track's start.
    arrays = features.astype("f4"), np.array(windows, int).reshape(-1, WINDOW_LENGTH), np.array(targets, "f4")
    return TrackSamples(replay.list_track_rows(tracked)[is_scored], *arrays)


class Corrector(nn.Module):
    """Returns class logits and a box offset. Untrained, it keeps each track's class, box and rank."""

    def __init__(self, feature_count):
        super().__init__()
        self.recurrence = nn.GRU(feature_count, HIDDEN_WIDTH, batch_first=True)
        self.output = nn.Linear(HIDDEN_WIDTH, CLASS_COUNT + 4)
        nn.init.zeros_(self.output.weight)
        nn.init.zeros_(self.output.bias)

    def forward(self, windows):
        logits, offsets = self.output(self.recurrence(windows)[1][0]).split([CLASS_COUNT, 4], 1)
        log_scores, classes = windows[:, -1, : 1 + CLASS_COUNT].split([1, CLASS_COUNT], 1)
        return logits + 1.5 * log_scores + 5 * classes - 4, 0.1 * offsets


def train_corrector(groups):
    """Each group of samples has the same share of the batches, and so has each camera in a group."""
    torch.manual_seed(0)
    generator = np.random.default_rng(0)
    corrector = Corrector(groups[0][0].features.shape[1])
    optimizer = torch.optim.AdamW(corrector.parameters(), 4e-3, weight_decay=0.05)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEP_COUNT)
    for _ in range(STEP_COUNT):
        parts = []
        for group in groups * (16 // len(groups)):
            samples = group[generator.integers(len(group))]
            indexes = generator.integers(len(samples.rows), size=BATCH_SIZE // 16)
            parts.append((samples.features[samples.windows[indexes]], samples.targets[indexes]))
        windows, targets = (torch.tensor(np.concatenate(arrays)) for arrays in zip(*parts, strict=True))
        logits, offsets = corrector(windows)
        matches = F.one_hot(targets[:, 1].long(), CLASS_COUNT) * (targets[:, :1] >= MATCH_OVERLAP)
        loss = F.binary_cross_entropy_with_logits(logits, matches.float())
        loss += 2 * ((offsets - targets[:, 2:]).abs() * (targets[:, :1] > MIN_BOX_OVERLAP)).mean()
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        schedule.step()
    return corrector.requires_grad_(False)


def correct_rows(corrector, samples):
    """Return the rows with each correction by itself, and with all."""
    logits, offsets = (values.numpy() for values in corrector(torch.tensor(samples.features[samples.windows])))
    states = compute_states(samples.rows[:, 1:5])
    states += offsets * get_scales(states)
    half_sizes = compute_sizes(states[:, 2:]) / 2
    variants = {name: samples.rows.copy() for name in ("none", "score", "class", "box", "all")}
    variants["score"][:, 5] = logits[np.arange(len(logits)), samples.rows[:, 6].astype(int)]
    variants["all"][:, 5] = logits.max(1)
    for name in ("class", "all"):
        variants[name][:, 6] = logits.argmax(1)
    for name in ("box", "all"):
        variants[name][:, 1:5] = np.column_stack([states[:, :2] - half_sizes, states[:, :2] + half_sizes])
    return variants


def report_scores(corrector, recordings, draws):
    print("camera: mAP50 with no correction, the score, the class, the box, all; the same for cyclists")
    table = []
    for name in CAMERA_SETS["held_out"]:
        scores = [
            [
                replay.compute_map([recording], [rows])
                for recording in (recordings[name], select_cyclists(recordings[name]))
                for rows in correct_rows(corrector, samples).values()
            ]
            for samples in draws[name]
        ]
        table.append(np.mean(scores, 0))
    for name, row in zip([*CAMERA_SETS["held_out"], "mean"], [*table, np.nanmean(table, 0)], strict=True):
        print(f"{name:13}", *(f"{value:.3f}" for value in row))


def adopt_boxes(recording, teacher_recording):
    """Return `recording` with the confident boxes of another network as its labels, in every second frame."""
    indexes = np.arange(recording.first_index, len(recording.observations), 2)
    rows = [
        (index, box[5], *box[:4], 0)
        for index in indexes
        for box in compute_local_boxes(teacher_recording.observations[index].candidates)
        if box[4] > MIN_TEACHER_SCORE
    ]
    return recording._replace(scored_indexes=indexes, labels=np.array(rows, "f4").reshape(-1, 7))


def draw_cameras(recordings):
    """Return each recording's draws that have tracks."""
    draws = map_in_processes(lambda recording: [draw_samples(recording) for _ in range(DRAW_COUNT)], recordings)
    return [[samples for samples in row if samples and len(samples.rows)] for row in draws]


def main():
    torch.set_num_threads(1)
    compile_head(MODEL.spec)
    procedural_names = [name for name in replay.list_procedural_names() if name.startswith(("street", "clip"))][::2]
    guiding_names, held_out_names = CAMERA_SETS["guiding"], CAMERA_SETS["held_out"]
    recordings = replay.load_recordings(MODEL, procedural_names + guiding_names + held_out_names, Path(sys.argv[1]))
    teachers = replay.load_recordings(load_packaged_model().select_network("large"), guiding_names, Path(sys.argv[1]))
    procedural, guiding, distilled = (
        list(itertools.chain.from_iterable(draw_cameras(group)))
        for group in (
            [recordings[name] for name in procedural_names],
            [recordings[name] for name in guiding_names],
            [adopt_boxes(recordings[name], teachers[name]) for name in guiding_names],
        )
    )
    draws = dict(zip(held_out_names, draw_cameras([recordings[name] for name in held_out_names]), strict=True))
    trainings = {
        "procedural cameras": [procedural],
        "guiding cameras": [guiding],
        "both": [procedural, guiding],
        "both, with the large network's boxes as the guiding cameras' labels": [procedural, distilled],
    }
    for title, corrector in zip(trainings, map_in_processes(train_corrector, list(trainings.values())), strict=True):
        print(f"trained on {title}")
        report_scores(corrector, recordings, draws)
    inputs, start_s = torch.zeros(4096, 1, procedural[0].features.shape[1]), time.thread_time()
    for _ in range(100):
        corrector(inputs)
    print(f"{1e6 * (time.thread_time() - start_s) / 100 / len(inputs):.2f} microseconds per track and frame")


if __name__ == "__main__":
    main()
