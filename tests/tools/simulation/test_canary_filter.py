import base64
import gzip
import io
import zlib

import numpy as np
import pytest
from PIL import Image

from dpsplit.privacy.layout import get_layout
from dpsplit.privacy.release import create_release
from dpsplit.scenes.canary_pixels import CANARY_VALUES
from dpsplit.tools.audit.canary import PIXEL_STRIDES, find_canary
from dpsplit.tools.simulation.canary_filter import is_suspect_message


@pytest.mark.parametrize("stride", PIXEL_STRIDES)
def test_every_message_with_the_canary_is_a_suspect(stride):
    generator = np.random.default_rng(stride)
    messages = []
    for start in range(32):
        values = np.frombuffer(generator.bytes(47 * stride), np.uint8).copy()
        values[start % stride :: stride] = np.roll(CANARY_VALUES, -start)[:47]
        content = values.tobytes()
        containers = (gzip.compress(content), *(zlib.compress(content, level) for level in (0, 1, 4, 6, 9)))
        encodings = (content, *containers, base64.b64encode(content * 2), content.hex().encode() * 2)
        messages += [generator.bytes(start) + encoded for encoded in encodings]
    found_positions = {position for position, message in enumerate(messages) if find_canary(message)}
    assert len(found_positions) > 192
    assert all(is_suspect_message(messages[position]) for position in found_positions)


@pytest.mark.parametrize("image_format", ["png", "jpeg"])
def test_an_image_is_a_suspect(image_format):
    file = io.BytesIO()
    Image.new("L", (8, 8)).save(file, image_format)
    assert is_suspect_message(bytes(50) + file.getvalue()[:8])


def test_no_sequence_number_makes_a_suspect():
    padding = bytes(range(128, 192))
    assert not any(is_suspect_message(sequence.to_bytes(8, "little") + padding) for sequence in range(2**16))


def test_few_releases_are_suspects():
    layout = get_layout((-0.7, -0.5, 0.2))
    payloads = [create_release(None, cost=32_000, layout=layout).payload for _ in range(1000)]
    assert sum(map(is_suspect_message, payloads)) < 100
