import asyncio
import contextlib
import itertools
import shutil
import socket
import threading
import time
from random import Random

import msgspec
import numpy as np
import pytest

from dpsplit.accountant import ledger, records
from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.common.errors import ConflictError, PermissionDeniedError, UnavailableError
from dpsplit.common.version import get_software_version
from dpsplit.configuration.endpoints import EdgeEndpoint
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.frames import Reason
from dpsplit.device.link import budget
from dpsplit.device.link.edge_search import rank_edges
from dpsplit.device.link.slot_schedules import RequestReader
from dpsplit.device.transitions import FrameExpected
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.layout import STATUS_COUNT
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol import datagrams, messages
from dpsplit.protocol.budget_messages import OPEN_INCARNATION, OpenIncarnationResponse
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.rounds.clients.model_file import MODEL_FILE_NAME
from dpsplit.store.interface import Transaction
from tests.support.deployment import wait_until
from tests.support.detection import DetectionCluster

PROFILE = get_profile("balanced")
LIMITS = compute_limits(PROFILE, fps=15)


@pytest.fixture
async def cluster(tmp_path):
    async with DetectionCluster(tmp_path).run_servers() as cluster:
        yield cluster


async def wait_for_reservation(running, frame_index):
    running.device.driver.handle_input(FrameExpected(frame_index))
    await wait_until(lambda: running.device.driver.machine.find_local_reason(frame_index) != Reason.BUDGET_UNAVAILABLE)


async def detect_until_served_by(running, edge_name):
    transmissions = running.network.transmissions
    await running.detect_until(
        lambda result: (
            result.source == "offloaded" and transmissions[-1][0] == edge_name and transmissions[-1][1].session_epoch
        )
    )


def group_payloads(transmissions):
    """Return the distinct (header without the epoch and the remaining time, payload) pairs of each sequence."""
    groups = {}
    for _, header, payload in transmissions:
        groups.setdefault(header.sequence, set()).add((header[:6], payload))
    return groups


async def test_every_frame_has_one_result_in_order_and_is_charged_first(cluster):
    async with cluster.run_device() as running:
        first = await running.detect_frame()
        assert (first.source, first.reason, first.model_version) == ("local", Reason.STARTING, None)
        assert (await running.detect_until_offloaded()).model_version == 1
        for _ in range(40):
            running.submit_frame()
            await asyncio.sleep(0.005)
        await wait_until(lambda: len(running.results) == running.frame_count)
    assert [result.frame_index for result in running.results] == list(range(running.frame_count))
    assert all(result.latency_ms <= 150 for result in running.results if result.source == "offloaded")
    headers = {header.sequence: header for _, header, _ in running.network.transmissions}.values()
    assert [header.cumulative_spend for header in headers] == list(
        itertools.accumulate(header.cost for header in headers)
    )
    assert max(header.cumulative_spend for header in headers) <= (await cluster.read_account()).feature_spend


async def test_imitated_requests_do_not_shorten_the_simulated_wait(cluster, monkeypatch):
    statuses = itertools.cycle(range(STATUS_COUNT))
    monkeypatch.setattr(RequestReader, "observe_statuses", lambda *_: next(statuses))
    async with cluster.run_device() as running:
        for _ in range(2 * STATUS_COUNT):
            await running.detect_until_offloaded()
            assert running.device._runner._schedule.wait_s == RELEASE_WAIT_S


async def test_retry_resends_identical_bytes_and_lost_replies_give_local_results(cluster):
    async with cluster.run_device() as running:
        await running.detect_until_offloaded()
        running.network.alter_reply = lambda plaintext: plaintext if plaintext[0] == datagrams.Kind.HEARTBEAT else None
        transmissions = running.network.transmissions
        result = await running.detect_until(lambda _: len(transmissions) > len(group_payloads(transmissions)))
    assert (result.source, result.reply) == ("local", None)
    assert all(len(payloads) == 1 for payloads in group_payloads(transmissions).values())


async def test_device_releases_fewer_frames_to_an_overloaded_edge(cluster):
    def refuse_release(plaintext):
        header = datagrams.ReplyHeader._make(datagrams.REPLY_STRUCT.unpack_from(plaintext))
        return datagrams.REPLY_STRUCT.pack(*header._replace(status=datagrams.Status.OVERLOADED))

    async with cluster.run_device() as running:
        await running.detect_until_offloaded()
        running.network.alter_reply = refuse_release
        result = await running.detect_until(lambda result: result.reason == Reason.EDGE_OVERLOADED)
        assert (result.source, result.sequence) == ("local", None)
        running.network.alter_reply = lambda plaintext: plaintext
        await running.detect_until_offloaded()


