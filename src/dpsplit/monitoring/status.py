"""Polls every server for its state. No server holds anything derived from a clean frame, so neither does this."""

import asyncio
import bisect
import itertools
import time
from collections.abc import Sequence
from typing import Any

import msgspec

from dpsplit.accountant.device_list import fetch_fleet_summary
from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.monitoring.server_states import Observation, describe_servers
from dpsplit.protocol.account_messages import FleetSummary
from dpsplit.protocol.control_room_messages import LIST_CAMERAS, CamerasRequest
from dpsplit.protocol.edge_messages import GET_EDGE_STATUS, LIST_EDGES, EdgeStatus
from dpsplit.protocol.health_messages import GET_HEALTH, HEALTH_CHECK_TIMEOUT_S
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.protocol.round_messages import GET_COORDINATOR_STATUS
from dpsplit.protocol.timeliness import LocalReason, Timeliness
from dpsplit.store.etcd.messages import GET_MEMBER_STATUS, MemberStatus
from dpsplit.transport.certificate_validity import OwnValidity
from dpsplit.transport.credentials import EXPIRY_WARNING_DAYS, describe_expiry
from dpsplit.transport.datagram_client import probe_datagram_port
from dpsplit.transport.edge_list import merge_edges
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import poll_servers

_ROLES = (Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.AGGREGATION_HELPER, Role.FEED)
_DATAGRAM_PORT_PURPOSES = {Role.ACCOUNTANT: "get their budget", Role.EDGE: "open their sessions"}
_STATUS_METHODS: dict[Role, Method[Empty, Any]] = {
    Role.COORDINATOR: GET_COORDINATOR_STATUS,
    Role.EDGE: GET_EDGE_STATUS,
}
_CALL_TIMEOUT_S = HEALTH_CHECK_TIMEOUT_S + 2
_SAMPLE_TIMEOUT_S = 2.0
_SUMMARY_INTERVAL_S = 30
_MIN_LINK_UPTIME_S = 5  # of an edge, after which the feed services have found it
_WARNING_QUOTA_FRACTION = 0.6
_MIN_SILENT_COUNT = 2  # the failure of a deployment's only camera is that camera's alert
_DISTRICT_FIELDS = (
    "session_count",
    "idle_session_count",
    "idle_reason_counts",
    "idle_devices",
    "spare_frame_rate",
    "replaced_worker_count",
    "latest_version",
    "small_network_count",
)
_LATE_CAUSES: dict[LocalReason, str] = {
    "link": "the cameras' links delay or lose datagrams",
    "edge": "the edge refuses releases or answers them too late",
    "board": "the video is late, has gaps or repeats earlier frames, or the boards are too slow; see their logs",
}


