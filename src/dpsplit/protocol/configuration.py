"""The deployment's one configuration file. Each machine holds a copy, and a device obeys only its own."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, ClassVar, Literal, Self

from pydantic import AfterValidator, Field, ValidationInfo, model_validator

from dpsplit.privacy import profiles
from dpsplit.protocol.errors import InvalidInputError
from dpsplit.protocol.identity import NAME_PATTERN, Role
from dpsplit.protocol.settings import Keyword, Settings, load_settings

CONFIGURATION_FILE_NAME = "dpsplit.toml"
LOOPBACK_HOST = "127.0.0.1"
MAX_FPS = 60


def _resolve_path(path: Path, info: ValidationInfo) -> Path:
    return info.context["directory"] / path if info.context else path


RelativePath = Annotated[Path, AfterValidator(_resolve_path)]
Port = Annotated[int, Field(ge=1, le=65535)]


class Endpoint(Settings):
    """A server's address. Clients connect to `host`; the server binds `listen_host`, which defaults to `host`."""

    role: ClassVar[Role]
    name: str = Field(pattern=NAME_PATTERN.replace(r"\Z", "$"))
    host: str = LOOPBACK_HOST
    port: Port
    listen_host: str | None = None

    @property
    def bind_host(self) -> str:
        return self.listen_host or self.host


class EdgeEndpoint(Endpoint):
    role: ClassVar[Role] = Role.EDGE
    worker_count: int | None = Field(default=None, ge=1, le=256)  # default: one per available core
    datagram_port: Port | None = None  # worker i binds this UDP port plus i; default: ports chosen by the kernel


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

    @model_validator(mode="after")
    def check_members(self) -> Self:
        expected_count = 3 if self.kind == "etcd" else 1
        if len(self.members) != expected_count:
            raise ValueError(f"kind = {self.kind!r} needs {expected_count} members, got {len(self.members)}")
        if self.kind == "etcd" and not all(member.peer_port for member in self.members):
            raise ValueError("each etcd member needs peer_port")
        return self


class AggregationHelperEndpoint(Endpoint):
    role: ClassVar[Role] = Role.AGGREGATION_HELPER
    public_keys: str | None = None  # of a helper that another party operates; default: keys from the authority


class PrivacySettings(Settings):
    profile: Annotated[profiles.ProfileName, Keyword] = profiles.DEFAULT_PROFILE_NAME
    rate_fraction: float = Field(default=profiles.DEFAULT_RATE_FRACTION, ge=1 / 8, le=1)
    burst_frame_count: int = Field(default=profiles.DEFAULT_BURST_FRAME_COUNT, ge=0)

    def build_profile(self) -> profiles.Profile:
        return profiles.build_profile(
            epsilon=profiles.PROFILE_EPSILONS[self.profile],
            rate_fraction=self.rate_fraction,
            burst_frame_count=self.burst_frame_count,
        )


class FleetSettings(Settings):
    fps: float = Field(default=15, gt=0, le=MAX_FPS)
    lifetime_years: float = Field(default=5, gt=0, le=50)
    hours_per_day: float = Field(default=24, gt=0, le=24)

    @property
    def planned_frame_count(self) -> int:
        return round(self.fps * 3600 * self.hours_per_day * 365 * self.lifetime_years)


class RoundSettings(Settings):
    enabled: bool = True
    interval_s: float = Field(default=600, ge=5)
    max_invited_count: int = Field(default=1500, ge=200, le=2**16)
    planned_round_count: int | None = Field(default=None, ge=1)  # spend the training budgets by then; default: no end
    clip_norm: float = Field(default=1.0, gt=0)
    step_size: float = Field(default=2.0, gt=0)
    training_frame_count: int = Field(default=4, ge=1, le=16)
    validation_data: RelativePath | None = None  # public YOLO or COCO data; default: synthetic daylight clips
    max_edge_upload_bytes: int = Field(default=2**31, ge=2**20)


class ModelSettings(Settings):
    path: RelativePath | None = None  # the first version; default: the packaged model of the profile
    graph_directory: RelativePath | None = None  # default: the packaged graphs


class FeedSettings(Settings):
    """The MQTT broker to which each edge publishes its detections, over mutual TLS."""

    host: str = Field(default=LOOPBACK_HOST, min_length=1)
    port: Port = 8883
    authority_path: RelativePath | None = None  # signs the broker's certificate; default: the deployment's authority
    topic_prefix: str = Field(default="dpsplit", pattern=r"^[\w.-]+(/[\w.-]+)*$", max_length=200)
    interval_s: float = Field(default=1, ge=0.1, le=60)
    min_score: float = Field(default=0.3, ge=0, le=1)


class Configuration(Settings):
    format_version: Literal[1] = 1
    credentials_directory: RelativePath = Field(default=Path("credentials"), validate_default=True)
    data_directory: RelativePath = Field(default=Path("data"), validate_default=True)
    privacy: PrivacySettings = PrivacySettings()
    fleet: FleetSettings = FleetSettings()
    rounds: RoundSettings = RoundSettings()
    model: ModelSettings = ModelSettings()
    feed: FeedSettings | None = None
    store: StoreSettings
    accountants: tuple[AccountantEndpoint, ...] = Field(min_length=1)
    coordinators: tuple[CoordinatorEndpoint, ...] = Field(min_length=1)
    edges: tuple[EdgeEndpoint, ...] = Field(min_length=1)
    aggregation_helper: AggregationHelperEndpoint | None = None

    @model_validator(mode="after")
    def check_endpoints(self) -> Self:
        if self.rounds.enabled and self.aggregation_helper is None:
            raise ValueError("rounds.enabled = true needs an [aggregation_helper] table")
        for role in Role:
            names = [endpoint.name for endpoint in self.get_endpoints(role)]
            if len(set(names)) < len(names):
                raise ValueError(f"{role} names must be distinct, got {names}")
        return self

    def get_endpoints(self, role: Role) -> Sequence[Endpoint]:
        endpoints_by_role: dict[Role, Sequence[Endpoint]] = {
            Role.STORE: self.store.members,
            Role.ACCOUNTANT: self.accountants,
            Role.COORDINATOR: self.coordinators,
            Role.AGGREGATION_HELPER: [self.aggregation_helper] if self.aggregation_helper else [],
            Role.EDGE: self.edges,
        }
        return endpoints_by_role.get(role, [])

    def get_endpoint(self, role: Role, name: str) -> Endpoint:
        endpoints = {endpoint.name: endpoint for endpoint in self.get_endpoints(role)}
        if name not in endpoints:
            raise InvalidInputError(f"the configuration has no {role} named {name!r}; it has {list(endpoints)}")
        return endpoints[name]

    def get_credentials_directory(self, role: Role, name: str) -> Path:
        return self.credentials_directory / role.value / name

    def get_data_directory(self, role: Role, name: str) -> Path:
        return self.data_directory / role.value / name


def load_configuration(path: Path) -> Configuration:
    """Read the file at `path`, or the configuration file in the directory `path`."""
    return load_settings(path / CONFIGURATION_FILE_NAME if path.is_dir() else path, Configuration)


def get_deployment_directory(path: Path) -> Path:
    """Return the directory of the file that `load_configuration(path)` reads."""
    return path if path.is_dir() else path.parent
