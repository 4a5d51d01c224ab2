import numpy as np
import pytest

from dpsplit.detector.boxes import merge_candidates
from dpsplit.detector.frames import INPUT_SCALE, INPUT_SHAPE, Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import MAX_CANDIDATE_COUNT, Network, convert_inputs
from dpsplit.detector.overlap import compute_iou
from dpsplit.scenes.clips import FIRST_UNSEEN_SEED, SceneSettings, render_clip
from dpsplit.scenes.sprites import CYCLIST
from dpsplit.scenes.street.scene import StreetScene
from tests.support.open_bugs import OpenBugError, expect_open_bug

GRAPHS, MODEL = load_graphs(), load_packaged_model()


@pytest.mark.parametrize("name", MODEL.network_names)
def test_packaged_model_finds_unseen_objects_also_after_a_change_of_model(name):
    clip, network, detections = render_clip(SceneSettings(FIRST_UNSEEN_SEED, 300)), Network(GRAPHS, MODEL), []
    network.preferred_name = name
    for index, frame in enumerate(clip.frames):
        if index == 200:
            network.load_model(MODEL.replace_trainable_vector(MODEL.get_trainable_vector() + 1e-3))
        candidates = network.compute_candidates(Letterbox(256, 192).resize_image(frame, INPUT_SCALE), index / 15)
        detections.append(merge_candidates(candidates))
    assert (
        compute_accuracy(detections[200:], clip.labels[200:], clip.ignore_regions[200:], MODEL.class_names).map50 > 0.6
    )


def test_any_weights_give_a_bounded_number_of_finite_candidates():
    generator = np.random.default_rng(0)
    model = MODEL.replace_trainable_vector(1000 * generator.standard_normal(len(MODEL.get_trainable_vector())))
    candidates = Network(GRAPHS, model).compute_candidates(generator.integers(256, size=INPUT_SHAPE, dtype=np.uint8), 0)
    assert len(candidates) <= MAX_CANDIDATE_COUNT and np.isfinite(candidates).all()


def test_frame_of_another_size_is_refused():
    with pytest.raises(ValueError, match="a frame must be uint8"):
        Network(GRAPHS, MODEL).compute_candidates(np.zeros((19, 25, 3), np.uint8), 0)


def test_small_network_reads_the_even_pixels_of_a_large_frame():
    pixels = np.random.default_rng(0).integers(256, size=INPUT_SHAPE, dtype=np.uint8)
    inputs = Network(GRAPHS, MODEL).observe_frame(pixels, 0)
    expected = Network(GRAPHS, MODEL.select_network("small")).observe_frame(pixels[::2, ::2], 0)
    np.testing.assert_equal(convert_inputs(inputs, "small"), expected)


def test_large_network_runs_if_the_model_lacks_the_preferred_one():
    network = Network(GRAPHS, MODEL)
    network.preferred_name = "small"
    assert network.name == "small"
    network.load_model(MODEL.select_network("large"))
    assert network.name == "large"


@pytest.mark.xfail(reason="bug 1061: the small network's cyclists score too low for tracks", raises=OpenBugError)
def test_small_network_gives_as_many_cyclists_a_high_score_as_the_large_one():
    counts = dict.fromkeys(MODEL.network_names, 0)
    for seed in range(40):
        scene, network = StreetScene(seed, 20), Network(GRAPHS, MODEL)
        for time_s in (1, 4, 7, 9.9, 10):
            frame = scene.render_frame(time_s)
            inputs = network.observe_frame(frame.pixels, time_s)
        for name in counts:
            network.preferred_name = name
            boxes = network.detect_objects(inputs)
            boxes = boxes[(boxes[:, 5] == CYCLIST) & (boxes[:, 4] > 0.5)]
            overlaps = compute_iou(frame.labels[frame.labels[:, 0] == CYCLIST, None, 1:], boxes)
            counts[name] += (overlaps > 0.5).any(1).sum()
    assert counts["large"] >= 5
    with expect_open_bug():
        assert counts["small"] >= 0.85 * counts["large"], counts
