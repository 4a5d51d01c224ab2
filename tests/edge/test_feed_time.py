"""What an edge's control process adds to its workers' summaries, on a simulated clock."""

from types import SimpleNamespace

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.edge.reporting import edge_feed
from dpsplit.edge.reporting.exchange import FeedOutput
from dpsplit.protocol.count_messages import (
    TEMPORARY_FLAGS,
    NumberedReport,
    ReadReportsRequest,
    compress_report,
    list_flag_ends,
    list_moves,
)
from dpsplit.protocol.feed_messages import LivenessResponse
from tests.feed.test_state import CLASS_NAMES, SHAPE_NAMES, START_MINUTE, open_service
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.reports import build_crossing, build_summary

START_S = 60 * START_MINUTE


class Edge:
    def __init__(self, directory, monkeypatch):
        self.monotonic_time_s, self.reports, self.feed = 0, [], None
        self._runtime = SimpleNamespace(
            data_directory=directory, get_wall_time_s=lambda: START_S, emit_event=lambda _: None
        )
        monkeypatch.setattr(edge_feed, "time", SimpleNamespace(monotonic=lambda: self.monotonic_time_s))

    async def restart(self):
        if self.feed:
            empty_report = self.feed._builder.take_report()
            await self.feed._outbox.add_report(empty_report, empty_report, self.feed._encode_context())
            self.feed._outbox.close()
        self.feed = edge_feed.EdgeFeed(self._runtime)
        self.feed._shape_names.update(SHAPE_NAMES)
        await self.feed._load_saved_state()

    def set_time(self, time_s, **fields):
        """Apply a service's answer, and return the time that the workers then get."""
        self.feed._apply_response("feed", LivenessResponse(time_s, {}, [], [], **fields), self.monotonic_time_s)
        return self.monotonic_time_s + self.feed._build_command(needs_snapshot=False).clock_offset_s

    def add_seconds(self, start_s, second_count, **fields):
        for time_s in range(start_s, start_s + second_count):
            self.monotonic_time_s += 1
            self.set_time(time_s + 1)
            crossing = build_crossing(self.monotonic_time_s, minute=time_s // 60, time_s=time_s)
            summary = build_summary(time_s, **fields)
            crossings = [crossing] if summary.layout_id else []
            self.feed._add_output(FeedOutput([], CLASS_NAMES, crossings, [summary], [], [], []))
            self.reports.append(self.feed._builder.take_report())

    def list_numbered_reports(self):
        return [NumberedReport(1, number, compress_report(report)) for number, report in enumerate(self.reports, 1)]

    def query_minutes(self):
        with open_service() as service:
            service.store_reports(self.list_numbered_reports())
            return service.query_gate(0, 1, 2, 3)


@pytest.fixture
async def edge(tmp_path, monkeypatch):
    await (edge := Edge(tmp_path, monkeypatch)).restart()
    yield edge
    edge.feed._outbox.close()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("step_s", "expected_flags"), [(-60, ["", "clock_step", ""]), (0, [""] * 3), (30, [""] * 3)])
async def test_a_minute_that_is_counted_twice_is_flagged(edge, step_s, expected_flags, is_restarted):
    edge.add_seconds(START_S, 120)
    if is_restarted:
        await edge.restart()
    edge.add_seconds(START_S + 120 + step_s, 120)
    series = edge.query_minutes()
    assert (series.flags or [""] * 3) == expected_flags
    assert step_s >= 0 or series.flagged_s[1] >= 57


async def test_time_in_which_the_edge_was_stopped_is_flagged_when_it_is_repeated(edge, monkeypatch):
    boot_clock = SimpleNamespace(CLOCK_BOOTTIME=0, clock_gettime=lambda _: edge.monotonic_time_s)
    monkeypatch.setattr("dpsplit.edge.reporting.saved_context.time", boot_clock)
    edge.add_seconds(START_S, 60)
    await edge.feed._write_report()
    edge.feed._outbox.close()
    edge.feed, edge.monotonic_time_s = None, edge.monotonic_time_s + 60  # another edge counts the camera meanwhile
    await edge.restart()
    edge.add_seconds(START_S + 120, 10)
    edge.add_seconds(START_S + 60, 60)
    assert edge.query_minutes().flagged_s[:2] == [0, 60]


async def test_a_reboot_with_a_fast_clock_flags_none_of_the_time_that_it_has_skipped(edge, monkeypatch):
    edge.add_seconds(START_S, 10)
    await reboot_edge(edge, monkeypatch, START_S + 86400)
    edge.set_time(round(edge.monotonic_time_s + edge.feed._build_command(needs_snapshot=False).clock_offset_s))
    edge.add_seconds(START_S + 60, 60)
    assert not edge.query_minutes().flags


@pytest.mark.xfail(reason="bug 720: an edge knows no time from before its disk", raises=OpenBugError)
async def test_a_new_edge_flags_repeated_time_from_before_its_first_start(edge):
    edge.add_seconds(START_S + 120, 10)
    edge.add_seconds(START_S, 60)
    with expect_open_bug():
        assert edge.query_minutes().flagged_s[:1] == [60]


