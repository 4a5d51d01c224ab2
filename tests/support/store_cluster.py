"""Store members as real processes, and a write load that checks what they acknowledged."""

import asyncio
import contextlib
import multiprocessing
import os
import resource
import shutil
import signal
import stat
import subprocess

import uvloop

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.protocol.identity import Role
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.interface import ABSENT_REVISION, Transaction
from dpsplit.store.server import initialize_store, run_store
from dpsplit.transport.runtime import Runtime
from tests.support.deployment import wait_until

_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload([__name__])


def _run_member(configuration, name, connection, signals_by_event, max_file_bytes, first_event, etcd_setup):
    os.setpgid(0, 0)
    etcd_options, os.environ["PATH"] = etcd_setup
    if etcd_options:
        from dpsplit.store.etcd import process

        process._FIXED_OPTIONS.update(etcd_options)
    if max_file_bytes:
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, resource.RLIM_INFINITY))

    def observe_event(event):
        nonlocal first_event
        connection.send(event.name)
        first_event = None if event.name == first_event else first_event
        if first_event is None and event.name in signals_by_event:
            os.killpg(0, signals_by_event.pop(event.name))

    async def serve_until_parent_exits():
        asyncio.get_running_loop().add_reader(connection.fileno(), os.killpg, 0, signal.SIGKILL)
        await run_store(Runtime(configuration, Role.STORE, name, on_event=observe_event))

    try:
        uvloop.run(serve_until_parent_exits())
    except DpsplitError as error:
        connection.send(f"error: {error}")


class MemberProcess:
    run_member = staticmethod(_run_member)

    def __init__(self, deployment, name):
        self.name = name
        self.directory = deployment.build_runtime(Role.STORE, name).data_directory
        self._configuration = deployment.configuration
        self.process = None
        self.snapshot_count = None  # a small value lets a short test restart from etcd snapshots
        self.etcd_options = {}
        self.program_directory = None  # searched first for etcd
        initialize_store(self._configuration, name)

    def start(self, signals_by_event=None, max_file_bytes=None, first_event=None):
        """The member's process group receives `signals_by_event[event]` at that event, from `first_event` on."""
        self._connection, child_connection = _CONTEXT.Pipe()
        self._events = []
        arguments = self._configuration, self.name, child_connection, signals_by_event or {}, max_file_bytes
        options = self.etcd_options | ({"snapshot-count": self.snapshot_count} if self.snapshot_count else {})
        search_path = ":".join(filter(None, [self.program_directory, *os.get_exec_path()]))
        self.process = _CONTEXT.Process(target=self.run_member, args=(*arguments, first_event, (options, search_path)))
        self.process.start()

    def get_events(self):
        with contextlib.suppress(EOFError, ConnectionError):
            while self._connection.poll():
                self._events.append(self._connection.recv())
        return self._events

    def is_ready(self):
        return self.process.is_alive() and Ready.name in self.get_events()

    def send_signal(self, signal_number):
        try:
            os.killpg(self.process.pid, signal_number)
        except ProcessLookupError:
            if self.process.is_alive():  # it has not created its process group yet
                os.kill(self.process.pid, signal_number)

    async def kill(self):
        """Kill the server alone, and wait until it and its child have released the directory."""
        if self.process:
            self.process.kill()
            await wait_until(lambda: not self.process.is_alive() and is_unlocked(self.directory))

    async def copy_disk(self, destination):
        if self.process:
            self.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.05)
        shutil.rmtree(destination, ignore_errors=True)
        shutil.copytree(self.directory, destination, ignore=_list_sockets, copy_function=_copy_sparse_file)
        if self.process:
            self.send_signal(signal.SIGCONT)
        return destination

    def replace_disk(self, source=None):
        if self.directory.exists():  # absent if the previous wipe was a moment ago
            shutil.rmtree(self.directory)
        if source:
            shutil.copytree(source, self.directory, copy_function=_copy_sparse_file)


def is_unlocked(directory):
    if not directory.exists():
        return True
    try:
        with MemberDirectory(directory).hold_lock():
            return True
    except DpsplitError:
        return False


def _list_sockets(directory, names):
    return [name for name in names if stat.S_ISSOCK(os.lstat(f"{directory}/{name}").st_mode)]


def _copy_sparse_file(source, destination):
    """etcd preallocates 64 MB for each log file."""
    subprocess.run(["cp", "--sparse=always", source, destination], check=True)


@contextlib.asynccontextmanager
async def manage_members(deployment):
    """Yield the initialised members, not yet started, and kill them at the end of the block."""
    members = [MemberProcess(deployment, member.name) for member in deployment.configuration.store.members]
    try:
        yield members
    finally:
        for member in members:
            await member.kill()


async def start_members(members):
    for member in members:
        member.start()
    await wait_until_ready(members)


async def wait_until_ready(members):
    await wait_until(lambda: all(member.is_ready() for member in members), timeout_s=120)


class CounterLoad:
    """Increments counters by compare-and-swap. Every read must lie between the acknowledged and the attempted value."""

    def __init__(self, store, counter_count=32):
        self.acknowledged_count = 0
        self._counts = [0] * counter_count
        self._tasks = [asyncio.create_task(self._increment_counter(store, index)) for index in range(counter_count)]

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        for task in self._tasks:
            task.cancel()
        for error in await asyncio.gather(*self._tasks, return_exceptions=True):
            if isinstance(error, Exception):
                raise error

    async def wait_for_progress(self, increment_count=3):
        """Return once every counter has been read, checked and incremented `increment_count` times."""
        first_counts = list(self._counts)

        def has_progressed():
            assert not any(task.done() and task.result() for task in self._tasks)
            return all(
                count - first >= increment_count for count, first in zip(self._counts, first_counts, strict=True)
            )

        await wait_until(has_progressed, timeout_s=120)

    async def _increment_counter(self, store, index):
        key, attempted_count = f"accounts/{index}", 0
        while True:
            try:
                value, revision = await store.get_entry(key) or (b"0", ABSENT_REVISION)
                assert self._counts[index] <= int(value) <= attempted_count, f"{key} is {value}: {self._counts[index]}"
                self._counts[index], attempted_count = int(value), int(value) + 1
                if await store.commit_transaction(Transaction({key: revision}, {key: b"%d" % attempted_count})):
                    self._counts[index] = attempted_count
                    self.acknowledged_count += 1
            except UnavailableError:
                await asyncio.sleep(0.02)
