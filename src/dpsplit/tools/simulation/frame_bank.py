"""Pre-rendered clips in anonymous shared memory, whose pages all forked devices share."""

import mmap
import random
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes, Clip, Pixels
from dpsplit.scenes.clips import Condition, SceneSettings, derive_unseen_seed, render_clip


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


@declare_fields
class BankCamera(FlatObject):
    """An endless sequence of frames: one clip played forwards and backwards in turn, so that no object jumps."""

    _period: int
    _start_index: int

    def __init__(self, clip: Clip, clip_index: int, camera_index: int) -> None:
        """`camera_index` fixes the starting frame, so that the cameras of one clip are out of phase."""
        self.clip, self.clip_index, self.frame_count = clip, clip_index, len(clip.frames)
        self._period = max(1, 2 * self.frame_count - 2)
        self._start_index = random.Random(camera_index).randrange(self._period)

    def get_frame(self, frame_index: int) -> Pixels:
        return self.clip.frames[self.locate_frame(frame_index)]

    def locate_frame(self, frame_index: int) -> int:
        """Return the frame's index in the clip."""
        position = (self._start_index + frame_index) % self._period
        return min(position, self._period - position)


def build_frame_bank(
    cameras: Sequence[CameraKind],
    *,
    seed: int,
    clip_count: int = 1,
    frame_count: int = 150,
    object_count: int | None = None,
) -> list[BankCamera]:
    """Render about `clip_count` read-only clips with canary pixels. A frame takes 144 KiB and 1 ms of one core."""
    assignments = _assign_clips(cameras, clip_count)
    shape = (len(assignments), frame_count, FRAME_HEIGHT, FRAME_WIDTH, 3)
    frames = np.ndarray(shape, np.uint8, mmap.mmap(-1, int(np.prod(shape))))

    def render_into_bank(clip_index: int) -> tuple[list[Boxes], list[Boxes]]:
        members = [cameras[index] for index in assignments[clip_index]]
        settings = SceneSettings(
            seed=derive_unseen_seed("frame bank", seed, clip_index),
            frame_count=frame_count,
            condition=members[0].condition,
            is_moving=members[0].is_moving,
            activity=sum(member.activity for member in members) / len(members),
            has_canary=True,
            object_count=object_count,
        )
        clip = render_clip(settings)
        frames[clip_index] = clip.frames
        return clip.labels, clip.ignore_regions

    clip_boxes = list(map_in_processes(render_into_bank, range(len(assignments))))
    frames.flags.writeable = False
    scenes: dict[int, BankCamera] = {}
    for clip_index, camera_indexes in enumerate(assignments):
        clip = Clip(frames[clip_index], *clip_boxes[clip_index])
        scenes |= {index: BankCamera(clip, clip_index, index) for index in camera_indexes.tolist()}
    return [scenes[index] for index in range(len(cameras))]
