"""A backup with a base leaves out the blobs of old versions, and a restore reads them from the earlier files."""

import pytest

from dpsplit.administration.recovery import backup_file
from dpsplit.administration.recovery.restore import restore_backup
from dpsplit.administration.recovery.restore_plan import RestoreOptions, plan_restore
from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.rounds.coordinator.registry import BLOB_PREFIX, Candidate, Registry
from dpsplit.store.interface import Transaction
from dpsplit.store.records import build_key
from dpsplit.store.server import reset_store
from tests.support.backups import replace_store
from tests.support.store import open_store, serve_store


@pytest.fixture(autouse=True)
def shorten_files(monkeypatch):
    monkeypatch.setattr(backup_file, "FILE_VERSION_COUNT", 4)


async def add_versions_and_back_up(deployment, base_path, name, count):
    """Each version has a blob under each of the three prefixes. Some take more than a page."""
    async with serve_store(deployment), open_store(deployment) as store:
        registry = Registry(store, deployment.build_runtime(Role.COORDINATOR).credentials)
        for _ in range(count):
            version = await registry.read_next_version(parent_version := await registry.read_latest_version())
            content = (b"%8d" % version) * 40_000
            await registry.commit_version(Candidate(parent_version=parent_version, content=content, origin="base"), 0)
            keys = [build_key(BLOB_PREFIX + part, version) for part in ("deltas/", "index/")]
            await store.commit_transaction(Transaction({}, dict.fromkeys(keys, content[:8])))
        path = base_path.with_name(name)
        operator = deployment.build_runtime(Role.OPERATOR)
        await backup_file.write_backup(operator, store, path, includes_counts=False, base_path=base_path)
    return path


async def read_blobs(deployment):
    async with serve_store(deployment), open_store(deployment) as store:
        return {key: entry.value for key, entry in (await store.scan_prefix(BLOB_PREFIX)).items()}


def list_versions(keys):
    return sorted({int(match[2]) for match in map(backup_file.BLOB_KEY_PATTERN.match, keys) if match})


def list_own_versions(path):
    pages = backup_file.read_verified_pages(path, backup_file.read_header(path))
    return list_versions(key for page in pages for key in page)


def list_file_names(path):
    return [file.name for file in backup_file.read_header(path).version_files]


async def test_chain_of_backups_restores_every_version(deployment, backup_path):
    path = backup_path
    for name, count in ("a", 9), ("b", 1), ("c", 4), ("d", 2):
        path = await add_versions_and_back_up(deployment, path, name, count)
    assert list_file_names(path) == ["a", "c"]
    assert list_own_versions(path) == [1, *range(11, 18)]  # version 1 serves
    blobs = await read_blobs(deployment)
    path.with_name("b").unlink()
    await replace_store(deployment, path)
    assert await read_blobs(deployment) == blobs
    later_path = await add_versions_and_back_up(deployment, path, "e", 0)
    assert (list_file_names(later_path), list_own_versions(later_path)) == ([], list(range(1, 18)))


async def test_missing_file_is_read_again_and_stops_a_restore_unless_it_is_lost(deployment, backup_path):
    first_path = await add_versions_and_back_up(deployment, backup_path, "a", 9)
    path = await add_versions_and_back_up(deployment, first_path, "b", 1)
    first_path.unlink()
    assert list_own_versions(await add_versions_and_back_up(deployment, path, "c", 0)) == list(range(1, 12))
    operator = deployment.build_runtime(Role.OPERATOR)
    with pytest.raises(InvalidInputError, match="versions 0 to 5; copy it there, or pass --versions-lost"):
        plan_restore(operator, path, RestoreOptions())
    reset_store(deployment.configuration, "store-0")
    async with serve_store(deployment):
        await restore_backup(operator, plan_restore(operator, path, RestoreOptions(are_versions_lost=True)))
    assert list_versions(await read_blobs(deployment)) == [1, *range(6, 12)]
