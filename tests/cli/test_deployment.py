import contextlib
import json
import re
import shutil
import subprocess
import sys
import tomllib
import typing
from pathlib import Path

import psutil
import pydantic
import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.deployment import Configuration, load_configuration
from dpsplit.launcher.initialization import build_deployment_table, format_configuration, initialize_deployment
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from tests.support.command import (
    read_results,
    replace_ports,
    run_command,
    run_init_command,
    start_command,
    wait_for_text,
)
from tests.support.video import OFFLOADED_DURATION_S, write_test_pattern

ROOT_DIRECTORY = Path(__file__).parents[2]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_keys(annotation):
    if isinstance(annotation, type) and issubclass(annotation, pydantic.BaseModel):
        for name, field in annotation.model_fields.items():
            yield name
            yield from list_keys(field.annotation)
    for argument in typing.get_args(annotation):
        yield from list_keys(argument)


def test_configuration_reference_names_every_key():
    documented_keys = set(
        re.findall(r"`\[*(?:\w+\.)?(\w+)\]*`", (ROOT_DIRECTORY / "docs/configuration.md").read_text())
    )
    assert set(list_keys(Configuration)) - documented_keys == set()


@pytest.mark.parametrize("options", [{}, {"edge_count": 3, "store_kind": "etcd"}, {"is_detection_only": True}])
def test_commented_configuration_reads_back_as_its_table(options):
    table = build_deployment_table(**options)
    assert tomllib.loads(format_configuration(table)) == table


@pytest.mark.parametrize("remaining_name", ["dpsplit.toml", "authority", "credentials", "data"])
def test_no_part_of_an_existing_deployment_is_replaced(tmp_path, remaining_name):
    initialize_deployment(tmp_path / "whole", build_deployment_table())
    (tmp_path / "part").mkdir()
    (tmp_path / "whole" / remaining_name).rename(tmp_path / "part" / remaining_name)
    files = read_files(tmp_path / "part")
    with pytest.raises(InvalidInputError, match="exists"):
        initialize_deployment(tmp_path / "part", build_deployment_table())
    assert read_files(tmp_path / "part") == files


def test_invalid_options_create_nothing(tmp_path):
    (tmp_path / "model.safetensors").write_text("no model")
    helper_table = {"aggregation_helper": {"name": "helper", "port": 1, "public_keys": "00:00"}}
    (tmp_path / "template.toml").write_text(format_configuration(build_deployment_table() | helper_table))
    for options, message in [
        (("--profile", "lax"), "privacy.profile = 'lax'"),
        (("--model", tmp_path / "model.safetensors"), "model.safetensors"),
        (("--from", tmp_path / "template.toml"), "dpsplit init-helper"),
    ]:
        assert message in run_command("init", tmp_path / "fleet", *options, expected_status=2).stderr
        assert not (tmp_path / "fleet").exists()


def test_detection_only_deployment_releases_a_recording_once(tmp_path):
    directory, log_path = tmp_path / "fleet", tmp_path / "up.log"
    run_init_command(directory, "--detection-only")
    assert load_configuration(directory).aggregation_helper is None
    video_path = write_test_pattern(tmp_path / "street.mp4", duration_s=OFFLOADED_DURATION_S)
    arguments = ("detect", video_path, "--config", directory)
    with start_command("up", directory, log_path=log_path) as process:
        wait_for_text(log_path, "servers are ready")
        servers = psutil.Process(process.pid).children(recursive=True)
        next(server for server in servers if server.name() == "accountant-0").kill()
        wait_for_text(log_path, "restarting: accountant")
        run_command("enroll", "local", "bus-1", "--config", directory)
        first, second = (
            json.loads(run_command(*arguments, "--output", tmp_path / "results.jsonl", "--json").stdout)
            for _ in range(2)
        )
    assert first["offloaded_count"] > 0
    assert second["local_counts"] == {"repeated_frame": 15 * OFFLOADED_DURATION_S}
    assert not any(server.is_running() for server in servers)


