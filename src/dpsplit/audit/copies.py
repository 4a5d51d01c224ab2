"""The detector's candidates for every entry of a gallery: on the camera itself, and on an attacker's copies."""

import hashlib
import io
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Literal, TypeAlias, get_args

import numpy as np
from PIL import Image

from dpsplit.audit.appearances import Appearance
from dpsplit.audit.galleries import Gallery, Subject
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import Arrays, Network
from dpsplit.detector.stillness import StillnessMonitor
from dpsplit.detector.view import CameraView, expand_frame
from dpsplit.privacy.emission import MIN_CANDIDATE_SCORE
from dpsplit.privacy.profiles import Profile

# An attacker with the exact video runs it under warps of its own. One with a blurred copy uses none.
Copy: TypeAlias = Literal["camera", "first_warp", "second_warp", "blurred"]
COPIES: tuple[Copy, ...] = get_args(Copy)
# The errors of the blurred copy, in input pixels, and of the attacker's placement of an entry in it.
_PICTURE_SHIFT, _PICTURE_GAIN, _NOISE_DEVIATION, _JPEG_QUALITY = 0.25, 1.03, 2, 60
_ENTRY_SHIFT, _ENTRY_GAIN = (1, 0, 1, 0), 0.93


@dataclass(frozen=True)
class AuditTarget:
    graphs: Graphs
    model: Model
    profile: Profile
    galleries: dict[Subject, Gallery]
    seed: int

    def build_detector(self, appearance: Appearance, copy: Copy) -> CameraDetector:
        """All appearances of one scenario share a camera, and therefore a secret."""
        secret = hashlib.sha256(f"{self.seed}/{appearance.scenario}/{copy}".encode()).digest()
        view = CameraView(
            fps=appearance.fps, warp_secret=None if copy == "blurred" else secret, letterbox=appearance.letterbox
        )
        return CameraDetector(self.graphs, self.model, view)


def blur_frame(frame: Pixels, generator: np.random.Generator) -> Pixels:
    """Shift, brighten, add sensor noise and encode again."""
    image, buffer = Image.fromarray(frame), io.BytesIO()
    matrix = (1, 0, _PICTURE_SHIFT, 0, 1, _PICTURE_SHIFT)
    pixels = np.asarray(image.transform(image.size, Image.Transform.AFFINE, matrix, Image.Resampling.BICUBIC))
    pixels = pixels * np.float32(_PICTURE_GAIN) + _NOISE_DEVIATION * generator.standard_normal(frame.shape, np.float32)
    Image.fromarray(pixels.round().clip(0, 255).astype(np.uint8)).save(buffer, "JPEG", quality=_JPEG_QUALITY)
    return np.asarray(Image.open(buffer))


def detect_entries(target: AuditTarget, appearance: Appearance, copy: Copy, indexes: range) -> list[list[Boxes]]:
    """Return the candidates by gallery entry and by released frame. A seventh column is their stillness."""
    network = Network(target.graphs, target.model, appearance.letterbox.content_size[1])
    return [detect_frames(network, frames) for frames in observe_entries(target, appearance, copy, indexes)]


def observe_entries(
    target: AuditTarget, appearance: Appearance, copy: Copy, indexes: range
) -> Iterator[Iterator[tuple[float, Arrays]]]:
    """Yield each entry's released frames, as timestamps and network inputs. No weight enters them."""
    frames, regions, gain = list(map(expand_frame, appearance.frames)), appearance.regions, 1.0
    if copy == "blurred":
        generator = np.random.default_rng(0)
        frames, regions, gain = [blur_frame(frame, generator) for frame in frames], regions + _ENTRY_SHIFT, _ENTRY_GAIN
    gallery, detector = target.galleries[appearance.subject], target.build_detector(appearance, copy)

    def observe_entry(index: int) -> Iterator[tuple[float, Arrays]]:
        """The step back to timestamp 0 restarts the motion state, so read the entries one after another."""
        for frame, region, timestamp_s in zip(frames, regions, appearance.timestamps_s, strict=True):
            pixels = detector.build_input(gallery.paste_entry(frame, index, region, gain=gain))
            inputs = detector.network.observe_frame(pixels, timestamp_s - appearance.timestamps_s[0])
            if timestamp_s >= 0:
                yield timestamp_s, inputs

    return map(observe_entry, indexes)


def detect_frames(network: Network, frames: Iterable[tuple[float, Arrays]]) -> list[Boxes]:
    monitor, candidates = StillnessMonitor(), []
    for timestamp_s, inputs in frames:
        rows = network.detect_objects(inputs)
        rows = np.column_stack([rows, monitor.measure_candidates(rows, timestamp_s)])
        candidates.append(rows[rows[:, 4] > MIN_CANDIDATE_SCORE])
    return candidates
