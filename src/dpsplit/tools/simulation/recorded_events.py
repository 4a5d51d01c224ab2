"""The events that a recorder adds to those that its role emits."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.events import Event
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.protocol.messages import RoundParameters
from dpsplit.protocol.replay_messages import ReplayRequest
from dpsplit.protocol.signatures import Signed


class RunStarted(Event, frozen=True):
    udp_drop_count: int | None  # of an edge's host


class RunClosed(Event, frozen=True):
    """The process stopped cleanly. Every captured frame has had its result."""


class LagMeasured(Event, frozen=True):
    """How late a process of precomputed devices has run since its first frame. Its first device records this."""

    request_count: int
    delayed_request_count: int  # which left after their simulated round trip had passed
    total_delay_s: float  # of those requests, beyond the round trip
    max_batch_interval_s: float


class ReasonNamed(Event, frozen=True):
    """The n-th of these names the value n of a result record's `reason`."""

    reason: str


class ResultSampled(Event, frozen=True):
    frame_index: int
    version: int
    labels: Boxes | None
    ignore_regions: Boxes | None
    is_uniform: bool  # the frame was drawn at random
    boxes: Boxes
    reply: bytes | None
    incarnation: int = 0
    sequence: int | None = None


class ReleaseSampled(Event, frozen=True):
    frame_index: int
    sequence: int
    cost: int
    payload: bytes
    log_aspects: tuple[float, ...]  # the argument of `get_layout`
    clean_cells: NDArray[np.int32] | None  # None if the frame missed its slot
    pixels: Pixels | None
    candidates: Boxes | None  # the network's output; a precomputed device records none


class ScoresSampled(Event, frozen=True):
    """A `ScoresObserved`, with the body of the latest reply that arrived."""

    arguments: dict[str, float]
    sequence: int
    reply: bytes | None


class UploadRecorded(Event, frozen=True):
    """An `UploadCreated`, with three summaries in place of its masked values."""

    parameters: RoundParameters
    upload_digest: bytes
    clipped_update: NDArray[Any]
    noised_update: NDArray[Any]
    values_digest: bytes
    high_bytes: bytes
    checksum: int


class UploadTransmitted(Event, frozen=True):
    round_number: int
    upload_digest: bytes
    values_digest: bytes
    is_canonical: bool


class SegmentTransmitted(Event, frozen=True):
    """The request of a replay, with the digest of each payload in its place."""

    request: ReplayRequest
    is_canonical: bool


class DistrictSumReceived(Event, frozen=True):
    round_number: int
    edge_name: str
    device_ids: list[str]
    masked_sum: bytes


class CallStarted(Event, frozen=True):
    call_id: int
    body: bytes | None  # None if it is too large to record
    size_bytes: int
    method_name: str
    server_name: str


class CallAnswered(Event, frozen=True):
    call_id: int
    body: bytes | None
    size_bytes: int


class CallFailed(Event, frozen=True):
    call_id: int
    code: str
    message: str


class CallsScanned(Event, frozen=True):
    message_count: int


class CanaryFound(Event, frozen=True):
    link_name: str
    encoding: str


class ChannelOpened(Event, frozen=True):
    channel_id: int
    edge_name: str


class ChannelClosed(Event, frozen=True):
    channel_id: int


class ModelDownloaded(Event, frozen=True):
    statement: bytes
    content_digest: bytes | None  # None for a delta
    approval: Signed | None


class KeyAccess(NamedTuple):
    """A read, a successful comparison or an acknowledged write, after which `key` had `revision`."""

    key: str
    revision: int
    value_checksum: int = -1  # -1 for a comparison, which does not see the value
    is_write: bool = False
    replaced_revision: int = -1  # -1 unless the write compared its key
    account_counters: tuple[int, int, int, int] = (0, 0, 0, 0)  # of a written account; no transition lowers one


class StoreAnswered(Event, frozen=True):
    """Each access took effect between `started_at_s` and the time of this event."""

    started_at_s: float
    accesses: list[KeyAccess]
