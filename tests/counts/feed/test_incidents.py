import time

import pytest

from dpsplit.counts.feed import database
from dpsplit.counts.feed.incidents import IncidentLog
from dpsplit.protocol.control_room_messages import LIST_INCIDENTS, IncidentsRequest
from dpsplit.protocol.feed_messages import REPORT_LIVENESS, LivenessReport
from dpsplit.protocol.health_messages import ServerHealth
from dpsplit.protocol.identity import Role
from tests.counts.feed.test_state import open_service


@pytest.mark.parametrize("is_answer_first", [False, True])
def test_restart_of_an_edge_is_one_incident_whichever_message_arrives_first(tmp_path, is_answer_first):
    health = ServerHealth(
        problem=None,
        instance_id="new",
        uptime_s=0.1,
        software_version="0.2.0",
        certificate_expires_at_s=1e10,
        caller_expiry_times_s={},
        rejected_handshakes={},
    )
    with database.open_writer(tmp_path / "feed.sqlite") as connection:
        log = IncidentLog(connection)
        log.record_start(Role.EDGE, "edge-0", "old", 100)
        log.record_silence(Role.EDGE, "edge-0", 101)
        if is_answer_first:
            log.record_answer(Role.EDGE, "edge-0", health, 105)
        log.record_start(Role.EDGE, "edge-0", "new", 106)
        log.record_answer(Role.EDGE, "edge-0", health, 107)
        assert connection.execute("SELECT kind, start_s, end_s FROM incidents").fetchall() == [("restart", 100, 106)]


@pytest.mark.parametrize(("uptime_s", "expected_kinds"), [(35, []), (100, ["problem"])])
def test_a_slow_first_start_is_no_incident(tmp_path, uptime_s, expected_kinds):
    health = ServerHealth("worker 0 is starting", "first", uptime_s, "0.2.0", 1e10, {}, {})
    with database.open_writer(tmp_path / "feed.sqlite") as connection:
        IncidentLog(connection).record_answer(Role.EDGE, "edge-0", health, 1000)
        assert [kind for (kind,) in connection.execute("SELECT kind FROM incidents")] == expected_kinds


def test_merging_adds_each_ended_incident_once_in_whichever_order_they_end(tmp_path):
    with (
        database.open_writer(tmp_path / "a" / "feed") as first,
        database.open_writer(tmp_path / "b" / "feed") as second,
    ):
        source, target = IncidentLog(first), IncidentLog(second)
        source.record_silence(Role.EDGE, "long", 50)
        source.record_hang(Role.EDGE, "shared", 100, 110)
        target.record_hang(Role.EDGE, "shared", 101, 111)
        source.record_hang(Role.EDGE, "shared", 200, 210)
        incidents = source.list_ended_incidents(0)
        source.set_open_incidents(Role.EDGE, "long", {}, 300)
        incidents += source.list_ended_incidents(incidents[-1].incident_id)
        for _ in range(2):
            target.merge_incidents(incidents)
        times_s = [(item.start_s, item.end_s) for item in target.list_ended_incidents(0)]
        assert times_s == [(101, 111), (200, 210), (50, 300)]


def test_service_that_stopped_during_an_incident_copies_a_later_one(tmp_path):
    with (
        database.open_writer(tmp_path / "a" / "feed") as first,
        database.open_writer(tmp_path / "b" / "feed") as second,
    ):
        source, target = IncidentLog(first), IncidentLog(second)
        target.record_silence(Role.EDGE, "edge-0", 100)
        target.record_service_outage(105, 2999)
        for start_s in 100, 2000:
            source.record_silence(Role.EDGE, "edge-0", start_s)
            source.set_open_incidents(Role.EDGE, "edge-0", {}, start_s + 10)
        target.merge_incidents(source.list_ended_incidents(0))
        target.set_open_incidents(Role.EDGE, "edge-0", {}, 3000)
        assert sorted(item.start_s for item in target.list_ended_incidents(0)) == [100, 2000]
        assert sorted(item.end_s for item in target.list_ended_incidents(0)) == [110, 2010]


@pytest.mark.parametrize("is_copy_first", [False, True])
@pytest.mark.parametrize("offsets_s", [[500], [-10, 500, 520], [500, 2000]])
def test_restarts_during_an_outage_of_the_service_are_listed_as_its_peer_saw_them(offsets_s, is_copy_first):
    def list_times(item):
        return sorted((item.start_s, item.end_s) for item in item.state.incidents.list_ended_incidents(0))

    def copy_incidents(source, target):
        with target.state.run_transaction():
            target.state.incidents.merge_incidents(source.state.incidents.list_ended_incidents(0))

    with open_service() as service, open_service() as peer:
        stop_s = service.time_s
        for item in service, peer:
            item.state.incidents.record_start(Role.EDGE, "edge-0", "first", stop_s + min(offsets_s[0], 0))
        service.advance_time(0)
        for offset_s in offsets_s:
            peer.connection.execute("UPDATE servers SET seen_at_s = ?", [stop_s + offset_s])
            peer.state.incidents.record_start(Role.EDGE, "edge-0", str(offset_s), stop_s + offset_s + 15)
        service.time_s += 3000
        service.restart()
        if is_copy_first:
            copy_incidents(peer, service)
        with service.state.run_transaction() as now_s:
            service.state.incidents.record_start(Role.EDGE, "edge-0", str(offsets_s[-1]), now_s)
        for source, target in [(service, peer), (peer, service)] * 2:
            copy_incidents(source, target)
            assert list_times(peer) == [(stop_s + offset_s, stop_s + offset_s + 15) for offset_s in offsets_s]
        assert list_times(service) == list_times(peer)


