"""`dpsplit status` fails if most cameras that should be running have no session."""

import pytest

from dpsplit.counts.feed.cameras import SILENCE_TIMEOUT_S, CameraTable
from dpsplit.monitoring import status
from dpsplit.protocol.feed_messages import StreamLiveness
from dpsplit.protocol.parking import parse_schedule

START_S = 1000
END_S = START_S + 2 * SILENCE_TIMEOUT_S


def build_table(conditions):
    """Every camera releases at `START_S`. Only those that are `offloading` or `paused` keep their sessions."""
    cameras = {f"camera-{index}": condition for index, condition in enumerate(conditions)}
    table = CameraTable({}, START_S)
    table.set_schedules({name: parse_schedule("always") for name in cameras if cameras[name] == "parked"})
    for now_s in range(START_S, END_S + 1):
        for name, condition in cameras.items():
            if now_s == START_S or condition in ("offloading", "paused"):
                release_time_s = now_s if condition == "offloading" else START_S
                idle_reason = "offloading_stopped" if condition == "paused" else ""
                stream = StreamLiveness(name, 1, now_s, release_time_s, 15, 1, "clear", idle_reason, False, 1.5, 15)
                table.add_stream("edge-0", stream, now_s)
        table.update_alerts(now_s)
    table.set_acknowledgements({name: {"silent": END_S} for name in cameras if cameras[name] == "acknowledged"})
    return table


@pytest.mark.parametrize(
    ("conditions", "expected_share"),
    [
        ("silent silent offloading", "2 of 3"),
        ("silent silent parked parked acknowledged acknowledged", "2 of 2"),
        ("silent silent offloading offloading", None),
        ("silent silent paused paused", None),
        ("parked parked acknowledged acknowledged offloading", None),
        ("silent", None),
        ("", None),
    ],
)
async def test_outage_needs_a_majority_of_silent_cameras(monkeypatch, conditions, expected_share):
    table = build_table(conditions.split())

    async def list_cameras(runtime, method, request):
        return table.list_cameras(request, END_S)

    monkeypatch.setattr(status, "call_feed_service", list_cameras)
    description = await status.find_camera_outage(None)
    assert (description and description.partition(" have no session")[0]) == expected_share
