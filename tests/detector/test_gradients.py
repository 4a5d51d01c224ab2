"""The packaged gradient graph, the basis and the teacher."""

import numpy as np
import pytest

from dpsplit.detector.basis import attach_basis
from dpsplit.detector.gradients import GradientFunction, build_examples
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network, convert_inputs
from dpsplit.detector.teacher import label_frames
from dpsplit.scenes.training_samples import render_training_sample

GRAPHS, MODEL = load_graphs(), load_packaged_model()
SAMPLES = [render_training_sample(seed, is_moving=False) for seed in range(8)]
EXAMPLES = [example for sample in SAMPLES for example in build_examples(Network(GRAPHS, MODEL), sample)]


@pytest.mark.parametrize("name", MODEL.network_names)
def test_packaged_graph_equals_the_pytorch_gradient(name):
    torch = pytest.importorskip("torch")
    from dpsplit.tools.pretraining.export import load_network

    network = load_network(MODEL, name, MODEL.class_names)
    arrays = {key: torch.tensor(array) for key, array in convert_inputs(EXAMPLES[0], name).items()}
    expected_loss = network.compute_loss(arrays | {"negative_weights": torch.ones(GRAPHS.class_slot_count)})
    expected_loss.backward()
    (loss,), gradients = GradientFunction(GRAPHS, MODEL, [name]).compute_layer_gradients(EXAMPLES[0])
    assert loss == pytest.approx(expected_loss.item(), rel=1e-3)
    for layer, gradient in zip(map(network.get_submodule, network.trainable_layers), gradients.values(), strict=True):
        expected = np.column_stack([layer.weight.grad.flatten(1), layer.bias.grad])
        assert np.linalg.norm(gradient - expected) < 0.01 * np.linalg.norm(expected)


@pytest.mark.parametrize("name", MODEL.network_names)
def test_step_against_the_gradient_lowers_the_loss_and_keeps_the_other_network(name):
    (loss,), gradient = GradientFunction(GRAPHS, MODEL, [name]).compute_gradient(EXAMPLES[:8])
    models = [MODEL.replace_trainable_vector(sign * 0.02 * loss * gradient / (gradient @ gradient)) for sign in (-1, 1)]
    losses = [GradientFunction(GRAPHS, model, [name]).compute_gradient(EXAMPLES[:8])[0] for model in models]
    assert losses[0] < loss < losses[1]
    (other_name,) = set(MODEL.network_names) - {name}
    assert not models[0].select_network(other_name).get_trainable_vector().any()


def test_protected_class_adds_no_loss_where_the_labels_lack_it():
    function, class_index = GradientFunction(GRAPHS, MODEL), MODEL.spec.priority_class_index
    sample = SAMPLES[0]._replace(
        labels=[labels._replace(boxes=labels.boxes[labels.boxes[:, 0] != class_index]) for labels in SAMPLES[0].labels]
    )
    examples = build_examples(Network(GRAPHS, MODEL), sample)
    losses, _ = function.compute_gradient(examples, protects_priority_class=True)
    assert all(losses < function.compute_gradient(examples)[0])


def test_basis_gives_the_median_frame_its_norm_and_keeps_the_weights():
    trained = MODEL.replace_trainable_vector(MODEL.get_trainable_vector() + 0.1)
    model, expected_weights = attach_basis(GRAPHS, trained, SAMPLES), trained.compute_network_weights()
    for name, expected_norm in (("large", 1), ("small", 0.4)):
        function = GradientFunction(GRAPHS, model, [name])
        norms = [np.linalg.norm(function.compute_gradient([example])[1]) for example in EXAMPLES]
        assert np.median(norms) == pytest.approx(expected_norm, rel=0.3 if name == "large" else 0.4)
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
