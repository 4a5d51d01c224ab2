import pytest

from dpsplit.feed import database
from dpsplit.feed.incidents import IncidentLog
from dpsplit.protocol.health_messages import ServerHealth
from dpsplit.protocol.identity import Role
from tests.support.open_bugs import OpenBugError, expect_open_bug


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


@pytest.mark.xfail(reason="bug 841: an open incident hides a peer's later ones", raises=OpenBugError)
def test_service_that_stopped_during_an_incident_copies_a_later_one(tmp_path):
    with (
        database.open_writer(tmp_path / "a" / "feed") as first,
        database.open_writer(tmp_path / "b" / "feed") as second,
    ):
        source, target = IncidentLog(first), IncidentLog(second)
        target.record_silence(Role.EDGE, "edge-0", 100)
        for start_s in 100, 2000:
            source.record_silence(Role.EDGE, "edge-0", start_s)
            source.set_open_incidents(Role.EDGE, "edge-0", {}, start_s + 10)
        target.merge_incidents(source.list_ended_incidents(0))
        target.set_open_incidents(Role.EDGE, "edge-0", {}, 3000)
        with expect_open_bug():
            assert sorted(item.start_s for item in target.list_ended_incidents(0)) == [100, 2000]
