"""A crossing is current within 2 s, also if it just misses an exchange with the workers and a report."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from dpsplit.counts.reporting import edge_feed
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate
from dpsplit.counts.tracking.head import Head
from dpsplit.detector.frames import Letterbox
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.feed_messages import REPORT_INTERVAL_S
from tests.counts.feed.test_state import CLASS_NAMES
from tests.edge.test_feed_time import START_S, Edge
from tests.support.feed import COST, FIXED_CAMERA, LAYOUT, SPEC, WALK, ScriptedWorker, build_boxes, build_payload
from tests.support.reports import build_crossing


def measure_tracking_delay(fps):
    time_s, crossings = 0, []
    worker = ScriptedWorker(get_time_s=lambda: time_s, camera=msgspec.structs.replace(FIXED_CAMERA, fps=fps))
    worker.feed.run_command(FeedCommand(0, [LayoutUpdate("camera", 1, encode_message(LAYOUT))]))
    for boxes in WALK:
        time_s += 1 / fps
        worker.add_frame(boxes)
        if crossings := decode_message(worker.feed.run_command(FeedCommand(0)), FeedOutput).crossings:
            break
    (crossing,) = crossings
    return (worker.sequence - crossing.sequence) / fps


@pytest.mark.parametrize(("fps", "max_report_count"), [(15, 60), (10, 120), (5, 120)])
async def test_a_crossing_is_reported_within_2_s_of_its_release(tmp_path, monkeypatch, fps, max_report_count):
    async def pass_time(duration_s):
        edge.monotonic_time_s += max(duration_s, 0.001)
        while arrival_times_s and arrival_times_s[0] <= edge.monotonic_time_s:
            time_s = START_S + arrival_times_s.pop(0) - arrival_delay_s
            edge.feed._builder.add_crossing(build_crossing(1, minute=int(time_s // 60), time_s=time_s), CLASS_NAMES)
        if edge.monotonic_time_s > 60:
            raise TimeoutError

    async def add_report(report, tail, context):
        times_s = 60.0 * report.streams["minute"][report.crossings["stream_index"]] + report.crossings["time_ms"] / 1000
        report_delays_s.append(START_S + edge.monotonic_time_s - times_s)

    arrival_delay_s = measure_tracking_delay(fps) + REPORT_INTERVAL_S
    arrival_times_s, report_delays_s = [2 + 1.02 * index for index in range(50)], []  # at every phase of a second
    await (edge := Edge(tmp_path, monkeypatch)).restart()
    monkeypatch.setattr(edge_feed, "asyncio", SimpleNamespace(sleep=pass_time, Event=asyncio.Event))
    monkeypatch.setattr(edge.feed._outbox, "add_report", add_report)
    with contextlib.closing(edge.feed._outbox), pytest.raises(TimeoutError):
        await edge.feed._write_reports()
    delays_s = [delay_s for items in report_delays_s for delay_s in items]
    assert len(delays_s) == 50 and max(delays_s) <= 2
    assert len(report_delays_s) <= max_report_count


@pytest.mark.parametrize("fast_frame_count", [0, 60])
def test_tracks_of_a_camera_far_below_its_stated_frame_rate_lag_by_at_most_a_second(fast_frame_count):
    head, timestamp_ms, tracked_timestamps_ms = Head(1), 0, []
    head.reset_session(0, fps=15, letterbox=Letterbox(256, 192))
    for sequence in range(fast_frame_count + 60):
        timestamp_ms += 67 if sequence < fast_frame_count else 250
        payloads = np.frombuffer(build_payload(build_boxes([]), sequence), np.uint8)[None]
        frames = head.process_releases([0], [sequence], [timestamp_ms], [COST], payloads, spec=SPEC).tracked.frames
        assert frames["sequence"].tolist() == list(range(len(tracked_timestamps_ms), sequence))[: len(frames)]
        tracked_timestamps_ms += frames["timestamp_ms"].tolist()
    assert timestamp_ms - tracked_timestamps_ms[-1] == 1000
