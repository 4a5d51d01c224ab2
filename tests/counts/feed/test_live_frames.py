import pytest

from dpsplit.counts.feed import live_frames
from dpsplit.protocol.feed_messages import FramePart, ReadFramesRequest, TrackedFrame


@pytest.mark.parametrize(("max_age_s", "expected_sequences"), [(60, [1, 2]), (0, [])])
def test_a_reader_that_fails_over_gets_the_recent_frames_of_its_camera(monkeypatch, max_age_s, expected_sequences):
    monkeypatch.setattr(live_frames, "_MAX_FIRST_FRAME_AGE_S", max_age_s)
    first, second = live_frames.LiveFrames(), live_frames.LiveFrames()
    cursor = first.read_frames(ReadFramesRequest("camera", 0), is_device=False).cursor
    second.add_part(FramePart([TrackedFrame("camera", 1, sequence, 0, 1, [], [], 32) for sequence in (1, 2)]))
    assert second.list_watched_devices("edge") == []
    response = second.read_frames(ReadFramesRequest("camera", cursor), is_device=False)
    assert [frame.sequence for frame in response.frames] == expected_sequences
