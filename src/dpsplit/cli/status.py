"""`dpsplit status`."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from dpsplit.cli.operator import ConfigurationOption, MonitorRuntime, run_calls
from dpsplit.cli.output import Result, format_local_reasons, format_number, format_on_time, format_table

_SAMPLE_INTERVAL_S = 1
_SHOWN_OUTCOME_COUNT = 3
_SHOWN_DEVICE_COUNT = 5
_DISTRICT_COLUMNS = {
    "session_count": "Offloading",
    "idle_session_count": "Idle",
    "guest_session_count": "Other districts",
    "answered_per_s": "Answered/s",
    "refused_per_s": "Refused/s",
    "spare_frame_rate": "Spare/s",
    "hold_p50_ms": "p50 ms",
    "hold_p99_ms": "p99 ms",
    "latest_version": "Version",
}
_TIMELINESS_COLUMNS = ("Edge", "On time", "Local because of", "Round trip ms", "Small networks")


def get_status(runtime: MonitorRuntime, configuration_path: ConfigurationOption = Path()) -> Result:
    """Print servers, districts, budgets and rounds. Fail for a failed server, a late district or a silent fleet."""
    import asyncio

    from dpsplit.configuration.deployment import get_deployment_directory
    from dpsplit.monitoring.status import StatusPoller, find_camera_outage
    from dpsplit.protocol.identity import Role
    from dpsplit.trust.expiry import list_expiry_warnings

    async def sample_status() -> dict[str, Any]:
        poller = StatusPoller(runtime)
        await poller.sample_edges(_SAMPLE_INTERVAL_S)
        outage_task = asyncio.create_task(find_camera_outage(runtime))
        try:
            status = await poller.poll_servers(summary_timeout_s=None)
            status["cameras_error"] = None
            if status["is_healthy"] and runtime.fleet.get_endpoints(Role.FEED):
                status["cameras_error"] = await outage_task
                status["is_healthy"] = not status["cameras_error"]
        finally:
            outage_task.cancel()
            await asyncio.gather(outage_task, return_exceptions=True)
        return status

    status = run_calls(runtime, sample_status())
    warnings = list_expiry_warnings(runtime, get_deployment_directory(configuration_path))
    status["warnings"] = list(dict.fromkeys(status["warnings"] + warnings))
    return Result(status, _format_status(status), has_failed=not status["is_healthy"])


def _describe_state(server: dict[str, Any]) -> str:
    return server["error"] or (f"blocked by {', '.join(server['blocked_by'])}" if server["blocked_by"] else "ok")


def _format_timeliness(district: dict[str, Any]) -> list[str]:
    return [
        district["edge"],
        format_on_time(district["on_time_fraction"]),
        format_local_reasons(district["local_fractions"]),
        format_number(district["round_trip_ms"]),
        format_number(district["small_network_count"]),
    ]


def _format_status(status: dict[str, Any]) -> Iterator[str]:
    servers = ([row["name"], row["role"], _describe_state(row)] for row in status["servers"])
    yield from (*format_table(["Server", "Role", "State"], servers), "")
    districts = ([row["edge"], *(format_number(row[key]) for key in _DISTRICT_COLUMNS)] for row in status["districts"])
    yield from (*format_table(["Edge", *_DISTRICT_COLUMNS.values()], districts), "")
    timeliness_rows = (_format_timeliness(row) for row in status["districts"])
    yield from (*format_table(_TIMELINESS_COLUMNS, timeliness_rows), "")
    for row in status["districts"]:
        if row["error"]:
            yield f"Late at {row['edge']}: {row['error']}"
        for reason, count in (row["idle_reason_counts"] or {}).items():
            names = [name for name, item in row["idle_devices"].items() if item == reason][:_SHOWN_DEVICE_COUNT]
            examples = ", ".join([*names, "..."] if count > len(names) else names)
            yield f"Idle at {row['edge']}, {reason}: {count:,} ({examples})"
        if row["replaced_worker_count"]:
            yield f"Workers that {row['edge']} has replaced since its start: {row['replaced_worker_count']:,}"
    if status["cameras_error"]:
        yield f"Most cameras are silent: {status['cameras_error']}"
    for warning in [*status["warnings"], *(status["rounds"]["warnings"] if status["rounds"] else ())]:
        yield f"Warning: {warning}"
    if status["budgets_error"]:
        yield f"Budgets are unknown: {status['budgets_error']}"
    if status["is_offloading_stopped"]:
        yield "Offloading is stopped in the whole fleet"
    if any((counts := status["grouped_device_counts"]).values()):
        yield (
            f"Cameras in `dpsplit groups list`: {counts['pause']:,} paused, {counts['edge']:,} with a home edge, "
            f"{counts['version']:,} with a version"
        )
    if budgets := status["budgets"]:
        yield f"Devices: {budgets['device_count']:,} enrolled, {budgets['revoked_count']:,} revoked"
        if closed_count := budgets["closed_count"]:
            yield f"Cameras of an earlier release that stay local until `dpsplit budget open`: {closed_count:,}"
        for kind in ("features", "training"):
            totals = budgets[kind]
            yield (
                f"Budget for {kind}: median {totals['median_spent_fraction']:.2%} spent, "
                f"at most {totals['max_spent_fraction']:.2%}, {totals['exhausted_count']:,} exhausted"
            )
    if rounds := status["rounds"]:
        yield f"Model version: {rounds['serving_version'] or 'none'}"
        has_healthy_coordinator = any(row["role"] == "coordinator" and not row["error"] for row in status["servers"])
        if rounds["latest_version"] > rounds["serving_version"] and has_healthy_coordinator:
            yield f"Version {rounds['latest_version']} waits for `dpsplit models approve`"
        for outcome in rounds["recent_outcomes"][-_SHOWN_OUTCOME_COUNT:]:
            detail = outcome["reason"] or f"version {outcome['version']}, {outcome['contributor_count']:,} devices"
            yield f"Round {outcome['round_number']} {outcome['state']}: {detail}"
        if current := rounds["open_round"]:
            yield (
                f"Round {current['round_number']}: {current['upload_count']:,} of {current['invited_count']:,} uploads"
            )
        else:
            yield f"No round is open: {rounds['idle_reason'] or 'no leader answers'}"
