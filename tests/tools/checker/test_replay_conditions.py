"""A second payload in a replay, and a doubled or misdated replayed count, make the checker fail."""

import numpy as np
import pytest
from msgspec import structs

from dpsplit.counts.feed.events import CrossingsStored
from dpsplit.counts.reporting.edge_feed import SegmentCounted
from dpsplit.counts.reporting.exchange import Crossing
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.frames import Reason
from dpsplit.privacy.release import create_release
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.count_messages import REPLAY_EPOCH, ShapeNames
from dpsplit.protocol.identity import Role
from dpsplit.protocol.replay_messages import RELEASE_DTYPE, REPLAY_SEGMENT, ReplayRequest, ReportPosition, Segment
from dpsplit.tools.simulation.checker import check_history
from tests.support.camera_description import CAMERA
from tests.support.scripted_history import LAYOUT, ScriptedProcess, add_dummy_signature, start_device

RELEASE_COUNT = 20
CROSSING_SEQUENCE = 10


def record_replay(script, defect=None):
    device = start_device(script)
    releases = np.zeros(RELEASE_COUNT, RELEASE_DTYPE)
    payloads = []
    for index in range(RELEASE_COUNT):
        frame = device.capture_frame(index)
        header, payload = device._create_release(frame, device._choose_cost(frame, None), None)
        script.time_s += RELEASE_WAIT_S
        device.deliver_result(frame, reason=Reason.EDGE_UNREACHABLE)
        fields = header.digest_prefix, header.cumulative_spend, header.cost, 0, frame.captured_at_s, len(payload), False
        releases[index] = fields
        payloads.append(payload)
    crossing_time_s = float(releases["time_s"][CROSSING_SEQUENCE - 1])
    script.time_s += 70
    releases["time_s"] -= script.time_s
    if defect == "second payload":
        payloads[3] = create_release(None, cost=int(releases["cost"][3]), layout=LAYOUT).payload
    releases["time_s"][3] += 0.01 * (defect == "time from content")
    releases["cost"][3] -= defect == "understated cost"
    total = device.granted_total + (defect == "invented grant")
    grant = add_dummy_signature(Grant(device.name, device.account.incarnation, total))
    segment = Segment(1, 1, RELEASE_COUNT, releases.tobytes(), b"".join(payloads))
    repetitions = {"endless replay": [segment], "overlap": [structs.replace(segment, first_counted_sequence=5)]}
    for item in (segment, *repetitions.get(defect, [])):
        device.record_call(REPLAY_SEGMENT, ReplayRequest(grant, CAMERA, 0.0, item), ReportPosition(1, 1))
    incarnation = device.account.incarnation
    edge = ScriptedProcess(script, Role.EDGE, "edge-0")
    edge.recorder.record_event(SegmentCounted(device.name, incarnation, 1, [], [CROSSING_SEQUENCE], []))
    service = ScriptedProcess(script, Role.FEED, "feed")
    time_s = script.time_s if defect == "dated by arrival" else crossing_time_s
    minute = int(time_s // 60) + (defect == "minute of arrival")
    builder = ReportBuilder({1: ShapeNames(("gate",), ())})
    for stream_id in range({"doubled": 2, "lost": 0}.get(defect, 1)):
        identifiers = device.name, incarnation, REPLAY_EPOCH, stream_id, 1, minute, 1
        builder.add_replay_range(stream_id, 1, RELEASE_COUNT)
        builder.add_crossing(Crossing(*identifiers, time_s, 5, CROSSING_SEQUENCE, 0, 0, 0, 1), {1: ("cyclist",)})
    service.recorder.record_event(CrossingsStored(builder.take_report()))
    script.time_s += 10


def test_a_correct_replay_passes(script):
    with script.record_history():
        record_replay(script)
    assert check_history(script.directory).violations == []


@pytest.mark.parametrize(
    ("defect", "condition", "expected"),
    [
        ("second payload", "B4", "the replay of sequence 4 has a second payload"),
        ("time from content", "P2", "states another time than its slot's"),
        ("understated cost", "B9", "states another cost"),
        ("invented grant", "B3", "left without a grant"),
        ("endless replay", "L4", "repeated without cause"),
        ("overlap", "F2", "count the same releases"),
        ("doubled", "F2", "two edges supplied"),
        ("lost", "F2", "no service stored 1 crossings"),
        ("dated by arrival", "F2", "is stored at"),
        ("minute of arrival", "F2", "in the minute from 60 s"),
    ],
)
def test_a_defect_fails(script, assert_violation, defect, condition, expected):
    with script.record_history():
        record_replay(script, defect)
    assert_violation(condition, expected)
