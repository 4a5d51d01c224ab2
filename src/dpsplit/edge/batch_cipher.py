"""AES-256-GCM for compiled code, through OpenSSL's EVP interface. A context holds one key's schedule."""

import ctypes
import ctypes.util

import numpy as np
from numba import types
from numpy.typing import NDArray

from dpsplit.common.edge_compilation import bind_symbol, compile_cached
from dpsplit.protocol.datagrams import ENVELOPE_STRUCT, NONCE_PREFIX, TAG_BYTES

NONCE_BYTES = len(NONCE_PREFIX) + ENVELOPE_STRUCT.size
# OpenSSL 3 allocates a context's key schedule right after the context, usually at the next addresses.
CONTEXT_SPAN_BYTES = 1168
_KEY_BYTES = 32
_DECRYPT, _ENCRYPT = 0, 1
_GET_TAG, _SET_TAG = 0x10, 0x11  # EVP_CTRL_AEAD_GET_TAG and EVP_CTRL_AEAD_SET_TAG

_libcrypto = ctypes.CDLL(ctypes.util.find_library("crypto") or "libcrypto.so.3")
_libcrypto.EVP_CIPHER_CTX_new.restype = _libcrypto.EVP_aes_256_gcm.restype = ctypes.c_void_p
_libcrypto.EVP_CIPHER_CTX_free.argtypes = [ctypes.c_void_p]
_libcrypto.EVP_CipherInit_ex.argtypes = [*[ctypes.c_void_p] * 5, ctypes.c_int]


_ADDRESS, _INT = types.intp, types.int32
_initialize_cipher = bind_symbol(_libcrypto, "EVP_CipherInit_ex", *[_ADDRESS] * 5, _INT)
_update_cipher = bind_symbol(_libcrypto, "EVP_CipherUpdate", *[_ADDRESS] * 4, _INT)
_finalize_cipher = bind_symbol(_libcrypto, "EVP_CipherFinal_ex", *[_ADDRESS] * 3)
_control_cipher = bind_symbol(_libcrypto, "EVP_CIPHER_CTX_ctrl", _ADDRESS, _INT, _INT, _ADDRESS)
fill_random_bytes = bind_symbol(_libcrypto, "RAND_bytes", _ADDRESS, _INT)


def create_context(key: bytes) -> int:
    """Return the address of a context, which the caller must pass to `free_context`."""
    if len(key) != _KEY_BYTES:
        raise ValueError(f"key must have {_KEY_BYTES} bytes, got {len(key)}")
    context = _libcrypto.EVP_CIPHER_CTX_new()
    if not context or _libcrypto.EVP_CipherInit_ex(context, _libcrypto.EVP_aes_256_gcm(), None, key, None, 0) != 1:
        raise MemoryError("OpenSSL cannot create an AES-256-GCM context")
    return context


def free_context(context: int) -> None:
    _libcrypto.EVP_CIPHER_CTX_free(context)


@compile_cached
def decrypt_row(context: int, row: NDArray[np.uint8], size_bytes: int, scratch: NDArray[np.int32]) -> bool:
    """Decrypt in place a row of a nonce, `size_bytes` of ciphertext and a tag. Return whether the tag is valid."""
    nonce, length = np.intp(row.ctypes.data), np.intp(scratch.ctypes.data)
    text = nonce + NONCE_BYTES
    return (
        _initialize_cipher(context, 0, 0, 0, nonce, _DECRYPT) == 1
        and _update_cipher(context, text, length, text, size_bytes) == 1
        and _control_cipher(context, _SET_TAG, TAG_BYTES, text + size_bytes) == 1
        and _finalize_cipher(context, text + size_bytes, length) == 1
    )


@compile_cached
def encrypt_row(context: int, row: NDArray[np.uint8], size_bytes: int, scratch: NDArray[np.int32]) -> bool:
    """Encrypt in place a row of a nonce and `size_bytes` of plaintext, and append the tag. Return True on success."""
    nonce, length = np.intp(row.ctypes.data), np.intp(scratch.ctypes.data)
    text = nonce + NONCE_BYTES
    return (
        _initialize_cipher(context, 0, 0, 0, nonce, _ENCRYPT) == 1
        and _update_cipher(context, text, length, text, size_bytes) == 1
        and _finalize_cipher(context, text + size_bytes, length) == 1
        and _control_cipher(context, _GET_TAG, TAG_BYTES, text + size_bytes) == 1
    )
