import dataclasses
import hashlib
import math

import pytest

from dpsplit.common.errors import DpsplitError, NotFoundError
from dpsplit.coordinator.registry import Candidate, Registry
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ServingVersion
from dpsplit.protocol.round_messages import Contribution, Manifest
from dpsplit.protocol.signatures import Signed
from dpsplit.store.interface import Transaction
from dpsplit.store.records import RESTORE_KEY, RestoreMarker
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.store import open_store, serve_store


@pytest.fixture
async def store(deployment):
    async with serve_store(deployment), open_store(deployment, Role.COORDINATOR) as store:
        yield store


@pytest.fixture
def registry(deployment, store):
    return Registry(store, deployment.build_runtime(Role.COORDINATOR).credentials)


def build_candidate(version, label="weights"):
    content = f"{label} {version}".encode()
    if version == 1:
        return Candidate(parent_version=0, content=content, origin="base", base_version=1)
    return Candidate(
        parent_version=version - 1,
        content=content,
        origin="round",
        base_version=1,
        manifest=Manifest(Signed(b"", b""), [Contribution(f"device-{version}", bytes(32))]),
    )


async def test_weights_grow_logarithmically_and_every_manifest_stays(registry, store):
    version_count, failing_comparison = 100, Transaction({"rounds/current": 7})
    for version in range(1, version_count + 1):
        if version % 10 == 5:
            assert await registry.commit_version(build_candidate(version, "orphan"), 0, failing_comparison) is None
        await registry.commit_version(build_candidate(version), 0)
    blobs = [entry.value for entry in (await store.scan_prefix("models/blobs/")).values()]
    assert sum(blob.startswith(b"weights") for blob in blobs) <= 18 + 8 * math.log2(version_count / 16) + 2
    assert [blob for blob in blobs if blob.startswith(b"orphan")] == []
    summaries = await registry.list_versions(1)
    assert [summary.has_content for summary in summaries[:3] + summaries[-16:]] == [True, False, False] + [True] * 16
    for version, summary in enumerate(summaries, 1):
        record = await registry.read_version(version)
        if version > 1:
            assert await registry.read_manifest(record) == build_candidate(version).manifest
        if summary.has_content:
            assert await registry.read_content(record.statement) == build_candidate(version).content
    with pytest.raises(NotFoundError, match="no longer holds the weights of version 3"):
        await registry.read_content((await registry.read_version(3)).statement)


async def test_listing_names_exactly_the_stored_weights_across_the_gap_of_a_restore(registry, store):
    versions = [*range(1, 20), *range(100, 120)]
    for index, (parent_version, version) in enumerate(zip([0, *versions], versions, strict=False)):
        await store.commit_transaction(Transaction({}, {RESTORE_KEY: encode_message(RestoreMarker(version))}))
        await registry.commit_version(dataclasses.replace(build_candidate(version), parent_version=parent_version), 0)
        blobs = {entry.value for entry in (await store.scan_prefix("models/blobs/")).values()}
        expected_flags = [build_candidate(number).content in blobs for number in versions[: index + 1]]
        assert [summary.has_content for summary in await registry.list_versions(1)] == expected_flags
    assert b"weights 19" in blobs and not {b"weights 3", b"weights 101"} & blobs


async def test_serving_version_keeps_its_weights_and_an_expired_one_cannot_serve(registry):
    for version in range(1, 25):
        await registry.commit_version(build_candidate(version), 0)
        if version == 3:
            await registry.replace_serving_version(ServingVersion(0), ServingVersion(3))
    assert await registry.read_content((await registry.read_version(3)).statement) == b"weights 3"
    with pytest.raises(NotFoundError, match="weights of version 5"):
        await registry.replace_serving_version(ServingVersion(3), ServingVersion(5))
    await registry.replace_serving_version(ServingVersion(3), ServingVersion(24))
    assert [summary.has_content for summary in await registry.list_versions(3)][:3] == [True, True, False]


@pytest.mark.xfail(reason="bug 517: the weights of acknowledged versions are deleted", raises=OpenBugError)
async def test_every_version_keeps_its_weights(registry):
    for version in range(1, 25):
        await registry.commit_version(build_candidate(version), 0)
    flags = [summary.has_content for summary in await registry.list_versions(1)]
    with expect_open_bug():
        assert flags == [True] * 24


async def test_version_number_has_one_digest_and_no_gap(registry):
    await registry.commit_version(build_candidate(1), 0)
    assert await registry.commit_version(build_candidate(1, "other"), 0) is None
    assert await registry.commit_version(build_candidate(3), 0) is None
    assert await registry.read_latest_version() == 1
    assert (await registry.read_version(1)).statement.digest == hashlib.sha256(b"weights 1").digest()


async def test_unknown_format_is_an_error(registry, store):
    await store.commit_transaction(
        Transaction({}, {"models/versions/000000000001/": encode_message({"format_version": 3})})
    )
    with pytest.raises(DpsplitError, match=r"unknown format.*format_version"):
        await registry.read_version(1)
