"""Scripted walks pass a worker, a device's log, the tracker, an edge's reports and a feed service, on a mock clock."""

import functools

import numpy as np
import pytest
from msgspec import structs

from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate, Releases, SegmentJob
from dpsplit.counts.reporting.segment_tracker import SegmentTracker
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.device.link.release_log import ReleaseLog
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import NumberedReport, compress_report
from dpsplit.protocol.feed_messages import LivenessResponse
from tests.counts.feed.test_state import open_service
from tests.edge.test_feed_time import SERVICE, START_S, Edge
from tests.support.feed import COST, FIXED_CAMERA, FPS, LAYOUT, SPEC, WALK, build_payload

CAMERA = structs.replace(FIXED_CAMERA, replays_gaps=True)
LAYOUT_UPDATE = LayoutUpdate("camera", 1, encode_message(LAYOUT))
SEQUENCES = range(1, 180 * FPS)  # 10 walks in each of 3 minutes


@functools.cache
def get_payload(sequence):
    return np.frombuffer(build_payload(WALK[sequence % len(WALK)], sequence), np.uint8)


def run_trip(gap=range(0), *, kind="dead zone"):
    """Return the live output and the jobs of the replay."""
    time_s = START_S
    feed = WorkerFeed(lambda: time_s, 1)
    log = ReleaseLog(fps=FPS, is_enabled=True)
    log.reserve_payloads(len(get_payload(1)))
    slot = PendingSlot(0, 1, 1)
    slot.cost = COST
    contents = [feed.run_command(FeedCommand(0))]
    for sequence in SEQUENCES:
        time_s = START_S + sequence / FPS
        is_reconnected = kind == "dead zone" and sequence == gap.stop
        if is_reconnected:
            feed.close_sessions([0])
        if is_reconnected or sequence == 1:
            feed.open_session(0, "camera", 1, structs.replace(CAMERA, is_in_gap=log.is_unanswered))
            feed.start_stream(0, 1 + is_reconnected)
        if is_reconnected or sequence % FPS == 1:
            contents.append(feed.run_command(FeedCommand(0, [LAYOUT_UPDATE])))
            log.seal_segments(is_idle=False)
        slot.sequence = sequence
        slot.timestamp_ms = sequence * 1000 // FPS
        payload = get_payload(sequence)
        log.add_release(slot, len(payload), time_s, kind != "dead zone" or sequence not in gap)[:] = payload
        if sequence not in gap or kind == "lost replies":
            columns = (np.array([value]) for value in (0, sequence, slot.timestamp_ms, COST, 1, True))
            feed.process_releases(Releases(*columns, payload[None]), SPEC)
        if sequence not in gap:
            log.mark_served(sequence)
    feed.close_sessions([0])
    contents.append(feed.run_command(FeedCommand(0)))
    jobs = [SegmentJob(segment, 1, CAMERA, LAYOUT_UPDATE, 0, {0: 1}, {1: SPEC}) for segment in log.segments]
    return [decode_message(content, FeedOutput) for content in contents], jobs


@pytest.fixture
async def count_trip(tmp_path, monkeypatch):
    edge = Edge(tmp_path, monkeypatch)
    await edge.restart()
    edge.feed._apply_response(SERVICE, LivenessResponse(START_S, {}, [], []), 0)
    edge.feed._builder.is_flushing = True

    def count_trip(outputs, jobs):
        """Return the series of the line and of the zone. Each job has a report, and the service restarts after it."""
        tracker = SegmentTracker()
        for output in outputs:
            edge.feed._add_output(output)
        reports = [edge.feed._builder.take_report()]
        for job in jobs:
            edge.feed.add_replay(job, tracker.track_segment(job))
            reports.append(edge.feed._builder.take_report())
        with open_service() as service:
            for number, report in enumerate(reports, 1):
                service.store_reports([NumberedReport(1, number, compress_report(report))])
                service.restart()
            series = service.query_series(0, 1, 2, 3)
        return series["gate", "pedestrian"], series["left", "pedestrian"]

    yield count_trip
    edge.feed._outbox.close()


@pytest.mark.parametrize(
    ("kind", "gap"),
    [
        ("dead zone", range(300, 1500)),
        ("dead zone", range(430, 735)),  # it starts and ends just before a crossing
        ("dead zone", range(445, 742)),  # and just after one
        ("lost releases", range(430, 470)),  # within one session
        ("lost replies", range(430, 520)),
    ],
)
def test_each_crossing_counts_once_in_its_own_minute(count_trip, kind, gap):
    outputs, jobs = run_trip(gap, kind=kind)
    line, zone = count_trip(outputs, jobs)
    assert (line.values, line.observed_s) == ([10, 10, 10], [60, 60, 60])
    assert zone.values == pytest.approx(count_trip(*run_trip())[1].values, abs=0.03)


def test_time_stays_missing_until_its_segment_arrives(count_trip):
    outputs, jobs = run_trip(range(570, 1230))
    line, _ = count_trip(outputs, [])
    assert (line.values[1], line.observed_s[1]) == (None, 0)
    line, _ = count_trip(outputs, jobs[1:])
    assert line.values == [10, 5, 10]
    assert line.observed_s[1] == pytest.approx(33, abs=1)


def test_repeated_and_reordered_segments_change_no_value(count_trip):
    outputs, jobs = run_trip(range(320, 1500))
    assert count_trip(outputs, [*jobs[::-1], *jobs[:2] * 8]) == count_trip(outputs, jobs[::-1])


def test_frames_that_a_session_has_counted_are_no_second_sample_of_the_occupancy(count_trip):
    outputs, jobs = run_trip(range(430, 470), kind="lost replies")
    assert jobs
    assert count_trip(outputs, jobs) == count_trip(outputs, [])
