"""Captures a simulation in its own network namespace, and decrypts the capture with tshark and the session keys."""

import collections
import contextlib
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
    connection: Connection  # of the call that issued the session's key
    is_from_device: bool
    plaintext: bytes
    is_call: bool = False  # between a device and a server, without a session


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


def _decrypt_call(content, call_keys, calls_by_id, ciphers):
    """Return a datagram call's request or reply, or None if `content` is neither. A ticket adds to `ciphers`."""
    if request_id := datagram_calls.read_request_id(content):
        if datagram_calls.is_key_request(content):
            calls_by_id[request_id] = None, Connection({"device"}, {})
            return Datagram(calls_by_id[request_id][1], True, content, is_call=True)
        for role, call_key in call_keys:
            with contextlib.suppress(InvalidTag):
                opened = datagram_calls.open_request(call_key, content)
                calls_by_id[request_id] = opened, Connection({"device", role, opened.call.device_id}, {})
                plaintext = datagram_calls._SUITE.decrypt(content[1:], call_key, datagram_calls._REQUEST_CONTEXT)
                return Datagram(calls_by_id[request_id][1], True, plaintext, is_call=True)
    if datagram_calls.read_reply_id(content) not in calls_by_id:
        return None
    opened, connection = calls_by_id[datagram_calls.read_reply_id(content)]
    reply = datagram_calls.open_reply(opened.reply_key if opened else b"", content)
    if not isinstance(reply, datagram_calls.Result):
        return Datagram(connection, False, content, is_call=True)
    if opened.call.path == OPEN_SESSION.path and not (reply.error_code or reply.is_expired):
        ticket = decode_message(reply.body, SessionTicket)
        ciphers[ticket.datagram_port, ticket.session_id][ticket.key] = AESGCM(ticket.key), connection
    return Datagram(connection, False, reply.body, is_call=True)


def decrypt_datagrams(directory):
    """Return every UDP datagram. Each must decrypt with a server's call key, or with a key that such a call issued."""
    key_paths = directory.glob("*.x25519")
    call_keys = [
        (path.name.split(".")[0], X25519PrivateKey.from_private_bytes(path.read_bytes())) for path in key_paths
    ]
    ciphers, calls_by_id = collections.defaultdict(dict), {}
    datagrams, field_names = [], ("udp.srcport", "udp.dstport", "udp.payload")
    for source_port, destination_port, payload in _read_fields(directory, "udp && !icmp", field_names):
        envelope, ciphertext = bytes.fromhex(payload[: 2 * ENVELOPE_STRUCT.size]), payload[2 * ENVELOPE_STRUCT.size :]
        session_id, count = ENVELOPE_STRUCT.unpack(envelope)[1], len(datagrams)
        for port, is_from_device in ((destination_port, True), (source_port, False)):
            for cipher, connection in ciphers[int(port), session_id].values():
                try:
                    plaintext = cipher.decrypt(NONCE_PREFIX + envelope, bytes.fromhex(ciphertext), None)
                except InvalidTag:
                    continue
                datagrams.append(Datagram(connection, is_from_device, plaintext))
        if len(datagrams) == count and (call := _decrypt_call(bytes.fromhex(payload), call_keys, calls_by_id, ciphers)):
            datagrams.append(call)
        assert len(datagrams) == count + 1, f"a datagram from port {source_port} to {destination_port} has no key"
    return datagrams
