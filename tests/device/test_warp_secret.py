import tempfile
from pathlib import Path

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.device.camera.warp_secret import derive_warp_secret, load_temporary_warp_secret
from dpsplit.protocol.identity import Role
from tests.support.command import run_command
from tests.support.open_bugs import OpenBugError, expect_open_bug


def test_secret_of_an_enrolled_device_follows_its_key_and_not_the_bytes_of_its_file(deployment):
    paths = [deployment.build_runtime(Role.DEVICE, name).credentials.key_path for name in ("first", "second")]
    secret = derive_warp_secret(paths[0])
    paths[0].write_bytes(paths[0].read_bytes().replace(b"\n", b"\r\n"))
    assert secret == derive_warp_secret(paths[0]) != derive_warp_secret(paths[1])


def test_secret_depends_on_the_machine_only_if_the_operator_has_generated_the_key(deployment, tmp_path, monkeypatch):
    run_command("init", board_directory := tmp_path / "board")
    run_command("enroll", "request", "bus", "--config", board_directory, "--output-dir", board_directory)
    operator_key_path = deployment.build_runtime(Role.DEVICE, "first").credentials.key_path
    monkeypatch.setattr("dpsplit.device.camera.warp_secret.MACHINE_ID_PATH", machine_id_path := tmp_path / "machine-id")
    for key_path, expected_count in ((operator_key_path, 2), (board_directory / "credentials/device/bus/key.pem", 1)):
        secrets = set()
        for machine_id in ("a" * 32, "b" * 32, "a" * 32 + "\n"):
            machine_id_path.write_text(machine_id)
            secrets.add(derive_warp_secret(key_path))
        assert len(secrets) == expected_count


@pytest.fixture
def key_path(deployment, monkeypatch):
    monkeypatch.setattr("dpsplit.device.camera.warp_secret._find_file_system", lambda _: "ext4")
    return deployment.build_runtime(Role.DEVICE, "bus").credentials.key_path


def test_operator_cannot_compute_the_secret_of_a_board_from_its_image(key_path, tmp_path):
    (copy_path := tmp_path / "operator-copy.pem").write_bytes(key_path.read_bytes())
    board_secret, operator_secret = map(derive_warp_secret, (key_path, copy_path))
    assert operator_secret != board_secret == derive_warp_secret(key_path)


def test_damaged_salt_is_never_replaced(key_path):
    derive_warp_secret(key_path)
    salt_path = key_path.with_name("warp-salt-1")
    assert salt_path.stat().st_mode & 0o077 == 0
    salt_path.write_bytes(b"short")
    with pytest.raises(InvalidInputError, match="32 bytes, got 5"):
        derive_warp_secret(key_path)


def test_board_that_forgets_its_files_keeps_one_secret_and_warns(deployment, caplog):
    content, secrets = deployment.build_runtime(Role.DEVICE, "bus").credentials.key_path.read_bytes(), set()
    for _ in range(2):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory_name:
            (path := Path(directory_name, "key.pem")).write_bytes(content)
            secrets.add(derive_warp_secret(path))
    assert len(secrets) == 1 and "its file system is tmpfs" in caplog.text


@pytest.mark.xfail(reason="bug 317: a board that keeps no file has no secret beyond its image", raises=OpenBugError)
def test_operator_cannot_compute_the_secret_of_a_read_only_board(key_path, tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.camera.warp_secret._find_file_system", lambda _: "overlay")
    (copy_path := tmp_path / "operator-copy.pem").write_bytes(key_path.read_bytes())
    board_secret, operator_secret = map(derive_warp_secret, (key_path, copy_path))
    with expect_open_bug():
        assert operator_secret != board_secret


def test_renewal_keeps_the_secret(tmp_path):
    run_command("init", tmp_path)
    certificate_path = next(tmp_path.glob("credentials/edge/*/certificate.pem"))
    certificate, secret = certificate_path.read_bytes(), derive_warp_secret(certificate_path.with_name("key.pem"))
    run_command("enroll", "renew", "--config", tmp_path)
    assert certificate_path.read_bytes() != certificate
    assert derive_warp_secret(certificate_path.with_name("key.pem")) == secret


def test_temporary_clusters_share_one_private_secret_and_never_replace_a_damaged_one(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    assert load_temporary_warp_secret() == load_temporary_warp_secret()
    [path] = (tmp_path / "dpsplit").iterdir()
    assert path.stat().st_mode & 0o077 == 0
    path.write_bytes(b"short")
    with pytest.raises(InvalidInputError, match="32 bytes, got 5"):
        load_temporary_warp_secret()
    monkeypatch.setenv("XDG_STATE_HOME", str(path))
    with pytest.raises(InvalidInputError, match="set XDG_STATE_HOME"):
        load_temporary_warp_secret()
