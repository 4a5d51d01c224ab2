"""Where the approval key is, and what the privacy report says about it."""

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
from dpsplit.trust.approval_key import format_public_key, get_user_key_directory, load_approval_key
from tests.support.command import run_command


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
    error = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    with (
        mock.patch.object(initialization, "initialize_store", side_effect=error),
        pytest.raises(OSError, match="No space"),
    ):
        initialization.initialize_deployment(tmp_path, initialization.build_deployment_table())
    assert not (tmp_path / "authority").exists()
    run_command("init", tmp_path, "--key-directory", tmp_path / "approval")


def test_init_works_on_a_file_system_without_links(tmp_path):
    error = PermissionError(errno.EPERM, os.strerror(errno.EPERM))
    with mock.patch.object(Path, "symlink_to", side_effect=error), mock.patch.object(os, "link", side_effect=error):
        initialization.initialize_deployment(tmp_path, initialization.build_deployment_table())
    assert (tmp_path / "dpsplit.toml").exists()


# Kills a child at the nth change of the file system, for each n, and repeats its call in the same directory.
KILL_SCRIPT = """
import itertools, os, sys
from pathlib import Path
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.trust.approval_key import format_public_key, load_approval_key

def kill_at_change(event, _):
    if event in ("os.mkdir", "os.rename", "os.remove", "os.rmdir", "os.symlink") and next(change_indexes) == index:
        os.kill(os.getpid(), 9)

table = build_deployment_table()
for index in itertools.count():
    directory, change_indexes, statuses = Path(sys.argv[1], str(index)), itertools.count(), []
    while len(statuses) < 2 and not (directory / "dpsplit.toml").exists():  # the second is killed in its clean-up
        if not (process_id := os.fork()):
            sys.addaudithook(kill_at_change)
            initialize_deployment(directory, table)
            os._exit(0)
        statuses.append(os.waitpid(process_id, 0)[1])
    assert set(statuses) <= {0, 9}, statuses
    if not (directory / "dpsplit.toml").exists():
        initialize_deployment(directory, table)
    assert format_public_key(load_approval_key(directory / "approval")) in (directory / "dpsplit.toml").read_text()
    assert len(list(directory.glob("authority/certified-1/operator/operator/*"))) == 1
    if statuses == [0]:
        print(index)
        break
"""


@pytest.mark.slow
def test_init_can_be_repeated_after_a_kill(tmp_path):
    result = subprocess.run([sys.executable, "-c", KILL_SCRIPT, tmp_path], capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    assert int(result.stdout) > 50


def test_repeated_init_deletes_no_store_of_another_deployment(tmp_path):
    table = initialization.build_deployment_table() | {"data_directory": str(tmp_path / "data")}
    with mock.patch.object(initialization, "initialize_store", side_effect=OSError), pytest.raises(OSError):
        initialization.initialize_deployment(tmp_path / "interrupted", table)
    initialization.initialize_deployment(tmp_path / "complete", table)
    (tmp_path / "complete/dpsplit.toml").unlink()
    for name in "interrupted", "complete":
        with pytest.raises(InvalidInputError, match="never replaces"):
            initialization.initialize_deployment(tmp_path / name, table)
    assert list((tmp_path / "data/store/store-0").iterdir())
