"""The fleet statement in the store. One transaction writes its header and its parts.

The parts hold the statement without the whole chunks of its revoked devices. Those are written before, each under its
digest, and are never deleted. The table of groups stays in the parts, since a change would leave its chunks unused.
"""

import asyncio
from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from dpsplit.migrations.unsigned_statements import decode_unsigned_statement
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.fleet_statement import MAX_CALL_CHUNK_COUNT, SignedFleetStatement
from dpsplit.protocol.statement_chunks import Chunks, index_chunks, join_statement, list_missing_chunks, split_statement
from dpsplit.store.interface import MAX_VALUE_BYTES, Store
from dpsplit.store.records import decode_record

POLICY_PREFIX = "policy/"
STATEMENT_PREFIX = "policy/statement/"
HEADER_KEY = "policy/statement/header"
CHUNK_PREFIX = "revoked_devices-1/"  # the number is the format's version


class _Header(Struct, frozen=True):
    format_version: Literal[1]
    number: int
    part_count: int


def encode_statement(signed: SignedFleetStatement) -> dict[str, bytes]:
    """Return the header and the parts. The store needs the `split_revocations` of `signed` first."""
    head = split_statement(replace(signed, groups=b"")).head
    content = encode_message(replace(head, groups=signed.groups))
    parts = [content[start : start + MAX_VALUE_BYTES] for start in range(0, len(content), MAX_VALUE_BYTES)]
    header = _Header(1, signed.decode_body().number, len(parts))
    return {HEADER_KEY: encode_message(header)} | {_get_part_key(index): part for index, part in enumerate(parts)}


def split_revocations(signed: SignedFleetStatement | None) -> Chunks:
    """Return the chunks that the store holds beside the parts of the whole statement `signed`."""
    return split_statement(replace(signed, groups=b"")).chunks if signed else {}


def encode_chunks(chunks: Chunks) -> dict[str, bytes]:
    return {CHUNK_PREFIX + digest.hex(): bytes(chunk) for digest, chunk in chunks.items()}


def decode_chunks(values: Mapping[str, bytes]) -> dict[bytes, bytes]:
    return index_chunks(value for key, value in values.items() if key.startswith(CHUNK_PREFIX))


async def read_whole_statement(
    store: Store, values: Mapping[str, bytes], held_chunks: Chunks
) -> SignedFleetStatement | None:
    """Like `decode_statement`, with the chunks that `held_chunks` lacks from `store`."""
    if (head := decode_statement(values)) is None:
        return None
    chunks, digests = dict(held_chunks), list_missing_chunks(head, held_chunks)
    for start in range(0, len(digests), MAX_CALL_CHUNK_COUNT):
        keys = [CHUNK_PREFIX + digest.hex() for digest in digests[start : start + MAX_CALL_CHUNK_COUNT]]
        chunks |= index_chunks(entry.value for entry in await asyncio.gather(*map(store.get_entry, keys)) if entry)
    return join_statement(head, chunks)


def decode_statement(values: Mapping[str, bytes]) -> SignedFleetStatement | None:
    """Return the head in `values`, unverified. An earlier release's records give an unsigned number 0."""
    if HEADER_KEY in values:
        part_count = decode_record(HEADER_KEY, values[HEADER_KEY], _Header).part_count
        content = b"".join(values.get(_get_part_key(index), b"") for index in range(min(part_count, len(values))))
        return decode_record(STATEMENT_PREFIX, content, SignedFleetStatement)
    return decode_unsigned_statement(values)


def list_statements(value_sets: Iterable[Mapping[str, bytes]]) -> list[SignedFleetStatement]:
    return [signed for values in value_sets if (signed := decode_statement(values))]


def select_highest_statement(statements: Iterable[SignedFleetStatement]) -> dict[str, bytes]:
    """Return the records of the last signed statement with the highest number, if there is one.

    They include the chunks of a statement of release 0.3, which holds its whole list.
    """
    signed = max(reversed(list(statements)), key=lambda item: item.decode_body().number, default=None)
    return encode_chunks(split_revocations(signed)) | encode_statement(signed) if signed and signed.signature else {}


def _get_part_key(index: int) -> str:
    return f"{STATEMENT_PREFIX}part/{index:02}"
