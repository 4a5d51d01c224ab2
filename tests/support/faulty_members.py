"""Replacements for `MemberProcess.run_member` that inject a fault into the member's process."""

import errno
import os
from unittest import mock

from dpsplit.store.etcd.directory import MemberDirectory
from tests.support.store_cluster import MemberProcess


def run_member_with_closed_peer_port(*arguments):
    """etcd binds another port than it advertises, so the leader cannot send it a snapshot."""
    with mock.patch("dpsplit.store.etcd.process.get_peer_address", return_value=("127.0.0.1", 0)):
        MemberProcess.run_member(*arguments)


def run_member_with_full_disk(*arguments):
    error = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    with mock.patch.object(MemberDirectory, "write_state", side_effect=error):
        MemberProcess.run_member(*arguments)


def run_member_with_little_space(*arguments):
    with mock.patch("shutil.disk_usage", return_value=mock.Mock(free=170 * 10**6)):
        MemberProcess.run_member(*arguments)


def run_member_with_full_host(*arguments):
    error = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    with mock.patch("dpsplit.store.etcd.inspection._copy_data", side_effect=error):
        run_member_with_full_disk(*arguments)
