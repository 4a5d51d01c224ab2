"""The durable record of a round with its transitions, and the leader's table of uploads. No I/O."""

from collections.abc import Collection, Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.errors import ConflictError
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import UploadHeader
from dpsplit.protocol.signatures import Signed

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

    `blob_digest` names the invited devices while the round is open, and its `FixedSum` while it is fixed.
    """

    round_number: int
    state: RoundState
    parameters: Signed
    closes_at_s: float
    blob_digest: bytes
    invited_count: int
    ordinal: int  # counts rounds, whereas a restore from a backup skips round numbers
    contributor_count: int = 0
    format_version: Literal[1] = 1

    @property
    def has_ended(self) -> bool:
        return self.state in ("committed", "aborted")


class FixedSum(Struct, frozen=True):
    """The headers, with their receipts, of the one sum that a round may unmask. `masked_sum` has the dropout noise."""

    headers: list[UploadHeader]
    masked_sum: bytes


def open_round(
    previous: RoundRecord | None,
    *,
    round_number: int,
    parameters: Signed,
    closes_at_s: float,
    blob_digest: bytes,
    invited_count: int,
) -> RoundRecord:
    if previous is not None:
        _require_state(previous, "committed", "aborted")
        if round_number <= previous.round_number:
            raise ConflictError(f"round_number must exceed {previous.round_number}, got {round_number}")
    return RoundRecord(
        round_number,
        "open",
        parameters,
        closes_at_s,
        blob_digest,
        invited_count,
        previous.ordinal + 1 if previous else 1,
    )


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


class UploadTable:
    """Which edge holds which upload, which uploads are valid, and which are in the sum. A device is summed once."""

    def __init__(self) -> None:
        self.valid_headers: dict[str, UploadHeader] = {}
        self.summed_ids: set[str] = set()
        self._unchecked_headers: dict[UploadHeader, None] = {}  # an ordered set
        self._headers_by_edge: dict[str, dict[str, UploadHeader]] = {}

    def add_headers(self, edge_name: str, headers: Iterable[UploadHeader]) -> None:
        held_headers = self._headers_by_edge.setdefault(edge_name, {})
        for header in headers:
            held_headers[header.device_id] = header
            if header.device_id not in self.valid_headers:
                self._unchecked_headers[header] = None

    def remove_edge(self, edge_name: str) -> None:
        """Forget what an edge holds. Uploads that it has already summed stay in the sum."""
        self._headers_by_edge.pop(edge_name, None)

    def list_unchecked_headers(self) -> list[UploadHeader]:
        return list(self._unchecked_headers)

    def record_validation(self, headers: Iterable[UploadHeader], rejected_indexes: Collection[int]) -> None:
        for index, header in enumerate(headers):
            self._unchecked_headers.pop(header, None)
            if index not in rejected_indexes:
                self.valid_headers.setdefault(header.device_id, header)

    def assign_uploads(self) -> dict[str, list[str]]:
        """Return, by edge, disjoint lists that cover every valid upload that an edge holds and the sum lacks."""
        pending_headers = {
            device_id: header for device_id, header in self.valid_headers.items() if device_id not in self.summed_ids
        }
        assignments = {}
        for edge_name, held_headers in self._headers_by_edge.items():
            device_ids = [key for key, header in held_headers.items() if pending_headers.get(key) == header]
            for device_id in device_ids:
                del pending_headers[device_id]
            if device_ids:
                assignments[edge_name] = device_ids
        return assignments

    def record_sum(self, device_ids: Collection[str]) -> None:
        if not self.summed_ids.isdisjoint(device_ids):
            raise ConflictError(f"the sum already holds devices {sorted(self.summed_ids.intersection(device_ids))}")
        self.summed_ids.update(device_ids)

    def list_summed_headers(self) -> list[UploadHeader]:
        return [self.valid_headers[device_id] for device_id in sorted(self.summed_ids)]
