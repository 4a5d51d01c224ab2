"""Everything that a role receives from its process: identity, configuration, clock, network and observer."""

import functools
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.events import Event
from dpsplit.common.role_health import RoleHealth
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.fleet_state import FleetState
from dpsplit.transport.network import Network
from dpsplit.transport.rpc_client import RpcClient


@dataclass
class Runtime:
    """A simulation replaces the last three fields; production code is the same in both.

    `on_event` receives each event, which marks a point in a protocol. The launcher waits for `Ready`, and a simulation
    records events or kills the process at one. In production it records nothing, so an event may hold clean data.
    """

    configuration: Configuration
    role: Role
    name: str
    network: Network = field(default_factory=Network)
    get_wall_time_s: Callable[[], float] = time.time
    on_event: Callable[[Event], None] = lambda event: None

    def emit_event(self, event: Event) -> None:
        self.on_event(event)

    @functools.cached_property
    def credentials(self) -> Credentials:
        credentials = Credentials(self.configuration.get_credentials_directory(self.role, self.name))
        identity = credentials.identity
        if (identity.role, identity.name) != (self.role, self.name):
            raise InvalidInputError(
                f"{credentials.certificate_path}: names {identity.role} {identity.name}, not {self.role} {self.name}"
            )
        return credentials

    @functools.cached_property
    def health(self) -> RoleHealth:
        return RoleHealth()

    @functools.cached_property
    def fleet(self) -> FleetState:
        return FleetState(self.configuration, self.credentials, self.data_directory)

    @functools.cached_property
    def client(self) -> RpcClient:
        return RpcClient(self.credentials, self.network, self.fleet)

    @property
    def endpoint(self) -> Endpoint:
        return self.configuration.get_endpoint(self.role, self.name)

    @property
    def data_directory(self) -> Path:
        return self.configuration.get_data_directory(self.role, self.name)
