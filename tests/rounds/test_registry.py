import dataclasses
import hashlib
import math
import types
from unittest.mock import AsyncMock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError, NotFoundError, UnavailableError
from dpsplit.detector.model import load_packaged_model
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ServingVersion
from dpsplit.protocol.round_messages import Contribution, Manifest
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.coordinator.registry import Candidate, Registry, SigningKeys
from dpsplit.rounds.coordinator.server import run_coordinator
from dpsplit.store.blobs import delete_keys
from dpsplit.store.interface import Transaction
from dpsplit.store.records import RESTORE_KEY, RestoreMarker
from tests.support.approval import build_trained_model
from tests.support.deployment import run_role, wait_until
from tests.support.store import open_store, serve_store


@pytest.fixture
async def store(deployment):
    async with serve_store(deployment), open_store(deployment, Role.COORDINATOR) as store:
        yield store


@pytest.fixture
def registry(deployment, store):
    return Registry(store, deployment.build_runtime(Role.COORDINATOR).credentials)


def build_candidate(version, label="weights"):
    content = f"{label} {version:03d}".encode()
    if version == 1:
        return Candidate(parent_version=0, content=content, origin="base", base_version=1)
    return Candidate(
        parent_version=version - 1,
        content=content,
        origin="round",
        base_version=1,
        manifest=Manifest(Signed(b"", b""), [Contribution(f"device-{version}", bytes(32))]),
    )


async def test_whole_files_grow_logarithmically_and_all_weights_and_manifests_stay(registry, store):
    version_count, failing_comparison = 100, Transaction({"rounds/current": 7})
    for version in range(1, version_count + 1):
        if version % 10 == 5:
            assert await registry.commit_version(build_candidate(version, "orphan"), 0, failing_comparison) is None
        await registry.commit_version(build_candidate(version), 0)
    blobs = [entry.value for entry in (await store.scan_prefix("models/blobs/")).values()]
    assert sum(blob.startswith(b"weights") for blob in blobs) <= 18 + 8 * math.log2(version_count / 16) + 2
    assert [blob for blob in blobs if blob.startswith(b"orphan")] == []
    summaries = await registry.list_versions(1)
    assert [summary.has_content for summary in summaries] == [True] * version_count
    for version in range(1, version_count + 1):
        record = await registry.read_version(version)
        if version > 1:
            assert await registry.read_manifest(record) == build_candidate(version).manifest
        assert await registry.read_content(record.statement) == build_candidate(version).content


async def test_weights_stay_across_the_gap_of_a_restore(registry, store):
    versions = [*range(1, 20), *range(100, 120)]
    for parent_version, version in zip([0, *versions], versions, strict=False):
        await store.commit_transaction(Transaction({}, {RESTORE_KEY: encode_message(RestoreMarker(version))}))
        await registry.commit_version(dataclasses.replace(build_candidate(version), parent_version=parent_version), 0)
    assert [summary.has_content for summary in await registry.list_versions(1)] == [True] * len(versions)
    for version in versions:
        statement = (await registry.read_version(version)).statement
        assert await registry.read_content(statement) == build_candidate(version).content


async def test_weights_that_an_earlier_release_deleted_are_listed_so_and_cannot_serve(registry, store):
    for version in range(1, 25):
        await registry.commit_version(build_candidate(version), 0)
        if version == 3:
            await registry.replace_serving_version(ServingVersion(0), ServingVersion(3))
    await delete_keys(store, "models/blobs/", lambda key: key.count("/") > 2 and key.split("/")[3] == "000000000005")
    assert await registry.read_content((await registry.read_version(3)).statement) == b"weights 003"
    with pytest.raises(NotFoundError, match="weights of version 5"):
        await registry.replace_serving_version(ServingVersion(3), ServingVersion(5))
    await registry.replace_serving_version(ServingVersion(3), ServingVersion(7))
    assert [summary.has_content for summary in await registry.list_versions(3)][:5] == [True, True, False, True, True]


async def test_every_version_keeps_its_weights(registry):
    for version in range(1, 25):
        await registry.commit_version(build_candidate(version), 0)
    flags = [summary.has_content for summary in await registry.list_versions(1)]
    assert flags == [True] * 24


