"""Rounds while coordinators, edges, the helper and store replies fail."""

import asyncio

import pytest
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.privacy.aggregation.round_state import CLOSE_EVENTS, FixedSum
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.round_messages import GET_MASK_SUM, GET_ROUND, GET_VERIFIER_SHARES, SUM_UPLOADS, HeaderList
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.aggregation_helper import witness
from dpsplit.rounds.coordinator import collector, election, leader
from dpsplit.rounds.coordinator.round_log import RoundLog
from dpsplit.store.interface import Transaction
from dpsplit.store.records import RESTORE_KEY, RestoreMarker
from dpsplit.transport.network import Network
from tests.support.deployment import wait_until
from tests.support.edge_cluster import poll_until
from tests.support.round_cluster import INTERVAL_S, Crash, run_round_cluster


class HookedNetwork(Network):
    def __init__(self, exchange):
        self.exchange = exchange


def raise_crash():
    raise Crash


async def replace_coordinator(cluster, exchange):
    await cluster.stop_role(Role.COORDINATOR)
    await cluster.start_role(Role.COORDINATOR, network=HookedNetwork(exchange))


async def wait_for_version(cluster, version):
    """Read the store, since an event is lost if its server crashes."""
    while f"models/versions/{version:012d}/" not in await cluster.store.scan_prefix("models/versions/"):  # noqa: ASYNC110
        await asyncio.sleep(0.02)


async def check_single_commit(cluster, device_ids):
    """Round 1 made version 2 from `device_ids`, and every unmasking gave one and the same correct sum."""
    await wait_for_version(cluster, 2)
    statements = [statement for statement, _ in await cluster.registry.list_versions()]
    assert [(statement.version, statement.round_number) for statement in statements] == [(1, 0), (2, 1)]
    manifest = await cluster.registry.get_manifest(statements[1])
    assert [contribution.device_id for contribution in manifest.contributions] == device_ids
    assert len({event["answer"] for event in cluster.events["answer_stored"] + cluster.events["answer_sent"]}) == 1
    assert len({event["values"].tobytes() for event in cluster.events["sum_unmasked"]}) == 1
    assert cluster.events["sum_unmasked"][0]["values"].std() == pytest.approx(2**0.5 * FULL_SIGMA_STEPS, rel=0.05)
    assert cluster.events["round_aborted"] == []


@pytest.mark.parametrize(("event_name", "role"), CLOSE_EVENTS.items())
async def test_crash_between_two_steps_commits_the_round_once(cluster, event_name, role):
    async def restart_after_crash():
        await wait_until(lambda: cluster.events[event_name])
        await cluster.stop_role(role)
        await cluster.start_role(role)

    cluster.event_hooks[event_name] = raise_crash if role is Role.COORDINATOR else raise_unavailable_error
    restart_task = asyncio.create_task(restart_after_crash())
    device_ids = await cluster.connect_devices(200)
    await cluster.fill_round(1, device_ids)
    cluster.closed_round = 1
    await restart_task
    await check_single_commit(cluster, device_ids)


async def test_reboot_of_the_helper_aborts_the_open_round_at_its_next_upload(cluster, tmp_path, monkeypatch):
    device_ids = await cluster.connect_devices(200)
    await cluster.wait_for_round(1)
    await cluster.stop_role(Role.AGGREGATION_HELPER)
    monkeypatch.setattr(witness, "MEMORY_DIRECTORY", tmp_path)
    await cluster.start_role(Role.AGGREGATION_HELPER)
    await cluster.fill_round(1, device_ids[:1])
    assert "before the helper's machine last started" in (await cluster.wait_for_outcome(1)).reason
    status = await poll_until(
        cluster.registry.get_status, lambda status: status.open_round or "multiple" in status.idle_reason
    )
    assert status.open_round is None
    cluster.wall_time_s += INTERVAL_S
    await cluster.fill_round(2, device_ids)
    assert (await cluster.close_round(2)).state == "committed"


def raise_unavailable_error():
    """The helper reports its event inside a handler, where this loses the reply as its crash would."""
    raise UnavailableError("the helper crashed")


