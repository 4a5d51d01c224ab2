import copy

import numpy as np
import pytest
import torch
import torch.nn.functional as F

from dpsplit.detector import geometry
from dpsplit.detector.background import stack_blocks
from dpsplit.detector.geometry import decode_candidates
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import INPUT_SCALES, INPUT_SHAPES, convert_inputs
from dpsplit.detector.targets import IGNORED, assign_targets
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.pretraining import objective
from dpsplit.tools.pretraining.arithmetic import LOGIT_RANGE, Arithmetic
from dpsplit.tools.pretraining.clips import sample_street_clip, sample_synthetic_clip
from dpsplit.tools.pretraining.collages import Photograph, build_collage_sampler, cut_out_objects, cut_out_portraits
from dpsplit.tools.pretraining.depthwise import convolve_depthwise
from dpsplit.tools.pretraining.examples import build_examples, list_identity_regions, mark_identities
from dpsplit.tools.pretraining.export import load_network
from dpsplit.tools.pretraining.loss import compute_distillation_losses
from dpsplit.tools.pretraining.network import NETWORK_TYPES, LargeNetwork, SmallNetwork, convert_codes

MODEL = load_packaged_model()
NO_BOXES = np.empty((0, 5), np.float32)
LABELS = np.array([[0, 30.5, 50, 39, 72], [1, 70.5, 20, 91, 62], [2, 120.5, 100, 230, 160]], np.float32)


def render_batch(sample_clip, seeds):
    generators = map(np.random.default_rng, seeds)
    examples = [next(build_examples(generator, sample_clip(generator), CLASS_NAMES)) for generator in generators]
    return {name: torch.tensor(np.array([example[name] for example in examples])) for name in examples[0]}


def test_targets_decode_to_their_labels_on_every_level():
    targets = assign_targets(LABELS, np.array([[1, 200, 10, 210, 30]], np.float32)).T
    shifts, sizes, classes = targets[:, :2], targets[:, 2:4], targets[:, 4:]
    assert (classes == IGNORED).any()
    assert set(geometry.STRIDES[classes >= 0]) == set(geometry.LEVEL_STRIDES)
    outputs = [
        shifts / (geometry.BASE_SHIFT * geometry.STRIDES + geometry.RELATIVE_SHIFT * sizes),
        np.log(sizes / (geometry.BASE_SIZE * geometry.STRIDES)) / geometry.LOG_SIZE_GAIN,
        np.where(classes == np.arange(4), 3, -6),
    ]
    codes = np.interp(np.hstack(outputs), LOGIT_RANGE, (0, 255)).round().astype(np.uint8)
    candidates = decode_candidates(codes, class_count=3, min_score=0.5, max_count=100)
    assert set(candidates[:, 5]) == {0, 1, 2}
    np.testing.assert_allclose(candidates[:, :4], LABELS[candidates[:, 5].astype(int), 1:], atol=1)


def test_mirrored_targets_are_those_of_mirrored_labels():
    batch = render_batch(sample_synthetic_clip, [0]) | {"targets": torch.tensor(assign_targets(LABELS, NO_BOXES))[None]}
    objective.mirror_examples(batch, slice(None))
    expected = assign_targets(LABELS[:, [0, 3, 2, 1, 4]] * (1, -1, 1, -1, 1) + (0, 256, 0, 256, 0), NO_BOXES)
    np.testing.assert_array_equal(batch["targets"][0], expected)


@pytest.mark.parametrize("network_name", NETWORK_TYPES)
def test_int8_graph_gives_the_scores_and_boxes_that_training_sees(network_name):
    batch, network = render_batch(sample_street_clip, range(4)), load_network(MODEL, network_name, CLASS_NAMES)
    step = 2 // INPUT_SCALES[network_name]
    planes = {"image": batch["image"][..., ::step, ::step], "motion": batch["motion"]}
    inputs = [
        objective.stack_planes(convert_codes(planes[name], value_range, torch.float32))
        for name, value_range in network.input_ranges.items()
    ]
    expected = network(Arithmetic(), *inputs).detach().numpy().transpose(0, 2, 1)
    session = load_graphs().load_network_session(MODEL, network_name)
    frames = ({name: stack_blocks(batch[name][index].numpy())[None] for name in planes} for index in range(4))
    codes = [session.run(None, convert_inputs(arrays, network_name))[0][0] for arrays in frames]
    is_candidate = expected[..., 4:].max(2) > -1
    errors = (np.interp(codes, (0, 255), LOGIT_RANGE) - expected.clip(*LOGIT_RANGE))[is_candidate]
    assert is_candidate.sum() > 20
    assert np.abs(errors[:, :4]).mean() < 0.08 and np.abs(errors[:, 4:7]).mean() < 0.2


