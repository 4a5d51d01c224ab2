"""The committed model versions in the store.

Size: each version keeps its record (300 bytes) and its manifest (36 bytes plus the name for each contributor, who
paid for that entry from a fixed training budget). Whole files are kept for base models, for the last 16 versions, and
for 8 more in each doubling of age: 16 + 8 log2(n / 16) of n versions. At its expiry, any other file is replaced by a
delta from its base model (42 kB), unless it serves then, or a restore has skipped that number.
"""

import asyncio
import contextlib
import hashlib
import logging
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from dpsplit.common.errors import ConflictError, DpsplitError, NotFoundError, PermissionDeniedError, UnavailableError
from dpsplit.detector.model_delta import apply_delta, encode_delta
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ModelVersion, ServingVersion
from dpsplit.protocol.round_messages import Manifest, VersionSummary
from dpsplit.protocol.signatures import Signed, Signer, Trust, verify_statement
from dpsplit.store.blobs import delete_blob, delete_keys, get_blob, get_blob_prefix, put_blob
from dpsplit.store.interface import ABSENT_REVISION, LATEST_VERSION_KEY, SERVING_VERSION_KEY, Store, Transaction
from dpsplit.store.records import (
    build_key,
    decode_record,
    read_latest_entry,
    read_record,
    read_restore_marker,
    read_serving_entry,
)
from dpsplit.transport.credentials import Credentials

RECENT_VERSION_COUNT = 16
VERSION_PREFIX = "models/versions/"
BLOB_PREFIX = "models/blobs/"
# This sorts after every whole file, so a backup that misses a deleted file finds its delta.
_DELTA_PREFIX = f"{BLOB_PREFIX}deltas/"
# An empty value for each complete delta, since a coordinator of release 0.3 deletes a file without writing one.
_DELTA_INDEX_PREFIX = f"{BLOB_PREFIX}index/"
# An empty value for each public key with which no further version may be committed.
_RETIRED_KEY_PREFIX = "models/retired-keys-1/"  # the number is the format's version
_PREVIOUS_SERVING_KEY = "models/previous_serving"
_PAGE_VERSION_COUNT = 1000
_CONCURRENT_SCAN_COUNT = 8

_logger = logging.getLogger(__name__)


class VersionRecord(Struct, frozen=True):
    """The weights descend from `base_version`. The manifest is stored under `manifest_version`, or 0 if none is."""

    signed_statement: Signed
    committed_at_s: float
    base_version: int
    manifest_version: int
    source_version: int
    format_version: Literal[1, 2] = 2

    @property
    def statement(self) -> ModelVersion:
        return decode_message(self.signed_statement.body, ModelVersion)


@dataclass(frozen=True, kw_only=True)
class Candidate:
    """A version that is not committed yet. A rollback names its `source`, and has no `manifest` of its own."""

    parent_version: int
    content: bytes
    origin: Literal["base", "round", "rollback"]
    base_version: int = 0  # 0 for a base model, which is its own base
    round_number: int = 0
    manifest: Manifest | None = None
    source: VersionRecord | None = None


class SigningKeys(NamedTuple):
    """The part of a coordinator's credentials that the authority holds too."""

    role_key: bytes
    trust: Trust


def compute_expiry_version(version: int) -> int:
    """A version's whole file stays for 16 times the largest power of two that divides its number."""
    return version + RECENT_VERSION_COUNT * (version & -version)


