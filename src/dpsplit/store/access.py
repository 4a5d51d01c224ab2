"""Which keys a role may read and write, and the size limits of a transaction."""

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import (
    API_TOKEN_PREFIX,
    LABEL_PREFIX,
    LATEST_VERSION_KEY,
    MAX_TRANSACTION_KEY_COUNT,
    MAX_VALUE_BYTES,
    ROUND_KEY,
    SERVING_VERSION_KEY,
    Transaction,
)

MAX_KEY_BYTES = 512
# Keys are ASCII, so every key with a given prefix sorts below that prefix followed by this character.
PREFIX_END = "\x7f"

# The only key prefixes that a role can write.
WRITE_PREFIXES = {
    Role.ACCOUNTANT: ("accounts/",),
    Role.COORDINATOR: ("rounds/", "models/"),
    Role.AGGREGATION_HELPER: ("answers/",),
    Role.FEED: ("feed/",),
    Role.OPERATOR: ("",),
}
READ_PREFIXES = {
    **WRITE_PREFIXES,
    Role.ACCOUNTANT: ("accounts/", "policy/", LATEST_VERSION_KEY, SERVING_VERSION_KEY, ROUND_KEY),
    Role.COORDINATOR: ("rounds/", "models/", "accounts/"),
    Role.FEED: ("feed/", LABEL_PREFIX, API_TOKEN_PREFIX),
}


def check_prefix(role: Role, prefix: str) -> None:
    """Raise unless `prefix` is well formed and `role` may read every key that starts with it."""
    if len(prefix) > MAX_KEY_BYTES or not (prefix.isascii() and prefix.isprintable()):
        raise InvalidInputError(f"a key has at most {MAX_KEY_BYTES} printable ASCII characters, got {prefix[:80]!r}")
    if not prefix.startswith(READ_PREFIXES.get(role, ())):
        raise PermissionDeniedError(f"the role {role} may not access {prefix!r}")


def check_key(role: Role, key: str) -> None:
    if not key:
        raise InvalidInputError("a key must not be empty")
    check_prefix(role, key)


def check_transaction(role: Role, transaction: Transaction) -> None:
    """Raise unless `transaction` is within the limits and `role` may apply it. A comparison counts as a read."""
    written_keys = [*transaction.puts, *transaction.deletes]
    keys = {*written_keys, *transaction.expected_revisions}
    if len(keys) > MAX_TRANSACTION_KEY_COUNT:
        raise InvalidInputError(f"a transaction names at most {MAX_TRANSACTION_KEY_COUNT} keys, got {len(keys)}")
    if len(set(written_keys)) < len(written_keys):
        raise InvalidInputError(f"a transaction writes each key at most once, got {written_keys}")
    for key in keys:
        check_key(role, key)
    for key in written_keys:
        if not key.startswith(WRITE_PREFIXES.get(role, ())):
            raise PermissionDeniedError(f"the role {role} may not write {key!r}")
    for key, value in transaction.puts.items():
        if len(value) > MAX_VALUE_BYTES:
            raise InvalidInputError(f"a value has at most {MAX_VALUE_BYTES} bytes, got {len(value)} for {key!r}")
