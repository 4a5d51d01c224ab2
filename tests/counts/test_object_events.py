"""Tracks, movements and visits, from an edge's worker to queries, hourly sums and `dpsplit counts`."""

import csv
import itertools
import time

import pytest

from dpsplit.counts.feed import count_records, database
from dpsplit.counts.feed.count_queries import query_counts
from dpsplit.counts.feed.hourly import files
from dpsplit.counts.feed.hourly.writer import write_files
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.protocol import count_messages
from dpsplit.protocol.camera_layout import MAX_LINE_COUNT, MAX_ZONE_COUNT, CameraLayout, Line
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import CountsRequest
from dpsplit.protocol.count_messages import NumberedReport, ShapeNames, compress_report
from dpsplit.protocol.partitions import ALL_CAMERAS
from tests.counts.feed.test_state import START_MINUTE, Service
from tests.support.control_room import ControlRoom, poll_until
from tests.support.feed import FPS, LAYOUT, WALK, ScriptedWorker
from tests.support.open_bugs import OpenBugError, expect_open_bug

TWO_LINES = CameraLayout((Line("=exit", ((0.6, 1), (0.6, 0))), *LAYOUT.lines), LAYOUT.zones)
# The head extends a track by some frames before its first cell.
WALK_DWELL_S = pytest.approx((128 - 70) / 3 / FPS + 0.25, abs=0.25)
KINDS = "track", "movement", "visit"
PAUSE = WALK[-1:] * 3 * FPS


@pytest.fixture
def service(tmp_path):
    with database.open_writer(tmp_path / database.FILE_NAME) as connection:
        yield Service(connection)


def count_frames(service, frames, *, layout=TWO_LINES, epoch=1, sequence=1000, has_events=True):
    """Run one session to its end, and return the stored report."""
    worker = ScriptedWorker(get_time_s=lambda: service.time_s, epoch=epoch, sequence=sequence)
    layout_id = int(layout != CameraLayout())
    worker.feed.run_command(FeedCommand(0, [LayoutUpdate("camera", layout_id, encode_message(layout))]))
    for boxes in frames:
        service.time_s += 1 / FPS
        worker.add_frame(boxes)
    worker.feed.close_sessions([0])
    output = decode_message(worker.feed.run_command(FeedCommand(0)), FeedOutput)
    names = count_messages.get_shape_names(layout)
    builder = ReportBuilder({1: ShapeNames(names.lines, names.zones, has_events)})
    builder.is_flushing = True
    builder.add_summaries(output.summaries, output.class_names)
    for crossing in output.crossings:
        builder.add_crossing(crossing, output.class_names)
    for event in output.events if has_events else ():
        builder.add_event(event, output.class_names)
    report = NumberedReport(epoch, 1, compress_report(builder.take_report()))
    with service.state.run_transaction():
        ((stored,),) = service.state.store_reports([("edge-0", [report])])
    return stored.report


def query_series(service, minutes=(0, 60), directory=None):
    request = CountsRequest([START_MINUTE + minute for minute in minutes], "camera", kinds=KINDS)
    series = query_counts(service.connection, request, directory).series
    return {(item.kind, item.name, item.direction): item for item in series if item.class_name == "pedestrian"}


def list_values(series):
    return {key: item.values for key, item in series.items()}


def build_expected_values(*counts):
    keys = ("track", "", None), ("movement", "gate", "=exit"), ("visit", "left", None)
    return {key: list(counts) for key in keys} | {("movement", "=exit", "gate"): [count and 0 for count in counts]}


def test_each_event_has_its_own_series_which_adds():
    shapes = [(count_messages.TRACK_EVENT, 0, 0)]
    shapes += [(count_messages.VISIT_EVENT, index, 0) for index in range(MAX_ZONE_COUNT)]
    shapes += [(count_messages.MOVEMENT_EVENT, *pair) for pair in itertools.permutations(range(MAX_LINE_COUNT), 2)]
    series = [
        count_messages.get_event_series(kind, class_index, *indexes)
        for kind, *indexes in shapes
        for class_index in range(count_messages.MAX_EVENT_CLASS_COUNT)
    ]
    assert len(set(series)) == len(series)
    assert count_messages.FIRST_EVENT_SERIES <= min(series) <= max(series) < count_messages.SERIES_COUNT
    assert {item & count_messages.KIND_MASK for item in series} == {1, 2}


