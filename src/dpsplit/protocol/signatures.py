"""Ed25519 signatures on statements. Equal statements give equal bytes, so a repeated request has the same reply."""

import contextlib
import hashlib
from typing import ClassVar, Protocol, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role


class Trust(msgspec.Struct, frozen=True, omit_defaults=True):
    """The raw Ed25519 public keys of the roles that sign statements."""

    format_version: int
    public_keys: dict[Role, bytes]
    rotation_keys: dict[Role, bytes] = {}  # also accepted during a rotation: the next signing keys, then the previous
    revoked_key_digests: frozenset[bytes] = frozenset()  # of every role but the devices
    first_accountant_key: bytes = b""  # set by the first rotation
    number: int = 0  # grows with each step of a rotation; 0 in the credentials of releases 0.1 and 0.2

    @property
    def deployment_id(self) -> bytes:
        return self.first_accountant_key or self.public_keys[Role.ACCOUNTANT]

    @property
    def is_before_switch(self) -> bool:
        """Whether these credentials are from `rotate start`, so that their holder still signs with the previous key."""
        return self.number % 3 == 2


class RoleKeyHolder(Protocol):
    @property
    def role_key(self) -> bytes: ...


class Statement(msgspec.Struct, frozen=True):
    """A message that the role `signer` signs. The class name is signed too, so one kind cannot pass for another."""

    signer: ClassVar[Role]


StatementT = TypeVar("StatementT", bound=Statement)


class Signed(msgspec.Struct, frozen=True):
    body: bytes
    signature: bytes

    @property
    def digest(self) -> bytes:
        return hashlib.sha256(self.body).digest()


class Signer:
    def __init__(self, credentials: RoleKeyHolder) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(credentials.role_key)

    def sign_statement(self, statement: Statement) -> Signed:
        return self.sign_body(encode_message(statement), type(statement))

    def sign_body(self, body: bytes, statement_type: type[Statement]) -> Signed:
        """Sign an encoded statement, such as a stored one whose first signature predates a rotation."""
        return Signed(body, self._private_key.sign(_prefix_body(statement_type, body)))


def verify_statement(signed: Signed, statement_type: type[StatementT], trust: Trust) -> StatementT:
    """Return the statement, or raise PermissionDeniedError if its signer's role did not sign it."""
    role, message = statement_type.signer, _prefix_body(statement_type, signed.body)
    for public_key in filter(None, (trust.public_keys.get(role), trust.rotation_keys.get(role))):
        with contextlib.suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(public_key).verify(signed.signature, message)
            return decode_message(signed.body, statement_type)
    raise PermissionDeniedError(f"the {statement_type.__name__} has no valid signature of the {role}")


def _prefix_body(statement_type: type[Statement], body: bytes) -> bytes:
    return b"dpsplit/1/%b/%b" % (statement_type.__name__.encode(), body)
