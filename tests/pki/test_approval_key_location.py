"""Where the approval key is, and what the privacy report says about it."""

import contextlib
import errno
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.launcher import initialization
from dpsplit.pki.approval_key import format_public_key, get_user_key_directory, load_approval_key
from tests.support.command import run_command
from tests.support.open_bugs import OpenBugError, expect_open_bug


async def test_privacy_report_names_an_approval_key_in_the_deployments_directory(fleet, tmp_path):
    report = await fleet.run_command("privacy-report", "--json", "--output", "report.html")
    assert "on no server" not in str(report["claims"])
    for text in str(report["warnings"]), (fleet.directory / "report.html").read_text():
        assert "approval key is still in" in text
    (fleet.directory / "approval").rename(tmp_path / "approver")
    assert not (await fleet.run_command("privacy-report", "--json"))["warnings"]


async def test_privacy_report_names_the_users_approval_key_on_a_machine_with_servers(fleet):
    key_directory = get_user_key_directory(fleet.configuration.approval.public_key)
    shutil.move(fleet.directory / "approval", key_directory)
    assert str(key_directory) in str((await fleet.run_command("privacy-report", "--json"))["warnings"])


def test_init_leaves_no_approval_key_in_the_servers_directory(tmp_path):
    key_directory = Path(json.loads(run_command("init", tmp_path, "--json").stdout)["key_directory"])
    assert not (tmp_path / "approval/key.pem").exists()
    content = (key_directory / "key.pem").read_bytes()
    assert not [path for path in tmp_path.rglob("*") if path.is_file() and content in path.read_bytes()]
    assert format_public_key(load_approval_key(key_directory)) in (tmp_path / "dpsplit.toml").read_text()


def test_init_refuses_a_default_key_directory_inside_the_deployment(tmp_path):
    directory = tmp_path / "home"
    environment = os.environ | {"XDG_STATE_HOME": str(directory / "state")}
    assert "--key-directory" in run_command("init", directory, env=environment, expected_status=2).stderr
    run_command("init", directory, "--key-directory", tmp_path / "key", env=environment)
    assert format_public_key(load_approval_key(tmp_path / "key")) in (directory / "dpsplit.toml").read_text()


def test_init_can_be_repeated_after_a_disk_error(tmp_path):
    table = initialization.build_deployment_table()
    error = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    with (
        mock.patch.object(initialization, "write_file_atomically", side_effect=error),
        pytest.raises(OSError, match="No space"),
    ):
        initialization.initialize_deployment(tmp_path, table)
    shutil.rmtree(tmp_path / "approval")  # which the command does not create
    run_command("init", tmp_path)


@pytest.mark.xfail(reason="bug 768: a killed init leaves directories that block its repeat", raises=OpenBugError)
def test_init_can_be_repeated_after_a_kill(tmp_path):
    script = (
        "import os, sys; from pathlib import Path; from dpsplit.launcher import initialization as module; "
        "module.write_file_atomically = lambda *_: os.kill(os.getpid(), 9); "
        "module.initialize_deployment(Path(sys.argv[1]), module.build_deployment_table())"
    )
    assert subprocess.run([sys.executable, "-c", script, tmp_path], check=False).returncode == -9
    shutil.rmtree(tmp_path / "approval")  # which the command does not create
    with contextlib.suppress(InvalidInputError):
        initialization.initialize_deployment(tmp_path, initialization.build_deployment_table())
    with expect_open_bug():
        assert (tmp_path / "dpsplit.toml").exists()
