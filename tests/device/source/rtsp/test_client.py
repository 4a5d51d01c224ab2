import contextlib
import itertools
import socket
import ssl
import time
import traceback

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.device.source.rtsp.client import RtspClient
from dpsplit.device.source.rtsp.messages import RtspError
from dpsplit.device.source.source import PasswordRefusedError
from dpsplit.protocol.identity import Role
from dpsplit.trust.authority import Authority
from tests.support.rtsp_camera import PASSWORD, MockCamera, format_response, interleave_packet

SETUP_METHODS = ["OPTIONS", "DESCRIBE", "SETUP", "PLAY"]


def open_client(url, is_stopped=lambda: False, timeout_s=30):
    return contextlib.closing(RtspClient(url, timeout_s=timeout_s, is_stopped=is_stopped))


def count_units(url):
    with open_client(url) as client:
        return len(list(itertools.islice(client.read_units(30), 40)))


def play_until(camera, is_stopped):
    with open_client(camera.url, is_stopped) as client:
        list(client.read_units(30))
    assert is_stopped()


def build_challenge(nonce):
    return format_response(401, f'WWW-Authenticate: Digest realm="a", nonce="{nonce}"')


def test_session_uses_the_described_urls_and_ends_with_teardown():
    with MockCamera() as camera:
        assert count_units(camera.url) == 40
        while "TEARDOWN" not in camera.methods:
            time.sleep(0.01)
    urls = [url.removeprefix(camera.address) for _, url, _ in camera.requests]
    assert camera.methods == [*SETUP_METHODS, "TEARDOWN"] and urls == ["", "", "/video", "/", "/"]
    assert [headers.get("Session") for _, _, headers in camera.requests] == [None, None, None, "42", "42"]


def test_packets_before_the_response_to_play():
    with MockCamera(lambda method, *_: camera.stream + format_response() if method == "PLAY" else None) as camera:
        assert count_units(camera.url) == 40


def test_server_chooses_the_channel_and_has_no_options():
    responses = {
        "OPTIONS": format_response(501),
        "SETUP": format_response(200, "Session: 42 ", "Transport: RTP/AVP/TCP; interleaved=4-5;ssrc=0x6f7c"),
    }
    with MockCamera(lambda method, *_: responses.get(method)) as camera:
        packets = [
            b"\x80\xe0" + bytes([0, i]) + bytes([0, 0, i, 0]) + b"SSRC\x65\x88" + bytes([i]) for i in range(1, 41)
        ]
        camera.stream = b"".join(interleave_packet(packet, 4) for packet in packets)
        assert count_units(camera.url) == 40


def test_server_sends_the_second_of_two_described_formats():
    with MockCamera() as camera:
        camera.description = camera.description.replace("AVP 96\r\n", "AVP 97 96\r\na=rtpmap:97 H265/90000\r\n")
        assert count_units(camera.url) == 40


def test_server_assigns_the_session_before_setup():
    def answer(method, url, headers):
        if method == "OPTIONS":
            return format_response(200, "Session: 7")
        if headers.get("Session") != "7":
            return format_response(454)
        return format_response(200, "Transport: RTP/AVP/TCP;interleaved=0-1") if method == "SETUP" else None

    with MockCamera(answer) as camera:
        assert count_units(camera.url) == 40


def test_base_url_with_a_space_is_escaped():
    def answer(method, url, headers):
        header = f"Content-Base: {camera.address} side/"
        return format_response(200, header, body=camera.description) if method == "DESCRIBE" else None

    with MockCamera(answer) as camera:
        assert count_units(camera.url) == 40
    assert camera.requests[2][1] == f"{camera.address}%20side/video"


def test_host_name_that_equals_the_scheme(monkeypatch):
    create_connection = socket.create_connection
    with MockCamera() as camera:
        port = int(camera.address.split(":")[2].removesuffix("/street"))
        monkeypatch.setattr(socket, "create_connection", lambda *_: create_connection(("127.0.0.1", port)))
        assert count_units("rtsp://rtsp/street") == 40
    assert camera.requests[1][1] == "rtsp://rtsp/street"


def test_forbidden_session_after_an_accepted_password_is_no_refused_password():
    def answer(method, url, headers):
        if "Authorization" not in headers:
            return build_challenge(1)
        return format_response(403) if method == "SETUP" else None

    with MockCamera(answer) as camera, pytest.raises(RtspError, match=r"403 .* one more session"):
        count_units(camera.url)


def test_server_that_closes_the_connection_after_a_challenge():
    def answer(method, url, headers):
        camera.closes_after = () if "Authorization" in headers else (method,)
        return None if "Authorization" in headers else build_challenge(1)

    with MockCamera(answer) as camera:
        assert count_units(camera.url) == 40


