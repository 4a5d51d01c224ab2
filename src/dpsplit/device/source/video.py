"""Reads any video source: a file, an RTSP stream or a V4L2 device."""

import threading
from collections.abc import Generator

from dpsplit.detector.frames import Letterbox, Pixels
from dpsplit.device.source.file_source import compute_file_digest as compute_file_digest
from dpsplit.device.source.file_source import identify_recording as identify_recording
from dpsplit.device.source.file_source import probe_file, read_file_frames, read_first_file_picture
from dpsplit.device.source.live_connection import probe_live_source, read_first_live_picture
from dpsplit.device.source.live_source import read_live_frames
from dpsplit.device.source.reconnection import retry_probe
from dpsplit.device.source.source import FileReplacedError as FileReplacedError
from dpsplit.device.source.source import RecordingIdentity as RecordingIdentity
from dpsplit.device.source.source import SourceFrame as SourceFrame
from dpsplit.device.source.source import VideoProperties as VideoProperties
from dpsplit.device.source.source import VideoSource as VideoSource
from dpsplit.device.source.source import parse_source as parse_source


def read_first_image(source: VideoSource) -> tuple[Pixels, Letterbox, int]:
    """Return the upright image, its geometry, and the orientation that has made it upright."""
    picture = read_first_live_picture(source) if source.is_live else read_first_file_picture(source)
    return picture.to_rgb(), picture.letterbox, picture.orientation


def probe_source(source: VideoSource) -> VideoProperties:
    """Find a source's geometry and rate, or raise an error that says why it is unusable."""
    return probe_live_source(source) if source.is_live else probe_file(source)


def wait_for_source(source: VideoSource) -> VideoProperties:
    """Probe a source until it answers. A refused password is an error, unless systemd would try it again at once."""
    return retry_probe(lambda: probe_source(source))


def read_frames(source: VideoSource, fps: float | None, stop: threading.Event) -> Generator[SourceFrame]:
    """Yield each frame at most once, at most `fps` per second, until the file ends or `stop` is set.

    A live source needs an `fps`, and is opened again whenever it fails. Only timestamps decide which frames pass.
    """
    if source.is_live:
        assert fps is not None
        yield from read_live_frames(source, fps, stop)
    else:
        yield from read_file_frames(source, fps, stop)
