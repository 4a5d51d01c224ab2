"""An operator's changes, on the operator's own disk. A restore repeats those that its backup lacks."""

import contextlib
import os
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import create_private_directory, synchronize_directory, write_file_atomically
from dpsplit.configuration.deployment import Configuration
from dpsplit.protocol.fleet_statement import MAX_CALL_CHUNK_COUNT, decode_device_keys
from dpsplit.protocol.identity import Role
from dpsplit.protocol.statement_chunks import Chunks
from dpsplit.transport.runtime import Runtime

FORMAT_VERSION = 1
CHANGE_LOG_FILE_NAME = "changes.jsonl"
_CHUNK_INDEX_FILE_NAME = "logged-chunks-1"  # the digests of the chunks in the log; the number is the format's version
_MAX_LINE_BYTES = 2**24
_TAIL_BYTES = 2**20


class Confirmation(msgspec.Struct, frozen=True):
    """The store committed the log entry `key`. Until its next restore, only a rollback can remove that key."""

    key: str
    deployment_id: bytes
    restore_version: int


class Change(msgspec.Struct, frozen=True, omit_defaults=True):
    """The writes of one transaction, logged before it was sent. It may not have committed."""

    format_version: int
    time_s: float
    puts: dict[str, bytes]
    confirmation: Confirmation | None = None  # of an earlier line
    awaits_confirmation: bool = False  # a later line confirms its commit; up to release 0.3.0 that line could be lost
    sent_model: tuple[bytes, str] | None = None  # the digest and name of a model whose version a later line holds
    chunks: list[bytes] = []  # of the revoked devices of later lines' statements


def append_change(
    runtime: Runtime,
    puts: Mapping[str, bytes],
    confirmation: Confirmation | None = None,
    *,
    awaits_confirmation: bool = False,
    sent_model: tuple[bytes, str] | None = None,
    chunks: Sequence[bytes] = (),
) -> None:
    path = runtime.data_directory / CHANGE_LOG_FILE_NAME
    if not path.exists():
        create_private_directory(path.parent)
        path.with_name(_CHUNK_INDEX_FILE_NAME).unlink(missing_ok=True)
        path.touch(mode=0o600)
        synchronize_directory(path.parent)
    change = Change(
        FORMAT_VERSION,
        runtime.get_wall_time_s(),
        dict(puts),
        confirmation,
        awaits_confirmation,
        sent_model,
        list(chunks),
    )
    with path.open("ab") as file:
        # The leading newline ends a line that a crash left incomplete.
        file.write(b"\n" + msgspec.json.encode(change))
        file.flush()
        os.fsync(file.fileno())


def append_chunks(runtime: Runtime, chunks: Chunks) -> None:
    """Log those of `chunks` that the log lacks, so that a restore needs no other log to complete its statements."""
    index_path = runtime.data_directory / _CHUNK_INDEX_FILE_NAME
    logged_digests = frozenset[bytes]()
    with contextlib.suppress(FileNotFoundError):
        if index_path.with_name(CHANGE_LOG_FILE_NAME).exists():
            logged_digests = decode_device_keys(index_path.read_bytes())
    if new_chunks := [bytes(chunks[digest]) for digest in chunks.keys() - logged_digests]:
        for start in range(0, len(new_chunks), MAX_CALL_CHUNK_COUNT):
            append_change(runtime, {}, chunks=new_chunks[start : start + MAX_CALL_CHUNK_COUNT])
        write_file_atomically(index_path, b"".join(logged_digests.union(chunks)))


def list_change_logs(configuration: Configuration) -> list[Path]:
    return sorted((configuration.data_directory / Role.OPERATOR).glob(f"*/{CHANGE_LOG_FILE_NAME}"))


def read_last_confirmation(path: Path) -> Confirmation | None:
    """Failed commands can fill any tail with unconfirmed changes, so the whole file is the fallback."""
    for offset in max(0, path.stat().st_size - _TAIL_BYTES), 0:
        if confirmations := [
            change.confirmation for change in read_changes(path, offset=offset) if change.confirmation
        ]:
            return confirmations[-1]
    return None


def list_trailing_changes(runtime: Runtime) -> list[Change]:
    """Return this operator's latest changes that lack their confirmation. A command's batches end in any order."""
    path, changes, confirmed_keys = runtime.data_directory / CHANGE_LOG_FILE_NAME, list[Change](), set[str]()
    for change in read_changes(path, offset=max(0, path.stat().st_size - _MAX_LINE_BYTES)) if path.exists() else ():
        if change.confirmation:
            confirmed_keys.add(change.confirmation.key)
        elif change.awaits_confirmation:
            changes.append(change)
    return [change for change in changes if confirmed_keys.isdisjoint(change.puts)]


def read_changes(path: Path, *, offset: int = 0) -> Iterator[Change]:
    """Yield the changes that start after `offset`. An incomplete line is skipped: its transaction was never sent."""
    with path.open("rb") as file:
        if offset:
            file.seek(offset)
            file.readline(_MAX_LINE_BYTES)
        while line := file.readline(_MAX_LINE_BYTES):
            if len(line) == _MAX_LINE_BYTES:
                raise InvalidInputError(f"{path}: a line has {_MAX_LINE_BYTES} bytes or more")
            try:
                change = msgspec.json.decode(line, type=Change)
            except msgspec.ValidationError as error:
                raise InvalidInputError(f"{path}: {error}") from error
            except msgspec.DecodeError:
                continue
            if change.format_version != FORMAT_VERSION:
                raise InvalidInputError(f"{path}: format_version must be {FORMAT_VERSION}, got {change.format_version}")
            yield change
