"""The district feed's messages, and a connection to its MQTT broker. The feed derives from releases alone."""

import asyncio
import contextlib
import logging
import secrets
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from typing import Any, Literal, TypeVar

import msgspec
from cryptography import x509
from msgspec import Struct
from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.role_health import RoleHealth
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.protocol.feed_messages import FeedBox, FeedTrack
from dpsplit.protocol.fleet_statement import CERTIFICATE_ERRORS
from dpsplit.protocol.identity import compute_key_digest
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.fleet_state import FleetState

PUBLISHER_ID_PREFIX = "dpsplit"  # the broker admits no publisher with another client identifier
_MAX_PACKET_BYTES = 2**24
_MAX_PUBLISH_HEADER_BYTES = 8  # packet type, remaining length, topic length and property length
_KEEPALIVE_S = 10
_RECONNECT_DELAY_S = 1
_MAX_OUTAGE_S = 10
_BROKER_LABEL = "the MQTT broker"
_KEEPALIVE_CHECK_INTERVAL_S = 1

ItemT = TypeVar("ItemT")

_logger = logging.getLogger(__name__)


class FeedFrame(Struct, omit_defaults=True):
    """`boxes` belong to the release `sequence`, and `tracks` to the older release `tracked_sequence`."""

    device_id: str
    incarnation: int
    sequence: int
    timestamp_ms: int
    boxes: list[FeedBox]
    model_version: int
    tracked_sequence: int
    tracks: list[FeedTrack]
    is_recorded: bool = False  # the frame is of a recording, and does not show the present


class FeedMessage(Struct):
    """The newest answered frame of some of one edge's devices."""

    format_version: Literal[1]
    edge: str
    time_s: float
    frames: list[FeedFrame]


class FeedCrossing(Struct, gc=False):
    device_id: str
    line: str
    class_name: str
    direction: str
    track_id: int
    time_s: float
    incarnation: int
    sequence: int


class CrossingMessage(Struct):
    """Crossings that one edge found, and that the feed service has stored."""

    format_version: Literal[1]
    edge: str
    crossings: list[FeedCrossing]


class FeedClient(mqtt.Client):
    """`max_packet_bytes` is the limit of both the broker and the feed's readers, which paho does not enforce."""

    max_packet_bytes = _MAX_PACKET_BYTES
    max_qos = 1
    has_reconnected = False  # the current connection follows a failure
    _is_drop_logged = False
    _queued_bytes = 0  # since the queue was last empty

    def has_capacity(self) -> bool:
        if not self.want_write():
            self._queued_bytes = 0
        return self.is_connected() and self._queued_bytes < _MAX_PACKET_BYTES

    def get_max_payload_bytes(self, topic: str) -> int:
        return self.max_packet_bytes - _MAX_PUBLISH_HEADER_BYTES - len(topic.encode())

    def publish_items(self, topic: str, items: list[ItemT], build_message: Callable[[list[ItemT]], Struct]) -> None:
        self.publish_payloads(topic, encode_items(items, build_message, self.get_max_payload_bytes(topic)))

    def publish_payloads(self, topic: str, payloads: list[bytes], qos: int = 0) -> list[int]:
        """Return the identifiers of the messages."""
        message_ids = []
        for payload in payloads:
            if len(payload) <= self.get_max_payload_bytes(topic):
                message_ids.append(self.publish(topic, payload, qos).mid)
                self._queued_bytes += len(payload)
            elif not self._is_drop_logged:
                self._is_drop_logged = True
                _logger.warning(
                    "dropping frames above the broker's maximum packet size of %d bytes", self.max_packet_bytes
                )
        return message_ids

    async def deliver_payloads(self, batches: list[tuple[str, list[bytes]]]) -> list[tuple[str, bytes, str]]:
        """Wait until the broker has answered each topic's payloads. paho sends them again after a reconnection.

        Returns:
            The topic, the payload and the broker's reason of each refusal.
        """

        def handle_acknowledgement(_client: Any, _data: Any, message_id: int, code: Any, _properties: Any) -> None:
            if (message := pending_messages.pop(message_id, None)) and code.is_failure:
                refusals.append((*message, str(code)))
            if not pending_messages:
                is_answered.set()

        is_answered, self.on_publish = asyncio.Event(), handle_acknowledgement
        refusals: list[tuple[str, bytes, str]] = []
        pending_messages = {
            message_id: (topic, payload)
            for topic, payloads in batches
            for payload in payloads
            for message_id in self.publish_payloads(topic, [payload], self.max_qos)
        }
        if pending_messages and self.max_qos:
            await is_answered.wait()
        return refusals


def encode_items(
    items: list[ItemT], build_message: Callable[[list[ItemT]], Struct], max_size_bytes: int
) -> list[bytes]:
    """Return `items` as one payload, or in halves until each has one item or at most `max_size_bytes`."""
    payload, middle_index = msgspec.json.encode(build_message(items)), len(items) // 2
    if len(payload) <= max_size_bytes or not middle_index:
        return [payload]
    halves = items[:middle_index], items[middle_index:]
    return [payload for half in halves for payload in encode_items(half, build_message, max_size_bytes)]


