"""Footage of people who face the camera from about a metre, as at a door. A face detector places their heads."""

import itertools
import threading
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from skimage.data import lbp_frontal_face_cascade_filename
from skimage.feature import Cascade

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.parallel import map_in_batches
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH, INPUT_SCALE, Pixels
from dpsplit.device.source.video import parse_source, probe_source, read_frames
from dpsplit.scenes import sprites
from dpsplit.scenes.clips import render_frames
from dpsplit.scenes.tracks import Track
from dpsplit.tools.audit import appearances
from dpsplit.tools.audit.appearances import HISTORY_TIMES_S, Appearance

_MAX_DURATION_S = 120  # of a video, from its start
_MAX_CLIP_DURATION_S = 4.0
_MIN_CLIP_DURATION_S = 1.0
_MAX_GAP_S = 0.5  # between two detections of one face
_MIN_FACE_SIZE = 36  # in input pixels
_MAX_FACE_SIZE = 200
_HEAD_REGION = np.array([-0.2, -0.32, 1.2, 1.08])  # from a face's top left corner, in its widths
_SMOOTHING_FRAME_COUNT = 5  # of the running median that removes the face detector's noise
_FRAMES_PER_JOB = 100
_SYNTHETIC_DOOR_COUNT = 2
_SYNTHETIC_HEIGHTS = (220, 300)  # of a whole person, whose legs are below the picture


class Door(NamedTuple):
    """One video. The scenario of its clips is its name, so they share a camera's secret."""

    name: str
    clips: list[Appearance]


def collect_doors(video_paths: Sequence[Path], *, seed: int, clip_count: int, duration_s: float | None) -> list[Door]:
    """Return up to `clip_count` clips of each video, or of two synthetic doors if there is none."""
    duration_s = min(duration_s or _MAX_CLIP_DURATION_S, _MAX_CLIP_DURATION_S)
    if not video_paths:
        frame_count = round(duration_s * FRAME_RATE_HZ)
        return [_render_door(seed, index, clip_count, frame_count) for index in range(_SYNTHETIC_DOOR_COUNT)]
    if len({path.resolve() for path in video_paths}) < max(len(video_paths), 2):
        raise InvalidInputError(
            "--door-video: expected two or more different videos, since the others train each attack"
        )
    return [_extract_door(path, clip_count, duration_s) for path in video_paths]


