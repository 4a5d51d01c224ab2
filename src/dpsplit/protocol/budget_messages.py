"""The statements that accountants sign, and the procedures that they serve to devices and servers."""

from typing import Annotated, ClassVar

from msgspec import Meta, Struct, field

from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Digest, Empty, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.signatures import Signed, Statement

# The longest grant, in seconds of frames at the cap, and the longest lease. A device uses a frame only within its lease
# of sending a reservation that was answered. Another board with the same key is admitted once the account has not been
# written for as long.
MAX_GRANT_S = 1200
MIN_LEASE_S = 90
# A restart forfeits the unspent grant, so a grant above the first size takes at most this share of what is left.
MAX_BUDGET_FRACTION = 0.25
MAX_SOURCE_COUNT = 1000  # recorded sources per account
# An accountant's UnavailableError with this text asks for `PRESENT_CERTIFICATE`.
UNKNOWN_CERTIFICATE_TEXT = "the last certificate that this device has shown has expired or is outdated; renew it"
# A grant names a key by this much of its digest, which still takes 2^128 attempts to match.
_KEY_DIGEST_PREFIX_BYTES = 16
# The name of a total on the wire states its unit, so a program that counts in another unit cannot decode the message.
_TOTAL_FIELD_NAME = "total_milliepsilon"


class CertifiedKey(Struct, frozen=True, array_like=True):
    """The enrolled key of a device, and the end of its certificate. An edge needs both, and sees no certificate."""

    digest_prefix: bytes
    expires_at_s: Count

    @classmethod
    def from_digest(cls, key_digest: bytes, expires_at_s: int) -> "CertifiedKey":
        return cls(key_digest[:_KEY_DIGEST_PREFIX_BYTES], expires_at_s)

    def has_digest(self, key_digest: bytes) -> bool:
        return key_digest[:_KEY_DIGEST_PREFIX_BYTES] == self.digest_prefix


class Grant(Statement, frozen=True):
    """One incarnation may spend `cumulative_total` on features. The amount is already charged, durably."""

    signer: ClassVar[Role] = Role.ACCOUNTANT
    device_id: Name
    incarnation: Count
    cumulative_total: Count = field(name=_TOTAL_FIELD_NAME)
    restore_version: Count = 0  # the first model version after the store's latest restore, or 0
    statement_number: Count = 0  # the `device_number` of the accountant's fleet statement
    key: CertifiedKey | None = None  # a grant that an earlier version stored has none, and opens no session


class Receipt(Statement, frozen=True):
    """The device's one upload for a round is charged, durably."""

    signer: ClassVar[Role] = Role.ACCOUNTANT
    device_id: Name
    round_number: Count
    parameters_digest: Digest
    upload_digest: Digest


class ReserveBudgetRequest(Struct, frozen=True, omit_defaults=True):
    """Every number is cumulative within the incarnation, and the accountant only ever raises its record of each."""

    incarnation: Count
    cumulative_total: Count = field(name=_TOTAL_FIELD_NAME)
    frame_count: Count  # frames captured so far, which the planned lifetime is counted in
    source_id: Digest | None = None
    frame_limit: Count = 0  # this run releases only frames of the source below this index
    stored_grant: Signed | None = None
    spent_total: Count = 0  # the part of the earlier grants that the run has used
    lease_s: Annotated[int, Meta(ge=1, le=MAX_GRANT_S)] = MIN_LEASE_S
    min_release_cost: Count = 0
    known_spend: Count = 0  # the highest `feature_spend` that the device has been told
    optional_cost: Count = 0  # the part of `cumulative_total` that is granted only within `MAX_BUDGET_FRACTION`

    def can_release(self, granted_total: int) -> bool:
        """If false, no frame leaves before a later reservation, so `frame_limit` is not stored."""
        return max(0, granted_total - self.spent_total) >= self.min_release_cost


