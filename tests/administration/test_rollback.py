"""A store that is put back from a copy serves nothing until it is reconciled. Each kind of evidence suffices alone."""

import asyncio
import contextlib
import os
import shutil
import time

import pytest

from dpsplit.administration.operator_client import open_operator_client
from dpsplit.administration.recovery.restore import reconcile_store
from dpsplit.administration.recovery.restore_plan import RestoreOptions
from dpsplit.common.errors import ConflictError, FencedError, PermissionDeniedError, UnavailableError
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.store.interface import LATEST_VERSION_KEY, ROLLBACK_KEY
from dpsplit.store.rollback import Uptime, get_witness_path, open_witnesses, record_heartbeat
from tests.support.accountant import DeviceRun, enroll_devices, open_operator
from tests.support.command import run_command_async, start_command
from tests.support.detection import DetectionCluster
from tests.support.store import open_store, serve_account_roles

HOUR_TOTAL = 3600 * 15 * get_profile("balanced").cap
MIN_CHARGE = (3600 + 1200) * 60 * get_profile("balanced").cap  # the lost hour and one grant, at 60 frames/s


def build_clock(hour_count):
    return {"get_wall_time_s": lambda: time.time() + 3600 * hour_count}


@pytest.mark.parametrize("evidence", ["witness", "changes.jsonl", "grant", "model version"])
async def test_copy_is_detected_and_reconciled(deployment, tmp_path, monkeypatch, evidence):
    store_path, log_path = tmp_path / "data/store", tmp_path / "data/operator"
    run, other_run = (DeviceRun(deployment.build_runtime(Role.DEVICE, name)) for name in ("bus", "stolen"))
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["bus", "stolen"])
        await run.open_incarnation()
    shutil.copytree(store_path, tmp_path / "copy")
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        _, response = await run.reserve_budget(HOUR_TOTAL)
        await operator.revoke_devices(["stolen"])
        await RegistryClient(operator.runtime).commit_model(source_version=1)
        version = decode_message((await operator.store.get_entry(LATEST_VERSION_KEY)).value, Signed)
    shutil.rmtree(store_path)
    shutil.copytree(tmp_path / "copy", store_path)
    if evidence != "witness":
        get_witness_path(deployment.configuration, "store-0").unlink()
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))  # without the second witness
    operator_runtime = deployment.build_runtime(Role.OPERATOR, **build_clock(1))
    async with serve_account_roles(deployment, [Role.ACCOUNTANT], **build_clock(1)):
        with pytest.raises((UnavailableError, ConflictError), match=f"rolled back.*{evidence}.*dpsplit reconcile"):
            match evidence:
                case "witness":
                    await run.reserve_budget(1)
                case "changes.jsonl":
                    await enroll_devices(deployment, ["tram"])
                case "grant":
                    await run.reserve_budget(HOUR_TOTAL + 1, stored_grant=response.grant)
                case "model version":
                    await DeviceRun(run.runtime).open_incarnation(stored_version=version)
    async with serve_account_roles(deployment, [Role.ACCOUNTANT], **build_clock(1)):
        with pytest.raises(UnavailableError, match="rolled back"):
            await DeviceRun(run.runtime).open_incarnation()
        with pytest.raises(PermissionDeniedError, match="revoked"):  # the accountant's own disk has the statement
            await other_run.open_incarnation()
        result = await reconcile_store(operator_runtime, log_path / "rolled-back.backup", RestoreOptions())
    async with serve_account_roles(deployment), open_operator_client(operator_runtime) as operator:
        assert MIN_CHARGE <= (await operator.read_accounts())["bus"].feature_spend < 1.2 * MIN_CHARGE
        with pytest.raises(PermissionDeniedError, match="revoked"):
            await other_run.open_incarnation()
        with pytest.raises(FencedError):
            await run.reserve_budget(1, stored_grant=response.grant)
        opening = await DeviceRun(run.runtime).open_incarnation(stored_grant=response.grant, stored_version=version)
        assert opening.latest_version == result.first_version > 2
        assert evidence in (await operator.read_actions())[-1].changes["store"]["rollback"]


async def test_running_camera_exposes_a_copy_of_all_data_and_resumes_afterwards(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "data/state"))  # the copy includes the second witness
    cluster = DetectionCluster(tmp_path)
    deployment, operator_runtime = cluster.deployment, cluster.deployment.build_runtime(Role.OPERATOR)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(deployment.close)
        async with serve_account_roles(deployment):
            runtime = await cluster.enroll_device()
        shutil.copytree(tmp_path / "data", tmp_path / "copy")
        async with serve_account_roles(deployment):
            await cluster.start_server(Role.EDGE, "edge-0")
            stack.push_async_callback(cluster.stop_server, "edge-0")
            device = await stack.enter_async_context(cluster.run_device(runtime, fps=0.5))
            await device.detect_until_offloaded()
            spend = (await cluster.read_account()).feature_spend
        shutil.rmtree(tmp_path / "data")
        shutil.copytree(tmp_path / "copy", tmp_path / "data")
        async with serve_account_roles(deployment), open_store(deployment) as store, asyncio.timeout(240):
            while not await store.get_entry(ROLLBACK_KEY):
                await device.detect_frame()
            result = await reconcile_store(operator_runtime, tmp_path / "rolled-back.backup", RestoreOptions())
            expected = ("offloaded", result.first_version)
            await device.detect_until(lambda item: (item.source, item.model_version) == expected, timeout_s=240)
            assert (await cluster.read_account()).feature_spend > spend


