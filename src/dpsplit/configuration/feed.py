"""The `[[feed_services]]` and `[feed]` tables."""

from typing import ClassVar

from pydantic import Field

from dpsplit.configuration.endpoints import LOOPBACK_HOST, Endpoint
from dpsplit.configuration.settings import Port, RelativePath, Settings
from dpsplit.protocol.identity import Role

DEFAULT_PAGE_PORT = 8470


class FeedServiceEndpoint(Endpoint):
    """A server that stores counts, alerts and the state of every camera."""

    role: ClassVar[Role] = Role.FEED
    retention_days: int = Field(default=90, ge=1, le=3660)
    page_port: Port = DEFAULT_PAGE_PORT  # on which `dpsplit up` serves the page, to loopback only


class FeedSettings(Settings):
    """The MQTT broker to which edges publish detections and the feed service publishes crossings, over mutual TLS."""

    host: str = Field(default=LOOPBACK_HOST, min_length=1)
    port: Port = 8883
    authority_path: RelativePath | None = None  # signs the broker's certificate; default: the deployment's authority
    topic_prefix: str = Field(default="dpsplit", pattern=r"^[\w.-]+(/[\w.-]+)*$", max_length=200)
    interval_s: float = Field(default=1, ge=0.1, le=60)
    min_score: float = Field(default=0.3, ge=0, le=1)
