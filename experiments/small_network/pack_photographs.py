"""Labels a directory of photographs, and packs them with their boxes and masks into one file of about 17 kB each.

Usage: pack_photographs.py DIRECTORY OUTPUT. The file is a pickle, so read only your own.
"""

import io
import multiprocessing
import pickle
import sys
from pathlib import Path

import numpy as np
from PIL import Image

from dpsplit.tools.pretraining.collages import Photograph

MAX_SIDE_PIXELS = 512
QUALITY = 48


def encode_photograph(photograph):
    image = Image.fromarray(photograph.pixels)
    image.thumbnail((MAX_SIDE_PIXELS, MAX_SIDE_PIXELS), Image.Resampling.LANCZOS)
    image.save(pixels := io.BytesIO(), "AVIF", quality=QUALITY, speed=7, max_threads=1)
    mask = Image.fromarray(photograph.instances).resize(image.size, Image.Resampling.NEAREST)
    mask.save(instances := io.BytesIO(), "WEBP", lossless=True)
    scales = np.array([1, *np.tile(np.divide(image.size, photograph.instances.shape[::-1]), 2)])
    boxes = [(rows * scales).astype(np.float32).tobytes() for rows in (photograph.labels, photograph.ignore_regions)]
    return pixels.getvalue(), *boxes, instances.getvalue()


def decode_photograph(entry):
    pixels, instances = (np.array(Image.open(io.BytesIO(entry[index])).convert("RGB")) for index in (0, 3))
    boxes = (np.frombuffer(content, np.float32).reshape(-1, 5) for content in entry[1:3])
    return Photograph(pixels, *boxes, instances[..., 0].copy())


def read_photographs(path):
    with multiprocessing.get_context("fork").Pool() as pool:
        return pool.map(decode_photograph, pickle.loads(path.read_bytes()))


if __name__ == "__main__":
    from dpsplit.tools.pretraining.photographs import label_photographs

    photographs = label_photographs(Path(sys.argv[1]), print)
    with multiprocessing.get_context("fork").Pool() as pool:
        Path(sys.argv[2]).write_bytes(pickle.dumps(pool.map(encode_photograph, photographs)))
