"""Records that release 0.2 wrote stop no upgrade, and none of them is lost."""

import tomllib

import pytest
import tomli_w

from dpsplit.counts.feed import camera_setups
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.link.models import load_first_model
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.store.client import connect_store
from dpsplit.store.interface import MAX_VALUE_BYTES, Transaction
from dpsplit.store.server import run_store
from dpsplit.transport.runtime import Runtime
from tests.support.command import run_command_async
from tests.support.control_room import ControlRoom, poll_until
from tests.support.deployment import run_role
from tests.support.releases import SECOND_RELEASE_COMMIT, extract_release
from tests.support.store import open_store, serve_store


@pytest.mark.parametrize(("camera_count", "fields"), [(128, {"layout": "x" * 2800}), (7000, {"alerts": "x" * 30})])
async def test_log_entry_above_the_value_limit_is_stored_in_parts(deployment, camera_count, fields):
    changes = {f"bus-{index}": fields for index in range(camera_count)}
    copies = camera_setups.build_action_put("operator", "set_lines_and_zones", "", changes, 1000.0)
    assert len(*copies.values()) > MAX_VALUE_BYTES
    async with serve_store(deployment), open_store(deployment) as store:
        assert await camera_setups.restore_entries(store, copies, {}, "feed", 2000.0)
        assert not await camera_setups.restore_entries(store, copies, await store.scan_prefix("feed/"), "feed", 2000.0)
        assert [action.changes for action in await camera_setups.list_actions(store)] == [changes]


async def test_revocation_and_stop_after_a_return_to_the_second_release_outlast_the_next_upgrade(tmp_path):
    configuration = initialize_deployment(tmp_path, build_deployment_table(is_detection_only=True))
    async with run_role(run_store, Runtime(configuration, Role.STORE, "store-0")):
        await run_command_async(tmp_path, "enroll", "operator", "former")
        await run_command_async(tmp_path, "fleet", "publish", "--yes")
        runtime = Runtime(configuration, Role.OPERATOR, "former")
        key = runtime.credentials.identity.key_digest
        records = {
            f"policy/revoked_credentials/{key.hex()}": key,
            f"policy/revoked/{bytes(32).hex()}": bytes(32),
            "policy/switches": encode_message({"format_version": 1, "is_offloading_stopped": True}),
        }
        async with connect_store(runtime) as store:  # as release 0.2 leaves it, with a statement on each host's disk
            await store.commit_transaction(Transaction({}, records, list(await store.scan_prefix("policy/statement/"))))
        await runtime.client.close()
    async with run_role(run_store, Runtime(configuration, Role.STORE, "store-0")):
        output = await run_command_async(tmp_path, "rounds", "pause", "--operator", "former", expected_status=1)
        assert "former is revoked" in output
        assert "fleet publish" in await run_command_async(tmp_path, "enroll", "local", "bus", expected_status=1)
        assert "stop offloading" in await run_command_async(tmp_path, "fleet", "publish", "--yes")
        statement = await run_command_async(tmp_path, "fleet", "show", "--json")
    assert statement["is_offloading_stopped"]
    assert (statement["revoked_device_count"], statement["revoked_credential_count"]) == (1, 1)


def test_camera_runs_the_packaged_model_in_place_of_an_earlier_format(deployment, tmp_path):
    extract_release(SECOND_RELEASE_COMMIT, tmp_path)
    path = min((tmp_path / "src/dpsplit/detector/packaged").rglob("*.safetensors"))
    settings = deployment.configuration.model.model_copy(update={"path": path})
    deployment.configuration = deployment.configuration.model_copy(update={"model": settings})
    held, _ = load_first_model(deployment.build_runtime(Role.DEVICE, "camera"), load_graphs().check_model)
    assert held.model == load_packaged_model()


async def test_second_upgrade_keeps_the_approval_key_of_the_first(tmp_path):
    initialize_deployment(tmp_path, build_deployment_table(is_detection_only=True))
    expected = tomllib.loads((path := tmp_path / "dpsplit.toml").read_text())
    path.write_text(tomli_w.dumps({name: table for name, table in expected.items() if name != "approval"}))
    await run_command_async(tmp_path, "models", "create-key")
    assert tomllib.loads(path.read_text()) == expected


async def test_feed_service_that_cannot_read_the_lines_is_unhealthy(tmp_path):
    room = ControlRoom(tmp_path)
    async with room.run_servers(), connect_store(room.build_runtime(Role.OPERATOR)) as store:
        await store.commit_transaction(Transaction({}, {"feed/cameras/bus": b"", "feed/changes/0": b"changed"}))
        await poll_until(
            lambda: room.call_method(GET_HEALTH, Empty()), lambda health: "feed/cameras/bus" in str(health.problem)
        )
