import base64
import json
import shutil

import pytest
from cryptography import x509

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.launcher.roles import run_server
from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.certificate_requests import create_request
from tests.support.accountant import DeviceRun
from tests.support.command import run_command_async
from tests.support.deployment import run_role


@pytest.fixture
async def operator_directory(tmp_path):
    """The operator's host, where the store runs."""
    directory = tmp_path / "operator"
    configuration = initialize_deployment(directory, build_deployment_table(is_detection_only=True))
    async with run_role(run_server, Runtime(configuration, Role.STORE, "store-0")):
        yield directory


def create_host(operator_directory, name):
    directory = operator_directory.with_name(name)
    directory.mkdir()
    shutil.copy(operator_directory / "dpsplit.toml", directory)
    return directory


def serve_role(directory, role):
    return run_role(run_server, Runtime(load_configuration(directory), role, f"{role}-0"))


async def reserve_budget(directory, device_id, total, **fields):
    run = DeviceRun(Runtime(load_configuration(directory), Role.DEVICE, device_id))
    try:
        await run.open_incarnation()
        await run.reserve_budget(total, **fields)
        return (await run.reserve_budget(total, spent_total=total))[0]
    finally:
        await run.runtime.client.close()


async def test_device_is_enrolled_renewed_revoked_and_replaced_by_certificate_requests(operator_directory):
    board, new_board = create_host(operator_directory, "board"), create_host(operator_directory, "new-board")
    for directory, name in ((board, "bus-1"), (board, "unlisted"), (new_board, "bus-1")):
        await run_command_async(directory, "enroll", "request", name)
    (operator_directory / "fleet.csv").write_text("device_id,feature_epsilon\nbus-1,10000\n")
    result = await run_command_async(operator_directory, "enroll", "sign", board, "--csv", "fleet.csv", "--json")
    assert result["changed"] == ["bus-1"] and not (operator_directory / "unlisted.bundle").exists()
    bundle_path = operator_directory / "bus-1.bundle"
    assert "not for the key" in await run_command_async(new_board, "enroll", "install", bundle_path, expected_status=2)
    await run_command_async(board, "enroll", "install", bundle_path)
    certificate_path = board / "credentials/device/bus-1/certificate.pem"
    assert certificate_path.with_name("key.pem").stat().st_mode & 0o077 == 0
    async with serve_role(operator_directory, Role.ACCOUNTANT):
        assert await reserve_budget(board, "bus-1", 3_000_000) == 3_000_000

        old_certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
        await run_command_async(operator_directory, "enroll", "renew", bundle_path)
        await run_command_async(board, "enroll", "install", bundle_path)
        assert x509.load_pem_x509_certificate(certificate_path.read_bytes()) != old_certificate
        assert await reserve_budget(board, "bus-1", 3_000_000) == 3_000_000

        await run_command_async(operator_directory, "revoke", "bus-1", "--reason", "stolen")
        with pytest.raises(PermissionDeniedError, match="revoked"):
            await reserve_budget(board, "bus-1", 1)
        assert "--replace" in await run_command_async(
            operator_directory, "enroll", "sign", new_board, expected_status=2
        )
        await run_command_async(operator_directory, "enroll", "sign", new_board, "--replace")
        await run_command_async(new_board, "enroll", "install", bundle_path)
        assert await reserve_budget(new_board, "bus-1", 9_000_000) == 4_000_000


async def test_server_on_another_host_gets_its_role_key_sealed(operator_directory):
    host = create_host(operator_directory, "host")
    await run_command_async(host, "enroll", "request", "accountant-0", "--role", "accountant")
    message = await run_command_async(operator_directory, "enroll", "sign", host, expected_status=2)
    assert "asks for the role accountant, but --role is device" in message
    await run_command_async(operator_directory, "enroll", "sign", host, "--role", "accountant")
    bundle_path = operator_directory / "accountant-0.bundle"
    role_key = (operator_directory / "authority/accountant.key").read_bytes()
    assert role_key not in base64.b64decode(json.loads(bundle_path.read_text())["sealed_role_key"])
    await run_command_async(host, "enroll", "install", bundle_path)
    _, identity = create_request(load_configuration(operator_directory), Role.DEVICE, "bus-1")
    await run_command_async(operator_directory, "enroll", "local", "bus-1")
    assert Credentials(operator_directory / "credentials/device/bus-1").identity == identity
    assert (await run_command_async(operator_directory, "enroll", "renew", "--json"))["renewed_count"] >= 6
    async with serve_role(host, Role.ACCOUNTANT):
        assert await reserve_budget(operator_directory, "bus-1", 5) == 5

    other_directory = operator_directory.with_name("other")
    initialize_deployment(other_directory, build_deployment_table())
    assert "did not sign" in await run_command_async(other_directory, "enroll", "renew", bundle_path, expected_status=2)


