import selectors
import socket
import time

from dpsplit.device.link import jitter_selector


def test_tcp_event_is_delayed_and_a_later_datagram_overtakes_it(monkeypatch):
    monkeypatch.setattr(jitter_selector._random, "triangular", lambda low, high: high)
    monkeypatch.setattr(jitter_selector, "MAX_TCP_DELAY_S", 2)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as tcp_socket,
        socket.socket(type=socket.SOCK_DGRAM) as udp_socket,
        jitter_selector.JitterSelector() as selector,
    ):
        udp_socket.bind(("127.0.0.1", 0))
        tcp_key, udp_key = (selector.register(item, selectors.EVENT_READ) for item in (tcp_socket, udp_socket))
        start_s = time.monotonic()
        listener.accept()[0].close()
        assert selector.select(10) == []
        udp_socket.sendto(b"reply", udp_socket.getsockname())
        assert selector.select(10) == [(udp_key, selectors.EVENT_READ)]
        udp_socket.recv(16)
        assert (selector.select(10) or selector.select(10)) == [(tcp_key, selectors.EVENT_READ)]
        assert time.monotonic() >= start_s + 2
