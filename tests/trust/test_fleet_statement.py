"""Revocations, switches and addresses reach every process, and no server can forge, withhold or undo them."""

import asyncio
import contextlib
import shutil

import pytest
import tomli_w
from msgspec.structs import replace

from dpsplit.administration import statement_publisher
from dpsplit.common.errors import DpsplitError, PermissionDeniedError, UnavailableError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.settings import read_toml_file
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol import fleet_statement, messages
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.fleet_statement import (
    GET_STATEMENT,
    PUSH_STATEMENT,
    ServerAddress,
    SignedFleetStatement,
    StatementResponse,
)
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import Transaction
from dpsplit.store.statement_records import HEADER_KEY, encode_statement
from dpsplit.transport.fleet_state import STATEMENT_FILE_NAME
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.statement_relay import poll_servers, synchronize_server
from dpsplit.trust.certificate_requests import install_bundle
from tests.support.accountant import enroll_devices
from tests.support.deployment import wait_until
from tests.support.edge_cluster import EdgeCluster, poll_until
from tests.support.store import open_store, serve_store


def sign_as(runtime, statement):
    credentials = runtime.credentials
    statement = replace(statement, deployment_id=credentials.trust.deployment_id)
    return fleet_statement.sign_fleet_statement(statement, b"", credentials.private_key, credentials.certificate_der)


def forget_statements(directory):
    for path in directory.glob(f"data/*/*/{STATEMENT_FILE_NAME}"):
        path.unlink()


async def read_statement(fleet, *names):
    """Return the state of a new monitor that has asked only the servers `names`."""
    runtime = fleet.deployment.build_runtime(Role.MONITOR)
    (runtime.data_directory / STATEMENT_FILE_NAME).unlink(missing_ok=True)
    await poll_servers(runtime, [endpoint for endpoint in fleet.endpoints if endpoint.name in names])
    return runtime.fleet


async def find_refusal(device, edge):
    """Return the edge's error, with "" for one that concerns only the made-up request."""
    try:
        await device.client.call_method(edge, messages.GET_MODEL, messages.GetModelRequest(0))
    except DpsplitError as error:
        return str(error)
    return ""


@pytest.mark.parametrize("forgery", ["own_key", "copied_signature", "unsigned", "foreign_operator", "other_devices"])
async def test_compromised_accountant_gets_no_honest_server_refused(deployment, tmp_path, forgery):
    operator, honest_identity = (deployment.build_runtime(role) for role in (Role.OPERATOR, Role.COORDINATOR))
    accountant, edge = deployment.build_runtime(Role.ACCOUNTANT), deployment.build_runtime(Role.EDGE)
    genuine = sign_as(operator, fleet_statement.FleetStatement(number=9))
    statement = replace(
        genuine.decode_body(), revoked_credential_keys=(honest_identity.credentials.identity.key_digest,)
    )
    foreign = type(deployment)(tmp_path / "foreign").build_runtime(Role.OPERATOR).credentials
    signed = {
        "own_key": sign_as(accountant, statement),
        "copied_signature": replace(genuine, body=encode_message(statement)),
        "unsigned": SignedFleetStatement(encode_message(replace(statement, number=0))),
        "foreign_operator": fleet_statement.sign_fleet_statement(
            statement, b"", foreign.private_key, foreign.certificate_der
        ),
        "other_devices": replace(genuine, revoked_devices=bytes(32)),
    }[forgery]

    async def get_forged_statement(caller, request):
        return StatementResponse(signed.decode_body().number, True, signed)

    async with serve_methods(accountant, {GET_STATEMENT: get_forged_statement}):
        await synchronize_server(edge)
        assert edge.fleet.signed is None and not edge.fleet.current.is_set()
        signed = genuine
        await synchronize_server(edge)
        assert edge.fleet.signed == genuine and edge.fleet.current.is_set()


async def test_revoked_operator_cannot_sign_a_later_statement(fleet):
    stolen = fleet.deployment.build_runtime(Role.OPERATOR, "stolen")
    await fleet.run_command("revoke", "stolen", "--role", "operator")
    signed = sign_as(stolen, fleet_statement.FleetStatement(number=2**62))
    for endpoint in fleet.endpoints:
        with pytest.raises(PermissionDeniedError, match="revoked operator stolen"):
            await stolen.client.call_method(endpoint, PUSH_STATEMENT, signed)