async def test_lost_replies_of_the_store_and_the_helper_change_nothing(cluster, monkeypatch):
    monkeypatch.setattr(collector, "compute_grace_period", lambda interval_s: 60)
    seen_requests = set()

    async def lose_first_reply(endpoint, method_name, request, send):
        response = await send()
        is_transition = b"rounds/current" in request and b"format_version" in request
        key = request.split(b"state")[1][:6] if is_transition else method_name
        if (is_transition or method_name in (GET_MASK_SUM.name, SUM_UPLOADS.name)) and key not in seen_requests:
            seen_requests.add(key)
            raise UnavailableError("the reply was lost")
        return response

    await replace_coordinator(cluster, lose_first_reply)
    device_ids = await cluster.connect_devices(200)
    await cluster.fill_round(1, device_ids)
    cluster.closed_round = 1
    await check_single_commit(cluster, device_ids)
    assert len(seen_requests) == 5


@pytest.mark.parametrize("event_name", ["districts_summed", "sum_unmasked"])
async def test_stale_coordinator_changes_nothing(cluster, monkeypatch, event_name):
    monkeypatch.setattr(election, "LEADER_TIMEOUT_S", 0.1)
    is_running = asyncio.Event()

    async def pause_traffic(endpoint, method_name, request, send):
        await is_running.wait()
        return await send()

    async def ignore_takeover(self):
        await asyncio.Event().wait()

    is_running.set()
    with monkeypatch.context() as patch:
        patch.setattr(election.Election, "hold_leadership", ignore_takeover)
        await replace_coordinator(cluster, pause_traffic)
        device_ids = await cluster.connect_devices(201)
        await cluster.fill_round(1, device_ids[:200])
    cluster.event_hooks[event_name] = is_running.clear
    cluster.closed_round, cluster.wall_time_s = 1, 4.9
    await wait_until(lambda: not is_running.is_set())
    if event_name == "districts_summed":  # the successor fixes another manifest than the stale coordinator's
        await cluster.send_uploads([cluster.factory.build_upload(await cluster.wait_for_round(1), device_ids[200])])
    await cluster.start_role(Role.COORDINATOR, 1)
    await cluster.wait_for_event("version_committed", 1)
    await cluster.stop_role(Role.COORDINATOR, 1)
    prefixes = ("rounds/current", "rounds/outcomes/", "models/latest", "models/versions/")
    entries = [await cluster.store.scan_prefix(prefix) for prefix in prefixes]
    is_running.set()
    while "next multiple" not in (await cluster.registry.get_status()).idle_reason:  # noqa: ASYNC110
        await asyncio.sleep(0.02)
    assert [await cluster.store.scan_prefix(prefix) for prefix in prefixes] == entries
    assert [event["server_name"] for event in cluster.events["version_committed"]] == ["coordinator-1"]
    await check_single_commit(cluster, device_ids if event_name == "districts_summed" else device_ids[:200])


@pytest.mark.parametrize(
    ("method", "alter_response", "reason"),
    [
        (GET_VERIFIER_SHARES, lambda shares: [bytes(len(share)) for share in shares], "0 valid uploads"),
        (GET_VERIFIER_SHARES, lambda shares: [b"x"] * len(shares), "0 valid uploads"),
        (GET_VERIFIER_SHARES, lambda shares: shares[1:], "verifier shares for"),
        (GET_MASK_SUM, lambda answer: answer[1:], "field elements take"),
    ],
)
async def test_hostile_helper_receives_only_headers_and_can_only_abort(
    cluster, monkeypatch, method, alter_response, reason
):
    monkeypatch.setattr(leader, "compute_max_helper_outage", lambda interval_s: 0.3)
    requests = []

    async def answer_as_hostile_helper(endpoint, method_name, request, send):
        if endpoint.role is Role.AGGREGATION_HELPER and request != encode_message(Empty()):
            requests.append(request)
        response = await send()
        return (
            encode_message(alter_response(decode_message(response, object))) if method_name == method.name else response
        )

    await replace_coordinator(cluster, answer_as_hostile_helper)
    headers = {upload.header for upload in await cluster.fill_round(1, await cluster.connect_devices(200))}
    outcome = await cluster.close_round(1)
    assert outcome.state == "aborted"
    assert reason in outcome.reason
    header_lists = [decode_message(request, HeaderList) for request in requests]
    assert list(map(encode_message, header_lists)) == requests
    assert {header for header_list in header_lists for header in header_list.headers} == headers


