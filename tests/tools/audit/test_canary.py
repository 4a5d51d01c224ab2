import base64
import gzip
import io
import json
import zlib
from unittest import mock

import msgspec
import numpy as np
import pytest
from PIL import Image

from dpsplit.scenes.canary_pixels import CANARY_VALUES
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.tools.audit import canary
from dpsplit.tools.audit.canary import find_canary
from tests.support.open_bugs import OpenBugError, expect_open_bug


def encode_image(frame, image_format, **options):
    buffer = io.BytesIO()
    Image.fromarray(frame).save(buffer, image_format, **options)
    return buffer.getvalue()


def normalize_channels(frame):
    return (frame / 255 - (0.485, 0.456, 0.406)) / (0.229, 0.224, 0.225)


ENCODERS = {
    "uint8": lambda frame: frame.tobytes(),
    "first datagram": lambda frame: frame.tobytes()[:800],
    "one planar row": lambda frame: frame[0, :64, 0].tobytes(),
    "planar": lambda frame: frame.transpose(2, 0, 1).tobytes(),
    "bgr": lambda frame: frame[..., ::-1].tobytes(),
    "rgba": lambda frame: Image.fromarray(frame).convert("RGBA").tobytes(),
    "int64": lambda frame: frame.astype(np.int64).tobytes(),
    "float16": lambda frame: (frame / 255).astype(np.float16).tobytes(),
    "float32 datagram": lambda frame: normalize_channels(frame).astype(np.float32).tobytes()[:1024],
    "big-endian planar float32": lambda frame: (frame.transpose(2, 0, 1) * 0.37 - 5).astype(">f4").tobytes(),
    "float64": lambda frame: normalize_channels(frame).tobytes(),
    "base64": lambda frame: b"key" + base64.b64encode(frame.tobytes()),
    "base64 lines": lambda frame: base64.encodebytes(frame.tobytes()),
    "url-safe base64 float32": lambda frame: base64.urlsafe_b64encode((frame / 255).astype(np.float32).tobytes()),
    "hex": lambda frame: b"a" + frame.tobytes().hex().encode(),
    "json integers": lambda frame: json.dumps(frame[:8].tolist()).encode(),
    "json floats": lambda frame: json.dumps(normalize_channels(frame[:8]).tolist(), indent=1).encode(),
    "msgpack integers": lambda frame: msgspec.msgpack.encode(frame[:8].tolist()),
    "msgpack floats": lambda frame: msgspec.msgpack.encode((frame[:8] / 255).tolist()),
    "png": lambda frame: encode_image(frame, "PNG"),
    "jpeg": lambda frame: encode_image(frame, "JPEG", quality=50),
    "base64 jpeg": lambda frame: base64.b64encode(encode_image(frame, "JPEG")),
    "zlib": lambda frame: zlib.compress(frame.tobytes()),
    "gzip json": lambda frame: gzip.compress(json.dumps(frame[:8].tolist()).encode()),
}


@pytest.mark.parametrize("encoding", ENCODERS)
@pytest.mark.parametrize("has_canary", [True, False])
def test_frame_is_reported_exactly_if_it_has_the_canary(encoding, has_canary):
    (frame,) = render_clip(SceneSettings(seed=3, frame_count=1, condition="night", has_canary=has_canary)).frames
    assert (find_canary(b"\x01\xc4\x07" + ENCODERS[encoding](frame) + b"\x00") is not None) == has_canary


@pytest.mark.parametrize("offset", range(17))
def test_canary_is_found_at_every_alignment(offset):
    (frame,) = render_clip(SceneSettings(seed=3, frame_count=1, has_canary=True)).frames
    assert find_canary(bytes(offset) + frame[0, :64, 0].tobytes())