def _render_door(seed: int, index: int, clip_count: int, frame_count: int) -> Door:
    generator = appearances.create_generator(seed, "door", index)
    scene = appearances.sample_empty_scene(generator, "near")
    history = appearances.render_history(scene)
    name = f"synthetic door {index}"
    clips = []
    for _ in range(clip_count):
        person = sprites.sample_appearance(generator, sprites.PEDESTRIAN, generator.randint(*_SYNTHETIC_HEIGHTS))
        track = Track(
            appearance=replace(person, face_identity=None),
            top=generator.randint(FRAME_HEIGHT // 10, FRAME_HEIGHT // 3),
            center_x=generator.uniform(0.35, 0.65) * FRAME_WIDTH,
            speed=generator.uniform(-0.4, 0.4),
            first_phase=0,
            is_animated=False,
        )
        regions = appearances.compute_regions(track, np.arange(frame_count))
        clip = Appearance(
            scenario=name,
            subject="face",
            frames=[*history, *render_frames(replace(scene, tracks=[track]))[:frame_count]],
            timestamps_s=[*HISTORY_TIMES_S, *(np.arange(frame_count) / FRAME_RATE_HZ).tolist()],
            regions=np.pad(regions, ((len(history), 0), (0, 0))),
        )
        clips.append(clip)
    return Door(name, clips)


def _extract_door(path: Path, clip_count: int, duration_s: float) -> Door:
    source = parse_source(str(path))
    properties = probe_source(source)
    fps = min(properties.fps, FRAME_RATE_HZ)
    source_frames = itertools.islice(read_frames(source, fps, threading.Event()), round(_MAX_DURATION_S * fps))
    frames = [properties.letterbox.resize_image(frame.image, INPUT_SCALE) for frame in source_frames]
    cascade = Cascade(lbp_frontal_face_cascade_filename())
    faces = map_in_batches(lambda frame: _detect_heads(cascade, frame), frames, _FRAMES_PER_JOB)
    # Frames from the whole video give a background without the people who pass.
    history_indexes = np.linspace(0, len(frames) - 1, len(HISTORY_TIMES_S), dtype=int)
    history = [frames[index] for index in history_indexes]
    max_frame_count = max(1, round(duration_s * fps))
    rounds: list[list[Appearance]] = []  # each person's first clip, then each one's second
    for start, regions in _follow_heads(faces, round(_MAX_GAP_S * fps)):
        history_regions = [_find_earlier_region(faces, index, regions[0], round(fps)) for index in history_indexes]
        for round_index, offset in enumerate(range(0, len(regions), max_frame_count)):
            clip_regions = regions[offset : offset + max_frame_count]
            if len(clip_regions) < min(_MIN_CLIP_DURATION_S * fps, max_frame_count):
                continue
            clip = Appearance(
                scenario=str(path),
                subject="face",
                frames=history + frames[start + offset :][: len(clip_regions)],
                timestamps_s=[*HISTORY_TIMES_S, *(np.arange(len(clip_regions)) / fps).tolist()],
                regions=np.concatenate([history_regions, clip_regions]),
                fps=fps,
                letterbox=properties.letterbox,
            )
            if round_index == len(rounds):
                rounds.append([])
            rounds[round_index].append(clip)
    if not rounds:
        raise InvalidInputError(
            f"{path}: no frontal face of at least {_MIN_FACE_SIZE / (FRAME_WIDTH * INPUT_SCALE):.0%} of the picture's "
            f"width stays in view for {_MIN_CLIP_DURATION_S:g} s in its first {_MAX_DURATION_S} s"
        )
    return Door(str(path), list(itertools.chain.from_iterable(rounds))[:clip_count])


def _detect_heads(cascade: Cascade, frame: Pixels) -> NDArray[np.float64]:
    """Return rows of (x0, y0, x1, y1) in input pixels."""
    faces = cascade.detect_multi_scale(
        frame, scale_factor=1.15, step_ratio=1.2, min_size=(_MIN_FACE_SIZE,) * 2, max_size=(_MAX_FACE_SIZE,) * 2
    )
    return np.array([np.tile((face["c"], face["r"]), 2) + face["width"] * _HEAD_REGION for face in faces]).reshape(
        -1, 4
    )


def _find_earlier_region(
    heads: list[NDArray[np.float64]], index: int, region: NDArray[np.int64], max_gap: int
) -> NDArray[np.int64]:
    """Return the head near `region` around the frame `index`, or an empty region.

    The background holds a person who stays. It must hold the pasted head too, which would otherwise be all that moves.
    """
    for other_index in sorted(range(len(heads)), key=lambda other: abs(other - index))[: 2 * max_gap + 1]:
        for head in heads[other_index]:
            if abs(head - region).max() < np.ptp(region[::2]):
                return np.rint(head).astype(np.int64)
    return np.zeros(4, np.int64)


def _follow_heads(heads: list[NDArray[np.float64]], max_gap: int) -> Iterator[tuple[int, NDArray[np.int64]]]:
    """Yield each person's first frame index, and the head's region in every frame from there on."""
    paths: list[dict[int, NDArray[np.float64]]] = []
    for index, regions in enumerate(heads):
        for region in regions:
            for path in paths:
                last_index = next(reversed(path))
                if index - last_index <= max_gap + 1 and abs(path[last_index] - region).max() < np.ptp(region[::2]) / 2:
                    path[index] = region
                    break
            else:
                paths.append({index: region})
    for path in paths:
        indexes = np.arange(min(path), max(path) + 1)
        if len(path) > len(indexes) / 2:
            sides = [np.interp(indexes, list(path), side) for side in np.array(list(path.values())).T]
            padded = np.pad(sides, ((0, 0), (_SMOOTHING_FRAME_COUNT // 2,) * 2), "edge")
            windows = np.lib.stride_tricks.sliding_window_view(padded, _SMOOTHING_FRAME_COUNT, 1)
            yield min(path), np.rint(np.median(windows, 2).T).astype(np.int64)
