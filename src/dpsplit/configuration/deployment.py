"""The deployment's one configuration file. Each machine holds a copy, and a device obeys only its own."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal, Self

from pydantic import Field, model_validator

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import write_file_atomically
from dpsplit.configuration.endpoints import (
    AccountantEndpoint,
    CoordinatorEndpoint,
    EdgeEndpoint,
    Endpoint,
    FeedServiceEndpoint,
    FeedSettings,
    StoreSettings,
    get_partition,
)
from dpsplit.configuration.privacy import FleetSettings, PrivacySettings
from dpsplit.configuration.rounds import AggregationHelperEndpoint, ApprovalSettings, RoundSettings, parse_public_keys
from dpsplit.configuration.settings import RelativePath, Settings, load_settings
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import find_missing_partition

CONFIGURATION_FILE_NAME = "dpsplit.toml"
_HELPER_STEPS = (
    "another party runs `dpsplit init-helper`; put the [aggregation_helper] table that it prints into every "
    f"{CONFIGURATION_FILE_NAME}, and run `dpsplit enroll helper` (docs/deployment.md)"
)


class ModelSettings(Settings):
    path: RelativePath | None = None  # the first version; default: the packaged model
    graph_directory: RelativePath | None = None  # default: the packaged graphs


class Configuration(Settings):
    format_version: Literal[1] = 1
    credentials_directory: RelativePath = Field(default=Path("credentials"), validate_default=True)
    data_directory: RelativePath = Field(default=Path("data"), validate_default=True)
    privacy: PrivacySettings = PrivacySettings()
    fleet: FleetSettings = FleetSettings()
    rounds: RoundSettings = RoundSettings()
    model: ModelSettings = ModelSettings()
    approval: ApprovalSettings | None = None  # without it, only the packaged model and model.path serve
    feed: FeedSettings | None = None
    store: StoreSettings
    accountants: tuple[AccountantEndpoint, ...] = Field(min_length=1)
    coordinators: tuple[CoordinatorEndpoint, ...] = Field(min_length=1)
    edges: tuple[EdgeEndpoint, ...] = Field(min_length=1)
    aggregation_helper: AggregationHelperEndpoint | None = None
    feed_services: tuple[FeedServiceEndpoint, ...] = ()

    @model_validator(mode="before")
    @classmethod
    def accept_single_feed_service(cls, table: Any) -> Any:
        """A `[feed_service]` table is the first of the feed services."""
        if not isinstance(table, dict) or "feed_service" not in table:
            return table
        table, others = dict(table), table.get("feed_services", [])
        first = table.pop("feed_service")
        return table | {"feed_services": [first, *others] if isinstance(others, list) else others}

    @model_validator(mode="after")
    def check_endpoints(self) -> Self:
        for role in Role:
            names = [endpoint.name for endpoint in self.get_endpoints(role)]
            if len(set(names)) < len(names):
                raise ValueError(f"{role} names must be distinct, got {names}")
        missing_partition = find_missing_partition(map(get_partition, self.feed_services))
        if self.feed_services and missing_partition:
            raise ValueError(f'feed_services need a table with partition = "{missing_partition}"')
        return self

    @property
    def rounds_disabled_reason(self) -> str:
        """Why no round may run under this configuration, or "" if rounds run."""
        return self._describe_missing_helper() if self.rounds.enabled else "rounds.enabled is false"

    def get_helper_key(self) -> bytes:
        """Return the public key to which a device seals its seeds."""
        if not (self.aggregation_helper and self.aggregation_helper.public_keys):
            raise InvalidInputError(self._describe_missing_helper())
        return parse_public_keys(self.aggregation_helper.public_keys).sealing_key

    def _describe_missing_helper(self) -> str:
        if self.aggregation_helper is None:
            return f"rounds are off until an aggregation helper is configured: {_HELPER_STEPS}"
        if self.aggregation_helper.public_keys is None:
            return (
                "rounds have stopped because aggregation_helper.public_keys is not set: with a helper key from "
                f"`dpsplit init`, the fleet's operator could unmask a device's update. To resume, {_HELPER_STEPS}"
            )
        return ""

    def get_endpoints(self, role: Role) -> Sequence[Endpoint]:
        helper = self.aggregation_helper
        endpoints_by_role: dict[Role, Sequence[Endpoint]] = {
            Role.STORE: self.store.members,
            Role.ACCOUNTANT: self.accountants,
            Role.COORDINATOR: self.coordinators,
            Role.AGGREGATION_HELPER: [helper] if helper and helper.public_keys else [],
            Role.EDGE: self.edges,
            Role.FEED: self.feed_services,
        }
        return endpoints_by_role.get(role, [])

    def get_endpoint(self, role: Role, name: str) -> Endpoint:
        endpoints = {endpoint.name: endpoint for endpoint in self.get_endpoints(role)}
        if role is Role.AGGREGATION_HELPER and not endpoints:
            raise InvalidInputError(self._describe_missing_helper())
        if name not in endpoints:
            raise InvalidInputError(f"the configuration has no {role} named {name!r}; it has {list(endpoints)}")
        return endpoints[name]

    def get_credentials_directory(self, role: Role, name: str) -> Path:
        return self.credentials_directory / role.value / name

    def get_data_directory(self, role: Role, name: str) -> Path:
        return self.data_directory / role.value / name


def get_configuration_file(path: Path) -> Path:
    """`path` is a configuration file, or the directory that holds one."""
    return path / CONFIGURATION_FILE_NAME if path.is_dir() else path


def get_deployment_directory(path: Path) -> Path:
    """Return the directory from which the configuration's relative paths start, also if `path` is a symbolic link."""
    path = get_configuration_file(path)
    return (Path(os.path.realpath(path)) if path.is_symlink() else path).parent


def load_configuration(path: Path) -> Configuration:
    return load_settings(get_configuration_file(path), Configuration)


def append_table(path: Path, table: str) -> None:
    """Append to a configuration file. It keeps its permissions, and a symbolic link to it stays one."""
    mode = path.stat().st_mode
    write_file_atomically(path.resolve(), path.read_bytes() + table.encode())
    path.chmod(mode)
