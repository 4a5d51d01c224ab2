import json
from pathlib import Path

import numpy as np
import pytest
from PIL import ExifTags, Image

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.datasets.dataset import load_dataset
from dpsplit.detector.datasets.labelled_images import LabelledImage, build_boxes
from dpsplit.detector.frames import INPUT_SHAPE
from dpsplit.scenes.training_samples import select_training_sample
from tests.support.datasets import write_file, write_image

LABEL = "1 0.5 0.5 0.25 0.5"
EXPECTED_LABELS = np.array([[1, 96, 48, 160, 144]])
NAMES = "names: [person, bike]\n"


def write_yolo_dataset(directory, label=LABEL, table="val: images\n" + NAMES):
    write_image(directory / "images/a.jpg")
    write_file(directory / "labels/a.txt", label)
    return write_file(directory / "data.yaml", table)


def build_coco_document(**annotation):
    return {
        "images": [{"id": 7, "file_name": "a.jpg", "width": 512, "height": 384}],
        "categories": [{"id": 3, "name": "person"}, {"id": 9, "name": "bike"}],
        "annotations": [{"image_id": 7, "category_id": 9, "bbox": [192, 96, 128, 192]} | annotation],
    }


def assert_expected_content(path):
    dataset = load_dataset(path)
    assert dataset.class_names == ("person", "bike")
    (sequence,) = dataset.sequences
    assert sequence.images[0].read_frame().labels == pytest.approx(EXPECTED_LABELS)


@pytest.mark.parametrize(
    ("table", "image_name", "label_name"),
    [
        (
            "path: /exported/elsewhere\nval: images/val\ntest:\nnames:\n  1: bike\n  0: person",
            "images/val/a.jpg",
            "labels/val/a.txt",
        ),
        ("path: set\nval: [images]\n" + NAMES, "set/images/day/a.b.PNG", "set/labels/day/a.b.txt"),
        ("train: ../train/images\nval: ../valid/images\nnc: 2\n" + NAMES, "valid/images/a.jpg", "valid/labels/a.txt"),
        ("path: .\nValidation: list.txt\n" + NAMES, "images/Validation/a.jpg", "labels/Validation/a.txt"),
        ("\ufefftrain: .\\all\r\n" + NAMES, "all/a.jpg", "all/a.txt"),
    ],
    ids=["ultralytics", "nested", "roboflow", "cvat", "windows"],
)
def test_yolo_layouts_read_alike(tmp_path, table, image_name, label_name):
    write_image(tmp_path / image_name)
    write_file(tmp_path / label_name, LABEL)
    write_file(tmp_path / "list.txt", f"data/{image_name}\r\n\r\n")
    assert_expected_content(write_file(tmp_path / "data.yaml", table))


@pytest.mark.parametrize(
    "label",
    [
        f"\ufeff{LABEL}\r\n\r\n",
        "1.0\t.5  5e-1 0.25 0.5 ",
        f"{LABEL} 17",
        f"{LABEL}\n{LABEL}",
        "1 0.375 0.25 0.625 0.3 0.5 0.75",
    ],
)
def test_yolo_label_forms_read_alike(tmp_path, label):
    assert_expected_content(write_yolo_dataset(tmp_path, label))


def test_image_without_a_label_file_shows_no_object(tmp_path):
    write_image(tmp_path / "images/b.jpg")
    assert [len(sequence.images[0].labels) for sequence in load_dataset(write_yolo_dataset(tmp_path)).sequences] == [
        1,
        0,
    ]


@pytest.mark.parametrize(
    "label", ["2 .5 .5 .1 .1", "0 256 192 40 80", "0 .5 .5 .1", "bike .5 .5 .1 .1", "0 nan .5 .1 .1", "0 .5 .5 -.1 .1"]
)
def test_invalid_yolo_label_is_reported_with_its_file_and_line(tmp_path, label):
    with pytest.raises(InvalidInputError, match=f"a.txt: line 2 = '{label}'"):
        load_dataset(write_yolo_dataset(tmp_path, f"{LABEL}\n{label}"))


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ("val: absent\n" + NAMES, "val = 'absent'"),
        ("val: labels\n" + NAMES, "found 0 images"),
        ("val: images\nnc: 3\n" + NAMES, "nc = '3'"),
        ("val: images", "names = None"),
        (NAMES, "missing key val"),
        ("val: [", "data.yaml"),
    ],
)
def test_invalid_data_yaml_is_reported_with_its_key(tmp_path, table, message):
    with pytest.raises(InvalidInputError, match=message):
        load_dataset(write_yolo_dataset(tmp_path, table=table))


