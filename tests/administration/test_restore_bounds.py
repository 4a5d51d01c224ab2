"""What a restore must assume about the time after its backup."""

import asyncio
import contextlib
import os
import shutil
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from dpsplit.accountant import ledger
from dpsplit.accountant.server import run_accountant
from dpsplit.administration.model_changes import log_model_change
from dpsplit.administration.operator_client import Enrollment, open_operator_client
from dpsplit.administration.recovery.account_restoration import AccountSnapshot, LostPeriod, restore_accounts
from dpsplit.administration.recovery.fenced_writer import FencedWriter
from dpsplit.administration.recovery.restore import reconcile_store
from dpsplit.administration.recovery.restore_plan import RestoreOptions
from dpsplit.common.errors import ConflictError, InvalidInputError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.privacy import MAX_FPS, PrivacySettings
from dpsplit.configuration.rounds import AggregationHelperEndpoint
from dpsplit.device.link import account_link
from dpsplit.device.spend_record import SpendRecord
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.budget_messages import (
    CLOSE_INCARNATION,
    MAX_GRANT_S,
    OPEN_INCARNATION,
    CloseIncarnationRequest,
    OpenIncarnationRequest,
)
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.rounds.coordinator.registry import Registry
from dpsplit.rounds.coordinator.server import run_coordinator
from dpsplit.store.backend import TARGET_BATCH_BYTES
from dpsplit.store.interface import MAX_VALUE_BYTES, MIN_VERSION_KEY, Transaction
from dpsplit.store.rollback import get_witness_path
from dpsplit.store.server import reset_store, run_store
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan
from dpsplit.trust.helper_keys import HelperKeys
from tests.support.accountant import SMALL_PLAN, DeviceRun, LinkedRun, enroll_devices, open_operator
from tests.support.backups import create_backup, replace_store
from tests.support.command import (
    COMMAND,
    run_command,
    run_command_async,
    run_init_command,
    start_command,
    wait_for_text,
)
from tests.support.deployment import run_role, wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.releases import SECOND_RELEASE_COMMIT, extract_release
from tests.support.rounds import UploadFactory
from tests.support.store import serve_account_roles, serve_store

PERIOD = LostPeriod(
    elapsed_s=3600, active_s=3600, max_fps=MAX_FPS, round_count=0, max_update_cost=0, last_round_number=0
)
PLAN = ledger.BudgetPlan(feature_budget=10**16, training_budget=10**7, planned_frame_count=10**10)
ACCOUNT = ledger.create_account("a", bytes(32), PLAN)


def restore_account(account):
    [restored] = restore_accounts([account], [AccountSnapshot(account)], PERIOD, PrivacySettings())
    return restored


async def read_account(deployment):
    async with open_operator(deployment) as operator:
        return (await operator.read_accounts(["a"]))["a"]


async def enroll_round_fleet(deployment):
    plan = build_default_plan(deployment.configuration)
    async with open_operator(deployment) as operator:
        await operator.enroll_devices({f"bus-{index}": Enrollment(b"%32d" % index, plan) for index in range(200)})


def configure_helper(deployment):
    helper = AggregationHelperEndpoint(name="helper-0", port=1, public_keys=HelperKeys().format_public_keys())
    deployment.configuration = deployment.configuration.model_copy(update={"aggregation_helper": helper})


async def test_repeated_raise_with_a_lower_frame_rate_keeps_its_lifetime(deployment, backup_path):
    plan = build_default_plan(deployment.configuration)
    plan = replace(plan, feature_budget=2 * plan.feature_budget)
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await operator.raise_budgets({"a": plan})
        path = await create_backup(deployment, backup_path.with_name("raised"))
        usage = replace(plan.usage, frames_per_day=plan.usage.frames_per_day / 3)
        plan = replace(plan, usage=usage, feature_budget=2 * plan.feature_budget, planned_frame_count=1)
        await operator.raise_budgets({"a": plan})
        expected_frame_count = (await read_account(deployment)).planned_frame_count
    await replace_store(deployment, path)
    async with serve_account_roles(deployment):
        assert (await read_account(deployment)).planned_frame_count == expected_frame_count