def test_walks_give_the_same_events_from_minutes_and_from_hourly_files(service, tmp_path):
    report = count_frames(service, 2 * (WALK + PAUSE))
    assert len(report.crossings) == 4  # MQTT gets no events
    series = query_series(service, (0, 60, 120))
    assert list_values(series) == build_expected_values(2, None)
    assert series["visit", "left", None].mean_dwell_s == [WALK_DWELL_S, None]
    zone = service.query_series(0, 60)["left", "pedestrian"]
    assert 2 * series["visit", "left", None].mean_dwell_s[0] == pytest.approx(zone.values[0] * zone.observed_s[0], 0.01)
    hour = START_MINUTE // 60
    write_files(tmp_path, ALL_CAMERAS, [files.FileKey(hour // 24, files.get_shard("camera"))], range(hour, hour + 1))
    service.connection.executescript("DELETE FROM pending_counts; DELETE FROM coverage")
    directory = files.HourlyDirectory(tmp_path / files.DIRECTORY_NAME, ALL_CAMERAS)
    assert query_series(service, (0, 60, 120), directory) == series


def test_a_camera_without_a_layout_has_only_tracks(service):
    count_frames(service, WALK, layout=CameraLayout())
    assert list_values(query_series(service)) == {("track", "", None): [1]}
    assert not service.query_series(0, 60)


def test_two_sessions_that_count_the_same_releases_store_each_event_once(service):
    for epoch in (1, 2):
        count_frames(service, PAUSE + WALK, epoch=epoch)
    assert list_values(query_series(service)) == build_expected_values(1)


def test_a_takeover_during_a_walk_counts_one_track_and_one_visit_and_flags_them(service):
    count_frames(service, WALK[:10])
    count_frames(service, WALK[10:], epoch=2, sequence=1010)
    series = query_series(service)
    assert list_values(series) == build_expected_values(1)
    assert [item.flags for item in series.values()] == [["takeover"]] * 4


@pytest.mark.xfail(reason="bug 1170: a new session does not know the lines that objects crossed", raises=OpenBugError)
def test_a_movement_outlasts_a_takeover_between_its_lines(service):
    layout = CameraLayout((Line("gate", ((0.35, 1), (0.35, 0))), Line("=exit", ((0.65, 1), (0.65, 0)))))
    reports = [
        count_frames(service, WALK[:16], layout=layout),
        count_frames(service, WALK[16:], layout=layout, epoch=2, sequence=1016),
    ]
    assert [len(report.crossings) for report in reports] == [1, 1]
    with expect_open_bug():
        assert query_series(service)["movement", "gate", "=exit"].values == [1]


def test_time_that_was_stored_without_events_is_missing(service):
    count_frames(service, WALK, has_events=False)
    service.time_s += 60
    count_frames(service, PAUSE + WALK, epoch=2, sequence=5000)
    assert list_values(query_series(service, (0, 1, 2))) == build_expected_values(None, 1)
    assert query_series(service)["visit", "left", None].mean_dwell_s == [WALK_DWELL_S]
    assert service.query_gate(0, 1, 2).values == [1, 1]


def test_a_stored_layout_keeps_its_identifier():
    assert count_records.compute_layout_id("camera", ShapeNames(("gate",), ("left",))) == 1694874083565886291


async def test_the_command_prints_and_sums_each_kind(tmp_path):
    async def query_rows(*arguments):
        since = int(start_s) // 60 * 60 - 60
        arguments = "counts", "--since", since, "--interval", "1000m", *arguments, "--json"
        return [row for row in (await room.run_command(*arguments))["rows"] if row["count"]]

    start_s = time.time()
    async with ControlRoom(tmp_path).run_servers() as room:
        await room.enroll_devices("camera", "bus", layout=None)
        await apply_layouts(room.operator, {"camera": TWO_LINES})
        async with room.run_scripted_edge(worker=ScriptedWorker(("camera", "bus"))) as worker:
            worker.add_frames(WALK)
            (visit,) = await poll_until(
                lambda: query_rows("--kind", "visit"), lambda rows: rows and rows[0]["mean_dwell_s"]
            )
        assert (visit["zone"], visit["count"]) == ("left", 1)
        (tracks,) = await query_rows("--kind", "track", "--sum")
        assert (tracks["class_name"], tracks["count"], tracks["camera_count"]) == ("pedestrian", 2, 2)
        (movement,) = await query_rows("--kind", "movement", "--line", "gate", "--csv", "movements.csv")
        assert (movement["line"], movement["to_line"], movement["count"]) == ("gate", "=exit", 1)
    with (tmp_path / "movements.csv").open(encoding="utf-8-sig") as file:
        row = next(csv.DictReader(file))
    assert (row["line"], row["to_line"], row["count"]) == ("gate", "'=exit", "1")
