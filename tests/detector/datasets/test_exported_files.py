"""Files as annotation tools and cameras write them: each is read correctly, or its fault is named."""

import json
import os

import cv2
import numpy as np
import pytest
from PIL import ExifTags, Image

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.datasets.dataset import load_dataset
from dpsplit.detector.datasets.labelled_images import read_image, read_image_size
from dpsplit.detector.datasets.yolo_format import read_yolo
from tests.detector.datasets.test_datasets import (
    LABEL,
    NAMES,
    assert_expected_content,
    build_coco_document,
    write_yolo_dataset,
)
from tests.support.datasets import write_file, write_image


def build_exif(orientation):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = orientation
    return exif


@pytest.mark.parametrize(("size", "orientation"), [((512, 384), 6), ((512, 512), 1)])
def test_coco_size_of_another_shape_than_the_image_is_refused(tmp_path, size, orientation):
    write_image(tmp_path / "a.jpg", size=size, exif=build_exif(orientation))
    with pytest.raises(InvalidInputError, match=r"images\[0\] has width = 512 and height = 384, but .*a.jpg is"):
        load_dataset(write_file(tmp_path / "coco.json", json.dumps(build_coco_document())))


@pytest.mark.parametrize(("size", "orientation"), [((384, 512), 6), ((1024, 768), 1)])
def test_coco_size_may_be_that_of_the_upright_or_scaled_image(tmp_path, size, orientation):
    write_image(tmp_path / "a.jpg", size=size, exif=build_exif(orientation))
    assert_expected_content(write_file(tmp_path / "coco.json", json.dumps(build_coco_document())))


def test_rotation_of_a_coco_box_is_applied(tmp_path):
    write_image(tmp_path / "a.jpg")
    document = build_coco_document(bbox=[160, 128, 192, 128], attributes={"occluded": False, "rotation": 90.0})
    assert_expected_content(write_file(tmp_path / "coco.json", json.dumps(document)))


@pytest.mark.parametrize(
    ("annotation", "cause"), [({"bbox_mode": 0}, "bbox_mode = 0"), ({"bbox": [0.3, 0.2, 0.2, 0.5]}, "not fractions")]
)
def test_coco_box_in_other_units_is_refused(tmp_path, annotation, cause):
    with pytest.raises(InvalidInputError, match=cause):
        load_dataset(write_file(tmp_path / "coco.json", json.dumps(build_coco_document(**annotation))))


@pytest.mark.parametrize(
    ("image_name", "label_name"),
    [("a b.jpg", "a%20b.txt"), ("a%20b.jpg", "a b.txt"), ("\u00e9.jpg", "e\u0301.txt"), ("Gate.JPG", "gate.TXT")],
)
def test_label_file_matches_another_spelling_of_its_image_name(tmp_path, image_name, label_name, caplog):
    write_image(tmp_path / "images" / image_name)
    write_file(tmp_path / "labels" / label_name, LABEL)
    assert_expected_content(write_file(tmp_path / "data.yaml", "val: images\n" + NAMES))
    assert not caplog.records


@pytest.mark.parametrize(
    ("image_name", "label_name"),
    [("images/Night/a.jpg", "labels/night/a.txt"), ("images/a.jpg", "Labels/a.txt"), ("Images/a.jpg", "Labels/a.txt")],
)
def test_label_directory_matches_in_another_letter_case(tmp_path, image_name, label_name):
    write_image(tmp_path / image_name)
    write_file(tmp_path / label_name, LABEL)
    assert_expected_content(write_file(tmp_path / "data.yaml", "val: images\n" + NAMES))


def test_hidden_directory_holds_no_images(tmp_path):
    for name in "a.jpg", ".ipynb_checkpoints/a-checkpoint.jpg":
        write_image(tmp_path / "images" / name)
    write_file(tmp_path / "labels/a.txt", LABEL)
    assert len(read_yolo(write_file(tmp_path / "data.yaml", "val: images\n" + NAMES), None).images) == 1


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("labels/1f3a-b.txt", LABEL, "1 label files match no image"),
        ("labels/a.txt", f"{LABEL}\n0 1.3 0.5 0.1 0.1", "dropped 1 labels"),
        ("sequences.toml", '[[sequences]]\nimages = "gate/*"', "images = 'gate/*' matches no image"),
    ],
)
def test_input_that_matches_nothing_is_reported(tmp_path, name, content, message, caplog):
    path = write_yolo_dataset(tmp_path)
    write_file(tmp_path / name, content)
    assert_expected_content(path)
    assert message in caplog.text


