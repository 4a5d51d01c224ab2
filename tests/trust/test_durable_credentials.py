"""Every key, and each directory entry that leads to it, is synchronised before the command that creates it returns."""

import os
import stat

import pytest

from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table, parse_table
from dpsplit.protocol.identity import Role
from dpsplit.trust.authority import Authority
from dpsplit.trust.certificate_requests import create_request
from dpsplit.trust.helper_keys import initialize_helper

OPERATIONS = {
    "enroll local": lambda path: Authority.create(path / "authority").issue_credentials(path / "a/b", Role.DEVICE, "b"),
    "enroll request": lambda path: create_request(parse_table(build_local_table(), path), Role.DEVICE, "b"),
    "init": lambda path: initialize_deployment(path, build_deployment_table()),
    "init with etcd": lambda path: initialize_deployment(path, build_deployment_table(store_kind="etcd")),
    "init-helper": lambda path: initialize_helper(path, "helper"),
}


def read_inode_state(path_or_descriptor):
    status = os.stat(path_or_descriptor)  # noqa: PTH116
    if not stat.S_ISDIR(status.st_mode):
        return status.st_ino, status.st_size
    return status.st_ino, frozenset((entry.name, entry.inode()) for entry in os.scandir(path_or_descriptor))


@pytest.mark.parametrize("operation_name", OPERATIONS)
def test_new_files_and_directories_are_synchronized(tmp_path, monkeypatch, operation_name):
    durable_states, synchronize_descriptor = set(), os.fsync

    def record_synchronization(descriptor):
        durable_states.add(read_inode_state(descriptor))
        synchronize_descriptor(descriptor)

    monkeypatch.setattr(os, "fsync", record_synchronization)
    OPERATIONS[operation_name](tmp_path / "deployment")
    assert list(tmp_path.rglob("key.pem"))
    assert [path for path in (tmp_path, *tmp_path.rglob("*")) if read_inode_state(path) not in durable_states] == []
