"""The layout of detection datagrams. Each header's class gives its `struct` format and its NumPy record type.

A datagram is an envelope, then an AES-GCM ciphertext and its tag. The nonce is `NONCE_PREFIX` and the envelope, whose
counter rises with each datagram. Its top bit is set from edge to device, so the two directions never share a nonce.
The envelope's first byte is the session's protocol version, in every version of the protocol.
"""

import enum
import functools
import hashlib
import struct
from typing import Annotated, NamedTuple

import numpy as np

# Of datagrams and of procedure calls. A server refuses every other version, and names the side to upgrade.
PROTOCOL_VERSION = 3
DEADLINE_MS = 150
# An edge with spare capacity runs a release for the feed until it has waited this long, although its reply is late.
FEED_DEADLINE_S = 1.0
MAX_EDGE_LATENCY_MS = 255
MAX_DATAGRAM_BYTES = 1200
TAG_BYTES = 16
NONCE_PREFIX = bytes(5)
EDGE_COUNTER_BIT = 1 << 31
TIMESTAMP_MODULUS = 2**32
REPLAY_WINDOW_SIZE = 64
MAX_SESSION_COUNT = 2**14  # of one worker of an edge
DIGEST_PREFIX_BYTES = 8
HEARTBEAT_INTERVAL_S = 0.5
STANDBY_HEARTBEAT_INTERVAL_S = 5.0
MAX_ROUND_TRIP_MS = 2**16 - 1
MAX_REPLAY_INVITATION = 255
NO_EDGE_KEY = 0  # the `offered_edge_key` of an edge that knows of no spare capacity
IDLE_REASON_PATTERN = rb"[a-z_]{1,32}"
NO_VIDEO_REASON = "no_video"


class Kind(enum.IntEnum):
    RELEASE = 1  # the body is a payload, and the reply's body is the edge's detections
    HEARTBEAT = 2  # the body is empty, or a signed grant that the edge has not acknowledged
    IDLE_REASON = 3  # the body names why the device releases nothing, and matches IDLE_REASON_PATTERN
    CLOSE = 4  # the device has left the session, whose capacity is free at once


class Status(enum.IntEnum):
    """The edge's answer. Every value but OK is a refusal, and its reply has no body."""

    OK = 0
    DEADLINE = 1
    OVERLOADED = 2
    RATE_LIMITED = 3
    UNKNOWN_MODEL = 4
    NOT_COVERED = 5
    MALFORMED = 6
    STOPPED = 7
    UNVERIFIED_ADDRESS = 8  # the request has an outdated `address_token`, and is smaller than its reply


class EdgeState(enum.IntEnum):
    """What an edge advertises to one session."""

    OPEN = 0  # the session's worker has spare capacity
    FULL = 1  # it has none, so a device must not choose this edge
    SHEDDING = 2  # it asks this device to move, to the offered edge if there is one
    STOPPING = 3  # it stops within seconds


# Unsigned integers, with their sizes in bytes.
UInt8 = Annotated[int, 1]
UInt16 = Annotated[int, 2]
UInt32 = Annotated[int, 4]
UInt64 = Annotated[int, 8]


class Envelope(NamedTuple):
    protocol_version: UInt8
    session_id: UInt16
    counter: UInt32


class RequestHeader(NamedTuple):
    """With the device and incarnation of the session, `sequence` identifies a release.

    `session_epoch` rises whenever the device gives its counting to another session. It is 0 in a request that the
    session must not count, such as a hedged release. The fields from `session_epoch` on may differ between a
    release's transmissions. The device's measurements derive from the times of replies, never from a result.
    """

    kind: UInt8
    sequence: UInt64
    digest_prefix: UInt64 = 0
    cost: UInt16 = 0
    cumulative_spend: UInt64 = 0
    timestamp_ms: UInt32 = 0  # on the source's own time axis, modulo TIMESTAMP_MODULUS
    session_epoch: UInt32 = 0
    remaining_ms: UInt8 = 0  # from the arrival at the edge until the reply must leave; 0 if only the feed needs it
    address_token: UInt16 = 0  # that of the session's latest reply
    round_trip_ms: UInt16 = 0  # smoothed, without the time on the edge; 0 before the first measurement
    late_percent: UInt8 = 0  # of the session's recent releases, those that were not served before their deadline
    outcome_count: UInt16 = 0  # of the session's slots with the `Outcome` that `sequence` selects (timeliness.py)


class ReplyHeader(NamedTuple):
    """It is no larger than a request's header. Only the reply to a release has a body."""

    kind: UInt8
    sequence: UInt64
    status: UInt8
    edge_latency_ms: UInt8  # from the request's arrival at the edge's socket to the reply
    covered_total: UInt64
    latest_version: UInt32
    invited_round: UInt32  # 0 if the device is not invited to an open round
    edge_state: UInt8 = EdgeState.OPEN
    address_token: UInt16 = 0  # changes with the address to which the edge replies
    statement_number: UInt64 = 0  # the `device_number` of the edge's fleet statement
    offered_edge_key: UInt32 = NO_EDGE_KEY  # of an edge that was drawn in proportion to its spare capacity
    # A device may ask for a replay's permit with this probability per second, in units of 1 / MAX_REPLAY_INVITATION.
    replay_invitation: UInt8 = 0


def _build_layout(header_type: type) -> tuple[struct.Struct, np.dtype[np.void]]:
    sizes = {name: annotation.__metadata__[0] for name, annotation in header_type.__annotations__.items()}
    codes = "".join({1: "B", 2: "H", 4: "I", 8: "Q"}[size] for size in sizes.values())
    return struct.Struct(f"<{codes}"), np.dtype([(name, f"<u{size}") for name, size in sizes.items()])


ENVELOPE_STRUCT, ENVELOPE_DTYPE = _build_layout(Envelope)
REQUEST_STRUCT, REQUEST_DTYPE = _build_layout(RequestHeader)
REPLY_STRUCT, REPLY_DTYPE = _build_layout(ReplyHeader)


def get_digest_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:DIGEST_PREFIX_BYTES], "little")


@functools.lru_cache(maxsize=4096)
def compute_edge_key(edge_name: str) -> int:
    """Return the number by which replies name an edge. It is never `NO_EDGE_KEY`."""
    return int.from_bytes(hashlib.sha256(edge_name.encode()).digest()[:4]) or 1


class ReplayWindow:
    """Accepts each counter once, and none that is more than `REPLAY_WINDOW_SIZE` below the highest."""

    __slots__ = ("_highest_counter", "_seen_bits")

    def __init__(self) -> None:
        self._highest_counter = 0
        self._seen_bits = 1

    def accept_counter(self, counter: int) -> bool:
        age = self._highest_counter - counter
        if age < 0:
            shifted_bits = self._seen_bits << -age if -age < REPLAY_WINDOW_SIZE else 0
            self._highest_counter, self._seen_bits = counter, shifted_bits % (1 << REPLAY_WINDOW_SIZE) | 1
            return True
        if age >= REPLAY_WINDOW_SIZE or self._seen_bits >> age & 1:
            return False
        self._seen_bits |= 1 << age
        return True
