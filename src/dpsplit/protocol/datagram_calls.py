"""A device's procedure call as one datagram, and its reply as another. No I/O.

A server holds an X25519 *call key* that never reaches a disk, and that it replaces every hour. It signs that key and
the key's age with the P-256 key of its certificate. It answers any request that it cannot open with this `SignedKey`,
which is how a device learns it.

A request is sealed to the call key with HPKE (RFC 9180, base mode). It holds the device's public key, a fresh reply
key, the `Call`, and the device's signature over the last two and the call key. The reply is encrypted under the reply
key, as in Oblivious HTTP (RFC 9458).

| Property | Because |
| --- | --- |
| The device is authenticated | Its signature names the call key, so no server can forward the request to another. |
| The server is authenticated | Only the holder of the call key learns the reply key. |
| Forward secrecy | Both certificate keys only sign. Nothing opens a recorded call once its call key is replaced. |
| No replay | A server remembers each request until its deadline, and a restart replaces the call key. |
| No amplification | Every request is padded to `MAX_DATAGRAM_BYTES`, and no reply is larger. |

An overloaded server can answer with a `Deferral`, which costs no cryptography. It is not authenticated, but only a
party that sees the request knows its identifier, and a device limits the delay.

Times are ages of the call key on the server's monotonic clock, so no wall clock needs to be right.
"""

import enum
import hashlib
import secrets
import struct
from typing import Annotated, NamedTuple

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hashes, hpke
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature, encode_dss_signature
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec import Meta, Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES, PROTOCOL_VERSION, TAG_BYTES
from dpsplit.protocol.messages import Digest, Name

CALL_KEY_LIFETIME_S = 3600
# A server refuses a request after its deadline, and one whose deadline is further ahead than this.
MAX_REQUEST_LIFETIME_MS = 30_000
MIN_DEFERRAL_MS = 200  # a device waits at least this long, since each repetition costs it a signature
MAX_DEFERRAL_MS = 15_000
MAX_ERROR_BYTES = 1000
# What the functions that open a datagram raise if it is malformed or not authentic.
REJECTION_ERRORS = (ValueError, struct.error, InvalidTag, InvalidSignature, InvalidInputError)

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)
_ECDSA = ec.ECDSA(hashes.SHA256())
_REQUEST_CONTEXT = b"dpsplit/3/datagram call/"
_KEY_CONTEXT = b"dpsplit/3/call key/"
_REQUEST_PREFIX = bytes([PROTOCOL_VERSION])
# HPKE's encapsulated key follows the prefix. It is fresh and random, so it identifies the request.
_REQUEST_ID_BYTES = 32
_REPLY_KEY_BYTES = 16
_NONCE_BYTES = 12
_SCALAR_BYTES = 32
# A request's plaintext starts with the signature's r and s, and the public key's x and y. The signed content follows.
_CREDENTIAL_STRUCT = struct.Struct(f"<{_SCALAR_BYTES}s{_SCALAR_BYTES}s{2 * _SCALAR_BYTES}s")
_SIGNED_BYTES = MAX_DATAGRAM_BYTES - len(_REQUEST_PREFIX) - _REQUEST_ID_BYTES - TAG_BYTES - _CREDENTIAL_STRUCT.size
_UNCOMPRESSED_POINT_PREFIX = b"\x04"
# The DER SubjectPublicKeyInfo of every P-256 key up to its point (RFC 5480). A key's digest is that of this encoding.
_PUBLIC_KEY_INFO_PREFIX = bytes.fromhex("3059301306072a8648ce3d020106082a8648ce3d030107034200")
_PADDING_MARKER = b"\x80"
# A reply starts with its kind and the request's identifier.
_REPLY_STRUCT = struct.Struct(f"<B{_REQUEST_ID_BYTES}s")

KeyAgeMs = Annotated[int, Meta(ge=0, lt=2**53)]


class ReplyKind(enum.IntEnum):
    """No kind equals a request's first byte, so two servers cannot be made to answer each other."""

    SIGNED_KEY = 0x80
    RESULT = 0x81
    DEFERRAL = 0x82


class SignedKey(Struct, frozen=True, array_like=True):
    certificate: bytes  # in DER
    call_key: Digest
    age_ms: KeyAgeMs
    signature: bytes


class Call(Struct, frozen=True, array_like=True):
    device_id: Name
    path: str
    deadline_ms: KeyAgeMs
    body: bytes


class Result(Struct, frozen=True, array_like=True):
    age_ms: KeyAgeMs
    is_expired: bool = False  # the deadline is wrong by the server's clock, and nothing was done
    error_code: str = ""
    body: bytes = b""  # the response, or the error's message


class Deferral(Struct, frozen=True, array_like=True):
    """The server has not opened the request, and expects its caller again after `delay_ms`."""

    delay_ms: Annotated[int, Meta(ge=0, le=MAX_DEFERRAL_MS)]


class OpenedRequest(NamedTuple):
    key_digest: bytes  # of the key that has signed the call
    reply_key: bytes
    call: Call


def sign_call_key(private_key: ec.EllipticCurvePrivateKey, certificate: bytes, key: bytes, age_ms: int) -> SignedKey:
    return SignedKey(certificate, key, age_ms, private_key.sign(_describe_call_key(key, age_ms), _ECDSA))