@pytest.mark.parametrize(
    ("annotation_name", "image_name"),
    [
        ("annotations/instances_val2017.json", "val2017/a.jpg"),
        ("annotations/instances_default.json", "images/default/a.jpg"),
        ("valid/_annotations.coco.json", "valid/a.jpg"),
        ("result.json", "images/a.jpg"),
    ],
)
@pytest.mark.parametrize(
    "annotation", [{}, {"bbox": [], "segmentation": [[192, 96, 320, 100, 200, 288]]}, {"image_id": "7", "iscrowd": 0}]
)
def test_coco_layouts_and_annotation_forms_read_alike(tmp_path, annotation_name, image_name, annotation):
    write_image(tmp_path / image_name)
    assert_expected_content(
        write_file(tmp_path / annotation_name, "\ufeff" + json.dumps(build_coco_document(**annotation)))
    )


def test_roboflow_parent_category_is_no_class_and_crowds_are_ignore_regions(tmp_path):
    document = build_coco_document()
    document["categories"] = [{"id": 0, "name": "street", "supercategory": "none"}] + [
        category | {"supercategory": "street"} for category in document["categories"]
    ]
    document["annotations"].append({"image_id": 7, "category_id": 3, "bbox": [0, 0, 64, 64], "iscrowd": 1})
    write_image(tmp_path / "a.jpg")
    path = write_file(tmp_path / "coco.json", json.dumps(document))
    assert_expected_content(path)
    frame = load_dataset(path).sequences[0].images[0].read_frame()
    assert frame.ignore_regions == pytest.approx(np.array([[0, 0, 0, 32, 32]]))


@pytest.mark.parametrize("annotation", [{"category_id": 1}, {"image_id": 1}, {"bbox": [1, 2, 3]}, {"bbox": "box"}])
def test_invalid_coco_annotation_is_reported_with_its_key(tmp_path, annotation):
    path = write_file(tmp_path / "coco.json", json.dumps(build_coco_document(**annotation)))
    with pytest.raises(InvalidInputError, match=rf"coco.json: .*annotations\[0\].{next(iter(annotation))}"):
        load_dataset(path)


def test_exif_orientation_is_applied_before_labels(tmp_path):
    path, exif = write_yolo_dataset(tmp_path), Image.Exif()
    exif[ExifTags.Base.Orientation] = 6
    write_image(tmp_path / "images/a.jpg", size=(384, 512), exif=exif)
    assert_expected_content(path)


def test_declared_sequence_is_one_clip_in_numeric_order(tmp_path):
    for number in (10, 2, 1):
        write_image(tmp_path / f"images/gate_{number}.png", color=(number, 0, 0))
    write_image(tmp_path / "empty.png", color=(99, 0, 0))
    write_file(
        tmp_path / "sequences.toml", '[[sequences]]\nimages = "gate_*"\nreference = "empty.png"\nframe_rate_hz = 7'
    )
    video, still = load_dataset(write_yolo_dataset(tmp_path)).sequences
    assert [image.read_frame().pixels[0, 0, 0] for image in video.images] == [1, 2, 10]
    assert (video.reference_path, video.frame_rate_hz) == (tmp_path / "empty.png", 7)
    assert (len(still.images), still.reference_path) == (1, None)


def test_sequence_with_two_image_sizes_is_refused(tmp_path):
    write_image(tmp_path / "images/gate_1.png")
    write_image(tmp_path / "images/gate_2.png", size=(384, 512))
    write_file(tmp_path / "sequences.toml", '[[sequences]]\nimages = "gate_*"')
    with pytest.raises(InvalidInputError, match=r"gate_2\.png: its size differs from that of .*gate_1\.png"):
        load_dataset(write_yolo_dataset(tmp_path))


def test_classes_are_mapped_by_name(tmp_path):
    dataset = load_dataset(write_yolo_dataset(tmp_path, f"{LABEL}\n0 .1 .1 .1 .1")).map_classes(["Bike", "bus"])
    assert dataset.count_labels() == {"Bike": 1}
    assert dataset.sequences[0].images[0].read_frame().labels == pytest.approx(EXPECTED_LABELS * [0, 1, 1, 1, 1])


