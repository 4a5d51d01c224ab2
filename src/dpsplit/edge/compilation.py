"""Numba's options for this package. Unlike the head's functions, these may allocate arrays."""

from dpsplit.common.compilation import build_cached_compiler

compile_cached = build_cached_compiler(
    [
        "edge/batch_cipher.py",
        "edge/secure_socket.py",
        "edge/sessions.py",
        "protocol/datagrams.py",
        "tracking/scene_states.py",
    ]
)
