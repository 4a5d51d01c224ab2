"""What stands in etcd for a value that the members keep in their archives."""

import hashlib
import re
import struct

from dpsplit.store.interface import MODEL_BLOB_PREFIX

_MAGIC = b"dpsplit/archived/1/"  # the number is the format's version
_REFERENCE = struct.Struct(f">{len(_MAGIC)}s32sI")  # the magic, the value's SHA-256 digest and its size
# A key of a version's weights, delta or manifest. The groups are the part before the version's number, and that number.
BLOB_KEY_PATTERN = re.compile(f"({re.escape(MODEL_BLOB_PREFIX)}(?:[a-z]+/)?)([0-9]{{12}})/")


def encode_reference(value: bytes) -> bytes:
    return _REFERENCE.pack(_MAGIC, hashlib.sha256(value).digest(), len(value))


def is_reference(key: str, value: bytes) -> bool:
    return len(value) == _REFERENCE.size and value.startswith(_MAGIC) and key.startswith(MODEL_BLOB_PREFIX)


def get_digest(reference: bytes) -> bytes:
    return _REFERENCE.unpack(reference)[1]


def get_value_size(key: str, value: bytes) -> int:
    """Return the size in bytes that a client reads."""
    return _REFERENCE.unpack(value)[2] if is_reference(key, value) else len(value)
