"""The revocations, switches, credentials and bundles that releases 0.1 and 0.2 have written stay in force."""

import contextlib
import json

import pytest

from tests.support.command import run_command, run_init_command, start_command, wait_for_text
from tests.support.releases import FIRST_RELEASE_COMMIT, SECOND_RELEASE_COMMIT, extract_release


def test_unsigned_bundle_of_the_first_release_installs_after_a_renewal(tmp_path):
    directory, earlier = tmp_path / "fleet", extract_release(FIRST_RELEASE_COMMIT, tmp_path)
    run_init_command(directory, **earlier)
    with start_command("up", directory, log_path=tmp_path / "up.log", **earlier):
        wait_for_text(tmp_path / "up.log", "are ready")
        run_command("enroll", "request", "camera", cwd=directory, **earlier)
        run_command("enroll", "sign", "camera.csr", cwd=directory, **earlier)
    assert "enroll renew" in run_command("enroll", "install", "camera.bundle", cwd=directory, expected_status=2).stderr
    run_command("enroll", "renew", "camera.bundle", cwd=directory)
    assert "device camera" in run_command("enroll", "install", "camera.bundle", cwd=directory).stdout


@pytest.mark.parametrize("store_kind", ["sqlite", "etcd"])
def test_revocations_and_a_half_finished_rotation_survive_the_upgrade(tmp_path, store_kind):
    directory, earlier = tmp_path / "fleet", extract_release(SECOND_RELEASE_COMMIT, tmp_path)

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

    run_init_command(directory, "--detection-only", "--store", store_kind, **earlier)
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
