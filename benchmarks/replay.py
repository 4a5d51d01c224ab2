"""Caches the detector's observations of real and procedural cameras, and scores the head on them without any pixels."""

import pickle
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.counting import TrackCounter
from dpsplit.counts.tracking.records import TrackedFrames
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.sampling import CameraImage, FittedImage, fit_image
from dpsplit.detector.stillness import StillnessMonitor
from dpsplit.detector.view import CameraView
from dpsplit.device.source.picture import PictureBuilder
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.scenes.street.scene import StreetScene
from dpsplit.tools.evaluation.footage import build_footage_view

import numba
import numpy as np

import real_cameras
from real_cameras import CAMERAS, Crossings, RealCamera
from road_traffic import generate_road

PROCEDURAL_COUNTS = {"street": 54, "clip": 20, "road": 16, "drive": 12}
_FRAME_RATES_HZ = (15, 10, 12, 15, 7, 15)
_WARM_UP_S, _DURATION_S, _ACTIVITY_FRAME_COUNT = 30, 20, 3000
_FIRST_SEED = 7_000_000
_PROCEDURAL_CAMERA = RealCamera(
    "", lines=(*((x, 0, x, 1) for x in (0.15, 0.4, 0.65)), *((0, y, 1, y) for y in (0.4, 0.6, 0.85)))
)


class Recording(NamedTuple):
    """`labels` has rows of (frame index, class, x0, y0, x1, y1, is ignored) in 256 x 192 coordinates."""

    view: CameraView
    observations: list[Observation]
    first_index: int
    scored_indexes: np.ndarray
    labels: np.ndarray
    layout: CameraLayout
    crossings: Crossings
    min_height: float = 0


class RealFootage(NamedTuple):
    """The frames in the order in which they are played, and a recording without observations."""

    images: list[FittedImage]
    recording: Recording


def _join_labels(labels: dict[int, tuple[np.ndarray, np.ndarray]]) -> np.ndarray:
    rows = [(index, *row, flag) for index, parts in labels.items() for flag in (0, 1) for row in parts[flag].tolist()]
    return np.array(rows, np.float32).reshape(-1, 7)


def _observe_frames(
    model: Model, view: CameraView, frames: Iterable[tuple[float, CameraImage]], stride: int = 1
) -> list[Observation]:
    camera = CameraDetector(load_graphs(), model, view)
    return [
        (camera.shift_observation if index % stride else camera.observe_frame)(image, timestamp_s=time_s)
        for index, (time_s, image) in enumerate(frames)
    ]


def load_real_footage(data_directory: Path, name: str) -> RealFootage:
    camera = CAMERAS[name]
    builder = PictureBuilder(None)
    images = []
    for frame in real_cameras.read_frames(data_directory / camera.file_name, camera.frame_step):
        letterbox = Letterbox(frame.width, frame.height)
        images.append(fit_image(builder.build_picture(frame, 1).to_planar_image(), letterbox))
    fps = real_cameras.read_frame_rate(data_directory / camera.file_name) / camera.frame_step
    indexes, first_index = real_cameras.list_frame_indexes(name, len(images), fps)
    source_labels = real_cameras.load_labels(data_directory, name)
    labels = {
        number: [
            np.column_stack([rows[:, 0], letterbox.map_boxes_to_input(rows[:, 1:])]) for rows in source_labels[index]
        ]
        for number, index in enumerate(indexes)
        if number >= first_index and index in source_labels
    }
    crossings = real_cameras.load_crossings(data_directory, name, indexes[first_index])
    scored_indexes, min_height = np.array(list(labels), int), camera.min_height * letterbox.content_size[1]
    view = build_footage_view(0, letterbox, fps)
    recording = Recording(
        view, [], first_index, scored_indexes, _join_labels(labels), camera.layout, crossings, min_height
    )
    return RealFootage([images[index] for index in indexes], recording)


def record_footage(model: Model, footage: RealFootage, *, stride: int = 1, secret_index: int = 0) -> Recording:
    """Run the network on one frame in `stride`."""
    view = build_footage_view(secret_index, footage.recording.view.letterbox, footage.recording.view.fps)
    frames = ((index / view.fps, image) for index, image in enumerate(footage.images))
    return footage.recording._replace(view=view, observations=_observe_frames(model, view, frames, stride))


