"""The events that a device reports to an observer. Some hold clean values, so an observer keeps them on the device."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.events import Event
from dpsplit.privacy.layout import ReleaseLayout
from dpsplit.privacy.release import CleanCells, Release
from dpsplit.protocol.messages import RoundParameters


@dataclass(frozen=True, slots=True)
class CostChosen(Event):
    arguments: dict[str, int]  # of `NoiseController.choose_cost`
    cost: int


@dataclass(frozen=True, slots=True)
class ScoresObserved(Event):
    arguments: dict[str, float]  # of `NoiseController.observe_scores`
    sequence: int


@dataclass(frozen=True, slots=True)
class StatusObserved(Event):
    statuses: tuple[int, ...]  # the argument of `NoiseController.observe_status`
    sequence: int


@dataclass(frozen=True, slots=True)
class ReleaseCreated(Event):
    frame_index: int
    incarnation: int
    sequence: int
    release: Release
    cumulative_spend: int
    clean_cells: CleanCells | None  # None if the frame missed its tick
    layout: ReleaseLayout
    version: int
    digest: bytes


@dataclass(frozen=True, slots=True)
class ModelActivated(Event):
    version: int
    digest: bytes


@dataclass(frozen=True, slots=True)
class ParentSelected(Event):
    """The device computes a round's gradient with this version."""

    version: int
    digest: bytes


@dataclass(frozen=True, slots=True)
class ModelFileWritten(Event):
    pass


@dataclass(frozen=True, slots=True)
class UploadCreated(Event):
    round_number: int
    parameters: RoundParameters
    upload_digest: bytes
    clipped_update: NDArray[np.int64]
    noised_update: NDArray[np.int64]
    values: bytes


@dataclass(frozen=True, slots=True)
class UploadStored(Event):
    round_number: int


@dataclass(frozen=True, slots=True)
class UploadSent(Event):
    round_number: int
    edge_name: str