def test_frame_rate_of_a_fast_file_raises_no_charge():
    file_reader = replace(ACCOUNT, weakest_settings=CameraSettings("balanced", 1, 1, 240, "0.3.0"))
    assert restore_account(file_reader).feature_spend == restore_account(ACCOUNT).feature_spend


async def test_each_logged_rollback_adds_the_round_that_it_can_have_aborted(deployment, backup_path):
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await enroll_round_fleet(deployment)
        for _ in range(3):
            statement = await RegistryClient(operator.runtime).commit_model(source_version=1)
            await log_model_change(operator, statement.version)
    configure_helper(deployment)
    result = await replace_store(deployment, backup_path)
    assert result.max_training_charge == (2 + 3) * 62_500


@pytest.mark.xfail(reason="bug 113: only the device records rounds beyond the present settings", raises=OpenBugError)
async def test_restore_covers_a_coordinator_that_opened_more_rounds(deployment, backup_path):
    factory, run = UploadFactory(deployment), DeviceRun(deployment.build_runtime(Role.DEVICE, "a"))
    async with serve_account_roles(deployment):
        await enroll_round_fleet(deployment)
        round_number = 0
        while (spend := (await read_account(deployment)).training_spend) < 500_000:
            await run.charge_update(factory.build_round(round_number := round_number + 1).signed_parameters, bytes(32))
    configure_helper(deployment)
    result = await replace_store(deployment, backup_path)
    with expect_open_bug():
        assert result.max_training_charge >= spend


@pytest.mark.xfail(
    reason="bug 114: a board that starts after a restore does not wait for a lost lease", raises=OpenBugError
)
async def test_second_board_waits_for_a_lease_that_the_backup_lacks(deployment, backup_path):
    run = DeviceRun(deployment.build_runtime(Role.DEVICE, "a"))
    async with serve_account_roles(deployment):
        await run.open_incarnation(board_id=b"1" * 32)
        await run.reserve_budget(10, lease_s=MAX_GRANT_S)
    await replace_store(deployment, backup_path)
    async with serve_account_roles(deployment):
        request = OpenIncarnationRequest((await read_account(deployment)).incarnation, bytes(32), board_id=b"2" * 32)
        response = await run.call_method(OPEN_INCARNATION, request)
    with expect_open_bug():
        assert not response.is_opened


async def spend_and_roll_back(deployment, directories):
    for directory in directories:
        shutil.copytree(directory, directory.with_suffix(".copy"))
    async with serve_account_roles(deployment):
        await (run := DeviceRun(deployment.build_runtime(Role.DEVICE, "a"))).open_incarnation()
        await run.reserve_budget(10)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".copy").rename(directory)


async def test_copy_of_the_whole_data_directory_returns_no_budget(deployment, backup_path, tmp_path):
    await spend_and_roll_back(deployment, [tmp_path / "data"])
    async with serve_store(deployment):
        with pytest.raises(ConflictError, match=r"rolled back .* it lacks the last write that .*/witnesses/"):
            await read_account(deployment)
        await reconcile_store(deployment.build_runtime(Role.OPERATOR), tmp_path / "saved", RestoreOptions())
    async with serve_store(deployment):
        assert (await read_account(deployment)).feature_spend >= 10