async def test_report_states_the_largest_budget_and_every_action(operator_directory):
    await run_command_async(operator_directory, "enroll", "local", "bus-1", "bus-2", "--feature-epsilon", 10)
    await run_command_async(
        operator_directory, "budget", "raise", "bus-2", "--feature-epsilon", 30, "--reason", "ticket 7", "-y"
    )
    await run_command_async(operator_directory, "rounds", "pause")
    await run_command_async(operator_directory, "offloading", "stop")
    await run_command_async(operator_directory, "offloading", "resume")
    async with serve_role(operator_directory, Role.ACCOUNTANT), serve_role(operator_directory, Role.COORDINATOR):
        await reserve_budget(operator_directory, "bus-2", 10**9)
        await run_command_async(operator_directory, "models", "rollback", 1)
        report = await run_command_async(operator_directory, "privacy-report", "--json")
        text = await run_command_async(operator_directory, "privacy-report")
        status = await run_command_async(operator_directory, "status", "--json", expected_status=1)
    assert report["guarantees"]["lifetime"]["epsilon"] == 30
    assert report["max_spend"]["features"]["epsilon"] == 30
    expected_actions = ["enroll", "raise_budget", "pause_rounds", "stop_offloading", "resume_offloading"]
    assert [action["action"] for action in report["actions"]] == [*expected_actions, "rollback_model", "approve_model"]
    assert report["actions"][1]["changes"] == {"bus-2": {"feature_epsilon": "30"}}
    assert (
        "ticket 7" in text
        and "bus-2 (feature budget of epsilon 30)" in text
        and "model (version 2, with the weights of version 1)" in text
    )
    assert [server["name"] for server in status["servers"] if server["error"]] == ["feed", "edge-0"]
    assert (status["is_training_paused"], status["is_offloading_stopped"]) == (True, False)
    rows = (await run_command_async(operator_directory, "budget", "show", "--json"))["devices"]
    assert [(row["device_id"], row["state"]) for row in rows] == [("bus-2", "exhausted"), ("bus-1", "active")]


async def test_raise_and_replacement_change_nothing_until_their_previews_are_confirmed(operator_directory):
    output = await run_command_async(operator_directory, "enroll", "local", "school", "--profile", "strict", "--fps", 5)
    assert "profile strict: a release has at most epsilon 8" in output
    arguments = ("budget", "raise", "--all", "--lifetime-years", 10, "--reason", "extended")
    before = (await run_command_async(operator_directory, "budget", "show", "--json"))["devices"][0]
    preview = await run_command_async(operator_directory, *arguments, expected_status=2)
    assert "school: profile strict, 432,000 frames a day, 5 -> 10 years, feature epsilon times 2 " in preview
    assert (await run_command_async(operator_directory, *arguments, "--yes", "--json"))["changed"] == ["school"]
    after = (await run_command_async(operator_directory, "budget", "show", "--json"))["devices"][0]
    assert (after["feature_epsilon"], after["planned_days_left"]) == (2 * before["feature_epsilon"], 3650)

    async with serve_role(operator_directory, Role.ACCOUNTANT):
        await reserve_budget(operator_directory, "school", 8000, source_id=bytes(32), frame_limit=5)
    await run_command_async(board := create_host(operator_directory, "board"), "enroll", "request", "school")
    arguments = ("enroll", "sign", board / "school.csr", "--replace")
    assert "school: 1 files" in await run_command_async(operator_directory, *arguments, expected_status=2)
    assert (await run_command_async(operator_directory, *arguments, "--yes", "--json"))["changed"] == ["school"]


async def test_enrolment_does_not_drop_the_options_of_an_existing_account_in_silence(operator_directory):
    await run_command_async(operator_directory, "enroll", "local", "bus-1", "--fps", 5)
    await run_command_async(board := create_host(operator_directory, "board"), "enroll", "request", "bus-1")
    replacement = ("enroll", "sign", board / "bus-1.csr", "--replace")
    for arguments in (("enroll", "local", "bus-2", "bus-1"), replacement):
        message = await run_command_async(operator_directory, *arguments, "--profile", "strict", expected_status=2)
        assert "bus-1" in message and "budget raise" in message
    assert len((await run_command_async(operator_directory, "budget", "show", "--json"))["devices"]) == 1
    assert "do not apply" not in await run_command_async(operator_directory, "enroll", "local", "bus-1", "--fps", 5)
    assert "do not apply" in await run_command_async(operator_directory, "enroll", "local", "bus-1", "--fps", 2)

    await run_command_async(
        operator_directory, "budget", "raise", "bus-1", "--profile", "strict", "--reason", "a", "-y"
    )
    assert "replaced: 1" in await run_command_async(operator_directory, *replacement, "--profile", "strict")


async def test_plan_needs_no_deployment_and_scales_with_the_frame_count(tmp_path):
    plan = await run_command_async(tmp_path, "budget", "plan", "--json")
    epsilons = {name: guarantee["epsilon"] for name, guarantee in plan["guarantees"].items()}
    assert epsilons["frame"] == 32 and 4800 < epsilons["appearance"] < 4900
    assert epsilons["lifetime"] == plan["feature_epsilon"] == pytest.approx(32 * 15 * 3600 * plan["feature_hours"])
    smaller_plan = await run_command_async(tmp_path, "budget", "plan", "--hours-per-day", 4, "--json")
    assert plan["feature_epsilon"] / 6 < smaller_plan["feature_epsilon"] < plan["feature_epsilon"] / 5  # with forfeits
    assert smaller_plan["monthly_bytes"]["releases"] == pytest.approx(plan["monthly_bytes"]["releases"] / 6)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["budget", "raise", "bus-1", "--reason", "none"], "give a new total"),
        (["budget", "raise", "--lifetime-years", "5", "--reason", "upgrade"], "--csv and --all"),
        (["enroll", "local", "bus-1", "--feature-rho", "3000"], "--feature-epsilon"),
        (["budget", "raise", "--all", "--fps", "5", "--lifetime-years", "5", "--reason", "none"], "name the devices"),
        (["budget", "show", "ferry"], "device ferry is not enrolled"),
        (["enroll", "local", "bus-1", "--fps", "nan"], "fps = nan"),
        (["enroll", "request", "../bus"], "'../bus'"),
        (["enroll", "sign", "dpsplit.toml"], "dpsplit.toml: not a valid certificate request"),
        (["enroll", "install", "dpsplit.toml"], "dpsplit.toml: not a valid credential bundle"),
    ],
)
async def test_invalid_input_names_its_cause(operator_directory, arguments, message):
    assert message in await run_command_async(operator_directory, *arguments, expected_status=2)
