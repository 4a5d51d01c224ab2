"""Keys are replaced or revoked in a running fleet."""

import json
import shutil

import pytest

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.device.link import budget
from dpsplit.protocol import budget_messages
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty, ModelVersion
from dpsplit.protocol.signatures import Signer, verify_statement
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.store.interface import Transaction
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.fleet_state import STATEMENT_FILE_NAME
from dpsplit.trust.authority import Authority
from dpsplit.trust.certificate_requests import install_bundle
from tests.support.command import run_command_async
from tests.support.detection import RecordingNetwork
from tests.support.fleet import wait_until_refused
from tests.support.store import open_store


async def test_rotation_replaces_every_key_and_loses_nothing(fleet, tmp_path):
    board, bundle_path = tmp_path / "board", fleet.directory / "bundles/camera.bundle"
    board.mkdir()
    shutil.copy(fleet.directory / "dpsplit.toml", board)
    await run_command_async(board, "enroll", "request", "camera")
    await fleet.run_command("enroll", "sign", board, "--output-dir", "bundles")
    await fleet.run_command("backup", "first.backup")
    old_directory = shutil.copytree(fleet.directory, tmp_path / "old", ignore=shutil.ignore_patterns("data"))
    expected_versions = await RegistryClient(fleet.deployment.build_runtime(Role.OPERATOR)).list_versions()
    install_bundle(load_configuration(board), bundle_path)
    spends = []

    def run_device():
        return fleet.run_device(fleet.build_runtime(board, Role.DEVICE, "camera"))

    assert "rotate start" in await fleet.run_command("rotate", "switch", expected_status=1)
    for step, next_step in ("start", "switch"), ("switch", "finish"), ("finish", None):
        await fleet.run_command("rotate", step, "bundles")
        async with run_device() as device:  # with the previous step's credentials
            for endpoint in fleet.endpoints:
                await fleet.stop_server(endpoint.name)
                await fleet.start_server(endpoint.role, endpoint.name)
                await device.detect_until_offloaded()
        if next_step:
            assert "1 hosts" in (message := await fleet.run_command("rotate", next_step, expected_status=1))
            assert "device camera" in message
        install_bundle(load_configuration(board), bundle_path)
        async with run_device() as device:
            await device.detect_until_offloaded()
        spends.append((await fleet.read_account()).feature_spend)
    assert 0 < spends[0] < spends[1] < spends[2]

    operator = fleet.deployment.build_runtime(Role.OPERATOR)
    assert [item[0] for item in await RegistryClient(operator).list_versions()] == [
        item[0] for item in expected_versions
    ]
    old_secrets = {path.read_bytes() for path in old_directory.glob("authority/*key*")}
    new_files = [path for name in ("authority", "credentials") for path in (fleet.directory / name).rglob("*.*")]
    assert len(old_secrets) == 3 and old_secrets.isdisjoint(path.read_bytes() for path in new_files)
    old_signer = Signer(Credentials(old_directory / "credentials/coordinator/coordinator-0"))
    with pytest.raises(PermissionDeniedError):
        verify_statement(old_signer.sign_statement(expected_versions[0][0]), ModelVersion, operator.credentials.trust)
    old_operator = fleet.build_runtime(old_directory, Role.OPERATOR, "operator")
    shutil.copy(operator.credentials.authority_path, old_operator.credentials.authority_path)
    with pytest.raises(UnavailableError):
        await old_operator.client.call_method(fleet.endpoints[0], GET_HEALTH, Empty())
    bundle = json.loads(bundle_path.read_text())
    bundle["authority"] += (old_directory / "authority/authority.pem").read_text()
    bundle_path.write_text(json.dumps(bundle))
    for path in bundle_path, old_directory / "bundles/camera.bundle":
        with pytest.raises(InvalidInputError, match="another deployment's authority"):
            install_bundle(load_configuration(board), path)

    await fleet.stop_servers()
    result = await fleet.run_command("restore", "first.backup", "--json")
    await fleet.start_servers()
    async with run_device() as device:
        assert (await device.detect_until_offloaded()).model_version == result["first_version"]


async def test_revoked_operator_is_refused_by_every_server(fleet):
    assert "its own key" in await fleet.run_command("revoke", "operator", "--role", "operator", expected_status=2)
    await fleet.run_command("enroll", "request", "second", "--role", "operator")
    await fleet.run_command("enroll", "sign", "second.csr", "--role", "operator")
    install_bundle(fleet.configuration, fleet.directory / "second.bundle")
    await fleet.run_command("revoke", "operator", "--role", "operator", "--operator", "second")
    assert "revoked" in await fleet.run_command("offloading", "stop", expected_status=1)
    for endpoint in fleet.endpoints:
        await wait_until_refused(fleet.deployment.build_runtime(Role.OPERATOR), endpoint)


