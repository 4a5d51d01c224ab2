"""The round record and the outcomes of the last 1,024 rounds in the store. Every transition compares the record."""

import asyncio
import collections
import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from dpsplit.common.errors import ConflictError, NotFoundError
from dpsplit.privacy.aggregation.round_state import RoundRecord
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.messages import RoundParameters
from dpsplit.protocol.round_messages import MAX_LISTED_REJECTION_COUNT, MAX_PAGE_SIZE, RoundOutcome
from dpsplit.rounds.coordinator.absences import Absence
from dpsplit.store.blobs import get_blob, put_blob
from dpsplit.store.interface import ABSENT_REVISION, ROUND_KEY, Store, Transaction
from dpsplit.store.records import build_key, delete_earlier_blobs, encode_record, read_record

RETAINED_OUTCOME_COUNT = 1024
_OUTCOME_PREFIX = "rounds/outcomes/"
_BLOB_PREFIX = "rounds/blobs/"
_ABSENCE_PREFIX = "rounds/absences/"


@dataclass(frozen=True)
class StoredRound:
    record: RoundRecord
    revision: int

    @property
    def parameters(self) -> RoundParameters:
        return decode_message(self.record.parameters.body, RoundParameters)


def build_transition(current: StoredRound | None, record: RoundRecord, outcome: RoundOutcome | None) -> Transaction:
    """Return the transaction that replaces `current` with `record`. Outcomes overwrite a fixed number of keys."""
    puts = {ROUND_KEY: encode_record(record)}
    if outcome:
        puts[_build_outcome_key(outcome.round_number)] = encode_record(outcome)
    return Transaction({ROUND_KEY: current.revision if current else ABSENT_REVISION}, puts)


def describe_outcome_faults(outcomes: Sequence[RoundOutcome]) -> Iterator[str]:
    """Yield a message about the dropped uploads of `outcomes`, and one about their dropped steps, if they have any."""
    if rejected_count := sum(outcome.rejected_count for outcome in outcomes):
        counts = collections.Counter(device_id for outcome in outcomes for device_id in outcome.rejected_ids)
        names = ", ".join(f"{name} ({count})" for name, count in counts.most_common(MAX_LISTED_REJECTION_COUNT))
        yield f"invalid uploads dropped since round {outcomes[0].round_number}: {rejected_count}, from {names}"
    if numbers := [str(item.round_number) for item in outcomes if item.state == "committed" and not item.step_fraction]:
        yield f"steps dropped because they raised the validation loss: round {', '.join(numbers)}"


def _build_outcome_key(round_number: int) -> str:
    return build_key(_OUTCOME_PREFIX, round_number % RETAINED_OUTCOME_COUNT)


class RoundLog:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def read_round(self) -> StoredRound | None:
        record, revision = await read_record(self._store, ROUND_KEY, RoundRecord)
        return StoredRound(record, revision) if record else None

    async def commit_transition(
        self, current: StoredRound | None, record: RoundRecord, outcome: RoundOutcome | None = None
    ) -> None:
        """Raise ConflictError, with nothing changed, if the store no longer holds `current`."""
        if await self._store.commit_transaction(build_transition(current, record, outcome)) is None:
            raise ConflictError(f"another coordinator changed round {record.round_number} first")

    async def list_outcomes(self, first_round: int, last_round: int) -> list[RoundOutcome]:
        """Return at most one page of the retained outcomes in this range."""
        round_numbers = range(max(first_round, last_round - RETAINED_OUTCOME_COUNT + 1, 1), last_round + 1)
        keys = map(_build_outcome_key, round_numbers)
        results = await asyncio.gather(*(read_record(self._store, key, RoundOutcome) for key in keys))
        return [outcome for outcome, _ in results if outcome and outcome.round_number in round_numbers][:MAX_PAGE_SIZE]

    async def write_blob(self, round_number: int, content: bytes) -> bytes:
        return await put_blob(self._store, build_key(_BLOB_PREFIX, round_number), content)

    async def read_blob(self, record: RoundRecord) -> bytes:
        return await get_blob(self._store, build_key(_BLOB_PREFIX, record.round_number), record.blob_digest)

    async def write_absences(self, round_number: int, absences: dict[str, Absence]) -> tuple[int, bytes]:
        prefix = build_key(_ABSENCE_PREFIX, round_number)
        return round_number, await put_blob(self._store, prefix, encode_message(absences))

    async def read_absences(self, record: RoundRecord) -> dict[str, Absence]:
        """They only order the invitations, so rounds continue without them."""
        if record.absence_blob:
            round_number, digest = record.absence_blob
            with contextlib.suppress(NotFoundError):
                content = await get_blob(self._store, build_key(_ABSENCE_PREFIX, round_number), digest)
                return decode_message(content, dict[str, Absence])
        return {}

    async def delete_blobs(self, ended_record: RoundRecord) -> None:
        await delete_earlier_blobs(self._store, _BLOB_PREFIX, ended_record.round_number + 1)
        if ended_record.absence_blob:
            await delete_earlier_blobs(self._store, _ABSENCE_PREFIX, ended_record.absence_blob[0])
