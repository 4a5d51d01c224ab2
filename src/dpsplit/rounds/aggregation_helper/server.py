"""The aggregation helper: it reveals one noised sum of masks per round, and never receives a masked value.

Its store holds the answer of the latest round only. Every earlier round is refused permanently. A disk can be
rolled back, so each new answer also needs the `AnswerWitness`.
"""

import asyncio
import contextlib
import hmac
from collections.abc import AsyncIterator, Sequence
from typing import Literal

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec import Struct

from dpsplit.common.errors import ConflictError, InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.privacy.aggregation import events
from dpsplit.privacy.aggregation.field import PRIME, encode_elements
from dpsplit.privacy.aggregation.masking import VerifiedRound, build_manifest, sum_masks
from dpsplit.privacy.aggregation.round_state import check_contributors
from dpsplit.protocol import round_messages
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import MAX_ROUND_INCREMENT, Empty
from dpsplit.protocol.round_messages import MAX_ROUND_DEVICE_COUNT, HeaderList, HelperState, UploadHeader
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.aggregation_helper.witness import AnswerWitness
from dpsplit.store.blobs import get_blob, put_blob
from dpsplit.store.client import StoreClient
from dpsplit.store.interface import Store, Transaction
from dpsplit.store.records import build_key, delete_earlier_blobs, read_record
from dpsplit.store.sqlite_backend import DATABASE_FILE_NAME, SqliteBackend
from dpsplit.transport.credentials import ROLE_KEY_FILE_NAME
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime

ANSWER_KEY = "answers/latest"
_PROBE_KEY = "answers/probe"
_BLOB_PREFIX = "answers/blobs/"


class AnswerRecord(Struct, frozen=True):
    round_number: int
    manifest_digest: bytes
    answer_digest: bytes
    format_version: Literal[1] = 1


async def run_aggregation_helper(runtime: Runtime) -> None:
    """Serve until cancelled."""
    async with open_helper_store(runtime) as store:
        helper = _AggregationHelper(runtime, store)
        async with serve_methods(runtime, helper.handlers, check_health=helper.check_store):
            runtime.emit_event(Ready())
            await asyncio.Event().wait()


@contextlib.asynccontextmanager
async def open_helper_store(runtime: Runtime) -> AsyncIterator[Store]:
    """Open the SQLite file that `dpsplit init-helper` created with the sealing key. Only this process uses it.

    The fleet's operator writes the helper's configuration, so `data_directory` must not select another store.
    """
    credentials_directory = runtime.configuration.get_credentials_directory(runtime.role, runtime.name)
    key_directory = (credentials_directory / ROLE_KEY_FILE_NAME).resolve().parent
    path = key_directory.parents[2] / "data" / runtime.role / key_directory.name / DATABASE_FILE_NAME
    if not path.exists():
        raise InvalidInputError(f"{path}: the store is missing; mount the disk on which `dpsplit init-helper` ran")
    async with contextlib.aclosing(SqliteBackend(path)) as backend, StoreClient(backend, runtime.role) as store:
        yield store


class MaskCache:
    """The seeds of one round's valid headers and the sum of their masks, so that the close has little left to do."""

    def __init__(self, verified_round: VerifiedRound, private_key: X25519PrivateKey) -> None:
        self.round = verified_round
        self._private_key = private_key
        self._seeds: dict[UploadHeader, bytes] = {}
        self._verifier_shares: dict[UploadHeader, bytes] = {}
        self._mask_sum = np.zeros(verified_round.value_count, np.int64)

    def add_headers(self, headers: Sequence[UploadHeader]) -> list[bytes]:
        """Return the verifier share of each header. It is empty if the receipt, seed or commitment is invalid."""
        new_headers, new_seeds = {header for header in headers if header not in self._seeds}, {}
        if len(self._seeds) + len(new_headers) > MAX_ROUND_DEVICE_COUNT:
            raise ConflictError(f"round {self.round.round_number} has more than {MAX_ROUND_DEVICE_COUNT} uploads")
        for header in new_headers:
            with contextlib.suppress(PermissionDeniedError, InvalidInputError):
                self.round.verify_receipt(header)
                new_seeds[header], self._verifier_shares[header] = self.round.open_seed(header, self._private_key)
        self._mask_sum = (self._mask_sum + sum_masks(new_seeds.values(), self.round.value_count)) % PRIME
        self._seeds |= new_seeds
        return [self._verifier_shares.get(header, b"") for header in headers]

    def compute_answer(self, headers: Sequence[UploadHeader]) -> bytes:
        """Return the sum of the masks of `headers`, less noise of the full scale.

        The noise is a keyed function of that sum, so a repeated request gets the same bytes even from an older store.
        """
        check_contributors(headers)
        self.add_headers(headers)
        if rejected_ids := [header.device_id for header in headers if header not in self._seeds]:
            raise PermissionDeniedError(
                f"{len(rejected_ids)} receipts or seeds are invalid, first of {rejected_ids[0]}"
            )
        unlisted_seeds = [self._seeds[header] for header in self._seeds.keys() - headers]
        mask_sum = (self._mask_sum - sum_masks(unlisted_seeds, self.round.value_count)) % PRIME
        message = b"dpsplit/2/answer-noise/" + self.round.signed_parameters.digest + encode_elements(mask_sum)
        noise_key = hmac.digest(self._private_key.private_bytes_raw(), message, "sha256")
        return encode_elements((mask_sum - self.round.mechanism.sample_full_noise(noise_key)) % PRIME)


