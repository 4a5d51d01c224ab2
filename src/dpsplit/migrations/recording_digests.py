"""The identifier of a video file in the accounts of releases 0.2 and 0.3."""

import hashlib

from av.video.reformatter import VideoReformatter

from dpsplit.device.source.containers import decode_frames, open_stream
from dpsplit.device.source.file_source import combine_first_digests
from dpsplit.device.source.picture import convert_to_rgb
from dpsplit.device.source.source import VideoSource


def compute_rgb_digest(source: VideoSource) -> bytes:
    """Return the digest under which releases 0.2 and 0.3 stored the frame limit of a file."""
    with open_stream(source) as stream:
        reformatter = VideoReformatter()
        images = (convert_to_rgb(frame, reformatter, "rgb24").to_ndarray() for frame in decode_frames(source, stream))
        return combine_first_digests(hashlib.sha256(image.tobytes()).digest() for image in images)
