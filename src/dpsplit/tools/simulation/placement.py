"""Which host runs each process, and the cluster configuration that follows from that."""

import math
import re
import secrets
import socket
from dataclasses import dataclass, field
from typing import Any, Self

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.parallel import count_cores
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.local_configuration import build_local_table, generate_free_ports
from dpsplit.launcher.roles import SERVER_ROLES
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.scenario import SIMULATED_ROLES, Action, Scenario

_MAX_WORKER_COUNT = 64
_FRAMES_PER_WORKER_S = 25_000


def _parse_range(text: str, option: str, limit: int) -> range:
    match = re.fullmatch(r"\s*([0-9]{1,9})(?:-([0-9]{1,9}))?\s*", text)
    values = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
    if not values or values[-1] >= limit:
        raise InvalidInputError(f"{option}: {text!r} must be a number or a range FIRST-LAST, below {limit}")
    return values


def _draw_loopback_address() -> str:
    """With its own address, a run keeps its ports while a server is down, whatever else starts on the machine."""
    return "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))


@dataclass(frozen=True)
class Placement:
    """A role's processes go in turn to its hosts, by default to all. Without `ports`, free ports are chosen."""

    addresses: tuple[str, ...] = field(default_factory=lambda: (_draw_loopback_address(),))
    hosts_by_role: dict[Role, tuple[int, ...]] = field(default_factory=dict)
    ports: range | None = None
    host_index: int = 0
    listen_host: str | None = None

    @classmethod
    def parse_options(cls, hosts: str, host_index: int, placement: str, ports: str, listen_host: str | None) -> Self:
        addresses = tuple(address.strip() for address in hosts.split(",") if address.strip())
        if len(set(addresses)) < len(addresses):
            raise InvalidInputError(f"--hosts: the addresses must be distinct, got {hosts!r}")
        if not 0 <= host_index < len(addresses):
            raise InvalidInputError(f"--host-index {host_index}: must be below the {len(addresses)} of --hosts")
        hosts_by_role = {}
        for entry in filter(str.strip, placement.split(",")):
            role_name, _, host_ranges = map(str.strip, entry.partition("="))
            if role_name not in SIMULATED_ROLES or role_name in hosts_by_role:
                raise InvalidInputError(f"--placement: {entry!r} must name, once, one of {', '.join(SIMULATED_ROLES)}")
            hosts_by_role[Role(role_name)] = tuple(
                index
                for host_range in host_ranges.split("+")
                for index in _parse_range(host_range, f"--placement {role_name}", len(addresses))
            )
        try:
            listen_host = socket.gethostbyname(listen_host or addresses[host_index])
        except (OSError, UnicodeError) as error:
            raise InvalidInputError(f"cannot resolve {listen_host or addresses[host_index]!r}: {error}") from error
        return cls(addresses, hosts_by_role, _parse_range(ports, "--ports", 2**16), host_index, listen_host)

    def get_host_index(self, role: Role, index: int) -> int:
        hosts = self.hosts_by_role.get(role) or range(len(self.addresses))
        return hosts[index % len(hosts)]

    def is_local(self, role: Role, index: int) -> bool:
        return self.get_host_index(role, index) == self.host_index

    def find_device_only_hosts(self) -> set[int]:
        indexes = set(range(1, len(self.addresses)))
        return indexes.difference(*(self.hosts_by_role.get(role, indexes) for role in SERVER_ROLES))

    def describe_run(self, scenario: Scenario) -> bytes:
        """Return what all hosts must agree on."""
        settings = scenario.model_dump_json(exclude={"model": True, "network": {"trace"}})
        return repr((settings, self.addresses, sorted(self.hosts_by_role.items()), self.ports)).encode()


def build_cluster_table(scenario: Scenario, placement: Placement) -> dict[str, Any]:
    """Return this host's configuration. Hosts differ only in bound addresses, worker counts and the model's path."""
    cluster = scenario.cluster
    table = build_local_table(
        edge_count=cluster.edge_count, accountant_count=cluster.accountant_count, store_kind=cluster.store
    )
    for edge, worker_count in zip(table["edges"], _choose_worker_counts(scenario, placement), strict=True):
        edge["worker_count"] = worker_count
    if cluster.store == "etcd" and any(f.role is Role.STORE and f.action is Action.PARTITION for f in scenario.faults):
        for member in table["store"]["members"]:
            member["peer_listen_port"] = 0
    # A partition's replicas are consecutive, so they go to different hosts.
    partition_count = scenario.count_feed_partitions()
    table["feed_services"] = [
        build_feed_service_table(f"feed-{index}", f"{index // cluster.feed_service_count}/{partition_count}")
        for index in range(scenario.count_servers(Role.FEED))
    ]
    _assign_addresses(table, placement)
    return table | {
        "privacy": {"profile": scenario.privacy.profile},
        "fleet": {"fps": scenario.fleet.fps},
        "rounds": {"interval_s": cluster.round_interval_s},
        "model": {"path": str(scenario.model.path)} if scenario.model.path else {},
    }


def _assign_addresses(table: dict[str, Any], placement: Placement) -> None:
    """The first port is the rendezvous's. No two servers share a port, so hosts may share a network stack."""
    endpoints_by_role = {
        Role.STORE: table["store"]["members"],
        Role.ACCOUNTANT: table["accountants"],
        Role.COORDINATOR: table["coordinators"],
        Role.AGGREGATION_HELPER: [table["aggregation_helper"]],
        Role.EDGE: table["edges"],
        Role.FEED: table["feed_services"],
    }
    ports = placement.ports
    if ports is not None:
        for edge in table["edges"]:
            edge["datagram_port"] = 0
    free_ports, next_port = generate_free_ports(), ports.start + 1 if ports else 0
    for role, endpoints in endpoints_by_role.items():
        for index, endpoint in enumerate(endpoints):
            for key in [key for key in endpoint if key.endswith("port")]:
                endpoint[key] = next_port if ports else next(free_ports)
                next_port += _MAX_WORKER_COUNT if key == "datagram_port" else 1
            endpoint["host"] = placement.addresses[placement.get_host_index(role, index)]
            if placement.is_local(role, index) and placement.listen_host:
                endpoint["listen_host"] = placement.listen_host
    if ports and next_port > ports.stop:
        raise InvalidInputError(
            f"--ports {ports.start}-{ports[-1]}: the scenario needs {next_port - ports.start} ports"
        )


def _choose_worker_counts(scenario: Scenario, placement: Placement) -> list[int]:
    """On a host without devices, edges share its cores. Elsewhere an edge gets what a failover needs, within limits."""
    edge_count = scenario.cluster.edge_count
    if scenario.cluster.edge_worker_count:
        return [scenario.cluster.edge_worker_count] * edge_count
    local_edge_count = max(1, sum(placement.is_local(Role.EDGE, index) for index in range(edge_count)))
    core_count = min(count_cores() // local_edge_count, _MAX_WORKER_COUNT)
    if placement.host_index not in placement.hosts_by_role.get(Role.DEVICE, [placement.host_index]):
        return [max(1, core_count - 1)] * edge_count  # the control process needs a core too
    sizes = scenario.compute_district_sizes()
    peak_rates = ((size + sizes[0] / max(1, edge_count - 1)) * scenario.fleet.mean_fps for size in sizes)
    return [max(1, min(math.ceil(rate / _FRAMES_PER_WORKER_S), core_count // 2)) for rate in peak_rates]
