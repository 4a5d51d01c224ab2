"""The picture on which an operator checks a camera's masks."""

import numpy as np
from PIL import Image, ImageDraw

from dpsplit.detector.frames import Pixels
from dpsplit.device.source.calibration import Calibration

_MASK_COLOR = (255, 0, 0, 140)


def draw_preview(image: Pixels, calibration: Calibration) -> Pixels:
    """Return the source `image` with the areas that no layer reads in red."""
    preview = Image.fromarray(image)
    draw = ImageDraw.Draw(preview, "RGBA")
    for rectangle in calibration.map_masks_to_input():
        draw.rectangle(calibration.letterbox.map_box_to_source(rectangle), _MASK_COLOR)
    return np.asarray(preview)
