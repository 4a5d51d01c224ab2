"""The tables that give the address of a server, of the store's members or of the MQTT broker."""

import ipaddress
import re
from typing import Annotated, ClassVar, Literal, Self

from pydantic import AfterValidator, Field, model_validator

from dpsplit.configuration.settings import Keyword, Port, RelativePath, Settings
from dpsplit.protocol.identity import NAME_PATTERN, Role
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition, parse_partition

LOOPBACK_HOST = "127.0.0.1"
DEFAULT_PAGE_PORT = 8470
_HOST_NAME_PATTERN = re.compile(r"([\w-]{1,63}\.)*[\w-]{1,63}\.?", re.ASCII)
_HOST_CHARACTERS_PATTERN = re.compile(r"[\w.:%-]{1,253}", re.ASCII)


def is_valid_host(host: str) -> bool:
    if not _HOST_CHARACTERS_PATTERN.fullmatch(host):
        return False
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return bool(_HOST_NAME_PATTERN.fullmatch(host))
    return True


def _check_host(host: str) -> str:
    if not is_valid_host(host):
        raise ValueError(f"{host!r} must be an IP address or an ASCII host name, without a scheme, port or brackets")
    return host


Host = Annotated[str, AfterValidator(_check_host)]


class Endpoint(Settings):
    """A server's address. Clients connect to `host` and `port`. The server binds them, or the `listen_` values."""

    role: ClassVar[Role]
    name: str = Field(pattern=NAME_PATTERN.replace(r"\Z", "$"))
    host: Host = LOOPBACK_HOST
    port: Port
    listen_host: str | None = None
    listen_port: Port | None = None

    @property
    def bind_host(self) -> str:
        return self.listen_host or self.host

    @property
    def bind_port(self) -> int:
        return self.listen_port or self.port


class EdgeEndpoint(Endpoint):
    role: ClassVar[Role] = Role.EDGE
    worker_count: int | None = Field(default=None, ge=1, le=256)  # default: the available cores minus one
    datagram_port: Port | None = None  # devices reach worker i at this UDP port plus i; default: chosen by the kernel
    listen_datagram_port: Port | None = None  # worker i binds this port plus i; default: `datagram_port`

    @model_validator(mode="after")
    def check_port_mapping(self) -> Self:
        if not self.datagram_port and (self.listen_datagram_port or self.bind_port != self.port):
            raise ValueError("listen_port and listen_datagram_port need datagram_port, the first forwarded UDP port")
        return self


class AccountantEndpoint(Endpoint):
    role: ClassVar[Role] = Role.ACCOUNTANT


class CoordinatorEndpoint(Endpoint):
    role: ClassVar[Role] = Role.COORDINATOR


class StoreEndpoint(Endpoint):
    role: ClassVar[Role] = Role.STORE
    peer_port: Port | None = None  # etcd only
    peer_listen_port: Port | None = None  # etcd only: the port to bind, if `peer_port` is forwarded to it


class StoreSettings(Settings):
    kind: Annotated[Literal["sqlite", "etcd"], Keyword] = "sqlite"
    members: tuple[StoreEndpoint, ...]
    quota_mib: int = Field(default=8192, ge=1)  # etcd only: above this size, only operators can write

    @model_validator(mode="after")
    def check_members(self) -> Self:
        expected_count = 3 if self.kind == "etcd" else 1
        if len(self.members) != expected_count:
            raise ValueError(f"kind = {self.kind!r} needs {expected_count} members, got {len(self.members)}")
        if self.kind == "etcd" and not all(member.peer_port for member in self.members):
            raise ValueError("each etcd member needs peer_port")
        return self


class FeedServiceEndpoint(Endpoint):
    """A server that stores the counts, alerts and states of the cameras of `partition`."""

    role: ClassVar[Role] = Role.FEED
    partition: Annotated[str, AfterValidator(lambda text: str(parse_partition(text)))] = str(ALL_CAMERAS)
    retention_days: int = Field(default=90, ge=1, le=3660)
    hourly_retention_days: int = Field(
        default=730, ge=1, le=36_600
    )  # of hourly sums; at least `retention_days` applies
    page_port: Port = DEFAULT_PAGE_PORT  # on which `dpsplit up` serves the page, to loopback only


def get_partition(endpoint: Endpoint) -> Partition:
    return parse_partition(endpoint.partition) if isinstance(endpoint, FeedServiceEndpoint) else ALL_CAMERAS


class FeedSettings(Settings):
    """The MQTT broker to which edges publish detections and the feed service publishes crossings, over mutual TLS."""

    host: Host = LOOPBACK_HOST
    port: Port = 8883
    authority_path: RelativePath | None = None  # signs the broker's certificate; default: the deployment's authority
    topic_prefix: str = Field(default="dpsplit", pattern=r"^[\w.-]+(/[\w.-]+)*$", max_length=200)
    interval_s: float = Field(default=1, ge=0.1, le=60)
    min_score: float = Field(default=0.3, ge=0, le=1)