@pytest.mark.parametrize("status", [401, 403])
def test_wrong_password_is_tried_once_and_never_shown(status):
    def answer(method, url, headers):
        if "Authorization" in headers and status == 403:
            return f"RTSP/1.0 403 {PASSWORD}\r\n\r\n".encode()
        return None if method == "OPTIONS" else build_challenge(len(camera.requests))

    with MockCamera(answer) as camera, pytest.raises(PasswordRefusedError, match=str(status)) as error:
        count_units(camera.url)
    assert sum("Authorization" in headers for _, _, headers in camera.requests) == 1
    assert "ss:w" not in "".join(traceback.format_exception(error.value))


def test_keep_alives_take_turns_without_responses():
    with MockCamera(lambda *request: b"" if len(camera.requests) > 4 else None) as camera:
        camera.session_timeout_s = 1
        play_until(camera, lambda: len(camera.requests) >= 6)
    assert camera.methods[4:6] == ["GET_PARAMETER", "OPTIONS"] and camera.report_count >= 2
    assert all(headers["Session"] == "42" for _, _, headers in camera.requests[4:])


def test_keep_alive_follows_a_new_nonce():
    def answer(method, url, headers):
        nonce = 1 + ("GET_PARAMETER" in camera.methods)
        return None if f'nonce="{nonce}"' in headers.get("Authorization", "") else build_challenge(nonce)

    with MockCamera(answer) as camera:
        camera.session_timeout_s = 1
        play_until(camera, lambda: len(camera.requests) >= 7)
    assert camera.methods[5:7] == ["GET_PARAMETER"] * 2 and 'nonce="2"' in camera.requests[6][2]["Authorization"]


def test_password_that_changes_during_a_session_does_not_lock_the_account():
    def answer(method, url, headers):
        is_accepted = "Authorization" in headers and len(camera.requests) <= 5
        return None if is_accepted else build_challenge(len(camera.requests))

    with MockCamera(answer) as camera:
        camera.session_timeout_s = 1
        play_until(camera, lambda: camera.report_count >= 5)
    assert camera.methods[5:8] == ["GET_PARAMETER", "GET_PARAMETER", "OPTIONS"] and camera.methods[8:] in (
        [],
        ["TEARDOWN"],
    )


def test_request_from_the_server_is_answered():
    with MockCamera(stream=b"OPTIONS * RTSP/1.0\r\nCSeq: 77\r\n\r\n") as camera:
        play_until(camera, lambda: len(camera.requests) > 4)
    assert camera.requests[4] == ("RTSP/1.0", "200", {"CSeq": "77", "Session": "42"})


@pytest.mark.parametrize(
    "response",
    [
        format_response(461),
        format_response(400),
        format_response(200, "Transport: RTP/AVP;unicast;server_port=6970-6971"),
        format_response(200, "Transport: RTP/AVP;multicast;ttl=1"),
    ],
)
def test_camera_without_tcp_is_refused_with_the_cause(response):
    with (
        MockCamera(lambda method, *_: response if method == "SETUP" else None) as camera,
        pytest.raises(RtspError, match=r"(enable|allow) RTP over TCP"),
    ):
        count_units(camera.url)


@pytest.mark.parametrize("redirected_method", SETUP_METHODS)
def test_redirect_keeps_the_credentials(redirected_method):
    def redirect(method, url, headers):
        return format_response(302, f"Location: {target.address}") if method == redirected_method else None

    def require_password(method, url, headers):
        return None if "viewer" in headers.get("Authorization", "") else build_challenge(1)

    with MockCamera(require_password) as target, MockCamera(redirect) as camera:
        assert count_units(camera.url) == 40
    assert "PLAY" in target.methods


@pytest.mark.parametrize(
    ("location", "error_type", "cause"),
    [("/again", RtspError, "more than 5 times"), ("file:///a", InvalidInputError, "is not rtsp://")],
)
def test_refused_redirects(location, error_type, cause):
    response = format_response(301, f"Location: {location}")
    with MockCamera(lambda *_: response) as camera, pytest.raises(error_type, match=cause):
        count_units(camera.url)


def test_stream_over_tls(tmp_path, monkeypatch):
    Authority.create(tmp_path / "issuer").issue_credentials(tmp_path, Role.MONITOR, "camera", ["127.0.0.1"])
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "issuer/authority.pem"))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
    with MockCamera(tls_context=context) as camera:
        assert count_units(camera.url) == 40
        with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
            count_units(camera.url.replace("127.0.0.1", "localhost"))


def test_silent_server_is_a_timeout():
    with MockCamera(lambda *_: b"") as camera, pytest.raises(TimeoutError):
        open_client(camera.url, timeout_s=0.1)


def test_arrival_time_excludes_the_time_for_which_the_reader_was_busy():
    with MockCamera() as camera:
        stream = camera.stream
        camera.stream = b""
        with open_client(camera.url) as client:
            time.sleep(0.1)  # the kernel turns its timestamps on asynchronously
            camera.connection.sendall(stream)
            time.sleep(0.5)
            read_at_s = time.monotonic()
            assert next(client.read_units(30)).stamp.arrived_at_s < read_at_s
