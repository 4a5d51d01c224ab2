"""The detector's candidates for every entry of a gallery: on the camera itself, and on an attacker's copies."""

import hashlib
import io
import itertools
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Literal, TypeAlias, get_args

import numpy as np
from PIL import Image

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import MIN_CANDIDATE_SCORE
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import Arrays, Network
from dpsplit.detector.stillness import StillnessMonitor
from dpsplit.detector.view import CameraView, expand_frame
from dpsplit.privacy.profiles import Profile
from dpsplit.tools.audit.appearances import Appearance
from dpsplit.tools.audit.galleries import Gallery, Subject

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
    stride: int = 1  # the network runs on one frame in this many, as on a slow board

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
    detector = target.build_detector(appearance, copy)

    def detect_entry(frames: Iterable[tuple[float, Pixels]]) -> Iterator[Boxes]:
        methods = itertools.cycle([detector.observe_frame] + [detector.shift_observation] * (target.stride - 1))
        for timestamp_s, pixels in frames:
            elapsed_s = timestamp_s - appearance.timestamps_s[0]
            if timestamp_s < 0:
                candidates = detector.network.compute_candidates(detector.build_input(pixels), elapsed_s)
                detector.closeups.measure_gains(candidates, target.model.spec, elapsed_s)
                continue
            observation = next(methods)(pixels, timestamp_s=elapsed_s)
            rows = np.column_stack([observation.raised_candidates, observation.stillness])
            yield rows[rows[:, 4] > MIN_CANDIDATE_SCORE]

    return [list(detect_entry(frames)) for frames in _paste_entries(target, appearance, copy, indexes)]


def observe_entries(
    target: AuditTarget, appearance: Appearance, copy: Copy, indexes: range
) -> Iterator[Iterator[tuple[float, Arrays]]]:
    """Yield each entry's released frames, as timestamps and network inputs. No weight enters them."""
    detector = target.build_detector(appearance, copy)

    def observe_entry(frames: Iterable[tuple[float, Pixels]]) -> Iterator[tuple[float, Arrays]]:
        for timestamp_s, pixels in frames:
            elapsed_s = timestamp_s - appearance.timestamps_s[0]
            inputs = detector.network.observe_frame(detector.build_input(pixels), elapsed_s)
            if timestamp_s >= 0:
                yield timestamp_s, inputs

    return map(observe_entry, _paste_entries(target, appearance, copy, indexes))


def _paste_entries(
    target: AuditTarget, appearance: Appearance, copy: Copy, indexes: range
) -> Iterator[Iterator[tuple[float, Pixels]]]:
    """Yield each entry's frames. The step back in time restarts a detector's state, so read them one after another."""
    frames = list(map(expand_frame, appearance.frames))
    regions = appearance.regions
    gain = 1.0
    if copy == "blurred":
        generator = np.random.default_rng(0)
        frames = [blur_frame(frame, generator) for frame in frames]
        regions = regions + _ENTRY_SHIFT
        gain = _ENTRY_GAIN

    def paste_entry(index: int) -> Iterator[tuple[float, Pixels]]:
        for frame, region, timestamp_s in zip(frames, regions, appearance.timestamps_s, strict=True):
            yield timestamp_s, target.galleries[appearance.subject].paste_entry(frame, index, region, gain=gain)

    return map(paste_entry, indexes)


def detect_frames(network: Network, frames: Iterable[tuple[float, Arrays]]) -> list[Boxes]:
    monitor, candidates = StillnessMonitor(), []
    for timestamp_s, inputs in frames:
        rows = network.detect_objects(inputs)
        rows = np.column_stack([rows, monitor.measure_candidates(rows, timestamp_s)])
        candidates.append(rows[rows[:, 4] > MIN_CANDIDATE_SCORE])
    return candidates
