"""The scenario file: a cluster, a fleet, a network and a schedule of faults."""

import enum
import functools
import itertools
import math
from pathlib import Path
from typing import Annotated, Any, Literal, Self

from pydantic import BeforeValidator, Field, model_validator

from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.configuration.settings import Keyword, RelativePath, Settings, fold_case, load_settings
from dpsplit.launcher.roles import SERVER_ROLES
from dpsplit.privacy import profiles
from dpsplit.privacy.aggregation.round_state import CLOSE_EVENTS
from dpsplit.protocol.identity import Role
from dpsplit.scenes.clips import Condition
from dpsplit.tools.simulation.trace import load_trace

LEADER = "leader"
ALL = "all"
SIMULATED_ROLES = (*SERVER_ROLES, Role.DEVICE)
_FEED_PARTITION_DEVICE_COUNT = 12_500  # simulated streets are busy, and 128 cameras are watched and queried
_MAX_FEED_PARTITION_COUNT = 64
MAX_DEVICE_COUNT = 1_000_000
# The events of each role at which a fault can start.
TRIGGER_EVENTS: dict[Role, tuple[str, ...]] = {
    Role.ACCOUNTANT: ("charge_committed",),
    Role.STORE: (
        *("member_removed", "learner_added", "member_wiped", "learner_started", "learner_promoted"),
        *("member_stopped", "voter_started"),
    ),
    Role.DEVICE: ("release_created", "upload_created", "upload_stored", "upload_sent", "model_file_written"),
    **{role: tuple(name for name in CLOSE_EVENTS if CLOSE_EVENTS[name] is role) for role in CLOSE_EVENTS.values()},
}


def _check_targets(value: Any, keywords: tuple[str, ...]) -> Any:
    if fold_case(str(value)) in keywords:
        return fold_case(str(value))
    is_array = isinstance(value, list | tuple)
    texts = [str(item) for item in value] if is_array else [str(value)]
    if not texts or not all(map(str.isdecimal, texts)):
        choices = " or ".join(f'"{keyword}"' for keyword in keywords)
        raise ValueError(f"must be an integer of at least 0, an array of them, or {choices}")
    indexes = tuple(sorted(set(map(int, texts))))
    return indexes if len(indexes) > 1 else indexes[0]


def _check_role(value: Any) -> Any:
    if (value := fold_case(value)) not in SIMULATED_ROLES:
        raise ValueError(f"must be one of {', '.join(SIMULATED_ROLES)}")
    return value


def _reject_boolean(value: Any) -> Any:
    if isinstance(value, bool):
        raise ValueError("must be a number")
    return value


Integer = Annotated[int, BeforeValidator(_reject_boolean)]
Number = Annotated[float, BeforeValidator(_reject_boolean)]
_Districts = Annotated[
    int | tuple[int, ...] | Literal["all"], BeforeValidator(functools.partial(_check_targets, keywords=(ALL,)))
]
_Servers = Annotated[
    int | tuple[int, ...] | Literal["all", "leader"],
    BeforeValidator(functools.partial(_check_targets, keywords=(ALL, LEADER))),
]