async def test_device_leaves_a_revoked_edge(fleet):
    await fleet.run_command("revoke", "edge-0", "--role", "edge")
    await wait_until_refused(fleet.deployment.build_runtime(Role.EDGE), fleet.configuration.accountants[0])
    async with fleet.run_device() as device:
        await device.detect_until_offloaded()
    assert {name for name, _, _ in device.network.transmissions} == {"edge-1"}
    await fleet.run_command("enroll", "request", "edge-0", "--role", "edge")
    assert "is revoked" in await fleet.run_command("enroll", "sign", "edge-0.csr", "--role", "edge", expected_status=2)
    assert "not renewed" in await fleet.run_command("enroll", "renew")
    await wait_until_refused(fleet.deployment.build_runtime(Role.MONITOR), fleet.configuration.edges[0])


async def test_rotation_from_an_old_copy_seals_no_key_to_a_revoked_server(fleet, tmp_path):
    old_authority = shutil.copytree(fleet.directory / "authority", tmp_path / "old-authority")
    await fleet.run_command("revoke", "coordinator-0", "--role", "coordinator")
    role_key_path = fleet.directory / "credentials/coordinator/coordinator-0/role.key"
    revoked_role_key = role_key_path.read_bytes()
    (fleet.directory / "data/operator/operator" / STATEMENT_FILE_NAME).unlink()
    assert "not renewed" in await fleet.run_command("rotate", "start", "--authority", old_authority)
    refusal = await fleet.run_command("rotate", "switch", "--force", "--authority", old_authority, expected_status=2)
    assert "edge edge-0" in refusal and "--yes" in refusal
    for endpoint in fleet.endpoints:
        if endpoint.role is not Role.COORDINATOR:
            await fleet.stop_server(endpoint.name)
            if endpoint.role is not Role.EDGE:
                await fleet.start_server(endpoint.role, endpoint.name)
    await fleet.run_command("rotate", "switch", "--force", "--yes", "--authority", old_authority)
    assert Authority(old_authority).get_role_key(Role.COORDINATOR) != revoked_role_key == role_key_path.read_bytes()
    for command in ("rotate", "start"), ("enroll", "renew"):
        status = 1 if command[0] == "rotate" else 2
        assert "old" in await fleet.run_command(*command, expected_status=status)


async def test_forged_log_entry_cannot_redirect_a_revocation(fleet):
    honest_identity = fleet.deployment.build_runtime(Role.ACCOUNTANT).credentials.identity
    changes = {"coordinator-0": {"role": "coordinator", "key_digest": honest_identity.key_digest.hex()}}
    action = encode_message(OperatorAction(action_id="1", time_s=0, operator="x", action="import", changes=changes))
    for role, key in (Role.COORDINATOR, "models/actions/1/"), (Role.OPERATOR, "actions/1/"):
        async with open_store(fleet.deployment, role) as store:
            await store.commit_transaction(Transaction({}, {key: action, "models/actions/2/": b"not a record"}))
    await fleet.run_command("revoke", "coordinator-0", "--role", "coordinator")
    state = fleet.deployment.build_runtime(Role.OPERATOR).fleet
    assert state.revoked_credential_keys == {
        fleet.deployment.build_runtime(Role.COORDINATOR).credentials.identity.key_digest
    }


async def test_device_replaces_a_grant_whose_key_a_rotation_has_retired(fleet, monkeypatch):
    monkeypatch.setattr(budget, "FIRST_GRANT_S", 1000)  # so that no regular renewal follows the first grant
    monkeypatch.setattr(budget_messages, "MIN_LEASE_S", budget_messages.MAX_GRANT_S)

    async def restart_servers(*roles):
        for endpoint in fleet.endpoints:
            if endpoint.role in roles:
                await fleet.stop_server(endpoint.name)
                await fleet.start_server(endpoint.role, endpoint.name)

    await fleet.enroll_device()
    await fleet.run_command("rotate", "start")
    await restart_servers(*Role)
    await fleet.run_command("rotate", "switch", "--force", "--yes")
    await restart_servers(*set(Role) - {Role.ACCOUNTANT})
    async with fleet.run_device(
        fleet.deployment.build_runtime(Role.DEVICE, "camera", network=RecordingNetwork())
    ) as device:
        await device.detect_until_offloaded()
        await restart_servers(Role.ACCOUNTANT)
        await fleet.run_command("rotate", "finish", "--force", "--yes")
        for edge in fleet.configuration.edges:
            await fleet.stop_server(edge.name)
        await fleet.start_server(Role.EDGE, "edge-0")
        await device.detect_until_offloaded()