async def test_authority_recovers_after_a_stolen_key_has_revoked_every_other_operator(fleet):
    stolen = fleet.deployment.build_runtime(Role.OPERATOR, "stolen")
    await fleet.run_command("revoke", "operator", "--role", "operator", "--operator", "stolen")
    assert "revoked" in await fleet.run_command("revoke", "stolen", "--role", "operator", expected_status=1)
    assert "revoked" in await fleet.run_command("enroll", "operator", "operator", expected_status=1)
    await fleet.run_command("enroll", "operator", "successor")
    await fleet.run_command("revoke", "stolen", "--role", "operator", "--operator", "successor")
    for endpoint in fleet.endpoints:
        assert (await read_statement(fleet, endpoint.name)).is_revoked(stolen.credentials.identity)


async def test_operator_key_that_signs_its_highest_number_can_be_revoked(fleet):
    stolen = fleet.deployment.build_runtime(Role.OPERATOR, "stolen")
    max_number = fleet_statement.compute_max_number(stolen.credentials.certificate_der)
    highest, excessive = (
        sign_as(stolen, fleet_statement.FleetStatement(number=number)) for number in (max_number, max_number + 1)
    )
    for endpoint in fleet.endpoints:
        with pytest.raises(PermissionDeniedError, match="may not sign the number"):
            await stolen.client.call_method(endpoint, PUSH_STATEMENT, excessive)
        assert await stolen.client.call_method(endpoint, PUSH_STATEMENT, highest) == max_number
    arguments = ("revoke", "stolen", "--role", "operator")
    assert "dpsplit enroll renew" in await fleet.run_command(*arguments, expected_status=1)
    await asyncio.sleep(1)  # an expiry is a whole second
    await fleet.run_command("enroll", "renew")
    await fleet.run_command(*arguments)
    for endpoint in fleet.endpoints:
        assert (await read_statement(fleet, endpoint.name)).is_revoked(stolen.credentials.identity)


@pytest.mark.parametrize("deployment_options", [{"edge_count": 2, "accountant_count": 2}])
async def test_edge_learns_from_a_peer_what_its_accountant_withholds(deployment):
    accountant, *edges = (
        deployment.build_runtime(Role.ACCOUNTANT),
        *(deployment.build_runtime(Role.EDGE, f"edge-{index}") for index in range(2)),
    )
    accountant.fleet.current.set()

    async def withhold_statement(caller, request):
        return StatementResponse(0, True, None)

    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(serve_methods(accountant, {GET_STATEMENT: withhold_statement}))
        for edge in edges:
            await stack.enter_async_context(serve_methods(edge, {}))
        keys = (accountant.credentials.identity.key_digest,)
        statement = fleet_statement.FleetStatement(number=1, revoked_credential_keys=keys)
        await edges[0].fleet.adopt_statement(sign_as(deployment.build_runtime(Role.OPERATOR), statement))
        await wait_until(lambda: edges[1].fleet.is_revoked(accountant.credentials.identity))


async def test_operator_does_not_sign_a_statement_that_the_store_forged(fleet):
    await fleet.run_command("offloading", "stop")
    store_runtime, edge = (fleet.deployment.build_runtime(role) for role in (Role.STORE, Role.EDGE))
    keys = (edge.credentials.identity.key_digest,)
    forged = sign_as(store_runtime, fleet_statement.FleetStatement(number=7, revoked_credential_keys=keys))
    async with open_store(fleet.deployment) as store:
        await store.commit_transaction(Transaction({}, encode_statement(forged)))
    assert "is ignored" in await fleet.run_command("rounds", "pause")
    statement = (await read_statement(fleet, "edge-0")).statement
    assert (statement.number, statement.revoked_credential_keys, statement.is_offloading_stopped) == (2, (), True)


async def test_accountant_cannot_block_its_revocation_or_have_a_device_revoked(fleet):
    await fleet.enroll_device()
    async with open_store(fleet.deployment, Role.ACCOUNTANT) as store:
        account = encode_message(replace(await fleet.read_account(), is_revoked=True))
        await store.commit_transaction(Transaction({}, {"accounts/camera": account}))
        await fleet.enroll_device()
        await store.report_rollback("made up")
    await fleet.run_command("revoke", "accountant-0", "--role", "accountant")
    state = await read_statement(fleet, "edge-0")
    assert state.is_revoked(fleet.deployment.build_runtime(Role.ACCOUNTANT).credentials.identity)
    assert not state.revoked_device_keys


@pytest.mark.parametrize(
    ("role", "fields", "is_adopted"),
    [
        (Role.EDGE, {"is_offloading_stopped": True}, True),
        (Role.EDGE, {"retired_servers": (ServerAddress(Role.ACCOUNTANT, "other", "127.0.0.1", 1),)}, False),
        (Role.OPERATOR, {"is_offloading_stopped": True}, False),
        (Role.DEVICE, {"is_offloading_stopped": True}, False),
    ],
)
async def test_only_servers_of_an_earlier_release_take_unsigned_records(deployment, role, fields, is_adopted):
    accountant, runtime = deployment.build_runtime(Role.ACCOUNTANT), deployment.build_runtime(role)
    runtime.credentials.trust = replace(runtime.credentials.trust, number=0)
    accountant.fleet.assume_statement(SignedFleetStatement(encode_message(fleet_statement.FleetStatement(**fields))))
    async with serve_methods(accountant, {}):
        await poll_servers(runtime, [accountant.endpoint])
    assert (runtime.fleet.signed is not None) == is_adopted