@pytest.mark.parametrize("fault", ["stop", "partition"])
async def test_device_fails_over_with_the_same_bytes_and_returns(tmp_path, monkeypatch, fault):
    monkeypatch.setattr("dpsplit.device.link.move_policy._MIN_AVOIDANCE_S", 1)
    monkeypatch.setattr("dpsplit.edge.move_planner.RETURN_INTERVAL_S", 1)
    async with DetectionCluster(tmp_path, edge_count=2).run_servers() as cluster, cluster.run_device() as running:
        transmissions = running.network.transmissions
        await detect_until_served_by(running, "edge-0")
        await wait_until(lambda: running.device.driver._link._standby)
        running.network.silent_edge_names.add("edge-0")
        await asyncio.gather(
            detect_until_served_by(running, "edge-1"),
            *([cluster.stop_server("edge-0")] if fault == "stop" else []),
        )
        if fault == "stop":
            await cluster.start_server(Role.EDGE, "edge-0")
        running.network.silent_edge_names.clear()
        await detect_until_served_by(running, "edge-0")
    assert all(len(payloads) == 1 for payloads in group_payloads(transmissions).values())
    first, second = (
        {header.sequence for name, header, _ in transmissions if name == edge and header.session_epoch}
        for edge in ("edge-0", "edge-1")
    )
    assert first and second and not first & second


async def test_exhausted_device_releases_nothing_also_after_a_wiped_disk(cluster):
    plan = BudgetPlan(feature_budget=5 * LIMITS.cap, training_budget=0, planned_frame_count=1)
    runtime = await cluster.enroll_device(plan=plan)
    async with cluster.run_device(runtime) as running:
        assert (await running.detect_until(lambda result: result.reason == Reason.BUDGET_EXHAUSTED)).source == "local"
    spend = running.network.transmissions[-1][1].cumulative_spend
    assert plan.feature_budget - LIMITS.levels[0] < spend <= plan.feature_budget
    shutil.rmtree(runtime.data_directory)
    async with cluster.run_device() as running:
        await running.detect_until(lambda result: result.reason == Reason.BUDGET_EXHAUSTED)
    assert not running.network.transmissions


async def test_unreachable_accountant_is_not_exhaustion_and_costs_nothing_within_the_grant(cluster):
    async with cluster.run_device(fps=0.2) as running:
        await running.detect_until_offloaded()
        await cluster.stop_server("accountant-0")
        await running.detect_until(lambda result: result.reason == Reason.BUDGET_UNAVAILABLE)
        min_cost = compute_limits(PROFILE, fps=0.2).levels[0]
        recorded_spend = (await cluster.read_account()).feature_spend
        assert 0 <= recorded_spend - running.network.transmissions[-1][1].cumulative_spend < min_cost
        await cluster.start_server(Role.ACCOUNTANT, "accountant-0")
        await running.detect_until_offloaded()


async def test_repeated_stale_and_overdue_frames_are_not_released(cluster):
    async with cluster.run_device() as running:
        index = (await running.detect_until_offloaded()).frame_index
        repeated, stale = await running.detect_frame(index=index), await running.detect_frame(age_s=1000)
        await asyncio.sleep(0.2)
        overdue = await running.detect_until(lambda result: result.sequence) and await running.detect_frame(age_s=0.16)
    assert [result.sequence for result in (repeated, stale, overdue)] == [None] * 3
    assert (repeated.reason, stale.reason) == (Reason.REPEATED_FRAME,) * 2


@pytest.mark.parametrize("fault", ["lost_disk", "false_frame_limit"])
async def test_recorded_frames_are_released_by_one_run_only(cluster, fault):
    def remove_frame_limit(method_name, response):
        if method_name != OPEN_INCARNATION.name:
            return response
        return encode_message(msgspec.structs.replace(decode_message(response, OpenIncarnationResponse), frame_limit=0))

    released_indexes = []
    for frame_count in (10, 70):
        runtime = await cluster.enroll_device()
        if fault == "lost_disk":
            shutil.rmtree(runtime.data_directory, ignore_errors=True)
        else:
            runtime.network.alter_response = remove_frame_limit
        async with cluster.run_device(runtime, source_digest=bytes(32), fps=1) as running:
            await running.device.wait_until_online()
            for index in range(frame_count):
                await wait_for_reservation(running, index)
                await running.detect_frame(index=index)
        released_indexes.append({result.frame_index for result in running.results if result.sequence})
    assert all(released_indexes)
    assert max(released_indexes[0]) < min(released_indexes[1])


