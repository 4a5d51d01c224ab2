"""Accuracy of the edge's, the fused and the local results and of two baselines, on the same frames."""

import functools
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass
from typing import Any, NamedTuple

from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.boxes import compute_local_boxes, fuse_reply
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Boxes
from dpsplit.detector.metrics import Accuracy, compute_accuracy
from dpsplit.detector.replies import decode_reply
from dpsplit.evaluation.footage import TRAILING_FRAME_COUNT, Footage
from dpsplit.evaluation.pipeline import SplitDetector, encode_without_noise, release_observations, track_payloads
from dpsplit.privacy.emission import Observation
from dpsplit.tracking.head import compile_head

RESULT_NAMES = (
    "edge",
    "tracks",
    "edge_fixed_camera",
    "edge_moving_camera",
    "fused",
    "local",
    "best_local_only",
    "noise_free",
)


@dataclass(frozen=True)
class Detectors:
    """`split` releases every frame at `cost`. All models have the same classes.

    The device's network reads nothing from the edge, so `split` is also each baseline that is None.
    """

    split: SplitDetector
    cost: int
    noise_free: SplitDetector | None = None
    local_only: SplitDetector | None = None


class _ObservedFrame(NamedTuple):
    observations: dict[bytes, Observation]  # by the model's digest
    labels: Boxes | None
    ignore_regions: Boxes


class _ScoredImage(NamedTuple):
    labels: Boxes
    ignore_regions: Boxes
    detections: dict[str, Boxes]


def _observe_sessions(detectors: Sequence[SplitDetector], footage: Footage) -> Iterator[list[_ObservedFrame]]:
    """Yield the frames of each session. A still image is a session of its own, as if a camera showed it for 1 s."""
    distinct_detectors = {detector.model.digest: detector for detector in detectors}
    cameras = {digest: CameraDetector(*detector, footage.view) for digest, detector in distinct_detectors.items()}
    frames = []
    for index, (pixels, labels, ignore_regions) in enumerate(footage.generate_frames()):
        timestamp_s = (-index if footage.has_stills else index) / footage.view.fps  # a step back resets a detector
        observations = {
            digest: camera.observe_frame(pixels, timestamp_s=timestamp_s) for digest, camera in cameras.items()
        }
        frame = _ObservedFrame(observations, labels, ignore_regions)
        if footage.has_stills:
            padding = [frame._replace(labels=None)] * TRAILING_FRAME_COUNT
            yield [*padding, frame, *padding]
        else:
            frames.append(frame)
    if frames:
        yield frames


def _detect_footage(detectors: Detectors, footage: Footage) -> list[_ScoredImage]:
    split, images = detectors.split, []
    noise_free, local_only = detectors.noise_free or split, detectors.local_only or split
    for frames in _observe_sessions((split, noise_free, local_only), footage):
        observations, clean_observations = (
            [frame.observations[detector.model.digest] for frame in frames] for detector in (split, noise_free)
        )
        payloads = release_observations(observations, layout=split.model.spec.layout, cost=detectors.cost)
        results = track_payloads(payloads, spec=split.model.spec, view=footage.view)
        payloads = encode_without_noise(clean_observations, layout=noise_free.model.spec.layout)
        clean_replies = track_payloads(payloads, spec=noise_free.model.spec, view=footage.view).replies
        for index, (frame, reply) in enumerate(zip(frames, results.replies, strict=True)):
            if frame.labels is not None:
                boxes, local_boxes = decode_reply(reply).boxes, compute_local_boxes(observations[index].candidates)
                detections = {
                    "edge": boxes,
                    "tracks": results.get_tracks(index),
                    "edge_moving_camera" if footage.is_moving else "edge_fixed_camera": boxes,
                    "fused": fuse_reply(local_boxes, reply),
                    "local": local_boxes,
                    "best_local_only": compute_local_boxes(frame.observations[local_only.model.digest].candidates),
                    "noise_free": decode_reply(clean_replies[index]).boxes,
                }
                images.append(_ScoredImage(frame.labels, frame.ignore_regions, detections))
    return images


def evaluate_footage(
    detectors: Detectors,
    footage: Sequence[Footage],
    on_progress: ProgressCallback | None = None,
    *,
    min_height: float = 0,
) -> dict[str, Any]:
    """Return `image_count`, `box_count`, and `map50` and `cyclist_recall` under each of RESULT_NAMES."""
    compile_head(detectors.split.model.spec)  # once, before the workers fork
    camera_images = map_in_processes(functools.partial(_detect_footage, detectors), footage, on_progress)
    images = [image for camera in camera_images for image in camera]

    def score_result(name: str) -> Accuracy:
        members = [image for image in images if name in image.detections]
        return compute_accuracy(
            [image.detections[name] for image in members],
            [image.labels for image in members],
            [image.ignore_regions for image in members],
            detectors.split.model.class_names,
            min_height=min_height,
        )

    accuracies = dict(zip(RESULT_NAMES, map(asdict, map_in_processes(score_result, RESULT_NAMES)), strict=True))
    box_count = sum(int((image.labels[:, 4] - image.labels[:, 2] >= min_height).sum()) for image in images)
    return {"image_count": len(images), "box_count": box_count} | accuracies
