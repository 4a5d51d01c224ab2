"""The report's time table: where a frame's time, the fleet's time and the hosts' CPU time went."""

import collections
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.checker import CheckedRun
from dpsplit.tools.simulation.checker.metrics import LATENCY_BIN_MS
from dpsplit.tools.simulation.checker.summary import Summary, find_percentile_bin, select_by_prefix
from dpsplit.tools.simulation.checker.timing import PHASE_BIN_MS
from dpsplit.tools.simulation.history import FULL_DEVICE, PRECOMPUTED_DEVICE, TRAINER

_PERCENTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99}
_ROLES_BY_KIND = dict.fromkeys((FULL_DEVICE, PRECOMPUTED_DEVICE, TRAINER), Role.DEVICE.value)


def build_time_table(checked_run: CheckedRun, versions: list[dict[str, Any]]) -> dict[str, Any]:
    """Return the keys that docs/promises.md lists under the time table."""
    summary = checked_run.summary
    totals = summary.totals
    edge_totals: dict[str, dict[str, Any]] = collections.defaultdict(dict)
    for key, counts in select_by_prefix(totals, "edge").items():
        name, _, quantity = key.rpartition("/")
        edge_totals[name][quantity] = counts
    hosts = [_describe_host(address, *values) for address, values in summary.facts.get("host_usage", {}).items()]
    cpu_seconds: dict[str, float] = collections.defaultdict(float)
    for kind, value in select_by_prefix(totals, "cpu_seconds").items():
        cpu_seconds[_ROLES_BY_KIND.get(kind, kind)] += value
    return {
        "phases_ms": {
            "capture_to_send": _describe_durations(totals.get("phase/capture_to_send", 0)),
            "network": _describe_durations(sum(edge["network"] for edge in edge_totals.values())),
            "edge": _describe_durations(sum(edge["edge"] for edge in edge_totals.values())),
            "total": _describe_durations(totals.get("latency_counts", 0), LATENCY_BIN_MS),
        },
        "milestones_s": {
            "first_session": describe_milestone(summary, "first_session", -summary.maxima.get("start_up_s", 0)),
            "first_on_time_frame": describe_milestone(summary, "first_on_time_frame"),
            "upload": describe_milestone(summary, "upload"),
            "new_version": _describe_times(
                [
                    (time_s - version["committed_at_s"], count)
                    for version in versions
                    for time_s, count in _list_times(summary, f"version/{version['version']}")
                ]
            ),
        },
        "opened_session_count": int(np.sum(totals.get("timeline/opened", 0))),
        "opened_sessions_by_reason": select_by_prefix(totals, "session_reason"),
        "edges": {
            name: {
                "edge_ms": _describe_durations(edge["edge"]),
                "network_ms": _describe_durations(edge["network"]),
                "served_by_second": edge["served"].tolist(),
            }
            for name, edge in edge_totals.items()
        },
        "cpu_seconds": dict(cpu_seconds),
        "cpu_microseconds_per_frame": _describe_frame_costs(totals),
        "simulator_lag": _describe_lag(summary),
        "hosts": sorted(hosts, key=lambda host: host["address"]),
    }


def describe_milestone(summary: Summary, name: str, origin_s: float = 0) -> dict[str, Any]:
    return _describe_times([(time_s - origin_s, count) for time_s, count in _list_times(summary, name)])


def _list_times(summary: Summary, name: str) -> list[tuple[float, int]]:
    return [(float(time_s), count) for time_s, count in select_by_prefix(summary.totals, f"milestone/{name}").items()]


def _describe_times(counts_by_time: list[tuple[float, int]]) -> dict[str, Any]:
    """A time is None if that share of the devices never got there."""
    rows = sorted(counts_by_time) or [(math.inf, 0)]
    counts = np.array([count for _, count in rows])
    description: dict[str, Any] = {"count": int(counts.sum())}
    for name, fraction in (_PERCENTILES | {"last": 1}).items():
        time_s = rows[find_percentile_bin(counts, fraction)][0]
        description[name] = round(time_s, 1) if math.isfinite(time_s) else None
    return description


def _describe_durations(bin_counts: NDArray[np.int64] | int, bin_ms: float = PHASE_BIN_MS) -> dict[str, float | None]:
    """Each value is the upper limit of its bin. The last bin also holds all longer durations."""
    if isinstance(bin_counts, int) or not bin_counts.any():
        return dict.fromkeys(_PERCENTILES)
    return {name: (find_percentile_bin(bin_counts, fraction) + 1) * bin_ms for name, fraction in _PERCENTILES.items()}


def _describe_frame_costs(totals: dict[str, Any]) -> dict[str, float]:
    """A device's frames are those that it captured, and a server's the releases that edges answered."""
    frame_counts = {
        FULL_DEVICE: totals.get("captured_count/full", 0),
        PRECOMPUTED_DEVICE: totals.get("captured_count/precomputed", 0),
        TRAINER: totals.get("captured_count", 0),
    }
    return {
        kind: round(1e6 * cpu_s / frame_count, 1)
        for kind, cpu_s in select_by_prefix(totals, "cpu_seconds").items()
        if (frame_count := frame_counts.get(kind, totals.get("edge_frame_count", 0)))
    }


def _describe_lag(summary: Summary) -> dict[str, float] | None:
    """Return what the processes of precomputed devices could not absorb, apart from skipped frames."""
    totals = select_by_prefix(summary.totals, "lag")
    if not totals.get("request_count"):
        return None
    return {
        "delayed_request_fraction": float(totals["delayed_request_count"] / totals["request_count"]),
        "mean_delay_ms": round(1000 * totals["total_delay_s"] / max(1, totals["delayed_request_count"]), 1),
        "max_batch_interval_ms": round(1000 * summary.maxima["batch_interval_s"], 1),
    }


def _describe_host(address: str, usage: dict[str, Any], eligible_count: int, offloaded_count: int) -> dict[str, Any]:
    def count_cores(seconds: float) -> float:
        return round(float(seconds / usage["duration_s"]), 3)

    return {
        "address": address,
        "offloaded_fraction": offloaded_count / eligible_count if eligible_count else None,
        "cores": {state: count_cores(seconds) for state, seconds in usage["core_seconds"].items()},
        "running_cores": {kind: count_cores(seconds) for kind, seconds in sorted(usage["cpu_seconds"].items())},
        "waiting_cores": {kind: count_cores(seconds) for kind, seconds in sorted(usage["wait_seconds"].items())},
        "edge_control_cores": count_cores(usage["edge_control_s"]),
    }
