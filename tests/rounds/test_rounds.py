"""Whole rounds on real servers, without faults of the servers."""

import asyncio
import types

import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.detector.model import parse_model
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty, ServingVersion
from dpsplit.rounds.coordinator import districts, leader, model_builder, round_backoff
from dpsplit.rounds.coordinator.replacement_log import ReplacementLog
from dpsplit.rounds.coordinator.round_log import RoundLog
from dpsplit.store.client import StoreClient
from tests.support.accountant import open_operator
from tests.support.approval import sign_model
from tests.support.deployment import wait_until
from tests.support.edge_cluster import poll_until
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.round_cluster import INTERVAL_S, run_round_cluster
from tests.support.rounds import build_wrapped_vector


async def wait_for_idle_reason(cluster, text):
    async with asyncio.timeout(120):
        while text not in (status := await cluster.registry.get_status()).idle_reason:
            assert status.open_round is None


async def test_sum_at_30_percent_dropout_is_the_listed_updates_with_the_declared_noise(cluster):
    device_ids = (await cluster.connect_devices(300))[:210]
    verified_round = await cluster.wait_for_round(1)
    update = np.random.default_rng(0).normal(size=verified_round.value_count)
    uploads = await cluster.fill_round(1, device_ids, update)
    await cluster.send_uploads(uploads[:100], edge_index=0)  # half of these are now on both edges
    outcome = await cluster.close_round(1)
    assert (outcome.state, outcome.version, outcome.invited_count, outcome.contributor_count) == (
        "committed",
        2,
        300,
        210,
    )
    statement = await cluster.registry.get_version()
    assert (statement.version, statement.parent_version, statement.origin) == (2, 1, "round")
    manifest = await cluster.registry.get_manifest(statement)
    assert [(item.device_id, item.upload_digest) for item in manifest.contributions] == [
        (upload.header.device_id, upload.header.upload_digest) for upload in uploads
    ]
    await cluster.registry.serve_version(ServingVersion(2, sign_model(cluster.deployment, statement.digest, 1)))
    await wait_until(lambda: cluster.loaded_versions[0][-1:] == cluster.loaded_versions[1][-1:] == [2])
    second_round = await cluster.wait_for_round(2)
    assert second_round.parameters.parent_digest == statement.digest

    # With the values of two rounds, the tolerance is 5.7 standard deviations of the variance.
    await cluster.fill_round(2, device_ids, update)
    await cluster.close_round(2)
    noise = [
        event["values"] - 210 * entry.mechanism.clip_update(update)
        for event, entry in zip(cluster.events["sum_unmasked"], (verified_round, second_round), strict=True)
    ]
    assert np.var(noise) == pytest.approx(2 * FULL_SIGMA_STEPS**2, rel=0.07)


@pytest.mark.parametrize("has_invalid_seed", [False, True])
async def test_199_valid_uploads_unmask_nothing(cluster, has_invalid_seed):
    device_ids = await cluster.connect_devices(200)
    await cluster.fill_round(1, device_ids[:199])
    if has_invalid_seed:
        verified_round = await cluster.wait_for_round(1)
        upload = cluster.factory.build_malformed_upload(verified_round, device_ids[199], sealed_seed=bytes(range(80)))
        await cluster.send_uploads([upload])
    outcome = await cluster.close_round(1)
    assert (outcome.state, outcome.reason) == ("aborted", "199 valid uploads arrived, and a round needs 200")
    assert cluster.events["manifest_fixed"] == cluster.events["answer_sent"] == cluster.events["sum_unmasked"] == []
    assert outcome.rejected_ids == (device_ids[199],) * has_invalid_seed
    assert (await cluster.registry.get_version()).version == 1


