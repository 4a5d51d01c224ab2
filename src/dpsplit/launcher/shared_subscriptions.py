"""Keeps the shared subscriptions of persistent sessions across a restart. Mosquitto saves only plain ones.

For each shared filter, the proxy also subscribes to a marker: a plain filter that matches no message. Mosquitto saves
and discards the marker with its session.
"""

import asyncio
import collections
import contextlib
from collections.abc import Iterable

from dpsplit.common.errors import InvalidInputError
from dpsplit.launcher import mqtt_packets
from dpsplit.launcher.mqtt_packets import Subscription

_SHARED_PREFIX, _MARKER_PREFIX = b"$share/", b"$saved/"  # of equal length, so that a marker is valid if its filter is


def find_shared_subscriptions(saved: Iterable[tuple[bytes, Subscription]]) -> dict[bytes, list[Subscription]]:
    """Return the subscriptions whose markers are in `saved`, by client identifier."""
    subscriptions = collections.defaultdict(list)
    for client_id, subscription in saved:
        if subscription.topic_filter.startswith(_MARKER_PREFIX):
            subscriptions[client_id].append(_replace_prefix(subscription, _SHARED_PREFIX))
    return subscriptions


class ReaderConnection:
    """Repeats a reader's requests for shared filters with their markers, and withholds the replies to those."""

    def __init__(self, version: int) -> None:
        self._version = version
        self._is_reply_forwarded = collections.deque[bool]()  # for each pending request; Mosquitto replies in order

    async def forward_requests(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(asyncio.IncompleteReadError, InvalidInputError):
            while True:
                header, body = await mqtt_packets.read_packet(reader)
                packets = [mqtt_packets.encode_packet(header, body)]
                if (packet_type := header >> 4) in (mqtt_packets.SUBSCRIBE_TYPE, mqtt_packets.UNSUBSCRIBE_TYPE):
                    self._is_reply_forwarded.append(True)
                    # One packet with all markers follows the request, whose invalid filter would end the connection.
                    if markers := [
                        _replace_prefix(subscription, _MARKER_PREFIX)
                        for subscription in await mqtt_packets.decode_subscriptions(packet_type, body, self._version)
                        if subscription.topic_filter.startswith(_SHARED_PREFIX)
                    ]:
                        packets.append(mqtt_packets.encode_subscriptions(packet_type, markers, self._version))
                        self._is_reply_forwarded.append(False)
                writer.write(b"".join(packets))
                await writer.drain()

    def accept_response(self, header: int) -> bool:
        if header in (mqtt_packets.SUBACK_HEADER, mqtt_packets.UNSUBACK_HEADER) and self._is_reply_forwarded:
            return self._is_reply_forwarded.popleft()
        return True


def _replace_prefix(subscription: Subscription, prefix: bytes) -> Subscription:
    return subscription._replace(topic_filter=prefix + subscription.topic_filter[len(prefix) :])
