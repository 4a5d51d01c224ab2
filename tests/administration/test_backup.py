"""A restore gives back no spent budget, reuses no number and undoes no operator action."""

import asyncio
import contextlib
import itertools
import json
import shutil
import time
import zipfile

import pytest
import tomli_w
from msgspec.structs import replace

from dpsplit.accountant.ledger import MAX_COUNT, BudgetPlan, Usage, create_account
from dpsplit.accountant.records import ACTION_PREFIX
from dpsplit.accountant.server import run_accountant
from dpsplit.administration.change_log import append_change
from dpsplit.administration.model_changes import log_model_change
from dpsplit.administration.operator_client import Enrollment, open_operator_client
from dpsplit.administration.recovery.account_restoration import AccountSnapshot, LostPeriod, restore_accounts
from dpsplit.administration.recovery.backup_file import read_header, read_verified_pages, write_backup
from dpsplit.administration.recovery.fenced_writer import FENCE_KEY
from dpsplit.administration.recovery.round_restoration import compute_max_planned_cost
from dpsplit.administration.statement_publisher import list_configured_addresses, write_initial_addresses
from dpsplit.common.errors import (
    ConflictError,
    FencedError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.privacy import MAX_FPS, PrivacySettings
from dpsplit.configuration.rounds import AggregationHelperEndpoint, RoundSettings
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.privacy.accounting import compute_update_cost
from dpsplit.privacy.profiles import DEFAULT_TRAINING_BUDGET, get_profile
from dpsplit.protocol.budget_messages import MAX_GRANT_S
from dpsplit.protocol.identity import Role
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.rounds.coordinator.planning import plan_round
from dpsplit.rounds.coordinator.server import run_coordinator
from dpsplit.store.interface import LATEST_VERSION_KEY, Transaction
from dpsplit.store.rollback import UPTIME_KEY, get_witness_path
from dpsplit.store.server import reset_store, run_store
from dpsplit.transport.network import Network
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan
from dpsplit.trust.helper_keys import HelperKeys
from tests.store.test_etcd_maintenance import write_configuration
from tests.support.accountant import DeviceRun, enroll_devices, open_operator
from tests.support.approval import build_trained_model
from tests.support.backups import create_backup, replace_store, run_restore
from tests.support.command import run_command_async, start_command, wait_for_text
from tests.support.deployment import Deployment, run_role
from tests.support.detection import DetectionCluster
from tests.support.rounds import UploadFactory
from tests.support.store import open_store, serve_account_roles, serve_store

CAP = get_profile("balanced").cap
MAX_RATE_PER_S = CAP * MAX_FPS


@pytest.fixture
def deployment_options():
    return {"overrides": {"rounds": {"enabled": False}}}


async def test_backup_under_load_is_one_snapshot(deployment, tmp_path):
    async with serve_account_roles(deployment), open_store(deployment) as store:

        async def write_pairs():
            for index in range(10**9):
                await store.commit_transaction(Transaction({}, dict.fromkeys(["a", "z"], b"%d" % index)))

        task = asyncio.create_task(write_pairs())
        await asyncio.gather(*(store.commit_transaction(Transaction({}, {f"m{i}": bytes(2**18)})) for i in range(20)))
        path = await create_backup(deployment, tmp_path / "backup")
        task.cancel()
    first_page, *other_pages = read_verified_pages(path, read_header(path))
    assert [page["z"] for page in other_pages if "z" in page] == [first_page["a"]]


async def test_board_replacement_during_a_backup_is_restored_whole(deployment, backup_path):
    enrollments = {"a": Enrollment(bytes(32), build_default_plan(deployment.configuration))}

    class InterleavingNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            if b"accounts/" in request:
                await operator.enroll_devices(enrollments, replace_keys=True)
            return await send()

    async with (
        serve_store(deployment),
        open_operator(deployment) as operator,
        open_store(deployment, network=InterleavingNetwork()) as store,
    ):
        old_key_digest = (await operator.read_accounts())["a"].key_digest
        await write_backup(operator.runtime, store, path := backup_path.with_name("interleaved"))
    assert (await replace_store(deployment, path)).repeated_action_count == 1
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].key_digest == bytes(32)
        assert (await operator.read_statement()).signed.decode_device_keys() == {old_key_digest}