async def test_invalid_uploads_stay_out_of_the_sum_and_their_devices_are_named(cluster):
    device_ids, factory = await cluster.connect_devices(305), cluster.factory
    verified_round = await cluster.wait_for_round(1)
    await cluster.send_uploads([factory.build_upload(verified_round, name) for name in device_ids[5:]])  # two pages
    update = verified_round.mechanism.clip_update(np.ones(verified_round.value_count))
    for device_id, vector in zip(
        device_ids, (4000 * update, 30_000_000 * update, build_wrapped_vector(len(update))), strict=False
    ):
        await cluster.send_uploads([factory.build_unclipped_upload(verified_round, device_id, vector)])
    await cluster.send_uploads([factory.build_malformed_upload(verified_round, device_ids[3], sealed_seed=bytes(80))])
    with pytest.raises(InvalidInputError):
        await cluster.send_uploads([factory.build_malformed_upload(verified_round, device_ids[4], values=b"")])
    outcome = await cluster.close_round(1)
    assert (outcome.contributor_count, outcome.rejected_ids) == (300, tuple(device_ids[:5]))
    assert cluster.events["sum_unmasked"][0]["values"].std() < 1.5 * FULL_SIGMA_STEPS
    warning = (await cluster.registry.get_status()).warnings[0]
    assert [device_id for device_id in device_ids if device_id in warning] == device_ids[:5]


async def test_no_round_opens_that_could_not_commit(cluster):
    await cluster.connect_devices(199)
    await wait_for_idle_reason(cluster, "199 devices are online")
    await cluster.connect_devices(200, training_budget=10)
    await wait_for_idle_reason(cluster, "training budget left")
    cluster.wall_time_s = -5.0
    await wait_for_idle_reason(cluster, "next multiple")
    await cluster.connect_devices(200)
    async with open_operator(cluster.deployment) as operator:
        await operator.set_training_paused(True)
        await cluster.stop_role(Role.ACCOUNTANT)
        cluster.wall_time_s = 0.0
        await wait_for_idle_reason(cluster, "get_statement on accountant")
        await cluster.start_role(Role.ACCOUNTANT)
        await wait_for_idle_reason(cluster, "paused")
        await cluster.stop_role(Role.AGGREGATION_HELPER)
        await operator.set_training_paused(False)
    await wait_for_idle_reason(cluster, "on aggregation_helper")
    assert cluster.events["round_opened"] == []
    await cluster.start_role(Role.AGGREGATION_HELPER)
    await cluster.wait_for_round(1)


async def test_helper_that_cannot_write_is_unhealthy_and_no_device_pays(cluster, monkeypatch):
    commit_transaction = StoreClient.commit_transaction

    async def refuse_helper_writes(store, transaction):
        if any(key.startswith("answers/") for key in transaction.puts):
            raise UnavailableError("the disk is full")
        return await commit_transaction(store, transaction)

    monkeypatch.setattr(StoreClient, "commit_transaction", refuse_helper_writes)
    await cluster.connect_devices(200)
    await wait_for_idle_reason(cluster, "the disk is full")
    assert "rounds are waiting: the disk is full" in (await cluster.registry.get_status()).warnings
    monitor, helper = (
        cluster.deployment.build_runtime(Role.MONITOR),
        cluster.deployment.configuration.aggregation_helper,
    )
    assert "the disk is full" in (await monitor.client.call_method(helper, GET_HEALTH, Empty())).problem


async def test_spare_devices_replace_invited_ones_that_go_offline_within_the_limit(tmp_path, monkeypatch):
    async with run_round_cluster(tmp_path, monkeypatch, max_invited_count=260) as cluster:
        device_ids = await cluster.connect_devices(300)
        cluster.online_ids = device_ids[:200]
        await cluster.wait_for_round(1)
        edge = cluster.edges[0]
        assert len(await wait_until(lambda: set(filter(edge.get_invited_round, device_ids)))) == 200
        cluster.online_ids = device_ids[60:]
        await wait_until(lambda: sum(map(edge.get_invited_round, cluster.online_ids)) >= 200)
        await cluster.fill_round(1, list(filter(edge.get_invited_round, cluster.online_ids)))
        assert sum(map(edge.get_invited_round, device_ids)) == 260
        outcome = await cluster.close_round(1)
        assert (outcome.state, outcome.invited_count) == ("committed", 260)


