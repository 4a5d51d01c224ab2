import json

from dpsplit.tools.evaluation.accuracy import RESULT_NAMES
from tests.support.command import run_command
from tests.support.datasets import write_synthetic_yolo_dataset


def run_evaluation(*options):
    return json.loads(run_command("evaluate", "--json", *options).stdout)


def test_noise_reaches_the_edge_result_and_no_baseline():
    report, noisy_report = (run_evaluation("--clip-count", 8, *options) for options in ((), ("--epsilon", 8)))
    assert (report["epsilon_per_frame"], noisy_report["epsilon_per_frame"]) == (32, 8)
    assert report["box_count"] >= report["image_count"] == 48
    assert all(0 <= report[name]["map50"] <= 1 for name in RESULT_NAMES)
    assert noisy_report["edge"]["map50"] < report["edge"]["map50"] * 2 / 3
    for name in ("local", "best_local_only"):
        assert noisy_report[name] == report[name]
    assert noisy_report["noise_free"]["map50"] > 0.5


def test_each_network_is_evaluated():
    small, large = (run_evaluation("--clip-count", 2, "--network", name) for name in ("small", "large"))
    assert (small["network"], large["network"]) == ("small", "large")
    assert 0.5 < small["local"]["map50"] != large["local"]["map50"]


def test_dataset_is_scored_by_class_name(tmp_path):
    names = ("Pedestrian", "rider", "VEHICLE")
    path = write_synthetic_yolo_dataset(tmp_path, clip_count=4, frame_count=8, class_names=names)
    report = run_evaluation("--data", path)
    assert (report["image_count"], report["unscored_classes"]) == (32, ["rider"])
    assert report["local"]["map50"] > 0.5
    assert report["best_local_only"] == report["local"]
    assert report["edge"] == report["edge_fixed_camera"]
    assert report["edge"]["cyclist_recall"] is None
    assert report["edge_moving_camera"] == {"map50": None, "cyclist_recall": None}


def test_removed_options_are_refused_with_their_cause():
    assert "whole frame" in run_command("evaluate", "--face-size", 30, expected_status=2).stderr
    assert "[8, 16, 32, 64]" in run_command("evaluate", "--epsilon", 9, expected_status=2).stderr


def test_dataset_without_a_class_of_the_model_is_invalid_input(tmp_path):
    path = write_synthetic_yolo_dataset(tmp_path, clip_count=1, frame_count=1, class_names=("cat", "dog", "cow"))
    assert "the model has only ['pedestrian'" in run_command("evaluate", "--data", path, expected_status=2).stderr


def test_corrupt_image_is_invalid_input(tmp_path):
    path = write_synthetic_yolo_dataset(tmp_path, clip_count=1, frame_count=2)
    (tmp_path / "images/clip0_1.bmp").write_bytes(b"BM")
    error_text = run_command("evaluate", "--data", path, expected_status=2).stderr
    assert "clip0_1.bmp: cannot be read as an image" in error_text
