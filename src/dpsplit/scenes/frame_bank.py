"""Pre-rendered clips in one memory-mapped file, whose pages all simulated devices share."""

import os
import random
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.parallel import count_cores, map_in_processes
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes, Pixels
from dpsplit.scenes.clips import Condition, SceneSettings, derive_unseen_seed, render_clip

DEFAULT_FRAME_COUNT = 150
_CLIPS_PER_CORE, _MAX_DEFAULT_CLIP_COUNT = 8, 64
_MAX_BOX_COUNT = 32


@dataclass(frozen=True)
class CameraKind:
    """`activity` is the expected fraction of frames with an object in view."""

    condition: Condition = "day"
    is_moving: bool = False
    activity: float = 1.0


def _assign_clips(cameras: Sequence[CameraKind], clip_count: int) -> list[NDArray[np.int64]]:
    """Return the camera indexes of each clip. They share a condition and a mount, and have similar activity."""
    groups = defaultdict(list)
    for index in sorted(range(len(cameras)), key=lambda index: cameras[index].activity):
        groups[cameras[index].condition, cameras[index].is_moving].append(index)
    assignments = []
    for indexes in groups.values():
        share = round(clip_count * len(indexes) / len(cameras))
        assignments += np.array_split(np.array(indexes), min(max(share, 1), len(indexes)))
    return assignments


def build_frame_bank(
    path: Path,
    cameras: Sequence[CameraKind],
    *,
    seed: int,
    clip_count: int | None = None,
    frame_count: int = DEFAULT_FRAME_COUNT,
) -> list[int]:
    """Render about `clip_count` clips with canary pixels into `path`, and return each camera's clip index.

    A frame takes 144 KiB and about 1 ms of one core. The default `clip_count` follows the number of cores.
    """
    assignments = _assign_clips(cameras, clip_count or min(_CLIPS_PER_CORE * count_cores(), _MAX_DEFAULT_CLIP_COUNT))
    frame_shape, boxes_shape = (FRAME_HEIGHT, FRAME_WIDTH, 3), (frame_count, _MAX_BOX_COUNT, 5)
    record_type = np.dtype(
        [
            ("frames", np.uint8, (frame_count, *frame_shape)),
            ("labels", np.float32, boxes_shape),
            ("ignore_regions", np.float32, boxes_shape),
            ("label_counts", np.int64, (frame_count,)),
            ("ignore_region_counts", np.int64, (frame_count,)),
        ]
    )
    records = np.lib.format.open_memmap(path, "w+", record_type, (len(assignments),))
    with path.open("r+b") as file:  # A full disk fails here with OSError, and not later with SIGBUS.
        os.posix_fallocate(file.fileno(), 0, path.stat().st_size)

    def render_record(clip_index: int) -> None:
        members = [cameras[index] for index in assignments[clip_index]]
        settings = SceneSettings(
            seed=derive_unseen_seed("frame bank", seed, clip_index),
            frame_count=frame_count,
            condition=members[0].condition,
            is_moving=members[0].is_moving,
            activity=sum(member.activity for member in members) / len(members),
            has_canary=True,
        )
        clip, record = render_clip(settings), records[clip_index]
        record["frames"] = clip.frames
        record["label_counts"] = list(map(len, clip.labels))
        record["ignore_region_counts"] = list(map(len, clip.ignore_regions))
        for field, frame_boxes in (("labels", clip.labels), ("ignore_regions", clip.ignore_regions)):
            for slots, boxes in zip(record[field], frame_boxes, strict=True):
                slots[: len(boxes)] = boxes

    list(map_in_processes(render_record, range(len(assignments))))
    clip_indexes = np.empty(len(cameras), np.int64)
    for clip_index, camera_indexes in enumerate(assignments):
        clip_indexes[camera_indexes] = clip_index
    return clip_indexes.tolist()


class BankCamera:
    """An endless sequence of frames: one clip played forwards and backwards in turn, so that no object jumps."""

    def __init__(self, record: Any, camera_index: int) -> None:
        self._frames, self._labels, self._ignore_regions = record["frames"], record["labels"], record["ignore_regions"]
        self._label_counts = record["label_counts"].tolist()
        self._ignore_region_counts = record["ignore_region_counts"].tolist()
        self.frame_count = len(self._frames)
        self._period = max(1, 2 * len(self._frames) - 2)
        self._start_index = random.Random(camera_index).randrange(self._period)

    def get_frame(self, frame_index: int) -> Pixels:
        """Return a read-only view of the shared file."""
        return self._frames[self.locate_frame(frame_index)]

    def get_labels(self, frame_index: int) -> Boxes:
        position = self.locate_frame(frame_index)
        return self._labels[position, : self._label_counts[position]]

    def get_ignore_regions(self, frame_index: int) -> Boxes:
        position = self.locate_frame(frame_index)
        return self._ignore_regions[position, : self._ignore_region_counts[position]]

    def locate_frame(self, frame_index: int) -> int:
        """Return the frame's index in the clip."""
        position = (self._start_index + frame_index) % self._period
        return min(position, self._period - position)


class FrameBank:
    """A file that `build_frame_bank` wrote. Open it before forking devices, or in each of them."""

    def __init__(self, path: Path) -> None:
        self._records = np.asarray(np.load(path, mmap_mode="r"))

    def open_camera(self, clip_index: int, camera_index: int) -> BankCamera:
        """`camera_index` fixes the starting frame, so that the cameras of one clip are out of phase."""
        return BankCamera(self._records[clip_index], camera_index)