@pytest.mark.xfail(reason="bug 126: a store that is rolled back with both witnesses serves", raises=OpenBugError)
async def test_snapshot_of_the_whole_machine_returns_no_budget(deployment, backup_path, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    (tmp_path / "state").mkdir()
    await spend_and_roll_back(deployment, [tmp_path / "data", tmp_path / "state"])
    async with serve_store(deployment):
        with contextlib.suppress(ConflictError), expect_open_bug():
            assert (await read_account(deployment)).feature_spend >= 10


async def test_restore_names_an_import_whose_command_was_killed_after_the_commit(tmp_path, monkeypatch):
    async def commit_and_kill(*arguments, **options):
        record = await commit_version(*arguments, **options)
        process.kill()
        return record

    configuration = initialize_deployment(tmp_path, build_deployment_table(is_detection_only=True))
    shutil.rmtree(tmp_path / "approval")
    async with (
        run_role(run_store, Runtime(configuration, Role.STORE, "store-0")),
        run_role(run_coordinator, runtime := Runtime(configuration, Role.COORDINATOR, "coordinator-0")),
    ):
        await run_command_async(tmp_path, "backup", "first.backup")
        await run_command_async(tmp_path, "models", "rollback", 1)
        commit_version = Registry.commit_version
        monkeypatch.setattr(Registry, "commit_version", commit_and_kill)
        process = await asyncio.create_subprocess_exec(*COMMAND, "models", "import", "packaged", cwd=tmp_path)
        assert await process.wait() == -9
    await runtime.client.close()
    [description] = (await run_command_async(tmp_path, "restore", "first.backup", "--json"))["unconfirmed_actions"]
    assert "packaged" in description and "left out" in description


@pytest.mark.xfail(reason="bug 128: a restore charges a live camera of 15 frames/s for 60", raises=OpenBugError)
def test_live_camera_is_charged_at_its_own_frame_rate():
    restored = restore_account(replace(ACCOUNT, weakest_settings=CameraSettings("balanced", 1, 1, 15, "0.3.0")))
    with expect_open_bug():
        assert restored.feature_spend <= get_profile("balanced").cap * 15 * (PERIOD.active_s + MAX_GRANT_S)


@pytest.mark.xfail(reason="bug 128: a restore makes every known file local for good", raises=OpenBugError)
def test_known_file_keeps_the_frames_that_the_lost_time_cannot_have_reached():
    restored = restore_account(replace(ACCOUNT, frame_limits={b"file": 5}))
    with expect_open_bug():
        assert restored.frame_limits[b"file"] < ledger.MAX_COUNT


@pytest.mark.slow
@pytest.mark.parametrize(
    "is_disk_lost",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="bug 702: after a return to release 0.2, only the device records the spend", raises=OpenBugError
            ),
        ),
    ],
)
async def test_return_to_the_second_release_keeps_the_spend_in_epsilon(tmp_path, is_disk_lost):
    directory, earlier = tmp_path / "fleet", extract_release(SECOND_RELEASE_COMMIT, tmp_path)
    run_init_command(directory, **earlier)
    with start_command("up", directory, log_path=directory / "up.log", **earlier):
        wait_for_text(directory / "up.log", "are ready")
        run_command("enroll", "local", "bus", cwd=directory, **earlier)
        run_command("backup", "earlier.backup", cwd=directory, **earlier)
    shutil.copytree(log_directory := directory / "data/operator", tmp_path / "logs")
    configuration = load_configuration(directory)

    async def open_and_spend_budget():
        async with (
            run_role(run_store, Runtime(configuration, Role.STORE, "store-0")),
            contextlib.AsyncExitStack() as stack,
            run_role(run_accountant, accountant := Runtime(configuration, Role.ACCOUNTANT, "accountant-0")),
            open_operator_client(Runtime(configuration, Role.OPERATOR, "operator")) as operator,
        ):
            device = Runtime(configuration, Role.DEVICE, "bus")
            for runtime in accountant, device:
                stack.push_async_callback(runtime.client.close)
            await operator.open_budgets({"bus": build_default_plan(configuration)})
            assert await LinkedRun(device).request_grant(64_000) == 64_000
            return (await operator.read_accounts())["bus"].feature_spend

    assert await open_and_spend_budget() == 64_000
    shutil.rmtree(log_directory)
    shutil.copytree(tmp_path / "logs", log_directory)
    run_command("restore", "earlier.backup", cwd=directory, **earlier)
    if is_disk_lost:
        shutil.rmtree(configuration.get_data_directory(Role.DEVICE, "bus"))
    spend = await open_and_spend_budget()
    with expect_open_bug() if is_disk_lost else contextlib.nullcontext():
        assert spend == 2 * 64_000


