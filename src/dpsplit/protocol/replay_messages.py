"""The replay of releases that no edge has counted: a permit, then one segment, and later its confirmation."""

import math
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import CameraDescription, Count
from dpsplit.protocol.method import Method
from dpsplit.protocol.signatures import Signed

# Tracks bridge a shorter run of missing releases. A longer one is a gap, which only a replay counts.
_MIN_GAP_S = 1.0
_MIN_GAP_RELEASE_COUNT = 2
# New tracks miss the crossings in progress. So after a gap, the replay counts for this long, and the session does not.
_HANDOVER_S = 3.0
# Two streams that see one crossing date it within this many releases of each other.
MAX_CROSSING_RELEASE_COUNT = 30
MAX_REPLAY_AGE_S = 24 * 3600
MAX_SEGMENT_RELEASE_COUNT = 3000
_MAX_REQUEST_BYTES = 2**22  # that many releases of the largest size
_Sequence = Annotated[int, Meta(ge=1, lt=2**61)]

# The first four fields are those of the release's `RequestHeader`.
RELEASE_DTYPE = np.dtype(
    [
        ("digest_prefix", "<u8"),
        ("cumulative_spend", "<i8"),
        ("cost", "<u4"),
        ("timestamp_ms", "<u4"),
        ("time_s", "<f8"),  # of its slot; in a request, from the arrival of the permit, and so negative
        ("size_bytes", "<u2"),
        ("is_sent", "?"),  # it has left in a session too, so an edge may have counted it
    ]
)


def compute_gap_release_count(fps: float) -> int:
    """Return how many consecutive releases must be missing to form a gap. Devices and edges must agree on it."""
    return max(_MIN_GAP_RELEASE_COUNT, math.ceil(_MIN_GAP_S * fps))


def compute_handover_release_count(fps: float) -> int:
    return math.ceil(_HANDOVER_S * fps)


class Segment(Struct, frozen=True):
    """Consecutive releases from `start_sequence` on. Those outside the counted range only supply its tracks."""

    start_sequence: _Sequence
    first_counted_sequence: _Sequence
    last_counted_sequence: _Sequence
    releases: bytes  # `RELEASE_DTYPE` records
    payloads: bytes  # concatenated

    @property
    def counted_release_count(self) -> int:
        return self.last_counted_sequence - self.first_counted_sequence + 1

    def read_releases(self) -> NDArray[np.void]:
        """Raise InvalidInputError unless the records match the payloads and the counted range."""
        count, excess_bytes = divmod(len(self.releases), RELEASE_DTYPE.itemsize)
        if excess_bytes or not 0 < count <= MAX_SEGMENT_RELEASE_COUNT:
            raise InvalidInputError(
                f"a segment must have 1 to {MAX_SEGMENT_RELEASE_COUNT} records, got {len(self.releases)} bytes"
            )
        end_sequence = self.start_sequence + count
        if not self.start_sequence <= self.first_counted_sequence <= self.last_counted_sequence < end_sequence:
            raise InvalidInputError(
                f"the counted sequences {self.first_counted_sequence} to {self.last_counted_sequence} are not within "
                f"the segment's {self.start_sequence} to {end_sequence - 1}"
            )
        releases = np.frombuffer(self.releases, RELEASE_DTYPE)
        size_bytes = int(releases["size_bytes"].sum())
        if size_bytes != len(self.payloads):
            raise InvalidInputError(f"a segment's payloads must have {size_bytes} bytes, got {len(self.payloads)}")
        return releases


class ReportPosition(Struct, frozen=True):
    """A report of an edge's run."""

    run_id: Count
    number: Count


class PermitRequest(Struct, frozen=True):
    grant: Signed
    has_segment: bool  # otherwise the device only asks for `stored_position`


class PermitResponse(Struct, frozen=True):
    stored_position: ReportPosition  # the last report that a feed service of the device has stored
    permit_time_s: float | None = None  # on the edge's monotonic clock; None while the edge has no capacity
    is_stopped: bool = False  # an operator has stopped offloading, so the device must discard its segments


class ReplayRequest(Struct, frozen=True):
    grant: Signed
    camera: CameraDescription
    permit_time_s: float
    segment: Segment


REQUEST_REPLAY_PERMIT = Method(
    "request_replay_permit", PermitRequest, PermitResponse, [Role.DEVICE], uses_datagrams=True
)
# Returns the report that has the segment's counts. The feed stores a repeated segment once.
REPLAY_SEGMENT = Method(
    "replay_segment", ReplayRequest, ReportPosition, [Role.DEVICE], max_request_bytes=_MAX_REQUEST_BYTES
)
