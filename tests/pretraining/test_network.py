import numpy as np
import pytest
import torch
import typer
from typer.testing import CliRunner

from dpsplit.cli.train import train_model
from dpsplit.common.errors import InvalidInputError
from dpsplit.datasets.dataset import load_dataset
from dpsplit.detector import geometry
from dpsplit.detector.candidates import decode_candidates
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.targets import IGNORED, assign_targets
from dpsplit.pretraining.arithmetic import LOGIT_RANGE
from dpsplit.pretraining.footage import FootageClips
from dpsplit.pretraining.loss import mirror_targets
from dpsplit.pretraining.training import TrainingSettings, train_network
from dpsplit.scenes.sprites import CLASS_NAMES
from tests.support.datasets import write_synthetic_yolo_dataset

MODEL = load_packaged_model()
NO_BOXES = np.empty((0, 5), np.float32)
LABELS = np.array([[0, 30, 50, 41, 82], [2, 120, 100, 230, 160]], np.float32)


def run_training(*options):
    app = typer.Typer()
    app.command()(train_model)
    assert CliRunner().invoke(app, list(map(str, (*options, "--processes", 1))), catch_exceptions=False).exit_code == 0


def test_targets_decode_to_their_labels():
    targets = assign_targets(LABELS, np.array([[1, 200, 10, 210, 30]], np.float32)).T
    shifts, sizes, classes = targets[:, :2], targets[:, 2:4], targets[:, 4:]
    assert (classes == IGNORED).any()
    outputs = np.hstack(
        [
            shifts / (geometry.BASE_SHIFT + geometry.RELATIVE_SHIFT * sizes),
            np.log(sizes / geometry.BASE_SIZE) / geometry.LOG_SIZE_GAIN,
            np.where(classes == np.arange(4), 3, -6),
        ]
    )
    codes = np.interp(outputs, LOGIT_RANGE, (0, 255)).round().astype(np.uint8)
    candidates = decode_candidates(codes, class_count=3, min_score=0.5)
    assert set(candidates[:, 5]) == {0, 2}
    np.testing.assert_allclose(candidates[:, :4], LABELS[(candidates[:, 5] == 2).astype(int), 1:], atol=1.1)


def test_mirrored_targets_are_those_of_mirrored_labels():
    mirrored_labels = LABELS[:, [0, 3, 2, 1, 4]] * (1, -1, 1, -1, 1) + (0, 256, 0, 256, 0)
    targets, expected = (assign_targets(labels, NO_BOXES) for labels in (LABELS, mirrored_labels))
    np.testing.assert_array_equal(mirror_targets(torch.tensor(targets)), expected)


def test_training_on_footage_gives_a_model_that_rounds_can_train(tmp_path):
    dataset = load_dataset(write_synthetic_yolo_dataset(tmp_path, clip_count=1, frame_count=120))
    source = FootageClips(dataset).sample_clip
    settings = TrainingSettings(duration_s=0.01, source=source, initial_model=MODEL, process_count=2)
    model = train_network(settings, lambda progress: None)
    load_graphs().check_model(model)
    assert not np.array_equal(model.weights["output.weight"], MODEL.weights["output.weight"])
    assert model.get_trainable_vector().shape == MODEL.get_trainable_vector().shape


@pytest.mark.parametrize(
    ("class_names", "message"), [("abc", "has the classes"), (CLASS_NAMES, "at least 120 consecutive")]
)
def test_unusable_footage_is_refused_before_training(tmp_path, class_names, message):
    path = write_synthetic_yolo_dataset(tmp_path, clip_count=1, frame_count=3, class_names=class_names)
    with pytest.raises(InvalidInputError, match=message):
        FootageClips(load_dataset(path))


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (("--init", "absent"), "absent.*No such file"),
        (("--minutes", 0), "--minutes must be positive"),
        (("--video", "absent.mp4"), "absent.mp4: no such video file"),
        (("--video", "a.mp4", "--data", "data.yaml"), "cannot be combined"),
    ],
)
def test_invalid_option_is_refused_with_its_cause(tmp_path, options, cause):
    with pytest.raises(InvalidInputError, match=cause):
        run_training("--output", tmp_path / "model", *options)
