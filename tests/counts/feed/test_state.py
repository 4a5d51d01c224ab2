"""An edge's reports and the feed service's state on a simulated clock, with real databases."""

import collections
import contextlib
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed import count_copies, count_records, database
from dpsplit.counts.feed.cameras import FLAG_HOLD_S, list_alert_kinds
from dpsplit.counts.feed.count_queries import query_counts
from dpsplit.counts.feed.state import FeedState
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.counts.tracking.scene_states import SCENE_STATES
from dpsplit.protocol.control_room_messages import CamerasRequest, CountsRequest, IncidentsRequest
from dpsplit.protocol.count_messages import (
    MAX_DEFERRED_REPORT_COUNT,
    HourRequest,
    NumberedReport,
    ShapeNames,
    compress_report,
)
from dpsplit.protocol.feed_messages import StreamLiveness
from tests.support.reports import build_crossing, build_summary

START_MINUTE = 30_000_000
YEAR_S = 365 * 86400
CLASS_NAMES = {1: ("pedestrian", "cyclist"), 2: ("tram", "pedestrian")}
SHAPE_NAMES = {1: ShapeNames(("gate",), ("left",)), 2: ShapeNames(("new", "gate"), ()), 3: ShapeNames(("gate",), ())}


class Edge:
    def __init__(self, run_id=1):
        self.builder, self.run_id, self.reports = ReportBuilder(SHAPE_NAMES), run_id, []

    def add_second(self, time_s, sequences=(), *, device_id="camera", occupancies=(), view_state="clear", **fields):
        """Report one observed second, with a crossing of the first line by the first class at each sequence."""
        fields = {"device_id": device_id, "stream_id": self.run_id, "minute": int(time_s // 60)} | fields
        for sequence in sequences:
            self.builder.add_crossing(build_crossing(sequence, time_s=time_s, **fields), CLASS_NAMES)
        summary = build_summary(time_s, occupancies=occupancies, view_state=view_state, **fields)
        self.builder.add_summaries(summary, CLASS_NAMES)
        content = compress_report(self.builder.take_report())
        self.reports.append(NumberedReport(self.run_id, len(self.reports) + 1, content))


class Service:
    def __init__(self, connection):
        self.connection, self.time_s, self.release_time_s, self.edge = connection, 60.0 * START_MINUTE, 0.0, Edge()
        self.restart()

    def restart(self):
        self.state = FeedState(self.connection, 2, lambda: self.time_s)

    def advance_time(self, duration_s, elapsed_s=None):
        self.time_s += duration_s
        with self.state.run_transaction() as now_s:
            self.state.run_maintenance(now_s, duration_s if elapsed_s is None else elapsed_s)

    def pass_seconds(self, count):
        for _ in range(count):
            self.advance_time(1)

    def store_reports(self, reports, edge_name="edge-0"):
        with self.state.run_transaction():
            self.state.store_reports([(edge_name, reports)])

    def report_interval(self, crossing_count=0, **fields):
        """Report 5 s. The crossings are in the first."""
        for second in range(MAX_DEFERRED_REPORT_COUNT):
            self.edge.add_second(self.time_s + second, [1] * crossing_count * (second == 0), **fields)
        self.store_reports(self.edge.reports[-MAX_DEFERRED_REPORT_COUNT:])
        self.advance_time(5)

    def report_liveness(self, *, is_releasing=True, view_state="clear", idle_reason=""):
        self.time_s += 5
        self.release_time_s = self.time_s if is_releasing else self.release_time_s
        stream = StreamLiveness(
            "camera", 1, self.time_s, self.release_time_s, 10, 1, view_state, idle_reason, False, 1, 10
        )
        self.state.table.add_stream("edge-0", stream, self.time_s)
        self.advance_time(0)

    def acknowledge_alerts(self):
        kinds = list_alert_kinds(self.state.table.cameras["camera"])
        self.state.table.set_acknowledgements({"camera": dict.fromkeys(kinds, self.time_s)})

    def copy_counts(self, other):
        for item in count_copies.read_coverage(other.connection, 0)[1]:
            page = count_copies.read_hour(other.connection, HourRequest(item.hour))
            with self.state.run_transaction():
                count_copies.merge_hour(
                    self.connection, self.state.counts, msgspec.structs.replace(page, coverage=[item])
                )

    def query_series(self, *minutes):
        response = query_counts(self.connection, CountsRequest([START_MINUTE + minute for minute in minutes], "camera"))
        return {(item.name, item.class_name): item for item in response.series if item.direction != "backward"}

    def query_gate(self, *minutes):
        return self.query_series(*minutes or (0, 1))["gate", "pedestrian"]

    def get_status(self):
        (camera,) = self.state.table.list_cameras(CamerasRequest(), self.time_s).cameras
        return camera.state, *(alert.kind for alert in camera.alerts)


@contextlib.contextmanager
def open_service():
    with (
        tempfile.TemporaryDirectory() as directory,
        database.open_writer(Path(directory) / "feed.sqlite") as connection,
    ):
        connection.execute("PRAGMA synchronous = OFF")
        yield Service(connection)


@pytest.fixture
def service():
    with open_service() as service:
        yield service


@settings(max_examples=15)
@given(
    st.lists(
        st.tuples(st.sampled_from([0, 5, 55, 1800, 3600]), st.integers(0, 3), st.booleans()), min_size=1, max_size=20
    ),
    st.integers(1, 90),
)
def test_queries_equal_the_sums_of_the_reports_whatever_is_archived_repeated_or_copied(steps, interval_minutes):
    with open_service() as service, open_service() as peer:
        counts, seconds = collections.Counter(), collections.Counter()
        for gap_s, crossing_count, is_copied in steps:
            service.advance_time(gap_s)
            index = int(service.time_s // 60 - START_MINUTE) // interval_minutes
            counts[index], seconds[index] = counts[index] + crossing_count, seconds[index] + 5
            service.report_interval(crossing_count)
            service.store_reports(service.edge.reports)
            peer.copy_counts(service) if is_copied else peer.store_reports(service.edge.reports)
        service.copy_counts(peer)
        for each in (service, peer):
            series = each.query_gate(*range(0, (index + 3) * interval_minutes, interval_minutes))
            assert series.values == [counts.get(position) for position in range(index + 2)]
            assert series.observed_s == [seconds[position] for position in range(index + 2)]
        assert not count_copies.find_lacking_coverage(
            peer.connection, count_copies.read_coverage(service.connection, 0)[1]
        )


def test_pages_of_a_fleet_equal_the_queries_of_its_cameras(service):
    device_ids = [f"camera-{index:02}" for index in range(30)]
    for second in range(20):
        for index, device_id in enumerate(device_ids):
            fields = {"layout_id": 1 + (index + second // 10) % 3 // 2, "model_version": 1 + index * second % 7 // 6}
            service.edge.add_second(service.time_s + 10 * second, range(index % 4), device_id=device_id, **fields)
    service.store_reports(service.edge.reports)
    request, series, page_count = CountsRequest(list(range(START_MINUTE, START_MINUTE + 5000))), [], 0
    while request.first_device_id is not None:
        response = query_counts(service.connection, request)
        series, page_count = series + response.series, page_count + 1
        request = msgspec.structs.replace(request, first_device_id=response.next_device_id)
    requests = (CountsRequest(request.boundaries, device_id) for device_id in device_ids)
    assert page_count > 2 and series == [
        item for each in requests for item in query_counts(service.connection, each).series
    ]
    total = sum(sum(filter(None, item.values)) for item in series if item.kind == "line")
    assert total == 20 * sum(index % 4 for index in range(30))


@pytest.mark.parametrize("age_s", [0, 100, 7200])
def test_an_hour_is_copied_whole_in_pages_that_skip_cameras_without_counts(service, monkeypatch, age_s):
    monkeypatch.setattr(count_copies, "_PAGE_LAYOUT_COUNT", 4)
    for index in range(10):
        service.edge.add_second(service.time_s, [1], device_id=f"camera-{index}")
    with service.state.run_transaction():
        service.state.counts.set_current_layouts({f"idle-{index}": SHAPE_NAMES[1] for index in range(50)})
    service.store_reports(service.edge.reports)
    service.advance_time(age_s)
    pages = [count_copies.read_hour(service.connection, HourRequest(START_MINUTE // 60))]
    while pages[-1].next_layout_id:
        pages.append(count_copies.read_hour(service.connection, HourRequest(pages[0].hour, pages[-1].next_layout_id)))
    assert sorted(camera.device_id for page in pages for camera in page.cameras) == [
        f"camera-{index}" for index in range(10)
    ]
    assert len(pages) == (3 if age_s == 7200 else 16)


def test_a_line_or_class_that_did_not_exist_is_missing(service):
    service.report_interval(2)
    service.advance_time(55)
    service.report_interval(3, model_version=2, layout_id=2)
    values = {key: series.values for key, series in service.query_series(0, 1, 2, 3).items()}
    assert values["gate", "pedestrian"] == [2, 0, None] and values["gate", "cyclist"] == [0, None, None]
    assert values["new", "tram"] == [None, 3, None] and values["left", "pedestrian"] == [0, None, None]


def test_a_late_report_joins_an_archived_hour_and_occupancy_is_a_mean(service):
    service.report_interval(1, occupancies=[(0, 0, 20, 3)])
    service.advance_time(7195)
    service.time_s -= 7200
    service.report_interval(1, occupancies=[(0, 0, 10, 1)])
    service.advance_time(7200)
    assert service.connection.execute("SELECT count(*) FROM archived_counts").fetchone() == (2,)
    zone = service.query_series(0, 1)["left", "pedestrian"]
    assert (service.query_gate().values, zone.values, zone.max_values, zone.observed_s) == ([2], [1.5], [3], [5])


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_a_sequence_that_two_sessions_report_is_stored_once(service, order, is_restarted):
    first, second = Edge(1), Edge(2)
    first.add_second(service.time_s, [100, 200], session_epoch=1)
    second.add_second(service.time_s, [202, 300], session_epoch=2)
    for edge in (first, second)[::order]:
        service.store_reports(edge.reports, f"edge-{edge.run_id}")
        if is_restarted:
            service.restart()
    assert service.query_gate().values == [3]


@settings(max_examples=50)
@given(
    st.lists(st.tuples(st.integers(0, 2), st.integers(0, 40), st.sampled_from(["", "", "", "restart"])), max_size=25)
)
def test_claims_drop_exactly_the_crossings_in_another_session_s_range(steps):
    with open_service() as service:
        edges, sequences, ranges, expected_count = [Edge(index + 2) for index in range(3)], [100] * 3, {}, 0
        service.report_interval()
        for index, step, action in steps:
            sequences[index] += step
            sequence, other_ranges = sequences[index], [item for key, item in ranges.items() if key != index]
            if not any(first <= sequence and sequence - 10 <= last for first, last in other_ranges):
                ranges[index], expected_count = (ranges.get(index, (sequence - 10,))[0], sequence), expected_count + 1
            edges[index].add_second(service.time_s, [sequence])
            service.store_reports(edges[index].reports[-1:], "edge-1")
            if action:
                service.restart()
        assert service.query_gate().values == [expected_count]


@settings(max_examples=25)
@given(st.permutations(range(30)), st.sets(st.integers(0, 29), max_size=3))
def test_late_sessions_fill_their_ranges_among_evicted_claims_and_repeat_no_crossing(order, restart_indexes):
    with open_service() as service:
        for run_id, index in enumerate([*order, *order], 1):  # each range is reported by two sessions
            (edge := Edge(run_id)).add_second(service.time_s, [100 * (index + 1)])
            service.store_reports(edge.reports)
            if run_id % 30 in restart_indexes:
                service.restart()
        assert service.query_gate().values == [30]
        assert service.connection.execute("SELECT count(*) FROM evicted_claims").fetchone()[0]


def test_evicted_claims_expire(service):
    service.advance_time(60)
    for run_id in range(1, 200):
        (edge := Edge(run_id)).add_second(service.time_s, [100 * run_id])
        service.store_reports(edge.reports)
        service.advance_time(6 * 3600)
    assert service.connection.execute("SELECT count(*) FROM evicted_claims").fetchone()[0] <= 2


def test_claims_outlast_the_compaction_of_their_log(service, monkeypatch):
    monkeypatch.setattr("dpsplit.counts.feed.crossing_claims._MIN_COMPACTION_CLAIM_COUNT", 1)
    for second in range(40):
        service.edge.add_second(service.time_s + second, [100 + second])
        service.store_reports(service.edge.reports[-1:])
    assert service.connection.execute("SELECT count(*) FROM claim_log").fetchone()[0] < 20
    service.restart()
    (other := Edge(2)).add_second(service.time_s, [105, 500])
    service.store_reports(other.reports)
    assert service.query_gate().values == [41]


def test_the_time_of_lost_reports_is_missing_and_a_malformed_one_blocks_no_other(service):
    for second in range(30):
        service.edge.add_second(service.time_s + second, [second], layout_id=3)
    reports = service.edge.reports
    reports[21].content = b"malformed"
    service.store_reports(reports[:7] + reports[8:])
    series = service.query_gate()
    assert (series.values, series.observed_s) == ([28], [20])


def test_a_dead_edge_leaves_no_reported_second_missing_and_its_tail_counts_nothing_twice(service):
    for second in range(9):
        service.edge.add_second(service.time_s + second, [second], layout_id=3)
    service.store_reports(service.edge.reports)
    assert service.query_gate().observed_s == [5]
    service.store_reports(compress_report(service.edge.builder.build_tail()))
    assert service.query_gate().observed_s == [9]
    service.edge.add_second(service.time_s + 9, layout_id=3)
    service.store_reports(service.edge.reports)
    series = service.query_gate()
    assert (series.values, series.observed_s) == ([9], [10])


def test_a_peer_copies_a_dead_edge_s_tail_only_if_its_own_tail_differs(service):
    def find_lacking_coverage():
        return count_copies.find_lacking_coverage(peer.connection, count_copies.read_coverage(service.connection, 0)[1])

    with open_service() as peer:
        for second in range(7):
            service.edge.add_second(service.time_s + second, layout_id=3)
        for each in (service, peer):
            each.store_reports(service.edge.reports)
            each.store_reports(compress_report(service.edge.builder.build_tail()))
        assert not find_lacking_coverage()
        service.edge.add_second(
            service.time_s + 7, layout_id=3
        )  # a report without crossings, which the peer never reads
        service.store_reports(service.edge.reports)
        service.store_reports(compress_report(service.edge.builder.build_tail()))
        assert find_lacking_coverage() and peer.query_gate().observed_s == [7]
        peer.copy_counts(service)
        assert not find_lacking_coverage() and peer.query_gate().observed_s == [8]


def test_a_merge_keeps_the_most_observed_seconds_although_the_other_record_has_more_frames():
    copied, own = (
        np.array([(1, 0, 0, 0, frame_count, seconds), (1, 0, 0, 3, frame_count, peak)], count_records.RECORD_DTYPE)
        for frame_count, seconds, peak in ((20, 0b1111, 4), (21, 0b110001, 3))
    )
    assert count_records.select_largest_records(own, copied)[["total", "peak"]].tolist() == [(21, 0b1111), (21, 4)]


def test_a_takeover_is_flagged_and_stays_observed(service):
    service.report_interval(1)
    service.report_interval(is_takeover=True)
    service.advance_time(7200)
    series = service.query_gate(0, 1, 2)
    assert (series.flags, series.values) == (["takeover", ""], [1, None])
    assert (series.observed_s[0], series.flagged_s[0]) == (10, 5)


@pytest.mark.parametrize("flag", SCENE_STATES[1:])
def test_time_in_which_a_camera_cannot_count_is_missing_or_flagged_with_an_alert(service, flag):
    service.report_interval(1)
    service.report_interval(view_state=flag)
    service.advance_time(7200)
    series = service.query_gate(0, 1, 2)
    assert series.flags == [flag, ""] and series.values == [1, None]
    assert (series.observed_s[0], series.flagged_s[0]) == ((5, 0) if flag == "covered" else (10, 5))
    service.report_liveness(view_state=flag)
    service.restart()
    service.report_liveness()
    assert service.get_status() == ("offloading", flag)
    for _ in range(FLAG_HOLD_S // 5):
        service.report_liveness()
    assert service.get_status() == ("offloading", *[flag] * (flag == "moved"))
    service.acknowledge_alerts()
    service.report_liveness()
    assert service.get_status() == ("offloading",)
    service.report_liveness(view_state=flag)
    assert service.get_status() == ("offloading", flag)


def test_counts_end_with_the_retention_limit(service):
    service.report_interval(1)
    service.advance_time(2 * 86400)
    assert service.query_gate().values == [1]
    service.advance_time(3600)
    assert service.query_series(0, 1) == {}


@pytest.mark.parametrize("offset_s", [YEAR_S, -YEAR_S])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_wrong_clock_deletes_nothing_and_delays_no_later_deletion(service, offset_s, is_restarted):
    service.report_interval(1)
    service.report_liveness(view_state="covered")
    service.pass_seconds(60)
    service.advance_time(7200)
    service.time_s += offset_s
    if is_restarted:
        service.restart()
    service.pass_seconds(10)
    service.advance_time(-offset_s, 1)
    assert service.query_gate().values == [1]
    assert "covered" in {item.kind for item in service.state.incidents.list_incidents(IncidentsRequest("camera"))}
    service.advance_time(2 * 86400)
    assert service.query_series(0, 1) == {}


@pytest.mark.parametrize("is_new_database", [False, True])
def test_a_lasting_skew_of_the_service_deletes_nothing(service, is_new_database):
    service.report_interval(1)
    if not is_new_database:
        service.pass_seconds(60)
    service.time_s += YEAR_S
    for _ in range(3):
        with service.state.run_transaction() as now_s:
            service.state.run_maintenance(now_s, YEAR_S, is_clock_skewed=True)
    assert service.query_gate().values == [1]


def test_counts_of_a_slow_edge_expire_by_their_arrival(service):
    service.pass_seconds(60)
    service.advance_time(YEAR_S)
    service.edge.add_second(60 * START_MINUTE, [1])
    service.store_reports(service.edge.reports)
    for _ in range(2):
        service.advance_time(86400)
    assert service.query_gate().values == [1]
    service.advance_time(7200)
    assert service.query_series(0, 1) == {}


def test_a_new_database_that_starts_with_a_wrong_clock_deletes_nothing_later(service):
    service.advance_time(YEAR_S, 1)
    service.pass_seconds(10)
    service.advance_time(-YEAR_S - 10, 1)
    service.report_interval(1)
    service.advance_time(7200)
    service.advance_time(YEAR_S, 1)
    assert service.query_gate().values == [1]


def test_a_silent_camera_is_named_within_30_s_since_its_last_release_and_again_after_an_acknowledgement(service):
    for _ in range(2):
        service.report_liveness()
        service.pass_seconds(10)
        assert service.get_status() == ("offloading",)
        service.pass_seconds(15)
        assert service.get_status() == ("silent", "silent")
        assert service.state.table.cameras["camera"].record.alert_times_s == {"silent": service.release_time_s}
        service.acknowledge_alerts()
        service.pass_seconds(60)
        assert service.get_status() == ("silent",)
    incidents = service.state.incidents.list_incidents(IncidentsRequest("camera"))
    assert [item.end_s is None for item in incidents] == [True, False]


def test_a_pause_of_the_service_makes_no_camera_silent_and_a_dead_edge_is_named(service):
    for _ in range(5):
        service.report_liveness()
    service.advance_time(60)
    assert "silent" not in service.get_status()[1:]
    service.state.table.unreachable_edges.add("edge-0")
    service.pass_seconds(25)
    (alert,) = service.state.table.list_cameras(CamerasRequest(), service.time_s).cameras[0].alerts
    assert "edge-0 does not answer" in alert.description


def test_figures_from_a_dead_edge_are_marked(service):
    def get_camera():
        return service.state.table.list_cameras(CamerasRequest(), service.time_s).cameras[0]

    service.report_liveness()
    service.pass_seconds(10)
    assert (get_camera().state, get_camera().is_edge_unreachable) == ("offloading", False)
    service.state.table.unreachable_edges.add("edge-0")
    assert get_camera().is_edge_unreachable
    service.report_liveness()  # only the service's own link to the edge is cut
    assert not get_camera().is_edge_unreachable


def test_a_camera_that_servers_refuse_for_its_version_is_outdated_until_it_reports(service):
    service.report_liveness()
    service.pass_seconds(30)
    service.state.table.mark_outdated(["camera"])
    service.pass_seconds(1)
    assert service.get_status() == ("outdated", "outdated")
    service.report_liveness()
    assert service.get_status() == ("offloading",)


@pytest.mark.parametrize(
    ("reason", "expected"),
    [
        ("no_video", ("idle", "silent")),
        ("budget_exhausted", ("exhausted", "exhausted")),
        ("offloading_stopped", ("idle",)),
    ],
)
def test_a_connected_camera_without_releases_is_not_offloading(service, reason, expected):
    service.report_liveness()
    for _ in range(5):
        service.report_liveness(is_releasing=False, view_state=None, idle_reason=reason)
    assert service.get_status() == expected


def test_an_old_sqlite_is_refused_before_a_file_is_created(tmp_path, monkeypatch):
    monkeypatch.setattr("sqlite3.sqlite_version_info", (3, 34, 1))
    with pytest.raises(InvalidInputError, match=r"needs SQLite 3\.35"), database.open_writer(tmp_path / "feed.sqlite"):
        pass
    assert not list(tmp_path.iterdir())
