import base64

import numpy as np
import pytest
import tomli_w
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.frames import INPUT_SCALE, Letterbox, encode_png
from dpsplit.device.source.calibration import (
    Mask,
    build_calibration,
    find_calibration,
    load_calibration,
    parse_mask,
    save_calibration,
)

letterboxes = st.builds(Letterbox, st.integers(64, 900), st.integers(64, 700), st.sampled_from([1, 1, 0.5, 64 / 45]))


def find_influenced_pixels(calibration, x, y, width, height):
    """Return the rows and columns of the input that change with the rectangle, through the production resampler."""
    image = np.zeros((calibration.source_height, calibration.source_width, 3), np.uint8)
    background = calibration.letterbox.resize_image(image, INPUT_SCALE)
    image[y : y + height, x : x + width] = 255
    return np.nonzero((calibration.letterbox.resize_image(image, INPUT_SCALE) != background).any(axis=2))


def find_visible_pixels(calibration):
    return calibration.build_view(fps=15, warp_secret=None).find_visible_pixels()


@given(letterboxes, st.data())
def test_mask_covers_every_pixel_that_its_source_pixels_reach(letterbox, data):
    x, y = (data.draw(st.integers(0, size - 1)) for size in (letterbox.source_width, letterbox.source_height))
    width = data.draw(st.integers(1, letterbox.source_width - x))
    height = data.draw(st.integers(1, letterbox.source_height - y))
    calibration = build_calibration(letterbox, (Mask(x=x, y=y, width=width, height=height),))
    is_visible = find_visible_pixels(calibration)
    assert not is_visible[find_influenced_pixels(calibration, x, y, width, height)].any()
    content = find_influenced_pixels(calibration, 0, 0, letterbox.source_width, letterbox.source_height)
    corners = letterbox.map_boxes_to_input(np.array([[x, y, x + width, y + height]]))[0]
    assert 0 < (~is_visible[content]).sum() <= np.prod((corners[2:] - corners[:2] + 2) * INPUT_SCALE)


@pytest.mark.parametrize("size", [(32, 24), (96, 72), (160, 120), (171, 128), (320, 240), (704, 16)])
def test_mask_edge_at_every_column_is_covered(size):
    letterbox = Letterbox(*size)
    for x in range(size[0]):
        calibration = build_calibration(letterbox, (Mask(x=x, y=0, width=1, height=size[1]),))
        assert not find_visible_pixels(calibration)[find_influenced_pixels(calibration, x, 0, 1, size[1])].any(), x


@pytest.mark.parametrize("letterbox", [Letterbox(1280, 720), Letterbox(1080, 1920), Letterbox(1920, 1080, 2)])
def test_other_source_geometry_is_refused(letterbox):
    with pytest.raises(InvalidInputError, match="calibrated or started with 1920 x 1080"):
        build_calibration(Letterbox(1920, 1080)).check_geometry(letterbox)


def test_saved_calibration_keeps_its_masks_and_gives_no_notice(tmp_path, caplog):
    calibration = build_calibration(Letterbox(160, 96), (parse_mask("0, 0, 9, 9"),))
    save_calibration(tmp_path / "calibration.toml", calibration)
    assert load_calibration(tmp_path / "calibration.toml") == calibration
    assert not caplog.text


REFERENCE_PNG = base64.b64encode(encode_png(np.zeros((192, 256, 3), np.uint8))).decode()
ROW_SIZES = ({"size_pixels": 11, "row": 100}, {"size_pixels": 33, "row": 400})


@pytest.mark.parametrize(
    "table",
    [
        {"format_version": 1, "face_size_pixels": 40},
        {"format_version": 1, "face_size_pixels": 40, "reference_png": REFERENCE_PNG},
        {"format_version": 2, "face_sizes_by_row": ROW_SIZES, "is_fixed": True, "region_excess": 1.7},
    ],
)
def test_earlier_calibration_opens_whole_keeps_its_masks_and_gives_a_notice(tmp_path, caplog, table):
    table = table | {"source_width": 640, "source_height": 480, "masks": ({"x": 0, "y": 0, "width": 5, "height": 5},)}
    (tmp_path / "calibration.toml").write_text(tomli_w.dumps(table))
    calibration = load_calibration(tmp_path / "calibration.toml")
    assert calibration.model_dump(exclude_unset=True) == table
    assert calibration.build_view(fps=15, warp_secret=None).masks == ((0, 0, 2, 2),)
    assert caplog.text.count("face sizes are not used") == 1


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("format_version = 5", "format_version = 5"),
        ("masks = [{x = 60, y = 0, width = 5, height = 5}]", "leaves the frame of 64 x 48"),
        ("face_size = 3", "face_size = 3: unknown key"),
    ],
)
def test_invalid_calibration_names_the_file_and_key(tmp_path, line, message):
    path = tmp_path / "calibration.toml"
    path.write_text(f"source_width = 64\nsource_height = 48\nface_size_pixels = 9\n{line}\n")
    with pytest.raises(InvalidInputError, match=f"calibration.toml: .*{message}"):
        load_calibration(path)


@pytest.mark.parametrize("argument", ["etc", "etc/dpsplit.toml"])
@pytest.mark.parametrize(("first_name", "second_name"), [("fleet", "etc"), ("etc", "fleet")])
def test_masks_apply_beside_a_linked_configuration_or_its_target(tmp_path, argument, first_name, second_name):
    for name in ("fleet", "etc"):
        (tmp_path / name).mkdir()
    (tmp_path / "fleet/dpsplit.toml").touch()
    (tmp_path / "etc/dpsplit.toml").symlink_to("../fleet/dpsplit.toml")
    calibration = build_calibration(Letterbox(64, 64), (parse_mask("0,0,9,9"),))
    for name in (first_name, second_name):
        save_calibration(tmp_path / name / "calibration.toml", calibration)
        assert (path := find_calibration(tmp_path / argument)) and load_calibration(path) == calibration
    save_calibration(tmp_path / second_name / "calibration.toml", build_calibration(Letterbox(64, 64)))
    with pytest.raises(InvalidInputError, match="differ"):
        find_calibration(tmp_path / argument)
