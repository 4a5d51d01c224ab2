"""The layout of detection datagrams. Each layout is a NumPy record type, and a `struct` format derived from it.

A datagram is an envelope, then an AES-GCM ciphertext and its tag. The nonce is `NONCE_PREFIX` and the envelope, whose
counter rises with each datagram. Its top bit is set from edge to device, so the two directions never share a nonce.
The envelope's first byte is the session's protocol version, in every version of the protocol.
"""

import enum
import struct
from typing import NamedTuple

import numpy as np

# A session uses the highest version that both of its ends support. Release 0.2 has version 1.
MIN_PROTOCOL_VERSION = PROTOCOL_VERSION = 2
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
DIGEST_PREFIX_BYTES = 8
HEARTBEAT_INTERVAL_S = 0.5
STANDBY_HEARTBEAT_INTERVAL_S = 10.0
EDGE_STOPPING = 2  # the value of `should_move` in the replies of an edge that stops within seconds
IDLE_REASON_PATTERN = rb"[a-z_]{1,32}"


class Kind(enum.IntEnum):
    RELEASE = 1  # the body is a payload, and the reply's body is the edge's detections
    # The body is empty, or a signed grant that the edge has not acknowledged. The reply's is HEARTBEAT_REPLY_STRUCT.
    HEARTBEAT = 2
    IDLE_REASON = 3  # the body names why the device releases nothing, and matches IDLE_REASON_PATTERN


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


ENVELOPE_DTYPE = np.dtype([("protocol_version", "u1"), ("session_id", "<u2"), ("counter", "<u4")])
REQUEST_DTYPE = np.dtype(
    [
        ("kind", "u1"),
        ("sequence", "<u8"),
        ("digest_prefix", "<u8"),
        ("cost", "<u4"),
        ("cumulative_spend", "<u8"),
        ("timestamp_ms", "<u4"),
        ("session_epoch", "<u4"),
        ("remaining_ms", "u1"),
    ]
)
REPLY_DTYPE = np.dtype(
    [
        ("kind", "u1"),
        ("sequence", "<u8"),
        ("status", "u1"),
        ("edge_latency_ms", "u1"),
        ("covered_total", "<u8"),
        ("latest_version", "<u4"),
        ("invited_round", "<u4"),
        ("should_move", "u1"),
    ]
)


class RequestHeader(NamedTuple):
    """With the device and incarnation of the session, `sequence` identifies a release.

    `session_epoch` rises whenever the device gives its counting to another session. It is 0 in a request that the
    session must not count, such as a hedged release. The last two fields may differ between a release's transmissions.
    """

    kind: int
    sequence: int
    digest_prefix: int = 0
    cost: int = 0
    cumulative_spend: int = 0
    timestamp_ms: int = 0  # on the source's own time axis, modulo TIMESTAMP_MODULUS
    session_epoch: int = 0
    remaining_ms: int = 0


class ReplyHeader(NamedTuple):
    kind: int
    sequence: int
    status: int
    edge_latency_ms: int  # from the request's arrival at the edge's socket to the reply
    covered_total: int
    latest_version: int
    invited_round: int  # 0 if the device is not invited to an open round
    should_move: int = False  # the edge is overloaded or unhealthy, and asks this device to try another


def _build_struct(dtype: np.dtype[np.void]) -> struct.Struct:
    return struct.Struct(
        "<" + "".join({1: "B", 2: "H", 4: "I", 8: "Q"}[dtype[name].itemsize] for name in dtype.names or ())
    )


ENVELOPE_STRUCT = _build_struct(ENVELOPE_DTYPE)
REQUEST_STRUCT = _build_struct(REQUEST_DTYPE)
REPLY_STRUCT = _build_struct(REPLY_DTYPE)
HEARTBEAT_REPLY_STRUCT = struct.Struct("<Q")  # the `device_number` of the edge's fleet statement


def get_digest_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:DIGEST_PREFIX_BYTES], "little")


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
