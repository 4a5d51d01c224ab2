"""What a fleet does with certificates that have expired or will soon."""

import re
import time
import types

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.edge import worker_pool
from dpsplit.protocol.identity import Role
from dpsplit.transport import certificate_validity
from dpsplit.trust import authority
from tests.support.deployment import wait_until
from tests.support.edge_cluster import EdgeCluster


def issue_credentials(deployment, role, name, *, lifetime_days):
    directory = deployment.build_runtime(role, name).credentials.directory
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(authority, "CERTIFICATE_LIFETIME_DAYS", lifetime_days)
        deployment.authority.issue_credentials(directory, role, name, ["127.0.0.1"])


def shift_clock(monkeypatch, module, *, days):
    clock = types.SimpleNamespace(time=lambda: time.time() + days * 86400, monotonic=time.monotonic)
    monkeypatch.setattr(module, "time", clock)


async def test_devices_leave_an_edge_whose_certificate_expires(tmp_path, monkeypatch):
    cluster = EdgeCluster(tmp_path, edge_count=2)
    issue_credentials(cluster.deployment, Role.EDGE, "edge-0", lifetime_days=1)
    async with cluster.run_servers(), cluster.run_device() as device:

        async def wait_for_edge(name):
            await device.detect_until(
                lambda result: result.source == "offloaded" and device.network.transmissions[-1][0] == name
            )

        await wait_for_edge("edge-0")
        # OpenSSL keeps the real time, so handshakes succeed like calls on a connection from before the expiry.
        shift_clock(monkeypatch, certificate_validity, days=2)
        await wait_for_edge("edge-1")
        with pytest.raises(UnavailableError, match="expired"):
            await cluster.open_session(await cluster.enroll_device("other"))


async def test_edge_closes_the_session_of_a_device_whose_certificate_expires(tmp_path, monkeypatch):
    cluster = EdgeCluster(tmp_path)
    issue_credentials(cluster.deployment, Role.DEVICE, "camera", lifetime_days=1)
    closed_ids, close_sessions = [], worker_pool.WorkerPool._close_sessions
    monkeypatch.setattr(
        worker_pool.WorkerPool,
        "_close_sessions",
        lambda pool, device_ids: closed_ids.extend(device_ids) or close_sessions(pool, device_ids),
    )
    shift_clock(monkeypatch, worker_pool, days=2)  # TLS keeps the real time
    async with cluster.run_servers():
        for device in [await cluster.enroll_device(name) for name in ("other", "camera")]:
            await cluster.open_session(device)
        await wait_until(lambda: closed_ids)
        assert closed_ids == ["camera"]


async def test_status_warns_of_an_idle_operators_certificate(fleet, tmp_path):
    for name in "active", "idle", "renewed", "retired":
        issue_credentials(fleet.deployment, Role.OPERATOR, name, lifetime_days=55)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(authority, "CERTIFICATE_LIFETIME_DAYS", 55)
        fleet.deployment.authority.issue_credentials(tmp_path / "laptop", Role.OPERATOR, "remote")
    issue_credentials(fleet.deployment, Role.OPERATOR, "renewed", lifetime_days=700)
    await fleet.run_command("revoke", "retired", "--role", "operator")
    await fleet.run_command("budget", "show", "--operator", "active")
    output = await fleet.run_command("status")
    assert sorted(re.findall(r"operator (\w+): the certificate expires", output)) == ["active", "idle", "remote"]
