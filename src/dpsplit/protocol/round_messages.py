"""The messages of training rounds, and the procedures that read and change the model registry."""

import hashlib
from typing import Annotated, Literal

from msgspec import Meta, Struct

from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import MAX_MODEL_BYTES, Count, Digest, Empty, Name, ServingVersion
from dpsplit.protocol.method import Method
from dpsplit.protocol.signatures import Signed

MAX_VALUE_COUNT = 2**17
MAX_ROUND_DEVICE_COUNT = 2**17
MAX_PAGE_SIZE = 1000
MAX_VERIFIER_SHARE_COUNT = 256  # in one message
MAX_LISTED_REJECTION_COUNT = 100
_MAX_VALUES_BYTES = 7 * MAX_VALUE_COUNT
_MAX_NAMES_BYTES = 66 * MAX_ROUND_DEVICE_COUNT + 4096
_MAX_HEADER_BYTES = 384
_MAX_HEADERS_BYTES = _MAX_HEADER_BYTES * MAX_ROUND_DEVICE_COUNT
_MAX_VERIFIER_SHARES_BYTES = 2**14 * MAX_VERIFIER_SHARE_COUNT
_MAX_PAGE_BYTES = 2**23

DurationS = Annotated[float, Meta(ge=0, le=1e9)]


class Commitment(Struct, frozen=True, array_like=True, gc=False):
    """A hash chain over an upload's seed and the three sections of its values. It determines every challenge."""

    seed_digest: Digest
    value_digest: Digest
    bit_digest: Digest
    proof_digest: Digest


def compute_upload_digest(commitment: Commitment, sealed_seed: bytes) -> bytes:
    """Return the digest that a receipt signs. The aggregation helper can compute it without the masked values."""
    return hashlib.sha256(encode_message(commitment) + sealed_seed).digest()


class UploadHeader(Struct, frozen=True, array_like=True, gc=False):
    """All of an upload but its values. With the round parameters, it determines the body of the signed receipt."""

    device_id: Name
    commitment: Commitment
    sealed_seed: Annotated[bytes, Meta(min_length=80, max_length=80)]
    receipt_signature: Annotated[bytes, Meta(min_length=64, max_length=64)]

    @property
    def upload_digest(self) -> bytes:
        return compute_upload_digest(self.commitment, self.sealed_seed)


class Upload(Struct, frozen=True):
    """`values` is the noised update followed by its norm proof, both under the mask."""

    round_number: Count
    header: UploadHeader
    values: bytes


class StoredUpload(Struct, frozen=True, array_like=True, gc=False):
    """An upload that an edge holds, with that edge's part of the norm proof's verification."""

    header: UploadHeader
    verifier_share: bytes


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
    max_update_cost: Count = 0  # the most that the coordinator would charge
    omits_devices: bool = False  # the response's `online_ids` and `update_limits` stay empty


class SyncEdgeResponse(Struct, frozen=True):
    """`edge_epoch` is new whenever the edge starts to collect a round.

    `uploads` are at most `MAX_VERIFIER_SHARE_COUNT` after the first `header_count`. `rejected_ids` sent an invalid one.
    `update_limits` has the most that an online device would pay for an upload, if that is below `max_update_cost`.
    """

    edge_epoch: bytes
    online_ids: list[str]
    uploads: list[StoredUpload]
    rejected_ids: list[Name]
    update_limits: dict[str, Count] = {}


class SumUploadsRequest(Struct, frozen=True):
    round_number: Count
    device_ids: list[str]


class HeaderList(Struct, frozen=True):
    parameters: Signed
    headers: list[UploadHeader]


class HelperState(Struct, frozen=True):
    epoch: bytes
    answered_round: Count


class RoundOutcome(Struct, frozen=True):
    """`version` is 0 for an aborted round. `step_fraction` is the part of the optimiser's step that was applied.

    `rejected_ids` names up to `MAX_LISTED_REJECTION_COUNT` of the `rejected_count` devices whose upload was invalid.
    """

    round_number: Count
    state: Literal["committed", "aborted"]
    ended_at_s: float
    noise_multiplier: float
    invited_count: Count
    contributor_count: Count
    version: Count = 0
    step_fraction: float = 0.0
    reason: str = ""
    rejected_count: Count = 0
    rejected_ids: tuple[str, ...] = ()


