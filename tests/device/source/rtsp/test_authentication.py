import pytest

from dpsplit.device.source.rtsp.authentication import Authenticator

# The example of RFC 7616, 3.9.1
CLIENT_NONCE = "f2/wE4q74E6zIJEtWaHKaf5wv/H5QzzpXusqGemxURZJ"
CHALLENGE = (
    'Digest realm="http-auth@example.org", qop="auth, auth-int", algorithm={}, '
    'nonce="7ypf/xlj9XXwfDPEoM4URrv/xwf94BcCAzFZH4GiTo0v", opaque="FQhe/qaU925kfnzjCev0ciny7QMkPqMAFRtzCUYo5tdS"'
)
MD5_RESPONSE = "8ca523f5e9506fed4657c9700eebdbec"
SHA_256_RESPONSE = "753927fa0e85d155564e2e272a28d1802ca10daf4496794697cf8db5856cb6c1"


@pytest.mark.parametrize(
    ("headers", "expected_response"),
    [
        ([CHALLENGE.format("SHA-256")], SHA_256_RESPONSE),
        ([CHALLENGE.format("SHA-256"), CHALLENGE.format('"md5"')], MD5_RESPONSE),
        ([CHALLENGE.format("unknown"), "Negotiate", CHALLENGE.format("SHA-256")], SHA_256_RESPONSE),
        (['Basic realm="a, b", ' + CHALLENGE.format("MD5")], MD5_RESPONSE),
    ],
)
def test_digest_matches_the_rfc(monkeypatch, headers, expected_response):
    monkeypatch.setattr("secrets.token_hex", lambda size: CLIENT_NONCE)
    authenticator = Authenticator("Mufasa", "Circle of Life")
    assert authenticator.accept_challenge(headers)
    header = authenticator.build_header("GET", "/dir/index.html")
    assert f'response="{expected_response}"' in header and "nc=00000001" in header and 'opaque="FQhe' in header
    assert "nc=00000002" in authenticator.build_header("GET", "/")


def test_digest_without_qop_matches_rfc_2069():
    authenticator = Authenticator("Mufasa", "CircleOfLife")
    authenticator.accept_challenge(['Digest realm="testrealm@host.com",nonce="dcd98b7102dd2f0e8b11d0f600bfb0c093"'])
    assert 'response="1949323746fe6a43ef61f9606e7febea"' in authenticator.build_header("GET", "/dir/index.html")


def test_password_is_sent_only_after_a_challenge():
    authenticator = Authenticator("Aladdin", "open sesame")
    assert not authenticator.build_header("OPTIONS", "*")
    authenticator.accept_challenge(['Basic realm="a"'])
    assert authenticator.build_header("OPTIONS", "*") == "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ=="


def test_new_nonce_is_retried_only_if_the_password_may_be_right():
    authenticator = Authenticator("viewer", "secret")
    assert authenticator.accept_challenge(['Digest nonce="1"'])
    assert not authenticator.accept_challenge(['Digest nonce="2"'])
    assert authenticator.accept_challenge(['Digest nonce="3", stale=TRUE'])
    authenticator.record_success()
    assert authenticator.accept_challenge(['Digest nonce="4"'])
    assert not authenticator.accept_challenge(['Digest nonce="5"'])
