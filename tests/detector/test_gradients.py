"""The packaged gradient graph, the basis and the teacher."""

import numpy as np
import pytest

from dpsplit.detector.basis import attach_basis
from dpsplit.detector.gradients import GradientFunction, build_examples
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.detector.teacher import label_frames
from dpsplit.scenes.training_samples import render_training_sample

GRAPHS, MODEL = load_graphs(), load_packaged_model()
SAMPLES = [render_training_sample(seed, is_moving=False) for seed in range(8)]
EXAMPLES = [example for sample in SAMPLES for example in build_examples(Network(GRAPHS, MODEL), sample)]


def test_packaged_graph_equals_the_pytorch_gradient():
    torch = pytest.importorskip("torch")
    from dpsplit.pretraining.export import load_network

    network, arrays = (
        load_network(MODEL, MODEL.class_names),
        {name: torch.tensor(array) for name, array in EXAMPLES[0].items()},
    )
    expected_loss = network.compute_loss(arrays | {"negative_weights": torch.ones(GRAPHS.class_slot_count)})
    expected_loss.backward()
    loss, gradients = GradientFunction(GRAPHS, MODEL).compute_layer_gradients(EXAMPLES[0])
    assert loss == pytest.approx(expected_loss.item(), rel=1e-3)
    for layer, gradient in zip(map(network.get_submodule, MODEL.spec.trainable_layers), gradients, strict=True):
        expected = np.column_stack([layer.weight.grad.flatten(1), layer.bias.grad])
        assert np.linalg.norm(gradient - expected) < 0.01 * np.linalg.norm(expected)


def test_step_against_the_gradient_lowers_the_loss():
    loss, gradient = GradientFunction(GRAPHS, MODEL).compute_gradient(EXAMPLES[:8])
    step = -0.05 * loss * gradient / (gradient @ gradient)
    losses = [
        GradientFunction(GRAPHS, MODEL.replace_trainable_vector(sign * step)).compute_gradient(EXAMPLES[:8])[0]
        for sign in (1, -1)
    ]
    assert losses[0] < loss < losses[1]


def test_protected_class_adds_no_loss_where_the_labels_lack_it():
    function, class_index = GradientFunction(GRAPHS, MODEL), MODEL.spec.priority_class_index
    sample = SAMPLES[0]._replace(
        labels=[labels._replace(boxes=labels.boxes[labels.boxes[:, 0] != class_index]) for labels in SAMPLES[0].labels]
    )
    examples = build_examples(Network(GRAPHS, MODEL), sample)
    assert function.compute_gradient(examples, protects_priority_class=True)[0] < function.compute_gradient(examples)[0]


def test_basis_gives_the_median_frame_a_gradient_of_norm_one_and_keeps_the_weights():
    trained = MODEL.replace_trainable_vector(MODEL.get_trainable_vector() + 0.1)
    model = attach_basis(GRAPHS, trained, SAMPLES, rank=4)
    function, expected_weights = GradientFunction(GRAPHS, model), trained.compute_network_weights()
    norms = [np.linalg.norm(function.compute_gradient([example])[1]) for example in EXAMPLES]
    assert np.median(norms) == pytest.approx(1, rel=0.3)
    assert not model.get_trainable_vector().any()
    for name, weight in model.compute_network_weights().items():
        np.testing.assert_allclose(weight, expected_weights[name], rtol=1e-3, atol=1e-6)


def test_teacher_is_frozen_and_labels_the_objects():
    teacher = Network(GRAPHS, MODEL.replace_trainable_vector(MODEL.get_trainable_vector() + 100).build_base_model())
    detections = [
        np.column_stack([boxes[:, 1:], np.ones(len(boxes)), boxes[:, 0]])
        for sample in SAMPLES
        for boxes, _ in label_frames(teacher, sample.pairs)
    ]
    expected = [labels for sample in SAMPLES for labels in sample.labels]
    assert compute_accuracy(detections, *zip(*expected, strict=True), MODEL.class_names).map50 > 0.5
