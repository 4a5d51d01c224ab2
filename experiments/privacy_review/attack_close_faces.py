"""Identifies faces that are close to the camera, as at a door, from the payloads of `balanced`.

The video is face-demographics-walking-and-pause.mp4 of intel-iot-devkit/sample-videos, in which seven people pause.
Each gets each one's face, and keeps the outline of the head. The faces' positions are model-labelled.
"""

import itertools
import os
from dataclasses import replace
from pathlib import Path

import av
import numpy as np
import typer
from PIL import Image

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import INPUT_SCALE, Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.privacy.cell_grid import compute_sizes
from dpsplit.privacy.emission import JITTER_DEVIATIONS, Observation, select_cells
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.privacy.release import create_release

# The frame index, and the centre of the face in source pixels.
FACES = [(150, 378, 155), (465, 123, 237), (465, 500, 133), (768, 137, 190), (768, 359, 168), (768, 596, 206)]
FACES += [(985, 338, 106)]
HALF_WIDTH, HALF_HEIGHT, SEARCH_RADIUS = 32, 44, 14
FPS, FRAME_COUNT, STAY_RELEASE_COUNT, STAY_COUNT = 12, 48, 120, 20
MODEL, LETTERBOX, CAP = load_packaged_model(), Letterbox(768, 432), get_profile(DEFAULT_PROFILE_NAME).cap
ROWS, COLUMNS = np.ogrid[-1 : 1 : 2j * HALF_HEIGHT, -1 : 1 : 2j * HALF_WIDTH]
OPACITY = np.clip(5 * (1 - np.hypot(ROWS, COLUMNS)), 0, 1)[..., None]


def get_region(x: int, y: int) -> tuple[slice, slice]:
    return np.s_[y - HALF_HEIGHT : y + HALF_HEIGHT, x - HALF_WIDTH : x + HALF_WIDTH]


def find_face(image: np.ndarray, face: np.ndarray, x: int, y: int) -> tuple[slice, slice]:
    offsets = itertools.product(range(-SEARCH_RADIUS, SEARCH_RADIUS + 1, 2), repeat=2)
    regions = [get_region(x + dx, y + dy) for dx, dy in offsets]
    return min(regions, key=lambda region: np.abs(image[region][::3, ::3] - face[::3, ::3]).sum())


def paste_face(image: np.ndarray, face: np.ndarray, region: tuple[slice, slice]) -> np.ndarray:
    image = image.copy()
    image[region] = OPACITY * face + (1 - OPACITY) * image[region]
    return image


def observe_stay(images: list[np.ndarray], empty_image: np.ndarray, secret: bytes) -> list[Observation]:
    detector = CameraDetector(load_graphs(), MODEL, CameraView(fps=FPS, warp_secret=secret, letterbox=LETTERBOX))
    for timestamp_s in range(0, 60, 10):
        detector.observe_frame(LETTERBOX.resize_image(empty_image, INPUT_SCALE), timestamp_s=timestamp_s)
    return [
        detector.observe_frame(LETTERBOX.resize_image(image, INPUT_SCALE), timestamp_s=60 + index / FPS)
        for index, image in enumerate(images)
    ][1:]


def plant_leak(observations: list[Observation], face_index: int) -> list[Observation]:
    """The control: each side of every box moves by up to 5% of its size, in a pattern that names the face."""
    pattern = np.random.default_rng(face_index).uniform(-0.05, 0.05, 4)
    candidates = [each.candidates.copy() for each in observations]
    for rows in candidates:
        rows[:, :4] += np.tile(rows[:, 2:4] - rows[:, :2], 2) * pattern
    return [replace(each, candidates=rows) for each, rows in zip(observations, candidates, strict=True)]


def compute_mean_state(observations: list[Observation], x: float) -> np.ndarray:
    """Return the mean clean state of the candidates that are centred near the column `x`."""
    rows = [each.emissions for each in observations]
    states, weights = np.concatenate([row.states for row in rows]), np.concatenate([row.weights for row in rows])
    return np.average(states, 0, weights * np.exp(-(((states[:, 0] - x) / 25) ** 2)))


