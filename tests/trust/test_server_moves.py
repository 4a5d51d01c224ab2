"""Servers, cameras and commands whose files have the old addresses follow a published move."""

import asyncio

import pytest
import tomli_w

from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.settings import read_toml_file
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from dpsplit.rounds.coordinator.server import run_coordinator
from dpsplit.store.server import reset_store
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.statement_relay import poll_servers
from dpsplit.trust.helper_keys import HelperKeys
from tests.support.command import run_command_async
from tests.support.deployment import run_role, wait_until
from tests.trust.test_concurrent_operators import copy_operator_directory


async def move_server(fleet, role, port=None):
    """Restart the first server of `role` on a new port. `fleet.configuration` keeps the old one."""
    path, name = fleet.directory / "dpsplit.toml", fleet.configuration.get_endpoints(role)[0].name
    table = read_toml_file(path)
    tables = {Role.STORE: table["store"]["members"], Role.ACCOUNTANT: table["accountants"]}
    tables.get(role, table["feed_services"])[0]["port"] = port or next(generate_free_ports())
    path.write_text(tomli_w.dumps(table))
    fleet.deployment.configuration = load_configuration(path)
    await fleet.stop_server(name)
    await fleet.start_server(role, name)
    return fleet.deployment.configuration.get_endpoints(role)[0]


@pytest.mark.parametrize("is_first_statement", [True, False])
async def test_publish_retires_an_address_that_no_statement_has_named(fleet, is_first_statement):
    (old_endpoint,), new_endpoint = fleet.configuration.feed_services, await move_server(fleet, Role.FEED)
    if not is_first_statement:
        await fleet.enroll_device()
    output = await fleet.run_command("fleet", "publish", "--yes")
    monitor = fleet.deployment.build_runtime(Role.MONITOR)
    monitor.configuration = fleet.configuration
    assert await poll_servers(monitor, fleet.configuration.edges)
    assert [endpoint.port for endpoint in monitor.fleet.get_endpoints(Role.FEED)] == [new_endpoint.port]
    assert f"remove feed {old_endpoint.name} at {old_endpoint.host}:{old_endpoint.port}" in output
    assert "remove" not in await fleet.run_command("fleet", "publish")


async def test_accountant_that_was_down_learns_the_stores_new_address(fleet):
    await fleet.enroll_device()
    await fleet.stop_server("accountant-0")
    store = await move_server(fleet, Role.STORE)
    await fleet.run_command("fleet", "publish", "--yes")
    await fleet.stop_server(store.name)
    accountant = fleet.deployment.build_runtime(Role.ACCOUNTANT)
    accountant.configuration = fleet.configuration
    async with serve_methods(accountant, {}):
        await wait_until(lambda: accountant.fleet.get_endpoints(Role.STORE)[0].port == store.port)
        assert not accountant.fleet.current.is_set()
        await fleet.start_server(Role.STORE, store.name)
        await wait_until(accountant.fleet.current.is_set)


async def test_helper_that_was_down_learns_the_accountants_new_address(fleet):
    path, keys = fleet.directory / "dpsplit.toml", HelperKeys()
    table = {"name": "helper", "port": next(generate_free_ports()), "public_keys": keys.format_public_keys()}
    path.write_text(tomli_w.dumps(read_toml_file(path) | {"aggregation_helper": table}))
    fleet.deployment.configuration, fleet.deployment.helper_keys = load_configuration(path), keys
    fleet.deployment.directory = fleet.directory
    helper = fleet.deployment.build_runtime(Role.AGGREGATION_HELPER)
    accountant = await move_server(fleet, Role.ACCOUNTANT)
    await fleet.run_command("fleet", "publish", "--yes")
    async with serve_methods(helper, {}):
        await wait_until(helper.fleet.current.is_set)
        assert [endpoint.port for endpoint in helper.fleet.get_endpoints(Role.ACCOUNTANT)] == [accountant.port]


async def test_coordinator_that_was_down_learns_the_stores_new_address(fleet):
    await fleet.enroll_device()
    await fleet.stop_server("coordinator-0")
    await move_server(fleet, Role.STORE)
    await fleet.run_command("fleet", "publish", "--yes")
    coordinator = fleet.deployment.build_runtime(Role.COORDINATOR)
    coordinator.configuration = fleet.configuration
    async with asyncio.timeout(60), run_role(run_coordinator, coordinator):
        assert coordinator.fleet.get_endpoints(Role.STORE) != list(fleet.configuration.store.members)


@pytest.mark.parametrize("is_restored", [False, True])
async def test_store_returns_to_its_earlier_address(fleet, tmp_path, is_restored):
    [first] = fleet.configuration.store.members
    await move_server(fleet, Role.STORE)
    await fleet.run_command("fleet", "publish", "--yes")
    if is_restored:
        await fleet.run_command("backup", tmp_path / "backup", "--without-counts")
        await fleet.stop_server(first.name)
        reset_store(fleet.configuration, first.name)
        await fleet.start_server(Role.STORE, first.name)
    await move_server(fleet, Role.STORE, first.port)
    if is_restored:
        await fleet.run_command("restore", tmp_path / "backup")
    assert f"add store {first.name} at {first.host}:{first.port}" in await fleet.run_command(
        "fleet", "publish", "--yes"
    )
    await fleet.run_command("offloading", "stop")


async def test_commands_on_another_machine_use_the_published_address(fleet, tmp_path):
    await fleet.enroll_device()
    office_directory = copy_operator_directory(fleet, tmp_path / "office")
    await move_server(fleet, Role.FEED)
    await fleet.run_command("fleet", "publish", "--yes")
    assert "devices" in await run_command_async(office_directory, "devices", "--json")
    assert await run_command_async(office_directory, "sign-in")


@pytest.mark.parametrize("is_offloading_stopped", [False, True])
async def test_running_camera_learns_each_statement_from_its_only_edge(fleet, is_offloading_stopped):
    await fleet.stop_server("edge-1")
    runtime = await fleet.enroll_device()
    async with fleet.run_device(runtime) as device, fleet.open_operator() as operator:
        await device.detect_until_offloaded()
        await device.detect_until(lambda _: runtime.fleet.statement.number)
        await fleet.stop_server("accountant-0")
        await operator.set_offloading_stopped(is_offloading_stopped)
        action = operator.build_action("revoke", "")
        await asyncio.gather(
            operator.change_statement(action, revoked_credential_keys=[bytes(32)]),
            # The device's own polls are at least 60 s apart.
            device.detect_until(lambda _: runtime.fleet.revoked_credential_keys, timeout_s=40),
        )
        assert runtime.fleet.statement == operator.runtime.fleet.statement
