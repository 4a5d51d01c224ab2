"""The messages of training rounds, and the procedures that read and change the model registry."""

import hashlib
from typing import Annotated, Literal

from msgspec import Meta, Struct

from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import MAX_MODEL_BYTES, Count, Digest, Empty, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.signatures import Signed

MAX_VALUE_COUNT = 2**20
MAX_ROUND_DEVICE_COUNT = 2**17
MAX_PAGE_SIZE = 1000
_MAX_VALUES_BYTES = 4 * MAX_VALUE_COUNT + 4096
_MAX_NAMES_BYTES = 66 * MAX_ROUND_DEVICE_COUNT + 4096
_MAX_HEADERS_BYTES = 256 * MAX_ROUND_DEVICE_COUNT
_MAX_PAGE_BYTES = 2**20

DurationS = Annotated[float, Meta(ge=0, le=1e9)]


def compute_upload_digest(values_digest: bytes, sealed_seed: bytes) -> bytes:
    """Return the digest that a receipt signs. The aggregation helper can compute it without the masked values."""
    return hashlib.sha256(values_digest + sealed_seed).digest()


class UploadHeader(Struct, frozen=True, array_like=True, gc=False):
    """All of an upload but its values. With the round parameters, it determines the body of the signed receipt."""

    device_id: Name
    values_digest: Digest
    sealed_seed: Annotated[bytes, Meta(min_length=80, max_length=80)]
    receipt_signature: Annotated[bytes, Meta(min_length=64, max_length=64)]

    @property
    def upload_digest(self) -> bytes:
        return compute_upload_digest(self.values_digest, self.sealed_seed)


class Upload(Struct, frozen=True):
    """`values` is the noised update plus its mask, as little-endian integers modulo 2^32."""

    round_number: Count
    header: UploadHeader
    values: bytes


class Contribution(Struct, frozen=True, array_like=True, gc=False):
    device_id: Name
    upload_digest: Digest


class Manifest(Struct, frozen=True):
    """The signed parameters of a round and the uploads in its sum, in order of `device_id`."""

    parameters: Signed
    contributions: list[Contribution]

    @property
    def digest(self) -> bytes:
        return hashlib.sha256(encode_message(self)).digest()


class RoundAnnouncement(Struct, frozen=True):
    parameters: Signed
    remaining_s: DurationS


class SyncEdgeRequest(Struct, frozen=True):
    """The coordinator's view. `announcement` is None once round `round_number` needs no more uploads.

    `invited_ids` add to those of earlier calls. `header_count` applies only if `edge_epoch` is the edge's.
    """

    latest_version: Count
    round_number: Count
    announcement: RoundAnnouncement | None
    edge_epoch: bytes
    invited_ids: list[str]
    header_count: Count


class SyncEdgeResponse(Struct, frozen=True):
    """`edge_epoch` is new whenever the edge starts to collect a round. `headers` follow the first `header_count`."""

    edge_epoch: bytes
    online_ids: list[str]
    headers: list[UploadHeader]


class SumUploadsRequest(Struct, frozen=True):
    round_number: Count
    device_ids: list[str]


class HeaderList(Struct, frozen=True):
    parameters: Signed
    headers: list[UploadHeader]


class RoundOutcome(Struct, frozen=True):
    """`version` is 0 for an aborted round. `step_fraction` is the part of the optimiser's step that was applied."""

    round_number: Count
    state: Literal["committed", "aborted"]
    ended_at_s: float
    noise_multiplier: float
    invited_count: Count
    contributor_count: Count
    version: Count = 0
    step_fraction: float = 0.0
    reason: str = ""


class OpenRoundStatus(Struct, frozen=True):
    """`upload_count` is known to the leader only."""

    round_number: Count
    state: Literal["open", "fixed"]
    closes_at_s: float
    noise_multiplier: float
    invited_count: Count
    upload_count: Count


class CoordinatorStatus(Struct, frozen=True):
    """`idle_reason` says why the leader opens no round. `recent_outcomes` is in ascending order of round."""

    is_leader: bool
    latest_version: Count
    open_round: OpenRoundStatus | None
    idle_reason: str
    recent_outcomes: list[RoundOutcome]


class PageRequest(Struct, frozen=True):
    """Asks for up to `MAX_PAGE_SIZE` items in ascending order, from the version or round `first_number`."""

    first_number: Count = 1


class VersionSummary(Struct, frozen=True):
    """`source_version` is the version whose weights a rollback recommitted."""

    statement: Signed
    committed_at_s: float
    has_content: bool
    source_version: Count = 0


class GetVersionRequest(Struct, frozen=True):
    """Selects among the recent versions by `digest_prefix` if it is given, else by `version`, where 0 is the latest."""

    version: Count = 0
    digest_prefix: int | None = None


class CommitModelRequest(Struct, frozen=True):
    """Commits `content` as a base model, or else the weights of `source_version`, as `parent_version + 1`."""

    parent_version: Count
    reason: Annotated[str, Meta(max_length=500)] = ""
    source_version: Count = 0
    content: bytes = b""


# Served by the edges.
GET_ROUND = Method("get_round", int, RoundAnnouncement, [Role.DEVICE])  # by round number
SEND_UPLOAD = Method("send_upload", Upload, Empty, [Role.DEVICE], max_request_bytes=_MAX_VALUES_BYTES)
SYNC_EDGE = Method(
    "sync_edge",
    SyncEdgeRequest,
    SyncEdgeResponse,
    [Role.COORDINATOR],
    max_request_bytes=_MAX_NAMES_BYTES,
    max_response_bytes=_MAX_NAMES_BYTES + _MAX_HEADERS_BYTES,
)
SUM_UPLOADS = Method("sum_uploads", SumUploadsRequest, bytes, [Role.COORDINATOR], _MAX_NAMES_BYTES, _MAX_VALUES_BYTES)

# Served by the aggregation helper. VALIDATE_HEADERS returns the indexes of the headers that it rejects.
GET_ANSWERED_ROUND = Method("get_answered_round", Empty, int, [Role.COORDINATOR, Role.OPERATOR, Role.MONITOR])
VALIDATE_HEADERS = Method(
    "validate_headers", HeaderList, list[int], [Role.COORDINATOR], _MAX_HEADERS_BYTES, _MAX_NAMES_BYTES
)
GET_MASK_SUM = Method("get_mask_sum", HeaderList, bytes, [Role.COORDINATOR], _MAX_HEADERS_BYTES, _MAX_VALUES_BYTES)

# Served by every coordinator, leader or standby, from the store.
_READERS = [Role.OPERATOR, Role.MONITOR]
GET_COORDINATOR_STATUS = Method("get_coordinator_status", Empty, CoordinatorStatus, _READERS, 4096, _MAX_PAGE_BYTES)
LIST_OUTCOMES = Method("list_outcomes", PageRequest, list[RoundOutcome], _READERS, 4096, _MAX_PAGE_BYTES)
LIST_VERSIONS = Method("list_versions", PageRequest, list[VersionSummary], _READERS, 4096, _MAX_PAGE_BYTES)
GET_VERSION = Method("get_version", GetVersionRequest, Signed, [Role.EDGE, *_READERS])
GET_MANIFEST = Method("get_manifest", int, Manifest, [Role.OPERATOR], 4096, _MAX_HEADERS_BYTES)  # by version
GET_CONTENT = Method("get_content", int, bytes, [Role.EDGE, Role.OPERATOR], 4096, MAX_MODEL_BYTES + 4096)  # by version
COMMIT_MODEL = Method("commit_model", CommitModelRequest, Signed, [Role.OPERATOR], MAX_MODEL_BYTES + 4096)
