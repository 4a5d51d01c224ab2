"""Old versions leave etcd for the members' archives, and stay readable through faults, backups and restores."""

import asyncio
import contextlib
import random
import shutil

import pytest

from dpsplit.common.errors import ConflictError
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.round_messages import Contribution, Manifest
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.coordinator.registry import Candidate, Registry
from dpsplit.store.backend import NEW_SNAPSHOT, TARGET_BATCH_BYTES
from dpsplit.store.etcd import archiving_backend
from dpsplit.store.etcd.archive import ARCHIVE_DIRECTORY_NAME
from dpsplit.store.etcd.references import is_reference
from dpsplit.store.interface import MAX_VALUE_BYTES, MODEL_BLOB_PREFIX, Transaction
from dpsplit.store.records import build_key
from dpsplit.store.server import initialize_store, reset_store, run_store
from dpsplit.transport.rpc_client import retry_unavailable
from tests.support.backups import create_backup, run_restore
from tests.support.deployment import run_role, wait_until
from tests.support.edge_cluster import poll_until
from tests.support.store import open_store

pytestmark = pytest.mark.slow

DEFAULT_RECENT_VERSION_COUNT = archiving_backend.RECENT_VERSION_COUNT
RECENT_VERSION_COUNT = 20
VERSION_COUNT = 40
DELTA_BYTES = 42_000
QUOTA_MIB = 64


@pytest.fixture
def deployment_options():
    return {"store_kind": "etcd"}


