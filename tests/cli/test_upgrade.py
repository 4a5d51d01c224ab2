"""Release 0.1 creates and runs a deployment, which is then upgraded by the steps in CHANGELOG.md."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

import pytest
import safetensors.numpy

from tests.support.command import (
    read_results,
    replace_ports,
    run_command,
    run_init_command,
    start_command,
    wait_for_text,
)
from tests.support.releases import FIRST_RELEASE_COMMIT, extract_release
from tests.support.video import OFFLOADED_DURATION_S, write_test_pattern


def find_etcd_34_directory():
    for directory in os.get_exec_path():
        path = Path(directory, "etcd")
        if path.exists() and b"Version: 3.4." in subprocess.check_output([path, "--version"]):
            return directory
    pytest.skip("release 0.1 needs etcd 3.4 somewhere on PATH")


@pytest.fixture
def first_release_environment(tmp_path, store_kind):
    environment = extract_release(FIRST_RELEASE_COMMIT, tmp_path)["env"]
    directories = [find_etcd_34_directory()] if store_kind == "etcd" else []
    return environment | {"PATH": ":".join([*directories, *os.get_exec_path()])}


@contextlib.contextmanager
def run_servers(directory, prepare_servers=lambda: None, **options):
    with start_command("up", directory, log_path=directory / "up.log", **options) as process:
        prepare_servers()
        while "are ready" not in (directory / "up.log").read_text():
            assert process.poll() is None, (directory / "up.log").read_text()
            time.sleep(0.05)
        yield


def write_trained_model(source_path, path):
    with safetensors.safe_open(source_path, "numpy") as file:
        metadata = file.metadata()
    weights = safetensors.numpy.load_file(source_path)
    safetensors.numpy.save_file({name: value * 0.999 for name, value in weights.items()}, path, metadata)


@pytest.mark.parametrize(("store_kind", "has_trained_model"), [("sqlite", False), ("etcd", True)])
def test_deployment_of_the_first_release_keeps_every_charge_and_version(
    tmp_path, store_kind, has_trained_model, first_release_environment
):
    directory, first_release = tmp_path / "fleet", {"env": first_release_environment}
    seen_video = write_test_pattern(tmp_path / "seen.mp4", duration_s=1)
    new_video = write_test_pattern(tmp_path / "new.mp4", size="320x240", duration_s=OFFLOADED_DURATION_S)

    def run_json_command(*arguments, **options):
        return json.loads(run_command(*arguments, "--json", cwd=directory, **options).stdout)

    def detect_frames(video_path, *face_options, **options):
        output_path = tmp_path / "results.jsonl"
        output_path.unlink(missing_ok=True)
        arguments = (*face_options, "--config", directory, "--name", "bus", "--output", output_path)
        run_command("detect", video_path, *arguments, **options)
        return read_results(output_path)

    def read_state(**options):
        account_keys = ("device_id", "state", "feature_rho_spent", "feature_rho", "training_rho", "incarnation")
        accounts = run_json_command("budget", "show", "bus", "stolen", **options)["devices"]
        versions = run_json_command("models", "list", **options)["versions"]
        return (
            [[account[key] for key in account_keys] for account in accounts],
            {version["version"]: version["digest"] for version in versions},
        )

    def replace_model():
        if has_trained_model:
            wait_for_text(directory / "logs/coordinator-coordinator-0.log", "`dpsplit models import packaged`")
            run_json_command("models", "export", 2, "--output", "old.safetensors")
            assert (directory / "old.safetensors").read_bytes() == (tmp_path / "trained").read_bytes()
            run_json_command("models", "import", "packaged")

    run_init_command(directory, "--store", store_kind, **first_release)
    assert (directory / "authority/aggregation_helper.key").exists()  # which only release 0.1 creates
    with run_servers(directory, **first_release):
        run_json_command("enroll", "local", "bus", "stolen", **first_release)
        if has_trained_model:
            write_trained_model(tmp_path / "src/dpsplit/detector/packaged/balanced.safetensors", tmp_path / "trained")
            run_json_command("models", "import", tmp_path / "trained", **first_release)
        else:
            run_json_command("models", "rollback", 1, **first_release)
        detect_frames(seen_video, "--face-size", 16, **first_release)
        run_json_command("backup", "first.backup", **first_release)
        run_json_command("revoke", "stolen", **first_release)
        expected_accounts, expected_versions = read_state(**first_release)
    expected_accounts[0][1] = "closed"
    assert expected_accounts[0][2] > 0 and expected_accounts[1][1] == "revoked" and len(expected_versions) == 2

    with run_servers(directory, replace_model):
        accounts, versions = read_state()
        assert accounts == expected_accounts and versions.items() >= expected_versions.items()
        run_command("budget", "open", "--all", "--yes", cwd=directory)
        assert {result["reason"] for result in detect_frames(seen_video)} == {"repeated_frame"}
        results = detect_frames(new_video)
        assert {result["model_version"] for result in results if result["source"] == "offloaded"} == {max(versions)}
        run_command("feed", "init", cwd=directory)
    replace_ports(directory / "dpsplit.toml")

    result = run_json_command("restore", "first.backup")
    assert (result["device_count"], result["repeated_action_count"], result["max_training_charge"]) == (2, 2, 0)
    assert (result["repeated_model_count"], result["lost_model_count"]) == (has_trained_model, 0)
    with run_servers(directory):
        accounts, versions = read_state()
        assert "aggregation_helper.public_keys" in run_command("status", "--json", cwd=directory).stdout
    assert accounts[0][1:3] == ["active", expected_accounts[0][2]] and accounts[1][1] == "revoked"
    assert versions.items() >= expected_versions.items()