@pytest.mark.xfail(reason="bug 720: an edge does not flag the time of a reboot of over an hour", raises=OpenBugError)
async def test_time_of_a_long_reboot_is_flagged_when_it_is_repeated(edge, monkeypatch):
    edge.add_seconds(START_S, 60)
    await reboot_edge(edge, monkeypatch, START_S + 7200)
    edge.add_seconds(START_S + 7260, 10)
    edge.add_seconds(START_S + 120, 60)
    series = edge.query_minutes()
    assert series.observed_s[2] == 60
    with expect_open_bug():
        assert series.flagged_s[2:] == [60]


@pytest.mark.xfail(reason="bug 720: a step back of up to 2.5 s has no flag", raises=OpenBugError)
async def test_a_short_step_back_is_flagged(edge):
    edge.add_seconds(START_S, 30)
    edge.add_seconds(START_S + 28, 32)
    series = edge.query_minutes()
    assert (series.values[0], series.observed_s[0]) == (62, 60)
    with expect_open_bug():
        assert series.flags[:1] == ["clock_step"]


@pytest.mark.xfail(reason="bug 720: a repeated minute has the crossings of both passes", raises=OpenBugError)
async def test_one_crossing_per_second_gives_counts_that_equal_the_observed_time_after_a_step_back(edge):
    edge.add_seconds(START_S, 120)
    edge.add_seconds(START_S + 60, 120)
    series = edge.query_minutes()
    assert series.values[0] == series.observed_s[0] == 60
    with expect_open_bug():
        assert series.values == series.observed_s


async def test_a_restarted_edge_keeps_its_time_until_that_of_the_service_has_settled(edge):
    edge.set_time(START_S)
    await edge.restart()
    assert edge.set_time(START_S + 600, is_time_settled=False) == pytest.approx(START_S, abs=60)
    assert edge.set_time(START_S + 600) == START_S + 600


@pytest.mark.parametrize(("duration_s", "expected_move_count"), [(70, 1), (100, 2)])
async def test_a_state_moved_that_outlasts_one_turn_is_a_further_move(edge, duration_s, expected_move_count):
    edge.add_seconds(START_S, duration_s, view_state="moved")
    assert sum(len(list_moves(report)) for report in edge.reports) == expected_move_count


async def test_a_move_of_a_camera_without_a_layout_outlasts_an_outage_of_the_services(edge):
    edge.feed._add_output(
        FeedOutput([], CLASS_NAMES, [], [build_summary(START_S, view_state="moved", layout_id=0)], [], [], [])
    )
    report = edge.feed._builder.take_report()
    assert len(list_moves(report)) == 1
    with open_service() as service:
        service.store_reports([NumberedReport(1, 1, compress_report(report))])
        service.pass_seconds(1)
        assert "moved" in service.get_status()
        assert not service.query_series(0, 1)


@pytest.mark.parametrize("layout_id", [0, 1])
@pytest.mark.parametrize("is_backlog_first", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("clear_duration_s", "expected_alerts"), [(0, ()), (20, ()), (40, ("covered",))])
async def test_a_cover_that_ends_and_recurs_during_the_only_services_outage_is_a_new_alert(
    edge, clear_duration_s, expected_alerts, is_restarted, is_backlog_first, layout_id
):
    with open_service() as service:
        service.report_liveness(view_state="covered")
        service.acknowledge_alerts()
        acknowledgements = {"camera": service.state.table.cameras["camera"].acknowledged_at_s}
        for view_state, duration_s in ("covered", 20), ("clear", clear_duration_s), ("covered", 50):
            if is_restarted:
                await edge.restart()
            edge.add_seconds(int(service.time_s), duration_s, view_state=view_state, layout_id=layout_id)
            service.time_s += duration_s
        service.restart()
        service.state.table.set_acknowledgements(acknowledgements)
        if not is_backlog_first:
            service.report_liveness(view_state="covered")
        service.store_reports(edge.list_numbered_reports())
        service.report_liveness(view_state="covered")
        assert service.get_status() == ("offloading", *expected_alerts)


async def test_time_at_another_edge_ends_no_flag_and_an_end_flags_no_second(edge):
    edge.add_seconds(START_S, 20)
    edge.add_seconds(START_S + 60, 20)
    assert not any(map(list_flag_ends, edge.reports))
    edge.add_seconds(START_S + 80, 100)
    ends = [item for report in edge.reports for item in list_flag_ends(report)]
    assert ends == [("camera", flag, START_S + 90) for flag in TEMPORARY_FLAGS]
    assert not edge.query_minutes().flagged_s and edge.query_minutes().observed_s == [20, 60, 60]


async def reboot_edge(edge, monkeypatch, wall_time_s):
    await edge.feed._write_report()
    edge.feed._outbox.close()
    monkeypatch.setattr("dpsplit.edge.reporting.saved_context._read_boot_id", lambda: f"boot at {wall_time_s}")
    edge.feed._runtime.get_wall_time_s, edge.feed = lambda: wall_time_s, None
    await edge.restart()


