"""Tokens that carry an operator's authority to the page. The store holds their digests, for every feed service."""

import secrets
from typing import Literal

from msgspec import Struct, structs

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.counts.feed.camera_setups import build_action_put
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.control_room_messages import TOKEN_PREFIX, OperatorToken, SignInRequest, compute_token_digest
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.store.interface import MAX_TRANSACTION_KEY_COUNT, Store, Transaction
from dpsplit.store.records import decode_record, read_record
from dpsplit.transport.runtime import Runtime

TOKEN_LIFETIME_S = 12 * 3600
_SIGN_IN_STEP = "run `dpsplit sign-in`, and open the link that it prints"


class _TokenRecord(Struct, frozen=True):
    operator: str
    key_digest: bytes
    expires_at_s: float
    is_link: bool  # a link's token is good for one sign-in, and for nothing else
    format_version: Literal[1] = 1
    may_be_unrecorded: bool = True  # of the operator's `Identity`


class OperatorTokens:
    def __init__(self, runtime: Runtime, store: Store) -> None:
        self._runtime = runtime
        self._store = store

    async def issue_token(self, operator: Identity, request: Empty) -> OperatorToken:
        """Return the token of a link, and delete some expired tokens."""
        now_s = self._runtime.get_wall_time_s()
        token = OperatorToken(secrets.token_urlsafe(24), operator.name, now_s + TOKEN_LIFETIME_S)
        record = _TokenRecord(
            operator.name,
            operator.key_digest,
            token.expires_at_s,
            is_link=True,
            may_be_unrecorded=operator.may_be_unrecorded,
        )
        puts = build_action_put(operator.name, "sign_in", "", {}, now_s)
        puts[_build_key(token.token)] = encode_message(record)
        entries = (await self._store.scan_prefix(TOKEN_PREFIX)).items()
        keys = [key for key, entry in entries if decode_record(key, entry.value, _TokenRecord).expires_at_s < now_s]
        await self._store.commit_transaction(Transaction({}, puts, keys[: MAX_TRANSACTION_KEY_COUNT - len(puts)]))
        return token

    async def sign_in(self, caller: Identity, request: SignInRequest) -> OperatorToken:
        record, revision = await read_record(self._store, link_key := _build_key(request.link_token), _TokenRecord)
        if record and record.is_link:
            puts = {_build_key(request.token): encode_message(structs.replace(record, is_link=False))}
            deletes = {link_key} - puts.keys()
            await self._store.commit_transaction(Transaction({link_key: revision}, puts, list(deletes)))
        try:
            return await self.check_token(caller, request.token)
        except PermissionDeniedError:
            raise PermissionDeniedError(f"the link has expired, or was already used: {_SIGN_IN_STEP}") from None

    async def check_token(self, caller: Identity, token: str) -> OperatorToken:
        """Raise PermissionDeniedError unless `token` is that of a current sign-in."""
        record, _ = await read_record(self._store, _build_key(token), _TokenRecord)
        if (
            not record
            or record.is_link
            or self._runtime.fleet.is_revoked(
                Identity(Role.OPERATOR, record.operator, record.key_digest, record.may_be_unrecorded)
            )
            or not 0 < record.expires_at_s - self._runtime.get_wall_time_s() < 2 * TOKEN_LIFETIME_S
        ):
            raise PermissionDeniedError(f"this needs an operator: {_SIGN_IN_STEP}")
        return OperatorToken(token, record.operator, record.expires_at_s)

    async def revoke_token(self, caller: Identity, token: str) -> Empty:
        await self._store.commit_transaction(Transaction({}, deletes=[_build_key(token)]))
        return Empty()


def _build_key(token: str) -> str:
    return TOKEN_PREFIX + compute_token_digest(token).hex()
