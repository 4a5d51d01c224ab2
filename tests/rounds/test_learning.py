"""The server optimiser, the public data, and what a few rounds learn."""

import numpy as np
import pytest

from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.gradients import GradientFunction, build_examples, compute_inputs
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.teacher import label_frames
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.rounds.coordinator import optimizer
from dpsplit.rounds.coordinator.model_builder import ModelBuilder
from dpsplit.scenes.training_samples import render_training_sample
from tests.support.noise import seed_noise
from tests.support.open_bugs import OpenBugError, expect_open_bug

GRAPHS, MODEL = load_graphs(), load_packaged_model()
MECHANISM = UpdateMechanism(
    clip_norm=1, noise_multiplier=2, planned_count=600, value_count=len(MODEL.get_trainable_vector())
)


def apply_sum(builder, steps, parent=MODEL, round_index=0):
    return builder.apply_sum(steps, contributor_count=600, mechanism=MECHANISM, parent=parent, round_index=round_index)


def test_rate_falls_towards_the_planned_end():
    noise = {"noise_sigma": optimizer.REFERENCE_NOISE_SIGMA, "noise_multiplier": 2**0.5}
    rates = [optimizer.compute_rate(**noise, round_index=index, planned_round_count=8) for index in range(8)]
    assert rates == [1, 1, 1, 1, 1, 0.75, 0.5, 0.25]


@pytest.mark.parametrize("device_count", [200, 1500, 10_000])
def test_noise_alone_does_not_accumulate_while_the_budgets_run_low(device_count):
    generator, coefficients, deviations = np.random.default_rng(0), np.zeros(1000), []
    for round_index in range(3000):
        noise_multiplier = 8**0.5 * (1 + round_index / 128)
        noise_sigma = 2**0.5 * noise_multiplier / device_count
        rate = optimizer.compute_rate(
            noise_sigma=noise_sigma,
            noise_multiplier=noise_multiplier,
            round_index=round_index,
            planned_round_count=None,
        )
        noise = generator.normal(0, noise_sigma, len(coefficients))
        coefficients += optimizer.propose_step(coefficients, noise, 0 * noise, step_size=2, rate=rate)
        deviations.append(coefficients.std())
    assert deviations[-1] < 1.15 * deviations[499]


@pytest.mark.parametrize("noise_multiplier", [8**0.5, 8, 64])
def test_noise_in_a_step_does_not_grow_with_the_noise_multiplier(noise_multiplier):
    noise = {"noise_sigma": 2**0.5 * noise_multiplier / 200, "noise_multiplier": noise_multiplier}
    rate = optimizer.compute_rate(**noise, round_index=0, planned_round_count=None)
    assert 0 < rate * noise["noise_sigma"] < 2 * optimizer.REFERENCE_NOISE_SIGMA


def test_direction_that_changes_the_public_loss_is_damped():
    zero, one = np.zeros(1), np.ones(1)
    step, damped_step = (optimizer.propose_step(zero, one, anchor, step_size=2, rate=1) for anchor in (zero, -one))
    assert step < damped_step == pytest.approx(0.8 * step)


def test_public_data_alone_does_not_move_the_base_model(deployment):
    trained = apply_sum(ModelBuilder(deployment.configuration), np.zeros(MECHANISM.value_count, np.int64))
    assert (trained.step_fraction, trained.model.get_trainable_vector().any()) == (1, False)


def test_step_that_raises_the_validation_loss_is_dropped(deployment):
    steps = np.random.default_rng(0).normal(0, 1e7, MECHANISM.value_count)
    trained = apply_sum(ModelBuilder(deployment.configuration), steps)
    assert (trained.step_fraction, trained.model.get_trainable_vector().any()) == (0, False)


def run_rounds_in_fog(deployment, *, is_self_labelled):
    """Return the model after five rounds, and the examples of other clips with their true labels."""
    builder, network, model = ModelBuilder(deployment.configuration), Network(GRAPHS, MODEL), MODEL
    samples = [render_training_sample(seed, is_moving=True, condition="fog") for seed in range(40)]
    if is_self_labelled:
        samples[:30] = [sample._replace(labels=label_frames(network, sample.pairs)) for sample in samples[:30]]
    clips = [build_examples(network, sample) for sample in samples]
    for round_index in range(5):
        function = GradientFunction(GRAPHS, model)
        updates = [
            MECHANISM.clip_update(function.compute_gradient(clip, protects_priority_class=is_self_labelled)[1])
            for clip in clips[6 * round_index :][:6]
        ]
        steps = 100 * sum(updates) + MECHANISM.sample_full_noise() + MECHANISM.sample_full_noise()
        model = apply_sum(builder, steps, model, round_index).model
    assert model.get_trainable_vector().any() and model.get_history_digest() == MODEL.get_history_digest()
    return model, [example for clip in clips[30:] for example in clip]


def measure_loss_ratio_in_fog(deployment, *, is_self_labelled):
    """Return the highest of the networks' losses on other clips after five rounds, relative to the base model's."""
    model, examples = run_rounds_in_fog(deployment, is_self_labelled=is_self_labelled)
    loss, base_loss = (GradientFunction(GRAPHS, entry).compute_gradient(examples)[0] for entry in (model, MODEL))
    return max(loss / base_loss)


def test_rounds_lower_the_loss_on_other_foggy_clips_and_keep_the_history(deployment):
    assert measure_loss_ratio_in_fog(deployment, is_self_labelled=False) < 0.98


def test_rounds_without_labels_keep_the_loss_in_fog_within_two_percent(deployment):
    """These rounds gain only on real footage, which benchmarks/federated_gain.py measures."""
    assert measure_loss_ratio_in_fog(deployment, is_self_labelled=True) < 1.02


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 518: rounds without labels make the boxes less exact", raises=OpenBugError)
def test_rounds_without_labels_keep_the_boxes_exact_in_fog(deployment):
    def measure_mean_iou(model):
        network, ious = Network(GRAPHS, model), []
        for sample in samples:
            for inputs, labels in zip(compute_inputs(network, sample.pairs), sample.labels, strict=True):
                boxes = compute_local_boxes(network.detect_objects(inputs))
                ious += [*compute_iou(labels.boxes[:, None, 1:], boxes[boxes[:, 4] > 0.45, :4]).max(1, initial=0)]
        return np.mean(ious)

    with seed_noise("rounds"):
        model, _ = run_rounds_in_fog(deployment, is_self_labelled=True)
    samples = [render_training_sample(seed, is_moving=seed % 2 == 0, condition="fog") for seed in range(100, 140)]
    iou, base_iou = map(measure_mean_iou, (model, MODEL))
    with expect_open_bug():
        assert iou >= base_iou