def _link_labels(frames: list[tuple[np.ndarray, np.ndarray]]) -> list[np.ndarray]:
    """Return the feet of each object that has a label at some time. Exact boxes link by their overlap."""
    finished, active = [], []
    for labels, ignore_regions in frames:
        rows, continued = np.concatenate([labels, ignore_regions]), []
        previous = np.array([path[-1][0] for path in active]).reshape(-1, 5)
        overlaps = compute_iou(rows[:, None, 1:], previous[:, 1:]) * (rows[:, :1] == previous[:, 0])
        paths: list[list] = [[] for _ in rows]
        while overlaps.size and overlaps.max() > 0.05:
            row_index, path_index = np.unravel_index(overlaps.argmax(), overlaps.shape)
            paths[row_index], overlaps[row_index], overlaps[:, path_index] = active[path_index], 0, 0
            continued.append(path_index)
        finished += [path for index, path in enumerate(active) if index not in continued]
        active = [
            [*path, (row, index < len(labels))] for index, (path, row) in enumerate(zip(paths, rows, strict=True))
        ]
    return [
        np.array([((row[1] + row[3]) / 512, row[4] / 192) for row, _ in path])
        for path in finished + active
        if any(is_label for _, is_label in path)
    ]


def _record_procedural_camera(model: Model, name: str) -> Recording:
    """`name` is one of `list_procedural_names`, or activity_P: a fixed camera with an object in view P% of the time."""
    kind, index = name.split("_")[0], int(name.split("_")[1])
    fps = 15 if kind in ("clip", "activity") else _FRAME_RATES_HZ[index % len(_FRAME_RATES_HZ)]
    view, seed, times_s = build_footage_view(index, fps=fps), _FIRST_SEED + index, np.arange(_DURATION_S * fps) / fps
    is_moving = kind == "drive" or (kind == "clip" and index % 4 > 0)
    if kind in ("road", "drive"):
        frames = generate_road(seed, len(times_s), fps, is_driving=is_moving)
        monitor = StillnessMonitor()
        observations = [
            Observation(frame.candidates, stillness=monitor.measure_candidates(frame.candidates, time_s))
            for frame, time_s in zip(frames, times_s, strict=True)
        ]
    elif kind == "street":
        scene, times_s = StreetScene(seed, _WARM_UP_S + _DURATION_S), [*range(_WARM_UP_S), *(_WARM_UP_S + times_s)]
        frames = [scene.render_frame(float(time_s)) for time_s in times_s]
        observations = _observe_frames(model, view, zip(times_s, (frame[0] for frame in frames), strict=True))
        frames, observations = frames[_WARM_UP_S:], observations[_WARM_UP_S:]
    else:
        frame_count, activity = (len(times_s), 1) if kind == "clip" else (_ACTIVITY_FRAME_COUNT, index / 100)
        clip = render_clip(SceneSettings(seed, frame_count, is_moving=is_moving, activity=activity))
        frames = list(zip(clip.frames, clip.labels, clip.ignore_regions, strict=True))
        observations = _observe_frames(
            model, view, ((number / fps, pixels) for number, pixels in enumerate(clip.frames))
        )
    labels, scored_indexes = [frame[1:] for frame in frames], np.arange(2 * fps, len(frames) - fps // 2, 2)
    camera = RealCamera("") if is_moving else _PROCEDURAL_CAMERA
    crossings = real_cameras.count_crossings(_link_labels(labels[2 * fps - 1 :]), camera.lines)
    rows = _join_labels({index: labels[index] for index in scored_indexes})
    return Recording(view, observations, 2 * fps, scored_indexes, rows, camera.layout, crossings)


def list_procedural_names() -> list[str]:
    return [f"{kind}_{index}" for kind, count in PROCEDURAL_COUNTS.items() for index in range(count)]


def load_recordings(model: Model, names: list[str], data_directory: Path) -> dict[str, Recording]:
    """Return the named cameras. Their observations are cached in `data_directory`, by the model's digest."""
    directory = data_directory / "observations" / model.digest.hex()[:12]
    directory.mkdir(parents=True, exist_ok=True)

    def write_recording(name: str) -> None:
        if name in CAMERAS:
            recording = record_footage(model, load_real_footage(data_directory, name))
        else:
            recording = _record_procedural_camera(model, name)
        (directory / name).write_bytes(pickle.dumps(recording))

    list(map_in_processes(write_recording, [name for name in names if not (directory / name).exists()]))
    return {name: pickle.loads((directory / name).read_bytes()) for name in names}


@numba.njit(cache=True)
def _match_boxes(boxes: np.ndarray, labels: np.ndarray, min_height: float) -> np.ndarray:
    """Return 1 for each true box, 0 for each false one and -1 for each ignored one. `boxes` are by descending score."""
    outcomes, is_taken = np.zeros(len(boxes), np.int8), np.zeros(len(labels), np.bool_)
    frame_indexes = labels[:, 0].copy()
    for index, (frame_index, x0, y0, x1, y1, _, class_index) in enumerate(boxes):
        best_overlap, best_index, is_ignored = 0.5, -1, y1 - y0 < min_height
        for other in range(
            np.searchsorted(frame_indexes, frame_index), np.searchsorted(frame_indexes, frame_index + 1)
        ):
            _, label_class, left, top, right, bottom, is_crowd = labels[other]
            shared = max(min(x1, right) - max(x0, left), 0) * max(min(y1, bottom) - max(y0, top), 0)
            union = (x1 - x0) * (y1 - y0) + (1 - is_crowd) * ((right - left) * (bottom - top) - shared)
            overlap = (label_class == class_index) * shared / (union + 1e-9)
            if is_crowd or bottom - top < min_height:
                is_ignored |= overlap >= 0.5
            elif overlap >= best_overlap and not is_taken[other]:
                best_overlap, best_index = overlap, other
        outcomes[index] = 1 if best_index >= 0 else -int(is_ignored)
        if best_index >= 0:
            is_taken[best_index] = True
    return outcomes


def compute_map(recordings: list[Recording], detections: list[np.ndarray]) -> float:
    """Return the pooled mAP50 of rows (frame index, x0, y0, x1, y1, score, class), as `compute_accuracy` does."""
    parts, label_classes = [], []
    for recording, rows in zip(recordings, detections, strict=True):
        scored = rows[np.isin(rows[:, 0].astype(int), recording.scored_indexes, kind="table")]
        scored, labels = scored[np.argsort(-scored[:, 5])], recording.labels
        parts.append(np.column_stack([scored[:, 5:], _match_boxes(scored, labels, float(recording.min_height))]))
        label_classes.append(labels[(labels[:, 6] == 0) & (labels[:, 5] - labels[:, 3] >= recording.min_height), 1])
    matches, precisions = np.concatenate(parts), []
    for class_index, count in zip(*np.unique(np.concatenate(label_classes), return_counts=True), strict=True):
        rows = matches[(matches[:, 1] == class_index) & (matches[:, 2] >= 0)]
        hits = rows[np.argsort(-rows[:, 0]), 2].cumsum()
        envelope = np.maximum.accumulate(np.append(hits / np.arange(1, len(hits) + 1), 0)[::-1])[::-1]
        precisions.append(envelope[hits.searchsorted(np.linspace(0, count, 101) - 1e-6)].mean())
    return float(np.mean(precisions)) if precisions else np.nan


def list_track_rows(tracked: TrackedFrames) -> np.ndarray:
    return np.column_stack([tracked.tracks[name] for name in ("frame_index", "box", "score", "class_index")]).astype(
        "f4"
    )


def count_tracks(recording: Recording, tracked: TrackedFrames) -> Crossings:
    counter = TrackCounter(1)
    counter.set_layout(0, recording.layout, recording.view.letterbox)
    rows = counter.count_frames(tracked).crossings
    return Crossings(rows[rows["frame_index"] >= recording.first_index][["line_index", "direction_index"]].tolist())