async def test_new_leader_keeps_the_replacements_and_adds_others_within_the_limit(tmp_path, monkeypatch):
    async with run_round_cluster(tmp_path, monkeypatch, max_invited_count=260) as cluster:
        device_ids = await cluster.connect_devices(330)
        cluster.online_ids, edge = device_ids[:200], cluster.edges[0]
        await cluster.wait_for_round(1)
        cluster.online_ids = device_ids[20:220]
        await wait_until(lambda: all(map(edge.get_invited_round, device_ids[:220])))
        await cluster.stop_role(Role.COORDINATOR)
        cluster.online_ids = device_ids[60:]
        await cluster.start_role(Role.COORDINATOR, 1)
        await wait_until(lambda: sum(map(edge.get_invited_round, cluster.online_ids)) >= 200)
        await cluster.fill_round(1, list(filter(edge.get_invited_round, cluster.online_ids)))
        assert sum(map(edge.get_invited_round, device_ids)) == 260
        outcome = await cluster.close_round(1)
        assert (outcome.state, outcome.invited_count) == ("committed", 260)
        await cluster.wait_for_round(2)
        assert all("/000000000002/" in key for key in await cluster.store.scan_prefix("rounds/replacements/"))


async def test_two_leaders_invite_the_same_replacements(cluster):
    first, second = ReplacementLog(cluster.store), ReplacementLog(cluster.store)
    assert await first.append_devices(7, 200, ["a", "b"]) == ["a", "b"]
    assert await first.append_devices(7, 202, ["c"]) == ["c"]
    assert await second.append_devices(7, 200, ["d"]) == ["a", "b", "c"]
    assert await second.read_devices(7, 202) == ["c"]


async def test_devices_that_did_not_upload_lose_their_invitations_even_under_a_new_leader(tmp_path, monkeypatch):
    async with run_round_cluster(tmp_path, monkeypatch, max_invited_count=200) as cluster:
        cluster.wall_time_s = -5.0
        device_ids = await cluster.connect_devices(230, training_budget=10**9)
        silent_ids = await cluster.connect_devices(30, training_budget=2 * 10**9)
        cluster.online_ids, cluster.wall_time_s = device_ids, 0.0
        await cluster.wait_for_round(1)
        invited_ids = await wait_until(lambda: set(filter(cluster.edges[0].get_invited_round, device_ids)))
        await cluster.fill_round(1, invited_ids.difference(silent_ids))
        cluster.wall_time_s = 4.9
        assert (await cluster.close_round(1)).reason.startswith("170 valid uploads")
        await cluster.stop_role(Role.COORDINATOR)
        cluster.wall_time_s = 5.0
        await cluster.start_role(Role.COORDINATOR)
        await wait_until(lambda: 2 in map(cluster.edges[0].get_invited_round, device_ids))
        assert list(filter(cluster.edges[0].get_invited_round, device_ids)) == device_ids[30:]


async def test_no_round_opens_if_too_few_online_devices_can_upload(cluster):
    cluster.update_limits = {"device-00000": 0}
    await cluster.connect_devices(200)
    await wait_for_idle_reason(cluster, "199 of 200 online devices have video")


async def test_leader_is_unhealthy_while_rounds_keep_aborting(cluster):
    client, coordinator = (
        cluster.deployment.build_runtime(Role.MONITOR).client,
        cluster.deployment.configuration.coordinators[0],
    )
    device_ids = await cluster.connect_devices(200)
    await cluster.close_round(3)
    assert "the last 3 rounds aborted" in (
        (await client.call_method(coordinator, GET_HEALTH, Empty(), timeout_s=60)).problem or ""
    )
    await cluster.fill_round(4, device_ids)
    await cluster.close_round(4)
    assert "aborted" not in ((await client.call_method(coordinator, GET_HEALTH, Empty(), timeout_s=60)).problem or "")