@pytest.mark.parametrize("suffix", ["png", "tif"])
@pytest.mark.parametrize("channel_count", [1, 3])
@pytest.mark.parametrize("bit_count", [10, 12, 16])
def test_sixteen_bit_image_keeps_its_brightness(tmp_path, bit_count, channel_count, suffix):
    pixels = np.random.default_rng(0).integers(256, size=(6, 8, channel_count), dtype=np.uint16)
    cv2.imwrite(path := tmp_path / f"a.{suffix}", pixels[..., ::-1] << (bit_count - 8))
    np.testing.assert_array_equal(read_image(path), np.broadcast_to(pixels, (6, 8, 3)))


@pytest.mark.parametrize("suffix", ["png", "tif"])
@pytest.mark.parametrize("dtype", [np.uint8, np.uint16])
def test_orientation_is_applied_once_in_every_format(tmp_path, suffix, dtype):
    pixels = np.arange(48, dtype=dtype).reshape(6, 8)
    Image.fromarray(pixels).save(path := tmp_path / f"a.{suffix}", exif=build_exif(6), compression="tiff_lzw")
    np.testing.assert_array_equal(np.asarray(read_image(path))[..., 0], np.rot90(pixels, -1))
    assert read_image_size(path) == (6, 8)


@pytest.mark.parametrize("entry", ["street-3/images", "/content/street-3/images", "..\\street-3\\images"])
def test_split_path_may_begin_with_the_directory_of_the_data_set(tmp_path, entry):
    assert_expected_content(write_yolo_dataset(tmp_path / "street-3", table=f"val: {entry}\n{NAMES}"))


def test_symbolic_link_cycle_adds_no_image(tmp_path):
    path = write_yolo_dataset(tmp_path)
    for name in ("first", "second"):
        (tmp_path / "images" / name).symlink_to(tmp_path / "images")
    assert_expected_content(path)


@pytest.mark.parametrize("name", ["data.yaml", "labels/a.txt", "list.txt", "sequences.toml", "coco.json"])
def test_oversized_file_is_refused(tmp_path, name):
    path = write_yolo_dataset(tmp_path, table="val: list.txt\n" + NAMES)
    write_file(tmp_path / "list.txt", "images/a.jpg")
    os.truncate(write_file(tmp_path / name, ""), 3 * 2**30)
    with pytest.raises(InvalidInputError, match=f"{name}: .*larger than"):
        load_dataset(tmp_path / name if name == "coco.json" else path)


def test_oversized_image_is_refused(tmp_path):
    Image.new("1", (9000, 9000)).save(tmp_path / "a.png")
    with pytest.raises(InvalidInputError, match="9000 x 9000 pixels"):
        read_image(tmp_path / "a.png")


@pytest.mark.parametrize("key", ["names", "nc", "path", "val"])
def test_exponentially_large_yaml_value_gets_a_short_message(tmp_path, key):
    aliases = "".join(f"a{level + 1}: &a{level + 1} [*a{level}, *a{level}]\n" for level in range(18))
    with pytest.raises(InvalidInputError, match=rf"data.yaml: {key} = .{{1,200}}$"):
        load_dataset(write_yolo_dataset(tmp_path, table=f"val: images\n{NAMES}a0: &a0 [x]\n{aliases}{key}: *a18"))


@pytest.mark.parametrize("name", ["data.yaml", "coco.json"])
def test_deeply_nested_file_is_refused(tmp_path, name):
    with pytest.raises(InvalidInputError, match=f"{name}: .*recursion"):
        load_dataset(write_file(tmp_path / name, '{"info": ' + "[" * 100_000))
