import numpy as np
import pytest
from PIL import Image

from dpsplit.detector.frames import Letterbox


@pytest.mark.parametrize("size", [(768, 576), (640, 360), (1920, 1080), (320, 180), (256, 192), (5120, 3840)])
@pytest.mark.parametrize("input_scale", [1, 2])
def test_smooth_image_is_resized_as_by_a_box_filter(size, input_scale):
    colors, letterbox = np.random.default_rng(0).integers(0, 256, (4, 5, 3), np.uint8), Letterbox(*size)
    image = Image.fromarray(colors).resize(size, Image.Resampling.BILINEAR)
    width, height, left, top = (value * input_scale for value in (*letterbox.content_size, *letterbox.offset))
    expected = np.asarray(image.resize((width, height), Image.Resampling.BOX)).astype(int)
    assert (
        abs(letterbox.resize_image(image, input_scale)[top : top + height, left : left + width] - expected).max() <= 8
    )


@pytest.mark.parametrize("factor", [2, 3, 17])
def test_whole_factor_gives_the_rounded_mean_of_each_block(factor):
    image = np.random.default_rng(0).integers(240, 256, (192 * factor, 256 * factor, 3), np.uint8)
    means = image.reshape(192, factor, 256, factor, 3).mean((1, 3))
    assert (Letterbox(256 * factor, 192 * factor).resize_image(image) == np.floor(means + 0.5)).all()


@pytest.mark.parametrize("width", [320, 384, 640, 704, 768])
@pytest.mark.parametrize("input_scale", [1, 2])
def test_source_column_reaches_only_input_columns_that_it_overlaps(width, input_scale):
    letterbox, input_width = Letterbox(width, 3), 256 * input_scale
    for column in range(width - 25, width):
        image = np.zeros((3, width, 3), np.uint8)
        image[:, column] = 255
        for index in np.flatnonzero(letterbox.resize_image(image, input_scale)[95 * input_scale, :, 0]):
            assert column * input_width < (index + 1) * width
            assert index * width < (column + 1) * input_width
