"""Commands that root runs on a host must leave their files readable by the user that runs the service."""

import os

import pytest

from dpsplit.common.files import write_file_atomically
from dpsplit.counts.feed import database
from dpsplit.launcher.local_configuration import build_local_table, parse_table
from dpsplit.protocol.identity import Role
from dpsplit.store.server import initialize_store, reset_store
from dpsplit.trust import certificate_requests

SERVICE_USER_ID = 1234

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")


@pytest.mark.parametrize(
    ("directory_user_id", "file_user_id", "expected_user_id"),
    [(SERVICE_USER_ID, SERVICE_USER_ID, SERVICE_USER_ID), (SERVICE_USER_ID, 0, 0), (0, SERVICE_USER_ID, 0)],
)
def test_replaced_file_keeps_only_the_directory_owner(tmp_path, directory_user_id, file_user_id, expected_user_id):
    path = tmp_path / "certificate.pem"
    path.write_bytes(b"previous")
    os.chown(tmp_path, directory_user_id, -1)
    os.chown(path, file_user_id, -1)
    write_file_atomically(path, b"renewed")
    assert (path.read_bytes(), path.stat().st_uid, path.stat().st_mode & 0o777) == (b"renewed", expected_user_id, 0o600)


@pytest.mark.parametrize("store_kind", ["sqlite", "etcd"])
def test_reset_store_belongs_to_the_directory_owner(tmp_path, store_kind):
    configuration = parse_table(build_local_table(store_kind=store_kind), tmp_path)
    initialize_store(configuration, "store-0")
    directory = configuration.get_data_directory(Role.STORE, "store-0")
    os.chown(directory, SERVICE_USER_ID, -1)
    kept_path = reset_store(configuration, "store-0")
    assert {path.stat().st_uid for path in directory.iterdir() if path != kept_path} == {SERVICE_USER_ID}


def list_owners(directory):
    return {path.stat().st_uid for path in directory.rglob("*")}


@pytest.fixture
def host_configuration(tmp_path):
    """A host whose data and credential directories are lost."""
    (directory := tmp_path / "host").mkdir()
    os.chown(directory, SERVICE_USER_ID, -1)
    return parse_table(build_local_table(), directory)


def test_store_and_counts_in_new_directories_belong_to_the_service_user(tmp_path, host_configuration):
    with database.open_writer(source_path := tmp_path / "source" / "counts.sqlite"):
        database.write_backup(source_path, backup_path := tmp_path / "counts.backup")
    reset_store(host_configuration, "store-0")
    database.restore_backup(host_configuration.get_data_directory(Role.FEED, "feed") / "counts.sqlite", backup_path)
    assert list_owners(tmp_path / "host") == {SERVICE_USER_ID}


@pytest.mark.parametrize(("role", "expected_user_id"), [(Role.ACCOUNTANT, SERVICE_USER_ID), (Role.OPERATOR, 0)])
def test_new_credentials_belong_to_the_service_user_except_an_operators(
    tmp_path, deployment, host_configuration, role, expected_user_id
):
    (request_path := tmp_path / "new.csr").write_bytes(
        certificate_requests.create_request(host_configuration, role, name := f"{role.value}-0")[0]
    )
    applicants = certificate_requests.read_requests([request_path], role)
    certificate_requests.write_bundles(deployment.configuration, deployment.authority, [*applicants.values()], tmp_path)
    certificate_requests.install_bundle(host_configuration, tmp_path / f"{name}.bundle")
    assert list_owners(host_configuration.get_credentials_directory(role, name).parent) == {expected_user_id}
