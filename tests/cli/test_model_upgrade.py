"""Release 0.2 creates a deployment and commits models. This release keeps them all, and serves one that it can run."""

import json
import shutil

import pytest

from dpsplit.detector.model import load_packaged_model
from tests.cli.test_upgrade import run_servers, write_trained_model
from tests.support.approval import build_trained_model
from tests.support.command import run_command, run_init_command, wait_for_text
from tests.support.releases import SECOND_RELEASE_COMMIT, extract_release


@pytest.fixture
def second_release(tmp_path):
    return extract_release(SECOND_RELEASE_COMMIT, tmp_path)


def list_versions(directory, **options):
    rows = json.loads(run_command("models", "list", "--json", cwd=directory, **options).stdout)["versions"]
    return [(row["digest"], row.get("is_serving", False)) for row in rows]


def test_packaged_model_is_replaced_and_a_new_key_approves_a_later_one(tmp_path, second_release):
    directory, model = tmp_path / "fleet", build_trained_model()
    (tmp_path / "trained").write_bytes(model.content)
    run_init_command(directory, **second_release)
    with run_servers(directory, **second_release):
        expected_versions = [*list_versions(directory, **second_release), (load_packaged_model().digest.hex(), True)]
    with run_servers(directory):
        assert list_versions(directory) == expected_versions
        assert "serves after" in run_command("models", "import", tmp_path / "trained", cwd=directory).stdout
        assert "create-key" in run_command("models", "approve", cwd=directory, expected_status=2).stderr
    assert "was added to dpsplit.toml" in run_command("models", "create-key", cwd=directory).stderr
    with run_servers(directory):
        verdict = json.loads(run_command("models", "approve", "--withdraw-earlier", "--json", cwd=directory).stdout)
        assert (verdict["version"], verdict["serial"], verdict["faults"]) == (3, 5_000_000, [])
        assert list_versions(directory)[-1] == (model.digest.hex(), True)
        statement = json.loads(run_command("fleet", "show", "--json", cwd=directory).stdout)
        assert statement["min_approval_serial"] == verdict["serial"]


def test_custom_model_and_graphs_are_named_and_the_model_stays_exportable(tmp_path, second_release):
    directory, packaged_directory = tmp_path / "fleet", tmp_path / "src/dpsplit/detector/packaged"
    write_trained_model(packaged_directory / "moving/default.safetensors", tmp_path / "custom")
    run_init_command(directory, "--model", tmp_path / "custom", **second_release)
    with run_servers(directory, **second_release):
        expected_versions = list_versions(directory, **second_release)
    with run_servers(directory):
        wait_for_text(directory / "logs/coordinator-coordinator-0.log", "version 1 cannot run")
        assert "models import packaged" in run_command("status", "--json", cwd=directory, expected_status=1).stdout
        assert "models approve" not in run_command("status", cwd=directory, expected_status=1).stdout
        assert "fleet publish" in run_command("fleet", "show", cwd=directory).stderr
        assert list_versions(directory) == expected_versions
        run_command("models", "export", "--output", tmp_path / "exported", cwd=directory)
        assert "it serves\n" in run_command("models", "import", "packaged", cwd=directory).stdout
    assert (tmp_path / "exported").read_bytes() == (tmp_path / "custom").read_bytes()
    shutil.copytree(packaged_directory, tmp_path / "graphs")
    result = run_command("evaluate", "--graphs", tmp_path / "graphs", expected_status=2)
    assert "remove model.graph_directory" in result.stderr