class OpenRoundStatus(Struct, frozen=True):
    """`upload_count` is known to the leader only."""

    round_number: Count
    state: Literal["open", "fixed"]
    closes_at_s: float
    noise_multiplier: float
    invited_count: Count
    upload_count: Count


class CoordinatorStatus(Struct, frozen=True):
    """`idle_reason` says why the leader opens no round. `recent_outcomes` is in ascending order of round.

    `warnings` describe rejected uploads, dropped steps, and a model or a helper that needs the operator.
    """

    is_leader: bool
    latest_version: Count
    open_round: OpenRoundStatus | None
    idle_reason: str
    recent_outcomes: list[RoundOutcome]
    warnings: tuple[str, ...] = ()
    serving_version: Count = 0


class PageRequest(Struct, frozen=True):
    """Asks for up to `MAX_PAGE_SIZE` items in ascending order, from the version or round `first_number`."""

    first_number: Count = 1


class VersionSummary(Struct, frozen=True):
    """`source_version` is the version whose weights a rollback recommitted.

    Unless `is_verified`, the stored signature is by no current key, and `statement` is as it was found in the store.
    """

    statement: Signed
    committed_at_s: float
    has_content: bool
    source_version: Count = 0
    is_verified: bool = True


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
# By round number. It succeeds only if the edge holds the caller's upload, and a coordinator can collect it there.
CONFIRM_UPLOAD = Method("confirm_upload", int, Empty, [Role.DEVICE], uses_datagrams=True)
SYNC_EDGE = Method(
    "sync_edge",
    SyncEdgeRequest,
    SyncEdgeResponse,
    [Role.COORDINATOR],
    max_request_bytes=_MAX_NAMES_BYTES,
    max_response_bytes=4 * _MAX_NAMES_BYTES + _MAX_VERIFIER_SHARES_BYTES,
)
SUM_UPLOADS = Method("sum_uploads", SumUploadsRequest, bytes, [Role.COORDINATOR], _MAX_NAMES_BYTES, _MAX_VALUES_BYTES)

# Served by the aggregation helper. The verifier share of an invalid header is empty.
GET_HELPER_STATE = Method("get_helper_state", Empty, HelperState, [Role.COORDINATOR])
GET_VERIFIER_SHARES = Method(
    "get_verifier_shares",
    HeaderList,
    list[bytes],
    [Role.COORDINATOR],
    max_request_bytes=_MAX_HEADER_BYTES * MAX_VERIFIER_SHARE_COUNT,
    max_response_bytes=_MAX_VERIFIER_SHARES_BYTES,
)
GET_MASK_SUM = Method("get_mask_sum", HeaderList, bytes, [Role.COORDINATOR], _MAX_HEADERS_BYTES, _MAX_VALUES_BYTES)

# Served by every coordinator, leader or standby, from the store.
_READERS = [Role.OPERATOR, Role.MONITOR]
GET_COORDINATOR_STATUS = Method("get_coordinator_status", Empty, CoordinatorStatus, _READERS, 4096, _MAX_PAGE_BYTES)
LIST_OUTCOMES = Method("list_outcomes", PageRequest, list[RoundOutcome], _READERS, 4096, _MAX_PAGE_BYTES)
LIST_VERSIONS = Method("list_versions", PageRequest, list[VersionSummary], _READERS, 4096, _MAX_PAGE_BYTES)
GET_VERSION = Method("get_version", GetVersionRequest, Signed, [Role.EDGE, *_READERS])
GET_SERVING_VERSION = Method("get_serving_version", Empty, ServingVersion, [Role.EDGE, *_READERS])
SERVE_VERSION = Method("serve_version", ServingVersion, Empty, [Role.OPERATOR])
GET_MANIFEST = Method("get_manifest", int, Manifest, [Role.OPERATOR], 4096, _MAX_HEADERS_BYTES)  # by version
GET_CONTENT = Method("get_content", int, bytes, [Role.EDGE, Role.OPERATOR], 4096, MAX_MODEL_BYTES + 4096)  # by version
COMMIT_MODEL = Method("commit_model", CommitModelRequest, Signed, [Role.OPERATOR], MAX_MODEL_BYTES + 4096)