async def test_revoked_accountant_does_not_stop_its_devices(tmp_path):
    async with EdgeCluster(tmp_path, accountant_count=2).run_servers() as cluster:
        revoked = cluster.deployment.build_runtime(Role.ACCOUNTANT)
        runtimes = [await cluster.enroll_device(f"camera-{index}") for index in range(6)]
        async with cluster.open_operator() as operator:
            keys = [revoked.credentials.identity.key_digest]
            await operator.change_statement(operator.build_action("revoke", ""), revoked_credential_keys=keys)
        # Its own requests fail as an outage, which is all that its callers can see.
        with pytest.raises(UnavailableError, match="refuses this server"):
            async with open_store(cluster.deployment, Role.ACCOUNTANT) as store:
                await store.get_entry("accounts/camera-0")
        for runtime in runtimes:
            async with cluster.run_device(runtime) as device:
                await device.detect_until_offloaded()
                await wait_until(lambda: runtime.fleet.is_revoked(revoked.credentials.identity))  # noqa: B023


async def test_stop_and_revocation_reach_the_edges_without_an_accountant(fleet):
    device = await fleet.enroll_device()
    await fleet.stop_server("accountant-0")
    assert "accountant-0" in await fleet.run_command("offloading", "stop")
    await fleet.run_command("revoke", "camera")
    for edge in fleet.configuration.edges:
        assert "revoked" in await find_refusal(device, edge)
        assert (await read_statement(fleet, edge.name)).statement.is_offloading_stopped


def delay_operator_polls(monkeypatch, server_name, delay_s):
    """Return the list of the servers whose polls have ended. No timeout ends a poll but that of a minority."""
    polled_names = []

    async def poll_with_delay(runtime, endpoints):
        await asyncio.sleep(delay_s if endpoints[0].name == server_name else 0)
        polled_names.append(endpoints[0].name)
        return await poll_servers(runtime, endpoints)

    monkeypatch.setattr(statement_publisher, "poll_servers", poll_with_delay)
    monkeypatch.setattr(statement_publisher, "_POLL_TIMEOUT_S", 3600)
    return polled_names


async def test_revocation_does_not_wait_for_a_silent_edge(fleet, monkeypatch):
    device = await fleet.enroll_device()
    polled_names = delay_operator_polls(monkeypatch, "edge-1", 60)
    async with fleet.open_operator() as operator:
        await operator.revoke_devices(["camera"])
    assert "edge-0" in polled_names and "edge-1" not in polled_names
    assert "revoked" in await find_refusal(device, fleet.configuration.edges[0])


async def test_first_statement_after_a_restore_waits_for_a_slow_edge(fleet, monkeypatch):
    await fleet.enroll_device()
    polled_names = delay_operator_polls(monkeypatch, "edge-1", 1)
    await statement_publisher.poll_highest_statement(fleet.deployment.build_runtime(Role.OPERATOR), restore_version=2)
    assert "edge-1" in polled_names


async def test_restarted_edge_answers_only_after_a_current_server_has_replied(tmp_path):
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        honest_device, revoked_device = [await cluster.enroll_device(name) for name in ("honest", "revoked")]
        edge = cluster.configuration.edges[0]
        await cluster.stop_server("edge-0")
        async with cluster.open_operator() as operator:
            await operator.revoke_devices(["revoked"])
        await cluster.stop_server("accountant-0")
        cluster.networks["edge-0"].unreachable_roles.add(Role.EDGE)
        start = asyncio.create_task(cluster.start_server(Role.EDGE, "edge-0"))
        await poll_until(lambda: find_refusal(revoked_device, edge), lambda text: "waiting for the fleet" in text)
        cluster.networks["edge-0"].unreachable_roles.clear()
        await start
        assert "revoked" in await find_refusal(revoked_device, edge)
        await cluster.open_session(honest_device)


async def test_edge_that_restarts_without_a_control_plane_serves_a_running_device(fleet):
    async with fleet.run_device() as device:
        await device.detect_until_offloaded()
        for name in "edge-0", "coordinator-0", "accountant-0", "store-0":
            await fleet.stop_server(name)
        await fleet.start_server(Role.EDGE, "edge-0")
        await fleet.stop_server("edge-1")
        await device.detect_until_offloaded()
        assert device.network.transmissions[-1][0] == "edge-0"


