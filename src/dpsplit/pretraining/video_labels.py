"""Turns unlabelled video files into a model-labelled data set."""

import itertools
import math
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from PIL import Image

from dpsplit.camera.video import VideoProperties, VideoSource, probe_source, read_frames
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.datasets.dataset import Dataset, ImageSequence
from dpsplit.datasets.labelled_images import LabelledImage, read_image
from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.pretraining import teacher
from dpsplit.scenes.sprites import CLASS_NAMES


class Sampling(NamedTuple):
    max_frame_count: int
    window_frame_count: int
    max_height: float


# The teacher labels about 5 frames a second on one core. The network needs 30 s for its background.
SAMPLING = Sampling(4500, 450, 480)


def probe_videos(paths: Sequence[Path]) -> dict[VideoSource, VideoProperties]:
    for path in paths:
        if not path.is_file():
            raise InvalidInputError(f"{path}: no such video file")
    return {source: probe_source(source) for source in (VideoSource("file", str(path)) for path in paths)}


def label_videos(
    videos: dict[VideoSource, VideoProperties],
    image_directory: Path,
    on_progress: ProgressCallback | None = None,
) -> Dataset:
    """Label up to 15 frames a second, stored in `image_directory`. Long footage gives evenly spaced windows."""
    teacher.load_teacher()
    rates_hz = {source: min(properties.fps, FRAME_RATE_HZ) for source, properties in videos.items()}
    frame_count = sum((properties.duration_s or 0) * rates_hz[source] for source, properties in videos.items())
    sampling = SAMPLING
    period = math.ceil(sampling.window_frame_count * max(1, frame_count / sampling.max_frame_count))
    jobs = [(source, sampling, period, image_directory / str(index)) for index, source in enumerate(videos)]
    video_windows = list(map_in_processes(lambda job: _extract_windows(*job), jobs))
    paths = [path for windows in video_windows for window in windows for path in window]
    images = dict(zip(paths, map_in_processes(_label_image, paths, on_progress), strict=True))
    first_path = Path(next(iter(videos)).address)
    if not any(len(image.labels) for image in images.values()):
        raise InvalidInputError(
            f"{first_path}: the teacher finds no pedestrian, cyclist or vehicle in {len(paths)} frames"
        )
    sequences = [
        ImageSequence([images[path] for path in window], frame_rate_hz=rates_hz[source])
        for source, windows in zip(videos, video_windows, strict=True)
        for window in windows
    ]
    return Dataset(first_path, None, CLASS_NAMES, sequences)


def _extract_windows(source: VideoSource, sampling: Sampling, period: int, directory: Path) -> list[list[Path]]:
    """Store the first frames of every `period`, and return each complete run of consecutive ones."""
    directory.mkdir()
    paths: list[tuple[int, Path]] = []
    for index, frame in enumerate(read_frames(source, FRAME_RATE_HZ, threading.Event())):
        if index % period < sampling.window_frame_count:
            height = int(min(len(frame.image), sampling.max_height))
            width = math.ceil(frame.image.shape[1] * frame.letterbox.pixel_aspect_ratio * height / len(frame.image))
            Image.fromarray(frame.image).resize((width, height)).save(path := directory / f"{index}.jpg", quality=95)
            paths.append((index - len(paths), path))
    runs = [[path for _, path in run] for _, run in itertools.groupby(paths, key=lambda entry: entry[0])]
    return [run for run in runs if len(run) == len(runs[0])]


def _label_image(path: Path) -> LabelledImage:
    return LabelledImage(path, *teacher.split_detections(teacher.detect_objects(read_image(path))))
