"""The revocations, switches, credentials and bundles that release 0.2 has written stay in force."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import pytest

from tests.support.command import run_command, start_command, wait_for_text

SECOND_RELEASE_COMMIT = "8aa761b"


@pytest.mark.parametrize("store_kind", ["sqlite", "etcd"])
def test_revocations_and_a_half_finished_rotation_survive_the_upgrade(tmp_path, store_kind):
    archive = subprocess.check_output(["git", "archive", SECOND_RELEASE_COMMIT, "src"], cwd=Path(__file__).parents[2])
    subprocess.run(["tar", "--extract", "--directory", tmp_path], input=archive, check=True)
    directory, earlier = tmp_path / "fleet", {"env": os.environ | {"PYTHONPATH": str(tmp_path / "src")}}

    def run_line(line, **options):
        return run_command(*line.split(), cwd=directory, **options)

    @contextlib.contextmanager
    def run_servers(**options):
        with start_command("up", directory, log_path=tmp_path / "up.log", **options):
            wait_for_text(tmp_path / "up.log", "are ready")
            yield

    def read_statement():
        statement = json.loads(run_line("fleet show --json").stdout)
        names = ("revoked_device_count", "revoked_credential_count", "is_offloading_stopped")
        return {server["number"] for server in statement["servers"]}, [statement[name] for name in names]

    run_command("init", directory, "--detection-only", "--store", store_kind, **earlier)
    with run_servers(**earlier):
        for line in (
            "enroll local stolen",
            "enroll request camera",
            "enroll sign camera.csr",
            "revoke stolen",
            "offloading stop",
            "rotate start",
            "revoke monitor --role monitor",
        ):
            run_line(line, **earlier)
    run_line("enroll install camera.bundle")  # it is signed, but has no number
    with run_servers():
        assert read_statement()[0] == {0}
        # No statement is signed yet, and no server's credentials name the monitor.
        assert run_line("status", expected_status=1).stdout.count("is revoked") >= 4
        run_line("rounds pause")
        assert read_statement() == ({1}, [1, 1, True])
        run_line("rotate switch camera.bundle --force --yes")
    run_line("enroll install camera.bundle")
    with run_servers():
        assert read_statement() == ({2}, [1, 1, True])
