"""Ten rounds in synthetic fog with each source of labels, under the same noise (journal/bugs/bug-518-*)."""

import types

import numpy as np

from dpsplit.common.parallel import map_in_processes
from dpsplit.configuration.rounds import RoundSettings
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.frames import FRAME_WIDTH
from dpsplit.detector.gradients import FrameLabels, FramePair, GradientFunction, build_examples, compute_inputs
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.teacher import label_frames
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS, UpdateMechanism
from dpsplit.rounds.coordinator.model_builder import ModelBuilder
from dpsplit.scenes.training_samples import render_training_sample

ROUND_COUNT, CLIPS_PER_ROUND, DEVICE_COUNT, SCORED_CLIP_COUNT = 10, 6, 600, 96
GRAPHS, MODEL = load_graphs(), load_packaged_model()
MECHANISM = UpdateMechanism(
    clip_norm=1, noise_multiplier=2, planned_count=DEVICE_COUNT, value_count=len(MODEL.get_trainable_vector())
)


def label_with_full_contrast(network, sample):
    low, high = np.percentile(sample.pairs[0][1], (0.5, 99.5))
    gain = min(2.5, 230 / (high - low))

    def stretch_contrast(pixels):
        return ((pixels - (low + high) / 2) * gain + 125).clip(0, 255).astype(np.uint8)

    return label_frames(network, [FramePair(*map(stretch_contrast, pair)) for pair in sample.pairs])


def label_with_mirror(network, sample):
    """A box that the mirrored frame confirms is the mean of both. Any other one is ignored."""
    mirrored_pairs = [FramePair(*(pixels[:, ::-1].copy() for pixels in pair)) for pair in sample.pairs]
    frames = []
    for first, second in zip(label_frames(network, sample.pairs), label_frames(network, mirrored_pairs), strict=True):
        others = second.boxes.copy()
        others[:, [1, 3]] = FRAME_WIDTH - others[:, [3, 1]]
        matches = (compute_iou(first.boxes[:, None, 1:], others[:, 1:]) > 0.5) & (first.boxes[:, :1] == others[:, 0])
        rows, columns = matches.nonzero()
        regions = np.concatenate([first.ignore_regions, first.boxes[~matches.any(1)], others[~matches.any(0)]])
        frames.append(FrameLabels((first.boxes[rows] + others[columns]) / 2, regions))
    return frames


TEACHERS = {
    "the product's": lambda network, sample: label_frames(network, sample.pairs),
    "full contrast": label_with_full_contrast,
    "mirror": label_with_mirror,
    "true labels": lambda network, sample: sample.labels,
    "no gradient": None,
}


def run_rounds(name):
    configuration = types.SimpleNamespace(
        rounds=RoundSettings(), model=types.SimpleNamespace(graph_directory=None), rounds_disabled_reason=""
    )
    builder, network, model, generator = (
        ModelBuilder(configuration),
        Network(GRAPHS, MODEL),
        MODEL,
        np.random.default_rng(0),
    )
    for round_index in range(ROUND_COUNT):
        function = GradientFunction(GRAPHS, model)
        steps = np.rint(generator.normal(0, 2**0.5 * FULL_SIGMA_STEPS, MECHANISM.value_count)).astype(np.int64)
        for sample in SAMPLES[CLIPS_PER_ROUND * round_index :][: CLIPS_PER_ROUND * bool(TEACHERS[name])]:
            examples = build_examples(network, sample._replace(labels=TEACHERS[name](network, sample)))
            _, gradient = function.compute_gradient(examples, protects_priority_class=name != "true labels")
            steps += DEVICE_COUNT // CLIPS_PER_ROUND * MECHANISM.clip_update(gradient)
        model = builder.apply_sum(
            steps, contributor_count=DEVICE_COUNT, mechanism=MECHANISM, parent=model, round_index=round_index
        ).model
    return measure_model(model)


def measure_model(model):
    """Return the mAP50 at an IoU of 0.5, and the mean IoU of a label's best box."""
    network, boxes, labels = Network(GRAPHS, model), [], []
    for sample in SAMPLES[-SCORED_CLIP_COUNT:]:
        boxes += [
            compute_local_boxes(network.detect_objects(inputs)) for inputs in compute_inputs(network, sample.pairs)
        ]
        labels += sample.labels
    overlaps = [
        compute_iou(frame.boxes[:, None, 1:], rows[rows[:, 4] > 0.45, :4]).max(1, initial=0)
        for frame, rows in zip(labels, boxes, strict=True)
    ]
    return compute_accuracy(boxes, *zip(*labels, strict=True), model.class_names).map50, np.concatenate(overlaps).mean()


SAMPLES = [
    render_training_sample(seed, is_moving=seed % 2 == 0, condition="fog")
    for seed in range(ROUND_COUNT * CLIPS_PER_ROUND + SCORED_CLIP_COUNT)
]
print("no round", np.round(measure_model(MODEL), 4), flush=True)
for name, figures in zip(TEACHERS, map_in_processes(run_rounds, list(TEACHERS)), strict=True):
    print(name, np.round(figures, 4), flush=True)