@pytest.mark.parametrize(
    ("pattern", "lengths"), [("images/val", [3]), ("val/", [3]), ("Images/VAL", [3]), ("gate*", [2, 1])]
)
def test_sequence_pattern_for_a_directory_matches_the_images_in_it(tmp_path, pattern, lengths, caplog):
    root = tmp_path / "gates"  # The data set's own directory is no sequence.
    for name in ("gate1", "gate2", "still"):
        write_image(root / f"images/val/{name}.png")
        write_file(root / f"labels/val/{name}.txt", "0 0.5 0.5 0.2 0.2")
    write_file(root / "sequences.toml", f"[[sequences]]\nimages = '{pattern}'\n")
    dataset = load_dataset(write_file(root / "data.yaml", "val: images/val\nnames: [cyclist]\n"))
    assert [len(sequence.images) for sequence in dataset.sequences] == lengths
    assert not caplog.records


@pytest.mark.parametrize("file_name", ["val.json", "data.yaml"])
@pytest.mark.parametrize(
    ("working_directory", "prefix"),
    [
        (".", "gate_surveys/gates/"),
        ("gate_surveys/gates", ""),
        ("gate_surveys/gates/images", "../"),
        (".", "gate_link/"),
    ],
)
def test_sequence_pattern_ignores_the_parents_of_a_relative_path(
    tmp_path, monkeypatch, file_name, working_directory, prefix
):
    root, names = tmp_path / "gate_surveys/gates", ("gate1", "gate2", "still")
    for name in names:
        write_image(root / f"images/{name}.png")
        write_file(root / f"labels/{name}.txt", "0 0.5 0.5 0.2 0.2")
    document = {
        "images": [{"id": index, "file_name": f"{name}.png"} for index, name in enumerate(names)],
        "categories": [{"id": 1, "name": "cyclist"}],
        "annotations": [{"image_id": 0, "category_id": 1, "bbox": [1, 1, 5, 5]}],
    }
    write_file(root / "val.json", json.dumps(document))
    write_file(root / "data.yaml", f"path: {root}\nval: images\nnames: [cyclist]\n")
    write_file(root / "sequences.toml", "[[sequences]]\nimages = 'gate*'\n")
    (tmp_path / "gate_link").symlink_to(root)
    monkeypatch.chdir(tmp_path / working_directory)
    assert [len(sequence.images) for sequence in load_dataset(Path(prefix + file_name)).sequences] == [2, 1]


def test_sequence_pattern_that_matches_only_other_files_is_reported(tmp_path, caplog):
    write_image(tmp_path / "images/a.png")
    write_file(tmp_path / "labels/a.txt", "0 0.5 0.5 0.2 0.2")
    write_file(tmp_path / "sequences.toml", "[[sequences]]\nimages = 'labels'\n")
    load_dataset(write_file(tmp_path / "data.yaml", "val: images\nnames: [cyclist]\n"))
    assert "images = 'labels' matches no image" in caplog.text


def test_training_sample_keeps_the_detail_of_the_detectors_input(tmp_path):
    pixels = np.random.default_rng(0).integers(256, size=INPUT_SHAPE, dtype=np.uint8)
    Image.fromarray(pixels).save(tmp_path / "a.png")
    image = LabelledImage(tmp_path / "a.png", build_boxes([]), build_boxes([]))
    np.testing.assert_array_equal(select_training_sample([image], LabelledImage.read_frame).pairs, [(pixels, pixels)])


@pytest.mark.parametrize("class_index", [1, 2])
def test_classes_with_one_name_are_merged(tmp_path, class_index):
    table = "val: images\nnames: [person, bike, Bike]"
    assert_expected_content(write_yolo_dataset(tmp_path, f"{class_index}{LABEL[1:]}", table))


@pytest.mark.parametrize("file_name", ["a.jpg", "other_video/a.jpg"])
def test_two_coco_images_with_one_file_are_refused(tmp_path, file_name):
    write_image(tmp_path / "a.jpg")
    document = build_coco_document()
    document["images"].append({"id": 8, "file_name": file_name})
    with pytest.raises(InvalidInputError, match=r"images\[0\] and images\[1\] are both"):
        load_dataset(write_file(tmp_path / "train.json", json.dumps(document)))


@pytest.mark.parametrize("image_directory", ["checkout/set", "cache/blobs"])
def test_coco_file_may_be_a_symbolic_link(tmp_path, image_directory):
    target_path = write_file(tmp_path / "cache/blobs/0123", json.dumps(build_coco_document()))
    (link_path := tmp_path / "checkout/set/train.json").parent.mkdir(parents=True)
    link_path.symlink_to(target_path)
    write_image(tmp_path / image_directory / "a.jpg")
    assert_expected_content(link_path)
