"""The fleet statement in the store. One transaction writes its header and its parts."""

import hashlib
from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import Struct

from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.fleet_statement import FleetStatement, SignedFleetStatement, encode_device_keys
from dpsplit.store.interface import MAX_VALUE_BYTES
from dpsplit.store.records import decode_record

POLICY_PREFIX = "policy/"
STATEMENT_PREFIX = "policy/statement/"
HEADER_KEY = "policy/statement/header"
# The unsigned records of releases 0.1 and 0.2, which count until an operator has signed a statement.
_SWITCHES_KEY = "policy/switches"
_REVOKED_DEVICE_PREFIX = "policy/revoked/"
_REVOKED_CREDENTIAL_PREFIX = "policy/revoked_credentials/"


class _Header(Struct, frozen=True):
    format_version: Literal[1]
    number: int
    part_count: int


class _Switches(Struct, frozen=True):
    format_version: Literal[1] = 1
    is_offloading_stopped: bool = False
    is_training_paused: bool = False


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
    device_keys, credential_keys = (
        [value for key, value in values.items() if key.startswith(prefix)]
        for prefix in (_REVOKED_DEVICE_PREFIX, _REVOKED_CREDENTIAL_PREFIX)
    )
    if not (device_keys or credential_keys or _SWITCHES_KEY in values):
        return None
    switches = (
        decode_record(_SWITCHES_KEY, values[_SWITCHES_KEY], _Switches) if _SWITCHES_KEY in values else _Switches()
    )
    revoked_devices = encode_device_keys(device_keys)
    statement = FleetStatement(
        revoked_credential_keys=tuple(credential_keys),
        revoked_devices_digest=hashlib.sha256(revoked_devices).digest(),
        is_offloading_stopped=switches.is_offloading_stopped,
        is_training_paused=switches.is_training_paused,
    )
    return SignedFleetStatement(encode_message(statement), revoked_devices=revoked_devices)


def list_statements(value_sets: Iterable[Mapping[str, bytes]]) -> list[SignedFleetStatement]:
    return [signed for values in value_sets if (signed := decode_statement(values))]


def select_highest_statement(statements: Iterable[SignedFleetStatement]) -> dict[str, bytes]:
    """Return the records of the last signed statement with the highest number, if there is one."""
    signed = max(reversed(list(statements)), key=lambda item: item.decode_body().number, default=None)
    return encode_statement(signed) if signed and signed.signature else {}


def _get_part_key(index: int) -> str:
    return f"{STATEMENT_PREFIX}part/{index:02}"
