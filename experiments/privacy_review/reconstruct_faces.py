"""Reconstructs an unedited close-up video of a face from the payloads that `dpsplit detect` sends.

The attacker has four fifths of the same video with their payloads, so it knows the person and the camera's warp.
A ridge regression predicts the picture's centre in the other fifth. Run it from the repository root.
"""

from pathlib import Path

import av
import numpy as np
import typer
from attack_live_traffic import LAYOUT, capture_traffic
from PIL import Image
from scipy import ndimage

from dpsplit.detector.frames import Letterbox
from dpsplit.privacy.cell_grid import compute_states
from dpsplit.privacy.release import create_release

FOLD_COUNT, GUARD_FRAME_COUNT, FEATURE_COUNT = 5, 24, 1000
STATE_SCALES = np.array([20, 20, 0.3, 0.5])


def build_features(frame_states: list[np.ndarray]) -> np.ndarray:
    """Return random Fourier features of each frame's states, smoothed over about one second."""
    generator = np.random.default_rng(0)
    frequencies, phases = generator.normal(size=(4, FEATURE_COUNT)), generator.uniform(0, 2 * np.pi, FEATURE_COUNT)
    rows = [np.cos(states / STATE_SCALES @ frequencies + phases).sum(0) for states in frame_states]
    return ndimage.gaussian_filter1d(np.array(rows), 4, axis=0)


def decode_payloads(payloads: list[tuple[int, bytes]]) -> list[np.ndarray]:
    """Keep the large cells, since most decoys are small."""
    rows = [LAYOUT.grid.decode_cells(LAYOUT.decode_payload(payload), sequence)[0] for sequence, payload in payloads]
    return [states[states[:, 2] > np.log(40)] for states in rows]


def plant_leak(targets: np.ndarray) -> list[tuple[int, bytes]]:
    """The control: the positions of four boxes hold eight principal components, and pass through the mechanism."""
    components = np.linalg.svd(targets - targets.mean(0), full_matrices=False)[0][:, :8] * np.sqrt(len(targets))
    shapes, payloads = np.array([(3.9, -1), (3.9, 0), (4.6, -1), (4.6, 0)]), []
    for sequence, row in enumerate(components):
        states = np.c_[(128, 96) + 40 * row.reshape(4, 2), shapes]
        cells = LAYOUT.grid.encode_states(states, np.zeros(4, np.intp), sequence).astype(np.int32)
        payloads.append((sequence, create_release(cells, cost=32000, layout=LAYOUT).payload))
    return payloads


def predict_targets(features: np.ndarray, targets: np.ndarray) -> np.ndarray:
    """Return cross-validated predictions for each of several penalties. The last one predicts the mean."""
    penalties, indexes = [*np.logspace(-3, 1, 5), np.inf], np.arange(len(targets))
    predictions = np.zeros((len(penalties), *targets.shape))
    for fold in np.array_split(indexes, FOLD_COUNT):
        is_training = (indexes < fold[0] - GUARD_FRAME_COUNT) | (indexes > fold[-1] + GUARD_FRAME_COUNT)
        inputs, mean = features - features[is_training].mean(0), targets[is_training].mean(0)
        values, vectors = np.linalg.eigh(inputs[is_training].T @ inputs[is_training])
        projections = vectors.T @ (inputs[is_training].T @ (targets[is_training] - mean))
        for prediction, penalty in zip(predictions, penalties, strict=True):
            prediction[fold] = mean + inputs[fold] @ vectors / (values + penalty * values.sum()) @ projections
    return predictions


def reconstruct_faces(video_path: Path, picture_path: Path) -> None:
    with av.open(video_path) as container:
        stream = container.streams.video[0]
        fps, letterbox = float(stream.average_rate), Letterbox(stream.codec_context.width, stream.codec_context.height)
        frames = np.array([frame.to_ndarray(width=128, height=72, format="gray") for frame in container.decode(stream)])
    releases, _, results = capture_traffic(video_path, len(frames), is_live=False)
    frame_indexes = [round(header.timestamp_ms * fps / 1000) for _, header, _ in releases]
    crops = frames[frame_indexes, 8:48, 44:84].astype(float)
    targets, boxes = (crops - crops.mean((1, 2), keepdims=True)).reshape(len(crops), -1), []
    for index in frame_indexes:
        corners = np.array([[box[key] for key in ("x0", "y0", "x1", "y1")] for box in results[index]["boxes"]])
        boxes.append(corners.reshape(-1, 4) * 256 / letterbox.source_width + letterbox.offset * 2)
    sources = {
        "payloads": decode_payloads([(header.sequence, payload) for _, header, payload in releases]),
        "clean boxes": list(map(compute_states, boxes)),
        "control": decode_payloads(plant_leak(targets)),
    }
    rows = [targets]
    for name, frame_states in sources.items():
        predictions = predict_targets(build_features(frame_states), targets)
        errors = (predictions - targets).reshape(len(predictions), *crops.shape)
        detail_errors = errors - ndimage.gaussian_filter(errors, (0, 0, 1.5, 1.5))
        losses = [(each**2).mean((1, 2, 3)) for each in (errors, detail_errors)]
        shares = [1 - loss.min() / loss[-1] for loss in losses]
        print(f"{name}: explains {shares[0]:.1%} of the variance, and {shares[1]:.1%} of that of the details")
        rows.append(predictions[losses[0].argmin()])
    picture = np.vstack([np.hstack(row[:: len(row) // 12].reshape(-1, 40, 40)) for row in rows]) + 128
    Image.fromarray(picture.clip(0, 255).astype(np.uint8).repeat(3, 0).repeat(3, 1)).save(picture_path)


if __name__ == "__main__":
    typer.run(reconstruct_faces)
