import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
IMPORT_BLOCKER_SCRIPT = """
import importlib.metadata, sys
for module_name, distribution_names in importlib.metadata.packages_distributions().items():
    if {name.lower().replace("_", "-") for name in distribution_names} & set(sys.argv[1:]):
        sys.modules[module_name] = None
"""
CAMERA_SCRIPT = """
import dpsplit.api, dpsplit.device.source.preview, dpsplit.cli.main, dpsplit.device.camera.video_pipeline
import dpsplit.launcher.roles, dpsplit.trust.certificate_requests
dpsplit.cli.source_options.parse_source_argument("rtsp://127.0.0.1/street")
"""


def run_script(script, absent_names):
    command = [sys.executable, "-c", IMPORT_BLOCKER_SCRIPT + script, *absent_names]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.fixture
def absent_names():
    dependencies = tomllib.loads((REPOSITORY_DIRECTORY / "pyproject.toml").read_text())["project"]["dependencies"]
    _, *requirements = (REPOSITORY_DIRECTORY / "deploy" / "device-requirements.txt").read_text().splitlines()
    assert set(requirements) < set(dependencies)
    return [dependency.partition(">")[0] for dependency in dependencies if dependency not in requirements]


def test_camera_commands_import_only_the_device_requirements(absent_names):
    result = run_script(CAMERA_SCRIPT, absent_names)
    assert result.returncode == 0, result.stderr
    assert run_script(CAMERA_SCRIPT, ["pyyaml"]).returncode


def test_server_command_names_the_missing_module_without_a_traceback(tmp_path, absent_names):
    script = f"import dpsplit.cli.main; sys.argv[1:] = ['init', {str(tmp_path)!r}]; dpsplit.cli.main.main()"
    result = run_script(script, absent_names)
    assert result.returncode == 1
    assert result.stderr.startswith("error: this command needs the module ") and "`pip install .`" in result.stderr