def list_restart_times(log):
    return sorted((item.start_s, item.end_s) for item in log.list_ended_incidents(0))


@pytest.mark.parametrize("is_answer_first", [False, True])
def test_restart_of_an_edge_in_an_outage_of_all_services_is_listed_once(is_answer_first):
    with open_service() as service, open_service() as peer:
        logs = service.state.incidents, peer.state.incidents
        for log, resumed_at_s in zip(logs, (200, 300), strict=True):
            log.record_start(Role.EDGE, "edge-0", "old", 100)
            log.record_service_outage(100, resumed_at_s)
            if is_answer_first:
                health = ServerHealth(None, "new", resumed_at_s - 149, "0.2.0", 1e10, {}, {})
                log.record_answer(Role.EDGE, "edge-0", health, resumed_at_s)
            log.record_start(Role.EDGE, "edge-0", "new", 150)
        for source, target in logs, logs[::-1]:
            target.merge_incidents(source.list_ended_incidents(0))
            assert list_restart_times(target) == [(100, 150)]


async def test_a_service_dates_the_restart_of_an_edge_by_its_uptime(room):
    async def report_start(run_id, uptime_s):
        report = LivenessReport(run_id, None, [], [], uptime_s)
        await edge.client.call_method(room.configuration.feed_services[0], REPORT_LIVENESS, report, timeout_s=30)

    edge, start_s = room.build_runtime(Role.EDGE, "edge-0"), time.time()
    await report_start(1, 2000)
    await report_start(2, 1000)
    (item,) = [item for item in await room.call_method(LIST_INCIDENTS, IncidentsRequest()) if item.kind == "restart"]
    assert start_s - 1 <= item.start_s + 2000 <= item.end_s + 1000 <= time.time() + 1


def test_a_restart_that_is_copied_before_the_next_poll_is_listed_once():
    with open_service() as service, open_service() as peer:
        log, peer_log = service.state.incidents, peer.state.incidents
        for item in log, peer_log:
            item.record_start(Role.FEED, "feed-1", "old", 122)
        peer_log.record_start(Role.FEED, "feed-1", "new", 126)
        log.merge_incidents(peer_log.list_ended_incidents(0))
        log.record_start(Role.FEED, "feed-1", "new", 126.5)
        assert list_restart_times(log) == [(122, 126)]
        log.record_start(Role.FEED, "feed-1", "third", 127)
        assert list_restart_times(log) == [(122, 126), (126.5, 127)]


def test_the_later_start_of_two_records_of_a_restart_applies_at_both_services():
    with open_service() as service, open_service() as peer:
        logs = service.state.incidents, peer.state.incidents
        for log, seen_at_s in zip(logs, (120, 186), strict=True):
            log.record_start(Role.STORE, "store-0", "old", seen_at_s)
            log.record_start(Role.STORE, "store-0", "new", 190)
        for source, target in logs, logs[::-1]:
            target.merge_incidents(source.list_ended_incidents(0))
            assert list_restart_times(target) == [(186, 190)]


def test_a_restored_database_dates_no_restart_from_its_backup(tmp_path):
    with database.open_writer(tmp_path / "a" / "feed") as connection:
        for instance_id, start_s in ("first", 100), ("second", 110):
            IncidentLog(connection).record_start(Role.STORE, "store-0", instance_id, start_s)
    database.write_backup(tmp_path / "a" / "feed", tmp_path / "backup")
    database.restore_backup(tmp_path / "b" / "feed", tmp_path / "backup")
    with database.open_writer(tmp_path / "b" / "feed") as connection:
        (log := IncidentLog(connection)).record_start(Role.STORE, "store-0", "third", 90_000)
        assert list_restart_times(log) == [(100, 110)]


@pytest.mark.parametrize(("was_service_down", "expected_end_s"), [(False, 150), (True, 105)])
def test_restart_of_an_unreachable_edge_lasts_until_its_first_report(was_service_down, expected_end_s):
    with open_service() as service:
        (log := service.state.incidents).record_start(Role.EDGE, "edge-0", "old", 100)
        log.record_silence(Role.EDGE, "edge-0", 101)
        service.connection.execute("DELETE FROM service_outages")
        if was_service_down:
            log.record_service_outage(103, 149)
        log.record_first_report("edge-0", "new", 105, 150)
        assert list_restart_times(log) == [(100, expected_end_s)]
