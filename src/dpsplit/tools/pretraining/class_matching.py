"""Finds the initial model's class that a data set labels under another name, such as `person` for `pedestrian`."""

import collections

from dpsplit.detector.datasets.dataset import Dataset
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import Network
from dpsplit.detector.overlap import compute_iou

_IMAGE_COUNT = 16  # per class
_MIN_IOU, _MIN_MATCHED_FRACTION = 0.5, 0.3


def match_class_names(dataset: Dataset, model: Model, graphs: Graphs) -> tuple[str, ...]:
    """Return the data set's class names. An unknown one is replaced by the class that detects its objects.

    A class that the data set has under its own name replaces none, since the model must learn to tell the two apart.
    """
    known_names, used_names = (set(map(str.casefold, names)) for names in (model.class_names, dataset.class_names))
    all_images = [image for sequence in dataset.sequences for image in sequence.images]

    def match_class(class_index: int, name: str) -> str:
        images = [image for image in all_images if class_index in image.labels[:, 0]]
        match_counts, label_count = collections.Counter[str](), 0
        for image in images[:: len(images) // _IMAGE_COUNT + 1]:
            frame = image.read_frame()
            candidates = Network(graphs, model).compute_candidates(frame.pixels, 0)
            for label in frame.labels[frame.labels[:, 0] == class_index]:
                label_count += 1
                matches = candidates[compute_iou(candidates, label[1:]) >= _MIN_IOU]
                match_counts.update(model.class_names[int(index)] for index in matches[:1, 5])
        for source_name, count in match_counts.most_common(1):
            if count >= _MIN_MATCHED_FRACTION * label_count and source_name.casefold() not in used_names:
                return source_name
        return name

    return tuple(
        name if name.casefold() in known_names else match_class(index, name)
        for index, name in enumerate(dataset.class_names)
    )
