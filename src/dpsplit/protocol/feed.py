"""The district feed's messages, and a connection to its MQTT broker. The feed derives from releases alone."""

import contextlib
import logging
import ssl
import sys
from collections.abc import Callable, Iterator
from typing import Any, Literal

from msgspec import Struct
from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion

from dpsplit.protocol.configuration import FeedSettings
from dpsplit.protocol.credentials import Credentials
from dpsplit.protocol.errors import InvalidInputError

_KEEPALIVE_S = 10
_MAX_RECONNECT_DELAY_S = 5

_logger = logging.getLogger(__name__)


class FeedBox(Struct, gc=False):
    """`box` is (x0, y0, x1, y1) in pixels of the detector input."""

    class_name: str
    score: float
    box: tuple[float, float, float, float]


class FeedFrame(Struct):
    device_id: str
    incarnation: int
    sequence: int
    timestamp_ms: int
    boxes: list[FeedBox]


class FeedMessage(Struct):
    """The newest answered frame of some of one edge's devices."""

    format_version: Literal[1]
    edge: str
    time_s: float
    frames: list[FeedFrame]


def get_feed_topic(settings: FeedSettings, edge_name: str) -> str:
    return f"{settings.topic_prefix}/detections/{edge_name}"


@contextlib.contextmanager
def connect_broker(
    settings: FeedSettings, credentials: Credentials, on_message: Callable[[bytes], None] | None = None
) -> Iterator[mqtt.Client]:
    """Keep a connection in a background thread, which calls `on_message` with every edge's messages if it is given."""
    client = mqtt.Client(CallbackAPIVersion.VERSION2, protocol=mqtt.MQTTv5)
    client.tls_set_context(_build_context(settings, credentials))
    client.reconnect_delay_set(1, _MAX_RECONNECT_DELAY_S)
    is_failure_logged = False

    def log_failure(cause: object) -> None:
        nonlocal is_failure_logged
        if not is_failure_logged:
            _logger.warning("no connection to the feed's broker at %s:%d: %s", settings.host, settings.port, cause)
        is_failure_logged = True

    def handle_connection(_client: Any, _data: Any, _flags: Any, reason_code: Any, _properties: Any) -> None:
        nonlocal is_failure_logged
        if reason_code.is_failure:
            log_failure(reason_code)
            return
        is_failure_logged = False
        _logger.info("connected to the feed's broker at %s:%d", settings.host, settings.port)
        if on_message:
            client.subscribe(get_feed_topic(settings, "+"))

    client.on_connect = handle_connection
    # paho calls this inside its handler of the connection's error.
    client.on_connect_fail = lambda *_: log_failure(sys.exception())
    client.on_disconnect = lambda _client, _data, _flags, code, _properties: (
        log_failure(code) if code.is_failure else None
    )
    if on_message:
        client.on_message = lambda _client, _data, message: on_message(bytes(message.payload))
    client.connect_async(settings.host, settings.port, _KEEPALIVE_S)
    client.loop_start()
    try:
        yield client
    finally:
        client.disconnect()
        client.loop_stop()


def _build_context(settings: FeedSettings, credentials: Credentials) -> ssl.SSLContext:
    if settings.authority_path is None:
        return credentials.client_context
    try:
        return credentials.build_context(ssl.PROTOCOL_TLS_CLIENT, settings.authority_path)
    except InvalidInputError as error:
        raise InvalidInputError(f"feed.authority_path = {str(settings.authority_path)!r}: {error}") from error