@pytest.mark.parametrize("is_disk_wiped", [False, True])
async def test_second_process_cannot_run_the_device(cluster, is_disk_wiped):
    """A fenced run spends the rest of its grant, so both processes would release the frames of one live source."""
    async with cluster.run_device():
        if is_disk_wiped:
            shutil.rmtree(cluster.configuration.get_data_directory(Role.DEVICE, "camera"))
        with pytest.raises(ConflictError, match="another process"):
            async with cluster.run_device():
                pass


async def test_revoked_device_stops_offloading_and_keeps_detecting(cluster):
    async with cluster.run_device() as running:
        await running.detect_until_offloaded()
        async with cluster.open_operator() as operator:
            await operator.revoke_devices(["camera"])
        await running.detect_until(lambda result: result.reason in (Reason.EDGE_UNREACHABLE, Reason.OFFLOADING_STOPPED))
    async with cluster.run_device(cluster.deployment.build_runtime(Role.DEVICE, "camera")) as running:
        with pytest.raises(PermissionDeniedError, match="revoked"):
            await running.device.wait_until_online()
        assert (await running.detect_frame()).reason == Reason.OFFLOADING_STOPPED


async def test_fleet_wide_stop_ends_releases_until_offloading_resumes(cluster):
    async with cluster.run_device() as running, cluster.open_operator() as operator:
        await running.detect_until_offloaded()
        await operator.set_offloading_stopped(True)
        assert (await running.detect_until(lambda result: result.reason == Reason.OFFLOADING_STOPPED)).sequence is None
        await operator.set_offloading_stopped(False)
        await running.detect_until_offloaded()


@pytest.mark.parametrize("field", ["content", "version"])
async def test_model_with_a_wrong_digest_or_signature_is_never_used(cluster, monkeypatch, field):
    # an earlier test's device may hold the model
    monkeypatch.setattr("dpsplit.device.link.models._models_by_digest", {})
    runtime, altered_responses = await cluster.enroll_device(), []

    def alter_response(method_name, response):
        if method_name != messages.GET_MODEL.name:
            return response
        message = decode_message(response, messages.GetModelResponse)
        value = b"other" if field == "content" else msgspec.structs.replace(message.version, signature=bytes(64))
        altered_responses.append(response)
        return encode_message(msgspec.structs.replace(message, **{field: value}))

    runtime.network.alter_response = alter_response
    async with cluster.run_device(runtime) as running:
        await running.detect_until(lambda _: len(altered_responses) > 2)
    assert {(result.reason, result.model_version) for result in running.results} == {(Reason.STARTING, None)}


async def test_damaged_model_file_is_replaced(cluster):
    runtime = await cluster.enroll_device()
    runtime.data_directory.mkdir(parents=True)
    (runtime.data_directory / MODEL_FILE_NAME).write_bytes(b"\x83\xae")
    async with cluster.run_device(runtime) as running:
        assert (await running.detect_until_offloaded()).model_version == 1


async def test_arbitrary_replies_cannot_stop_results_or_raise_the_cost(cluster):
    random, header_size = np.random.default_rng(0), datagrams.REPLY_STRUCT.size
    async with cluster.run_device() as running:
        await running.detect_until_offloaded()
        running.network.alter_reply = lambda plaintext: (
            plaintext[:header_size] + random.bytes(len(plaintext) - header_size)
        )
        for _ in range(30):
            assert np.isfinite((await running.detect_frame()).boxes).all()
        running.network.alter_reply = lambda plaintext: plaintext[: random.integers(header_size)]
        assert (await running.detect_frame()).source == "local"
    headers = [header for _, header, _ in running.network.transmissions]
    assert max(header.cost for header in headers) <= LIMITS.cap
    assert headers[-1].cumulative_spend <= LIMITS.compute_max_spend(running.frame_count / 15)


def test_failed_district_spreads_evenly_over_the_other_edges(monkeypatch):
    monkeypatch.setattr("dpsplit.device.link.edge_search.random", Random(0))
    edges = [EdgeEndpoint(name=f"edge-{index}", port=1) for index in range(5)]
    rankings = [rank_edges(edges, preferred_keys=[datagrams.compute_edge_key("edge-2")]) for _ in range(4000)]
    assert {ranking[0] for ranking in rankings} == {edges[2]}
    assert all(900 < sum(ranking[1] is edge for ranking in rankings) < 1100 for edge in edges if edge is not edges[2])


