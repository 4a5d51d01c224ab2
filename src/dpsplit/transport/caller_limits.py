"""Bounds on the connections and the request bodies that a server holds, for each caller and in total."""

import collections
import contextlib
from collections.abc import Iterator

from dpsplit.common.errors import UnavailableError
from dpsplit.protocol.identity import Identity, Role
from dpsplit.transport.tls_stream import TlsStream

MAX_HANDSHAKE_COUNT = 4096
MAX_DEVICE_CONNECTION_COUNT = 8
MAX_SERVER_CONNECTION_COUNT = 1024
MAX_DEVICE_BODY_COUNT = 2
MAX_BODY_BYTES_PER_ROLE = 2**28
# Bodies of up to one TLS record are bounded by the connections, so uploads never displace small requests.
_MAX_SMALL_BODY_BYTES = 2**14


class CallerLimits:
    def __init__(self) -> None:
        # Ordered sets, oldest first. None stands for all callers that have not completed their handshake.
        self._streams: dict[Identity | None, dict[TlsStream, None]] = {}
        self._body_counts: collections.Counter[Identity] = collections.Counter()
        self._body_bytes: collections.Counter[Role] = collections.Counter()

    @contextlib.contextmanager
    def hold_connection(self, caller: Identity | None, stream: TlsStream) -> Iterator[None]:
        """Above the limit, abort the oldest connection. A device's half-open connections thus never lock it out."""
        streams = self._streams.setdefault(caller, {})
        streams[stream] = None
        if len(streams) > _get_max_connection_count(caller):
            oldest_stream = next(iter(streams))
            del streams[oldest_stream]
            oldest_stream.abort()
        try:
            yield
        finally:
            if stream in streams:
                del streams[stream]
                if not streams:
                    del self._streams[caller]

    @contextlib.contextmanager
    def hold_body(self, caller: Identity, size_bytes: int) -> Iterator[None]:
        """Raise UnavailableError if a body of `size_bytes` does not fit."""
        if size_bytes <= _MAX_SMALL_BODY_BYTES:
            yield
            return
        if caller.role is Role.DEVICE and self._body_counts[caller] >= MAX_DEVICE_BODY_COUNT:
            raise UnavailableError(f"the device {caller.name} has {MAX_DEVICE_BODY_COUNT} large requests in progress")
        if self._body_bytes[caller.role] + size_bytes > max(MAX_BODY_BYTES_PER_ROLE, size_bytes):
            raise UnavailableError(f"requests in progress hold the limit of {MAX_BODY_BYTES_PER_ROLE} bytes")
        self._body_counts[caller] += 1
        self._body_bytes[caller.role] += size_bytes
        try:
            yield
        finally:
            self._body_bytes[caller.role] -= size_bytes
            self._body_counts[caller] -= 1
            if not self._body_counts[caller]:
                del self._body_counts[caller]


def _get_max_connection_count(caller: Identity | None) -> int:
    if caller is None:
        return MAX_HANDSHAKE_COUNT
    return MAX_DEVICE_CONNECTION_COUNT if caller.role is Role.DEVICE else MAX_SERVER_CONNECTION_COUNT
