"""Replacements for `MemberProcess.run_member` that inject a fault into the member's process."""

import asyncio
import errno
import os
import shutil
from unittest import mock

from dpsplit.store.etcd import inspection, process, supervisor
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.etcd.member import LocalMember
from tests.support.store_cluster import MemberProcess


def run_member_with_closed_peer_port(*arguments):
    """The member binds another port than it advertises, so the leader cannot send it a snapshot."""
    with mock.patch("dpsplit.store.etcd.peer_guard.get_peer_address", return_value=("127.0.0.1", 0)):
        MemberProcess.run_member(*arguments)


def run_member_with_full_disk(*arguments):
    error = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    with mock.patch.object(MemberDirectory, "write_state", side_effect=error):
        MemberProcess.run_member(*arguments)


def run_member_with_little_space(*arguments):
    with mock.patch("shutil.disk_usage", return_value=mock.Mock(free=170 * 10**6)):
        MemberProcess.run_member(*arguments)


def run_member_with_full_host(*arguments):
    """Only the file system in memory has free space."""
    copy_data, get_disk_usage = inspection._copy_data, shutil.disk_usage

    def copy_to_memory_only(path, copy_path):
        if not copy_path.is_relative_to("/dev/shm"):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        copy_data(path, copy_path)

    def get_usage(path):
        return get_disk_usage(path) if str(path).startswith("/dev/shm") else mock.Mock(free=0)

    with mock.patch.object(inspection, "_copy_data", copy_to_memory_only), mock.patch("shutil.disk_usage", get_usage):
        run_member_with_full_disk(*arguments)


def run_member_with_full_host_and_memory(*arguments):
    with mock.patch.object(inspection, "_copy_data", side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))):
        run_member_with_full_disk(*arguments)


def run_member_with_slow_copy(*arguments):
    """The member inspects a copy. `cp` takes 6 s, and the timeouts for an empty store are 5 s."""
    build_child_command = process.build_child_command

    def build_slow_command(*command):
        prefix = ("sh", "-c", 'sleep 6 && exec "$@"', "sh") if command[0] == "cp" else ()
        return build_child_command(*prefix, *command)

    with (
        mock.patch.multiple(process, build_child_command=build_slow_command, _PROGRAM_TIMEOUT_S=5),
        mock.patch.object(supervisor, "START_TIMEOUT_S", 5),
        mock.patch.object(LocalMember, "_open_own_disk", return_value=None),
    ):
        MemberProcess.run_member(*arguments)


def run_member_with_start_events(configuration, name, connection, *arguments):
    """Each start of etcd is reported as the event `etcd_started`."""
    initialize = process.EtcdProcess.__init__

    def report_start(*arguments):
        connection.send("etcd_started")
        initialize(*arguments)

    with mock.patch.object(process.EtcdProcess, "__init__", report_start):
        MemberProcess.run_member(configuration, name, connection, *arguments)


def run_member_with_switchable_latency(*arguments):
    """Once its data directory has a file named `slow`, each call of the supervisor takes 0.3 s longer."""
    watch_link_latency = supervisor.watch_link_latency

    async def watch_delayed_link(runtime, member):
        async def call_after_delay(*arguments, **options):
            await asyncio.sleep(0.3 * (runtime.data_directory / "slow").exists())
            return await call_method(*arguments, **options)

        call_method, runtime.client.call_method = runtime.client.call_method, call_after_delay
        await watch_link_latency(runtime, member)

    with mock.patch.object(supervisor, "watch_link_latency", watch_delayed_link):
        MemberProcess.run_member(*arguments)