@pytest.mark.parametrize("later_nonce", [b"", bytes(32)], ids=["by_an_operator", "by_a_later_run"])
async def test_fenced_device_opens_a_new_incarnation_unless_a_later_run_exists(cluster, later_nonce):
    async with cluster.run_device(fps=0.2) as running, cluster.open_operator() as operator:
        await running.detect_until_offloaded()
        key, revision = records.get_account_key("camera"), None
        while revision is None:
            entry = await operator.store.get_entry(key)
            account = ledger.fence_incarnation(decode_message(entry.value, ledger.Account))
            puts = {key: encode_message(msgspec.structs.replace(account, nonce=later_nonce))}
            revision = await operator.store.commit_transaction(Transaction({key: entry.revision}, puts))
        if later_nonce:
            await running.detect_until(lambda _: running.device.driver.failure is not None)
        else:
            transmissions = running.network.transmissions
            await running.detect_until(
                lambda _: (header := transmissions[-1][1]).sequence > 1 and header.cumulative_spend == header.cost
            )
            await running.detect_until_offloaded()
    assert (await cluster.read_account()).incarnation == (2 if later_nonce else 3)


async def test_frames_of_an_earlier_run_of_a_recording_add_no_tokens(cluster):
    """The earlier run may have ended with its whole burst, so the next must begin with an empty bucket."""
    plan = BudgetPlan(feature_budget=10**15, training_budget=0, planned_frame_count=1)  # spends all that the bucket has
    first_frame_index, limits = 0, compute_limits(PROFILE, fps=1)
    for _ in range(2):
        async with cluster.run_device(
            await cluster.enroll_device(plan=plan), source_digest=bytes(32), fps=1
        ) as running:
            await running.device.wait_until_online()
            for _ in range(first_frame_index):
                await running.detect_frame()
            await wait_for_reservation(running, first_frame_index)
            frame_index = (await running.detect_until(lambda result: result.sequence)).frame_index
        assert (
            running.network.transmissions[0][1].cost
            <= limits.levels[0] + (frame_index - first_frame_index) * limits.rate_per_s
        )
        (first_frame_index,) = (await cluster.read_account()).frame_limits.values()
        assert first_frame_index > 0


async def test_unexpected_exception_in_an_accountant_does_not_end_offloading(cluster, monkeypatch):
    def raise_error_once(*arguments, **options):
        monkeypatch.undo()
        raise MemoryError

    monkeypatch.setattr(ledger, "reserve_budget", raise_error_once)
    async with cluster.run_device() as running:
        await running.device.wait_until_online()
        await running.detect_until_offloaded()
    assert ledger.reserve_budget is not raise_error_once