async def test_device_that_is_enrolled_again_keeps_its_spend(deployment, backup_path):
    runtime = deployment.build_runtime(Role.DEVICE, "c")
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["c"], SMALL_PLAN)
        assert await LinkedRun(runtime).request_grant(700) == 700
    shutil.rmtree(deployment.configuration.data_directory / "operator")
    await replace_store(deployment, backup_path, is_change_log_lost=True)
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await operator.enroll_devices({"c": Enrollment(runtime.credentials.identity.key_digest, SMALL_PLAN)})
        assert await LinkedRun(runtime).request_grant(700) == 300


def test_damaged_or_foreign_spend_record_is_ignored(deployment):
    runtimes = [deployment.build_runtime(Role.DEVICE, name) for name in "ab"]
    for runtime in runtimes:
        runtime.data_directory.mkdir(parents=True)
    (record := SpendRecord(runtimes[0], "feature")).observe_spend(100)
    record.save_spend()
    [path] = runtimes[0].data_directory.iterdir()
    shutil.copy(path, runtimes[1].data_directory)
    assert [SpendRecord(runtime, "feature").spend for runtime in runtimes] == [100, 0]
    path.write_bytes(path.read_bytes().replace(bytes([100]), bytes([101]), 1))
    assert SpendRecord(runtimes[0], "feature").spend == 0


@pytest.mark.parametrize("lost_lease_s", [600, 0])
async def test_waiting_board_outwaits_a_lease_that_a_restore_has_lost(
    deployment, backup_path, monkeypatch, lost_lease_s
):
    monkeypatch.setattr(account_link, "_LEASE_RETRY_DELAY_S", 0.01)
    monkeypatch.setattr(account_link, "_LOST_LEASE_S", lost_lease_s)
    runtime, responses = deployment.build_runtime(Role.DEVICE, "a"), []
    link = LinkedRun(runtime).link
    call_accountants = link._call_accountants

    async def call_and_record(*arguments):
        result = await call_accountants(*arguments)
        responses.append(result[0])
        return result

    link._call_accountants = call_and_record
    async with asyncio.TaskGroup() as task_group:
        async with serve_account_roles(deployment):
            await (holder := DeviceRun(runtime)).open_incarnation(board_id=b"1" * 32)
            await holder.reserve_budget(10, lease_s=MAX_GRANT_S)
            task = task_group.create_task(link.open_incarnation(None))
            await wait_until(lambda: any(response.is_leased for response in responses))
        await replace_store(deployment, backup_path)
        async with serve_account_roles(deployment):
            await wait_until(lambda: task.done() or sum(not response.is_leased for response in responses) > 5)
            is_opened = task.done()
            task.cancel()
    assert is_opened == (lost_lease_s == 0)


@pytest.mark.parametrize(("is_later_run", "is_reopening"), [(True, True), (True, False), (False, True)])
async def test_running_successor_does_not_wait_for_the_lease_of_a_backup(
    deployment, backup_path, is_later_run, is_reopening
):
    runtime, grants = deployment.build_runtime(Role.DEVICE, "a"), []
    async with serve_account_roles(deployment):
        for board_id in b"1" * 32, b"2" * 32:
            await (run := DeviceRun(runtime)).open_incarnation(board_id=board_id)
            grants.append((await run.reserve_budget(10, lease_s=MAX_GRANT_S))[1].grant)
            if len(grants) == 1:
                path = await create_backup(deployment, backup_path.with_name("leased"))
                await run.call_method(CLOSE_INCARNATION, CloseIncarnationRequest(run.incarnation))
    await replace_store(deployment, path)
    request = OpenIncarnationRequest(
        run.incarnation, bytes(32), is_reopening=is_reopening, board_id=board_id, stored_grant=grants[is_later_run]
    )
    async with serve_account_roles(deployment):
        first = await run.call_method(OPEN_INCARNATION, request)
        second = await run.call_method(OPEN_INCARNATION, replace(request, expected_incarnation=first.incarnation))
    assert second.is_opened == (not first.is_leased) == (is_later_run and is_reopening)


