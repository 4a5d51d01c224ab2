"""The events that a device reports to an observer. Some hold clean values, so an observer keeps them on the device."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.events import Event
from dpsplit.privacy.layout import ReleaseLayout
from dpsplit.privacy.release import CleanCells, Release
from dpsplit.protocol.messages import RoundParameters


class CostChosen(Event, frozen=True):
    arguments: dict[str, Any]  # of `NoiseController.choose_cost`
    cost: int


class ScoresObserved(Event, frozen=True):
    arguments: dict[str, float]  # of `NoiseController.observe_scores`
    sequence: int


class StatusObserved(Event, frozen=True):
    statuses: tuple[int, ...]  # the argument of `NoiseController.observe_status`
    sequence: int


class ReleaseCreated(Event, frozen=True):
    frame_index: int
    incarnation: int
    sequence: int
    release: Release
    cumulative_spend: int
    clean_cells: CleanCells | None  # None if the frame missed its slot
    layout: ReleaseLayout
    version: int
    digest: bytes


class ModelActivated(Event, frozen=True):
    version: int
    digest: bytes


class ParentSelected(Event, frozen=True):
    """The device computes a round's gradient with this version."""

    version: int
    digest: bytes


class ModelFileWritten(Event, frozen=True):
    pass


class UploadCreated(Event, frozen=True):
    round_number: int
    parameters: RoundParameters
    upload_digest: bytes
    clipped_update: NDArray[np.int64]
    noised_update: NDArray[np.int64]
    values: bytes


class UploadStored(Event, frozen=True):
    round_number: int


class UploadSent(Event, frozen=True):
    round_number: int
    edge_name: str
