import pytest

from dpsplit.device.source.rtsp.description import find_video_track
from dpsplit.device.source.rtsp.nal_units import H264, H265

URL = "rtsp://camera:8554/live?channel=1"
VIDEO = "m=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\n"


@pytest.mark.parametrize(
    ("content_base", "session_control", "control", "expected_url"),
    [
        ("", "*", "track1", f"{URL}/track1"),
        (f"{URL}/", "*", "track1", f"{URL}/track1"),
        ("camera:554/stream/", "*", "/track1", "rtsp://camera:554/stream/track1"),
        ("/stream", "*", "?ctype=video", "rtsp://camera:8554/stream?ctype=video"),
        ("rtsp://camera/a/", "rtsp://camera/b", "track1", "rtsp://camera/b/track1"),
        ("rtsp://camera/a/", "*", "rtsp://camera/c", "rtsp://camera/c"),
        ("", "*", "*", URL),
    ],
)
def test_setup_url(content_base, session_control, control, expected_url):
    description = f"a=control:{session_control}\r\n{VIDEO}a=control:{control}\r\n"
    assert find_video_track(description, URL, content_base).setup_url == expected_url


def test_other_tracks_and_formats_are_skipped():
    description = (
        "m=audio 0 RTP/AVP 8\nc=XX\nm=application/tp-link 0 RTP/AVP smart/1/90000\nm=video 0 RTP/AVP 26\n"
        "m=video 0 RTP/AVP 97 98\na=rtpmap:97 rtx/90000\na=rtpmap:98 h265/0\na=fmtp:98\n"
    )
    assert find_video_track(description, URL, "")[:3] == ({98: H265}, 90_000, [])


@pytest.mark.parametrize("lines", ["m=video 0 RTP/AVP 26\n", VIDEO + "a=fmtp:96 packetization-mode=2\n", ""])
def test_other_codecs_have_no_track(lines):
    assert find_video_track("v=0\n" + lines, URL, "") is None


def test_parameter_sets_with_start_codes_bad_padding_or_on_another_track():
    description = f"{VIDEO}m=audio 0 RTP/AVP 8\na=fmtp:96 sprop-parameter-sets=AAAAAWdCAAAAAWjO,A,aM48gA;\n"
    assert find_video_track(description, URL, "")[:3] == ({96: H264}, 90_000, [b"gB", b"h\xce", b"h\xce<\x80"])


@pytest.mark.parametrize(
    ("text", "duration_s"), [("now-", None), ("0-", None), ("0-0", None), ("60-72.5", 12.5), ("0:00:01-0:01:01", 60)]
)
def test_duration(text, duration_s):
    assert find_video_track(f"a=range:npt={text}\r\n{VIDEO}", URL, "").duration_s == duration_s