async def test_damaged_line_of_a_change_log_is_refused(deployment, backup_path):
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["c"])
    [log_path] = deployment.configuration.data_directory.glob("operator/*/changes.jsonl")
    log_path.write_bytes(log_path.read_bytes().replace(b'"accounts/c":', b'"accounts/c"\0'))
    with pytest.raises(InvalidInputError, match="its own line is damaged or missing"):
        await replace_store(deployment, backup_path)


@pytest.mark.xfail(reason="bug 804: a restore accepts an outdated copy of a change log", raises=OpenBugError)
async def test_outdated_change_log_loses_no_enrolment(deployment, backup_path):
    [log_path] = deployment.configuration.data_directory.glob("operator/*/changes.jsonl")
    outdated_content = log_path.read_bytes()
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["c"])
    log_path.write_bytes(outdated_content)
    with contextlib.suppress(InvalidInputError):
        result = await replace_store(deployment, backup_path)
        with expect_open_bug():
            assert result.device_count == 3


async def test_unconfirmed_resume_and_raise_count_for_the_training_charge(deployment, backup_path, monkeypatch):
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await enroll_round_fleet(deployment)
        await operator.set_training_paused(True)
        path = await create_backup(deployment, backup_path.with_name("paused"))
        plan = replace(build_default_plan(deployment.configuration), training_budget=16_000_000)
        monkeypatch.setattr(operator.store, "commit_transaction", mock.AsyncMock(side_effect=InterruptedError))
        for command in operator.set_training_paused(False), operator.raise_budgets({"a": plan}):
            with pytest.raises(InterruptedError):
                await command
    configure_helper(deployment)
    # omits the statement before the pause
    monkeypatch.setattr("dpsplit.administration.recovery.restore_plan.CLOCK_MARGIN_S", 0)
    assert (await replace_store(deployment, path)).max_training_charge == 2 * 125_000


async def test_pause_before_a_reconcile_does_not_lower_its_charge(deployment, backup_path, monkeypatch):
    async with serve_account_roles(deployment):
        await enroll_round_fleet(deployment)
    configure_helper(deployment)
    # none is recent
    monkeypatch.setattr("dpsplit.administration.recovery.restore_plan.read_lost_changes", lambda *_: [])
    async with serve_store(deployment):
        async with open_operator(deployment) as operator:
            await operator.set_training_paused(True)
        runtime, path = deployment.build_runtime(Role.OPERATOR), backup_path.with_name("saved")
        result = await reconcile_store(runtime, path, RestoreOptions(), is_forced=True)
    assert result.max_training_charge >= 2 * 62_500


async def test_device_does_not_carry_the_estimate_of_one_restore_into_the_next(deployment, backup_path):
    spends = []
    for delay_s in 30 * 86_400, 0:
        result = await replace_store(deployment, backup_path, delay_s=delay_s)
        async with serve_account_roles(deployment):
            await LinkedRun(deployment.build_runtime(Role.DEVICE, "a")).request_grant(700)
            account = await read_account(deployment)
        assert account.feature_spend == result.max_feature_charge + 700
        spends.append(account.feature_spend)
    assert spends[1] < spends[0] / 100
    assert account.confirmed_spends == (1400, 0)


async def test_stop_time_before_a_confirmed_change_is_refused(deployment, backup_path):
    now_s = time.time()
    async with serve_store(deployment), open_operator(deployment, get_wall_time_s=lambda: now_s + 3600) as operator:
        await operator.revoke_devices(["b"])
    with pytest.raises(InvalidInputError, match="--stopped-at must not precede"):
        await replace_store(deployment, backup_path, delay_s=7200, stopped_at_s=now_s + 1800)
    result = await replace_store(deployment, backup_path, delay_s=7200, stopped_at_s=now_s + 3600)
    assert 3600 < result.charged_duration_s < 7200


