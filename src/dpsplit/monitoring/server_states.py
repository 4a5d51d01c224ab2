"""Tells the servers that have failed from those that only wait for them. No I/O."""

import statistics
from collections.abc import Sequence
from typing import Any, NamedTuple

from dpsplit.common.clock_skew import MAX_CLOCK_SKEW_S, is_skewed
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.edge_messages import EdgeStatus
from dpsplit.protocol.health_messages import Problem, ServerHealth
from dpsplit.protocol.identity import Role

_STORE_CLIENT_ROLES = (Role.ACCOUNTANT, Role.COORDINATOR)


class Observation(NamedTuple):
    """A server's answers to one poll. `error` is that of the first call that failed."""

    endpoint: Endpoint
    health: ServerHealth | None
    status: Any
    error: str | None
    clock_offset_range_s: tuple[float, float] | None = None  # its wall clock minus the poller's monotonic clock

    def list_problems(self) -> list[Problem]:
        if self.health is None:
            return [Problem(str(self.error))]
        if isinstance(self.status, EdgeStatus) and self.status.problems:
            return self.status.problems
        if description := self.health.problem or self.error:
            return [Problem(description, Role.STORE if self.endpoint.role in _STORE_CLIENT_ROLES else None)]
        return []


def _find_clock_problem(observation: Observation, observations: Sequence[Observation]) -> str | None:
    """Compare a server's clock with the others'. A slow answer widens its range, so it shows no false skew."""
    if not observation.clock_offset_range_s:
        return None
    min_s, max_s = observation.clock_offset_range_s
    ranges_s = [item.clock_offset_range_s for item in observations if item is not observation]
    differences_s = [max(0, min_s - other[1]) + min(0, max_s - other[0]) for other in ranges_s if other]
    if not is_skewed(differences_s):
        return None
    skew_s = statistics.median_low(item for item in differences_s if abs(item) > MAX_CLOCK_SKEW_S)
    relation = "ahead of" if skew_s > 0 else "behind"
    return (
        f"the clock of {observation.endpoint.name} is {abs(skew_s):,.1f} s {relation} the other servers', and the "
        f"limit is {MAX_CLOCK_SKEW_S:g} s; synchronise it with NTP"
    )


def describe_servers(observations: Sequence[Observation]) -> list[dict[str, Any]]:
    """Return each server's own `error`, and in `blocked_by` the failed servers that cause its other problems."""

    def find_causes(role: Role | None) -> set[str]:
        """Return the servers whose failure makes `role` unavailable. The store needs a majority, other roles one."""
        servers = [item for item in observations if item.endpoint.role is role]
        unhealthy_servers = [item for item in servers if item.list_problems()]
        if len(servers) - len(unhealthy_servers) > (len(servers) // 2 if role is Role.STORE else 0):
            return set()
        rows = map(describe_server, unhealthy_servers)
        return {name for row in rows for name in ([row["name"]] if row["error"] else row["blocked_by"])}

    def describe_server(observation: Observation) -> dict[str, Any]:
        causes = {problem.description: find_causes(problem.dependency) for problem in observation.list_problems()}
        return {
            "role": observation.endpoint.role.value,
            "name": observation.endpoint.name,
            "error": "; ".join(description for description, names in causes.items() if not names) or None,
            "blocked_by": sorted(set().union(*causes.values())),
            "software_version": observation.health and observation.health.software_version,
        }

    rows = list(map(describe_server, observations))
    for row, observation in zip(rows, observations, strict=True):
        row["error"] = "; ".join(filter(None, [row["error"], _find_clock_problem(observation, observations)])) or None
    return rows
