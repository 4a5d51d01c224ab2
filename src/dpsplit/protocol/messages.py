"""Signed statements, and the procedures that keep a device's budget, session and model current."""

from typing import Annotated, ClassVar, Literal

from msgspec import Meta, Struct

from dpsplit.protocol.identity import NAME_PATTERN, Role
from dpsplit.protocol.method import Method
from dpsplit.protocol.signatures import Signed, Statement

MAX_MODEL_BYTES = 16 * 2**20

Name = Annotated[str, Meta(pattern=NAME_PATTERN)]
Count = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]


class Empty(Struct, frozen=True):
    pass


class Grant(Statement, frozen=True):
    """One incarnation may spend `cumulative_total` on features. The amount is already charged, durably."""

    signer: ClassVar[Role] = Role.ACCOUNTANT
    device_id: Name
    incarnation: Count
    cumulative_total: Count


class RoundParameters(Statement, frozen=True):
    signer: ClassVar[Role] = Role.COORDINATOR
    round_number: Count
    parent_version: Count
    parent_digest: Digest
    value_count: Count
    clip_norm: float
    noise_multiplier: float
    planned_count: Count


class Receipt(Statement, frozen=True):
    """The device's one upload for a round is charged, durably."""

    signer: ClassVar[Role] = Role.ACCOUNTANT
    device_id: Name
    round_number: Count
    parameters_digest: Digest
    upload_digest: Digest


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


class OpenIncarnationRequest(Struct, frozen=True):
    expected_incarnation: Count
    nonce: Digest
    source_id: Digest | None = None  # the keyed identifier of a recorded source
    # A fenced process asks again; it succeeds only if an operator, not a later run, fenced it.
    is_reopening: bool = False


class OpenIncarnationResponse(Struct, frozen=True):
    """If `is_opened` is false, nothing changed, and `incarnation` is the value to expect in the next request."""

    is_opened: bool
    incarnation: Count
    latest_version: Count
    frame_limit: Count = 0  # earlier runs may have released the source's frames below this index


class ReserveBudgetRequest(Struct, frozen=True):
    """Every number is cumulative within the incarnation, and the accountant only ever raises its record of each."""

    incarnation: Count
    cumulative_total: Count
    frame_count: Count  # frames captured so far, which the planned lifetime is counted in
    source_id: Digest | None = None
    frame_limit: Count = 0  # this run releases only frames of the source below this index


class ReserveBudgetResponse(Struct, frozen=True):
    """The grant is for the requested total, or for what still fitted. `unreserved_budget` 0 marks the last grant."""

    grant: Signed
    unreserved_budget: Count
    remaining_frame_count: Count  # the rest of the planned lifetime, as of the request's `frame_count`


class ChargeUpdateRequest(Struct, frozen=True):
    round_parameters: Signed
    upload_digest: Digest


class FleetPolicy(Struct, frozen=True):
    """Operator decisions that edges and coordinators enforce."""

    revoked_key_digests: frozenset[bytes] = frozenset()
    is_offloading_stopped: bool = False
    is_training_paused: bool = False


class OpenSessionRequest(Struct, frozen=True):
    grant: Signed
    is_fixed_camera: bool
    home_edge: Name


class SessionTicket(Struct, frozen=True):
    """The AES-GCM key of one session's datagrams, and the UDP port of the worker that serves it."""

    session_id: Count
    key: Digest
    datagram_port: Annotated[int, Meta(ge=1, le=65535)]


class GetModelRequest(Struct, frozen=True):
    minimum_version: Count
    held_digest: Digest | None = None


class GetModelResponse(Struct, frozen=True):
    """A committed version of at least `minimum_version`.

    It comes as `content`, as a `delta` from the model of `held_digest`, or as neither if it has that digest.
    """

    version: Signed
    content: bytes
    delta: bytes = b""


# Served by the accountants.
OPEN_INCARNATION = Method("open_incarnation", OpenIncarnationRequest, OpenIncarnationResponse, [Role.DEVICE])
RESERVE_BUDGET = Method("reserve_budget", ReserveBudgetRequest, ReserveBudgetResponse, [Role.DEVICE])
CHARGE_UPDATE = Method("charge_update", ChargeUpdateRequest, Signed, [Role.DEVICE])
GET_FLEET_POLICY = Method(
    "get_fleet_policy",
    Empty,
    FleetPolicy,
    [Role.EDGE, Role.COORDINATOR, Role.OPERATOR, Role.MONITOR],
    max_response_bytes=16 * 2**20,
)

# Served by the edges.
OPEN_SESSION = Method("open_session", OpenSessionRequest, SessionTicket, [Role.DEVICE])
GET_MODEL = Method(
    "get_model", GetModelRequest, GetModelResponse, [Role.DEVICE], max_response_bytes=MAX_MODEL_BYTES + 4096
)
