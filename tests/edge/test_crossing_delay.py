"""A crossing is current within 2 s, also if it just misses an exchange with the workers and a report."""

import msgspec
import pytest

from dpsplit.edge.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import COUNT_REPORT_INTERVAL_S
from dpsplit.protocol.feed_messages import REPORT_INTERVAL_S
from tests.support.feed import FIXED_CAMERA, LAYOUT, WALK, ScriptedWorker
from tests.support.open_bugs import OpenBugError, expect_open_bug

_OPEN_BUG = pytest.mark.xfail(reason="bug 736: a slow camera's crossings are over 2 s late", raises=OpenBugError)


@pytest.mark.parametrize("fps", [15, pytest.param(5, marks=_OPEN_BUG)])
def test_a_crossing_is_reported_within_2_s_of_its_release(fps):
    time_s, crossings = 0, []
    worker = ScriptedWorker(get_time_s=lambda: time_s, camera=msgspec.structs.replace(FIXED_CAMERA, fps=fps))
    worker.feed.run_command(FeedCommand(0, [LayoutUpdate("camera", 1, encode_message(LAYOUT))]))
    for boxes in WALK:
        time_s += 1 / fps
        worker.add_frame(boxes)
        if crossings := decode_message(worker.feed.run_command(FeedCommand(0)), FeedOutput).crossings:
            break
    (crossing,) = crossings
    with expect_open_bug():
        assert (worker.sequence - crossing.sequence) / fps + REPORT_INTERVAL_S + COUNT_REPORT_INTERVAL_S <= 2
