"""A video of the frames with the device's and the feed's boxes.

Drawing and encoding take a time that depends on the content, so they run in a process of their own, which no slot
waits for.
"""

import colorsys
import contextlib
import fractions
import functools
import logging
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import av
from av.video.reformatter import ColorRange, Colorspace, VideoReformatter
from PIL import Image, ImageDraw, ImageFont

from dpsplit.common.child_process import ParentConnection, start_child
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.detector.boxes import fuse_reply
from dpsplit.detector.frames import Letterbox, Pixels
from dpsplit.detector.replies import decode_reply
from dpsplit.device.camera.result_files import create_private_file
from dpsplit.device.camera.results import Box, ResultFormat
from dpsplit.device.frames import DetectionResult
from dpsplit.device.problem_log import ProblemLog
from dpsplit.device.source.memory import lock_memory
from dpsplit.device.source.video import VideoSource, read_frames

_TIME_BASE = fractions.Fraction(1, 90_000)
_MIN_PTS_STEP = 90  # 1 ms, the resolution of Matroska
_MAX_BACKLOG_FRAME_COUNT = 48
_NICENESS = 5
_FIRST_HUE, _HUE_STEP = 0.14, 0.382  # the golden ratio keeps the hues of any number of classes apart

_logger = logging.getLogger(__name__)
_load_font = functools.cache(ImageFont.load_default)


class _Annotation(NamedTuple):
    result: DetectionResult
    image: Pixels | None  # None if the child decodes the file itself


def check_video_path(path: Path) -> None:
    if path.suffix.lower() not in (".mp4", ".mkv", ".mov"):
        raise InvalidInputError(f"{path}: an annotated video's name ends in .mp4, .mkv or .mov")


@contextlib.asynccontextmanager
async def start_annotator(
    path: Path, source: VideoSource, result_format: ResultFormat, *, fps: float
) -> AsyncIterator[Callable[[DetectionResult, Pixels | None], None]]:
    """Yield a function that appends one frame. The end of the block waits until the video is complete."""
    problems = ProblemLog(_logger)

    def add_frame(result: DetectionResult, image: Pixels | None) -> None:
        if image is not None and child.backlog_bytes > _MAX_BACKLOG_FRAME_COUNT * image.nbytes:
            problems.log_problem(f"{path}: the video omits frames, because its encoder is too slow")
        else:
            child.send_message(_Annotation(result, image))

    create_private_file(path)
    recording = None if source.is_live else source
    async with start_child(_write_video, path, recording, result_format, fps, niceness=_NICENESS) as child:
        try:
            yield add_frame
        finally:
            await child.read_result()


def _write_video(
    parent: ParentConnection, path: Path, recording: VideoSource | None, result_format: ResultFormat, fps: float
) -> None:
    lock_memory()
    frames = read_frames(recording, None, threading.Event()) if recording else iter(())
    with open_video_writer(path, result_format.letterbox, fps) as write_image:
        for result, image in parent.read_messages():
            if image is None:
                image = next(frame.image for frame in frames if frame.frame_index == result.frame_index)
            write_image(draw_result(result, image, result_format), result.timestamp_s)


@contextlib.contextmanager
def open_video_writer(path: Path, letterbox: Letterbox, fps: float) -> Iterator[Callable[[Image.Image, float], None]]:
    """Yield a function that appends an image, at a timestamp in seconds, to an H.264 video."""
    first_timestamp_s, last_pts, reformatter = None, -_MIN_PTS_STEP, VideoReformatter()
    # 4:2:0 chroma needs even sides.
    width, height = (size + size % 2 for size in (letterbox.source_width, letterbox.source_height))

    def write_image(image: Image.Image, timestamp_s: float) -> None:
        nonlocal first_timestamp_s, last_pts
        first_timestamp_s = timestamp_s if first_timestamp_s is None else first_timestamp_s
        frame = av.VideoFrame.from_image(image)
        frame = reformatter.reformat(
            frame, width, height, "yuv420p", dst_colorspace=Colorspace.ITU709, dst_color_range=ColorRange.MPEG
        )
        last_pts = max(round((timestamp_s - first_timestamp_s) / _TIME_BASE), last_pts + _MIN_PTS_STEP)
        frame.pts, frame.time_base = last_pts, _TIME_BASE
        container.mux(stream.encode(frame))

    try:
        with av.open(f"file:{path}", "w") as container:
            rate = fractions.Fraction(fps).limit_denominator(1001)
            stream = container.add_stream("libx264", rate, options={"preset": "veryfast"}, time_base=_TIME_BASE)
            stream.codec_context.colorspace = Colorspace.ITU709
            stream.codec_context.width, stream.codec_context.height = width, height
            stream.codec_context.sample_aspect_ratio = fractions.Fraction(
                letterbox.pixel_aspect_ratio
            ).limit_denominator(1000)
            try:
                yield write_image
            finally:
                container.mux(stream.encode())
    except av.FFmpegError as error:
        raise DpsplitError(f"{path}: {error.strerror}") from error


def compute_class_color(class_index: int) -> tuple[int, ...]:
    return tuple(
        round(255 * value) for value in colorsys.hsv_to_rgb((_FIRST_HUE + _HUE_STEP * class_index) % 1, 0.9, 1)
    )


def draw_result(result: DetectionResult, pixels: Pixels, result_format: ResultFormat) -> Image.Image:
    """The device's boxes are solid and labelled. The feed's, which are those of the edge's reply, are dashed."""
    image, class_names = Image.fromarray(pixels), result.class_names
    draw, font, line_width = ImageDraw.Draw(image), _load_font(max(10, image.height // 44)), max(1, image.height // 280)
    for box in result_format.convert_boxes(result.boxes, class_names):
        color = compute_class_color(class_names.index(box.class_name))
        draw.rectangle(box[2:6], outline=color, width=line_width)
        draw.text((box.x0, box.y0), f"{box.class_name} {box.score:.2f}", color, font, anchor="ld")
    for box in result_format.convert_boxes(fuse_reply(decode_reply(result.reply or b"").boxes, None), class_names):
        _draw_dashed_box(draw, box, compute_class_color(class_names.index(box.class_name)), line_width)
    label = f"{result.source}: {result.reason}" if result.reason else f"{result.source} (solid: device, dashed: feed)"
    draw.text((4, 2), label, "orange" if result.reason else "white", font, stroke_width=1, stroke_fill="black")
    return image


def _draw_dashed_box(draw: ImageDraw.ImageDraw, box: Box, color: tuple[int, ...], line_width: int) -> None:
    """White fills the gaps, so that the box stays visible on top of a solid one."""
    x0, y0, x1, y1 = map(round, box[2:6])
    length = 3 * line_width + 1
    for index, x in enumerate(range(x0, x1, length)):
        for y in (y0, y1):
            draw.line((x, y, min(x + length, x1), y), "white" if index % 2 else color, line_width)
    for index, y in enumerate(range(y0, y1, length)):
        for x in (x0, x1):
            draw.line((x, y, x, min(y + length, y1)), "white" if index % 2 else color, line_width)
