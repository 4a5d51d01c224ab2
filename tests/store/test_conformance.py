"""Properties that hold for both kinds of store."""

import asyncio
import hashlib
import os

import pytest
import pytest_asyncio

from dpsplit.administration.recovery.fenced_writer import FENCE_KEY, FencedWriter
from dpsplit.common.errors import (
    DpsplitError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import Partition
from dpsplit.store import blobs
from dpsplit.store.backend import MAX_BATCH_ITEM_COUNT, NEW_SNAPSHOT
from dpsplit.store.interface import ABSENT_REVISION, MAX_TRANSACTION_KEY_COUNT, MAX_VALUE_BYTES, Entry, Transaction
from dpsplit.store.rollback import UPTIME_KEY
from dpsplit.transport.network import Network
from tests.support.control_room import poll_until, run_in_background
from tests.support.deployment import Deployment, wait_until
from tests.support.store import open_store, serve_store

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module", params=["sqlite", "etcd"])
async def deployment(request, tmp_path_factory):
    deployment = Deployment(tmp_path_factory.mktemp("store"), store_kind=request.param)
    async with serve_store(deployment):
        yield deployment
    await deployment.close()


@pytest_asyncio.fixture(loop_scope="module")
async def store(deployment):
    async with open_store(deployment) as store:
        yield store


async def put_values(store, values):
    await FencedWriter(store, {FENCE_KEY: ABSENT_REVISION}).write_values(values)


async def test_transaction_applies_only_at_the_expected_revisions(store):
    assert await store.get_entry("swap/a") is None
    first = await store.commit_transaction(Transaction({"swap/a": ABSENT_REVISION}, {"swap/a": b"1", "swap/b": b""}))
    assert await store.scan_prefix("swap/") == {"swap/a": Entry(b"1", first), "swap/b": Entry(b"", first)}
    stale = Transaction({"swap/a": first, "swap/b": ABSENT_REVISION}, {"swap/c": b"2"}, ["swap/a"])
    assert await store.commit_transaction(stale) is None
    assert list(await store.scan_prefix("swap/")) == ["swap/a", "swap/b"]
    second = await store.commit_transaction(Transaction({"swap/a": first}, {"swap/c": b"2"}, {"swap/a"}))
    assert second > first
    assert await store.scan_prefix("swap/") == {"swap/b": Entry(b"", first), "swap/c": Entry(b"2", second)}


async def test_transaction_without_writes_only_compares(store):
    assert await store.commit_transaction(Transaction({"compare": ABSENT_REVISION})) > 0
    assert await store.commit_transaction(Transaction({"compare": 1})) is None


async def test_recreated_key_has_a_new_revision(store):
    first = await store.commit_transaction(Transaction({}, {"recreated": b"x"}))
    await store.commit_transaction(Transaction({}, deletes=["recreated"]))
    await store.commit_transaction(Transaction({}, {"recreated": b"x"}))
    assert await store.commit_transaction(Transaction({"recreated": first}, {"recreated": b"y"})) is None


async def test_one_of_many_concurrent_swaps_succeeds(store):
    transactions = [Transaction({"race": ABSENT_REVISION}, {"race": bytes([index])}) for index in range(50)]
    revisions = await asyncio.gather(*map(store.commit_transaction, transactions))
    (index,) = [index for index, revision in enumerate(revisions) if revision]
    assert await store.get_entry("race") == Entry(bytes([index]), revisions[index])


async def test_concurrent_transactions_have_no_write_skew(store):
    revisions = await asyncio.gather(
        store.commit_transaction(Transaction({"skew/a": ABSENT_REVISION}, {"skew/b": b""})),
        store.commit_transaction(Transaction({"skew/b": ABSENT_REVISION}, {"skew/a": b""})),
    )
    assert revisions.count(None) == 1


async def test_scan_reads_one_snapshot_across_pages(store):
    values = {f"scan/{index:05d}": os.urandom(400) for index in range(6000)}
    await put_values(store, values | {"scan": b"", "scan0": b""})
    scanned, page_count = {}, 0
    async for entries in store.iterate_pages("scan/"):
        scanned |= entries
        page_count += 1
        await store.commit_transaction(Transaction({}, {"scan/05999": b"new", "scan/9": b""}, ["scan/05998"]))
    assert page_count > 1
    assert [(key, entry.value) for key, entry in scanned.items()] == list(values.items())


async def test_largest_transaction_commits(store):
    puts = {f"large/{index}": os.urandom(MAX_VALUE_BYTES) for index in range(MAX_TRANSACTION_KEY_COUNT)}
    assert await store.commit_transaction(Transaction(dict.fromkeys(puts, ABSENT_REVISION), puts))
    assert [entry.value for entry in await asyncio.gather(*map(store.get_entry, puts))] == list(puts.values())


async def test_full_batch_of_the_largest_deletions_commits_and_adds_no_key(store):
    await poll_until(lambda: store.get_entry(UPTIME_KEY))  # which the first heartbeat adds
    keys = list(await store.scan_prefix(""))
    transactions = [
        Transaction({}, deletes=[f"absent/{batch_index}/{index}" for index in range(MAX_TRANSACTION_KEY_COUNT)])
        for batch_index in range(MAX_BATCH_ITEM_COUNT)
    ]
    assert all(await asyncio.gather(*map(store.commit_transaction, transactions)))
    assert list(await store.scan_prefix("")) == keys


@pytest.mark.parametrize(
    "transaction",
    [
        Transaction({}, {"invalid": bytes(MAX_VALUE_BYTES + 1)}),
        Transaction({}, {f"invalid/{index}": b"" for index in range(MAX_TRANSACTION_KEY_COUNT + 1)}),
        Transaction({}, {"invalid": b""}, ["invalid"]),
        Transaction({}, {"": b""}),
        Transaction({}, {"invalid\0": b""}),
    ],
)
async def test_invalid_transaction_does_not_fail_its_batch(store, transaction):
    error, revision = await asyncio.gather(
        store.commit_transaction(transaction),
        store.commit_transaction(Transaction({}, {"valid": b""})),
        return_exceptions=True,
    )
    assert isinstance(error, InvalidInputError)
    assert revision > 0


@pytest.mark.parametrize(
    ("role", "writable_keys", "read_only_keys"),
    [
        (Role.ACCOUNTANT, {"accounts/a"}, {"models/latest", "policy/a"}),
        (Role.COORDINATOR, {"rounds/a", "models/a", "models/latest"}, {"accounts/a"}),
        (Role.AGGREGATION_HELPER, set(), set()),
        (Role.DEVICE, set(), set()),
        (Role.EDGE, set(), set()),
        (Role.MONITOR, set(), set()),
    ],
)
async def test_server_limits_each_role_to_its_prefixes(deployment, role, writable_keys, read_only_keys):
    async def is_permitted(call):
        try:
            await call
        except PermissionDeniedError:
            return False
        return True

    async with open_store(deployment, role) as store:
        backend = store.backend  # omits the client's own checks
        for key in ["accounts/a", "rounds/a", "models/a", "models/latest", "answers/a", "accounts", "policy/a"]:
            is_readable, is_writable = key in writable_keys | read_only_keys, key in writable_keys
            assert await is_permitted(backend.get_entries([key])) == is_readable, key
            assert await is_permitted(backend.scan_page(key, "", NEW_SNAPSHOT)) == is_readable, key
            assert await is_permitted(backend.commit_transactions([Transaction({key: 1})])) == is_readable, key
            assert await is_permitted(backend.commit_transactions([Transaction({}, {key: b""})])) == is_writable, key
            assert await is_permitted(backend.commit_transactions([Transaction({}, {}, [key])])) == is_writable, key


async def test_scan_of_many_keys_misses_none_after_insertions_and_deletions(store):
    values = {f"many/{index:05d}": b"" for index in range(0, 24_000, 2)}
    for changes in values.copy(), {f"many/{index:05d}": b"" if index % 2 else None for index in range(4000, 9000)}:
        await put_values(store, changes)
        values |= changes
        assert list(await store.scan_prefix("many/")) == sorted(key for key in values if values[key] is not None)


class RecordingNetwork(Network):
    def __init__(self):
        self.requests = []
        self.is_dropping_replies = False

    async def exchange(self, endpoint, method_name, request, send):
        self.requests.append(request)
        response = await send()
        if self.is_dropping_replies:
            await asyncio.Future()
        return response


async def test_concurrent_calls_share_a_plaintext_request(deployment):
    network = RecordingNetwork()
    async with open_store(deployment, network=network) as store:
        shared_comparison = {"batch/switch": ABSENT_REVISION}
        transactions = [Transaction(shared_comparison, {f"batch/{index}": b"marker"}) for index in range(100)]
        assert all(await asyncio.gather(*map(store.commit_transaction, transactions)))
    assert [request.count(b"marker") for request in network.requests if b"marker" in request] == [100]


async def test_lost_reply_is_never_reported_as_a_failed_comparison(deployment, store):
    network = RecordingNetwork()
    async with open_store(deployment, network=network) as lossy_store:
        await lossy_store.get_entry("lost")
        network.is_dropping_replies = True
        with pytest.raises(UnavailableError):
            await lossy_store.commit_transaction(Transaction({"lost": ABSENT_REVISION}, {"lost": b"x"}))
    assert (await store.get_entry("lost")).value == b"x"


@pytest.mark.parametrize("size_bytes", [0, MAX_VALUE_BYTES, 9 * MAX_VALUE_BYTES + 1])
async def test_blob_is_read_whole_until_deleted(store, size_bytes):
    content = os.urandom(size_bytes)
    digest = await blobs.put_blob(store, "blobs/", content)
    assert digest == hashlib.sha256(content).digest()
    assert await blobs.get_blob(store, "blobs/", digest) == content
    await blobs.delete_blob(store, "blobs/", digest)
    assert not await store.scan_prefix("blobs/")
    with pytest.raises(NotFoundError):
        await blobs.get_blob(store, "blobs/", digest)


async def test_damaged_blob_is_refused(store):
    digest = await blobs.put_blob(store, "damaged/", os.urandom(2 * MAX_VALUE_BYTES))
    _, key = await store.scan_prefix("damaged/")
    await store.commit_transaction(Transaction({}, {key: b"other"}))
    with pytest.raises(DpsplitError, match="does not match"):
        await blobs.get_blob(store, "damaged/", digest)
    await store.commit_transaction(Transaction({}, deletes=[key]))
    with pytest.raises(NotFoundError):
        await blobs.get_blob(store, "damaged/", digest)


async def test_concurrent_scans_return_exactly_their_partitions(deployment, store):
    names = [f"camera-{index}" for index in range(300)]
    await put_values(store, {f"feed/{part}/{name}": name.encode() for part in "ab" for name in names})
    requests = [("feed/a/", Partition(index, count)) for index, count in [(0, 1), (1, 2), (1, 4), (1, 4), (255, 256)]]
    requests.append(("feed/b/", Partition(1, 2)))
    async with open_store(deployment, Role.FEED) as feed_store:
        results = await asyncio.gather(*(feed_store.scan_partition(*request) for request in requests))
        with pytest.raises(PermissionDeniedError):
            await feed_store.backend.scan_partition("accounts/", Partition(1, 2))
    for (prefix, partition), entries in zip(requests, results, strict=True):
        expected = {prefix + name: name.encode() for name in names if partition.has_device(name)}
        assert {key: entry.value for key, entry in entries.items()} == expected


async def test_client_returns_to_its_own_member(deployment, monkeypatch):
    monkeypatch.setattr("dpsplit.store.remote_backend._BALANCE_INTERVAL_S", 0.01)
    monkeypatch.setattr("dpsplit.store.remote_backend._BALANCE_TIMEOUT_S", 30)
    async with open_store(deployment, Role.ACCOUNTANT) as store:
        store.backend._index = len(deployment.configuration.store.members) - 1
        async with run_in_background(store.balance_members()):
            await wait_until(lambda: store.backend._index == 0)


async def test_command_continues_its_scan_after_a_stall(store, monkeypatch):
    await put_values(store, {"stall/a": b"1", "stall/b": b"2"})
    read_page = store.backend._read_from_any_member
    errors = [UnavailableError("no answer")] * 2

    async def fail_twice(*arguments):
        if errors:
            raise errors.pop()
        return await read_page(*arguments)

    monkeypatch.setattr(store.backend, "_read_from_any_member", fail_twice)
    entries, _ = await store.read_page("stall/", "stall/a")
    assert (list(entries), errors) == (["stall/b"], [])