@contextlib.contextmanager
def connect_broker(
    settings: FeedSettings,
    credentials: Credentials,
    health: RoleHealth | None = None,
    *,
    is_required: bool = False,
    fleet: FleetState | None = None,
) -> Iterator[FeedClient]:
    """Keep a publisher's connection in a background task. With `is_required`, a lasting outage is a health problem.

    With `fleet`, a broker whose key is revoked gets no message.
    """
    health = health or RoleHealth()
    failed_at_s = 0.0
    # A broker must accept only identifiers of 1 to 23 letters and digits. Whoever guesses one can end its connection.
    client_id = PUBLISHER_ID_PREFIX + secrets.token_hex(8)
    client = FeedClient(CallbackAPIVersion.VERSION2, client_id=client_id, protocol=mqtt.MQTTv5)
    client.tls_set_context(_build_context(settings, credentials))
    is_failure_logged = False

    def log_failure(cause: object) -> None:
        nonlocal is_failure_logged, failed_at_s
        message = f"no connection to the feed's broker at {settings.host}:{settings.port}: {cause}"
        if not is_failure_logged:
            failed_at_s = time.monotonic()
            _logger.warning("%s", message)
        if is_required and time.monotonic() - failed_at_s > _MAX_OUTAGE_S:
            health.problems[_BROKER_LABEL] = message
        is_failure_logged = True

    def handle_connection(_client: Any, _data: Any, _flags: Any, reason_code: Any, properties: Any) -> None:
        nonlocal is_failure_logged
        if reason_code.is_failure:
            log_failure(reason_code)
            return
        client.has_reconnected, is_failure_logged = is_failure_logged, False
        health.problems.pop(_BROKER_LABEL, None)
        if isinstance(connection := client.socket(), ssl.SSLSocket) and (certificate := connection.getpeercert()):
            health.peer_expiry_times_s[_BROKER_LABEL] = ssl.cert_time_to_seconds(str(certificate["notAfter"]))
        client.max_packet_bytes = min(getattr(properties, "MaximumPacketSize", _MAX_PACKET_BYTES), _MAX_PACKET_BYTES)
        client.max_qos = min(getattr(properties, "MaximumQoS", 1), 1)
        _logger.info("connected to the feed's broker at %s:%d", settings.host, settings.port)

    client.on_connect = handle_connection
    client.on_disconnect = lambda _client, _data, _flags, code, _properties: (
        log_failure(code) if code.is_failure else None
    )
    loop, has_work = asyncio.get_running_loop(), asyncio.Event()
    client.on_socket_register_write = lambda *_: loop.call_soon_threadsafe(has_work.set)  # type: ignore[assignment]
    connect_properties = Properties(PacketTypes.CONNECT)
    connect_properties.MaximumPacketSize = _MAX_PACKET_BYTES
    client.connect_async(settings.host, settings.port, _KEEPALIVE_S, clean_start=True, properties=connect_properties)

    def is_broker_revoked(key_digest: bytes) -> bool:
        if is_revoked := fleet is not None and key_digest in fleet.revoked_credential_keys:
            log_failure("its key is revoked")
        return is_revoked

    async def maintain_connection() -> None:
        while True:
            try:
                await asyncio.to_thread(client.reconnect)
                await _exchange_packets(client, has_work, is_broker_revoked)
            except OSError as error:
                log_failure(error)
            await asyncio.sleep(_RECONNECT_DELAY_S)

    task = health.start_task(maintain_connection())
    try:
        yield client
    finally:
        task.cancel()


async def _exchange_packets(client: mqtt.Client, has_work: asyncio.Event, is_revoked: Callable[[bytes], bool]) -> None:
    """Serve one connection. paho's own loop uses `select`, which fails once an edge has 1,024 open descriptors."""
    loop, key_digest = asyncio.get_running_loop(), _read_broker_key_digest(client)
    try:
        while isinstance(connection := client.socket(), ssl.SSLSocket):
            has_work.clear()
            loop.add_reader(connection.fileno(), has_work.set)
            if client.want_write():
                loop.add_writer(connection.fileno(), has_work.set)
            try:
                await wait_with_timeout(has_work.wait(), 0 if connection.pending() else _KEEPALIVE_CHECK_INTERVAL_S)
            finally:
                loop.remove_reader(connection.fileno())
                loop.remove_writer(connection.fileno())
            if is_revoked(key_digest):  # paho then reads the end of the stream, and closes the connection
                connection.shutdown(socket.SHUT_RDWR)
            client.loop_read()
            client.loop_write()
            client.loop_misc()
    except asyncio.CancelledError:
        client.disconnect()
        client.loop_write()
        raise


def _read_broker_key_digest(client: mqtt.Client) -> bytes:
    """Return b"" without a connection, or for a certificate that only OpenSSL can parse."""
    if isinstance(connection := client.socket(), ssl.SSLSocket) and (der := connection.getpeercert(binary_form=True)):
        with contextlib.suppress(*CERTIFICATE_ERRORS):
            return compute_key_digest(x509.load_der_x509_certificate(der).public_key())
    return b""


def _build_context(settings: FeedSettings, credentials: Credentials) -> ssl.SSLContext:
    if settings.authority_path is None:
        return credentials.client_context
    try:
        return credentials.build_context(ssl.PROTOCOL_TLS_CLIENT, settings.authority_path)
    except InvalidInputError as error:
        raise InvalidInputError(f"feed.authority_path = {str(settings.authority_path)!r}: {error}") from error
