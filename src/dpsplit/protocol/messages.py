"""Signed statements, and the procedures that keep a device's session and model current."""

import enum
from typing import Annotated, ClassVar, Literal

from msgspec import Meta, Struct

from dpsplit.common.files import MAX_MODEL_BYTES as MAX_MODEL_BYTES
from dpsplit.protocol.identity import NAME_PATTERN, Role
from dpsplit.protocol.method import Method
from dpsplit.protocol.signatures import Signed, Statement

# A part takes 3 s at 160 kbit/s, and is small enough for the server to keep the connection open.
MODEL_PART_BYTES = 60_000
# A server refuses a round number that is further above its last one, so that one round cannot use up all numbers.
MAX_ROUND_INCREMENT = 2**32

Name = Annotated[str, Meta(pattern=NAME_PATTERN)]
Count = Annotated[int, Meta(ge=0, le=2**63 - 1)]
PixelCount = Annotated[int, Meta(ge=1, le=2**16 - 1)]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]


class Empty(Struct, frozen=True):
    pass


class RoundParameters(Statement, frozen=True):
    signer: ClassVar[Role] = Role.COORDINATOR
    round_number: Count
    parent_version: Count
    parent_digest: Digest
    value_count: Count
    clip_norm: float
    noise_multiplier: float
    planned_count: Count
    helper_epoch: bytes = b""  # the aggregation helper answers only the rounds of its current epoch


class ModelVersion(Statement, frozen=True):
    """A committed version. Versions start at 1, and 0 means none. A base model has no round and no manifest."""

    signer: ClassVar[Role] = Role.COORDINATOR
    version: Count
    digest: Digest
    parent_version: Count
    origin: Literal["base", "round", "rollback"]
    round_number: Count = 0
    manifest_digest: bytes = b""
    contributor_count: Count = 0


class ServingVersion(Struct, frozen=True):
    """The version that devices detect with. It has no `approval` if it is the deployment's installed model."""

    version: Count
    approval: Signed | None = None
    format_version: Literal[1] = 1


class CameraDescription(Struct, frozen=True):
    """The public part of a device's configuration. None of it depends on a frame."""

    frame_width: PixelCount
    frame_height: PixelCount
    pixel_aspect_ratio: Annotated[float, Meta(ge=1 / 64, le=64)]
    fps: Annotated[float, Meta(ge=0.001, le=1000)]
    profile: Name
    software_version: Annotated[str, Meta(pattern=r"^[A-Za-z0-9.+!_-]{1,64}\Z")]
    is_recorded: bool = False  # a file that runs faster or slower than real time, so its crossings have no time
    # Distinguishes runs with equal incarnations, which a device has if it is enrolled again after its account was lost.
    run_tag: Count = 0
    is_network_large: bool = False  # `--network large`, so a slow board skips frames and keeps that network
    replays_gaps: bool = False  # a live source, which replays each gap and the handover after it
    is_in_gap: bool = False  # when it asked for this session, which therefore starts with a handover


class SessionReason(enum.StrEnum):
    """Why a device opens a session. It follows from the times and headers of replies, never from a result."""

    START = "start"  # the run's first session
    OUTAGE = "outage"  # the device has lost both of its sessions
    FIRST_STANDBY = "first_standby"  # after either of those
    LOST_STANDBY = "lost_standby"
    OFFER = "offer"  # its edge has asked it to move to this one
    RETURN = "return"  # the same, if this is its home edge
    # The device leaves its edge for this cause and has no usable standby, or replaces the one that has taken over.
    SILENCE = "silence"
    FAULT = "fault"
    LATENESS = "lateness"
    MOVE = "move"  # its edge had offered the standby's


class OpenSessionRequest(Struct, frozen=True):
    """An edge refuses if it lacks `minimum_version`. If it is full or unhealthy, it refuses an optional session."""

    grant: Signed
    home_edge: Name
    camera: CameraDescription
    minimum_version: Count = 0
    is_optional: bool = False  # the device has a working session with another edge
    is_standby: bool = False  # the session reserves no capacity until the device sends an epoch in it
    joins_rounds: bool = True  # the device's own configuration allows rounds
    reason: SessionReason = SessionReason.START  # for the edge's metrics only


class SessionTicket(Struct, frozen=True):
    """The AES-GCM key of one session's datagrams, and the UDP port of the worker that serves it."""

    session_id: Annotated[int, Meta(ge=0, le=2**16 - 1)]
    key: Digest
    datagram_port: Annotated[int, Meta(ge=1, le=65535)]


class GetModelRequest(Struct, frozen=True):
    """`offset_bytes` applies if the edge has the transfer of `transfer_digest`. Otherwise a new transfer starts.

    The request is for the serving version, or with `is_parent` for the version that the open round trains.
    """

    minimum_version: Count
    cached_digest: Digest | None = None
    transfer_digest: bytes = b""
    offset_bytes: Count = 0
    is_parent: bool = False
    held_approval: Signed | None = None  # of a device that cannot offload until this download ends


class GetModelResponse(Struct, frozen=True):
    """A committed version of at least `minimum_version`, or a part of one.

    It comes as `content`, as a `delta` from the model of `cached_digest`, or as neither if it has that digest.
    """

    version: Signed
    content: bytes
    delta: bytes = b""
    # Identifies the version and the whole content or delta.
    transfer_digest: Annotated[bytes, Meta(max_length=32)] = b""
    remaining_bytes: Count = 0  # after this part
    approval: Signed | None = None


# Every server of datagram calls answers this with its call key, so it runs no handler and leaves no state.
GET_CALL_KEY = Method("get_call_key", Empty, Empty, [Role.DEVICE], uses_datagrams=True)
# Served by the edges.
OPEN_SESSION = Method("open_session", OpenSessionRequest, SessionTicket, [Role.DEVICE], uses_datagrams=True)
GET_MODEL = Method(
    "get_model", GetModelRequest, GetModelResponse, [Role.DEVICE, Role.EDGE], max_response_bytes=MODEL_PART_BYTES + 4096
)
