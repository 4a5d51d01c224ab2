"""A decoded frame with its geometry, as YUV planes for the detector or as RGB for a person."""

import functools
from typing import NamedTuple

import av
import numpy as np
from av.video.plane import VideoPlane
from av.video.reformatter import ColorRange, VideoReformatter

from dpsplit.detector.frames import Letterbox, Pixels
from dpsplit.detector.images import PlanarImage, get_yuv_color_space

# The bits of an orientation
_TRANSPOSED = 1
_ROWS_REVERSED = 2
_COLUMNS_REVERSED = 4
_YUV_FORMAT_NAMES = ("yuv420p", "yuvj420p", "yuv422p", "yuvj422p", "yuv444p", "yuvj444p")

_get_letterbox = functools.lru_cache(maxsize=32)(Letterbox)


class Picture(NamedTuple):
    frame: av.VideoFrame  # as stored, not upright
    orientation: int
    letterbox: Letterbox  # of the upright picture
    reformatter: VideoReformatter  # shared by a source's pictures, so only one thread may convert them

    def to_planar_image(self) -> PlanarImage:
        """Return upright views of the decoder's planes. Only a format other than 8-bit planar YUV is converted."""
        frame = self.frame
        format_name = frame.format.name
        if format_name not in _YUV_FORMAT_NAMES:
            return PlanarImage.from_rgb(self.to_rgb())
        luma, blue, red = map(self._turn_upright, map(_view_plane, frame.planes))
        is_full_range = frame.color_range == ColorRange.JPEG or format_name.startswith("yuvj")
        return PlanarImage((luma, blue, red), get_yuv_color_space(int(frame.colorspace), is_full_range))

    def to_rgb(self) -> Pixels:
        """Return the upright image as a view of three contiguous planes."""
        green, blue, red = map(_view_plane, convert_to_rgb(self.frame, self.reformatter, "gbrp").planes)
        return self._turn_upright(np.array([red, green, blue]).transpose(1, 2, 0))

    def _turn_upright(self, image: Pixels) -> Pixels:
        if not self.orientation:
            return image
        if self.orientation & _TRANSPOSED:
            image = image.swapaxes(0, 1)
        row_step = -1 if self.orientation & _ROWS_REVERSED else 1
        column_step = -1 if self.orientation & _COLUMNS_REVERSED else 1
        return image[::row_step, ::column_step]


class PictureBuilder:
    """Gives all frames of one file or connection the same orientation: `orientation`, or that of the first frame."""

    def __init__(self, orientation: int | None) -> None:
        self._orientation = orientation
        self._reformatter = VideoReformatter()

    def build_picture(self, frame: av.VideoFrame, pixel_aspect_ratio: float) -> Picture:
        if self._orientation is None:
            self._orientation = _read_orientation(frame)
        if self._orientation & _TRANSPOSED:
            letterbox = _get_letterbox(frame.height, frame.width, pixel_aspect_ratio**-1)
        else:
            letterbox = _get_letterbox(frame.width, frame.height, pixel_aspect_ratio)
        return Picture(frame, self._orientation, letterbox, self._reformatter)


def convert_to_rgb(frame: av.VideoFrame, reformatter: VideoReformatter, format_name: str) -> av.VideoFrame:
    # The default, bilinear interpolation of chroma would carry a masked area's color into neighboring rows.
    return reformatter.reformat(frame, format=format_name, interpolation="POINT", threads=1)


def _view_plane(plane: VideoPlane) -> Pixels:
    return np.ndarray((plane.height, plane.width), np.uint8, plane, strides=(plane.line_size, 1))  # type: ignore[arg-type]


def _read_orientation(frame: av.VideoFrame) -> int:
    if (display_matrix := frame.side_data.get("DISPLAYMATRIX")) is None:
        return 0
    # Unlike `frame.rotation`, the matrix includes mirroring.
    matrix = np.frombuffer(bytes(display_matrix), np.int32).reshape(3, 3)[:2, :2]
    if is_transposed := abs(matrix[0, 1]) > abs(matrix[0, 0]):
        matrix = matrix[::-1]
    return int(
        _TRANSPOSED * is_transposed + _ROWS_REVERSED * (matrix[1, 1] < 0) + _COLUMNS_REVERSED * (matrix[0, 0] < 0)
    )
