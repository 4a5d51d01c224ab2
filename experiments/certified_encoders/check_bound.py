"""The core of release 0.2's mechanism for fixed cameras: a linear pooling with a certified bound for a face's region.

It compares that bound with the worst change of a region, and prints why the design was left: the signal of a whole
person, in deviations of the noise. Run `python check_bound.py` in this directory. It needs NumPy only.
"""

import math

import numpy as np
from lattice import Lattice
from pooling import INPUT_SHAPE, MAX_PIXEL_VALUE, RowRegions, build_pooling

RHO = 1.05  # epsilon 8 for a face, in one frame


def compute_change(pooling, top, left, height, width):
    pixels = np.zeros(INPUT_SHAPE, np.uint8)
    pixels[top : top + height, left : left + width] = MAX_PIXEL_VALUE
    return float(np.linalg.norm(pooling.pool_pixels(pixels).astype(float)))


for face_size in (8, 16, 32):
    pooling = build_pooling(RowRegions((face_size,) * INPUT_SHAPE[0]), Lattice(1, 0), 1)
    bound = pooling.certify_regions([(face_size, face_size)] * INPUT_SHAPE[0], Lattice(1, 0))[0].l2_bound
    corners = [(top, left) for top in range(0, INPUT_SHAPE[0], 3) for left in range(248, 256)]
    worst_change = max(compute_change(pooling, *corner, face_size, face_size) for corner in corners)
    assert worst_change <= bound * (1 + 1e-9)
    signal = compute_change(pooling, 160, 248, 48, 16) / bound * math.sqrt(2 * RHO)
    print(f"face {face_size}: worst change {worst_change / bound:.3f} of the bound; person: {signal:.1f} deviations")
