"""The addresses of servers."""

from typing import ClassVar, Self

from pydantic import Field, model_validator

from dpsplit.configuration.settings import Port, Settings
from dpsplit.protocol.identity import NAME_PATTERN, Role

LOOPBACK_HOST = "127.0.0.1"


class Endpoint(Settings):
    """A server's address. Clients connect to `host` and `port`. The server binds them, or the `listen_` values."""

    role: ClassVar[Role]
    name: str = Field(pattern=NAME_PATTERN.replace(r"\Z", "$"))
    host: str = LOOPBACK_HOST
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