async def test_restore_covers_the_spend_and_numbers_of_the_lost_period(deployment, backup_path):
    factory, hour_total = UploadFactory(deployment), (3600 + MAX_GRANT_S) * MAX_RATE_PER_S
    lost_round = factory.build_round(700)
    async with serve_account_roles(deployment):
        for _ in range(3):
            lost_run = DeviceRun(deployment.build_runtime(Role.DEVICE, "a"))
            await lost_run.open_incarnation()
        await lost_run.reserve_budget(hour_total)
    result = await replace_store(deployment, backup_path, delay_s=3600)
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        assert hour_total <= (await operator.read_accounts())["a"].feature_spend < 1.1 * hour_total
        with pytest.raises(FencedError):
            await lost_run.reserve_budget(hour_total + 1)
        run = DeviceRun(lost_run.runtime)
        response = await run.open_incarnation()
        assert response.incarnation > lost_run.incarnation + 3600
        assert response.latest_version == result.first_version > 3600 / 5
        (first, _), (restored, _) = await RegistryClient(operator.runtime).list_versions()
        assert (restored.version, restored.digest, restored.origin) == (result.first_version, first.digest, "rollback")
        with pytest.raises(ConflictError):
            await run.charge_update(lost_round.signed_parameters, bytes(32))
        await run.charge_update(factory.build_round(result.first_round_number).signed_parameters, bytes(32))
        assert (await operator.read_actions())[-1].action == "restore"
    second_result = await replace_store(deployment, backup_path, delay_s=7200)
    assert second_result.first_version > result.first_version + 3600 / 5
    assert second_result.first_round_number > result.first_round_number + 3600 / 5


async def test_restore_repeats_later_operator_actions(deployment, backup_path):
    raised_plan = BudgetPlan(feature_budget=10**16, training_budget=0, planned_frame_count=10**10)
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await operator.revoke_devices(["a"])
        with (operator.runtime.data_directory / "changes.jsonl").open("ab") as file:
            file.write(b'\n{"format_version":1,"ti')
        await operator.raise_budgets({"b": raised_plan})
        await enroll_devices(deployment, ["c"])
        await operator.set_offloading_stopped(True)
    assert (await replace_store(deployment, backup_path)).repeated_action_count == 4
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await enroll_devices(deployment, ["c"])
        accounts = await operator.read_accounts()
        assert accounts["b"].feature_budget == raised_plan.feature_budget
        assert accounts["c"].feature_spend > 0 and accounts["c"].incarnation > 0
        assert (await operator.read_statement()).signed.decode_device_keys() == {accounts["a"].key_digest}
        assert (await operator.read_statement()).signed.decode_body().is_offloading_stopped
        with pytest.raises(PermissionDeniedError, match="revoked"):
            await DeviceRun(deployment.build_runtime(Role.DEVICE, "a")).open_incarnation()


@pytest.mark.parametrize("rate_factor", [1, 10])
async def test_repeated_board_replacement_counts_earlier_spend_exactly_once(deployment, backup_path, rate_factor):
    runtime = deployment.build_runtime(Role.OPERATOR, get_wall_time_s=lambda: time.time() + 1800)
    async with serve_account_roles(deployment), open_operator_client(runtime) as operator:
        run = DeviceRun(deployment.build_runtime(Role.DEVICE, "a"))
        await run.open_incarnation()
        await run.reserve_budget(1800 * rate_factor * MAX_RATE_PER_S)
        await run.charge_update(UploadFactory(deployment).build_round(1).signed_parameters, bytes(32))
        plan = build_default_plan(deployment.configuration)
        await operator.enroll_devices({"a": Enrollment(bytes(32), plan)}, replace_keys=True)
        logged = (await operator.read_accounts())["a"]
    await replace_store(deployment, backup_path, delay_s=3600)
    async with serve_store(deployment), open_operator(deployment) as operator:
        replaced, unchanged = (await operator.read_accounts()).values()
    assert replaced.key_digest == bytes(32) and replaced.training_spend == logged.training_spend > 0
    assert replaced.feature_spend >= logged.feature_spend + 1790 * MAX_RATE_PER_S
    assert (replaced.feature_spend == unchanged.feature_spend) == (rate_factor == 1)


