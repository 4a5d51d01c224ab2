"""Power losses of the etcd members under load. journal/unmodified-etcd.md has the results.

Each member has its own ext4 image. In every other trial one member is down beforehand, and one of the two that
acknowledged the last writes also loses its disk. Run as root, in a mount namespace of its own:
    unshare --mount python -m experiments.store.power_loss TRIAL_COUNT [no_fsync | no_second_write]
The last argument selects a negative control, which must lose writes.
"""

import asyncio
import os
import signal
import sys
import tempfile
from pathlib import Path

import uvloop

from dpsplit.protocol.identity import Role
from dpsplit.store.interface import Transaction
from dpsplit.transport.rpc_client import retry_unavailable
from experiments.power_loss import run_command, shut_down_file_system
from tests.support.deployment import Deployment
from tests.support.store import open_store
from tests.support.store_cluster import CounterLoad, MemberProcess, _run_member, manage_members, start_members


def run_member(*arguments):
    from dpsplit.store.etcd import backend, process

    if "no_fsync" in sys.argv:
        process._FIXED_OPTIONS["unsafe-no-fsync"] = "true"
    if "no_second_write" in sys.argv:
        backend.EtcdBackend._make_durable = lambda *_: asyncio.sleep(0)
    _run_member(*arguments)


def mount_image(directory):
    run_command("mount -o loop,commit=600,noauto_da_alloc", directory.with_suffix(".img"), directory)


def discard_unsynchronized_writes(directory):
    shut_down_file_system(directory)
    run_command("umount", directory)
    mount_image(directory)


async def run_trials(deployment, trial_count):
    MemberProcess.run_member = staticmethod(run_member)
    async with manage_members(deployment) as members, open_store(deployment, Role.ACCOUNTANT) as store:
        await start_members(members)
        async with CounterLoad(store) as load:
            for index in range(trial_count):
                if index % 2:
                    await members[index % 3].kill()
                await load.wait_for_progress(10)
                last_write = Transaction({}, {f"accounts/last-{index}": b""})
                await retry_unavailable(lambda transaction=last_write: store.commit_transaction(transaction))
                for member in members:
                    member.send_signal(signal.SIGKILL)
                for member in members:
                    await member.kill()
                    discard_unsynchronized_writes(member.directory)
                if index % 2:
                    run_command("find", members[(index + 1) % 3].directory, "-mindepth", "1", "-delete")
                await start_members(members)
                await load.wait_for_progress(1)
                assert await retry_unavailable(lambda key=f"accounts/last-{index}": store.get_entry(key))
                print(index, load.acknowledged_count, flush=True)
    await deployment.close()


def main():
    if Path("/proc/self/ns/mnt").samefile(f"/proc/{os.getppid()}/ns/mnt"):
        sys.exit("run this under `unshare --mount`")
    with tempfile.TemporaryDirectory() as name:
        deployment = Deployment(Path(name), store_kind="etcd")
        configuration = deployment.configuration
        directories = [
            configuration.get_data_directory(Role.STORE, member.name) for member in configuration.store.members
        ]
        for directory in directories:
            directory.mkdir(parents=True)
            run_command("mkfs.ext4 -q", directory.with_suffix(".img"), "2G")
            mount_image(directory)
        try:
            uvloop.run(run_trials(deployment, int(sys.argv[1])))
        finally:
            run_command("umount --lazy", *directories)


if __name__ == "__main__":
    main()