class Members:
    """The members run in the test's process, so the test can read what etcd holds."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.endpoints = deployment.configuration.store.members
        self.backends = {}
        self._stacks = {}

    def get_archive_directory(self, index):
        return self.get_directory(index) / ARCHIVE_DIRECTORY_NAME

    def get_directory(self, index):
        return self.deployment.configuration.get_data_directory(Role.STORE, self.endpoints[index].name)

    def read_archive(self, index):
        return {path.name: path.read_bytes() for path in self.get_archive_directory(index).glob("*/[0-9a-f]*")}

    async def start_members(self, *indexes):
        runtimes = [self.deployment.build_runtime(Role.STORE, self.endpoints[index].name) for index in indexes]
        self._stacks |= {index: contextlib.AsyncExitStack() for index in indexes}
        await asyncio.gather(
            *(
                self._stacks[index].enter_async_context(run_role(run_store, runtime))
                for index, runtime in zip(indexes, runtimes, strict=True)
            )
        )

    async def stop_members(self, *indexes):
        await asyncio.gather(*(self._stacks.pop(index).aclose() for index in indexes or list(self._stacks)))

    async def read_stored_values(self):
        """Return the keys and values of `models/` as etcd holds them."""
        backend = self.backends[self.endpoints[0].name]
        values = {}
        while True:
            after_key = next(reversed(values), "")
            page = await retry_unavailable(
                lambda key=after_key: backend._backend.scan_page("models/", key, NEW_SNAPSHOT)
            )
            values |= {key: entry.value for key, entry in page.entries.items()}
            if page.is_last:
                return values

    async def wait_until_archived(self):
        old_key = build_key(MODEL_BLOB_PREFIX, VERSION_COUNT - RECENT_VERSION_COUNT + 1)
        old_delta_key = build_key(f"{MODEL_BLOB_PREFIX}deltas/", VERSION_COUNT - RECENT_VERSION_COUNT + 1)

        def is_archived(values):
            old_keys = [key for key in values if MODEL_BLOB_PREFIX <= key < old_key]
            old_keys += [key for key in values if f"{MODEL_BLOB_PREFIX}deltas/" <= key < old_delta_key]
            return {key for key, value in values.items() if is_reference(key, value)} == set(old_keys)

        await poll_until(self.read_stored_values, is_archived)

    async def read_problem(self, index):
        client = self.deployment.build_runtime(Role.OPERATOR).client
        health = await retry_unavailable(lambda: client.call_method(self.endpoints[index], GET_HEALTH, Empty()))
        return health.problem or ""


@pytest.fixture
async def members(deployment, monkeypatch):
    set_quota(deployment, QUOTA_MIB)
    members = Members(deployment)
    initialize_backend = archiving_backend.ArchivingBackend.__init__

    def record_backend(backend, etcd_backend, archive, runtime):
        initialize_backend(backend, etcd_backend, archive, runtime)
        members.backends[runtime.name] = backend

    monkeypatch.setattr(archiving_backend.ArchivingBackend, "__init__", record_backend)
    monkeypatch.setattr(archiving_backend, "RECENT_VERSION_COUNT", RECENT_VERSION_COUNT)
    monkeypatch.setattr(archiving_backend, "_SWEEP_ROUND_COUNT", 0)
    monkeypatch.setattr(archiving_backend, "_MIN_SWEEP_INTERVAL_S", 0.5)
    monkeypatch.setattr(archiving_backend, "_RETRY_DELAY_S", 0.2)
    monkeypatch.setattr(archiving_backend, "_CALL_TIMEOUT_S", 30)
    for endpoint in members.endpoints:
        initialize_store(deployment.configuration, endpoint.name)
    await members.start_members(0, 1, 2)
    yield members
    await members.stop_members()


def set_quota(deployment, quota_mib):
    settings = deployment.configuration.store.model_copy(update={"quota_mib": quota_mib})
    deployment.configuration = deployment.configuration.model_copy(update={"store": settings})


def build_version(version):
    """Return a version's file and manifest, which have the sizes of a default round's delta and manifest."""
    generator = random.Random(version)
    contributions = [Contribution(f"camera-{index:05d}", generator.randbytes(32)) for index in range(1500)]
    return generator.randbytes(DELTA_BYTES), Manifest(Signed(b"", b""), contributions)


@contextlib.asynccontextmanager
async def open_registry(deployment):
    async with open_store(deployment) as store:
        yield Registry(store, deployment.build_runtime(Role.COORDINATOR).credentials)


async def commit_versions(deployment):
    async with open_registry(deployment) as registry:
        for version in range(1, VERSION_COUNT + 1):
            content, manifest = build_version(version)
            origin = "base" if version == 1 else "round"
            candidate = Candidate(
                parent_version=version - 1, content=content, origin=origin, base_version=1, manifest=manifest
            )
            await retry_unavailable(lambda candidate=candidate: registry.commit_version(candidate, 0))


async def assert_versions_are_whole(deployment):
    async def read_version(version):
        record = await registry.read_version(version)
        return await registry.read_content(record.statement), await registry.read_manifest(record)

    async with open_registry(deployment) as registry:
        for version in range(1, VERSION_COUNT + 1):
            assert await retry_unavailable(lambda version=version: read_version(version)) == build_version(version)


async def test_planned_lifetime_fits_the_default_quota(deployment, members):
    await commit_versions(deployment)
    await members.wait_until_archived()
    await assert_versions_are_whole(deployment)
    values = await members.read_stored_values()
    sizes = [sum(len(key) + len(value) for key, value in values.items() if f"/{n:012d}/" in key) for n in (3, 39)]
    round_count = (
        deployment.configuration.fleet.lifetime_years * 365 * 86_400 / deployment.configuration.rounds.interval_s
    )
    default_quota_bytes = type(deployment.configuration.store).model_fields["quota_mib"].default * 2**20
    assert sizes[1] * round_count > default_quota_bytes
    assert sizes[0] * round_count + sizes[1] * DEFAULT_RECENT_VERSION_COUNT < 0.1 * default_quota_bytes


async def test_value_stays_in_etcd_until_every_member_has_it(deployment, members):
    await members.stop_members(2)
    await commit_versions(deployment)
    await wait_until(lambda: members.read_archive(0) or members.read_archive(1))
    assert not any(is_reference(*item) for item in (await members.read_stored_values()).items())
    await members.start_members(2)
    await members.wait_until_archived()
    references = {value for key, value in (await members.read_stored_values()).items() if is_reference(key, value)}
    for index in range(3):
        assert all(archiving_backend.get_digest(item).hex() in members.read_archive(index) for item in references)


async def test_lost_and_damaged_archives_are_restored_from_the_last_copy(deployment, members, monkeypatch):
    await commit_versions(deployment)
    await members.wait_until_archived()
    expected_digests = {
        archiving_backend.get_digest(value).hex()
        for key, value in (await members.read_stored_values()).items()
        if is_reference(key, value)
    }
    expected_files = {name: content for name, content in members.read_archive(2).items() if name in expected_digests}
    await members.stop_members(0)
    shutil.rmtree(members.get_directory(0))
    for path in members.get_archive_directory(1).glob("*/*"):
        path.write_bytes(path.read_bytes()[:-1] + b"damage")
    await assert_versions_are_whole(deployment)
    await members.start_members(0)
    await wait_until(lambda: all(members.read_archive(index).items() >= expected_files.items() for index in (0, 1)))
    await poll_until(lambda: members.read_problem(0), lambda problem: not problem)
    await members.stop_members(2)
    await assert_versions_are_whole(deployment)


async def test_value_that_no_member_has_is_an_error(deployment, members, tmp_path):
    await commit_versions(deployment)
    await members.wait_until_archived()
    values = await members.read_stored_values()
    key = next(key for key in values if key.startswith(build_key(MODEL_BLOB_PREFIX, 3)))
    name = archiving_backend.get_digest(values[key]).hex()
    await members.stop_members()
    for index in range(3):
        (members.get_archive_directory(index) / name[:2] / name).unlink()
    await members.start_members(0, 1, 2)
    await poll_until(lambda: members.read_problem(1), lambda problem: key in problem)
    with pytest.raises(ConflictError, match=key):
        await retry_unavailable(lambda: create_backup(deployment, tmp_path / "backup"))


async def test_archive_leaves_the_quota_free_on_its_disk(deployment, members, monkeypatch):
    refusals = []

    def report_full_disk(path):
        refusals.append(path)
        return shutil._ntuple_diskusage(2**40, 2**40, QUOTA_MIB * 2**20 - 1)

    monkeypatch.setattr(shutil, "disk_usage", report_full_disk)
    await commit_versions(deployment)
    await wait_until(lambda: len(refusals) > 10)
    assert not any(members.read_archive(index) for index in range(3))
    await assert_versions_are_whole(deployment)


async def test_restore_writes_old_versions_to_the_archives(deployment, members, tmp_path, monkeypatch):
    await commit_versions(deployment)
    await members.wait_until_archived()
    path = await retry_unavailable(lambda: create_backup(deployment, tmp_path / "backup"))
    await members.stop_members()
    for endpoint in members.endpoints:
        reset_store(deployment.configuration, endpoint.name)
    monkeypatch.setattr(archiving_backend.ArchivingBackend, "sweep_archive", lambda _: asyncio.Event().wait())
    await members.start_members(0, 1, 2)
    await run_restore(deployment, path, is_change_log_lost=True)
    await members.wait_until_archived()
    await assert_versions_are_whole(deployment)


async def test_scan_crosses_skipped_versions_in_bounded_pages(deployment, members):
    await commit_versions(deployment)
    await members.wait_until_archived()
    versions = [1000, 1024, 1025, 5000, 10**9, 10**12 - 1]
    puts = {build_key(MODEL_BLOB_PREFIX + part, number): b"" for part in ("", "deltas/") for number in versions}
    async with open_store(deployment) as store:
        await retry_unavailable(lambda: store.commit_transaction(Transaction({}, puts)))
        pages = [page async for page in store.iterate_pages(MODEL_BLOB_PREFIX)]
    keys = [key for page in pages for key in page]
    assert keys == sorted(set(keys)) and puts.keys() < set(keys)
    assert sum("/deltas/" not in key and "/index/" not in key for key in keys) > VERSION_COUNT + len(versions)
    assert all(
        sum(len(entry.value) for entry in page.values()) < TARGET_BATCH_BYTES + MAX_VALUE_BYTES for page in pages
    )
