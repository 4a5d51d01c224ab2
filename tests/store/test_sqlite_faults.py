"""The SQLite store under kills, a full disk and a wrong file."""

import asyncio
import contextlib
import os
import resource
import sqlite3
import threading

import pytest

from dpsplit.common.errors import ConflictError, InvalidInputError, UnavailableError
from dpsplit.monitoring.status import StatusPoller
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import Transaction
from dpsplit.store.server import initialize_store, reset_store, run_store
from dpsplit.store.service import StoreService
from dpsplit.store.sqlite_backend import DATABASE_FILE_NAME, SqliteBackend
from tests.support.store import open_store, serve_account_roles
from tests.support.store_cluster import CounterLoad, manage_members, start_members, wait_until_ready


async def test_kill_loses_no_acknowledged_write(deployment):
    async with manage_members(deployment) as members, open_store(deployment) as store, CounterLoad(store) as load:
        for _ in range(4):
            await start_members(members)
            await load.wait_for_progress(20)
            await members[0].kill()


async def test_full_disk_refuses_writes_and_loses_nothing(deployment):
    async with manage_members(deployment) as (member,), open_store(deployment) as store:
        member.start(max_file_bytes=2**20)
        await wait_until_ready([member])
        values = {}
        with pytest.raises(UnavailableError, match=f"{DATABASE_FILE_NAME}.*free space"):
            for index in range(100):
                puts = {f"key/{index:03d}": os.urandom(50_000)}
                await store.commit_transaction(Transaction({}, puts))
                values |= puts
        assert values
        assert {key: entry.value for key, entry in (await store.scan_prefix("key/")).items()} == values
        resource.prlimit(member.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        assert await store.commit_transaction(Transaction({}, {"key/later": b"x"}))
        await member.kill()
        await start_members([member])
        assert {key: entry.value for key, entry in (await store.scan_prefix("key/")).items()} == values | {
            "key/later": b"x"
        }


async def test_hung_disk_is_named_and_no_other_server_is_blamed(deployment, monkeypatch):
    is_released, write_batches = threading.Event(), SqliteBackend._write_batches
    async with serve_account_roles(deployment):
        monkeypatch.setattr(
            SqliteBackend, "_write_batches", lambda *values: is_released.wait() and write_batches(*values)
        )
        try:
            status = await StatusPoller(deployment.build_runtime(Role.MONITOR)).poll_servers()
        finally:
            is_released.set()
    errors = {server["role"]: server["error"] for server in status["servers"]}
    assert "check its disk" in errors["store"]
    assert all("store" in (errors[role] or "store") for role in ("accountant", "coordinator")), errors


async def test_missing_store_is_not_created(deployment):
    runtime = deployment.build_runtime(Role.STORE)
    runtime.data_directory.mkdir(parents=True)
    with pytest.raises(InvalidInputError, match="the store is missing"):
        await run_store(runtime)
    assert not any(runtime.data_directory.iterdir())


async def test_existing_store_is_not_initialised_again(deployment):
    initialize_store(deployment.configuration, "store-0")
    with pytest.raises(InvalidInputError, match="empty directory"):
        initialize_store(deployment.configuration, "store-0")


async def test_file_of_another_format_is_refused(deployment):
    runtime = deployment.build_runtime(Role.STORE)
    initialize_store(deployment.configuration, runtime.name)
    path = runtime.data_directory / DATABASE_FILE_NAME
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(InvalidInputError, match="version 1 or lower, got format version 2"):
        await run_store(runtime)
    for content, message in (b"", "must be 1, got 0"), (b"text" * 100, "not a database"):
        path.write_bytes(content)
        with pytest.raises(InvalidInputError, match=message):
            await run_store(runtime)


async def test_starting_store_is_not_reset(deployment, monkeypatch):
    async def wait_before_listening(service):
        is_starting.set()
        await asyncio.Event().wait()

    is_starting, runtime = asyncio.Event(), deployment.build_runtime(Role.STORE)
    monkeypatch.setattr(StoreService, "check_witness", wait_before_listening)
    monkeypatch.setattr("dpsplit.store.server._EXIT_TIMEOUT_S", 0, raising=False)
    initialize_store(deployment.configuration, runtime.name)
    async with asyncio.TaskGroup() as task_group:
        task = task_group.create_task(run_store(runtime))
        await is_starting.wait()
        with pytest.raises(ConflictError, match="stop it first"):
            reset_store(deployment.configuration, runtime.name)
        task.cancel()
    assert reset_store(deployment.configuration, runtime.name)