async def count_in_outage(edge, second_count):
    """Count one crossing and two occupants in each second of the edge's own time."""
    for _ in range(second_count):
        time_s = round(edge.monotonic_time_s + edge.feed._build_command(needs_snapshot=False).clock_offset_s)
        edge.monotonic_time_s += 1
        crossing = build_crossing(100 * edge.monotonic_time_s, minute=time_s // 60, time_s=time_s + 0.5)
        summary = build_summary(time_s, occupancies=[(0, 0, 20, 2)])
        edge.feed._add_output(FeedOutput([], CLASS_NAMES, [crossing], [summary], [], [], []))
        await edge.feed._write_report()


async def read_minutes(edge):
    with open_service() as service:
        service.store_reports((await edge.feed._read_reports(ReadReportsRequest(target_size_bytes=2**22))).reports)
        series = service.query_series(-(10**7), 0, 1, 2, 10**7)
        return series["gate", "pedestrian"], series["left", "pedestrian"]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("error_s", [0, -3600, -17, 1234])
async def test_an_edge_that_reboots_with_a_reset_clock_keeps_the_feed_s_time(edge, monkeypatch, error_s, is_restarted):
    async def restart_edge():
        if is_restarted:
            await edge.restart()

    boot_clock = SimpleNamespace(CLOCK_BOOTTIME=0, clock_gettime=lambda _: edge.monotonic_time_s)
    monkeypatch.setattr("dpsplit.edge.reporting.saved_context.time", boot_clock)
    monkeypatch.setattr("dpsplit.edge.reporting.report_dates._MAX_READ_DELAY_S", 0.01)
    edge.set_time(START_S)
    await reboot_edge(edge, monkeypatch, START_S + 40 + error_s)
    await count_in_outage(edge, 15)
    await restart_edge()
    await count_in_outage(edge, 15)
    with pytest.raises(UnavailableError, match="waits for a feed service's time"):
        await read_minutes(edge)
    edge.set_time(START_S + 9000, is_time_settled=False)
    edge.set_time(START_S + 70)
    await count_in_outage(edge, 5)
    await restart_edge()
    line, zone = await read_minutes(edge)
    assert line.values == [None, 20, 15, None] and line.observed_s == [0, 20, 15, 0] and not line.flags
    assert zone.values == [None, 2, 2, None]


@pytest.mark.xfail(reason="bug 212: nothing dates the counts between two reboots in one outage", raises=OpenBugError)
async def test_an_edge_that_reboots_twice_in_an_outage_keeps_the_feed_s_time(edge, monkeypatch):
    edge.set_time(START_S)
    await reboot_edge(edge, monkeypatch, START_S - 3600)
    await count_in_outage(edge, 5)
    await reboot_edge(edge, monkeypatch, START_S + 50)
    edge.set_time(START_S + 50)
    line, _ = await read_minutes(edge)
    assert sum(filter(None, line.values)) == 5
    with expect_open_bug():
        assert line.values == [None, 5, None, None]


@pytest.mark.xfail(reason="bug 212: a service that only reads gives a rebooted edge no time", raises=OpenBugError)
async def test_a_service_that_only_reads_gets_the_right_dates_from_a_rebooted_edge(edge, monkeypatch):
    edge.set_time(START_S)
    await reboot_edge(edge, monkeypatch, START_S - 3600)
    await count_in_outage(edge, 5)
    monkeypatch.setattr("dpsplit.edge.reporting.report_dates._DATING_TIMEOUT_S", -1)
    line, _ = await read_minutes(edge)
    assert sum(filter(None, line.values)) == 5
    with expect_open_bug():
        assert line.values == [None, 5, None, None]


async def test_a_service_that_only_reads_gets_the_reports_of_a_rebooted_edge_after_a_timeout(edge, monkeypatch):
    edge.set_time(START_S)
    await reboot_edge(edge, monkeypatch, START_S + 10)
    await count_in_outage(edge, 5)
    monkeypatch.setattr("dpsplit.edge.reporting.report_dates._DATING_TIMEOUT_S", -1)
    assert (await read_minutes(edge))[0].values == [None, 5, None, None]


async def test_a_report_stays_granted_to_a_stopped_publisher_across_restarts(edge):
    async def read_grants(publisher_id, *, is_ready=True, stored_numbers=None):
        request = ReadReportsRequest(0, 0, True, 2**16, stored_numbers or {}, publisher_id, is_ready)
        return [report.should_publish for report in (await edge.feed._outbox.read_reports(request)).reports]

    edge.add_seconds(START_S, 1)
    run_id = edge.feed._outbox.run_id
    await edge.feed._outbox.add_report(edge.reports[0], edge.feed._builder.take_report())
    assert await read_grants(1) == [True]
    for _ in range(2):
        await edge.restart()
    assert await read_grants(2, is_ready=False) == [False]
    assert await read_grants(1) == [True]
    await read_grants(1, stored_numbers={run_id: 1})
    await edge.restart()
    assert await read_grants(1) == [False]
