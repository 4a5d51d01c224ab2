"""A restore needs the log of every operator who can have acted, and tells confirmed changes from attempts."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from dpsplit.accountant import ledger, records
from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.administration.change_log import Change, append_change, read_last_confirmation
from dpsplit.administration.model_changes import log_model_change
from dpsplit.administration.operator_client import Enrollment, _build_transaction
from dpsplit.administration.recovery import account_restoration
from dpsplit.administration.recovery.restore import reconcile_store
from dpsplit.administration.recovery.restore_plan import RestoreOptions
from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role, read_identity
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.store.interface import Entry, Transaction
from dpsplit.store.records import encode_record
from dpsplit.trust.enrollment import build_default_plan, log_certificates
from tests.support.accountant import SMALL_PLAN, open_operator
from tests.support.approval import build_trained_model, serve_model
from tests.support.backups import create_backup, replace_store
from tests.support.store import serve_account_roles, serve_store

LARGE_PLAN = BudgetPlan(feature_budget=10**16, training_budget=10**7, planned_frame_count=10**10)


async def fail_commit(transaction):
    raise InterruptedError


@pytest.mark.parametrize(
    ("prefix", "name"),
    [("models/actions/", "import_model"), ("feed/actions/", "set_lines_and_zones"), ("actions/", "restore")],
)
async def test_restore_needs_the_log_of_an_operator_with_any_stored_action(deployment, backup_path, prefix, name):
    async with serve_store(deployment), open_operator(deployment) as operator:
        action = replace(operator.build_action(name, ""), operator="second")
        await operator.store.commit_transaction(Transaction({}, {f"{prefix}1": encode_message(action)}))
        path = await create_backup(deployment, backup_path.with_name("later"))
    with pytest.raises(InvalidInputError, match=r"no change log of \['second'\]"):
        await replace_store(deployment, path)


async def test_restore_needs_the_log_of_an_operator_who_was_certified_after_the_backup(deployment, backup_path):
    certificate = deployment.authority.issue_credentials(backup_path.with_name("laptop"), Role.OPERATOR, "second")
    async with serve_store(deployment), open_operator(deployment) as operator:
        await log_certificates(operator, [read_identity(certificate)], "")
    with pytest.raises(InvalidInputError, match=r"no change log of \['second'\]"):
        await replace_store(deployment, backup_path)
    (directory := operator.runtime.data_directory.with_name("second")).mkdir()
    (directory / "changes.jsonl").touch()
    assert (await replace_store(deployment, backup_path)).device_count == 2


async def test_unconfirmed_raise_and_resume_are_left_out_and_named(deployment, backup_path, monkeypatch):
    async with serve_store(deployment), open_operator(deployment) as operator:
        expected_budget = (await operator.read_accounts())["a"].feature_budget
        await operator.set_offloading_stopped(True)
        monkeypatch.setattr(operator.store, "commit_transaction", fail_commit)
        for command in operator.raise_budgets({"a": LARGE_PLAN}), operator.set_offloading_stopped(False):
            with pytest.raises(InterruptedError):
                await command
    result = await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].feature_budget == expected_budget
        assert (await operator.read_statement()).signed.decode_body().is_offloading_stopped
    assert [text.split()[0] for text in result.unconfirmed_actions] == ["raise_budget", "resume_offloading"]


async def test_unconfirmed_enrollment_is_kept_unless_another_was_confirmed(deployment, backup_path, monkeypatch):
    async with serve_store(deployment), open_operator(deployment) as operator:
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(operator.store, "commit_transaction", fail_commit)
            await operator.enroll_devices({name: Enrollment(name.encode() * 32, LARGE_PLAN) for name in "cd"})
        await operator.enroll_devices({"c": Enrollment(b"c" * 32, SMALL_PLAN)})
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        accounts = await operator.read_accounts()
    assert [accounts[name].feature_budget for name in "cd"] == [SMALL_PLAN.feature_budget, LARGE_PLAN.feature_budget]


async def test_large_unconfirmed_change_hides_no_confirmation(deployment, backup_path):
    runtime = deployment.build_runtime(Role.OPERATOR)
    expected = read_last_confirmation(path := runtime.data_directory / "changes.jsonl")
    append_change(runtime, {"models/blobs/1": bytes(2**20)})
    assert expected and read_last_confirmation(path) == expected


async def test_confirmed_changes_that_the_backup_lacks_are_repeated_whatever_their_time(deployment, backup_path):
    clock, content = {"get_wall_time_s": lambda: time.time() - 3600}, build_trained_model().content
    async with serve_account_roles(deployment), open_operator(deployment, **clock) as operator:
        await operator.revoke_devices(["a"])
        await operator.enroll_devices({"c": Enrollment(b"c" * 32, SMALL_PLAN)})
        await log_model_change(operator, (await serve_model(deployment, content)).version)
    result = await replace_store(deployment, backup_path)
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        accounts, registry = await operator.read_accounts(), RegistryClient(operator.runtime)
        assert {name: item.is_revoked for name, item in accounts.items()} == {"a": True, "b": False, "c": False}
        assert await registry.get_content(await registry.get_version(result.first_version)) == content


async def test_repeat_confirms_a_raise_whose_reply_was_lost(deployment, backup_path, monkeypatch):
    async def commit_and_fail(transaction):
        await commit_transaction(transaction)
        raise InterruptedError

    async with serve_store(deployment):
        async with open_operator(deployment) as operator:
            commit_transaction = operator.store.commit_transaction
            monkeypatch.setattr(operator.store, "commit_transaction", commit_and_fail)
            with pytest.raises(InterruptedError):
                await operator.raise_budgets({"a": LARGE_PLAN})
        async with open_operator(deployment) as operator:
            assert await operator.raise_budgets({"a": LARGE_PLAN}) == []
    assert (await replace_store(deployment, backup_path)).unconfirmed_actions == []
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].feature_budget == LARGE_PLAN.feature_budget


async def test_repeat_confirms_a_batch_that_precedes_another_batchs_confirmation(deployment, backup_path, monkeypatch):
    async with serve_store(deployment):
        async with open_operator(deployment) as operator:
            with monkeypatch.context() as patch:
                patch.setattr(operator, "confirm_change", lambda _: None)
                await operator.raise_budgets({"a": LARGE_PLAN})
            append_change(operator.runtime, {f"models/blobs/{index}": bytes(2**18) for index in range(8)})
            await operator.raise_budgets({"b": LARGE_PLAN})
        async with open_operator(deployment) as operator:
            assert await operator.raise_budgets(dict.fromkeys("ab", LARGE_PLAN)) == []
    assert (await replace_store(deployment, backup_path)).unconfirmed_actions == []
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].feature_budget == LARGE_PLAN.feature_budget


async def attempt_command(operator, command):
    """Run `command` until it has logged its first transaction, which never reaches the store."""
    with mock.patch.object(operator.store, "commit_transaction", fail_commit), pytest.raises(InterruptedError):
        await command


@pytest.mark.parametrize("action", ["enroll", "replace_board"])
async def test_reconcile_does_not_repeat_an_attempt_that_a_stored_action_follows(deployment, backup_path, action):
    is_replacement, clock = action == "replace_board", {"get_wall_time_s": lambda: time.time() + 600}
    device_id = "a" if is_replacement else "c"

    def enroll_key(operator, key_digest):
        return operator.enroll_devices({device_id: Enrollment(key_digest, SMALL_PLAN)}, replace_keys=is_replacement)

    async with serve_store(deployment):
        async with open_operator(deployment) as operator:
            await operator.revoke_devices(["a"])
            await attempt_command(operator, enroll_key(operator, b"1" * 32))
        async with open_operator(deployment, **clock) as operator:
            await enroll_key(operator, b"2" * 32)
        result = await reconcile_later(deployment, backup_path)
        async with open_operator(deployment) as operator:
            assert (await operator.read_accounts())[device_id].key_digest == b"2" * 32
    assert result.unconfirmed_actions == []


async def reconcile_later(deployment, backup_path):
    """Reconcile in 20 minutes, as if the store had been running since now."""
    runtime = deployment.build_runtime(Role.OPERATOR, get_wall_time_s=lambda: time.time() + 1200)
    with mock.patch("dpsplit.administration.recovery.restore_plan._list_gaps", return_value=[(0, time.time())]):
        return await reconcile_store(runtime, backup_path.with_name("saved"), RestoreOptions(), is_forced=True)


async def test_reconcile_keeps_the_stored_statement_over_an_attempt_with_its_number(deployment, backup_path):
    async with serve_store(deployment):
        async with open_operator(deployment) as operator:
            await attempt_command(operator, operator.set_training_paused(True))
        async with open_operator(deployment, get_wall_time_s=lambda: time.time() + 600) as operator:
            await operator.revoke_devices(["a"])
            expected = (await operator.read_statement()).signed
        await reconcile_later(deployment, backup_path)
        async with open_operator(deployment) as operator:
            assert (await operator.read_statement()).signed == expected


async def test_restore_keeps_a_confirmed_statement_over_a_later_attempt_with_its_number(deployment, backup_path):
    async with serve_store(deployment):
        async with open_operator(deployment, get_wall_time_s=lambda: time.time() + 10) as operator:
            await attempt_command(operator, operator.set_training_paused(True))
        async with open_operator(deployment) as operator:
            await operator.revoke_devices(["a"])
            expected = (await operator.read_statement()).signed
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_statement()).signed == expected


async def test_failed_replacement_does_not_undo_a_later_revocation(deployment, backup_path):
    async with serve_store(deployment), open_operator(deployment) as operator:
        await operator.revoke_devices(["a"])
        await attempt_command(
            operator, operator.enroll_devices({"a": Enrollment(b"2" * 32, SMALL_PLAN)}, replace_keys=True)
        )
        await operator.revoke_devices(["a"])
        expected_digest = (await operator.read_accounts())["a"].key_digest
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        account = (await operator.read_accounts())["a"]
    assert (account.key_digest, account.is_revoked) == (expected_digest, True)


@pytest.mark.parametrize(
    ("first_profile", "first_offset_s", "second_profile"),
    [("balanced", 40, "strict"), ("accurate", 40, "strict"), ("strict", 0, "accurate")],
)
async def test_restore_keeps_the_last_profile(deployment, backup_path, first_profile, first_offset_s, second_profile):
    plan = build_default_plan(deployment.configuration)
    plan = replace(plan, training_budget=2 * plan.training_budget)
    async with serve_store(deployment):
        for profile, offset_s in (first_profile, first_offset_s), (second_profile, 0):
            clock = {"get_wall_time_s": lambda offset_s=offset_s: time.time() + offset_s}
            async with open_operator(deployment, **clock) as operator:
                action = operator.build_action("raise_budget", "")
                operator.build_action = mock.Mock(return_value=replace(action, operator=f"operator-{offset_s}"))
                await operator.raise_budgets({"a": replace(plan, usage=replace(plan.usage, profile=profile))})
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].usage.profile == second_profile


async def test_restore_keeps_the_order_of_one_log_after_a_clock_correction(deployment, backup_path):
    plan = build_default_plan(deployment.configuration)
    plan = replace(plan, training_budget=2 * plan.training_budget)
    async with serve_store(deployment):
        for profile, offset_s in ("accurate", 40), ("strict", 0):
            clock = {"get_wall_time_s": lambda offset_s=offset_s: time.time() + offset_s}
            async with open_operator(deployment, **clock) as operator:
                await operator.raise_budgets({"a": replace(plan, usage=replace(plan.usage, profile=profile))})
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].usage.profile == "strict"


@pytest.mark.parametrize("is_revocation_stored", [False, True])
@pytest.mark.parametrize("is_forked", [False, True])
def test_replacement_ends_only_a_revocation_that_it_has_seen(monkeypatch, is_forked, is_revocation_stored):
    """In a fork, a rollback has lost the replacement, and another operator then revokes the earlier key."""

    def build_change(operator, name, time_s, account, transition):
        action = OperatorAction(action_id=name, time_s=time_s, operator=operator, action=name, reason="")
        entries = {"a": Entry(encode_record(account), 1)}
        return Change(
            format_version=1,
            time_s=time_s,
            puts=_build_transaction(entries, lambda *_: transition(account), action).puts,
        )

    account, key = ledger.create_account("a", b"1" * 32, SMALL_PLAN), records.get_account_key("a")
    revocation = build_change("second", "revoke", 110 if is_forked else 90, account, ledger.revoke_device)
    seen_account = account if is_forked else ledger.revoke_device(account)
    replacement = build_change("first", "replace_board", 100, seen_account, lambda a: ledger.replace_key(a, b"2" * 32))
    values = dict(revocation.puts) if is_revocation_stored else {key: encode_record(account)}
    statement = mock.Mock(
        decode_device_keys=lambda: {account.key_digest}, revoked_chunks=()
    )  # both actions revoke that key
    monkeypatch.setattr(account_restoration, "list_statements", lambda _: [statement])
    monkeypatch.setattr(account_restoration, "select_highest_statement", lambda _: {})
    merged = account_restoration.merge_changes(
        values, sorted([revocation, replacement], key=lambda change: change.time_s)
    )
    assert records.decode_record(key, merged[key], ledger.Account).is_revoked == is_forked


@pytest.mark.parametrize("profiles", [("strict", "balanced"), ("accurate", "strict")])
@pytest.mark.parametrize("clock_offset_s", [0, -30])
async def test_restore_keeps_the_later_of_two_operators_profiles(deployment, backup_path, profiles, clock_offset_s):
    plan = build_default_plan(deployment.configuration)
    async with serve_store(deployment), open_operator(deployment) as operator:
        build_action = operator.build_action
        for name, profile, offset_s in zip(("first", "second"), profiles, (0, clock_offset_s), strict=True):
            action = build_action("raise_budget", "")
            action = replace(action, operator=name, time_s=action.time_s + offset_s)
            operator.build_action = mock.Mock(return_value=action)
            await operator.raise_budgets({"a": replace(plan, usage=replace(plan.usage, profile=profile))})
        assert (await operator.read_accounts())["a"].usage.profile == profiles[-1]
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].usage.profile == profiles[-1]