@pytest.mark.parametrize("base_version", [1, 2, 99])
async def test_expired_model_is_a_small_delta_unless_its_base_is_missing(registry, store, monkeypatch, base_version):
    monkeypatch.setattr("dpsplit.rounds.coordinator.registry.RECENT_VERSION_COUNT", 1)
    contents = [load_packaged_model().content, *(build_trained_model(seed, 1).content for seed in range(4))]
    for version, content in enumerate(contents, 1):
        await registry.commit_version(
            dataclasses.replace(build_candidate(version), content=content, base_version=base_version), 0
        )
    size_bytes = sum(len(entry.value) for entry in (await store.scan_prefix("models/blobs/")).values())
    max_delta_bytes = 2 * len(load_packaged_model().get_trainable_vector()) + 1000  # float16 coefficients
    assert (size_bytes < 3 * len(contents[0]) + 2 * max_delta_bytes) == (base_version == 1)
    for version, content in enumerate(contents, 1):
        assert (await registry.build_rollback(5, version)).content == content


async def test_version_number_has_one_digest_and_no_gap(registry):
    await registry.commit_version(build_candidate(1), 0)
    assert await registry.commit_version(build_candidate(1, "other"), 0) is None
    assert await registry.commit_version(build_candidate(3), 0) is None
    assert await registry.read_latest_version() == 1
    assert (await registry.read_version(1)).statement.digest == hashlib.sha256(b"weights 001").digest()


async def test_unknown_format_is_an_error(registry, store):
    await store.commit_transaction(
        Transaction({}, {"models/versions/000000000001/": encode_message({"format_version": 3})})
    )
    with pytest.raises(DpsplitError, match=r"unknown format.*format_version"):
        await registry.read_version(1)


async def test_version_that_is_committed_with_the_previous_key_is_signed_again(deployment, store):
    credentials = deployment.build_runtime(Role.COORDINATOR).credentials
    next_key, trust = Ed25519PrivateKey.generate(), credentials.trust
    next_keys = trust.public_keys | {Role.COORDINATOR: next_key.public_key().public_bytes_raw()}

    def open_registry(role_key, **fields):
        return Registry(store, types.SimpleNamespace(role_key=role_key, trust=replace(trust, **fields)))

    started = open_registry(credentials.role_key, rotation_keys=next_keys, number=2)
    switched = open_registry(
        next_key.private_bytes_raw(), public_keys=next_keys, rotation_keys=trust.public_keys, number=3
    )
    finished = open_registry(next_key.private_bytes_raw(), public_keys=next_keys, number=4)
    for version in (1, 2, 3):
        await started.commit_version(build_candidate(version), 0)
        await switched.renew_signatures()
        await started.renew_signatures()
    assert [summary.is_verified for summary in await finished.list_versions(1)] == [True] * 3


async def test_running_coordinator_keeps_renewing_signatures(deployment, store, monkeypatch):
    monkeypatch.setattr("dpsplit.rounds.coordinator.server._RESTORE_POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(Registry, "renew_signatures", renew_signatures := AsyncMock())
    async with run_role(run_coordinator, deployment.build_runtime(Role.COORDINATOR)):
        await wait_until(lambda: renew_signatures.await_count > 1)


async def test_commit_in_progress_fails_once_its_key_is_retired(deployment, store, registry, monkeypatch):
    next_key, trust = Ed25519PrivateKey.generate(), deployment.build_runtime(Role.COORDINATOR).credentials.trust
    next_keys = trust.public_keys | {Role.COORDINATOR: next_key.public_key().public_bytes_raw()}
    trust = replace(trust, public_keys=next_keys, rotation_keys=trust.public_keys, number=3)
    switched = Registry(store, SigningKeys(next_key.private_bytes_raw(), trust))

    async def read_next_version(parent_version):
        await switched.retire_previous_key()
        return parent_version + 1

    monkeypatch.setattr(registry, "read_next_version", read_next_version)
    assert await registry.commit_version(build_candidate(1), 0) is None
    with pytest.raises(UnavailableError, match="retired"):
        await registry.commit_version(build_candidate(1), 0)
    assert await switched.commit_version(build_candidate(1), 0)