@pytest.mark.parametrize("deployment_options", [{}])
@pytest.mark.parametrize(
    ("device_count", "is_paused", "is_charged"), [(50, False, False), (200, True, False), (200, False, True)]
)
async def test_training_is_charged_only_if_a_round_could_open(
    deployment, tmp_path, device_count, is_paused, is_charged
):
    helper = AggregationHelperEndpoint(name="helper-0", port=1, public_keys=HelperKeys().format_public_keys())
    plan = build_default_plan(deployment.configuration)
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await operator.set_training_paused(is_paused)
        await operator.enroll_devices({"first": Enrollment(bytes(32), plan)})
        path = await create_backup(deployment, tmp_path / "backup")
        await operator.enroll_devices({f"bus-{i}": Enrollment(b"%32d" % i, plan) for i in range(1, device_count)})
    deployment.configuration = deployment.configuration.model_copy(update={"aggregation_helper": helper})
    result = await replace_store(deployment, path, delay_s=5 * 3600)
    budgets = dict.fromkeys(map(str, range(200)), DEFAULT_TRAINING_BUDGET)
    first_plan = plan_round(budgets, settings=RoundSettings(), finished_round_count=0, max_update_cost=2**40)
    expected_charge = 32 * compute_update_cost(noise_multiplier=first_plan.noise_multiplier) * is_charged
    assert (result.device_count, result.max_training_charge) == (device_count, expected_charge)
    assert result.training_exhausted_count == 0