async def test_account_that_was_replaced_and_then_revoked_keeps_its_last_key(deployment, backup_path):
    async with serve_store(deployment), open_operator(deployment) as operator:
        await operator.enroll_devices({"a": Enrollment(b"2" * 32, SMALL_PLAN)}, replace_keys=True)
        await operator.revoke_devices(["a"])
    await replace_store(deployment, backup_path)
    async with serve_store(deployment):
        account = await read_account(deployment)
    assert (account.key_digest, account.is_revoked) == (b"2" * 32, True)


async def test_large_values_are_sent_in_batches_of_bounded_size():
    async def commit_transaction(transaction):
        pending_sizes.append(sum(map(len, transaction.puts.values())))
        await asyncio.sleep(0)
        assert sum(pending_sizes) <= 2 * TARGET_BATCH_BYTES
        pending_sizes.pop()
        written_values.update(transaction.puts)
        return 1

    pending_sizes, written_values = [], {}
    values = {f"models/blobs/{index}": bytes(MAX_VALUE_BYTES * (index % 3) // 2) for index in range(100)}
    await FencedWriter(mock.Mock(commit_transaction=commit_transaction), {}).write_values(values)
    assert written_values == values


async def test_copy_of_the_data_directory_from_before_a_restore_is_detected(deployment, backup_path, tmp_path):
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    await replace_store(deployment, backup_path)
    async with serve_account_roles(deployment):
        await DeviceRun(deployment.build_runtime(Role.DEVICE, "a")).open_incarnation()
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "copy").rename(tmp_path / "data")
    async with serve_store(deployment):
        with pytest.raises(ConflictError, match="rolled back"):
            await read_account(deployment)


@pytest.mark.parametrize("is_restored", [False, True])
async def test_older_copy_is_detected_directly_after_a_reset(deployment, backup_path, tmp_path, is_restored):
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    async with serve_account_roles(deployment):
        await DeviceRun(deployment.build_runtime(Role.DEVICE, "a")).open_incarnation()
    if is_restored:
        await replace_store(deployment, backup_path)
    else:
        reset_store(deployment.configuration, "store-0")
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "copy").rename(tmp_path / "data")
    async with serve_store(deployment):
        with pytest.raises(ConflictError, match="rolled back"):
            await read_account(deployment)


async def test_restore_with_a_lower_version_serves(deployment, backup_path):
    first = await replace_store(deployment, backup_path, delay_s=86_400)
    async with serve_account_roles(deployment):
        await DeviceRun(deployment.build_runtime(Role.DEVICE, "a")).open_incarnation()
    shutil.rmtree(deployment.configuration.data_directory / "operator")
    second = await replace_store(deployment, backup_path, is_change_log_lost=True)
    assert second.first_version < first.first_version
    async with serve_store(deployment):
        assert (await read_account(deployment)).feature_spend == second.max_feature_charge


async def test_copy_of_the_data_directory_from_before_the_upgrade_is_detected(deployment, backup_path, tmp_path):
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    for witness_path in *(tmp_path / "data").glob("*.witness"), *(tmp_path / "copy").glob("*.witness"):
        os.truncate(witness_path, 24)  # the length that release 0.3 writes
    async with serve_account_roles(deployment):
        await DeviceRun(deployment.build_runtime(Role.DEVICE, "a")).open_incarnation()
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "copy").rename(tmp_path / "data")
    async with serve_store(deployment):
        with pytest.raises(ConflictError, match="rolled back"):
            await read_account(deployment)


async def test_store_serves_after_a_restore_with_the_small_number_of_an_earlier_release(
    deployment, backup_path, tmp_path, monkeypatch
):
    await replace_store(deployment, backup_path)
    with monkeypatch.context() as patch:  # release 0.3 knows no second witness, and skips few numbers
        patch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
        await replace_store(deployment, backup_path)
        async with serve_store(deployment), open_operator(deployment) as operator:
            await operator.store.commit_transaction(Transaction({}, {MIN_VERSION_KEY: encode_message(2)}))
    get_witness_path(deployment.configuration, "store-0").unlink()
    async with serve_store(deployment):
        assert not (await read_account(deployment)).is_revoked
