"""The revocations and switches of releases 0.1 and 0.2, which count until an operator has signed a statement."""

import hashlib
from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.fleet_statement import FleetStatement, SignedFleetStatement, encode_device_keys
from dpsplit.store.records import decode_record

_SWITCHES_KEY = "policy/switches"
_REVOKED_DEVICE_PREFIX = "policy/revoked/"
_REVOKED_CREDENTIAL_PREFIX = "policy/revoked_credentials/"


class _Switches(Struct, frozen=True):
    format_version: Literal[1] = 1
    is_offloading_stopped: bool = False
    is_training_paused: bool = False


def decode_unsigned_statement(values: Mapping[str, bytes]) -> SignedFleetStatement | None:
    """Return the store's `values` as a statement with number 0 and no signature, or None without such records."""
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
