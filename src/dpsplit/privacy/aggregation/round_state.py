"""The durable record of a round, and its transitions. No I/O."""

from collections.abc import Collection
from typing import ClassVar, Literal

from msgspec import Struct
from msgspec.structs import replace

from dpsplit.common.errors import ConflictError
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import UploadHeader
from dpsplit.protocol.signatures import Signed, Statement

FORMAT_VERSION = 3
RoundState = Literal["open", "fixed", "committed", "aborted"]

# The events between each two steps of a round, in order, and the role that reports each.
CLOSE_EVENTS = {
    "round_opened": Role.COORDINATOR,
    "uploads_listed": Role.COORDINATOR,
    "districts_summed": Role.COORDINATOR,
    "manifest_fixed": Role.COORDINATOR,
    "answer_stored": Role.AGGREGATION_HELPER,
    "sum_unmasked": Role.COORDINATOR,
    "version_committed": Role.COORDINATOR,
}


class RoundRecord(Struct, frozen=True):
    """The latest round. It moves from open to fixed to committed, or from either of the first two to aborted.

    `blob_digest` names the invited devices while the round is open, and its signed `FixedSum` while it is fixed.
    A round of an earlier `format_version` can only be aborted.
    """

    round_number: int
    state: RoundState
    parameters: Signed
    closes_at_s: float
    blob_digest: bytes
    invited_count: int
    ordinal: int = 1  # counts rounds, whereas a restore from a backup skips round numbers
    contributor_count: int = 0
    format_version: Literal[1, 2, 3] = 3
    absence_blob: tuple[int, bytes] | None = None  # the round that last wrote the absences, and their digest

    @property
    def has_ended(self) -> bool:
        return self.state in ("committed", "aborted")


class FixedSum(Statement, frozen=True):
    """The headers, with their receipts, of the one sum that a round may unmask. `masked_sum` has the dropout noise."""

    signer: ClassVar[Role] = Role.COORDINATOR
    headers: list[UploadHeader]
    masked_sum: bytes
    rejected_ids: tuple[str, ...] = ()


def open_round(previous: RoundRecord | None, record: RoundRecord) -> RoundRecord:
    """Return the open `record` as the successor of `previous`."""
    if previous is None:
        return record
    _require_state(previous, "committed", "aborted")
    if record.round_number <= previous.round_number:
        raise ConflictError(f"round_number must exceed {previous.round_number}, got {record.round_number}")
    return replace(record, ordinal=previous.ordinal + 1, absence_blob=previous.absence_blob)


def fix_manifest(record: RoundRecord, fixed_sum: FixedSum, blob_digest: bytes) -> RoundRecord:
    _require_state(record, "open")
    check_contributors(fixed_sum.headers)
    return replace(record, state="fixed", blob_digest=blob_digest, contributor_count=len(fixed_sum.headers))


def commit_round(record: RoundRecord) -> RoundRecord:
    _require_state(record, "fixed")
    return replace(record, state="committed", blob_digest=b"")


def abort_round(record: RoundRecord) -> RoundRecord:
    _require_state(record, "open", "fixed")
    return replace(record, state="aborted", blob_digest=b"")


def check_contributors(headers: Collection[UploadHeader]) -> None:
    """Raise ConflictError unless `headers` are of enough devices, and of each once."""
    device_count = len({header.device_id for header in headers})
    if device_count < max(len(headers), MIN_CONTRIBUTOR_COUNT):
        raise ConflictError(
            f"a sum needs at least {MIN_CONTRIBUTOR_COUNT} devices with one upload each, "
            f"got {len(headers)} uploads of {device_count} devices"
        )


def _require_state(record: RoundRecord, *states: RoundState) -> None:
    if record.state not in states:
        raise ConflictError(f"round {record.round_number} is {record.state}, not {' or '.join(states)}")
