import asyncio
import os
import socket

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.protocol.datagrams import EDGE_COUNTER_BIT, ENVELOPE_STRUCT, NONCE_PREFIX, PROTOCOL_VERSION
from dpsplit.protocol.messages import SessionTicket
from dpsplit.simulation.shared_socket import SharedSocket
from dpsplit.transport.datagram_channel import DatagramChannel
from tests.support.deployment import wait_until

HOST = "127.0.0.1"


@pytest.fixture
def server():
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as server:
        server.bind((HOST, 0))
        yield server


@pytest.fixture
async def shared_socket():
    shared_socket = SharedSocket()
    yield shared_socket
    shared_socket.close()


def build_ticket(server, session_id):
    return SessionTicket(session_id, os.urandom(32), server.getsockname()[1])


def encrypt_reply(ticket, counter, plaintext):
    envelope = ENVELOPE_STRUCT.pack(PROTOCOL_VERSION, ticket.session_id, counter)
    return envelope + AESGCM(ticket.key).encrypt(NONCE_PREFIX + envelope, plaintext, None)


async def receive_datagram(server):
    return await asyncio.get_running_loop().sock_recvfrom(server, 2000)


async def test_datagrams_equal_those_of_a_real_device(server, shared_socket):
    ticket = build_ticket(server, 65535)
    datagrams = []
    for open_channel in (DatagramChannel, shared_socket.open_channel):
        channel = open_channel(HOST, ticket, None, None)
        for plaintext in (b"first", bytes(1000)):
            channel.send_message(plaintext)
            datagrams.append((await receive_datagram(server))[0])
        channel.close()
    assert datagrams[:2] == datagrams[2:]


async def test_each_authentic_reply_reaches_its_own_channel_once(server, shared_socket):
    tickets = [build_ticket(server, session_id) for session_id in range(100)]
    messages = [[] for _ in tickets]
    channels = [
        shared_socket.open_channel(HOST, *pair, None)
        for pair in zip(tickets, [each.append for each in messages], strict=True)
    ]
    channels[0].send_message(b"request")
    request, address = await receive_datagram(server)
    channels[1].close()
    forged = encrypt_reply(build_ticket(server, 0), EDGE_COUNTER_BIT | 2, b"forged")
    replies = [encrypt_reply(ticket, EDGE_COUNTER_BIT | 1, b"%d" % ticket.session_id) for ticket in tickets]
    for datagram in (b"", request, forged, replies[0], *replies):
        server.sendto(datagram, address)
    await wait_until(lambda: messages[-1])
    assert messages == [[b"0"], [], *([b"%d" % index] for index in range(2, 100))]


async def test_address_change_keeps_the_session(server, shared_socket):
    ticket = build_ticket(server, 7)
    messages = []
    channel = shared_socket.open_channel(HOST, ticket, messages.append, None)
    addresses = []
    for address_number in range(2):
        channel.change_address(address_number)
        channel.send_message(b"request")
        addresses.append((await receive_datagram(server))[1])
    for counter, address in enumerate(addresses, start=1):
        server.sendto(encrypt_reply(ticket, EDGE_COUNTER_BIT | counter, b"%d" % counter), address)
    await wait_until(lambda: messages)
    assert messages == [b"2"]