class StatusPoller:
    """Rates and latencies cover the time since the previous poll or `sample_edges`, and are None without one."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._edges = list(runtime.fleet.get_endpoints(Role.EDGE))
        self._previous_statuses: dict[Endpoint, Any] = {}
        self._next_sample_s = 0.0
        self._summary: FleetSummary | None = None
        self._next_summary_s = 0.0
        self._expires_at_s = OwnValidity(runtime.credentials).expires_at_s

    async def sample_edges(self, interval_s: float) -> None:
        """The next poll samples the edges again `interval_s` after this return, and makes its other calls meanwhile."""
        await poll_servers(self._runtime, self._runtime.fleet.primary_accountants)
        await self._list_edges()
        statuses = await self._call_servers(self._edges, GET_EDGE_STATUS)
        self._previous_statuses = dict(zip(self._edges, statuses, strict=True))
        self._next_sample_s = time.monotonic() + interval_s

    async def poll_servers(self, *, summary_timeout_s: float | None = 1.0) -> dict[str, Any]:
        """Return the status. With a `summary_timeout_s` of None, wait for the scan of a small fleet's accounts."""
        fleet = self._runtime.fleet
        endpoints = [endpoint for role in _ROLES for endpoint in fleet.get_endpoints(role)]
        edges = self._edges
        numbers: dict[Endpoint, int] = {}

        async def poll_server(endpoint: Endpoint) -> Observation:
            """The statement's call reuses a connection, because handshakes are most of a large fleet's poll."""
            observation_task = asyncio.create_task(self._observe_server(endpoint))
            try:
                await asyncio.wait([observation_task], timeout=_SAMPLE_TIMEOUT_S)
                numbers.update(await poll_servers(self._runtime, [endpoint]))
                return await observation_task
            finally:
                observation_task.cancel()

        observations, _ = await asyncio.gather(
            asyncio.gather(*map(poll_server, [*endpoints, *edges])), self._list_edges()
        )
        observations = _add_link_problems(observations)
        statuses = {item.endpoint: item.status for item in observations if item.status is not None}
        statement = fleet.statement if numbers else None
        has_accountant = any(
            item.endpoint.role is Role.ACCOUNTANT and not item.list_problems() for item in observations
        )
        coordinators = [status for endpoint, status in statuses.items() if endpoint.role is Role.COORDINATOR]
        districts = [
            _describe_district(edge.name, statuses.get(edge), self._previous_statuses.get(edge)) for edge in edges
        ]
        self._previous_statuses = statuses
        servers = describe_servers(observations)
        is_healthy = not any(item["error"] or item["blocked_by"] for item in servers)
        is_healthy &= not any(district["error"] for district in districts)
        summary, budgets_error = None, None if has_accountant else "no accountant can read the store"
        try:
            async with asyncio.timeout(summary_timeout_s):
                summary = await self._fetch_summary() if has_accountant else None
        except TimeoutError:
            summary = self._summary
        except DpsplitError as error:
            is_healthy, budgets_error = False, str(error)
        if not (summary or budgets_error):
            budgets_error = "an accountant is reading the accounts"
        time_s = self._runtime.get_wall_time_s()
        return {
            "time_s": time_s,
            "is_healthy": is_healthy,
            "servers": servers,
            "warnings": self._list_certificate_warnings(observations, summary, time_s)
            + _list_server_warnings(observations, self._runtime.fleet.statement.number),
            "certificate_days_left": (self._expires_at_s - time_s) / 86400,
            "districts": districts,
            "is_offloading_stopped": statement and statement.is_offloading_stopped,
            "is_training_paused": statement and statement.is_training_paused,
            "grouped_device_counts": self._runtime.fleet.groups.count_devices(),
            "budgets": msgspec.to_builtins(summary),
            "budgets_error": budgets_error,
            "rounds": msgspec.to_builtins(max(coordinators, key=lambda status: status.is_leader, default=None)),
        }

    async def _call_servers(self, endpoints: Sequence[Endpoint], method: Method[Empty, Any]) -> list[Any]:
        """Return each server's answer, or None."""
        results = await asyncio.gather(*(self._call_server(item, method, _SAMPLE_TIMEOUT_S) for item in endpoints))
        return [answer for answer, _ in results]

    async def _call_server(
        self, endpoint: Endpoint, method: Method[Empty, Any] | None, timeout_s: float = _CALL_TIMEOUT_S
    ) -> tuple[Any, str | None]:
        try:
            client = self._runtime.client
            return method and await client.call_method(endpoint, method, Empty(), timeout_s=timeout_s), None
        except DpsplitError as error:
            return None, str(error)

    async def _list_edges(self) -> None:
        fleet = self._runtime.fleet
        answers = await self._call_servers(fleet.primary_accountants, LIST_EDGES)
        self._edges = merge_edges(
            fleet.get_endpoints(Role.EDGE), (listing for answer in answers for listing in answer or ())
        )

    async def _observe_server(self, endpoint: Endpoint) -> Observation:
        is_etcd_member = endpoint.role is Role.STORE and self._runtime.configuration.store.kind == "etcd"
        method = GET_MEMBER_STATUS if is_etcd_member else _STATUS_METHODS.get(endpoint.role)

        async def read_status() -> tuple[Any, str | None]:
            if self._previous_statuses.get(endpoint):
                await asyncio.sleep(self._next_sample_s - time.monotonic())
            return await self._call_server(endpoint, method)

        (health, health_error, offset_range_s), (status, error) = await asyncio.gather(
            self._read_health(endpoint), read_status()
        )
        if isinstance(status, MemberStatus) and not (status.is_voter and status.has_quorum):
            error = "the etcd member is not a voter in a quorum"
        purpose = _DATAGRAM_PORT_PURPOSES.get(endpoint.role)
        if health and purpose and not error and not await probe_datagram_port(endpoint):
            error = f"UDP port {endpoint.port} of {endpoint.host}, on which cameras {purpose}, does not answer"
        return Observation(endpoint, health, status, health_error or error, offset_range_s)

    async def _read_health(self, endpoint: Endpoint) -> tuple[Any, str | None, tuple[float, float] | None]:
        """Return the server's health, the call's error, and `Observation.clock_offset_range_s`."""
        sent_at_s = time.monotonic()
        health, error = await self._call_server(endpoint, GET_HEALTH)
        if not health or health.wall_time_s is None:
            return health, error, None
        return health, error, (health.wall_time_s - time.monotonic(), health.wall_time_s - sent_at_s)

    async def _fetch_summary(self) -> FleetSummary | None:
        if time.monotonic() >= self._next_summary_s:
            self._summary = await fetch_fleet_summary(self._runtime)
            self._next_summary_s = time.monotonic() + _SUMMARY_INTERVAL_S
        return self._summary

    def _list_certificate_warnings(
        self, observations: list[Observation], summary: FleetSummary | None, now_s: float
    ) -> list[str]:
        expiry_times_s, warnings = {f"{self._runtime.role} {self._runtime.name}": self._expires_at_s}, []
        for endpoint, health, *_ in observations:
            if health:
                expiry_times_s = health.caller_expiry_times_s | expiry_times_s
                expiry_times_s[f"{endpoint.role} {endpoint.name}"] = health.certificate_expires_at_s
                warnings += [
                    f"{endpoint.name} rejected the certificate of a caller at {address}: {cause}"
                    for address, cause in health.rejected_handshakes.items()
                ]
        warnings += [
            f"{holder}: {text}" for holder, time_s in expiry_times_s.items() if (text := describe_expiry(time_s, now_s))
        ]
        if summary and summary.expiring_count:
            warnings.append(
                f"the certificates of {summary.expiring_count:,} devices have expired or expire within "
                f"{EXPIRY_WARNING_DAYS} days, among them {', '.join(summary.expiring_device_ids)}"
            )
        return warnings


