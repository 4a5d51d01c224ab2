"""The footage of an audit. In real video, the packaged detector finds the subjects that get a face or a plate."""

import dataclasses
import itertools
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import FRAME_RATE_HZ, INPUT_SCALE, Boxes, Pixels
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.view import CameraView
from dpsplit.device.source.video import parse_source, probe_source, read_frames
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S
from dpsplit.scenes.sprites import VEHICLE
from dpsplit.tools.audit.appearances import HISTORY_TIMES_S, SCENARIOS, Appearance, render_appearance
from dpsplit.tools.audit.galleries import Subject

_MAX_DURATION_S = 120
_MIN_SCORE = 0.4
_MIN_VISIBLE_FRACTION = 0.6
_MIN_PARKED_IOU = 0.8
_HEAD_FRACTION = 1 / 6  # of a person's height
_BACKGROUND_FRAME_COUNT = 30  # their median is the background
_MIN_FOREGROUND_CONTRAST = 25  # in levels of a colour channel
_MIN_HEAD_WIDTH = 0.3  # of a silhouette's first row, relative to the head's size
_PLATE_REGION = np.array([0.35, 0.62, 0.65, 0.74])  # in fractions of a vehicle's box


def collect_appearances(
    video_paths: Sequence[Path], *, seed: int, appearance_count: int, duration_s: float | None = None
) -> list[Appearance]:
    """Return appearances from each video, or from each synthetic scenario if there is none. None lasts over 10 s."""
    duration_s = min(duration_s or APPEARANCE_DURATION_S, APPEARANCE_DURATION_S)
    if not video_paths:
        cases = itertools.product(SCENARIOS, range(appearance_count))
        return [render_appearance(seed, *case, round(duration_s * FRAME_RATE_HZ)) for case in cases]
    # The appearances of one scenario share a camera's secret and a row of the report.
    has_unique_stems = len({path.stem for path in video_paths}) == len(video_paths)
    return [
        appearance if has_unique_stems else dataclasses.replace(appearance, scenario=f"{path} {appearance.subject}")
        for path in video_paths
        for appearance in extract_appearances(path, appearance_count=appearance_count, duration_s=duration_s)
    ]


def extract_appearances(path: Path, *, appearance_count: int, duration_s: float) -> list[Appearance]:
    """Return the clips of the first two minutes in which a person is tallest, and one with a parked vehicle if any."""
    source = parse_source(str(path))
    properties = probe_source(source)
    fps = min(properties.fps, FRAME_RATE_HZ)
    view = CameraView(fps=fps, warp_secret=None, letterbox=properties.letterbox)
    detector, frames, detections = CameraDetector(load_graphs(None), load_packaged_model(), view), [], []
    for frame in itertools.islice(read_frames(source, fps, threading.Event()), round(_MAX_DURATION_S * fps)):
        frames.append(properties.letterbox.resize_image(frame.image, INPUT_SCALE))
        boxes = detector.decode_result(detector.observe_frame(frames[-1], timestamp_s=len(frames) / fps), None)
        detections.append(boxes[boxes[:, 4] > _MIN_SCORE])
    frame_count = min(round(duration_s * fps), len(frames))

    def build_appearance(subject: Subject, start: int, regions: Boxes, earlier_region: Boxes) -> Appearance:
        indexes = [max(0, start + round(time_s * fps)) for time_s in HISTORY_TIMES_S]
        clip: list[Pixels] = [frames[index] for index in (*indexes, *range(start, start + frame_count))]
        return Appearance(
            scenario=f"{path.stem} {subject}",
            subject=subject,
            frames=clip,
            timestamps_s=[*HISTORY_TIMES_S, *(np.arange(frame_count) / fps).tolist()],
            regions=np.rint(np.concatenate([[earlier_region] * len(indexes), regions]) * INPUT_SCALE).astype(np.int64),
            fps=fps,
            letterbox=properties.letterbox,
        )

    starts = range(len(frames) % max(frame_count, 1), len(frames), max(frame_count, 1))
    background = np.median(frames[:: len(frames) // _BACKGROUND_FRAME_COUNT + 1], 0) if frames else np.zeros(0)
    heads = {
        start: np.array([*_follow_heads(detections[start : start + frame_count], frames[start:], background)])
        for start in starts
    }
    visible_starts = [start for start in starts if heads[start].any(1).mean() >= _MIN_VISIBLE_FRACTION]
    visible_starts.sort(key=lambda start: (heads[start][:, 1] - heads[start][:, 3]).mean())
    appearances = [
        build_appearance("face", start, heads[start], np.zeros(4, np.float32))
        for start in visible_starts[:appearance_count]
    ]
    if starts and (plate := _find_parked_plate(detections[starts[-1] :])) is not None:
        appearances.append(build_appearance("plate", starts[-1], np.tile(plate, (frame_count, 1)), plate))
    if not appearances:
        raise InvalidInputError(f"{path}: no person or parked vehicle stays in view in its first {_MAX_DURATION_S} s")
    return appearances


def _follow_heads(detections: list[Boxes], frames: list[Pixels], background: NDArray[np.floating]) -> Iterator[Boxes]:
    """Follow one person, and continue with the tallest when that one is lost. A frame without any has zeros."""
    box = np.zeros(4, np.float32)
    for boxes, frame in zip(detections, frames, strict=False):
        if not len(people := boxes[boxes[:, 5] != VEHICLE, :4]):
            yield np.zeros(4, np.float32)
            continue
        ious = compute_iou(box, people)
        box = people[ious.argmax() if ious.max() > 0.3 else (people[:, 3] - people[:, 1]).argmax()]
        yield _locate_head(box, frame, background)


def _locate_head(box: Boxes, frame: Pixels, background: NDArray[np.floating]) -> Boxes:
    """Return the top of a person's silhouette, or the top centre of `box` if the background is not visible around it.

    A cyclist's head is off the centre, and the detector's box can start at the shoulders.
    """
    size, x, y = max(2, _HEAD_FRACTION * (box[3] - box[1])), (box[0] + box[2]) / 2, box[1]
    corners = np.rint(np.array([box[0], y - size, box[2], y + 2 * size]).clip(0) * INPUT_SCALE).astype(int)
    area, pixel_count = np.s_[corners[1] : corners[3], corners[0] : corners[2]], round(size * INPUT_SCALE)
    is_foreground = np.abs(frame[area] - background[area]).max(2) > _MIN_FOREGROUND_CONTRAST
    rows = np.flatnonzero(is_foreground.sum(1) > _MIN_HEAD_WIDTH * pixel_count)
    if len(rows) and 0 < rows[0] < 1.5 * pixel_count:
        columns = is_foreground[rows[0] : rows[0] + pixel_count * 2 // 3].nonzero()[1]
        x, y = (np.add(corners[:2], (np.median(columns) + 0.5, rows[0]))) / INPUT_SCALE
    return np.array([x - size / 2, y, x + size / 2, y + size], np.float32)


def _find_parked_plate(detections: list[Boxes]) -> Boxes | None:
    """Return the plate's region on the largest vehicle that keeps its box in most frames."""
    vehicles = np.concatenate([boxes[boxes[:, 5] == VEHICLE, :4] for boxes in detections])
    match_counts = (compute_iou(vehicles[:, None], vehicles) > _MIN_PARKED_IOU).sum(1)
    if not len(parked := vehicles[match_counts >= _MIN_VISIBLE_FRACTION * len(detections)]):
        return None
    box = parked[(parked[:, 2] - parked[:, 0]).argmax()]
    return (np.tile(box[:2], 2) + _PLATE_REGION * np.tile(box[2:] - box[:2], 2)).astype(np.float32)