@pytest.mark.parametrize("has_operator_key", [False, True])
def test_rounds_are_off_until_another_party_operates_the_helper(tmp_path, has_operator_key):
    """With `has_operator_key`, the directory is as the first release's `init` left it: a helper without public keys."""
    directory, helper_directory, log_path = tmp_path / "fleet", tmp_path / "helper", tmp_path / "up.log"
    run_init_command(directory)
    assert not list(directory.glob("credentials/aggregation_helper"))
    configuration_path, port = directory / "dpsplit.toml", next(generate_free_ports())
    text = configuration_path.read_text()
    if has_operator_key:
        configuration_path.write_text(f'{text}\n[aggregation_helper]\nname = "helper-0"\nport = {port}\n')
        (directory / "authority/aggregation_helper.key").write_bytes(bytes(32))
    with start_command("up", directory, log_path=log_path):
        wait_for_text(log_path, "dpsplit init-helper")
        output = run_command("status", "--config", directory).stdout
        assert ("could unmask" if has_operator_key else "rounds are off") in output
        configuration_path.write_text(text + run_command("init-helper", helper_directory, "--port", port).stdout)
        run_command("enroll", "helper", "--config", directory)
    assert not (directory / "authority/aggregation_helper.key").exists()
    shutil.copy(configuration_path, helper_directory)
    public_files = Path("credentials/aggregation_helper/helper")
    shutil.copytree(directory / public_files, helper_directory / public_files, dirs_exist_ok=True)
    log_path, helper_log_path = tmp_path / "restarted.log", tmp_path / "helper.log"
    with (
        start_command("serve", "aggregation-helper", "--config", helper_directory, log_path=helper_log_path),
        start_command("up", directory, log_path=log_path),
    ):
        wait_for_text(helper_log_path, "is ready")
        wait_for_text(log_path, "servers are ready")
        status = json.loads(run_command("status", "--config", directory, "--json").stdout)
    assert "aggregation_helper" in [server["role"] for server in status["servers"]]
    assert status["rounds"]["is_leader"]


def test_documented_multi_host_deployment_serves_a_device(tmp_path):
    """Each server has a directory of its own, with only the files that docs/deployment.md copies to its host."""
    fleet_directory, helper_directory, device_directory = (tmp_path / name for name in ("fleet", "helper", "device"))
    helper_table = run_command("init-helper", helper_directory).stdout
    text = (ROOT_DIRECTORY / "deploy/dpsplit.toml").read_text() + helper_table
    text = re.sub(r'"([\w-]+\.example|0\.0\.0\.0)"', '"127.0.0.1"', text)
    (tmp_path / "template.toml").write_text(text.replace("worker_count = 4", "worker_count = 1"))
    replace_ports(tmp_path / "template.toml")
    run_command("init", fleet_directory, "--from", tmp_path / "template.toml")
    helper_secrets = {content for path, content in read_files(helper_directory).items() if "credentials" in path.parts}
    assert len(helper_secrets) == 2
    assert not helper_secrets & set(read_files(fleet_directory).values())
    assert not (fleet_directory / "authority/aggregation_helper.key").exists()
    configuration, log_paths = load_configuration(fleet_directory), []
    with contextlib.ExitStack() as stack:
        for role in (Role.AGGREGATION_HELPER, Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED, Role.EDGE):
            for endpoint in configuration.get_endpoints(role):
                directory = tmp_path / endpoint.name
                for parent in ("credentials", "data") if role is Role.STORE else ("credentials",):
                    part = Path(parent, role, endpoint.name)
                    shutil.copytree(fleet_directory / part, directory / part, dirs_exist_ok=True)
                shutil.copy(fleet_directory / "dpsplit.toml", directory)
                log_paths.append(directory / "server.log")
                stack.enter_context(start_command("serve", role, "--config", directory, log_path=log_paths[-1]))
        for log_path in log_paths:
            wait_for_text(log_path, "is ready")
        device_directory.mkdir()
        shutil.copy(fleet_directory / "dpsplit.toml", device_directory)
        run_command("enroll", "request", "bus-1", cwd=device_directory)
        run_command("enroll", "sign", device_directory / "bus-1.csr", cwd=fleet_directory)
        run_command("enroll", "install", fleet_directory / "bus-1.bundle", cwd=device_directory)
        video_path = write_test_pattern(tmp_path / "street.mp4", duration_s=OFFLOADED_DURATION_S)
        arguments = ("serve", "device", video_path)
        assert "['north', 'south']" in run_command(*arguments, cwd=device_directory, expected_status=2).stderr
        run_command(*arguments, "--edge", "south", "--output", "results.jsonl", cwd=device_directory)
    assert any(result["source"] == "offloaded" for result in read_results(device_directory / "results.jsonl"))
    shutil.rmtree(helper_directory / "data")
    assert (
        "store is missing" in run_command("serve", "aggregation-helper", cwd=helper_directory, expected_status=2).stderr
    )


def test_systemd_accepts_the_units(tmp_path):
    for path in (ROOT_DIRECTORY / "deploy").glob("*.service"):
        (tmp_path / path.name).write_text(
            path.read_text().replace("/opt/dpsplit/bin", str(Path(sys.executable).parent))
        )
    units = [tmp_path / "dpsplit-device.service", tmp_path / "dpsplit-server@edge.service"]
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert result.returncode == 0
    assert "dpsplit" not in result.stderr


def test_init_describes_the_caps_of_the_present_profiles(tmp_path):
    run_command("init", tmp_path / "fleet")
    assert "per frame: strict is 8, balanced is 32, accurate is 64." in (tmp_path / "fleet/dpsplit.toml").read_text()