class Action(enum.StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PARTITION = "partition"
    DROP_REPLIES = "drop_replies"
    DROP_REQUESTS = "drop_requests"
    DROP_DATAGRAMS = "drop_datagrams"
    SLOW_LINK = "slow_link"
    PAUSE_WORKER = "pause_worker"
    LIMIT_WORKERS = "limit_workers"
    FILL_DISK = "fill_disk"
    CLOCK_SKEW = "clock_skew"
    LIMIT_CPU = "limit_cpu"
    WIPE_DISK = "wipe_disk"
    ROLLBACK_DISK = "rollback_disk"
    DELAY_LINK = "delay_link"
    STALL_LINK = "stall_link"
    CHANGE_ADDRESS = "change_address"


DISK_ACTIONS = (Action.WIPE_DISK, Action.ROLLBACK_DISK)
SIGNAL_ACTIONS = (Action.KILL, Action.PAUSE, *DISK_ACTIONS)
STOPPING_ACTIONS = (Action.PAUSE, Action.LIMIT_CPU)
_ROLES_BY_ACTION = {
    Action.PAUSE_WORKER: (Role.EDGE,),
    Action.LIMIT_WORKERS: (Role.EDGE,),
    Action.DROP_DATAGRAMS: (Role.EDGE, Role.DEVICE),
    Action.CHANGE_ADDRESS: (Role.DEVICE,),
}


class Fault(Settings):
    """With `on_event`, the fault starts in each target when it first reports that event at or after `at_s`."""

    at_s: Number = Field(ge=0)
    action: Annotated[Action, Keyword]
    role: Annotated[Role, BeforeValidator(_check_role)]
    index: _Servers | None = None
    district: _Districts | None = None
    fraction: Number | None = Field(default=None, gt=0, le=1)
    duration_s: Number | None = Field(default=None, ge=0)
    ramp_s: Number = Field(default=0, ge=0)  # after `duration_s`, the targets return evenly over this time
    delay_ms: Number | None = Field(default=None, gt=0, le=10_000)
    offset_s: Number | None = None
    rate_kbit_s: Number | None = Field(default=None, ge=1)
    cpu_fraction: Number | None = Field(default=None, gt=0, lt=1)
    peer_role: Annotated[Role, BeforeValidator(_check_role)] | None = None  # limits a partition to this role's links
    on_event: str | None = None

    @model_validator(mode="after")
    def check_keys(self) -> Self:
        is_device = self.role is Role.DEVICE
        for key, is_required, cause in (
            ("index", not is_device, f"role = {self.role.value!r}"),
            ("district", is_device, f"role = {self.role.value!r}"),
            ("fraction", is_device, f"role = {self.role.value!r}"),
            ("offset_s", self.action is Action.CLOCK_SKEW, f"action = {self.action.value!r}"),
            ("delay_ms", self.action is Action.DELAY_LINK, f"action = {self.action.value!r}"),
            ("rate_kbit_s", self.action is Action.SLOW_LINK, f"action = {self.action.value!r}"),
            (
                "cpu_fraction",
                self.action in (Action.LIMIT_CPU, Action.LIMIT_WORKERS),
                f"action = {self.action.value!r}",
            ),
        ):
            value = getattr(self, key)
            if is_required and value is None:
                raise ValueError(f"{cause} needs the key {key}")
            if not is_required and value is not None:
                raise ValueError(f"{key} = {value!r} does not apply to {cause}")
        if self.role not in (roles := _ROLES_BY_ACTION.get(self.action, SIMULATED_ROLES)):
            raise ValueError(f"action = {self.action.value!r} needs a role among {', '.join(roles)}")
        if self.ramp_s and self.duration_s is None:
            raise ValueError(f"ramp_s = {self.ramp_s:g} needs the key duration_s, after which the targets return")
        if self.peer_role is not None and self.action is not Action.PARTITION:
            raise ValueError(f"peer_role = {self.peer_role.value!r} does not apply to action = {self.action.value!r}")
        if self.on_event is not None:
            if self.action not in SIGNAL_ACTIONS:
                raise ValueError(f"on_event = {self.on_event!r} needs an action among {', '.join(SIGNAL_ACTIONS)}")
            if self.is_store_disk_fault:
                raise ValueError(
                    f"on_event = {self.on_event!r}: a store member can only be killed or paused at an event"
                )
            if self.on_event not in (event_names := TRIGGER_EVENTS.get(self.role, ())):
                raise ValueError(f"on_event = {self.on_event!r}: the events of {self.role} are {list(event_names)}")
        return self

    @property
    def end_s(self) -> float:
        """The time at which the last target returns. A device that keeps its new address needs no return."""
        if self.duration_s is None:
            return self.at_s if self.action is Action.CHANGE_ADDRESS else math.inf
        return self.at_s + self.duration_s + self.ramp_s

    @property
    def is_store_disk_fault(self) -> bool:
        return self.role is Role.STORE and self.action in DISK_ACTIONS


class ClusterSettings(Settings):
    edge_count: Integer = Field(default=2, ge=1, le=256)
    edge_worker_count: Integer | None = Field(default=None, ge=1, le=64)  # default: from load and core count
    accountant_count: Integer = Field(default=1, ge=1, le=64)
    feed_service_count: Integer = Field(default=1, ge=1, le=8)  # per partition
    feed_partition_count: Literal[1, 2, 4, 8, 16, 32, 64] | None = None  # default: from the number of devices
    store: Annotated[Literal["sqlite", "etcd"], Keyword] = "sqlite"
    round_interval_s: Number = Field(default=600, ge=5)

    def count_servers(self, role: Role) -> int:
        is_replicated = self.store == "etcd"
        return {
            Role.STORE: 3 if is_replicated else 1,
            Role.ACCOUNTANT: self.accountant_count,
            Role.COORDINATOR: 2 if is_replicated else 1,
            Role.EDGE: self.edge_count,
            Role.FEED: self.feed_service_count,
        }.get(role, 1)


class FleetSettings(Settings):
    device_count: Integer = Field(ge=1, le=MAX_DEVICE_COUNT)
    devices_per_process: Integer = Field(default=1, ge=1)
    precomputed_fraction: Number = Field(default=0, ge=0, le=1)
    fps: Number = Field(default=15, gt=0, le=MAX_FPS)
    precomputed_fps: Number | None = Field(default=None, gt=0, le=MAX_FPS)  # default: fps
    district_skew: Number = Field(default=0, ge=0)
    activity_skew: Number = Field(default=0, ge=0)
    object_count: Integer | None = Field(default=None, ge=1, le=64)  # in view of a busy camera; default: 1 to 5
    is_in_phase: bool = False  # all cameras capture at the same instants
    bus_fraction: Number = Field(0.5, ge=0, le=1)
    conditions: tuple[Annotated[Condition, Keyword], ...] = Field(default=("day",), min_length=1)
    low_budget_fraction: Number = Field(default=0, ge=0, le=1)
    clip_count: Integer | None = Field(default=None, ge=1, le=4096)  # default: from device_count
    has_labels: bool = True
    has_steady_grants: bool = False
    # True runs the production path, a process per gradient. It is off because it needs several times the CPU for
    # training; turn it on to test or measure that path (journal/simulated-training.md).
    forks_for_training: bool = False

    @model_validator(mode="after")
    def check_rates(self) -> Self:
        if (self.precomputed_fps or 0) > self.fps:
            raise ValueError(f"precomputed_fps = {self.precomputed_fps:g}: must be at most fps = {self.fps:g}")
        return self

    @property
    def mean_fps(self) -> float:
        return self.fps + self.precomputed_fraction * ((self.precomputed_fps or self.fps) - self.fps)


class PrivacySettings(Settings):
    profile: Annotated[profiles.ProfileName, Keyword] = profiles.DEFAULT_PROFILE_NAME


class ModelSettings(Settings):
    path: RelativePath | None = None


class NetworkSettings(Settings):
    round_trip_ms: Number = Field(default=0, ge=0, le=1000)
    jitter_ms: Number = Field(default=0, ge=0, le=1000)
    trace: RelativePath | None = None  # moving cameras replay it in place of the two values above


class Scenario(Settings):
    seed: Integer = Field(ge=0, le=2**63 - 1)
    duration_s: Number = Field(gt=0)
    cluster: ClusterSettings = ClusterSettings()
    fleet: FleetSettings
    privacy: PrivacySettings = PrivacySettings()
    model: ModelSettings = ModelSettings()
    network: NetworkSettings = NetworkSettings()
    faults: tuple[Fault, ...] = Field(default=(), max_length=10_000)

    @model_validator(mode="after")
    def check_faults(self) -> Self:
        district_sizes = self.compute_district_sizes()
        for fault_index, fault in enumerate(self.faults):
            if description := self._describe_fault_error(fault, district_sizes):
                raise ValueError(f"faults.{fault_index}.{description}")
        disk_faults = [(index, fault) for index, fault in enumerate(self.faults) if fault.is_store_disk_fault]
        for (first_index, first), (second_index, second) in itertools.combinations(disk_faults, 2):
            is_same_member = first.index == second.index != LEADER
            if not is_same_member and first.at_s <= second.end_s and second.at_s <= first.end_s:
                raise ValueError(
                    f"faults.{second_index}.action = {second.action.value!r} overlaps faults.{first_index}: losing "
                    "the disks of two etcd members at once can destroy the only copy of a write"
                )
        return self

    def count_feed_partitions(self) -> int:
        needed_count = 1 << ((self.fleet.device_count - 1) // _FEED_PARTITION_DEVICE_COUNT).bit_length()
        return self.cluster.feed_partition_count or min(needed_count, _MAX_FEED_PARTITION_COUNT)

    def count_servers(self, role: Role) -> int:
        return self.cluster.count_servers(role) * (self.count_feed_partitions() if role is Role.FEED else 1)

    def list_target_indexes(self, fault: Fault) -> tuple[int, ...]:
        """Return the districts of a device fault, or the indexes of the servers that `fault` can affect."""
        is_device = fault.role is Role.DEVICE
        targets = fault.district if is_device else fault.index
        if isinstance(targets, int):
            return (targets,)
        if isinstance(targets, tuple):
            return targets
        return tuple(range(self.cluster.edge_count if is_device else self.count_servers(fault.role)))

    def compute_district_sizes(self) -> list[int]:
        """Apportion the devices by largest remainder, so that no district is larger than an earlier one."""
        weights = [(index + 1) ** -self.fleet.district_skew for index in range(self.cluster.edge_count)]
        shares = [self.fleet.device_count * weight / sum(weights) for weight in weights]
        sizes = [math.floor(share) for share in shares]
        indexes_by_remainder = sorted(range(len(sizes)), key=lambda index: sizes[index] - shares[index])
        for index in indexes_by_remainder[: self.fleet.device_count - sum(sizes)]:
            sizes[index] += 1
        return sizes

    def _describe_fault_error(self, fault: Fault, district_sizes: list[int]) -> str | None:
        if fault.at_s >= self.duration_s:
            return f"at_s = {fault.at_s:g}: must be below duration_s = {self.duration_s:g}"
        indexes = self.list_target_indexes(fault)
        if fault.fraction is not None:
            if indexes[-1] >= len(district_sizes):
                return f"district = {indexes[-1]}: must be below cluster.edge_count = {len(district_sizes)}"
            size = sum(district_sizes[index] for index in indexes)
            if round(fault.fraction * size) == 0:
                return f"fraction = {fault.fraction:g}: selects none of the {size} devices of district {fault.district}"
            return None
        server_count = self.count_servers(fault.role)
        if indexes[-1] >= server_count:
            return f"index = {indexes[-1]}: must be below {server_count}, the number of {fault.role} servers"
        if fault.index == LEADER and server_count > 1 and fault.role not in (Role.STORE, Role.COORDINATOR):
            return f"index = {LEADER!r}: the {server_count} {fault.role} servers have no leader; use an integer"
        if fault.on_event and fault.role is Role.STORE and self.cluster.store == "sqlite":
            return f"on_event = {fault.on_event!r}: only an etcd member has events"
        if fault.is_store_disk_fault and self.cluster.store == "sqlite":
            return f"action = {fault.action.value!r}: the SQLite store holds the only copy of every write"
        if fault.is_store_disk_fault and fault.index != LEADER and len(indexes) > 1:
            return f"index = {fault.index!r}: losing the disks of two etcd members at once can destroy a write"
        if fault.role is Role.AGGREGATION_HELPER and fault.action is Action.WIPE_DISK:
            return f"action = {fault.action.value!r}: the aggregation helper does not start without its store"
        return None


def load_scenario(path: Path) -> Scenario:
    scenario = load_settings(path, Scenario)
    if scenario.network.trace is not None:
        try:
            load_trace(scenario.network.trace)
        except InvalidInputError as error:
            raise InvalidInputError(f"{path}: {error}") from error
    return scenario
