"""Captures a simulation in its own network namespace, and decrypts the capture with tshark and the session keys."""

import collections
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from dpsplit.protocol import datagram_calls
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import ENVELOPE_STRUCT, NONCE_PREFIX
from dpsplit.protocol.identity import read_identity
from dpsplit.protocol.messages import OPEN_SESSION, SessionTicket

# The namespace has only a loopback interface, so the capture holds all of the cluster's packets and no others.
_CAPTURE_SCRIPT = """
set -e
ip link set lo up
dumpcap -q -i lo -B 512 -w packets.pcapng 2> dumpcap.log &
trap 'sleep 1; kill -INT $!; wait' EXIT
until grep -q File: dumpcap.log; do kill -0 $!; sleep 0.1; done
PYTHONPATH="$1:$PYTHONPATH" "$2" -m dpsplit simulate scenario.toml --output-dir output
"""
_FIELD_NAMES = ("tcp.stream", "tcp.srcport", "tls.app_data", "data.data", "tls.handshake.certificate")


class Connection(NamedTuple):
    """`names` are the roles and names in both certificates. `streams` is the plaintext by source port."""

    names: set[str]
    streams: dict[int, bytearray]


class Datagram(NamedTuple):
    connection: Connection  # on which the session's key was issued
    is_from_device: bool
    plaintext: bytes
    is_call: bool = False  # between a device and the accountant, without a session


def can_capture():
    has_tools = all(shutil.which(name) for name in ("tshark", "dumpcap", "unshare", "ip", "etcd"))
    return has_tools and subprocess.run(["unshare", "-rn", "true"], capture_output=True, check=False).returncode == 0


def capture_simulation(directory, scenario_text, *, leaking_device_id):
    (directory / "scenario.toml").write_text(scenario_text)
    environment = {"CAPTURE_KEY_LOG": str(directory / "keys.log"), "CAPTURE_LEAKING_DEVICE": leaking_device_id}
    arguments = [Path(__file__).parent / "capture_hooks", sys.executable]
    command = ["unshare", "-rn", "bash", "-c", _CAPTURE_SCRIPT, "capture", *arguments]
    subprocess.run(command, cwd=directory, env=os.environ | environment, check=True)
    assert re.search(r"received/dropped on interface .*: \d+/0 ", (directory / "dumpcap.log").read_text())


def _read_fields(directory, display_filter, field_names, *options):
    command = ["tshark", "-n", "-r", directory / "packets.pcapng", "-Y", display_filter, "-T", "fields", *options]
    command += [argument for name in field_names for argument in ("-e", name)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        yield from (line.rstrip("\n").split("\t") for line in process.stdout)
    assert process.returncode == 0


def decrypt_connections(directory):
    """Return every TCP connection. Each record of application data must decrypt."""
    options = ["-d", "tcp.port==1-65535,tls", "-d", "tls.port==1-65535,data", "-o", "tcp.reassemble_out_of_order:TRUE"]
    options += ["-o", f"tls.keylog_file:{directory / 'keys.log'}", "--disable-protocol", "http"]
    connections = collections.defaultdict(lambda: Connection(set(), collections.defaultdict(bytearray)))
    for stream, port, records, plaintexts, certificates in _read_fields(
        directory, "tcp.len > 0", _FIELD_NAMES, *options
    ):
        assert (bool(records), records.count(",")) == (bool(plaintexts), plaintexts.count(",")), f"stream {stream}"
        if certificates:
            identity = read_identity(x509.load_der_x509_certificate(bytes.fromhex(certificates.split(",")[0])))
            connections[stream].names.update((identity.role.value, identity.name))
        connections[stream].streams[int(port)] += bytes.fromhex(plaintexts.replace(",", ""))
    return list(connections.values())


def _split_messages(stream):
    """Yield the first line and the body of each HTTP message."""
    offset = 0
    while (end := stream.find(b"\r\n\r\n", offset)) >= 0:
        head = bytes(stream[offset:end])
        offset = end + 4 + int(re.search(rb"(?i)content-length: (\d+)", head)[1])
        yield head.partition(b"\r\n")[0], bytes(stream[end + 4 : offset])


def _decrypt_call(content, accountant_key, ephemeral_key, calls_by_nonce):
    """Return a request to the accountant or its reply, or None if `content` is neither."""
    anonymous = Connection({"device", "accountant"}, {})
    if header := datagram_calls.read_request_header(content):
        if content == datagram_calls.build_certificate_request(header):
            calls_by_nonce.setdefault(header.nonce, (None, anonymous))
            return Datagram(anonymous, True, content, is_call=True)
        cipher, call = datagram_calls.decrypt_request(accountant_key, ephemeral_key, header, content)
        connection, size = Connection(anonymous.names | {call.device_id}, {}), len(header.encode_prefix())
        calls_by_nonce[header.nonce] = cipher, connection
        return Datagram(connection, True, cipher.decrypt(header.nonce, content[size:], content[:size]), is_call=True)
    header, body = datagram_calls.split_reply(content)
    if header.nonce not in calls_by_nonce:
        return None
    cipher, connection = calls_by_nonce[header.nonce]
    if signed := datagram_calls.read_certificate_reply(header, body):
        assert x509.load_der_x509_certificate(signed.certificate).public_key() == accountant_key.public_key()
    else:
        body = datagram_calls.decrypt_reply(cipher, header, body).body
    return Datagram(connection, False, body, is_call=True)


def decrypt_datagrams(directory, connections):
    """Return every UDP datagram. Each must decrypt with a key from one of `connections`, or the accountant's."""
    accountant_key, calls_by_nonce = load_pem_private_key((directory / "accountant.pem").read_bytes(), None), {}
    ephemeral_key = X25519PrivateKey.from_private_bytes((directory / "accountant.x25519").read_bytes())
    ciphers, path = collections.defaultdict(list), f"{OPEN_SESSION.path} ".encode()
    for connection in connections:
        responses, requests = sorted([*connection.streams.values(), b"", b""][:2], key=lambda item: item[:4] == b"POST")
        if path in requests:
            for (request_line, _), (status_line, body) in zip(
                *map(_split_messages, (requests, responses)), strict=False
            ):
                if path in request_line and b" 200 " in status_line:
                    ticket = decode_message(body, SessionTicket)
                    ciphers[ticket.datagram_port, ticket.session_id].append((AESGCM(ticket.key), connection))
    datagrams, field_names = [], ("udp.srcport", "udp.dstport", "udp.payload")
    for source_port, destination_port, payload in _read_fields(directory, "udp && !icmp", field_names):
        envelope, ciphertext = bytes.fromhex(payload[: 2 * ENVELOPE_STRUCT.size]), payload[2 * ENVELOPE_STRUCT.size :]
        session_id, count = ENVELOPE_STRUCT.unpack(envelope)[1], len(datagrams)
        for port, is_from_device in ((destination_port, True), (source_port, False)):
            for cipher, connection in ciphers[int(port), session_id]:
                try:
                    plaintext = cipher.decrypt(NONCE_PREFIX + envelope, bytes.fromhex(ciphertext), None)
                except InvalidTag:
                    continue
                datagrams.append(Datagram(connection, is_from_device, plaintext))
        if len(datagrams) == count and (
            call := _decrypt_call(bytes.fromhex(payload), accountant_key, ephemeral_key, calls_by_nonce)
        ):
            datagrams.append(call)
        assert len(datagrams) == count + 1, f"a datagram from port {source_port} to {destination_port} has no key"
    return datagrams