@pytest.mark.parametrize("is_change_log_lost", [False, True])
async def test_restore_lowers_no_number_and_undoes_no_revocation(fleet, is_change_log_lost):
    device = await fleet.enroll_device()
    await fleet.run_command("backup", "first.backup")
    await fleet.run_command("revoke", "camera")
    await fleet.run_command("offloading", "stop")
    number = (await read_statement(fleet, "edge-0")).statement.number
    await fleet.stop_servers()
    if is_change_log_lost:  # only the edges still know
        for role in (Role.OPERATOR, Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED):
            for path in fleet.directory.glob(f"data/{role}/*/{STATEMENT_FILE_NAME}"):
                path.unlink()
        shutil.rmtree(fleet.directory / "data/operator")
    else:
        forget_statements(fleet.directory)
    await fleet.run_command("restore", "first.backup", *["--change-log-lost", "--yes"] * is_change_log_lost)
    await fleet.start_servers()
    state = await poll_until(
        lambda: read_statement(fleet, "accountant-0"), lambda item: item.statement.number >= number
    )
    assert state.statement.is_offloading_stopped and state.is_revoked(device.credentials.identity)
    await fleet.run_command("offloading", "resume")
    state = await read_statement(fleet, "edge-1")
    assert state.statement.number > 1_000_000 and state.is_revoked(device.credentials.identity)
    assert not state.statement.is_offloading_stopped


async def test_unsigned_records_of_an_earlier_release_apply_and_are_signed(deployment):
    await (monitor := deployment.build_runtime(Role.MONITOR)).client.close()
    device_keys = {index.to_bytes(32) for index in range(9000)}  # more than one value of the store holds
    values = {f"policy/revoked/{key.hex()}": key for key in device_keys}
    revoked_key = monitor.credentials.identity.key_digest
    values[f"policy/revoked_credentials/{revoked_key.hex()}"] = revoked_key
    values["policy/switches"] = encode_message({"format_version": 1, "is_offloading_stopped": True})
    async with serve_store(deployment), open_store(deployment) as store:
        for key in sorted(values)[::1000]:
            batch = sorted(values)[sorted(values).index(key) :][:1000]
            await asyncio.gather(*(store.commit_transaction(Transaction({}, {item: values[item]})) for item in batch))
    async with serve_store(deployment), open_store(deployment) as store:
        with pytest.raises(PermissionDeniedError):
            await monitor.client.call_method(deployment.configuration.store.members[0], GET_HEALTH, messages.Empty())
        await enroll_devices(deployment, ["camera"])
        assert await store.get_entry(HEADER_KEY)
        await synchronize_server(accountant := deployment.build_runtime(Role.ACCOUNTANT))
    state = accountant.fleet
    assert (state.statement.number, state.statement.is_offloading_stopped) == (1, True)
    assert (state.revoked_device_keys, state.revoked_credential_keys) == (device_keys, {revoked_key})


async def test_camera_follows_replaced_servers_without_an_edit(fleet):
    await fleet.enroll_device()
    camera_configuration, path = fleet.configuration, fleet.directory / "dpsplit.toml"
    table, ports = read_toml_file(path), generate_free_ports()
    table["accountants"] = [table["accountants"][0] | {"name": "accountant-new", "port": next(ports)}]
    table["edges"][0]["port"] = next(ports)
    path.write_text(tomli_w.dumps(table))
    await fleet.run_command("enroll", "request", "accountant-new", "--role", "accountant")
    await fleet.run_command("enroll", "sign", "accountant-new.csr", "--role", "accountant")
    fleet.deployment.configuration = load_configuration(path)
    install_bundle(fleet.deployment.configuration, fleet.directory / "accountant-new.bundle")
    await fleet.start_server(Role.ACCOUNTANT, "accountant-new")
    preview = await fleet.run_command("fleet", "publish", expected_status=2)
    assert "remove accountant accountant-0" in preview and "add edge edge-0" in preview
    await fleet.run_command("fleet", "publish", "--yes")
    for name in "accountant-0", "edge-0":
        await fleet.stop_server(name)
    await fleet.start_server(Role.EDGE, "edge-0")
    servers = (await fleet.run_command("fleet", "show", "--json"))["servers"]
    assert {server["number"] for server in servers} == {2}

    def run_camera():
        runtime = fleet.build_runtime(fleet.directory, Role.DEVICE, "camera")
        runtime.configuration = camera_configuration
        return fleet.run_device(runtime)

    async with run_camera() as device:  # it was off during the change, and only edge-1 has kept its address
        await device.detect_until_offloaded()
    await fleet.stop_server("edge-1")
    async with run_camera() as device:  # no address of its configuration is left
        await device.detect_until_offloaded()
