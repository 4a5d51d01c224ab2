"""What an edge's control process adds to its workers' summaries, on a simulated clock."""

from types import SimpleNamespace

import pytest

from dpsplit.configuration.endpoints import Endpoint
from dpsplit.counts.reporting import edge_feed
from dpsplit.counts.reporting.exchange import FeedOutput
from dpsplit.protocol.count_messages import (
    TEMPORARY_FLAGS,
    NumberedReport,
    ReadReportsRequest,
    compress_report,
    list_flag_ends,
    list_moves,
)
from dpsplit.protocol.feed_messages import LivenessResponse
from tests.counts.feed.test_state import CLASS_NAMES, SHAPE_NAMES, START_MINUTE, open_service
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.reports import build_crossing, build_summary

START_S = 60 * START_MINUTE
SERVICE = Endpoint(name="feed", host="127.0.0.1", port=1)


class Edge:
    def __init__(self, directory, monkeypatch):
        self.monotonic_time_s = 0
        self.wall_time_s = START_S
        self.sequence = 0
        self.reports = []
        self.feed = None
        self._runtime = SimpleNamespace(
            data_directory=directory,
            get_wall_time_s=lambda: self.wall_time_s,
            emit_event=lambda _: None,
            fleet=SimpleNamespace(get_endpoints=lambda _: [SERVICE]),
        )
        monkeypatch.setattr(edge_feed, "time", SimpleNamespace(monotonic=lambda: self.monotonic_time_s))

    async def restart(self, *, downtime_s=0, is_reboot=False):
        if self.feed:
            empty_report = self.feed._builder.take_report()
            await self.feed._outbox.add_report(empty_report, empty_report, self.feed._encode_context())
            self.feed._outbox.close()
        self.monotonic_time_s = 0 if is_reboot else self.monotonic_time_s + downtime_s
        self.wall_time_s += downtime_s
        self.feed = edge_feed.EdgeFeed(self._runtime)
        self.feed._shape_names.update(SHAPE_NAMES)
        await self.feed._load_saved_state()

    def add_seconds(self, start_s, second_count, *, skew_s=0, **fields):
        """Count one crossing per second. The service's clock is `skew_s` behind; with None, it does not answer."""
        for time_s in range(start_s, start_s + second_count):
            self.monotonic_time_s += 1
            self.wall_time_s = time_s + 1
            command = self.feed._build_command(needs_snapshot=False)
            assert self.monotonic_time_s + command.clock_offset_s == self.wall_time_s
            if skew_s is not None:
                response = LivenessResponse(self.wall_time_s - skew_s, {}, [], [])
                self.feed._apply_response(SERVICE, response, self.monotonic_time_s)
            self.sequence += 1
            crossing = build_crossing(self.sequence, minute=time_s // 60, time_s=time_s)
            summary = build_summary(time_s, **fields)
            crossings = [crossing] if summary.rows["layout_id"] else []
            self.feed._add_output(FeedOutput([], CLASS_NAMES, crossings, summary, [], [], []))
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


def list_flags(series):
    return [set(text.split()) for text in series.flags or [""] * 3]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("step_s", [-60, -2, -1, 0, 30])
async def test_a_step_of_all_clocks_loses_no_crossing_and_flags_each_repeated_second(edge, step_s, is_restarted):
    edge.add_seconds(START_S, 115)
    if is_restarted:
        await edge.restart()
    edge.add_seconds(START_S + 115 + step_s, 30 - min(step_s, 0))
    edge.feed._builder.is_flushing = True
    edge.reports.append(edge.feed._builder.take_report())
    series = edge.query_minutes()
    assert sum(series.values) == edge.sequence
    assert ["clock_step" in flags for flags in list_flags(series)] == [step_s == -60, step_s < 0, False]
    assert -step_s <= sum(series.flagged_s) <= max(-step_s, 0) + 4


@pytest.mark.parametrize("skew_s", [-60, -3, -1, 1, 3, 60])
async def test_a_skewed_edge_dates_by_its_own_clock_and_flags_its_counts(edge, skew_s):
    edge.add_seconds(START_S, 60, skew_s=skew_s)
    edge.add_seconds(START_S + 60, 60)  # the service's clock has stepped
    series = edge.query_minutes()
    assert series.values == [60, 60, None]
    assert (series.flagged_s, series.flags) == (([60, 0, 0], ["clock_skew", "", ""]) if abs(skew_s) > 2 else ([], []))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("step_s", [0, 60])
async def test_a_step_is_flagged_while_no_service_answers(edge, step_s, is_restarted):
    edge.add_seconds(START_S, 60)
    if is_restarted:
        await edge.restart()
    edge.add_seconds(START_S + 60 + step_s, 60, skew_s=None)
    assert edge.query_minutes().flagged_s == ([0, 0, 60] if step_s else [])


async def test_counts_after_a_reboot_are_flagged_until_a_service_confirms_the_clock(edge):
    edge.add_seconds(START_S, 30)
    await edge.restart(downtime_s=30, is_reboot=True)
    edge.add_seconds(START_S + 60, 20, skew_s=None)
    edge.add_seconds(START_S + 80, 100)
    series = edge.query_minutes()
    assert (series.values, series.flagged_s, series.flags) == ([30, 60, 60], [0, 20, 0], ["", "clock_skew", ""])


@pytest.mark.parametrize("is_reboot", [False, True])
async def test_time_in_which_the_edge_was_stopped_is_flagged_when_it_is_repeated(edge, is_reboot):
    edge.add_seconds(START_S, 60)
    await edge.restart(downtime_s=60, is_reboot=is_reboot)  # another edge counts the camera meanwhile
    edge.add_seconds(START_S + 120, 10)
    edge.add_seconds(START_S + 60, 60)
    assert edge.query_minutes().flagged_s[:2] == [0, 60]


async def test_a_reboot_with_a_fast_clock_does_not_flag_the_skipped_day_as_repeated(edge):
    edge.add_seconds(START_S, 10)
    await edge.restart(downtime_s=86400, is_reboot=True)
    edge.add_seconds(START_S + 86410, 5, skew_s=86400)
    edge.add_seconds(START_S + 60, 120)
    assert list_flags(edge.query_minutes()) == [set(), {"clock_skew"}, set()]


async def test_a_new_edge_flags_repeated_time_from_before_its_first_start(edge):
    edge.add_seconds(START_S, 10)
    edge.add_seconds(START_S - 600, 60)
    with open_service() as service:
        service.store_reports(edge.list_numbered_reports())
        assert service.query_gate(-10, -9).flagged_s == [60]


@pytest.mark.xfail(reason="bug 720: an edge presumes only one hour of other edges' counts", raises=OpenBugError)
async def test_time_of_a_long_reboot_is_flagged_when_it_is_repeated(edge):
    edge.add_seconds(START_S, 60)
    await edge.restart(downtime_s=7200, is_reboot=True)
    edge.add_seconds(START_S + 7260, 10)
    edge.add_seconds(START_S + 120, 60)
    series = edge.query_minutes()
    assert series.observed_s[2] == 60
    with expect_open_bug():
        assert series.flagged_s[2:] == [60]


async def test_a_time_before_1970_is_counted_in_minute_0(edge):
    edge.add_seconds(-86400, 10, skew_s=-86400)
    with open_service() as service:
        service.store_reports(edge.list_numbered_reports())
        series = service.query_gate(-START_MINUTE, 1 - START_MINUTE)
    assert series.values == [10]
    assert "clock_skew" in series.flags[0]


@pytest.mark.parametrize(("duration_s", "expected_move_count"), [(70, 1), (100, 2)])
async def test_a_state_moved_that_outlasts_one_turn_is_a_further_move(edge, duration_s, expected_move_count):
    edge.add_seconds(START_S, duration_s, view_state="moved")
    assert sum(len(list_moves(report)) for report in edge.reports) == expected_move_count


async def test_a_move_of_a_camera_without_a_layout_outlasts_an_outage_of_the_services(edge):
    edge.feed._add_output(
        FeedOutput([], CLASS_NAMES, [], build_summary(START_S, view_state="moved", layout_id=0), [], [], [])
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
    edge.monotonic_time_s += 40
    edge.add_seconds(START_S + 60, 20)
    assert not any(map(list_flag_ends, edge.reports))
    edge.add_seconds(START_S + 80, 100)
    ends = [item for report in edge.reports for item in list_flag_ends(report)]
    assert ends == [("camera", flag, START_S + 90) for flag in TEMPORARY_FLAGS]
    assert not edge.query_minutes().flagged_s and edge.query_minutes().observed_s == [20, 60, 60]


async def test_a_report_stays_granted_to_a_stopped_publisher_across_restarts(edge):
    async def read_grants(publisher_id, *, is_ready=True, stored_numbers=None):
        request = ReadReportsRequest(True, 2**16, stored_numbers or {}, publisher_id, is_ready)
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
