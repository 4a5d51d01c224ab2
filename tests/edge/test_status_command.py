import signal

from dpsplit.launcher.initialization import initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import run_servers
from dpsplit.monitoring.status import StatusPoller, compute_rates
from dpsplit.protocol.edge_messages import EdgeStatus
from dpsplit.protocol.identity import Role
from tests.support.command import run_command_async


async def test_status_names_a_hung_store_and_blames_no_other_server(tmp_path):
    initialize_deployment(directory := tmp_path / "fleet", build_local_table())
    async with run_servers(directory) as launcher:
        assert (await run_command_async(directory, "status", "--json"))["budgets"]["device_count"] == 0
        launcher.processes[Role.STORE, "store-0"].send_signal(signal.SIGSTOP)
        text = await run_command_async(directory, "status", expected_status=1)
        status = await run_command_async(directory, "status", "--json", expected_status=1)
        launcher.processes[Role.STORE, "store-0"].send_signal(signal.SIGCONT)
    assert "blocked by store-0" in text and "Budgets are unknown" in text
    servers = {server["name"]: server for server in status["servers"]}
    assert [name for name, server in servers.items() if server["error"]] == ["store-0"]
    assert all(servers[name]["blocked_by"] == ["store-0"] for name in ("accountant-0", "coordinator-0", "edge-0"))


async def test_status_names_every_server_that_does_not_answer(deployment):
    status = await StatusPoller(deployment.build_runtime(Role.MONITOR)).poll_servers()
    assert not status["is_healthy"] and status["budgets"] is status["rounds"] is None
    assert len(status["servers"]) >= 5 and all(server["name"] in server["error"] for server in status["servers"])


def build_edge_status(uptime_s, ok_count, refused_count, latency_counts):
    return EdgeStatus(uptime_s, 1, 0, 0, 1, {"ok": ok_count, "deadline": refused_count}, latency_counts)


def test_rates_cover_only_the_time_between_two_samples():
    previous, status = build_edge_status(10, 500, 0, [0, 0, 0, 500]), build_edge_status(12, 600, 8, [60, 30, 10, 500])
    expected_rates = {"answered_per_s": 50, "refused_per_s": 4, "hold_p50_ms": 1, "hold_p99_ms": 3}
    assert compute_rates(status, previous) == expected_rates
    assert compute_rates(build_edge_status(11, 3, 0, [3, 0, 0, 0]), previous) is None
