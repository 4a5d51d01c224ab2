"""A device's procedure call as one datagram and its reply as another, so that a server keeps no state per device.

Both sides derive one AES-GCM key from the P-256 keys of their certificates, which authenticates each to the other. A
server answers a datagram that it cannot decrypt with its certificate. Every request is padded to the largest size, so
no reply is larger than its request. Nothing here does I/O.

In format 2, the key also derives from two X25519 keys that reach no disk: one of the server, and one of the request.
A stolen certificate key therefore opens no recorded call. The server's comes signed with its certificate. If a
certificate comes alone, a device asks for that key in format 1. It uses that format for other calls only if the
authenticated reply is an error, as that of release 0.3 is.
"""

import enum
import secrets
import struct
from typing import NamedTuple

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec import Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES, TAG_BYTES
from dpsplit.protocol.messages import Name

FORMAT_VERSION, _STATIC_FORMAT_VERSION = 2, 1
EPHEMERAL_KEY_PATH = "/v1/get_ephemeral_key"
EPHEMERAL_KEY_LIFETIME_S = 3600
_EPHEMERAL_KEY_BYTES = 32
_KEY_SIGNATURE_PREFIX = b"dpsplit/1/ephemeral key/"
# A server refuses a request after its deadline, and one whose deadline is further ahead than this.
MAX_REQUEST_LIFETIME_S = 30
MAX_ERROR_BYTES = 1000
_NONCE_BYTES = 12
# The format version, the nonce, and the device's public key as a DER SubjectPublicKeyInfo.
# In format 2, the request's ephemeral public key follows.
_REQUEST_STRUCT = struct.Struct(f"<B{_NONCE_BYTES}s91s")
_POINT_BYTES = 65  # with which that key ends
# The kind, the request's nonce, and the server's Unix time.
_REPLY_STRUCT = struct.Struct(f"<B{_NONCE_BYTES}sd")
_PADDING_MARKER = b"\x80"


class ReplyKind(enum.IntEnum):
    CERTIFICATE = 1  # not authenticated; the server's DER certificate follows
    RESULT = 2
    EXPIRED = 3  # the deadline is wrong by the server's clock, and nothing was done
    SIGNED_KEY = 4  # in place of CERTIFICATE, for a request of format 2; a `SignedKey` follows


class SignedKey(Struct, frozen=True, array_like=True):
    certificate: bytes
    ephemeral_key: bytes = b""
    signature: bytes = b""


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
    ephemeral_key: bytes = b""

    def encode_prefix(self) -> bytes:
        return _REQUEST_STRUCT.pack(self.format_version, self.nonce, self.public_key) + self.ephemeral_key


class ReplyHeader(NamedTuple):
    kind: int
    nonce: bytes
    time_s: float


def _derive_cipher(static_secret: bytes, ephemeral_secret: bytes) -> AESGCM:
    kdf = HKDF(hashes.SHA256(), 32, None, b"dpsplit/1/datagram call")
    return AESGCM(kdf.derive(static_secret + ephemeral_secret))


def build_request_header(private_key: ec.EllipticCurvePrivateKey) -> RequestHeader:
    public_key = private_key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return RequestHeader(_STATIC_FORMAT_VERSION, secrets.token_bytes(_NONCE_BYTES), public_key)


def prepare_request(header: RequestHeader, static_secret: bytes, server_key: bytes) -> tuple[AESGCM, RequestHeader]:
    """An empty `server_key` selects format 1. Raise ValueError if it is no valid X25519 key."""
    if not server_key:
        return _derive_cipher(static_secret, b""), header
    key = X25519PrivateKey.generate()
    cipher = _derive_cipher(static_secret, key.exchange(X25519PublicKey.from_public_bytes(server_key)))
    return cipher, header._replace(format_version=FORMAT_VERSION, ephemeral_key=key.public_key().public_bytes_raw())


def build_certificate_request(header: RequestHeader) -> bytes:
    return _REQUEST_STRUCT.pack(FORMAT_VERSION, header.nonce, b"").ljust(MAX_DATAGRAM_BYTES, b"\0")


def encrypt_request(cipher: AESGCM, header: RequestHeader, call: Call) -> bytes:
    plaintext, prefix = encode_message(call) + _PADDING_MARKER, header.encode_prefix()
    if len(plaintext) > (size := MAX_DATAGRAM_BYTES - len(prefix) - TAG_BYTES):
        raise InvalidInputError(f"a call of {call.path} has {len(plaintext)} bytes; the limit is {size}")
    return prefix + cipher.encrypt(header.nonce, plaintext.ljust(size, b"\0"), prefix)


def read_request_header(datagram: bytes) -> RequestHeader | None:
    if len(datagram) != MAX_DATAGRAM_BYTES:
        return None
    header, start = RequestHeader(*_REQUEST_STRUCT.unpack_from(datagram)), _REQUEST_STRUCT.size
    if header.format_version == FORMAT_VERSION:
        return header._replace(ephemeral_key=datagram[start : start + _EPHEMERAL_KEY_BYTES])
    return header


def decrypt_request(
    private_key: ec.EllipticCurvePrivateKey, ephemeral_key: X25519PrivateKey, header: RequestHeader, datagram: bytes
) -> tuple[AESGCM, Call]:
    """Raise ValueError, InvalidTag or InvalidInputError unless the holder of `header.public_key` made `datagram`."""
    if header.format_version not in (_STATIC_FORMAT_VERSION, FORMAT_VERSION):
        raise ValueError(f"format_version must be 1 or {FORMAT_VERSION}, got {header.format_version}")
    peer_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), header.public_key[-_POINT_BYTES:])
    secret = header.ephemeral_key and ephemeral_key.exchange(X25519PublicKey.from_public_bytes(header.ephemeral_key))
    cipher, size = _derive_cipher(private_key.exchange(ec.ECDH(), peer_key), secret), len(header.encode_prefix())
    plaintext = cipher.decrypt(header.nonce, datagram[size:], datagram[:size])
    return cipher, decode_message(plaintext.rpartition(_PADDING_MARKER)[0], Call)


def sign_ephemeral_key(private_key: ec.EllipticCurvePrivateKey, certificate: bytes, key: X25519PrivateKey) -> SignedKey:
    content = key.public_key().public_bytes_raw()
    return SignedKey(certificate, content, private_key.sign(_KEY_SIGNATURE_PREFIX + content, ec.ECDSA(hashes.SHA256())))


def verify_ephemeral_key(public_key: ec.EllipticCurvePublicKey, signed: SignedKey) -> None:
    """Raise InvalidSignature unless the holder of `public_key` has signed it."""
    public_key.verify(signed.signature, _KEY_SIGNATURE_PREFIX + signed.ephemeral_key, ec.ECDSA(hashes.SHA256()))


def build_certificate_reply(header: RequestHeader, signed: SignedKey) -> bytes:
    if header.format_version == FORMAT_VERSION:
        return _REPLY_STRUCT.pack(ReplyKind.SIGNED_KEY, header.nonce, 0) + encode_message(signed)
    return _REPLY_STRUCT.pack(ReplyKind.CERTIFICATE, header.nonce, 0) + signed.certificate


def read_certificate_reply(header: ReplyHeader, content: bytes) -> SignedKey | None:
    """Return None for another kind of reply. Raise InvalidInputError for a malformed one."""
    if header.kind == ReplyKind.SIGNED_KEY:
        return decode_message(content, SignedKey)
    return SignedKey(content) if header.kind == ReplyKind.CERTIFICATE else None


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