async def test_round_that_was_opened_without_norm_proofs_is_aborted(cluster):
    await cluster.connect_devices(200)
    await cluster.wait_for_round(1)
    current = await RoundLog(cluster.store).read_round()
    await RoundLog(cluster.store).commit_transition(current, replace(current.record, format_version=1))
    assert "before an upgrade" in (await cluster.wait_for_outcome(1)).reason
    await cluster.wait_for_round(2)


async def test_standby_takes_over_an_open_round(cluster):
    await cluster.start_role(Role.COORDINATOR, 1)
    device_ids = await cluster.connect_devices(200)
    await cluster.fill_round(1, device_ids)
    [leader_name] = {event["server_name"] for event in cluster.events["leadership_acquired"][-1:]}
    await cluster.stop_role(Role.COORDINATOR, int(leader_name[-1]))
    cluster.closed_round = 1
    await check_single_commit(cluster, device_ids)


@pytest.mark.parametrize("is_resent", [True, False])
async def test_edge_death_during_the_close_loses_only_uploads_that_are_not_resent(cluster, monkeypatch, is_resent):
    if is_resent:
        monkeypatch.setattr(collector, "compute_grace_period", lambda interval_s: 60)
    has_edge_died = asyncio.Event()

    async def kill_edge_before_its_sum(endpoint, method_name, request, send):
        if method_name == SUM_UPLOADS.name and endpoint.name == "edge-1" and not has_edge_died.is_set():
            has_edge_died.set()
            await cluster.stop_role(Role.EDGE, 1)
        return await send()

    await replace_coordinator(cluster, kill_edge_before_its_sum)
    device_ids = await cluster.connect_devices(230)
    verified_round = await cluster.wait_for_round(1)
    uploads = [cluster.factory.build_upload(verified_round, device_id) for device_id in device_ids]
    await cluster.send_uploads(uploads[:200], 0)
    await cluster.send_uploads(uploads[190:], 1)
    cluster.closed_round = 1
    await has_edge_died.wait()
    if is_resent:
        await cluster.send_uploads(uploads[190:], 0)
    await check_single_commit(cluster, device_ids if is_resent else device_ids[:200])


async def test_restarted_edge_learns_the_round_again_and_takes_the_resent_uploads(cluster):
    device_ids = await cluster.connect_devices(200)
    uploads = await cluster.fill_round(1, device_ids)
    await cluster.stop_role(Role.EDGE, 0)
    await cluster.start_role(Role.EDGE, 0)
    await cluster.send_uploads(uploads[::2][::-1], 0)
    cluster.closed_round = 1
    await check_single_commit(cluster, device_ids)


async def test_restore_aborts_the_open_round_and_reuses_no_number(cluster):
    device_ids = await cluster.connect_devices(200)
    await cluster.wait_for_round(1)
    marker = RestoreMarker(min_version=5000, min_round_number=7000)
    await cluster.store.commit_transaction(Transaction({}, {RESTORE_KEY: encode_message(marker)}))
    await cluster.fill_round(7000, device_ids)
    await cluster.close_round(7000)
    assert [event["round_number"] for event in cluster.events["round_aborted"]] == [1]
    statements = [statement for statement, _ in await cluster.registry.list_versions()]
    assert [(item.version, item.parent_version, item.origin) for item in statements] == [
        (1, 0, "base"),
        (5000, 1, "rollback"),
        (5001, 5000, "round"),
    ]


async def test_clock_steps_neither_close_nor_prolong_a_round(tmp_path, monkeypatch):
    async with run_round_cluster(tmp_path, monkeypatch, is_close_manual=False, interval_s=3600) as cluster:
        await cluster.connect_devices(200)
        await wait_until(lambda: cluster.edges[0].get_invited_round("device-00000"))
        for step_s in (10**6, -(10**6)):
            cluster.wall_time_s = step_s
            if step_s < 0:
                await cluster.stop_role(Role.COORDINATOR)
                await cluster.start_role(Role.COORDINATOR)
            await cluster.stop_role(Role.EDGE)
            await cluster.start_role(Role.EDGE)
            await wait_until(lambda: cluster.edges[0].get_invited_round("device-00000"))
            announcement = await cluster.edges[0].handlers[GET_ROUND](Identity(Role.DEVICE, "device-00000", b""), 1)
            assert 3000 < announcement.remaining_s <= 3600
        await cluster.registry.commit_model(source_version=1)  # ends round 1
        await cluster.wait_for_round(2)


