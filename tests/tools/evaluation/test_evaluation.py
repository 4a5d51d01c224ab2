from dpsplit.detector.datasets.dataset import Dataset, ImageSequence
from dpsplit.detector.datasets.labelled_images import LabelledImage, build_boxes
from dpsplit.tools.evaluation.footage import list_dataset_footage
from tests.support.datasets import write_image


def test_each_frame_of_a_long_sequence_is_scored_once_after_a_warm_up(tmp_path):
    path = write_image(tmp_path / "frame.bmp", size=(4, 3))
    images = [LabelledImage(path, build_boxes([(index, 0, 0, 1, 1)]), build_boxes([])) for index in range(650)]
    scored_indexes = []
    for footage in list_dataset_footage(Dataset(tmp_path, None, (), [ImageSequence(images)])):
        labels = [frame.labels for frame in footage.generate_frames()]
        assert labels[:120] == [None] * 120
        scored_indexes += [boxes[0, 0] for boxes in labels[120:]]
    assert scored_indexes == list(range(650))


def test_warm_up_shows_the_reference(tmp_path):
    images = [LabelledImage(write_image(tmp_path / "frame.bmp"), build_boxes([]), build_boxes([]))] * 2
    sequence = ImageSequence(images, write_image(tmp_path / "empty.bmp", color=(99, 0, 0)), is_fixed=True)
    (footage,) = list_dataset_footage(Dataset(tmp_path, None, (), [sequence]))
    assert [frame.pixels[0, 0, 0] for frame in footage.generate_frames()] == [99] * 450 + [0, 0]
