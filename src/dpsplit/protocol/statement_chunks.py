"""Splits the lists of a fleet statement into chunks, so that a change transfers and stores only what is new. No I/O.

A *head* is a `SignedFleetStatement` in which digests stand for the whole chunks at the start of each list. The rest of
the list stays in it, so a statement with short lists is its own head. Revoked keys are only ever appended, so a new
revocation changes no chunk. The digests are not signed: the joined lists must match those of the signed body.
"""

import hashlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from dpsplit.common.errors import NotFoundError
from dpsplit.protocol.fleet_statement import CHUNK_BYTES, SignedFleetStatement, decode_device_keys

Chunks = Mapping[bytes, bytes | memoryview]  # by SHA-256 digest


class SplitStatement(NamedTuple):
    head: SignedFleetStatement
    chunks: Chunks


def index_chunks(chunks: Iterable[bytes]) -> dict[bytes, bytes]:
    return {hashlib.sha256(chunk).digest(): chunk for chunk in chunks}


def split_statement(signed: SignedFleetStatement) -> SplitStatement:
    """The chunks are views of the lists of `signed`. A head stays as it is."""
    chunks: dict[bytes, memoryview] = {}

    def split_list(content: bytes) -> tuple[tuple[bytes, ...], bytes]:
        end = len(content) - len(content) % CHUNK_BYTES
        views = [memoryview(content)[start : start + CHUNK_BYTES] for start in range(0, end, CHUNK_BYTES)]
        digests = tuple(hashlib.sha256(view).digest() for view in views)
        chunks.update(zip(digests, views, strict=True))
        return digests, content[end:]

    revoked_chunks, revoked_devices = split_list(signed.revoked_devices)
    group_chunks, groups = split_list(signed.groups)
    head = replace(
        signed,
        revoked_chunks=signed.revoked_chunks + revoked_chunks,
        revoked_devices=revoked_devices,
        group_chunks=signed.group_chunks + group_chunks,
        groups=groups,
    )
    return SplitStatement(head, chunks)


def list_missing_chunks(head: SignedFleetStatement, chunks: Chunks) -> list[bytes]:
    return [digest for digest in dict.fromkeys(head.revoked_chunks + head.group_chunks) if digest not in chunks]


def join_statement(head: SignedFleetStatement, chunks: Chunks) -> SignedFleetStatement:
    """Return the statement with its whole lists. Raise NotFoundError if `chunks` lacks a part of them."""
    if missing_digests := list_missing_chunks(head, chunks):
        raise NotFoundError(f"{len(missing_digests)} chunks of fleet statement {head.decode_body().number} are missing")
    return replace(
        head,
        revoked_chunks=(),
        revoked_devices=b"".join([*(chunks[digest] for digest in head.revoked_chunks), head.revoked_devices]),
        group_chunks=(),
        groups=b"".join([*(chunks[digest] for digest in head.group_chunks), head.groups]),
    )


def collect_device_keys(heads: Iterable[SignedFleetStatement], chunks: Chunks) -> set[bytes]:
    """Return the devices' keys that any of `heads` revokes, as far as `chunks` holds them."""
    keys: set[bytes] = set()
    digests: set[bytes] = set()
    for head in heads:
        keys |= head.decode_device_keys()
        digests.update(head.revoked_chunks)
    for digest in digests.intersection(chunks):
        keys |= decode_device_keys(bytes(chunks[digest]))
    return keys
