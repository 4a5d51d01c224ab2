"""The options of UDP sockets that several roles share (Linux)."""

import contextlib
import logging
import socket

# These ignore net.core.rmem_max and wmem_max, and need CAP_NET_ADMIN.
_SO_SNDBUFFORCE = 32
_SO_RCVBUFFORCE = 33

_logger = logging.getLogger(__name__)


def connect_udp_socket(address: str, port: int) -> socket.socket:
    """Return a non-blocking socket whose source address is that of the present route to `address`."""
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    with contextlib.ExitStack() as stack:
        udp_socket = stack.enter_context(socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        udp_socket.connect((address, port))
        stack.pop_all()
    return udp_socket


def enlarge_buffers(udp_socket: socket.socket, size_bytes: int) -> None:
    """Request `size_bytes` for each direction, and log a warning if the kernel grants less."""
    for option, privileged_option, limit_name in (
        (socket.SO_RCVBUF, _SO_RCVBUFFORCE, "net.core.rmem_max"),
        (socket.SO_SNDBUF, _SO_SNDBUFFORCE, "net.core.wmem_max"),
    ):
        try:
            udp_socket.setsockopt(socket.SOL_SOCKET, privileged_option, size_bytes)
        except PermissionError:
            udp_socket.setsockopt(socket.SOL_SOCKET, option, size_bytes)
        granted_bytes = udp_socket.getsockopt(socket.SOL_SOCKET, option) // 2  # the kernel doubles it: socket(7)
        if granted_bytes < size_bytes:
            _logger.warning(
                "UDP port %d has a buffer of %d bytes, and drops datagrams in a burst; set %s to at least %d",
                udp_socket.getsockname()[1],
                granted_bytes,
                limit_name,
                size_bytes,
            )