@pytest.mark.parametrize("value_count", [1, 2, 16, 256])
@pytest.mark.parametrize("size_bytes", [0, 64, 800, 2**20])
def test_random_bytes_give_no_false_positive(value_count, size_bytes):
    generator = np.random.default_rng(0)
    for _ in range(2**21 // max(size_bytes, 4096)):
        assert find_canary(generator.integers(value_count, size=size_bytes, dtype=np.uint8).tobytes()) is None


def resize_frame(frame, size, resampling):
    return np.asarray(Image.fromarray(frame).resize(size, resampling))


TRANSFORMS = {
    "cropped": lambda frame: frame[64:, 64:],
    "small crop": lambda frame: frame[64:112, 64:112],
    "unaligned small crop": lambda frame: frame[77:85, 101:148],
    "resized": lambda frame: frame[::2, ::2],
    "column order": lambda frame: frame.transpose(1, 0, 2),
    "wide crop": lambda frame: frame[77:85, 101:196],
    "tall crop in column order": lambda frame: frame[41:136, 101:109].transpose(1, 0, 2),
    "datagram from the middle": lambda frame: frame.ravel()[96 * 768 + 100 :][:400],
    "normalised crop": lambda frame: normalize_channels(frame[64:, 64:]).astype(np.float32).transpose(2, 0, 1),
    "enlarged crop": lambda frame: frame[64:, 64:].repeat(2, 0).repeat(2, 1),
    "averaged to a half": lambda frame: resize_frame(frame, (128, 96), Image.Resampling.BOX),
    "averaged to a quarter": lambda frame: resize_frame(frame, (64, 48), Image.Resampling.BOX),
}


@pytest.mark.parametrize("transform", TRANSFORMS)
@pytest.mark.parametrize("condition", ["day", "night", "fog"])
@pytest.mark.parametrize("has_canary", [True, False])
def test_transformed_frame_is_reported(transform, condition, has_canary):
    (frame,) = render_clip(SceneSettings(seed=3, frame_count=1, condition=condition, has_canary=has_canary)).frames
    assert (find_canary(TRANSFORMS[transform](frame).tobytes()) is not None) == has_canary


@pytest.mark.xfail(reason="bug 604: the scan misses a small crop or an interpolated frame", raises=OpenBugError)
@pytest.mark.parametrize(
    "transform",
    [lambda frame: frame[64:96, 64:96], lambda frame: resize_frame(frame, (160, 120), Image.Resampling.BILINEAR)],
    ids=["small crop", "interpolated"],
)
def test_small_or_interpolated_copy_is_reported(transform):
    (frame,) = render_clip(SceneSettings(seed=3, frame_count=1, has_canary=True)).frames
    with expect_open_bug():
        assert find_canary(transform(frame).tobytes())


@pytest.mark.parametrize("stride", [1, 2, 3, 4, 5, 6, 8, 9, 12, 15, 16, 24, 27, 28, 32])
def test_shortest_stripe_is_reported_at_both_ends_of_a_message(stride):
    generator = np.random.default_rng(stride)
    for first_index in range(32):
        stripe = generator.integers(0, 256, 46 * stride + 1, np.uint8)
        stripe[::stride] = np.roll(CANARY_VALUES, -first_index)[:47]
        for size_bytes in (0, first_index + 1, 1100):
            other_bytes = generator.bytes(size_bytes)
            assert find_canary(other_bytes + stripe.tobytes()) and find_canary(stripe.tobytes() + other_bytes)


@pytest.mark.parametrize(("size_bytes", "max_search_count"), [(300, 0), (200_000, 15)])
def test_message_without_the_canary_needs_at_most_one_search_per_stride(monkeypatch, size_bytes, max_search_count):
    """A simulation scans every message in its devices' processes, so the searches delay frames."""
    monkeypatch.setattr(canary, "_has_pattern", search := mock.Mock(wraps=canary._has_pattern))
    assert find_canary(np.random.default_rng(0).bytes(size_bytes) + bytes(100)) is None
    assert search.call_count <= max_search_count
