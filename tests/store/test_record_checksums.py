"""A record that a disk has changed is an error, and never another value."""

import asyncio
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from dpsplit.accountant import records
from dpsplit.accountant.ledger import Account
from dpsplit.common.errors import DpsplitError
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import LATEST_VERSION_KEY, Transaction
from dpsplit.store.records import encode_record
from tests.support.accountant import LinkedRun, enroll_devices, open_operator
from tests.support.backups import create_backup
from tests.support.deployment import wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.releases import THIRD_RELEASE_COMMIT, extract_release
from tests.support.store import serve_account_roles

ACCOUNT = Account(device_id="a", key_digest=bytes(32), feature_budget=10**9, training_budget=7, planned_frame_count=5)


@pytest.mark.parametrize(
    "encode",
    [
        encode_record,
        pytest.param(
            encode_message,
            marks=pytest.mark.xfail(reason="bug 803: a record of release 0.3 has no checksum", raises=OpenBugError),
        ),
    ],
)
def test_no_flipped_bit_changes_an_account(encode):
    value = encode(ACCOUNT)
    assert records.decode_record("accounts/a", value, Account) == ACCOUNT
    for index in range(8 * len(value)):
        damaged_value = (int.from_bytes(value) ^ 1 << index).to_bytes(len(value))
        try:
            account = records.decode_record("accounts/a", damaged_value, Account)
        except DpsplitError:
            continue
        with expect_open_bug():
            assert account == ACCOUNT  # the bit can be in the checksum's own name


def test_third_release_reads_an_account_with_a_checksum(tmp_path):
    program = (
        "import sys; from dpsplit.accountant import records;"
        "print(records.decode_record('a', sys.stdin.buffer.read(), records.Account).feature_budget)"
    )
    options = extract_release(THIRD_RELEASE_COMMIT, tmp_path)
    output = subprocess.check_output([sys.executable, "-c", program], input=encode_record(ACCOUNT), **options)
    assert int(output) == ACCOUNT.feature_budget


@pytest.mark.xfail(reason="bug 803: no checksum covers a record's key", raises=OpenBugError)
def test_account_under_a_damaged_key_is_refused():
    try:
        account = records.decode_record("accounts/c", encode_record(ACCOUNT), Account)
    except DpsplitError:
        account = None
    with expect_open_bug():
        assert account is None


async def test_damaged_account_is_neither_served_nor_backed_up(deployment, tmp_path):
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["a"])
    [path] = deployment.configuration.data_directory.glob("store/*/store.sqlite")
    with closing(sqlite3.connect(path)) as connection, connection:
        [[value]] = connection.execute("SELECT value FROM entries WHERE key = 'accounts/a'")
        damaged_value = value.replace(b"device_id\xa1a", b"device_id\xa1c")
        connection.execute("UPDATE entries SET value = ? WHERE key = 'accounts/a'", [damaged_value])
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        with pytest.raises(DpsplitError, match="accounts/a is damaged"):
            await records.read_accounts(operator.store)
        with pytest.raises(DpsplitError, match="accounts/a is damaged"):
            await create_backup(deployment, tmp_path / "backup")
    assert not (tmp_path / "backup").exists()


@pytest.mark.parametrize("key", ["accounts/a", LATEST_VERSION_KEY])
async def test_device_repeats_its_request_until_a_damaged_record_is_restored(deployment, key, caplog):
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await enroll_devices(deployment, ["a"])
        value = (await operator.store.get_entry(key)).value
        await operator.store.commit_transaction(Transaction({}, {key: value[:-1]}))
        task = asyncio.create_task(LinkedRun(deployment.build_runtime(Role.DEVICE, "a")).request_grant(700))
        await wait_until(lambda: task.done() or f"retrying: the store's key {key}" in caplog.text)
        await operator.store.commit_transaction(Transaction({}, {key: value}))
        assert await task == 700