class Registry:
    """Every read goes to the store, so no coordinator serves an uncommitted or an outdated latest version.

    Whoever can write to the store can write a record, so a record counts only with a coordinator's signature.
    """

    def __init__(self, store: Store, credentials: Credentials | SigningKeys) -> None:
        self._store = store
        self._signer, self._trust = Signer(credentials), credentials.trust
        self._deleted_versions: dict[int, set[int]] = {}  # by the last restore, which can bring weights back
        self._renewed_keys: dict[int, str] = {}  # the last record that `renew_signatures` saw, by the last restore

    async def read_latest_version(self) -> int:
        return (await read_latest_entry(self._store))[0]

    async def read_next_version(self, parent_version: int) -> int:
        return max(parent_version + 1, (await read_restore_marker(self._store)).min_version)

    async def read_version(self, version: int) -> VersionRecord:
        return self._verify_record(await self.read_unverified_version(version), version)

    async def read_unverified_version(self, version: int) -> VersionRecord:
        record, _ = await read_record(self._store, build_key(VERSION_PREFIX, version), VersionRecord)
        if record is None:
            raise NotFoundError(f"the registry has no version {version}")
        return record

    async def read_serving_version(self) -> ServingVersion:
        return (await read_serving_entry(self._store))[0]

    async def list_recent_versions(self, version: int) -> list[VersionRecord]:
        """Return the unverified records up to `version` that devices may still detect with, the latest first.

        Many versions can have been committed between two approvals.
        """
        previous, _ = await read_record(self._store, _PREVIOUS_SERVING_KEY, ServingVersion)
        versions = list(range(version, version - RECENT_VERSION_COUNT, -1))
        if previous and previous.version < versions[-1]:
            versions.append(previous.version)
        return await self.read_unverified_versions(versions)

    async def replace_serving_version(self, previous: ServingVersion, serving: ServingVersion) -> None:
        """Raise ConflictError if `previous` no longer serves, or NotFoundError if the new weights are missing."""
        current, revision = await read_serving_entry(self._store)
        await self.read_content((await self.read_version(serving.version)).statement)
        puts = {SERVING_VERSION_KEY: encode_message(serving)}
        if serving.version != previous.version:
            puts[_PREVIOUS_SERVING_KEY] = encode_message(previous)
        transaction = Transaction({SERVING_VERSION_KEY: revision}, puts)
        if current != previous or await self._store.commit_transaction(transaction) is None:
            raise ConflictError(f"the registry changed while version {serving.version} was approved")

    async def renew_signatures(self) -> None:
        """During a rotation, sign the stored versions with the current key, before the previous one is retired.

        Call it repeatedly, since another coordinator may still commit with the previous key. Each call continues.
        """
        if Role.COORDINATOR not in self._trust.rotation_keys or self._trust.is_before_switch:
            return
        restore_version, is_last = (await read_restore_marker(self._store)).min_version, False
        while not is_last:
            entries, is_last = await self._store.read_page(VERSION_PREFIX, self._renewed_keys.get(restore_version, ""))
            for key, entry in entries.items():
                record = decode_record(key, entry.value, VersionRecord)
                with contextlib.suppress(PermissionDeniedError):
                    if (renewed := self._verify_record(record, record.statement.version)) != record:
                        await self._store.commit_transaction(
                            Transaction({key: entry.revision}, {key: encode_message(renewed)})
                        )
                self._renewed_keys[restore_version] = key

    async def retire_previous_key(self) -> None:
        """After `rotate switch`: refuse further commits with the previous key, then sign its versions again."""
        key = _RETIRED_KEY_PREFIX + self._trust.rotation_keys[Role.COORDINATOR].hex()
        await self._store.commit_transaction(Transaction({}, {key: b""}))
        await self.renew_signatures()

    async def list_versions(self, first_version: int) -> list[VersionSummary]:
        """Return one page. One scan crosses the numbers that a restore has skipped."""
        entries, _ = await self._store.read_page(VERSION_PREFIX, build_key(VERSION_PREFIX, first_version).rstrip("/"))
        page_keys = list(entries)[:_PAGE_VERSION_COUNT]
        records = [decode_record(key, entries[key].value, VersionRecord) for key in page_keys]
        latest_version = await self.read_latest_version()
        deleted_versions = self._deleted_versions.setdefault(
            (await read_restore_marker(self._store)).min_version, set()
        )
        first_key = build_key(_DELTA_INDEX_PREFIX, first_version).rstrip("/")
        delta_index, _ = await self._store.read_page(_DELTA_INDEX_PREFIX, first_key)
        scan_semaphore = asyncio.Semaphore(_CONCURRENT_SCAN_COUNT)

        async def build_summary(record: VersionRecord) -> VersionSummary:
            statement = record.statement
            expiry_version = compute_expiry_version(statement.version)
            has_delta = build_key(_DELTA_INDEX_PREFIX, statement.version) in delta_index
            has_content = has_delta or statement.origin == "base" or latest_version < expiry_version
            if not has_content and statement.version not in deleted_versions:  # it may have outlasted its expiry
                try:
                    async with scan_semaphore:
                        has_content = bool(await self.read_content(statement))
                except NotFoundError:
                    deleted_versions.add(statement.version)
            summary = VersionSummary(record.signed_statement, record.committed_at_s, has_content, record.source_version)
            try:
                return replace(summary, statement=self._verify_record(record, statement.version).signed_statement)
            except PermissionDeniedError:
                return replace(summary, is_verified=False)

        return await asyncio.gather(*map(build_summary, records))

    async def read_unverified_versions(self, versions: range | list[int]) -> list[VersionRecord]:
        """Return the records of those `versions` that exist."""
        keys = [build_key(VERSION_PREFIX, version) for version in versions if version > 0]
        results = await asyncio.gather(*(read_record(self._store, key, VersionRecord) for key in keys))
        return [record for record, _ in results if record]

    async def read_content(self, statement: ModelVersion) -> bytes:
        with contextlib.suppress(NotFoundError):
            return await self._read_blob(statement.version, statement.digest)
        prefix = build_key(_DELTA_PREFIX, statement.version)
        # Coordinators with different zlib versions can write different deltas, and a crash can leave one incomplete.
        for digest in {key.removeprefix(prefix).partition("/")[0] for key in await self._store.scan_prefix(prefix)}:
            with contextlib.suppress(NotFoundError):
                delta = await get_blob(self._store, prefix, bytes.fromhex(digest))
                base_content = await self._read_base_content(await self.read_unverified_version(statement.version))
                content = await asyncio.to_thread(apply_delta, base_content, delta)
                if hashlib.sha256(content).digest() != statement.digest:
                    raise DpsplitError(f"the delta of version {statement.version} does not match its digest")
                return content
        raise NotFoundError(f"the registry no longer holds the weights of version {statement.version}")

    async def read_manifest(self, record: VersionRecord) -> Manifest:
        if not record.manifest_version:
            raise NotFoundError(f"version {record.statement.version} holds no device update, and has no manifest")
        content = await self._read_blob(record.manifest_version, record.statement.manifest_digest)
        return decode_message(content, Manifest)

    async def commit_version(
        self, candidate: Candidate, committed_at_s: float, companion: Transaction | None = None
    ) -> VersionRecord | None:
        """Commit `candidate` under the next unused number, atomically with `companion`.

        Return None, with nothing committed, if its parent is not the latest version or `companion`'s comparison fails.
        """
        latest_version, latest_revision = await read_latest_entry(self._store)
        if candidate.parent_version != latest_version:
            return None
        retirement_key = _RETIRED_KEY_PREFIX + self._trust.public_keys[Role.COORDINATOR].hex()
        if await self._store.get_entry(retirement_key):
            raise UnavailableError("`dpsplit rotate finish` has retired this coordinator's key; install its bundle")
        if latest_version:
            await self._delete_obsolete_blobs(await self.read_unverified_version(latest_version))
        version = await self.read_next_version(latest_version)
        record = await self._write_blobs(candidate, version, committed_at_s)
        key, companion = build_key(VERSION_PREFIX, version), companion or Transaction({})
        transaction = Transaction(
            {
                LATEST_VERSION_KEY: latest_revision,
                key: ABSENT_REVISION,
                retirement_key: ABSENT_REVISION,
                **companion.expected_revisions,
            },
            {
                LATEST_VERSION_KEY: encode_message(record.signed_statement),
                key: encode_message(record),
                **companion.puts,
            },
        )
        return record if await self._store.commit_transaction(transaction) is not None else None

    async def build_rollback(self, parent_version: int, source_version: int) -> Candidate:
        source = await self.read_version(source_version)
        content = await self.read_content(source.statement)
        return Candidate(
            parent_version=parent_version,
            content=content,
            origin="rollback",
            base_version=source.base_version,
            source=source,
        )

    def _verify_record(self, record: VersionRecord, version: int) -> VersionRecord:
        """Return `record`, signed with the current key. During a rotation, the stored signature may be by another."""
        try:
            statement = verify_statement(record.signed_statement, ModelVersion, self._trust)
        except PermissionDeniedError:
            statement = None
        if statement is None or statement.version != version:
            raise PermissionDeniedError(
                f"version {version} in the store has no valid signature of a coordinator: it was written by someone "
                f"else, or under a retired key. `dpsplit models export {version}` writes its file, and `dpsplit "
                "models import` commits a model that you trust"
            )
        return replace(record, signed_statement=self._signer.sign_body(record.signed_statement.body, ModelVersion))

    async def _write_blobs(self, candidate: Candidate, version: int, committed_at_s: float) -> VersionRecord:
        prefix, manifest_version, source_version = build_key(BLOB_PREFIX, version), 0, 0
        digest = await put_blob(self._store, prefix, candidate.content)
        provenance = 0, b"", 0  # the round, the digest of its manifest, and the number of its contributors
        if manifest := candidate.manifest:
            manifest_version, manifest_digest = version, await put_blob(self._store, prefix, encode_message(manifest))
            provenance = candidate.round_number, manifest_digest, len(manifest.contributions)
        elif candidate.source:
            source = candidate.source.statement
            manifest_version, source_version = candidate.source.manifest_version, source.version
            provenance = source.round_number, source.manifest_digest, source.contributor_count
        statement = ModelVersion(version, digest, candidate.parent_version, candidate.origin, *provenance)
        signed_statement, base_version = self._signer.sign_statement(statement), candidate.base_version or version
        return VersionRecord(signed_statement, committed_at_s, base_version, manifest_version, source_version)

    async def _delete_obsolete_blobs(self, latest: VersionRecord) -> None:
        """Delete what the commit of `latest` made obsolete. This precedes the next commit, so a crash skips nothing."""
        statement = latest.statement
        version, prefix = statement.version, build_key(BLOB_PREFIX, statement.version)
        digests = (statement.digest, statement.manifest_digest)
        used_prefixes = tuple(get_blob_prefix(prefix, digest) for digest in digests if digest)
        await delete_keys(self._store, prefix, lambda key: not key.startswith(used_prefixes))  # of failed attempts
        expiring_versions = [version - (RECENT_VERSION_COUNT << shift) for shift in range(version.bit_length())]
        serving_version = (await self.read_serving_version()).version
        for record in await self.read_unverified_versions(expiring_versions):
            earlier = record.statement
            is_kept = earlier.origin == "base" or earlier.version == serving_version
            if not is_kept and compute_expiry_version(earlier.version) == version:
                await self._replace_file_with_delta(record)

    async def _replace_file_with_delta(self, record: VersionRecord) -> None:
        """The file stays if its base model is missing, as after a restore without a change log. Idempotent."""
        statement, prefix = record.statement, build_key(_DELTA_PREFIX, record.statement.version)
        try:
            content, base_content = await self.read_content(statement), await self._read_base_content(record)
            await put_blob(self._store, prefix, await asyncio.to_thread(encode_delta, base_content, content))
            await self._store.commit_transaction(
                Transaction({}, {build_key(_DELTA_INDEX_PREFIX, statement.version): b""})
            )
            await delete_blob(self._store, build_key(BLOB_PREFIX, statement.version), statement.digest)
        except UnavailableError:
            raise
        except DpsplitError as error:  # An old version must not stop the commits.
            _logger.warning("version %d is not replaced by a delta: %s", statement.version, error)

    async def _read_base_content(self, record: VersionRecord) -> bytes:
        if (base := (await self.read_unverified_version(record.base_version)).statement).origin != "base":
            raise NotFoundError(f"version {base.version} is not a base model")
        return await self._read_blob(base.version, base.digest)

    async def _read_blob(self, version: int, digest: bytes) -> bytes:
        return await get_blob(self._store, build_key(BLOB_PREFIX, version), digest)
