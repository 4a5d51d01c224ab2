"""The fleet statement in the store. One transaction writes its header and its parts."""

from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import Struct

from dpsplit.migrations.unsigned_statements import decode_unsigned_statement
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.fleet_statement import SignedFleetStatement
from dpsplit.store.interface import MAX_VALUE_BYTES
from dpsplit.store.records import decode_record

POLICY_PREFIX = "policy/"
STATEMENT_PREFIX = "policy/statement/"
HEADER_KEY = "policy/statement/header"


class _Header(Struct, frozen=True):
    format_version: Literal[1]
    number: int
    part_count: int


def encode_statement(signed: SignedFleetStatement) -> dict[str, bytes]:
    content = encode_message(signed)
    parts = [content[start : start + MAX_VALUE_BYTES] for start in range(0, len(content), MAX_VALUE_BYTES)]
    header = _Header(1, signed.decode_body().number, len(parts))
    return {HEADER_KEY: encode_message(header)} | {_get_part_key(index): part for index, part in enumerate(parts)}


def decode_statement(values: Mapping[str, bytes]) -> SignedFleetStatement | None:
    """Return the statement in `values`, unverified. An earlier release's records give an unsigned number 0."""
    if HEADER_KEY in values:
        part_count = decode_record(HEADER_KEY, values[HEADER_KEY], _Header).part_count
        content = b"".join(values.get(_get_part_key(index), b"") for index in range(min(part_count, len(values))))
        return decode_record(STATEMENT_PREFIX, content, SignedFleetStatement)
    return decode_unsigned_statement(values)


def list_statements(value_sets: Iterable[Mapping[str, bytes]]) -> list[SignedFleetStatement]:
    return [signed for values in value_sets if (signed := decode_statement(values))]


def select_highest_statement(statements: Iterable[SignedFleetStatement]) -> dict[str, bytes]:
    """Return the records of the last signed statement with the highest number, if there is one."""
    signed = max(reversed(list(statements)), key=lambda item: item.decode_body().number, default=None)
    return encode_statement(signed) if signed and signed.signature else {}


def _get_part_key(index: int) -> str:
    return f"{STATEMENT_PREFIX}part/{index:02}"