@pytest.mark.parametrize(
    ("planned_round_count", "expected_cost"), [(None, 8_000 // 138), (110, 8_000 // 80), (25, 8_000)]
)
def test_charge_for_a_round_covers_the_end_of_a_planned_training(planned_round_count, expected_cost):
    settings = RoundSettings(planned_round_count=planned_round_count)
    assert compute_max_planned_cost(settings, [5, 8_000_000], range(10, 31)) // 1000 == expected_cost


async def test_import_after_the_backup_is_served_after_a_restore(tmp_path):
    initialize_deployment(tmp_path, build_deployment_table(is_detection_only=True))
    (tmp_path / "model").write_bytes(content := build_trained_model().content)

    @contextlib.contextmanager
    def run_servers():
        with start_command("up", tmp_path, log_path=tmp_path / "up.log"):
            wait_for_text(tmp_path / "up.log", "are ready")
            yield

    with run_servers():
        await run_command_async(tmp_path, "enroll", "local", "bus")
        await run_command_async(tmp_path, "backup", "first.backup")
        await run_command_async(tmp_path, "models", "import", "model")
    assert "pass --yes" in await run_command_async(
        tmp_path, "restore", "first.backup", "--change-log-lost", expected_status=2
    )
    result = await run_command_async(tmp_path, "restore", "first.backup", "--json")
    with run_servers():
        runtime = Runtime(load_configuration(tmp_path), Role.OPERATOR, "operator")
        registry = RegistryClient(runtime)
        serving = await registry.get_serving_version()
        assert (serving.version, serving.approval is not None) == (result["first_version"], True)
        assert await registry.get_content(await registry.get_version(serving.version)) == content
        assert await registry.get_content(await registry.get_version(2)) == content
        await runtime.client.close()


async def test_log_keeps_later_model_actions_and_earlier_restores(deployment, backup_path):
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        statement = await RegistryClient(operator.runtime).commit_model(source_version=1)
        await log_model_change(operator, statement.version)
    for _ in range(2):
        result = await replace_store(deployment, backup_path)
        assert (result.repeated_model_count, result.lost_model_count) == (1, 0)
    async with serve_store(deployment), open_operator(deployment) as operator:
        actions = [action.action for action in await operator.read_actions()]
    assert actions == ["enroll", "rollback_model", "restore", "restore"]


async def test_library_refuses_a_restore_without_the_change_log(deployment, backup_path):
    (deployment.build_runtime(Role.OPERATOR).data_directory / "changes.jsonl").unlink()
    with pytest.raises(InvalidInputError, match="no change log"):
        await replace_store(deployment, backup_path)


async def test_time_after_the_store_stopped_is_not_charged_but_its_numbers_are_skipped(deployment, backup_path):
    stopped_at_s = read_header(backup_path).started_at_s + 100
    result = await replace_store(deployment, backup_path, delay_s=86_400, stopped_at_s=stopped_at_s)
    assert result.charged_duration_s == pytest.approx(160)
    assert result.first_version > 86_400


@pytest.mark.parametrize("store_kind", ["sqlite", "etcd"])
async def test_store_serves_only_operators_until_a_restore_completes(deployment, backup_path, store_kind):
    def interrupt_restore(event):
        raise InterruptedError

    store_settings = Deployment(backup_path.with_name("other"), store_kind=store_kind).configuration.store
    deployment.configuration = deployment.configuration.model_copy(update={"store": store_settings})
    for member in store_settings.members:
        reset_store(deployment.configuration, member.name)
    async with serve_store(deployment), open_store(deployment, Role.ACCOUNTANT) as store:
        with pytest.raises(InterruptedError):
            await run_restore(deployment, backup_path, on_event=interrupt_restore)
        with pytest.raises(UnavailableError, match="dpsplit restore"):
            await store.get_entry(LATEST_VERSION_KEY)
        await run_restore(deployment, backup_path)
        assert list(await store.scan_prefix("accounts/")) == ["accounts/a", "accounts/b"]
        with pytest.raises(ConflictError, match="in service"):
            await run_restore(deployment, backup_path)
        with pytest.raises(ConflictError, match="is running"):
            reset_store(deployment.configuration, "store-0")


async def test_restore_repeats_timed_out_writes_and_their_late_delivery_changes_nothing(deployment, backup_path):
    delayed_sends, call_indexes = [], itertools.count()

    class DelayingNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            if method_name == "store_commit" and b"accounts/a" in request and next(call_indexes) == 0:
                delayed_sends.append(send)
                raise TimeoutError
            return await send()

    reset_store(deployment.configuration, "store-0")
    async with serve_store(deployment):
        await run_restore(deployment, backup_path, network=DelayingNetwork())
        async with open_operator(deployment) as operator:
            await operator.revoke_devices(["a"])
            [send_request] = delayed_sends
            await send_request()
            assert (await operator.read_accounts())["a"].is_revoked


@pytest.mark.parametrize(("key", "paused_index"), [(FENCE_KEY, 0), (FENCE_KEY, 1), (ACTION_PREFIX, 1)])
async def test_paused_restore_changes_nothing_after_another_completes(deployment, backup_path, key, paused_index):
    call_indexes, is_paused, is_resumed = itertools.count(), asyncio.Event(), asyncio.Event()

    class PausingNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            if method_name == "store_commit" and key.encode() in request and next(call_indexes) == paused_index:
                is_paused.set()
            if is_paused.is_set():
                await is_resumed.wait()
            return await send()

    reset_store(deployment.configuration, "store-0")
    async with serve_store(deployment), open_store(deployment) as store:
        task = asyncio.create_task(run_restore(deployment, backup_path, network=PausingNetwork()))
        await is_paused.wait()
        await run_restore(deployment, backup_path, delay_s=3600)
        expected_entries = await store.scan_prefix("") | {UPTIME_KEY: None}
        is_resumed.set()
        await asyncio.wait([task])
        assert await store.scan_prefix("") | {UPTIME_KEY: None} == expected_entries
        assert isinstance(task.exception(), ConflictError)


async def test_invalid_backup_is_refused(deployment, backup_path, tmp_path):
    content, path = backup_path.read_bytes(), tmp_path / "invalid"
    middle = len(content) // 2
    for damaged in b"", content[:middle], content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :]:
        path.write_bytes(damaged)
        with pytest.raises(InvalidInputError, match="not a readable backup"):
            list(read_verified_pages(path, read_header(path)))
    for fields, message in [
        ({"format_version": 4}, "format_version must be .*, got 4"),
        ({"page_count": 0}, "have the digest"),
        ({"accountant_key": ""}, "another deployment"),
        ({"started_at_s": time.time() + 3600}, "after this machine's time"),
    ]:
        with zipfile.ZipFile(backup_path) as source, zipfile.ZipFile(path, "w") as archive:
            for name in source.namelist():
                member = source.read(name)
                archive.writestr(name, json.dumps(json.loads(member) | fields) if name == "header.json" else member)
        with pytest.raises(InvalidInputError, match=message):
            await run_restore(deployment, path)


def test_charge_follows_the_account_and_stops_at_its_budget():
    def build_account(profile_name, frame_count=10**9):
        budget = get_profile(profile_name).cap // 2 * frame_count
        plan = BudgetPlan(
            feature_budget=budget,
            training_budget=DEFAULT_TRAINING_BUDGET,
            planned_frame_count=frame_count,
            usage=Usage(profile_name, 5, 1),
        )
        return create_account("a", b"", plan)

    file_reader = replace(build_account("balanced"), frame_limits={b"source": 5})
    period = LostPeriod(elapsed_s=600, active_s=600, max_fps=5, round_count=2, max_update_cost=70, last_round_number=9)
    accounts = [
        replace(account, device_id=str(index))
        for index, account in enumerate(
            [build_account("balanced"), build_account("accurate"), build_account("balanced", 100), file_reader]
        )
    ]
    snapshots = map(AccountSnapshot, accounts)
    balanced, accurate, small, file_reader = restore_accounts(accounts, snapshots, period, PrivacySettings())
    frame_count = 5 * (600 + MAX_GRANT_S)
    assert balanced.feature_spend >= frame_count * CAP
    assert balanced.training_spend == 140
    assert accurate.feature_spend >= frame_count * get_profile("accurate").cap
    assert small.unreserved_budget == 0
    assert file_reader.feature_spend >= frame_count * MAX_FPS / 5 * CAP
    assert file_reader.frame_limits == {b"source": MAX_COUNT}


async def test_commands_move_a_deployment_from_sqlite_to_etcd(tmp_path):
    table = build_deployment_table(is_detection_only=True)
    configuration = initialize_deployment(tmp_path, table)
    operator_runtime = Runtime(configuration, Role.OPERATOR, "operator")
    async with (
        run_role(run_store, Runtime(configuration, Role.STORE, "store-0")),
        run_role(run_coordinator, coordinator_runtime := Runtime(configuration, Role.COORDINATOR, "coordinator-0")),
        open_operator_client(operator_runtime) as operator,
    ):
        plan = BudgetPlan(feature_budget=10**15, training_budget=1, planned_frame_count=10**10)
        await run_command_async(tmp_path, "backup", "empty.backup")
        assert "any operator" in await run_command_async(tmp_path, "restore", "empty.backup", expected_status=2)
        await operator.enroll_devices({"a": Enrollment(bytes(32), plan)})
        store_table = build_local_table(store_kind="etcd")["store"]
        store_table["members"][0]["port"] = configuration.store.members[0].port
        (tmp_path / "dpsplit.toml").write_text(tomli_w.dumps(table | {"store": store_table}))
        names = ["store-1", "store-2"]
        await asyncio.gather(
            *(run_command_async(tmp_path, "enroll", "request", name, "--role", "store") for name in names)
        )
        await run_command_async(tmp_path, "enroll", "sign", "--role", "store", *(f"{name}.csr" for name in names))
        assert (await run_command_async(tmp_path, "backup", "first.backup", "--json"))["key_count"] > 3
        assert "exists" in await run_command_async(tmp_path, "backup", "first.backup", expected_status=2)
    await coordinator_runtime.client.close()

    assert "store-1" in await run_command_async(tmp_path, "restore", "first.backup", expected_status=2)
    log_directory = (tmp_path / "data/operator").rename(tmp_path / "moved_logs")
    assert "no change log" in await run_command_async(tmp_path, "restore", "first.backup", expected_status=2)
    assert "store-1" in await run_command_async(
        tmp_path, "restore", "first.backup", "--change-log-lost", "--yes", expected_status=2
    )
    append_change(operator_runtime, {})  # a later command starts a new log
    assert "no change log" in await run_command_async(tmp_path, "restore", "first.backup", expected_status=2)
    (log_directory / "operator").rename(tmp_path / "data/operator/earlier")
    await asyncio.gather(*(run_command_async(tmp_path, "enroll", "install", f"{name}.bundle") for name in names))
    result = await run_command_async(tmp_path, "restore", "first.backup", "--json")
    assert (result["device_count"], result["max_training_charge"]) == (1, 0)
    assert list(tmp_path.glob("data/store/store-0/replaced-*/store.sqlite"))

    deployment = Deployment(tmp_path / "other")
    deployment.configuration = load_configuration(tmp_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_accounts())["a"].feature_spend == result["max_feature_charge"] > 0
    await deployment.close()


async def test_running_device_and_edge_continue_after_a_restore(tmp_path):
    cluster = DetectionCluster(tmp_path)
    round_settings = RoundSettings(enabled=False, interval_s=5)  # devices spread their downloads over a fifth of it
    cluster.deployment.configuration = cluster.configuration.model_copy(update={"rounds": round_settings})
    deployment, plan = (
        cluster.deployment,
        BudgetPlan(feature_budget=10**16, training_budget=0, planned_frame_count=10**12),
    )
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(deployment.close)
        async with serve_account_roles(deployment):
            await cluster.start_server(Role.EDGE, "edge-0")
            stack.push_async_callback(cluster.stop_server, "edge-0")
            device = await stack.enter_async_context(
                cluster.run_device(await cluster.enroll_device(plan=plan), fps=0.5)
            )
            await device.detect_until_offloaded()
            path = await create_backup(deployment, tmp_path / "backup")
            async with cluster.open_operator() as operator:
                await RegistryClient(operator.runtime).commit_model(source_version=1)
            await device.detect_until(lambda result: result.model_version == 2)
        result = await replace_store(deployment, path)
        async with serve_store(deployment):
            restored_account = await cluster.read_account()
        async with serve_account_roles(deployment):
            async with asyncio.timeout(120):
                while (await cluster.read_account()).incarnation == restored_account.incarnation:
                    await device.detect_frame()
            await device.detect_until(
                lambda item: (item.source, item.model_version) == ("offloaded", result.first_version)
            )
            assert (await cluster.read_account()).incarnation == restored_account.incarnation + 1
    versions = [item.model_version for item in device.results if item.model_version]
    assert versions == sorted(versions)


async def test_device_is_offered_no_version_below_the_lost_ones_before_a_coordinator_starts(deployment, backup_path):
    async with serve_account_roles(deployment):
        lost_version = await RegistryClient(deployment.build_runtime(Role.OPERATOR)).commit_model(source_version=1)
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), run_role(run_accountant, deployment.build_runtime(Role.ACCOUNTANT)):
        response = await DeviceRun(deployment.build_runtime(Role.DEVICE, "a")).open_incarnation()
    assert response.latest_version >= lost_version.version


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_restore_keeps_a_revocation_by_an_operator_with_a_slow_clock(deployment, backup_path, is_replaced):
    raised_plan = BudgetPlan(feature_budget=10**16, training_budget=0, planned_frame_count=0)
    runtime = deployment.build_runtime(Role.OPERATOR, get_wall_time_s=lambda: time.time() - 30)
    async with serve_store(deployment), open_operator(deployment) as first, open_operator_client(runtime) as second:
        await first.raise_budgets({"a": raised_plan})
        await second.revoke_devices(["a"])
        if is_replaced:
            await second.enroll_devices({"a": Enrollment(bytes(32), raised_plan)}, replace_keys=True)
        expected = (await first.read_accounts())["a"]
    await replace_store(deployment, backup_path)
    async with serve_store(deployment), open_operator(deployment) as operator:
        account = (await operator.read_accounts())["a"]
    assert (account.is_revoked, account.key_digest) == (expected.is_revoked, expected.key_digest)
    assert account.feature_budget == raised_plan.feature_budget


