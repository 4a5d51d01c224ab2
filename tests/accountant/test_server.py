import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import replace

from dpsplit.accountant.device_list import fetch_fleet_summary
from dpsplit.accountant.server import ChargeCommitted, run_accountant
from dpsplit.administration.operator_client import Enrollment
from dpsplit.common.errors import (
    BudgetExhaustedError,
    ConflictError,
    FencedError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signed, Signer, verify_statement
from dpsplit.store.interface import MIN_VERSION_KEY, ROUND_KEY, SERVING_VERSION_KEY, Transaction
from dpsplit.transport.network import Network
from dpsplit.transport.statement_relay import fetch_statement
from tests.support.accountant import SMALL_PLAN, DeviceRun, enroll_devices, open_operator
from tests.support.deployment import run_role
from tests.support.store import serve_store

UPLOAD_DIGEST, OTHER_DIGEST, SOURCE_ID = b"u" * 32, b"o" * 32, b"s" * 32


class ReplyDroppingNetwork(Network):
    """Loses the reply to each call whose name contains `method_name`, after the call took effect."""

    method_name = None

    async def exchange(self, endpoint, method_name, request, send):
        response = await send()
        if self.method_name and self.method_name in method_name:
            raise ConnectionResetError("the reply was dropped")
        return response


def sign_parameters(deployment, round_number, noise_multiplier=1.0, clip_norm=1.0, role=Role.COORDINATOR):
    parameters = messages.RoundParameters(round_number, 1, bytes(32), 10, clip_norm, noise_multiplier, 200)
    return Signer(deployment.build_runtime(role).credentials).sign_statement(parameters)


async def read_account(operator, device_id="bus"):
    return (await operator.read_accounts([device_id]))[device_id]


async def call_method_as(deployment, role, method, replica_index=0):
    return await DeviceRun(deployment.build_runtime(role)).call_method(method, messages.Empty(), replica_index)


async def test_grant_is_what_fits_and_reordered_requests_change_nothing(device_run, operator):
    assert (await device_run.reserve_budget(0))[0] == 0
    total, response = await device_run.reserve_budget(600, frame_count=120)
    assert (total, response.unreserved_budget, response.remaining_frame_count) == (600, 400, 380)
    assert (await device_run.reserve_budget(300, replica_index=1))[1].grant == response.grant
    total, response = await device_run.reserve_budget(5000, frame_count=900)
    assert (total, response.unreserved_budget, response.remaining_frame_count) == (1000, 0, 0)
    await (next_run := DeviceRun(device_run.runtime)).open_incarnation()
    total, response = await next_run.reserve_budget(1)
    assert (total, response.unreserved_budget) == (0, 0)
    assert (await read_account(operator, "tram")).feature_spend == 0


async def test_new_run_fences_the_old_one_on_every_replica(device_run):
    await device_run.reserve_budget(100, source_id=SOURCE_ID, frame_limit=150)
    response = await DeviceRun(device_run.runtime).open_incarnation(SOURCE_ID, replica_index=1)
    assert (response.incarnation, response.frame_limit) == (2, 150)
    for total in (100, 200):
        with pytest.raises(FencedError):
            await device_run.reserve_budget(total)
    assert (await DeviceRun(device_run.runtime).open_incarnation(OTHER_DIGEST)).frame_limit == 0


async def test_open_incarnation_names_the_serving_version(deployment, device_run, operator):
    assert (await device_run.open_incarnation()).latest_version == 0
    for version in (1, 2):
        puts = {SERVING_VERSION_KEY: encode_message(messages.ServingVersion(version))}
        await operator.store.commit_transaction(Transaction({}, puts))
        response = await device_run.open_incarnation()
        assert (response.incarnation, response.latest_version) == (1, version)
    for min_version, expected_version in ((1, 2), (40, 40)):
        await operator.store.commit_transaction(Transaction({}, {MIN_VERSION_KEY: encode_message(min_version)}))
        assert (await device_run.open_incarnation()).latest_version == expected_version


async def test_opening_call_reserves_once_and_only_for_the_run_that_it_opens(device_run, operator):
    async def open_run(run, expected_incarnation, total, replica_index=0):
        reservation = budget_messages.ReserveBudgetRequest(expected_incarnation + 1, total, 0, lease_s=200)
        request = budget_messages.OpenIncarnationRequest(expected_incarnation, run.nonce, reservation=reservation)
        return await run.call_method(budget_messages.OPEN_INCARNATION, request, replica_index)

    run = DeviceRun(device_run.runtime)
    refused = await open_run(run, 0, 500)  # `device_run` holds the incarnation that this reservation names
    assert not refused.is_opened and refused.reservation is None
    for replica_index in (0, 1):
        response = await open_run(run, 1, 300, replica_index)
        grant = verify_statement(response.reservation.grant, budget_messages.Grant, run.runtime.credentials.trust)
        assert (grant.incarnation, grant.cumulative_total) == (2, 300)
    misnumbered = await open_run(run, 2, 500)
    assert misnumbered.is_opened and misnumbered.reservation is None
    account = await read_account(operator)
    assert (account.incarnation, account.feature_spend, account.lease_s) == (2, 300, 200)


@pytest.mark.parametrize("is_recorded", [False, True])
async def test_largest_request_fits_into_one_datagram(deployment, device_run, is_recorded):
    name, digest, count = "n" * 63, bytes(32), 2**63 - 1
    await enroll_devices(deployment, [name])
    statements = (
        budget_messages.Grant(name, *[count] * 4, budget_messages.CertifiedKey.from_digest(digest, 2**35)),
        messages.ModelVersion(count, digest, count, "rollback", count, digest, count),
    )
    stored_grant, stored_version = (Signed(encode_message(statement), bytes(64)) for statement in statements)
    device = deployment.build_runtime(Role.DEVICE, name)
    reservation = budget_messages.ReserveBudgetRequest(
        count, count, 0, lease_s=budget_messages.MAX_GRANT_S, min_release_cost=2**32 - 1, known_spend=count
    )
    response = await DeviceRun(device).open_incarnation(
        **dict.fromkeys(["board_id", "hardware_id"] + ["source_id", "file_id", "rgb_source_id"] * is_recorded, digest),
        reservation=None if is_recorded else reservation,
        settings=CameraSettings("balanced", count, count, 29.97, "v" * 64),
        certificate_expires_at_s=device.credentials.expires_at_s,
        credential_number=2**16 - 1,
        stored_grant=stored_grant,
        stored_version=stored_version,
        has_rebooted=True,
    )
    assert response.is_opened


async def test_racing_replicas_charge_each_grant_once(device_run, operator):
    results = await asyncio.gather(
        *(device_run.reserve_budget(total, replica_index=index) for total in (200, 400, 100) for index in (0, 1))
    )
    assert max(total for total, _ in results) == (await read_account(operator)).feature_spend == 400


async def test_racing_runs_get_distinct_incarnations_and_stay_within_the_budget(device_run, operator):
    async def run_device(replica_index):
        run = DeviceRun(device_run.runtime)
        await run.open_incarnation(replica_index=replica_index)
        try:
            return run.incarnation, (await run.reserve_budget(700, replica_index=replica_index))[0]
        except FencedError:
            return run.incarnation, 0

    incarnations, totals = zip(*await asyncio.gather(*(run_device(index % 2) for index in range(6))), strict=True)
    assert len(set(incarnations)) == 6
    assert 700 <= sum(totals) == (await read_account(operator)).feature_spend <= 1000


async def test_racing_uploads_of_one_round_get_one_receipt(deployment, device_run, operator):
    parameters = sign_parameters(deployment, 1)
    results = await asyncio.gather(
        *(device_run.charge_update(parameters, bytes([index]) * 32, index % 2) for index in range(6)),
        return_exceptions=True,
    )
    assert sorted(type(result).__name__ for result in results) == ["ChargeUpdateResponse"] + ["ConflictError"] * 5
    assert (await read_account(operator)).training_spend == 500_000


async def test_update_charge_follows_the_round_parameters(deployment, device_run, operator):
    parameters = sign_parameters(deployment, 2)
    signed = await device_run.charge_update(parameters, UPLOAD_DIGEST)
    receipt = verify_statement(signed, budget_messages.Receipt, device_run.runtime.credentials.trust)
    assert receipt == budget_messages.Receipt("bus", 2, parameters.digest, UPLOAD_DIGEST)
    assert await device_run.charge_update(parameters, UPLOAD_DIGEST, replica_index=1) == signed
    for other_parameters in (sign_parameters(deployment, 1), sign_parameters(deployment, 2, clip_norm=2.0)):
        with pytest.raises(ConflictError):
            await device_run.charge_update(other_parameters, UPLOAD_DIGEST)
    await device_run.charge_update(sign_parameters(deployment, 3, noise_multiplier=2.0, clip_norm=5.0), OTHER_DIGEST)
    with pytest.raises(BudgetExhaustedError):
        await device_run.charge_update(sign_parameters(deployment, 4), UPLOAD_DIGEST)
    account = await read_account(operator)
    assert (account.training_spend, account.feature_spend) == (500_000 + 125_000, 0)


@pytest.mark.parametrize("round_number", [2**63 - 1, 2**31, 1001])
async def test_round_far_above_the_stored_one_is_refused_and_blocks_no_later_round(
    deployment, device_run, operator, round_number
):
    with pytest.raises(ConflictError, match="too far above"):
        await device_run.charge_update(sign_parameters(deployment, round_number), UPLOAD_DIGEST)
    await device_run.charge_update(sign_parameters(deployment, 1), UPLOAD_DIGEST)
    await operator.store.commit_transaction(
        Transaction({}, {ROUND_KEY: encode_message({"round_number": round_number})})
    )
    with pytest.raises(ConflictError) if round_number > 2**32 else contextlib.nullcontext():
        await device_run.charge_update(sign_parameters(deployment, round_number), UPLOAD_DIGEST)


async def test_forged_round_parameters_are_not_charged(deployment, device_run, operator):
    cheap_body = sign_parameters(deployment, 1, noise_multiplier=100.0).body
    altered_parameters = Signed(cheap_body, sign_parameters(deployment, 1).signature)
    for parameters in (altered_parameters, sign_parameters(deployment, 1, role=Role.ACCOUNTANT)):
        with pytest.raises(PermissionDeniedError, match="signature"):
            await device_run.charge_update(parameters, UPLOAD_DIGEST)
    assert (await read_account(operator)).training_spend == 0


async def test_restart_of_accountant_and_store_keeps_the_exact_spend(deployment):
    run, parameters = DeviceRun(deployment.build_runtime(Role.DEVICE, "bus")), sign_parameters(deployment, 1)
    observations = []
    for _ in range(2):
        async with (
            serve_store(deployment),
            run_role(run_accountant, deployment.build_runtime(Role.ACCOUNTANT)),
            open_operator(deployment) as operator,
        ):
            await enroll_devices(deployment, ["bus"], SMALL_PLAN)
            replies = [await run.open_incarnation(), await run.reserve_budget(250)]
            replies.append(await run.charge_update(parameters, UPLOAD_DIGEST))
            observations.append((await read_account(operator), replies))
            await run.runtime.client.close()
    assert observations[0] == observations[1]
    assert (observations[1][0].feature_spend, observations[1][0].training_spend) == (250, 500_000)


@pytest.mark.parametrize("lossy_role", [Role.DEVICE, Role.ACCOUNTANT])
async def test_retry_after_a_lost_reply_is_charged_once(deployment, operator, lossy_role):
    networks = {role: ReplyDroppingNetwork() for role in (Role.DEVICE, Role.ACCOUNTANT)}
    run = DeviceRun(deployment.build_runtime(Role.DEVICE, "bus", network=networks[Role.DEVICE]))
    parameters = sign_parameters(deployment, 1)
    calls = (run.open_incarnation, lambda: run.reserve_budget(250), lambda: run.charge_update(parameters, OTHER_DIGEST))
    async with run_role(run_accountant, deployment.build_runtime(Role.ACCOUNTANT, network=networks[Role.ACCOUNTANT])):
        for call in calls:
            networks[lossy_role].method_name = "_" if lossy_role is Role.DEVICE else "commit"
            with pytest.raises(UnavailableError):
                await call()
            account = await read_account(operator)
            networks[lossy_role].method_name = None
            await call()
            assert await read_account(operator) == account
    assert (account.incarnation, account.feature_spend, account.training_spend) == (1, 250, 500_000)


async def test_charge_event_lies_between_the_commit_and_the_reply(deployment, operator):
    events = []

    def fail_after_charge(event):
        if isinstance(event, ChargeCommitted):
            events.append(event.get_values())
            raise UnavailableError("the accountant failed before its reply")

    run = DeviceRun(deployment.build_runtime(Role.DEVICE, "bus"))
    async with run_role(run_accountant, deployment.build_runtime(Role.ACCOUNTANT, on_event=fail_after_charge)):
        await run.open_incarnation()
        for call in (run.reserve_budget(250), run.charge_update(sign_parameters(deployment, 1), UPLOAD_DIGEST)):
            with pytest.raises(UnavailableError):
                await call
        assert (await read_account(operator)).feature_spend == (await run.reserve_budget(250))[0] == 250
    assert events == [{"device_id": "bus", "kind": "feature"}, {"device_id": "bus", "kind": "training"}]


async def test_missing_store_gives_no_grant(deployment):
    async with run_role(run_accountant, deployment.build_runtime(Role.ACCOUNTANT)):
        with pytest.raises(UnavailableError):
            await DeviceRun(deployment.build_runtime(Role.DEVICE, "bus")).reserve_budget(1)


async def test_only_an_enrolled_device_can_charge_and_only_its_own_account(deployment, device_run, operator):
    for role, name, error_type in [
        (Role.DEVICE, "unknown", PermissionDeniedError),
        (Role.EDGE, "bus", PermissionDeniedError),
        (Role.OPERATOR, "bus", PermissionDeniedError),
        (Role.DEVICE, "tram", FencedError),
    ]:
        with pytest.raises(error_type):
            request = budget_messages.ReserveBudgetRequest(device_run.incarnation, 100, 0)
            await DeviceRun(deployment.build_runtime(role, name)).call_method(budget_messages.RESERVE_BUDGET, request)
    assert [account.feature_spend for account in (await operator.read_accounts()).values()] == [0, 0]


async def fetch_fleet_state(deployment, replica_index=0):
    edge = deployment.build_runtime(Role.EDGE)
    await fetch_statement(edge, deployment.configuration.accountants[replica_index], timeout_s=60)
    return edge.fleet


async def test_revocation_applies_at_once_on_every_replica(deployment, device_run, operator):
    await device_run.reserve_budget(100)
    assert not (await fetch_fleet_state(deployment)).revoked_device_keys
    await operator.revoke_devices(["bus"])
    for call in (
        device_run.reserve_budget(100),
        device_run.open_incarnation(replica_index=1),
        device_run.charge_update(sign_parameters(deployment, 1), UPLOAD_DIGEST),
    ):
        with pytest.raises(PermissionDeniedError, match="revoked"):
            await call
    assert (await fetch_fleet_state(deployment)).revoked_device_keys == {
        device_run.runtime.credentials.identity.key_digest
    }


async def test_replaced_board_keeps_the_spend_and_invalidates_the_old_key(deployment, device_run, operator):
    await device_run.reserve_budget(900)
    shutil.rmtree(device_run.runtime.credentials.directory)
    new_run = DeviceRun(deployment.build_runtime(Role.DEVICE, "bus"))
    with pytest.raises(PermissionDeniedError, match="not the enrolled key"):
        await new_run.open_incarnation()
    enrollment = Enrollment(new_run.runtime.credentials.identity.key_digest, replace(SMALL_PLAN, feature_budget=9999))
    await operator.enroll_devices({"bus": enrollment}, replace_keys=True)
    with pytest.raises(PermissionDeniedError, match="is revoked"):
        await device_run.reserve_budget(900)
    await new_run.open_incarnation()
    assert (await new_run.reserve_budget(900))[0] == 100
    assert (await fetch_fleet_state(deployment)).revoked_device_keys == {
        device_run.runtime.credentials.identity.key_digest
    }


async def test_no_grant_rises_while_offloading_is_stopped(deployment, device_run, operator):
    for replica_index in (0, 1):
        await device_run.reserve_budget(100 + replica_index, replica_index=replica_index)
    await operator.set_offloading_stopped(True)
    for replica_index in (0, 1, 0):
        total, response = await device_run.reserve_budget(500, replica_index=replica_index)
        assert (total, response.unreserved_budget) == (101, 899)
    await operator.set_training_paused(True)
    await operator.set_offloading_stopped(False)
    assert (await device_run.reserve_budget(500))[0] == 500
    statement = (await fetch_fleet_state(deployment, replica_index=1)).statement
    assert (statement.is_offloading_stopped, statement.is_training_paused) == (False, True)


async def test_monitor_reads_the_fleet_summary(deployment, device_run):
    await device_run.reserve_budget(1000)
    summary = await fetch_fleet_summary(deployment.build_runtime(Role.MONITOR))
    assert (summary.device_count, summary.features.exhausted_count, summary.training.exhausted_count) == (2, 1, 0)
    assert (summary.features.median_spent_fraction, summary.features.max_spent_fraction) == (1.0, 1.0)  # one never ran