async def test_device_returns_to_its_home_edge_only_after_a_datagram_reply(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("dpsplit.device.link.move_policy._MIN_AVOIDANCE_S", 0.1)
    monkeypatch.setattr("dpsplit.edge.move_planner.RETURN_INTERVAL_S", 1)
    async with DetectionCluster(tmp_path, edge_count=2).run_servers() as cluster:
        runtime, blocked_tickets = await cluster.enroll_device(), []
        open_channel = runtime.network.open_channel

        def block_home_port(edge, ticket, on_message, on_broken):
            if edge.name == "edge-0":
                blocked_tickets.append(ticket)
            return open_channel(edge, ticket, (lambda _: None) if edge.name == "edge-0" else on_message, on_broken)

        runtime.network.open_channel = block_home_port
        async with cluster.run_device(runtime) as running:
            await running.detect_until(lambda result: len(blocked_tickets) > 2 and result.source == "offloaded")
            await running.detect_until(lambda result: f"UDP port {blocked_tickets[0].datagram_port}" in caplog.text)
            assert {name for name, *_ in running.network.transmissions} == {"edge-1"}
            runtime.network.open_channel = open_channel
            await detect_until_served_by(running, "edge-0")


async def test_device_with_an_empty_disk_leaves_an_edge_that_cannot_supply_the_model(tmp_path, caplog):
    async with DetectionCluster(tmp_path, edge_count=2).run_servers() as cluster:
        runtime = await cluster.enroll_device()

        async def exchange(endpoint, method_name, request, send):
            if (endpoint.name, method_name) == ("edge-0", messages.GET_MODEL.name):
                raise UnavailableError("no coordinator answers")
            return await send()

        runtime.network.exchange = exchange
        async with cluster.run_device(runtime) as running:
            await detect_until_served_by(running, "edge-1")
    assert "no model from edge-0: no coordinator answers" in caplog.text


async def test_device_finds_an_edge_that_its_configuration_lacks(tmp_path):
    async with DetectionCluster(tmp_path, edge_count=2).run_servers() as cluster:
        runtime = await cluster.enroll_device()
        runtime.configuration = runtime.configuration.model_copy(update={"edges": runtime.configuration.edges[:1]})
        async with cluster.run_device(runtime) as running:
            await detect_until_served_by(running, "edge-0")
            await cluster.stop_server("edge-0")
            await detect_until_served_by(running, "edge-1")


async def test_lost_dns_packet_delays_no_result_and_any_address_of_the_name_may_answer(cluster, monkeypatch):
    runtime, get_addresses, is_answered = await cluster.enroll_device(), socket.getaddrinfo, threading.Event()
    lookup_threads = []

    def resolve_name(host, *arguments, **options):
        if host != "edge.test":
            return get_addresses(host, *arguments, **options)
        lookup_threads.append(threading.current_thread())
        is_answered.wait(60)
        return [
            item for address in ("127.0.0.2", "127.0.0.1") for item in get_addresses(address, *arguments, **options)
        ]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    edges = (runtime.configuration.edges[0].model_copy(update={"host": "edge.test"}),)
    runtime.configuration = runtime.configuration.model_copy(update={"edges": edges})
    async with cluster.run_device(runtime) as running:
        assert (await running.detect_until(lambda _: lookup_threads)).source == "local"
        is_answered.set()
        await running.detect_until_offloaded()
    assert threading.current_thread() not in lookup_threads


async def test_device_reports_its_settings_to_the_accountant(cluster):
    async with cluster.run_device(fps=5) as running:
        await running.device.wait_until_online()
    settings = (await cluster.read_account()).settings
    assert (settings.profile, settings.fps, settings.software_version) == ("balanced", 5, get_software_version())
    assert settings.max_frame_cost == PROFILE.cap


async def test_second_board_with_the_same_key_releases_nothing_until_the_first_has_stopped(
    cluster, monkeypatch, caplog
):
    monkeypatch.setattr("dpsplit.device.link.account_link._LEASE_RETRY_DELAY_S", 0.1)
    async with contextlib.AsyncExitStack() as stack:
        async with cluster.run_device(runtime := await cluster.enroll_device()) as first:
            await first.detect_until_offloaded()
            key_path = runtime.credentials.key_path
            shutil.copy(key_path.rename(key_path.with_suffix(".first")), key_path)
            second = await stack.enter_async_context(cluster.run_device())
            await second.detect_until(lambda _: "another board uses this device's key" in caplog.text)
            await first.detect_until_offloaded()
            assert not second.network.transmissions
        await first.device.driver.close_incarnation()
        await second.detect_until_offloaded()


async def test_log_names_an_expired_certificate_and_the_reason_of_local_results(cluster, monkeypatch, caplog):
    with monkeypatch.context() as patch:
        patch.setattr("dpsplit.trust.authority.CERTIFICATE_LIFETIME_DAYS", -1e-4)
        cluster.deployment.build_runtime(Role.DEVICE, "camera")
    async with cluster.run_device(cluster.deployment.build_runtime(Role.DEVICE, "camera")) as running:
        await running.detect_until(lambda _: "frames are not offloaded: starting" in caplog.text)
    assert any("expired" in record.message for record in caplog.records if record.name.startswith("dpsplit.device"))


async def test_outage_adds_no_calls_while_the_grant_lasts(cluster):
    runtime, method_names = await cluster.enroll_device(), []
    call_method = runtime.client.call_method

    async def record_call(endpoint, method, request, **options):
        method_names.append(method.name)
        return await call_method(endpoint, method, request, **options)

    runtime.client.call_method = record_call
    async with cluster.run_device(runtime) as running:
        await running.detect_until_offloaded()
        run_budget = running.device.driver.machine.budget
        run_budget.initial_age_s = budget.STEADY_AGE_S
        await running.detect_until(lambda _: run_budget.compute_slack_s(time.monotonic()) > 900)
        await cluster.stop_server("accountant-0")
        method_names.clear()
        run_budget.initial_age_s = 3600
        run_budget.granted_total = (
            run_budget.spent_total + (run_budget.unspent_grant * 2) // 3
        )  # below the reserve of 900 s
        for _ in range(60):
            await running.detect_until_offloaded()
        assert method_names.count("reserve_budget") == 1