async def find_camera_outage(runtime: Runtime) -> str | None:
    """Return a description if most cameras that should be running have no session.

    Parked, revoked and never seen cameras are left out, and so are those whose `silent` alert is acknowledged.
    """
    request = CamerasRequest(search="state:silent", has_alert=True, limit=0)
    response = await call_feed_service(runtime, LIST_CAMERAS, request)
    silent_count = response.match_count
    connected_count = response.state_counts["offloading"] + response.state_counts["idle"]
    if silent_count < _MIN_SILENT_COUNT or silent_count <= connected_count:
        return None
    return (
        f"{silent_count:,} of {silent_count + connected_count:,} have no session with an edge; "
        "`dpsplit devices --alerts --search state:silent` lists them"
    )


def _add_link_problems(observations: Sequence[Observation]) -> list[Observation]:
    """A server cannot tell a dead edge from a broken link, but an edge that has answered this poll is running."""
    running_names = {
        endpoint.name
        for endpoint, health, *_ in observations
        if endpoint.role is Role.EDGE and health and health.uptime_s > _MIN_LINK_UPTIME_S
    }

    def find_error(observation: Observation) -> str | None:
        problems = observation.health.link_problems if observation.health else {}
        return observation.error or "; ".join(problems[name] for name in sorted(running_names & set(problems))) or None

    return [item._replace(error=find_error(item)) for item in observations]


def _list_server_warnings(observations: list[Observation], statement_number: int) -> list[str]:
    warnings = []
    for endpoint, health, status, *_ in observations:
        if health and health.statement_number < statement_number:
            warnings.append(
                f"{endpoint.name} applies fleet statement {health.statement_number}, not {statement_number}"
            )
        if health and health.outdated_device_count:
            warnings.append(f"{endpoint.name} refuses {health.outdated_device_count:,} devices with an old dpsplit")
        if isinstance(status, MemberStatus) and status.used_bytes > _WARNING_QUOTA_FRACTION * status.quota_bytes:
            warnings.append(
                f"{endpoint.name} uses {status.used_bytes / status.quota_bytes:.0%} of store.quota_mib; "
                "run `dpsplit store compact`, or raise the quota"
            )
    return warnings


def _describe_district(name: str, status: EdgeStatus | None, previous: EdgeStatus | None) -> dict[str, Any]:
    rates = {"answered_per_s": None, "refused_per_s": None, "hold_p50_ms": None, "hold_p99_ms": None}
    return {
        "edge": name,
        **{field_name: status and getattr(status, field_name) for field_name in _DISTRICT_FIELDS},
        "guest_session_count": status and status.other_district_session_count,
        **((status and previous and compute_rates(status, previous)) or rates),
        **_describe_timeliness(status.timeliness if status else None),
    }


def _describe_timeliness(timeliness: Timeliness | None) -> dict[str, Any]:
    if timeliness is None:
        return dict.fromkeys(("on_time_fraction", "local_fractions", "round_trip_ms", "late_reason", "error"))
    fraction = timeliness.compute_on_time_fraction()
    reason = timeliness.late_reason
    return {
        "on_time_fraction": fraction,
        "local_fractions": timeliness.compute_local_fractions(),
        "round_trip_ms": timeliness.round_trip_ms or None,
        "late_reason": reason,
        "error": reason and f"{fraction:.2%} of the frames are on time, mainly because {_LATE_CAUSES[reason]}",
    }


def compute_rates(status: EdgeStatus, previous: EdgeStatus) -> dict[str, Any] | None:
    """Return None if the edge restarted between the samples. A latency is the upper end of its 1 ms bucket."""
    duration_s = status.uptime_s - previous.uptime_s
    counts = {name: count - previous.release_counts[name] for name, count in status.release_counts.items()}
    if duration_s <= 0 or min(counts.values()) < 0:
        return None
    differences = (
        count - earlier for count, earlier in zip(status.latency_counts, previous.latency_counts, strict=True)
    )
    cumulative_counts = list(itertools.accumulate(differences))
    total_count = cumulative_counts[-1]
    return {
        "answered_per_s": counts["ok"] / duration_s,
        "refused_per_s": (sum(counts.values()) - counts["ok"]) / duration_s,
        **{
            key: bisect.bisect_left(cumulative_counts, fraction * total_count) + 1 if total_count > 0 else None
            for key, fraction in (("hold_p50_ms", 0.5), ("hold_p99_ms", 0.99))
        },
    }
