"""A fixed pattern in simulated frames, by which a traffic scan recognises a leaked frame."""

import numpy as np

from dpsplit.detector.frames import Pixels

# The pattern repeats after 32 pixels.
CANARY_BITS = np.unpackbits(np.frombuffer(bytes.fromhex("b38e4d1a") * 2, np.uint8))
# Both levels take one byte in MessagePack.
CANARY_VALUES = np.array((11, 125), np.uint8)[CANARY_BITS]
CANARY_ROW_COUNT = 2


def plant_canary(frames: Pixels) -> None:
    """Write the pattern into `frames` (uint8[..., height, width, 3]) in place.

    The top left corner has it in two levels of gray, which survive JPEG. Faint stripes repeat it throughout the
    frame: red ones along rows, green ones along columns, and blue ones for copies of a half and a quarter of the size.
    """
    _plant_stripes(frames[..., 0], scale=1, period=8)
    _plant_stripes(frames[..., 1].swapaxes(-1, -2), scale=1, period=8)
    _plant_stripes(frames[..., 2], scale=2, period=16)
    _plant_stripes(frames[..., 8:, :, 2], scale=4, period=64)
    frames[..., :CANARY_ROW_COUNT, : len(CANARY_VALUES), :] = CANARY_VALUES[:, None]


def _plant_stripes(planes: Pixels, *, scale: int, period: int) -> None:
    """Give each run of equal bits the value of its first pixel, with that bit as its lowest one."""
    bits = np.resize(CANARY_BITS.repeat(scale), planes.shape[-1])
    run_starts = np.maximum.accumulate(np.arange(len(bits)) * (bits != np.roll(bits, 1)))
    values = np.minimum(planes[..., ::period, run_starts], 254)
    values += (values ^ bits) & 1
    for offset in range(scale):
        planes[..., offset::period, :] = values
