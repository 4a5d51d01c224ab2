"""Checks the API's read-only tokens for a monitor, which cannot read the store."""

import asyncio

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.protocol.identity import Identity
from dpsplit.store.interface import Store
from dpsplit.store.records import read_record
from dpsplit.store.token_records import ISSUED_PREFIX, REVOKED_PREFIX, ApiTokenRecord
from dpsplit.transport.runtime import Runtime


async def check_api_token(runtime: Runtime, store: Store, caller: Identity, digest: bytes) -> str:
    """Return the name of the token with this digest, or raise PermissionDeniedError unless it is valid."""
    (record, _), revocation = await asyncio.gather(
        read_record(store, ISSUED_PREFIX + digest.hex(), ApiTokenRecord), store.get_entry(REVOKED_PREFIX + digest.hex())
    )
    if record is None:
        raise PermissionDeniedError("the token is unknown; `dpsplit tokens create NAME` issues one")
    state = record.get_state(
        runtime.get_wall_time_s(), is_revoked=bool(revocation) or runtime.fleet.is_revoked(record.issuer)
    )
    if state != "valid":
        raise PermissionDeniedError(f"the token {record.name} is {state}")
    return record.name