def draw_features(observations: list[Observation], center: np.ndarray) -> np.ndarray:
    """Return, for each stay, the number and the first two moments of the released cells around `center`."""
    layout, features = MODEL.spec.layout, np.zeros((STAY_COUNT, 9))
    deviations = np.r_[compute_sizes(center[2:]), 1, 1] * JITTER_DEVIATIONS * 1.7  # with the grid's error
    for sequence in range(STAY_COUNT * STAY_RELEASE_COUNT):
        cells = select_cells(observations[sequence % len(observations)], layout=layout, sequence=sequence)
        cell_indexes = layout.decode_payload(create_release(cells, cost=CAP, layout=layout).payload)
        states, anchors = layout.grid.decode_cells(cell_indexes, sequence)
        offsets = ((states - center) / deviations)[layout.grid.class_indexes[anchors] == 0]
        offsets = offsets[(offsets**2).sum(1) < 16]
        features[sequence // STAY_RELEASE_COUNT] += np.r_[len(offsets), offsets.sum(0), (offsets**2).sum(0)]
    return features


def compute_rate(features: np.ndarray, predictions: np.ndarray, stay_count: int) -> float:
    """Run a linear discriminant. `features` is by person, face and stay, and `predictions` by person and face."""
    hits = []
    for stays, means in zip(features, predictions, strict=True):
        precision = np.linalg.pinv(np.cov((stays - stays.mean(1, keepdims=True)).reshape(-1, stays.shape[-1]).T))
        stays = stays.reshape(len(stays), -1, stay_count, stays.shape[-1]).mean(2)
        errors = (stays - stays.mean((0, 1)))[:, :, None] - (means - means.mean(0))
        guesses = np.einsum("fsgi,ij,fsgj->fsg", errors, precision, errors).argmin(2)
        hits.append(guesses == np.arange(len(stays))[:, None])
    return float(np.mean(hits))


def attack_close_faces(video_path: Path, picture_path: Path) -> None:
    """`picture_path` gets each person with each face. Every attacker knows a person's mean release over all faces."""
    with av.open(video_path) as container:
        frames = [frame.to_ndarray(format="rgb24") for frame in container.decode(video=0)]
    faces = [frames[index][get_region(x, y)].astype(float) for index, x, y in FACES]
    camera_secret, other_secret, features, picture = os.urandom(32), os.urandom(32), [], []
    for (index, x, y), own_face in zip(FACES, faces, strict=True):
        images = frames[index - FRAME_COUNT // 2 : index + FRAME_COUNT // 2]
        regions = [find_face(image, own_face, x, y) for image in images]
        videos = [[paste_face(a, face, b) for a, b in zip(images, regions, strict=True)] for face in faces]
        picture.append(np.hstack([video[0][max(y - 90, 0) :, x - 80 : x + 80][:180] for video in videos]))
        own, other = (
            [observe_stay(video, frames[0], key) for video in videos] for key in (camera_secret, other_secret)
        )
        states = np.array([compute_mean_state(stay, x / 3) for stay in own])
        deviations = np.c_[states[:, :2], compute_sizes(states[:, 2:])].std(0)
        print(f"faces move x, y, width and height by {deviations.round(2)} of 256 x 192 pixels", flush=True)
        planted = [plant_leak(stay, face_index) for face_index, stay in enumerate(own)]
        groups = own, own, other, planted
        features.append([[draw_features(stay, states.mean(0)) for stay in stays] for stays in groups])
    Image.fromarray(np.vstack(picture)).save(picture_path)
    trials, known, exact, controls = np.array(features).swapaxes(0, 1)
    means, control_means = known.mean(2), controls.mean(2)
    predictions = {
        "releases of the same faces on other people": (means.sum(0) - means) / (len(means) - 1),
        "the exact video": exact.mean(2),
        "the exact video and the secret": means,
    }
    for name, prediction in predictions.items():
        rates = [f"{compute_rate(trials, prediction, count):.1%} in {10 * count} s" for count in (1, 5)]
        print(f"An attacker with {name}: {', '.join(rates)}; chance is {1 / len(FACES):.1%}")
    control_rate = compute_rate(controls, (control_means.sum(0) - control_means) / (len(FACES) - 1), 1)
    print(f"The first attacker on the control: {control_rate:.1%} in 10 s")


if __name__ == "__main__":
    typer.run(attack_close_faces)