async def test_forged_evidence_closes_nothing(deployment):
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["bus", "tram"])
        bus, tram = (DeviceRun(deployment.build_runtime(Role.DEVICE, name)) for name in ("bus", "tram"))
        await tram.open_incarnation()
        grant = (await tram.reserve_budget(100))[1].grant
        for held in grant, Signed(grant.body.replace(b"\xa4tram", b"\xa3bus"), grant.signature), Signed(b"\xc1", b""):
            assert (await DeviceRun(bus.runtime).open_incarnation(stored_grant=held, stored_version=held)).is_opened


async def test_commands_name_the_rollback_and_reconcile_it(tmp_path):
    initialize_deployment(tmp_path, build_deployment_table(is_detection_only=True))
    store_path = tmp_path / "data/store/store-0"
    shutil.copytree(store_path, tmp_path / "copy")
    with start_command("serve", "store", "--config", tmp_path, log_path=tmp_path / "store.log"):
        await run_command_async(tmp_path, "enroll", "local", "bus")
        assert "nothing to reconcile" in await run_command_async(tmp_path, "reconcile", expected_status=1)
    shutil.rmtree(store_path)
    shutil.copytree(tmp_path / "copy", store_path)
    with start_command("serve", "store", "--config", tmp_path, log_path=tmp_path / "store.log"):
        assert "dpsplit reconcile" in await run_command_async(tmp_path, "backup", "stale.backup", expected_status=1)
        status = await run_command_async(tmp_path, "status", "--json", expected_status=1)
        assert "rolled back" in next(server["error"] for server in status["servers"] if server["role"] == "store")
    result = await run_command_async(tmp_path, "reconcile", "--json")
    assert (result["device_count"], result["repeated_action_count"]) == (1, 1)
    assert (await run_command_async(tmp_path, "reconcile", "--force", "--json"))["max_feature_charge"] > 0


def test_joined_gaps_cover_every_earlier_gap():
    uptime, gaps = Uptime(), []
    for index in range(1, 400):
        gaps.append((uptime.heartbeat_at_s, 100.0 * index))
        uptime = record_heartbeat(uptime, now_s=100.0 * index, is_start=True)
        uptime = record_heartbeat(uptime, now_s=100.0 * index + index % 97, is_start=False)
    assert len(uptime.gaps) == 256
    assert all(any(start <= gap[0] and gap[1] <= end for start, end in uptime.gaps) for gap in gaps)


def test_forward_step_of_the_clock_after_a_start_is_a_gap():
    uptime = record_heartbeat(Uptime(1000.0), now_s=1010.0, is_start=True)
    for now_s in 1015.0, 5000.0, 5005.0:
        uptime = record_heartbeat(uptime, now_s=now_s, is_start=False)
    assert uptime.gaps == ((1000, 1010), (1015, 5000))


def test_second_witness_applies_to_no_other_store(tmp_path, monkeypatch):
    def record_and_read_positions(path, deployment_id=b"first"):
        with open_witnesses(path, deployment_id) as witnesses:
            positions = [witness.position for witness in witnesses]
            for witness in witnesses:
                witness.record_position((1, 2))
        return positions

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    (path := tmp_path / "first/data/store.witness").parent.mkdir(parents=True)
    assert record_and_read_positions(path) == [(0, 0), (0, 0)]
    assert record_and_read_positions(path) == [(1, 2), (1, 2)]
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    assert record_and_read_positions(tmp_path / "second/data/store.witness") == [(1, 2), (0, 0)]
    shutil.rmtree(tmp_path / "second")
    for witness_path in (tmp_path / "state/dpsplit/witnesses").iterdir():
        os.utime(witness_path, (0, 0))
    path.unlink()  # as the `init` of another deployment does
    assert record_and_read_positions(path, b"second") == [(0, 0), (0, 0)]
    assert len(list((tmp_path / "state/dpsplit/witnesses").iterdir())) == 2
    monkeypatch.setenv("XDG_STATE_HOME", str(path))  # not a directory
    assert record_and_read_positions(path) == [(1, 2)]


def test_second_witness_outlasts_a_short_absence_of_its_deployment(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    (path := tmp_path / "first/data/store.witness").parent.mkdir(parents=True)
    with open_witnesses(path, b"first") as witnesses:
        witnesses[1].record_position((1, 2))
    (tmp_path / "first").rename(tmp_path / "second")
    with open_witnesses(tmp_path / "second/data/store.witness", b"first"):
        shutil.copytree(tmp_path / "second", tmp_path / "first")
    with open_witnesses(path, b"first") as witnesses:
        assert witnesses[1].position == (1, 2)
