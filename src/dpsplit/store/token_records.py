"""The store's records of the API's read-only tokens. It has only their digests.

A revocation is a record of its own, so no order in which a restore repeats changes can revive a token.
"""

from typing import Literal

from msgspec import Struct

from dpsplit.protocol.identity import Identity, Role
from dpsplit.store.interface import API_TOKEN_PREFIX

ISSUED_PREFIX = f"{API_TOKEN_PREFIX}issued/"
REVOKED_PREFIX = f"{API_TOKEN_PREFIX}revoked/"


class ApiTokenRecord(Struct, frozen=True):
    """A token ends at `expires_at_s`, with its revocation, or with that of the operator who issued it."""

    name: str
    operator: str
    key_digest: bytes  # this and the next are of the operator's `Identity`
    may_be_unrecorded: bool
    created_at_s: float
    expires_at_s: float
    format_version: Literal[1] = 1

    @property
    def issuer(self) -> Identity:
        return Identity(Role.OPERATOR, self.operator, self.key_digest, self.may_be_unrecorded)

    def get_state(self, now_s: float, *, is_revoked: bool) -> Literal["valid", "expired", "revoked"]:
        if is_revoked:
            return "revoked"
        return "valid" if now_s < self.expires_at_s else "expired"
