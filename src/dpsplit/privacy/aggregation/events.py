"""The events of a round, as the coordinator and the aggregation helper emit them."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.events import Event
from dpsplit.protocol.messages import RoundParameters


class LeadershipAcquired(Event, frozen=True):
    pass


class RoundEvent(Event, frozen=True):
    round_number: int


class RoundOpened(RoundEvent, frozen=True):
    parameters: RoundParameters
    invited_count: int


class UploadsListed(RoundEvent, frozen=True):
    upload_count: int


class DistrictsSummed(RoundEvent, frozen=True):
    upload_count: int


class ManifestFixed(RoundEvent, frozen=True):
    device_ids: list[str]


class AnswerStored(RoundEvent, frozen=True):
    device_ids: list[str]
    answer: bytes


class AnswerSent(RoundEvent, frozen=True):
    device_ids: list[str]
    answer: bytes


class SumUnmasked(RoundEvent, frozen=True):
    parameters: RoundParameters
    device_ids: list[str]
    values: NDArray[np.int64]


class UploadsRejected(RoundEvent, frozen=True):
    device_ids: list[str]


class VersionCommitted(RoundEvent, frozen=True):
    version: int
    digest: bytes
    contributor_count: int


class RoundAborted(RoundEvent, frozen=True):
    reason: str
