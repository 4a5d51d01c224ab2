import numpy as np
import pytest

from dpsplit.detector.frames import Letterbox
from dpsplit.detector.gradients import FrameLabels
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.training import training_data
from dpsplit.device.training.training_data import TrainingFrame, UpdateSource
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.scenes.training_samples import render_training_sample
from tests.support.approval import build_trained_model

PAIRS = render_training_sample(1, is_moving=False).pairs
MODEL = load_packaged_model()
MECHANISM = UpdateMechanism(
    clip_norm=1e-6, noise_multiplier=2, planned_count=200, value_count=len(MODEL.get_trainable_vector())
)


def build_source(label_directory=None, network_name="large"):
    return UpdateSource(load_graphs(), label_directory, Letterbox(512, 192), network_name)


@pytest.mark.parametrize("frame_count", [1, 4])
def test_update_has_the_same_norm_for_any_number_of_frames(frame_count):
    frames = [TrainingFrame(*pair, index, None) for index, pair in enumerate(PAIRS[:frame_count])]
    norm = np.linalg.norm(build_source().compute_update(MODEL, frames, MECHANISM))
    assert 0.9 * MECHANISM.clip_steps < norm <= MECHANISM.clip_steps


@pytest.mark.parametrize(("network_name", "expected_names"), [("large", ["large", "small"]), ("small", ["small"])])
def test_board_trains_the_networks_that_it_can_afford(network_name, expected_names):
    frames = [TrainingFrame(*pair, index, None) for index, pair in enumerate(PAIRS[:3])]
    update = build_source(network_name=network_name).compute_update(MODEL, frames, MECHANISM)
    model = MODEL.replace_trainable_vector(np.sign(update))
    assert [
        name for name in model.network_names if model.select_network(name).get_trainable_vector().any()
    ] == expected_names


def test_labels_come_from_the_frame_or_the_directory_or_the_base_model(tmp_path, monkeypatch):
    used_labels, teachers, own_labels = [], [], np.array([[0, 10, 10, 30, 50]], np.float32)
    teacher_labels, build_examples = [FrameLabels(own_labels[:0], own_labels)], training_data.build_examples
    monkeypatch.setattr(training_data, "label_frames", lambda teacher, _: teachers.append(teacher) or teacher_labels)
    monkeypatch.setattr(
        training_data,
        "build_examples",
        lambda network, sample: used_labels.append(sample.labels) or build_examples(network, sample),
    )
    (tmp_path / "5.txt").write_bytes(b"\xef\xbb\xbf1 0.5 0.5 0.5 1.0\r\n\r\n")
    for index, labels in [(5, own_labels), (5, None), (6, None)]:
        build_source(tmp_path).compute_update(
            build_trained_model(), [TrainingFrame(*PAIRS[0], index, labels)], MECHANISM
        )
    assert used_labels[0][0].boxes is own_labels
    assert used_labels[1][0].boxes.tolist() == [[1, 64, 48, 192, 144]]
    assert used_labels[2] is teacher_labels
    assert [teacher.model.get_trainable_vector().any() for teacher in teachers] == [False]
