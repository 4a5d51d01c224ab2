"""Accuracy of the edge's, the fused and the local results and of two baselines, on the same frames."""

import functools
from collections.abc import Iterator, Sequence
from dataclasses import asdict
from typing import Any, NamedTuple

from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.counts.tracking.head import compile_head
from dpsplit.detector.boxes import compute_local_boxes, fuse_reply
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import Boxes
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.metrics import Accuracy, compute_accuracy
from dpsplit.detector.model import Model
from dpsplit.detector.replies import decode_reply
from dpsplit.tools.evaluation.footage import TRAILING_FRAME_COUNT, Footage
from dpsplit.tools.evaluation.pipeline import encode_without_noise, release_observations, track_payloads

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


class _ScoredImage(NamedTuple):
    labels: Boxes
    ignore_regions: Boxes
    detections: dict[str, Boxes]


def _observe_sessions(
    camera: CameraDetector, footage: Footage
) -> Iterator[tuple[list[Observation], dict[int, tuple[Boxes, Boxes]]]]:
    """Yield each session's observations, and the labels and ignore regions of its scored frames by index.

    A still image is a session of its own, as if a camera showed it for 1 s.
    """
    observations, annotations = [], {}
    for index, (pixels, labels, ignore_regions) in enumerate(footage.generate_frames()):
        observations.append(camera.observe_frame(pixels, timestamp_s=footage.compute_timestamp_s(index)))
        if labels is not None:
            annotations[index] = labels, ignore_regions
    if footage.has_stills:
        for index, annotation in annotations.items():
            yield [observations[index]] * (2 * TRAILING_FRAME_COUNT + 1), {TRAILING_FRAME_COUNT: annotation}
    else:
        yield observations, annotations


def _detect_footage(graphs: Graphs, model: Model, cost: int, footage: Footage) -> list[_ScoredImage]:
    images, layout = [], model.spec.layout
    run_head = functools.partial(track_payloads, spec=model.spec, view=footage.view)
    for observations, annotations in _observe_sessions(CameraDetector(graphs, model, footage.view), footage):
        results = run_head(release_observations(observations, layout=layout, cost=cost))
        clean_results = run_head(encode_without_noise(observations, layout=layout))
        for index, annotation in annotations.items():
            reply, local_boxes = results.replies[index], compute_local_boxes(observations[index].candidates)
            boxes = decode_reply(reply).boxes
            detections = {
                "edge": boxes,
                "tracks": results.get_tracks(index),
                "edge_moving_camera" if footage.is_moving else "edge_fixed_camera": boxes,
                "fused": fuse_reply(local_boxes, reply),
                "local": local_boxes,
                "best_local_only": local_boxes,  # the device's network reads nothing from the edge
                "noise_free": decode_reply(clean_results.replies[index]).boxes,
            }
            images.append(_ScoredImage(*annotation, detections))
    return images


def evaluate_footage(
    graphs: Graphs,
    model: Model,
    footage: Sequence[Footage],
    on_progress: ProgressCallback | None = None,
    *,
    cost: int,
    min_height: float = 0,
) -> dict[str, Any]:
    """Release every frame at `cost`. Return `image_count`, `box_count`, and the accuracy of each of RESULT_NAMES."""
    compile_head(model.spec)  # once, before the workers fork
    camera_images = map_in_processes(functools.partial(_detect_footage, graphs, model, cost), footage, on_progress)
    images = [image for camera in camera_images for image in camera]

    def score_result(name: str) -> Accuracy:
        members = [image for image in images if name in image.detections]
        return compute_accuracy(
            [image.detections[name] for image in members],
            [image.labels for image in members],
            [image.ignore_regions for image in members],
            model.class_names,
            min_height=min_height,
        )

    accuracies = dict(zip(RESULT_NAMES, map(asdict, map_in_processes(score_result, RESULT_NAMES)), strict=True))
    box_count = sum(int((image.labels[:, 4] - image.labels[:, 2] >= min_height).sum()) for image in images)
    return {"image_count": len(images), "box_count": box_count} | accuracies