def verify_call_key(public_key: ec.EllipticCurvePublicKey, signed: SignedKey) -> None:
    """Raise InvalidSignature unless the holder of `public_key` has signed it."""
    public_key.verify(signed.signature, _describe_call_key(signed.call_key, signed.age_ms), _ECDSA)


def _describe_call_key(call_key: bytes, age_ms: int) -> bytes:
    return _KEY_CONTEXT + call_key + age_ms.to_bytes(8)


def build_key_request() -> bytes:
    """Return a request that no server can open."""
    return (_REQUEST_PREFIX + secrets.token_bytes(_REQUEST_ID_BYTES)).ljust(MAX_DATAGRAM_BYTES, b"\0")


def is_key_request(request: bytes) -> bool:
    return request.endswith(bytes(TAG_BYTES))


def seal_request(private_key: ec.EllipticCurvePrivateKey, call_key: bytes, call: Call) -> tuple[bytes, bytes]:
    """Return the request and its reply key."""
    reply_key = secrets.token_bytes(_REPLY_KEY_BYTES)
    content = reply_key + encode_message(call) + _PADDING_MARKER
    if len(content) > _SIGNED_BYTES:
        raise InvalidInputError(f"a call of {call.path} has {len(content)} bytes; the limit is {_SIGNED_BYTES}")
    content = content.ljust(_SIGNED_BYTES, b"\0")
    r, s = decode_dss_signature(private_key.sign(_REQUEST_CONTEXT + call_key + content, _ECDSA))
    point = private_key.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    credential = _CREDENTIAL_STRUCT.pack(r.to_bytes(_SCALAR_BYTES), s.to_bytes(_SCALAR_BYTES), point[1:])
    sealed = _SUITE.encrypt(credential + content, X25519PublicKey.from_public_bytes(call_key), _REQUEST_CONTEXT)
    return _REQUEST_PREFIX + sealed, reply_key


def read_request_id(datagram: bytes) -> bytes | None:
    """Return None unless `datagram` has the size and the version of a request."""
    if len(datagram) != MAX_DATAGRAM_BYTES or not datagram.startswith(_REQUEST_PREFIX):
        return None
    return datagram[len(_REQUEST_PREFIX) : len(_REQUEST_PREFIX) + _REQUEST_ID_BYTES]


def open_request(call_key: X25519PrivateKey, request: bytes) -> OpenedRequest:
    """Raise one of `REJECTION_ERRORS` unless the holder of the request's public key has made it for `call_key`."""
    plaintext = _SUITE.decrypt(request[len(_REQUEST_PREFIX) :], call_key, _REQUEST_CONTEXT)
    r, s, coordinates = _CREDENTIAL_STRUCT.unpack_from(plaintext)
    content = plaintext[_CREDENTIAL_STRUCT.size :]
    point = _UNCOMPRESSED_POINT_PREFIX + coordinates
    ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point).verify(
        encode_dss_signature(int.from_bytes(r), int.from_bytes(s)),
        _REQUEST_CONTEXT + call_key.public_key().public_bytes_raw() + content,
        _ECDSA,
    )
    call = decode_message(content[_REPLY_KEY_BYTES:].rpartition(_PADDING_MARKER)[0], Call)
    return OpenedRequest(hashlib.sha256(_PUBLIC_KEY_INFO_PREFIX + point).digest(), content[:_REPLY_KEY_BYTES], call)


def build_key_reply(request_id: bytes, signed: SignedKey) -> bytes:
    return _REPLY_STRUCT.pack(ReplyKind.SIGNED_KEY, request_id) + encode_message(signed)


def build_deferral(request_id: bytes, delay_ms: int) -> bytes:
    return _REPLY_STRUCT.pack(ReplyKind.DEFERRAL, request_id) + encode_message(Deferral(delay_ms))


def seal_reply(request_id: bytes, reply_key: bytes, result: Result) -> bytes:
    """The nonce is random, because a copy of a request that arrives after the deadline gets another result."""
    prefix = _REPLY_STRUCT.pack(ReplyKind.RESULT, request_id)
    nonce = secrets.token_bytes(_NONCE_BYTES)
    return prefix + nonce + AESGCM(reply_key).encrypt(nonce, encode_message(result), prefix)


def read_reply_id(datagram: bytes) -> bytes:
    """Return the identifier of the request that `datagram` claims to answer."""
    return datagram[1 : _REPLY_STRUCT.size]


def open_reply(reply_key: bytes, reply: bytes) -> SignedKey | Result | Deferral:
    """Raise one of `REJECTION_ERRORS` for a forged result. The caller must verify a `SignedKey`."""
    kind, _ = _REPLY_STRUCT.unpack_from(reply)
    content = reply[_REPLY_STRUCT.size :]
    if kind == ReplyKind.SIGNED_KEY:
        return decode_message(content, SignedKey)
    if kind == ReplyKind.DEFERRAL:
        return decode_message(content, Deferral)
    plaintext = AESGCM(reply_key).decrypt(content[:_NONCE_BYTES], content[_NONCE_BYTES:], reply[: _REPLY_STRUCT.size])
    return decode_message(plaintext, Result)
