"""One member's archive, with mocks for etcd and for the other members."""

import asyncio
import contextlib
import threading
import types
from unittest import mock

import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.store.etcd import archive as archive_module
from dpsplit.store.etcd import archiving_backend
from dpsplit.store.etcd.archive import READ_ARCHIVE, Archive, index_values
from dpsplit.store.etcd.references import encode_reference
from dpsplit.store.interface import MODEL_BLOB_PREFIX, Entry, Transaction
from dpsplit.store.records import build_key

KEYS = [f"{build_key(MODEL_BLOB_PREFIX, version)}/0" for version in (1, 2)]
VALUES = [b"a" * 2000, b"b" * 2000]


class Peer:
    def __init__(self):
        self.values = {}
        self.write_duration_s = 0

    async def call_method(self, endpoint, method, request, timeout_s=1):
        if method is READ_ARCHIVE:
            return [self.values[digest] for digest in request if digest in self.values]
        if timeout_s < self.write_duration_s:
            raise UnavailableError("timeout")
        self.values |= index_values(request)
        return None


@pytest.fixture
def peer():
    return Peer()


@pytest.fixture
def etcd():
    return mock.AsyncMock()


@pytest.fixture
def archive(tmp_path):
    return Archive(tmp_path, reserved_bytes=0)


@pytest.fixture
def backend(monkeypatch, etcd, archive, peer):
    """Its store is incomplete, as in a restore, and every version of `KEYS` is old."""
    runtime = types.SimpleNamespace(name="own", client=peer, health=types.SimpleNamespace(problems={}))
    store = mock.AsyncMock(**{"get_entry.return_value": None})
    monkeypatch.setattr(archiving_backend, "StoreClient", lambda *_: store)
    monkeypatch.setattr(archiving_backend, "read_latest_entry", mock.AsyncMock(return_value=(10_000, 1)))
    monkeypatch.setattr(archiving_backend, "get_member_endpoints", lambda _: [types.SimpleNamespace(name="peer")])
    return archiving_backend.ArchivingBackend(etcd, archive, runtime)


async def test_transactions_that_write_one_key_keep_their_own_values(backend, etcd):
    await backend.commit_transactions([Transaction({KEYS[0]: 0}, {KEYS[0]: value}) for value in (b"small", *VALUES)])
    [transactions] = etcd.commit_transactions.call_args.args
    assert [item.puts[KEYS[0]] for item in transactions] == [b"small", *map(encode_reference, VALUES)]


async def test_restore_to_a_slow_disk_starts_a_sweep(backend, etcd, peer):
    transactions = [Transaction({}, {KEYS[0]: VALUES[0]})]
    await backend.commit_transactions(transactions)
    assert not backend._is_sweep_due.is_set()
    peer.write_duration_s = 3
    await backend.commit_transactions(transactions)
    assert etcd.commit_transactions.call_args.args == (transactions,)
    assert backend._is_sweep_due.is_set()


async def test_value_with_the_form_of_a_reference_is_refused(backend, etcd):
    with pytest.raises(InvalidInputError, match=KEYS[0]):
        await backend.commit_transactions([Transaction({}, {KEYS[0]: encode_reference(VALUES[0])})])
    etcd.commit_transactions.assert_not_called()


async def test_lost_value_does_not_prevent_the_copy_of_others(backend, archive, peer):
    peer.values = index_values(VALUES[1:])
    await backend._restore_values(
        {key: Entry(encode_reference(value), 1) for key, value in zip(KEYS, VALUES, strict=True)}
    )
    assert await archive.read_values(index_values(VALUES)) == peer.values
    assert KEYS[0] in backend._restore_error


async def test_sweep_moves_values_to_a_slow_disk(backend, peer):
    peer.write_duration_s = 3
    await backend._move_values({KEYS[0]: Entry(VALUES[0], 7)})
    expected_transaction = Transaction({KEYS[0]: 7}, {KEYS[0]: encode_reference(VALUES[0])})
    backend._store.commit_transaction.assert_awaited_once_with(expected_transaction)


async def test_writes_of_one_value_do_not_overlap(archive, monkeypatch):
    """All three members' sweeps write the same values, and the temporary file of a value has one name."""
    barrier = threading.Barrier(2, timeout=0.3)
    overlaps = []

    def wait_for_other_write(contents):
        with contextlib.suppress(threading.BrokenBarrierError):
            overlaps.append(barrier.wait())

    monkeypatch.setattr(archive_module, "write_files_atomically", wait_for_other_write)
    await asyncio.gather(archive.write_values(VALUES), archive.write_values(VALUES))
    assert barrier.broken and not overlaps