async def read_trainable_vectors(cluster):
    return [
        parse_model(await cluster.registry.get_content(statement)).get_trainable_vector()
        for statement, _ in await cluster.registry.list_versions()
    ]


@pytest.mark.parametrize("step_size", [1e5, 1e8])  # the second always exceeds the weights' range
async def test_step_that_raises_the_loss_is_reduced_to_zero(tmp_path, monkeypatch, step_size):
    async with run_round_cluster(tmp_path, monkeypatch, step_size=step_size) as cluster:
        monkeypatch.setattr(model_builder, "VALIDATION_CLIP_COUNT", 16)
        device_ids = await cluster.connect_devices(200)
        await cluster.fill_round(1, device_ids, np.ones((await cluster.wait_for_round(1)).value_count))
        outcome = await cluster.close_round(1)
        assert (outcome.version, outcome.step_fraction) == (2, 0.0)
        assert "steps dropped" in (await cluster.registry.get_status()).warnings[0]
        parent, child = await read_trainable_vectors(cluster)
        assert np.array_equal(parent, child)


async def test_version_steps_against_the_mean_gradient(tmp_path, monkeypatch):
    async with run_round_cluster(tmp_path, monkeypatch, step_size=0.1) as cluster:
        device_ids = await cluster.connect_devices(200)
        gradient = np.zeros((await cluster.wait_for_round(1)).value_count)
        gradient[:2] = 1e6, -1e6
        await cluster.fill_round(1, device_ids, gradient)
        await cluster.close_round(1)
        parent, child = await read_trainable_vectors(cluster)
        assert np.sign(child - parent)[:2].tolist() == [-1, 1]


async def test_round_aborts_after_a_long_outage_of_the_helper(cluster, monkeypatch):
    monkeypatch.setattr(leader, "compute_max_helper_outage", lambda interval_s: 0.3)
    await cluster.fill_round(1, await cluster.connect_devices(200))
    await cluster.stop_role(Role.AGGREGATION_HELPER)
    outcome = await cluster.close_round(1)
    assert outcome.state == "aborted"
    assert "the aggregation helper is unavailable" in outcome.reason


async def test_no_device_is_invited_after_three_rounds_had_the_same_few_uploads(cluster):
    device_ids = await cluster.connect_devices(200)
    for round_number in (1, 2, 3):
        await cluster.fill_round(round_number, device_ids[:2])
        assert (await cluster.close_round(round_number)).reason.startswith("2 valid uploads")
    status = await poll_until(
        cluster.registry.get_status, lambda status: status.open_round or "abort" in status.idle_reason
    )
    assert status.open_round is None
    await cluster.fill_round(4, device_ids)
    assert (await cluster.close_round(4)).state == "committed"


async def test_delay_after_aborts_is_unhealthy_and_ends_with_a_resume(tmp_path, monkeypatch):
    async with run_round_cluster(tmp_path, monkeypatch) as cluster:
        monkeypatch.setattr(round_backoff, "time", types.SimpleNamespace(monotonic=lambda: 0))
        await cluster.connect_devices(200)
        for round_number in (1, 2, 3):
            await cluster.wait_for_round(round_number)
            await cluster.close_round(round_number)
        cluster.wall_time_s += 100 * INTERVAL_S
        await wait_for_idle_reason(cluster, "the last 3 rounds aborted")
        async with open_operator(cluster.deployment) as operator:
            coordinator = cluster.deployment.configuration.coordinators[0]
            health = await operator.runtime.client.call_method(coordinator, GET_HEALTH, Empty(), timeout_s=60)
            assert "rounds resume" in health.problem
            await operator.set_training_paused(False)
        await cluster.wait_for_round(4)


