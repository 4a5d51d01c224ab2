"""The frames that a device sets aside for one round, their labels, and the update computed from them."""

import functools
import logging
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.gradients import compute_gradient, label_frames
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.device.frames import Frame
from dpsplit.privacy.update_mechanism import UpdateMechanism

_NICENESS_INCREMENT = 10

_logger = logging.getLogger(__name__)


@functools.cache
def _create_executor(process_id: int) -> ThreadPoolExecutor:
    """On Linux, `nice` changes only the calling thread."""
    return ThreadPoolExecutor(1, "trainer", os.nice, (_NICENESS_INCREMENT,))


def get_training_executor() -> ThreadPoolExecutor:
    """Return this process's one low-priority thread, which all of its devices share."""
    return _create_executor(os.getpid())


@dataclass(frozen=True, kw_only=True)
class UpdateSource:
    """The constants from which a device computes its updates. `cost` sets the simulated feature noise."""

    graphs: Graphs
    reference: NDArray[np.uint8] | None
    label_directory: Path | None
    use_teacher_labels: bool
    cost: int

    def compute_update(self, model: Model, frames: list[Frame], mechanism: UpdateMechanism) -> NDArray[np.int64]:
        """Return the clipped gradient of `frames`."""
        pixels = np.stack([frame.pixels for frame in frames])
        labels = None if self.use_teacher_labels else self._find_labels(frames)
        if labels is None:
            labels = label_frames(self.graphs, model, pixels, self.reference)
        return mechanism.clip_update(compute_gradient(self.graphs, model, pixels, self.reference, labels, self.cost))

    def _find_labels(self, frames: list[Frame]) -> list[NDArray[np.float32]] | None:
        labels = [frame.labels for frame in frames if frame.labels is not None]
        return labels if len(labels) == len(frames) else None