class _AggregationHelper:
    def __init__(self, runtime: Runtime, store: Store) -> None:
        self._runtime = runtime
        self._store = store
        self._private_key = X25519PrivateKey.from_private_bytes(runtime.credentials.role_key)
        if self._private_key.public_key().public_bytes_raw() != runtime.configuration.get_helper_key():
            raise InvalidInputError(
                f"aggregation_helper.public_keys does not match the keys in {runtime.credentials.directory}; "
                "it must be the value that `dpsplit init-helper` printed"
            )
        self._cache: MaskCache | None = None
        self._witness = AnswerWitness(runtime.credentials.role_key)
        self._lock = asyncio.Lock()
        self.handlers: Handlers = {
            round_messages.GET_HELPER_STATE: self._get_state,
            round_messages.GET_VERIFIER_SHARES: self._get_verifier_shares,
            round_messages.GET_MASK_SUM: self._get_mask_sum,
        }

    async def check_store(self) -> None:
        """Write to the store, so that no device pays for a round whose answer a full or read-only disk would refuse."""
        await self._store.commit_transaction(Transaction({}, {_PROBE_KEY: b"1"}))

    async def _get_state(self, caller: Identity, request: Empty) -> HelperState:
        await self.check_store()
        record, _ = await read_record(self._store, ANSWER_KEY, AnswerRecord)
        return HelperState(self._witness.epoch, record.round_number if record else 0)

    async def _get_verifier_shares(self, caller: Identity, request: HeaderList) -> list[bytes]:
        async with self._lock:
            cache = self._get_cache(request.parameters)
            # The round can then abort before more devices pay.
            self._witness.check_epoch(cache.round.round_number, cache.round.parameters.helper_epoch)
            return await asyncio.to_thread(cache.add_headers, request.headers)

    async def _get_mask_sum(self, caller: Identity, request: HeaderList) -> bytes:
        async with self._lock:
            cache = self._get_cache(request.parameters)
            round_number = cache.round.round_number
            manifest_digest = build_manifest(request.parameters, request.headers).digest
            device_ids = [header.device_id for header in request.headers]
            blob_prefix = build_key(_BLOB_PREFIX, round_number)
            record, revision = await read_record(self._store, ANSWER_KEY, AnswerRecord)
            if round_number > (last_round_number := record.round_number if record else 0) + MAX_ROUND_INCREMENT:
                raise PermissionDeniedError(
                    f"round {round_number} is more than {MAX_ROUND_INCREMENT} above round {last_round_number}"
                )
            if record is None or record.round_number < round_number:
                answer = await asyncio.to_thread(cache.compute_answer, request.headers)
                epoch = cache.round.parameters.helper_epoch
                await asyncio.to_thread(self._witness.record_answer, round_number, epoch, manifest_digest)
                await delete_earlier_blobs(self._store, _BLOB_PREFIX, last_round_number)
                record = AnswerRecord(round_number, manifest_digest, await put_blob(self._store, blob_prefix, answer))
                transaction = Transaction({ANSWER_KEY: revision}, {ANSWER_KEY: encode_message(record)})
                if await self._store.commit_transaction(transaction) is None:
                    raise UnavailableError(f"another answer was stored while that of round {round_number} was computed")
                self._runtime.emit_event(events.AnswerStored(round_number, device_ids, answer))
            elif (record.round_number, record.manifest_digest) == (round_number, manifest_digest):
                answer = await get_blob(self._store, blob_prefix, record.answer_digest)
            else:
                raise ConflictError(
                    f"this manifest of round {round_number} is refused: round {record.round_number} has been answered"
                )
        self._runtime.emit_event(events.AnswerSent(round_number, device_ids, answer))
        return answer

    def _get_cache(self, parameters: Signed) -> MaskCache:
        """Return the cache of these parameters. A stale coordinator's earlier round does not evict a later one."""
        if self._cache and self._cache.round.signed_parameters == parameters:
            return self._cache
        cache = MaskCache(VerifiedRound(parameters, self._runtime.credentials.trust), self._private_key)
        if self._cache is None or cache.round.round_number >= self._cache.round.round_number:
            self._cache = cache
        return cache
