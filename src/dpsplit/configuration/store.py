"""The `[store]` table."""

from typing import Annotated, ClassVar, Literal, Self

from pydantic import Field, model_validator

from dpsplit.configuration.endpoints import Endpoint
from dpsplit.configuration.settings import Keyword, Port, Settings
from dpsplit.protocol.identity import Role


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