async def test_leader_that_was_replaced_steps_down_and_takes_over_again(cluster, monkeypatch):
    monkeypatch.setattr(election, "LEADER_TIMEOUT_S", 0.1)
    await wait_until(lambda: cluster.events["leadership_acquired"])
    await cluster.store.commit_transaction(Transaction({}, {election.LEADER_KEY: b"coordinator-1"}))
    await wait_until(lambda: len(cluster.events["leadership_acquired"]) == 2)
    assert (await cluster.registry.get_status()).is_leader


async def test_sum_written_into_the_store_enters_no_version(cluster):
    cluster.event_hooks["manifest_fixed"] = raise_crash
    await cluster.fill_round(1, await cluster.connect_devices(200))
    cluster.closed_round = 1
    await wait_until(lambda: cluster.events["manifest_fixed"])
    await cluster.stop_role(Role.COORDINATOR)
    log = RoundLog(cluster.store)
    current = await log.read_round()
    signed_sum = decode_message(await log.read_blob(current.record), Signed)
    fixed_sum = decode_message(signed_sum.body, FixedSum)
    body = encode_message(replace(fixed_sum, masked_sum=bytes(len(fixed_sum.masked_sum))))
    blob_digest = await log.write_blob(1, encode_message(replace(signed_sum, body=body)))
    await log.commit_transition(current, replace(current.record, blob_digest=blob_digest))
    await cluster.start_role(Role.COORDINATOR)
    assert "was not written by a coordinator" in (await cluster.wait_for_outcome(1)).reason
    assert (await cluster.registry.get_version()).version == 1


async def test_open_round_under_a_retired_key_is_aborted(cluster):
    await cluster.connect_devices(200)
    await cluster.wait_for_round(1)
    current = await RoundLog(cluster.store).read_round()
    parameters = replace(current.record.parameters, signature=bytes(64))
    await RoundLog(cluster.store).commit_transition(current, replace(current.record, parameters=parameters))
    assert "cannot be verified" in (await cluster.wait_for_outcome(1)).reason
    await cluster.wait_for_round(2)


async def test_round_whose_version_cannot_be_built_is_aborted(cluster, monkeypatch):
    def fail_to_read_image(*arguments, **options):
        raise InvalidInputError("a.jpg: cannot be read as an image")

    monkeypatch.setattr(leader, "compute_max_helper_outage", lambda interval_s: 0.3)
    monkeypatch.setattr(leader.ModelBuilder, "apply_sum", fail_to_read_image)
    await cluster.fill_round(1, await cluster.connect_devices(200))
    assert "cannot be built: a.jpg" in (await cluster.close_round(1)).reason


@pytest.mark.parametrize("role", [Role.EDGE, Role.AGGREGATION_HELPER, Role.ACCOUNTANT])
async def test_standby_takes_over_from_a_leader_that_is_cut_off(cluster, role):
    async def cut_links(endpoint, method_name, request, send):
        if endpoint.role is role:
            raise UnavailableError("the link is cut")
        return await send()

    await replace_coordinator(cluster, cut_links)
    await wait_until(lambda: cluster.events["leadership_acquired"])
    await cluster.start_role(Role.COORDINATOR, 1)
    await cluster.connect_devices(200)
    assert (await cluster.wait_for_event("round_opened", 1))["server_name"] == "coordinator-1"


@pytest.mark.parametrize("role", [Role.AGGREGATION_HELPER, Role.ACCOUNTANT])
async def test_only_coordinator_is_unhealthy_while_it_is_cut_off_between_rounds(cluster, monkeypatch, role):
    async def cut_links(endpoint, method_name, request, send):
        if endpoint.role is role:
            raise UnavailableError("the link is cut")
        return await send()

    monkeypatch.setattr(leader, "_MAX_WAIT_S", 0.5)
    cluster.wall_time_s = 0.9 * INTERVAL_S
    await replace_coordinator(cluster, cut_links)
    await cluster.connect_devices(200)
    client, coordinator = (
        cluster.deployment.build_runtime(Role.MONITOR).client,
        cluster.deployment.configuration.coordinators[0],
    )
    await poll_until(
        lambda: client.call_method(coordinator, GET_HEALTH, Empty(), timeout_s=60),
        lambda health: "the link is cut" in (health.problem or ""),
    )
