"""Turns unlabelled video files into a model-labelled data set."""

import itertools
import math
import threading
from collections.abc import Sequence
from pathlib import Path

from PIL import Image

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.datasets.dataset import Dataset, ImageSequence
from dpsplit.detector.datasets.labelled_images import LabelledImage, read_image
from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.device.source.video import VideoSource, probe_source, read_frames
from dpsplit.device.source.video_schedule import plan_frames
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.pretraining import teacher

# The teacher labels about 5 frames a second on one core. The network needs 30 s for its background.
MAX_FRAME_COUNT, WINDOW_FRAME_COUNT = 4500, 450
_MAX_HEIGHT_PIXELS = 480


def label_videos(paths: Sequence[Path], image_directory: Path, on_progress: ProgressCallback | None = None) -> Dataset:
    """Label up to 15 frames a second, stored in `image_directory`. Long footage gives evenly spaced windows."""
    for path in paths:
        if not path.is_file():
            raise InvalidInputError(f"{path}: no such video file")
    videos = {source: probe_source(source) for source in (VideoSource("file", str(path)) for path in paths)}
    teacher.load_teacher()
    rates_hz = {source: min(properties.fps, FRAME_RATE_HZ) for source, properties in videos.items()}
    frame_counts = [
        len(plan_frames(video.frame_times_s, nominal_fps=video.nominal_fps, max_fps=FRAME_RATE_HZ).frame_indexes)
        for video in videos.values()
    ]
    jobs = [
        (source, windows, image_directory / str(index))
        for index, (source, windows) in enumerate(zip(videos, _select_windows(frame_counts), strict=True))
    ]
    video_windows = list(map_in_processes(lambda job: _extract_windows(*job), jobs))
    image_paths = [path for windows in video_windows for window in windows for path in window]
    images = dict(zip(image_paths, map_in_processes(_label_image, image_paths, on_progress), strict=True))
    if not any(len(image.labels) for image in images.values()):
        raise InvalidInputError(
            f"{paths[0]}: the teacher finds no pedestrian, cyclist or vehicle in {len(images)} frames"
        )
    sequences = [
        ImageSequence([images[path] for path in window], frame_rate_hz=rates_hz[source])
        for source, windows in zip(videos, video_windows, strict=True)
        for window in windows
    ]
    return Dataset(paths[0], None, CLASS_NAMES, sequences)


def _select_windows(frame_counts: Sequence[int]) -> list[list[range]]:
    """Return each file's windows of frame indexes, with at most `MAX_FRAME_COUNT` frames in all files together.

    A file's quota is proportional to its length. The part that fills no window passes to the next file.
    """
    if (total_count := sum(frame_counts)) <= MAX_FRAME_COUNT:
        return [[range(count)] for count in frame_counts]
    windows, selected_count = [], 0
    for count, cumulative_count in zip(frame_counts, itertools.accumulate(frame_counts), strict=True):
        length = max(1, min(count, WINDOW_FRAME_COUNT))
        window_count = min(count, cumulative_count * MAX_FRAME_COUNT // total_count - selected_count) // length
        starts = (index * count // window_count for index in range(window_count))
        windows.append([range(start, start + length) for start in starts])
        selected_count += window_count * length
    return windows


def _extract_windows(source: VideoSource, windows: Sequence[range], directory: Path) -> list[list[Path]]:
    """Store the frames of `windows` in `directory`, and return their paths by window."""
    if not windows:
        return []
    directory.mkdir()
    window_starts = {index: window.start for window in windows for index in window}
    paths: dict[int, list[Path]] = {}
    for index, frame in enumerate(read_frames(source, FRAME_RATE_HZ, threading.Event())):
        if index in window_starts:
            height = min(len(frame.image), _MAX_HEIGHT_PIXELS)
            width = math.ceil(frame.image.shape[1] * frame.letterbox.pixel_aspect_ratio * height / len(frame.image))
            Image.fromarray(frame.image).resize((width, height)).save(path := directory / f"{index}.jpg", quality=95)
            paths.setdefault(window_starts[index], []).append(path)
    return list(paths.values())


def _label_image(path: Path) -> LabelledImage:
    return LabelledImage(path, *teacher.split_detections(teacher.detect_objects(read_image(path))))
