import importlib.metadata
import subprocess
import sys

import pytest

from dpsplit.common.version import compute_content_digest, get_software_version
from tests.support.command import run_command


def test_version_is_the_installed_one():
    assert run_command("--version").stdout == f"dpsplit {get_software_version()}\n"
    assert get_software_version().startswith(importlib.metadata.version("dpsplit") + "+")


def test_version_changes_with_the_code(tmp_path):
    (tmp_path / "module.py").write_text("value = 1")
    digest = compute_content_digest(tmp_path)
    (tmp_path / "module.pyc").write_text("cache")
    assert compute_content_digest(tmp_path) == digest
    (tmp_path / "module.py").write_text("value = 2")
    assert compute_content_digest(tmp_path) != digest


def test_repeated_option_is_refused():
    result = run_command("epsilon", "--rho", "1", "--delta", "1e-6", "--rho=2", expected_status=2)
    assert result.stderr == "error: --rho takes one value, but is given 2 times\n"
    assert "--line or --zone takes" in run_command("counts", "--line", "a", "--zone", "b", expected_status=2).stderr


def test_templates_are_exported_and_replace_no_edited_file(tmp_path, pytestconfig):
    for _ in range(2):
        run_command("export-templates", tmp_path / "etc")
    expected = {path.name: path.read_bytes() for path in (pytestconfig.rootpath / "deploy").iterdir()}
    assert {path.name: path.read_bytes() for path in (tmp_path / "etc").iterdir()} == expected
    (tmp_path / "etc/dpsplit.toml").write_text("edited")
    assert "dpsplit.toml exists" in run_command("export-templates", tmp_path / "etc", expected_status=2).stderr
    assert (tmp_path / "etc/dpsplit.toml").read_text() == "edited"


def test_help_has_no_markup_escapes():
    help_text = run_command("detect", "--help").stdout
    assert "[default" in help_text
    assert "\\" not in help_text


@pytest.mark.parametrize(
    "arguments", [("counts", "--csv"), ("privacy-report", "--output"), ("calibrate", "street.mp4", "--output")]
)
def test_a_directory_is_refused_as_an_output_file(arguments, tmp_path):
    assert "is a directory" in run_command(*arguments, ".", expected_status=2, cwd=tmp_path).stderr


def test_the_list_of_commands_imports_no_numba():
    """That import adds over a second to every command."""
    program = "import sys, dpsplit.cli.main; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 0
