"""A network that corrects the score, class and box of each smoothed track from the track's history.

It trains on half of the procedural cameras, and reports mAP50 before and after on the others and on the real ones:
`PYTHONPATH=benchmarks python experiments/head/learned_stage.py DATA_DIRECTORY`. journal/head.md has the results.
"""

import sys
from pathlib import Path

import numpy as np
import replay
import torch
from real_cameras import CAMERAS

from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.overlap import compute_iou
from dpsplit.privacy.cell_grid import compute_sizes, compute_states
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

MODEL = load_packaged_model()
CLASS_COUNT = len(MODEL.class_names)
HISTORY_STEPS = (1, 4, 12)


def describe_tracks(recording: replay.Recording) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the scored frames' rows, their features, and the class and box of each row's nearest label."""
    payloads = release_observations(recording.observations, layout=MODEL.spec.layout, cost=32000)
    tracked = track_payloads(payloads, spec=MODEL.spec, view=recording.view).tracked
    tracks, rows, histories, features, targets = tracked.tracks, replay.list_track_rows(tracked), {}, [], []
    states, is_scored = compute_states(tracks["box"]), np.isin(tracks["frame_index"], recording.scored_indexes)
    for index, (track, state) in enumerate(zip(tracks, states, strict=True)):
        history = histories.setdefault(track["track_id"], [])
        history.append(np.append(state[2:], track["score"]))
        if not is_scored[index]:
            continue
        frame = tracked.frames[track["frame_index"]]
        others, extent = tracks[frame["track_start"] :][: frame["track_count"]], np.exp(state[2])
        overlaps = compute_iou(track["box"], others["box"]) * (others["score"] > track["score"])
        margins = np.minimum(np.abs(track["box"] - recording.view.letterbox.picture_box) / extent, 1)
        flags = track["is_confirmed"], *np.eye(CLASS_COUNT)[track["class_index"]]
        earlier = [history[max(-1 - step, -len(history))] - history[-1] for step in HISTORY_STEPS]
        speed = np.log1p(np.abs(track["velocity"]) / extent)
        scene = np.log(len(history)), np.log(len(others)), overlaps.max(), np.log(track["score"]), state[2] - 3
        features.append([*scene, *history[-1][1:], *np.mean(history, 0) - history[-1], *margins, *flags, *speed])
        features[-1] += np.ravel(earlier).tolist()
        labels = recording.labels[(recording.labels[:, 0] == track["frame_index"]) & (recording.labels[:, 6] == 0)]
        overlaps = compute_iou(track["box"], labels[:, 2:6])
        nearest = labels[overlaps.argmax(), 1:6] if len(labels) else np.append(0, track["box"])
        offsets = (compute_states(nearest[None, 1:])[0] - state) / (extent, extent, 1, 1)
        targets.append([overlaps.max(initial=0), nearest[0], *offsets])
    return rows[is_scored], np.array(features, np.float32).reshape(-1, 29), np.array(targets, np.float32).reshape(-1, 6)


def train_network(features: torch.Tensor, targets: torch.Tensor) -> torch.nn.Module:
    layers = torch.nn.Linear(features.shape[1], 32), torch.nn.ReLU(), torch.nn.Linear(32, CLASS_COUNT + 4)
    network = torch.nn.Sequential(*layers)
    optimizer = torch.optim.AdamW(network.parameters(), 3e-3, weight_decay=0.02)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 4000)
    for indexes in torch.randint(len(features), (4000, 512)):
        outputs, batch = network(features[indexes]), targets[indexes]
        matches = torch.nn.functional.one_hot(batch[:, 1].long(), CLASS_COUNT) * (batch[:, :1] >= 0.5)
        loss = torch.nn.functional.binary_cross_entropy_with_logits(outputs[:, :CLASS_COUNT], matches.float())
        loss += ((outputs[:, CLASS_COUNT:] - batch[:, 2:]).abs() * (batch[:, :1] > 0.3)).mean()
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        schedule.step()
    return network


def correct_rows(rows: np.ndarray, outputs: np.ndarray) -> np.ndarray:
    states, logits = compute_states(rows[:, 1:5]), outputs[:, :CLASS_COUNT]
    states += outputs[:, CLASS_COUNT:] * np.exp(states[:, 2:3] * (1, 1, 0, 0))
    half_sizes = compute_sizes(states[:, 2:]) / 2
    columns = rows[:, 0], states[:, :2] - half_sizes, states[:, :2] + half_sizes, logits.max(1), logits.argmax(1)
    return np.column_stack(columns).astype(np.float32)


def main() -> None:
    torch.set_num_threads(1)
    procedural_names = replay.list_procedural_names()
    real_names = [name for name, camera in CAMERAS.items() if camera.has_boxes]
    recordings = replay.load_recordings(MODEL, procedural_names + real_names, Path(sys.argv[1]))
    described = {name: describe_tracks(recording) for name, recording in recordings.items()}
    _, features, targets = map(np.concatenate, zip(*(described[name] for name in procedural_names[::2]), strict=True))
    network = train_network(torch.tensor(features), torch.tensor(targets))
    for title, names in [("procedural", procedural_names[1::2]), *((name, [name]) for name in real_names)]:
        before = [described[name][0] for name in names]
        after = [
            correct_rows(described[name][0], network(torch.tensor(described[name][1])).detach().numpy())
            for name in names
        ]
        print(
            title,
            *(f"{replay.compute_map([recordings[name] for name in names], rows):.3f}" for rows in (before, after)),
        )


if __name__ == "__main__":
    main()
