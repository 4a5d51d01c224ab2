"""Detection accuracy at IoU 0.5, by the COCO protocol."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from faster_coco_eval import COCO, COCOeval_faster

from dpsplit.detector.frames import Boxes
from dpsplit.detector.spec import find_default_priority_class

MIN_PRECISION = 0.9
_RECALL_THRESHOLD_COUNT = 10_001
_COCO_RECALL_STEP = 100  # COCO averages precision over 101 recall thresholds


@dataclass(frozen=True)
class Accuracy:
    """`map50` averages over the classes that have labels. `cyclist_recall` is at 90% precision.

    A value is None if no label defines it.
    """

    map50: float | None
    cyclist_recall: float | None


def _build_annotations(
    image_boxes: Sequence[Boxes], *, class_column: int, first_box_column: int, is_crowd: bool = False
) -> list[dict[str, Any]]:
    annotations = []
    for image_index, boxes in enumerate(image_boxes):
        for row in boxes.tolist():
            x0, y0, x1, y1 = row[first_box_column : first_box_column + 4]
            annotations.append(
                {
                    "image_id": image_index,
                    "category_id": int(row[class_column]),
                    "bbox": [x0, y0, x1 - x0, y1 - y0],
                    "area": max(y1 - y0, 0),  # the protocol's size range then selects by height
                    "iscrowd": int(is_crowd),
                    "score": row[4] if class_column else 1.0,
                }
            )
    return annotations


def _build_coco(annotations: list[dict[str, Any]], image_count: int, class_count: int) -> COCO:
    coco = COCO()
    coco.dataset = {
        "images": [{"id": index} for index in range(image_count)],
        "categories": [{"id": index} for index in range(class_count)],
        "annotations": [annotation | {"id": number} for number, annotation in enumerate(annotations, start=1)],
    }
    coco.createIndex()
    return coco


def compute_accuracy(
    detections: Sequence[Boxes],
    labels: Sequence[Boxes],
    ignore_regions: Sequence[Boxes],
    class_names: Sequence[str],
    *,
    min_height: float = 0,
) -> Accuracy:
    """Score one array per image: `detections` rows are (x0, y0, x1, y1, score, class), the others as in `Clip`.

    Labels below `min_height`, and unmatched detections below it, count as neither true nor false.
    """
    if not len(detections) == len(labels) == len(ignore_regions):
        raise ValueError(
            f"detections, labels and ignore_regions must have one length, "
            f"got {len(detections)}, {len(labels)} and {len(ignore_regions)}"
        )
    ground_truth = _build_annotations(labels, class_column=0, first_box_column=1)
    labelled_classes = sorted(
        {annotation["category_id"] for annotation in ground_truth if annotation["area"] >= min_height}
    )
    if not labelled_classes:
        return Accuracy(None, None)
    ground_truth += _build_annotations(ignore_regions, class_column=0, first_box_column=1, is_crowd=True)
    predictions = _build_annotations(detections, class_column=5, first_box_column=0)
    evaluator = COCOeval_faster(
        _build_coco(ground_truth, len(labels), len(class_names)),
        _build_coco(predictions, len(labels), len(class_names)),
        "bbox",
        print_function=lambda *_: None,
    )
    parameters = evaluator.params
    parameters.iouThrs = np.array([0.5])
    parameters.recThrs = np.arange(_RECALL_THRESHOLD_COUNT) / (_RECALL_THRESHOLD_COUNT - 1)
    parameters.areaRng, parameters.areaRngLbl, parameters.maxDets = [[min_height, 1e10]], ["all"], [100]
    evaluator.evaluate()
    evaluator.accumulate()
    precisions = evaluator.eval["precision"][0, :, :, 0, 0]  # by recall threshold and class

    cyclist_recall = None
    for class_index in labelled_classes:
        if class_names[class_index] == find_default_priority_class(tuple(class_names)):
            is_precise = precisions[:, class_index] >= MIN_PRECISION - 1e-12
            cyclist_recall = float(parameters.recThrs[is_precise].max(initial=0))
    return Accuracy(float(precisions[::_COCO_RECALL_STEP, labelled_classes].mean()), cyclist_recall)


def compute_class_ap50(
    detections: Sequence[Boxes], labels: Sequence[Boxes], ignore_regions: Sequence[Boxes], class_index: int
) -> float | None:
    """Return the average precision of one class, or None if it has no label."""
    class_labels = [boxes[boxes[:, 0] == class_index] for boxes in labels]
    return compute_accuracy(detections, class_labels, ignore_regions, [""] * (class_index + 1)).map50