async def test_restore_repeats_no_change_that_the_backup_holds(deployment, tmp_path):
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        await operator.set_training_paused(True)
        log_path = operator.runtime.data_directory / "changes.jsonl"
        first_log = log_path.read_bytes()
        await operator.set_offloading_stopped(True)
        log_path.write_bytes(first_log)  # as if another operator, whose log is absent, had stopped offloading
        path = await create_backup(deployment, tmp_path / "backup")
    await replace_store(deployment, path, is_change_log_lost=True)
    async with serve_store(deployment), open_operator(deployment) as operator:
        assert (await operator.read_statement()).signed.decode_body().is_offloading_stopped


@pytest.mark.parametrize("is_published", [False, True])
async def test_restore_starts_no_store_behind_a_port_forward_that_is_down(deployment, backup_path, is_published):
    configuration = deployment.configuration
    member = configuration.store.members[0].model_copy(update={"host": "127.0.0.2"})
    remote = configuration.model_copy(update={"store": configuration.store.model_copy(update={"members": (member,)})})
    if is_published:
        async with serve_store(deployment), open_operator(deployment) as operator:
            action = operator.build_action("publish_servers", "")
            await operator.change_statement(action, servers=list_configured_addresses(remote))
    else:
        write_initial_addresses(remote, deployment.build_runtime(Role.OPERATOR).name)
    write_configuration(deployment)
    shutil.rmtree(store_directory := configuration.data_directory / "store")
    get_witness_path(configuration, member.name).unlink()  # no member has run on this machine
    for arguments in ("restore", backup_path), ("reconcile",):
        assert "on 127.0.0.2" in await run_command_async(deployment.directory, *arguments, expected_status=1)
    assert not store_directory.exists()


async def test_restore_starts_the_store_that_has_run_here_although_init_had_another_address(deployment, backup_path):
    configuration = deployment.configuration
    member = configuration.store.members[0].model_copy(update={"host": "127.0.0.2"})
    remote = configuration.model_copy(update={"store": configuration.store.model_copy(update={"members": (member,)})})
    write_initial_addresses(remote, deployment.build_runtime(Role.OPERATOR).name)
    write_configuration(deployment)
    assert "Restored 2 accounts" in await run_command_async(deployment.directory, "restore", backup_path)