@pytest.mark.parametrize("coarse_row_count", [1, 8, 9])
def test_small_graph_accepts_an_odd_or_even_number_of_coarse_rows(coarse_row_count):
    batch, network = render_batch(sample_street_clip, [0]), load_network(MODEL, "small", CLASS_NAMES)
    rows = np.s_[..., -16 * coarse_row_count :, :]
    planes = {"image": batch["image"][..., ::2, ::2][rows].contiguous(), "motion": batch["motion"][rows].contiguous()}
    inputs = [
        objective.stack_planes(convert_codes(planes[name], value_range, torch.float32))
        for name, value_range in network.input_ranges.items()
    ]
    expected = network(Arithmetic(), *inputs).detach().numpy().transpose(0, 2, 1).clip(*LOGIT_RANGE)
    arrays = {name: stack_blocks(values[0].numpy())[None] for name, values in planes.items()}
    (codes,) = load_graphs().load_network_session(MODEL, "small").run(None, arrays)
    assert np.abs(np.interp(codes, (0, 255), LOGIT_RANGE) - expected)[..., :7].mean() < 0.1


def test_folded_network_computes_what_the_normalised_one_does():
    network, inputs = LargeNetwork(), (torch.randn(2, 48, 16, 16), torch.randn(2, 64, 8, 8))
    network.add_normalization()
    for layer in network.list_convolutions():
        layer.normalization.momentum = 1
    network(Arithmetic(), *inputs)
    reference = copy.deepcopy(network).eval()
    for layer in reference.list_convolutions():
        layer.forward = lambda maps, layer=layer: layer.normalization(layer._conv_forward(maps, layer.weight, None))
    folded = network.fold_normalization()
    assert not list(folded.buffers())
    torch.testing.assert_close(folded(Arithmetic(), *inputs), reference(Arithmetic(), *inputs), atol=1e-3, rtol=1e-3)


@pytest.mark.parametrize(("size", "stride"), [(3, 1), (3, 2), (5, 1), (5, 2)])
def test_depthwise_gradients_equal_those_of_pytorch(size, stride):
    values = [torch.randn(shape, requires_grad=True) for shape in ((2, 4, 8, 12), (4, 1, size, size), (4,))]
    outputs = convolve_depthwise(*values, stride), F.conv2d(*values, stride, size // 2, groups=4)
    gradients, expected = (torch.autograd.grad(output.square().sum(), values) for output in outputs)
    torch.testing.assert_close(gradients, expected, atol=1e-3, rtol=1e-4)


def test_pair_differs_only_in_marked_heads_and_plates():
    batch = render_batch(sample_synthetic_clip, range(4))
    image, motion, is_marked = batch["image"].float(), batch["motion"].float(), batch["identities"] > 0
    other_image, other_motion = objective.repaint_identities(image, motion, batch["identities"])
    is_changed = F.max_pool2d((other_image != image).any(1).float(), 2).bool()
    assert not ((is_changed | (other_motion != motion).any(1)) & ~is_marked).any()
    assert is_changed[is_marked].float().mean() > 0.7


def test_collage_labels_lie_on_their_objects():
    pixels, instances = np.full((300, 400, 3), 200, np.uint8), np.zeros((300, 400), np.uint8)
    pixels[60:240, 170:230], instances[60:240, 170:230] = 10, 1
    photographs = [Photograph(pixels, np.array([[0, 170, 60, 230, 240]], np.float32), NO_BOXES, instances)]
    cutouts = cut_out_objects(photographs)
    assert list(map(len, cutouts)) == [1, 0, 0]
    sampler, ratios = build_collage_sampler(photographs), []
    for seed in range(30):
        ((_, frame),) = sampler.sample_clip(np.random.default_rng(seed)).pairs
        for _, left, top, right, bottom in (2 * frame.labels).round().astype(int):
            ratios.append(np.median(frame.pixels[top:bottom, left:right]) / frame.pixels.max())
    assert len(ratios) > 100 and np.mean(np.less(ratios, 0.3)) > 0.95


def test_small_network_has_at_most_90_million_multiplications():
    network, counts = SmallNetwork().eval(), []
    for layer in network.modules():
        if isinstance(layer, torch.nn.Conv2d):
            layer.register_forward_hook(
                lambda layer, _, output: counts.append(output.numel() * layer.weight[0].numel())
            )
    network(Arithmetic(), *(torch.zeros(shape).permute(0, 3, 1, 2) for shape in INPUT_SHAPES["small"].values()))
    assert 80e6 < sum(counts) <= 90e6


def test_distillation_loss_is_least_at_the_teachers_predictions():
    teacher = torch.randn(1, 7, len(geometry.CENTERS), generator=torch.Generator().manual_seed(0))
    assert compute_distillation_losses(teacher, teacher) == 0
    for row in range(7):
        for change in (-0.5, 0.5):
            assert compute_distillation_losses(teacher + change * (torch.arange(7) == row)[:, None], teacher) > 10


def test_near_person_is_cut_out_and_the_whole_head_is_marked():
    instances = np.zeros((384, 512), np.uint8)
    instances[160:270, 215:297] = instances[270:, 160:352] = 1
    labels = np.array([[0, 160, 160, 352, 384]], np.float32)
    (portrait,) = cut_out_portraits([Photograph(np.zeros((384, 512, 3), np.uint8), labels, NO_BOXES, instances)])
    assert portrait.shape == (224, 192, 4)
    generators = map(np.random.default_rng, range(8))
    masks = [
        mark_identities(each, list_identity_regions(each, labels / 2, instances, CLASS_NAMES)) for each in generators
    ]
    assert np.mean([mask[80:135, 108:148] for mask in masks]) > 0.8
