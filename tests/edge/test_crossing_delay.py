"""A crossing is current within 2 s, also if it just misses an exchange with the workers and a report."""

import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from dpsplit.edge.reporting import edge_feed
from dpsplit.edge.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.feed_messages import REPORT_INTERVAL_S
from tests.edge.test_feed_time import START_S, Edge
from tests.feed.test_state import CLASS_NAMES
from tests.support.feed import FIXED_CAMERA, LAYOUT, WALK, ScriptedWorker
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
    monkeypatch.setattr(edge_feed, "asyncio", SimpleNamespace(sleep=pass_time))
    monkeypatch.setattr(edge.feed._outbox, "add_report", add_report)
    with contextlib.closing(edge.feed._outbox), pytest.raises(TimeoutError):
        await edge.feed._write_reports()
    delays_s = [delay_s for items in report_delays_s for delay_s in items]
    assert len(delays_s) == 50 and max(delays_s) <= 2
    assert len(report_delays_s) <= max_report_count
