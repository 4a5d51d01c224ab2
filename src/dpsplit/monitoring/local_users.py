"""Identifies the user at the other end of a loopback TCP connection, from the kernel's socket tables."""

import asyncio
import contextlib
import ipaddress
import struct
from collections.abc import Collection
from pathlib import Path
from typing import Any

_TABLE_PATHS = Path("/proc/net/tcp"), Path("/proc/net/tcp6")
_MAX_READ_COUNT = 3  # a table that changes during a read can omit a row


class LocalUserCheck:
    def __init__(self, allowed_user_ids: Collection[int]) -> None:
        self._allowed_user_ids = allowed_user_ids
        self._allowed_transports: set[asyncio.BaseTransport] = set()

    async def is_allowed(self, transport: asyncio.BaseTransport | None) -> bool:
        if transport is None or transport in self._allowed_transports:
            return transport is not None
        addresses = transport.get_extra_info("peername"), transport.get_extra_info("sockname")
        if not all(addresses) or await asyncio.to_thread(find_socket_owner, *addresses) not in self._allowed_user_ids:
            return False
        self._allowed_transports = {transport, *(item for item in self._allowed_transports if not item.is_closing())}
        return True


def find_socket_owner(local_address: tuple[Any, ...], remote_address: tuple[Any, ...]) -> int | None:
    """Return the user ID of the open socket with these addresses, if this host has one."""
    address_pairs = set(zip(_format_address(*local_address[:2]), _format_address(*remote_address[:2]), strict=True))
    for path in _TABLE_PATHS * _MAX_READ_COUNT:
        with contextlib.suppress(FileNotFoundError), path.open() as file:
            for line in file:
                _, local, remote, _, _, _, _, user_id, _, inode, *_ = line.split()
                # A closed socket has no inode, and is listed as root's.
                if (local, remote) in address_pairs and inode != "0":
                    return int(user_id)
    return None


def _format_address(host: str, port: int) -> list[str]:
    """Return each form that the tables can have. An IPv6 socket lists an IPv4 address as a mapped one."""
    packed = ipaddress.ip_address(host).packed
    forms = [packed, bytes(10) + b"\xff\xff" + packed] if len(packed) == 4 else [packed]
    return ["".join(f"{word:08X}" for (word,) in struct.iter_unpack("=I", form)) + f":{port:04X}" for form in forms]
