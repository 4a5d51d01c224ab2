"""Each way in which a store can fail to be linearizable violates S1, and concurrency alone does not."""

import contextlib
import shutil
import types

import pytest
from msgspec.structs import replace

from dpsplit.accountant.ledger import create_account
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.store.backend import NEW_SNAPSHOT, Page
from dpsplit.store.interface import Entry, Transaction
from dpsplit.store.remote_backend import (
    COMMIT_TRANSACTIONS,
    GET_ENTRIES,
    SCAN_PAGE,
    ScanRequest,
)
from dpsplit.tools.simulation.checker import check_history
from dpsplit.tools.simulation.checker.host import write_host_summary
from tests.support.scripted_history import ENDPOINT, PLAN, Script, ScriptedProcess

KEY = "accounts/camera"


def encode_account(spend):
    return encode_message(replace(create_account("camera", bytes(32), PLAN), feature_spend=spend))


class StoreClient(ScriptedProcess):
    """Records the answers of a store. Unless `spend` is given, the account of a revision has that revision as spend."""

    def __init__(self, script, name):
        super().__init__(script, Role.ACCOUNTANT, name)

    def read_key(self, revision, *, spend=None, key=KEY):
        entry = Entry(encode_account(spend or revision), revision) if revision else None
        self.record_call(GET_ENTRIES, [key], [entry])

    def write_key(self, replaced_revision, revision, *, spend=None, key=KEY):
        comparisons = {} if replaced_revision is None else {key: replaced_revision}
        transaction = Transaction(comparisons, {key: encode_account(spend or revision or 0)})
        self.record_call(COMMIT_TRANSACTIONS, [transaction], [revision])

    def compare_key(self, revision):
        self.record_call(COMMIT_TRANSACTIONS, [Transaction({KEY: revision}, {"other": b""})], [99])

    def scan_keys(self, revision, snapshot_id=NEW_SNAPSHOT):
        page = Page({KEY: Entry(encode_account(revision), revision)}, 7, is_last=True)
        self.record_call(SCAN_PAGE, ScanRequest("accounts/", "", snapshot_id), page)

    @contextlib.contextmanager
    def read_concurrently(self, revision):
        @types.coroutine
        def send():
            yield
            return encode_message([Entry(encode_account(revision), revision)])

        call = self.network.exchange(ENDPOINT, GET_ENTRIES.name, encode_message([KEY]), send)
        call.send(None)
        yield
        with contextlib.suppress(StopIteration):
            call.send(None)


def test_concurrent_failed_and_unacknowledged_calls_are_no_violation(script):
    with script.record_history():
        first, second = StoreClient(script, "first"), StoreClient(script, "second")
        second.read_key(0)
        first.write_key(0, 10)
        with second.read_concurrently(10):
            first.write_key(10, 20)
        second.write_key(10, None)
        second.scan_keys(10, snapshot_id=7)
        second.read_key(30)  # of a write whose answer was lost
        first.compare_key(30)
        first.write_key(30, 40)
        second.write_key(None, 50)
        first.scan_keys(50)
        first.write_key(None, 60, key="models/blobs/1")
        second.read_key(0, key="models/blobs/1")
    checked_run = check_history(script.directory)
    assert checked_run.violations == []
    assert checked_run.summary.evidence_counts["S1"] >= 11


@pytest.mark.parametrize(
    ("call_store", "condition", "fragment"),
    [
        (lambda client: client.read_key(10), "S1", "revision 10, which is stale"),
        (lambda client: client.read_key(0), "S1", "revision 0, which is stale"),
        (lambda client: client.scan_keys(10), "S1", "revision 10, which is stale"),
        (lambda client: client.compare_key(10), "S1", "revision 10, which is stale"),
        (lambda client: client.write_key(None, 15), "S1", "revision 15, which is stale"),
        (lambda client: client.read_key(20, spend=21), "S1", "revision 20 has two values"),
        (lambda client: client.write_key(10, 30), "S1", "revision 30 passed its comparison"),
        (lambda client: client.write_key(10, 20), "S1", "revision 20 passed its comparison"),
        (lambda client: client.write_key(20, 30, spend=19), "B1", "revision 30 lowers a spend"),
    ],
)
def test_wrong_answer_after_two_writes_is_a_violation(script, assert_violation, call_store, condition, fragment):
    with script.record_history():
        writer = StoreClient(script, "first")
        writer.write_key(0, 10)
        writer.write_key(10, 20)
        call_store(StoreClient(script, "second"))
    assert_violation(condition, fragment)


@pytest.mark.parametrize(("replaced_revision", "expected_conditions"), [(20, []), (10, ["S1"])])
def test_hosts_are_compared_by_revision_and_not_by_clock(script, tmp_path, replaced_revision, expected_conditions):
    script.time_s = 1000
    with script.record_history():
        StoreClient(script, "first").write_key(10, 20)
    other_host = Script(tmp_path / "other")
    other_host.run_fields = {"start_monotonic_s": -1}
    with other_host.record_history():
        client = StoreClient(other_host, "second")
        client.read_key(10)
        client.write_key(replaced_revision, 30)
    shutil.copy(write_host_summary(other_host.directory), script.directory)
    assert [item["condition"] for item in check_history(script.directory).violations] == expected_conditions
