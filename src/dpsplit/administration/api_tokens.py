"""An operator issues, lists and revokes the API's read-only tokens. Each change is logged, and a restore repeats it."""

import secrets
from typing import NamedTuple

from dpsplit.administration.operator_client import OperatorClient
from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.control_room_messages import API_TOKEN_START, compute_token_digest
from dpsplit.store.interface import API_TOKEN_PREFIX
from dpsplit.store.records import decode_record, encode_record
from dpsplit.store.token_records import ISSUED_PREFIX, REVOKED_PREFIX, ApiTokenRecord
from dpsplit.transport.rpc_client import retry_unavailable


class ListedToken(NamedTuple):
    digest: str
    record: ApiTokenRecord
    state: str


async def list_tokens(client: OperatorClient) -> list[ListedToken]:
    """Return every token that was ever issued, oldest first."""
    entries = await retry_unavailable(lambda: client.store.scan_prefix(API_TOKEN_PREFIX))
    tokens = []
    for key, entry in entries.items():
        if key.startswith(ISSUED_PREFIX):
            digest = key.removeprefix(ISSUED_PREFIX)
            record = decode_record(key, entry.value, ApiTokenRecord)
            is_revoked = REVOKED_PREFIX + digest in entries or client.runtime.fleet.is_revoked(record.issuer)
            state = record.get_state(client.runtime.get_wall_time_s(), is_revoked=is_revoked)
            tokens.append(ListedToken(digest, record, state))
    return sorted(tokens, key=lambda token: token.record.created_at_s)


async def create_token(
    client: OperatorClient, name: str, *, lifetime_s: float, reason: str = ""
) -> tuple[str, ApiTokenRecord]:
    """Return the secret, which is stored nowhere, and its record."""
    if any(token.record.name == name and token.state == "valid" for token in await list_tokens(client)):
        raise InvalidInputError(f"a valid token is named {name}; choose another name, or revoke that token first")
    secret = API_TOKEN_START + secrets.token_urlsafe(32)
    action = client.build_action("create_api_token", reason)
    issuer = client.runtime.credentials.identity
    record = ApiTokenRecord(
        name, issuer.name, issuer.key_digest, issuer.may_be_unrecorded, action.time_s, action.time_s + lifetime_s
    )
    action.changes[name] = {"expires_at_s": int(record.expires_at_s)}
    await client.log_action(action, {ISSUED_PREFIX + compute_token_digest(secret).hex(): encode_record(record)})
    return secret, record


async def revoke_tokens(client: OperatorClient, names: list[str], *, reason: str = "") -> list[str]:
    """Revoke every token with one of `names`, and return the names that had an unrevoked one."""
    tokens = [token for token in await list_tokens(client) if token.record.name in names]
    if unknown_names := sorted(set(names) - {token.record.name for token in tokens}):
        raise InvalidInputError(f"no token is named {unknown_names[0]}; `dpsplit tokens list` shows them")
    unrevoked_tokens = [token for token in tokens if token.state != "revoked"]
    for token in unrevoked_tokens:
        action = client.build_action("revoke_api_token", reason)
        action.changes[token.record.name] = {"is_revoked": True}
        await client.log_action(action, {REVOKED_PREFIX + token.digest: b"revoked"})
    return sorted({token.record.name for token in unrevoked_tokens})
