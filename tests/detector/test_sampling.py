import av
import numpy as np
import pytest
from PIL import Image

from dpsplit.detector.background import stack_blocks
from dpsplit.detector.frames import Letterbox, get_planes
from dpsplit.detector.images import PlanarImage, get_yuv_color_space
from dpsplit.detector.sampling import fit_image, resize_image
from dpsplit.detector.view import CameraView
from dpsplit.detector.warp import SecretWarp
from dpsplit.device.source.calibration import Calibration, Mask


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


def draw_planes(width, height, seed=0):
    shapes = [(height, width)] + [((height + 1) // 2, (width + 1) // 2)] * 2
    return tuple(np.random.default_rng([seed, index]).integers(0, 256, shapes[index], np.uint8) for index in range(3))


def wrap_planes(planes):
    return PlanarImage(tuple(planes), get_yuv_color_space(2, False))


@pytest.mark.parametrize("matrix_coefficients", [1, 2, 4, 5, 6, 7, 9])
@pytest.mark.parametrize("is_full_range", [False, True])
def test_yuv_has_the_colors_of_ffmpeg(matrix_coefficients, is_full_range):
    planes = np.random.default_rng(0).integers(0, 256, (3, 384, 512), np.uint8) // 2 + 64
    frame = av.VideoFrame.from_ndarray(planes, format="yuv444p")
    frame.colorspace = matrix_coefficients
    frame.color_range = 1 + is_full_range
    image = PlanarImage(tuple(planes), get_yuv_color_space(matrix_coefficients, is_full_range))
    assert abs(resize_image(image, Letterbox(512, 384)) - frame.to_ndarray(format="rgb24").astype(int)).max() <= 1


@pytest.mark.parametrize("size", [(320, 240), (641, 361), (1920, 1080), (2560, 1440)])
@pytest.mark.parametrize(
    "turn_plane", [np.transpose, np.fliplr, np.rot90, np.flipud, lambda plane: plane.repeat(2, 1)[:, ::2]]
)
def test_strided_view_reads_like_its_copy(size, turn_plane):
    planes = [turn_plane(plane) for plane in draw_planes(*size)]
    letterbox = Letterbox(*planes[0].shape[::-1])
    expected = resize_image(wrap_planes(plane.copy() for plane in planes), letterbox)
    np.testing.assert_array_equal(resize_image(wrap_planes(planes), letterbox), expected)
    np.testing.assert_array_equal(resize_image(wrap_planes([*planes[:2], planes[2].copy()]), letterbox), expected)


@pytest.mark.parametrize("size", [(160, 120), (352, 288), (641, 361), (768, 576), (1280, 720), (2560, 1440)])
@pytest.mark.parametrize("is_mirrored", [False, True])
def test_chroma_of_a_masked_pixel_reaches_no_input_pixel(size, is_mirrored):
    generator = np.random.default_rng(size)
    corners = generator.integers(0, np.subtract(size, 30), (20, 2)).tolist()
    masks = tuple(Mask(x=x, y=y, width=7 + index, height=27 - index) for index, (x, y) in enumerate(corners))
    calibration = Calibration(source_width=size[0], source_height=size[1], masks=masks)
    warp = SecretWarp(calibration.build_view(fps=15, warp_secret=b"a"))
    orient_plane = np.flip if is_mirrored else np.asarray
    is_masked = np.zeros(size[::-1], bool)
    for mask in masks:
        is_masked[mask.y : mask.y + mask.height, mask.x : mask.x + mask.width] = True
    rows, columns = orient_plane(is_masked).nonzero()
    planes = draw_planes(*size)
    other_planes = draw_planes(*size)
    for plane, factor in zip(other_planes, (1, 2, 2), strict=True):
        plane[rows // factor, columns // factor] ^= 128
    image, other_image = (wrap_planes(map(orient_plane, each)) for each in (planes, other_planes))
    for convert_image in (warp.transform_frame, warp.mask_frame):
        np.testing.assert_array_equal(convert_image(image), convert_image(other_image))


def test_smaller_input_is_a_subset_of_the_larger_one():
    warp = SecretWarp(CameraView(fps=15, warp_secret=b"a", letterbox=Letterbox(640, 350), masks=((9, 40, 30, 77),)))
    image = wrap_planes(draw_planes(640, 350))
    np.testing.assert_array_equal(warp.transform_frame(image, 1), warp.transform_frame(image)[::2, ::2])


@pytest.mark.parametrize("input_scale", [1, 2])
@pytest.mark.parametrize("masks", [(), ((9, 40, 30, 77),), ((0, 0, 256, 192),)])
def test_stacked_frame_has_the_pixels_of_the_planar_one(input_scale, masks):
    view = CameraView(fps=15, warp_secret=b"a", letterbox=Letterbox(640, 345), masks=masks)
    warp = SecretWarp(view)
    for seed in range(2):
        image = fit_image(wrap_planes(draw_planes(640, 345, seed)), view.letterbox)
        planes = get_planes(warp.transform_frame(image, input_scale))
        frame = warp.stack_frame(image, input_scale)
        np.testing.assert_array_equal(frame.blocks, stack_blocks(planes))
        np.testing.assert_array_equal(frame.planes, planes[:, ::input_scale, ::input_scale])


def test_planes_of_another_size_are_refused():
    with pytest.raises(ValueError, match=r"must have the shape \(360, 640\), got \(240, 320\)"):
        fit_image(wrap_planes(draw_planes(320, 240)), Letterbox(640, 360))