class ReserveBudgetResponse(Struct, frozen=True):
    """The grant is for the requested total, or for what still fitted. `unreserved_budget` 0 marks the last grant."""

    grant: Signed
    unreserved_budget: Count
    remaining_frame_count: Count  # the rest of the planned lifetime, as of the request's `frame_count`
    is_closed: bool = False  # the budget waits for `dpsplit budget open`
    min_approval_serial: Count = 0  # of the fleet statement, which an edge and the network could withhold
    feature_spend: Count = 0  # of the account, without a restore's estimate
    home_edge_key: Count = 0  # of the edge that a group has made the device's home, or 0


class OpenIncarnationRequest(Struct, frozen=True, array_like=True):
    """It has no field names on the wire, so that its largest form fits into one datagram."""

    expected_incarnation: Count
    nonce: Digest
    source_id: Digest | None = None  # the keyed identifier of a recorded source
    # A fenced process asks again; it succeeds only if an operator, not a later run, fenced it.
    is_reopening: bool = False
    file_id: Digest | None = None  # the identifier under which release 0.1 recorded the same source
    board_id: Digest | None = None  # equal for runs that a file lock keeps from overlapping
    settings: CameraSettings | None = None
    hardware_id: Digest | None = None  # the same for a lock and a serial number, which also outlasts a reboot
    certificate_expires_at_s: Annotated[int, Meta(ge=0, le=2**35)] = 0
    # The latest signed statements that the device has. One that the store lacks proves that it was rolled back.
    stored_grant: Signed | None = None
    stored_version: Signed | None = None
    rgb_source_id: Digest | None = None  # the identifier under which releases 0.2 and 0.3 recorded the same source
    credential_number: Annotated[int, Meta(ge=0, lt=2**16)] = 0  # `Trust.number`; 0 if the device does not report it
    # A live source's first one, for the incarnation that this request opens. It halves the work of a fleet's start.
    reservation: ReserveBudgetRequest | None = None
    has_rebooted: bool = False  # an earlier boot of this board has saved `stored_grant`, in the same files


class OpenIncarnationResponse(Struct, frozen=True):
    """If `is_opened` is false, nothing changed, and `incarnation` is the value to expect in the next request."""

    is_opened: bool
    incarnation: Count
    latest_version: Count
    frame_limit: Count = 0  # earlier runs may have released the source's frames below this index
    is_leased: bool = False  # another board holds the lease
    required_profile: str | None = None  # the enrolled profile, if its cap is below that of the request's settings
    restore_version: Count = 0  # as in a grant
    reservation: ReserveBudgetResponse | None = None  # if the request's was for the opened incarnation


class CloseIncarnationRequest(Struct, frozen=True):
    """The run will use no further frame, so its lease ends."""

    incarnation: Count


class ChargeUpdateRequest(Struct, frozen=True):
    round_parameters: Signed
    upload_digest: Digest
    known_spend: Count = 0  # the highest `training_spend` that the device has been told


class ChargeUpdateResponse(Signed, frozen=True):
    """The signed receipt. The signature does not cover the further field."""

    training_spend: Count = 0  # of the account, without a restore's estimate


OPEN_INCARNATION = Method(
    "open_incarnation", OpenIncarnationRequest, OpenIncarnationResponse, [Role.DEVICE], uses_datagrams=True
)
CLOSE_INCARNATION = Method("close_incarnation", CloseIncarnationRequest, Empty, [Role.DEVICE], uses_datagrams=True)
RESERVE_BUDGET = Method(
    "reserve_budget", ReserveBudgetRequest, ReserveBudgetResponse, [Role.DEVICE], uses_datagrams=True
)
CHARGE_UPDATE = Method("charge_update", ChargeUpdateRequest, ChargeUpdateResponse, [Role.DEVICE], uses_datagrams=True)
# It takes the caller's certificate, in DER. The other calls prove only that the caller holds its key.
PRESENT_CERTIFICATE = Method("present_certificate", bytes, Empty, [Role.DEVICE], uses_datagrams=True)