async def test_delay_is_no_longer_reported_between_a_resume_and_the_next_round(cluster, monkeypatch):
    monkeypatch.setattr(round_backoff, "time", types.SimpleNamespace(monotonic=lambda: 0))
    await cluster.connect_devices(200)
    for round_number in (1, 2, 3):
        await cluster.wait_for_round(round_number)
        await cluster.close_round(round_number)
    await wait_for_idle_reason(cluster, "the last 3 rounds aborted")
    monkeypatch.setattr(leader, "compute_closing_time", lambda wall_time_s, interval_s: None)
    async with open_operator(cluster.deployment) as operator:
        await operator.set_training_paused(False)
        await wait_for_idle_reason(cluster, "the next multiple")
        coordinator = cluster.deployment.configuration.coordinators[0]
        health = await operator.runtime.client.call_method(coordinator, GET_HEALTH, Empty(), timeout_s=60)
        assert "rounds resume" not in health.problem


@pytest.mark.parametrize(
    ("abort_count", "lacks_uploads", "present_count", "expected_delay_s"),
    [
        (2, True, 0, 0),
        (3, True, 199, 600),
        (3, True, 200, 0),
        (4, False, 200, 1200),
        (50, True, 0, 32 * 600),
    ],
)
def test_delay_doubles_unless_enough_other_devices_can_upload(
    abort_count, lacks_uploads, present_count, expected_delay_s, monkeypatch
):
    monkeypatch.setattr(round_backoff, "time", types.SimpleNamespace(monotonic=lambda: 0))
    backoff = round_backoff.RoundBackoff(600)
    for _ in range(abort_count):
        backoff.record_abort("", lacks_uploads=lacks_uploads, statement_number=1)
    reason = backoff.describe_delay(present_count=present_count, statement_number=1)
    assert f"in {expected_delay_s} s" in reason if expected_delay_s else not reason
    backoff.record_commit()
    assert not backoff.describe_delay(present_count=0, statement_number=1)


@pytest.mark.parametrize("method_name", ["write_blob", "commit_transition"])
async def test_no_device_is_invited_after_a_pause_that_arrives_while_a_round_opens(cluster, monkeypatch, method_name):
    run_method, leaders = getattr(RoundLog, method_name), []
    open_round = leader.Leader._open_round

    async def record_leader(self, *arguments):
        leaders.append(self)
        return await open_round(self, *arguments)

    async def run_after_pause(*arguments):
        monkeypatch.setattr(RoundLog, method_name, run_method)
        async with open_operator(cluster.deployment) as operator:
            await operator.set_training_paused(True)
        await wait_until(lambda: leaders[-1]._runtime.fleet.statement.is_training_paused)
        return await run_method(*arguments)

    monkeypatch.setattr(leader.Leader, "_open_round", record_leader)
    monkeypatch.setattr(RoundLog, method_name, run_after_pause)
    await wait_until(lambda: leaders)
    [device_id, *_] = await cluster.connect_devices(200)
    await wait_until(lambda: "paused" in leaders[-1].idle_reason or cluster.edges[0].get_invited_round(device_id))
    assert cluster.edges[0].get_invited_round(device_id) == 0
    assert (await cluster.registry.get_status()).open_round is None


@pytest.mark.xfail(reason="bug 518: a zero update counts towards the 200 devices", raises=OpenBugError)
async def test_round_without_any_gradient_commits_no_version(cluster):
    await cluster.fill_round(1, await cluster.connect_devices(200), update=None)
    outcome = await cluster.close_round(1)
    with expect_open_bug():
        assert outcome.state == "aborted"


async def test_round_commits_while_large_districts_omit_their_devices(cluster, monkeypatch):
    omitted_names, is_recent = set(), districts.Districts._is_device_list_recent

    def record_omission(self, edge_name):
        if result := is_recent(self, edge_name):
            omitted_names.add(edge_name)
        return result

    monkeypatch.setattr(districts, "_LARGE_DISTRICT_DEVICE_COUNT", 100)
    monkeypatch.setattr(districts.Districts, "_is_device_list_recent", record_omission)
    await cluster.fill_round(1, await cluster.connect_devices(200))
    await wait_until(lambda: len(omitted_names) == 2)
    assert (await cluster.close_round(1)).contributor_count == 200
    assert (await cluster.wait_for_event("round_opened", 2))["invited_count"] == 200
