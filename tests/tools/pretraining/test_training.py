from unittest.mock import Mock

import numpy as np
import pytest
import torch
import typer
from PIL import Image
from typer.testing import CliRunner

from dpsplit.cli.train import train_model
from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.frames import INPUT_SHAPE
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_model, load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.tools.pretraining import backbone, training
from tests.support.datasets import write_file, write_image, write_synthetic_yolo_dataset

MODEL = load_packaged_model()
OUTPUT_NAME, HIDDEN_NAME = "middle.output.weight", "middle.hidden.weight"


def run_training(*options, process_count=1):
    app = typer.Typer()
    app.command()(train_model)
    arguments = list(map(str, ("--minutes", 0.001, *options, "--processes", process_count)))
    assert CliRunner().invoke(app, arguments, catch_exceptions=False).exit_code == 0


def write_stills(directory, class_names):
    """Write one image of 400 x 200 pixels, with a box of 160 x 40 for the last class."""
    write_image(directory / "images/a.png", (400, 200), (90, 120, 60))
    write_file(directory / "labels/a.txt", f"{len(class_names) - 1} 0.5 0.5 0.4 0.2")
    return write_file(directory / "data.yaml", f"train: images\nnames: {list(class_names)}\n")


def test_training_on_footage_in_two_processes_gives_a_model_that_rounds_can_train(tmp_path):
    data_path, output_path = write_synthetic_yolo_dataset(tmp_path, clip_count=1, frame_count=6), tmp_path / "model"
    run_training("--data", data_path, "--fixed", "--output", output_path, process_count=2)
    model = load_model(output_path)
    load_graphs().check_model(model)
    assert not np.array_equal(model.weights[OUTPUT_NAME], MODEL.weights[OUTPUT_NAME])
    assert (model.spec, model.get_trainable_vector().shape) == (MODEL.spec, MODEL.get_trainable_vector().shape)
    assert not list(tmp_path.glob("*.checkpoint"))


def test_custom_classes_get_their_aspects_and_keep_the_outputs_of_known_names(tmp_path):
    run_training("--data", write_stills(tmp_path, ["Vehicle", "tram"]), "--output", tmp_path / "model")
    model = load_model(tmp_path / "model")
    assert (model.class_names, model.spec.priority_class) == (("Vehicle", "tram"), None)
    assert model.spec.log_aspects == pytest.approx((0, np.log(4)), abs=0.01)
    np.testing.assert_allclose(model.weights[OUTPUT_NAME][4], MODEL.weights[OUTPUT_NAME][6], atol=0.01)


def test_more_classes_than_the_packaged_graphs_have_need_their_own_graphs(tmp_path):
    options = ("--data", write_stills(tmp_path, "abcdefghijklm"), "--output", tmp_path / "model")
    with pytest.raises(InvalidInputError, match=r"has 13 classes.*add --graphs"):
        run_training(*options)
    run_training(*options, "--graphs", tmp_path / "graphs")
    network = Network(load_graphs(tmp_path / "graphs"), load_model(tmp_path / "model"))
    assert network.compute_candidates(np.zeros(INPUT_SHAPE, np.uint8), 0).shape[1] == 6


def test_interrupted_training_resumes_from_its_checkpoint(tmp_path, monkeypatch):
    finished_weights = []

    def interrupt_training(networks, *_):
        finished_weights.append(networks[0].get_parameter(HIDDEN_NAME).detach().half().numpy())
        raise OSError("interrupted")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="interrupted"):
        patch.setattr(training, "finish_model", interrupt_training)
        run_training("--output", tmp_path / "model")
    run_training("--output", tmp_path / "model", "--resume")
    np.testing.assert_array_equal(load_model(tmp_path / "model").weights[HIDDEN_NAME], finished_weights[0])
    assert not np.array_equal(finished_weights[0], MODEL.weights[HIDDEN_NAME])


def test_corrupt_image_stops_the_training_with_its_name(tmp_path):
    data_path = write_synthetic_yolo_dataset(tmp_path, clip_count=1, frame_count=2, class_names="abc")
    write_file(tmp_path / "images/clip0_1.bmp", "no image")
    with pytest.raises(InvalidInputError, match=r"clip0_1\.bmp: cannot be read"):
        run_training("--data", data_path, "--output", tmp_path / "model")


def test_recipe_of_the_packaged_weights_runs_from_the_backbone(tmp_path, monkeypatch):
    """It downloads the backbone, the teacher and the segmenter."""
    pytest.importorskip("transformers")
    monkeypatch.setattr(backbone, "_STEM_STEP_COUNT", 2)
    monkeypatch.setattr(training, "_STEM_IMAGE_COUNT", 2)
    Image.fromarray(np.random.default_rng(0).integers(256, size=(60, 80, 3), dtype=np.uint8)).save(tmp_path / "a.jpg")
    run_training("--photographs", tmp_path, "--init", "none", "--output", tmp_path / "model")
    model = load_model(tmp_path / "model")
    load_graphs().check_model(model)
    # Folding scales each filter, so its direction still shows where it came from.
    weights = (
        torch.tensor(model.weights["downsampling.weight"]).float(),
        backbone._download_backbone()["blocks.1.0.conv.weight"],
    )
    assert torch.cosine_similarity(*(weight.flatten(1) for weight in weights)).abs().min() > 0.99


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (("--init", "absent"), "absent.*No such file"),
        (("--minutes", 0), "--minutes must be positive"),
        (("--video", "absent.mp4"), "absent.mp4: no such video file"),
        (("--video", "a.mp4", "--data", "data.yaml"), "cannot be combined"),
        (("--photographs", "absent"), "absent: expected a directory with image files"),
        (("--resume",), "no run to resume"),
    ],
)
def test_invalid_option_is_refused_with_its_cause(tmp_path, options, cause):
    with pytest.raises(InvalidInputError, match=cause):
        run_training("--output", tmp_path / "model", *options)


def test_resume_refuses_another_order_of_the_classes(tmp_path, monkeypatch):
    monkeypatch.setattr(training, "finish_model", Mock(side_effect=OSError("interrupted")))
    with pytest.raises(OSError, match="interrupted"):
        run_training("--data", write_stills(tmp_path, "ab"), "--output", tmp_path / "model")
    with pytest.raises(InvalidInputError, match="restore their names and order"):
        run_training("--data", write_stills(tmp_path, "ba"), "--output", tmp_path / "model", "--resume")


def test_class_with_another_name_starts_from_the_class_that_detects_its_objects(tmp_path):
    names = "person", "bicycle", "car"
    data_path = write_synthetic_yolo_dataset(tmp_path, clip_count=12, frame_count=2, class_names=names)
    run_training("--data", data_path, "--output", tmp_path / "model")
    weight = load_model(tmp_path / "model").weights[OUTPUT_NAME]
    np.testing.assert_allclose(weight[4:7], MODEL.weights[OUTPUT_NAME][4:7], atol=0.01)


def test_model_without_a_small_network_gets_the_packaged_one(tmp_path):
    (tmp_path / "initial").write_bytes(MODEL.select_network("large").content)
    run_training("--init", tmp_path / "initial", "--output", tmp_path / "model")
    name = f"small.{OUTPUT_NAME}"
    weight = load_model(tmp_path / "model").weights[name]
    np.testing.assert_allclose(weight, MODEL.weights[name], atol=0.01)
    assert not np.array_equal(weight, MODEL.weights[name])
