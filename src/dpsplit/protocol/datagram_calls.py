"""A device's procedure call as one datagram and its reply as another, so that a server keeps no state per device.

Both sides derive one AES-GCM key from the P-256 keys of their certificates, which authenticates each to the other. A
server answers a datagram that it cannot decrypt with its certificate. Every request is padded to the largest size, so
no reply is larger than its request. Nothing here does I/O.
"""

import enum
import secrets
import struct
from typing import NamedTuple

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec import Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES, TAG_BYTES
from dpsplit.protocol.messages import Name

FORMAT_VERSION = 1
# A server refuses a request after its deadline, and one whose deadline is further ahead than this.
MAX_REQUEST_LIFETIME_S = 30
MAX_ERROR_BYTES = 1000
_NONCE_BYTES = 12
# The format version, the nonce, and the device's public key as a DER SubjectPublicKeyInfo.
_REQUEST_STRUCT = struct.Struct(f"<B{_NONCE_BYTES}s91s")
_POINT_BYTES = 65  # with which that key ends
# The kind, the request's nonce, and the server's Unix time.
_REPLY_STRUCT = struct.Struct(f"<B{_NONCE_BYTES}sd")
_PLAINTEXT_BYTES = MAX_DATAGRAM_BYTES - _REQUEST_STRUCT.size - TAG_BYTES
_PADDING_MARKER = b"\x80"


class ReplyKind(enum.IntEnum):
    CERTIFICATE = 1  # not authenticated; the server's DER certificate follows
    RESULT = 2
    EXPIRED = 3  # the deadline is wrong by the server's clock, and nothing was done


class Call(Struct, frozen=True, array_like=True):
    device_id: Name
    path: str
    deadline_s: float  # on the server's clock
    body: bytes


class Result(Struct, frozen=True, array_like=True):
    error_code: str = ""
    body: bytes = b""  # the response, or the error's message


class RequestHeader(NamedTuple):
    format_version: int
    nonce: bytes
    public_key: bytes


class ReplyHeader(NamedTuple):
    kind: int
    nonce: bytes
    time_s: float


def derive_cipher(private_key: ec.EllipticCurvePrivateKey, peer_key: ec.EllipticCurvePublicKey) -> AESGCM:
    secret = private_key.exchange(ec.ECDH(), peer_key)
    return AESGCM(HKDF(hashes.SHA256(), 32, None, b"dpsplit/1/datagram call").derive(secret))


def build_request_header(private_key: ec.EllipticCurvePrivateKey) -> RequestHeader:
    public_key = private_key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return RequestHeader(FORMAT_VERSION, secrets.token_bytes(_NONCE_BYTES), public_key)


def build_certificate_request(header: RequestHeader) -> bytes:
    return _REQUEST_STRUCT.pack(FORMAT_VERSION, header.nonce, b"").ljust(MAX_DATAGRAM_BYTES, b"\0")


def encrypt_request(cipher: AESGCM, header: RequestHeader, call: Call) -> bytes:
    plaintext, prefix = encode_message(call) + _PADDING_MARKER, _REQUEST_STRUCT.pack(*header)
    if len(plaintext) > _PLAINTEXT_BYTES:
        raise InvalidInputError(f"a call of {call.path} has {len(plaintext)} bytes; the limit is {_PLAINTEXT_BYTES}")
    return prefix + cipher.encrypt(header.nonce, plaintext.ljust(_PLAINTEXT_BYTES, b"\0"), prefix)


def read_request_header(datagram: bytes) -> RequestHeader | None:
    return RequestHeader(*_REQUEST_STRUCT.unpack_from(datagram)) if len(datagram) == MAX_DATAGRAM_BYTES else None


def decrypt_request(
    private_key: ec.EllipticCurvePrivateKey, header: RequestHeader, datagram: bytes
) -> tuple[AESGCM, Call]:
    """Raise ValueError, InvalidTag or InvalidInputError unless the holder of `header.public_key` made `datagram`."""
    if header.format_version != FORMAT_VERSION:
        raise ValueError(f"format_version must be {FORMAT_VERSION}, got {header.format_version}")
    peer_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), header.public_key[-_POINT_BYTES:])
    cipher, size = derive_cipher(private_key, peer_key), _REQUEST_STRUCT.size
    plaintext = cipher.decrypt(header.nonce, datagram[size:], datagram[:size])
    return cipher, decode_message(plaintext.rpartition(_PADDING_MARKER)[0], Call)


def build_certificate_reply(nonce: bytes, certificate: bytes) -> bytes:
    return _REPLY_STRUCT.pack(ReplyKind.CERTIFICATE, nonce, 0) + certificate


def encrypt_reply(cipher: AESGCM, header: ReplyHeader, result: Result) -> bytes:
    """Each reply has a nonce of its own, because a duplicate of a request can have another result."""
    prefix, nonce = _REPLY_STRUCT.pack(*header), secrets.token_bytes(_NONCE_BYTES)
    return prefix + nonce + cipher.encrypt(nonce, encode_message(result), prefix)


def split_reply(datagram: bytes) -> tuple[ReplyHeader, bytes]:
    """Raise struct.error if `datagram` is too short."""
    return ReplyHeader(*_REPLY_STRUCT.unpack_from(datagram)), datagram[_REPLY_STRUCT.size :]


def decrypt_reply(cipher: AESGCM, header: ReplyHeader, content: bytes) -> Result:
    """Raise ValueError, InvalidTag or InvalidInputError unless the server made this reply."""
    plaintext = cipher.decrypt(content[:_NONCE_BYTES], content[_NONCE_BYTES:], _REPLY_STRUCT.pack(*header))
    return decode_message(plaintext, Result)
