"""One worker's datagram path on a real socket. The test calls `serve_batch`, so it decides what a batch holds."""

import select
import socket
import time

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.counts.tracking.head import Head
from dpsplit.detector.frames import Letterbox
from dpsplit.edge import admission, detection
from dpsplit.edge.secure_socket import SecureSocket
from dpsplit.edge.sessions import SessionTable
from dpsplit.edge.worker_messages import AddSession, LoadModel
from dpsplit.protocol import datagrams
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import Kind, ReplyHeader, RequestHeader, Status
from dpsplit.protocol.feed_messages import FramePart
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signed, Signer
from tests.support import feed
from tests.support.camera_description import CAMERA
from tests.support.feed import COST, SPEC, build_boxes

MODEL = LoadModel(1, 11, SPEC)
PAYLOAD_SIZE = SPEC.layout.get_level(COST).payload_size_bytes


def build_payload(session_id, sequence):
    return feed.build_payload(build_boxes([(30 + session_id + 2 * sequence, 100)]), sequence)


def connect_socket(address):
    client_socket = socket.socket(type=socket.SOCK_DGRAM)
    client_socket.connect(address)
    client_socket.settimeout(30)
    return client_socket


class Client:
    def __init__(self, address, session_id, key):
        self.socket = connect_socket(address)
        self.address_token = 0
        self._session_id, self._cipher, self._counter = session_id, AESGCM(key), 0

    def seal_message(self, plaintext):
        self._counter += 1
        envelope = datagrams.ENVELOPE_STRUCT.pack(datagrams.PROTOCOL_VERSION, self._session_id, self._counter)
        return envelope + self._cipher.encrypt(datagrams.NONCE_PREFIX + envelope, plaintext, None)

    def seal_release(self, sequence, body=None, **fields):
        header = RequestHeader(
            Kind.RELEASE,
            sequence,
            MODEL.digest_prefix,
            COST,
            sequence * COST,
            67 * sequence,
            1,
            150,
            self.address_token,
        )
        body = build_payload(self._session_id, sequence) if body is None else body
        return self.seal_message(datagrams.REQUEST_STRUCT.pack(*header._replace(**fields)) + body)

    def send_release(self, sequence, body=None, **fields):
        self.socket.send(self.seal_release(sequence, body, **fields))

    def receive_reply(self):
        datagram, size = self.socket.recv(2000), datagrams.ENVELOPE_STRUCT.size
        plaintext = self._cipher.decrypt(datagrams.NONCE_PREFIX + datagram[:size], datagram[size:], None)
        header = ReplyHeader._make(datagrams.REPLY_STRUCT.unpack_from(plaintext))
        self.address_token = header.address_token
        return header, plaintext[datagrams.REPLY_STRUCT.size :]


class Worker:
    def __init__(self, credentials):
        self.table, self.signer, self.clients = SessionTable(), Signer(credentials), []
        self.secure_socket, self.feed = SecureSocket("127.0.0.1", 0), WorkerFeed()
        self.service = detection.DetectionService(self.secure_socket, self.table, credentials.trust, self.feed)
        self.service.add_model(MODEL)

    def add_client(self, session_id=0, is_from_other_district=False, covered_count=10):
        key, device_id = AESGCM.generate_key(256), f"camera-{session_id}"
        if session_id in self.table.sessions:
            self.feed.close_sessions([session_id])
        self.table.add_session(
            AddSession(session_id, key, device_id, 1, covered_count * COST, CAMERA, is_from_other_district, 0)
        )
        self.secure_socket.add_key(session_id, key)
        self.feed.open_session(session_id, device_id, 1, CAMERA)
        self.clients.append(Client(self.secure_socket.sockets[0].getsockname(), session_id, key))
        return self.clients[-1]

    def take_watched_frames(self):
        content = self.feed.run_command(FeedCommand(0.0, watched_device_ids=["camera-0"]))
        parts = decode_message(content, FeedOutput).frame_parts
        return [frame for part in parts for frame in decode_message(part, FramePart).frames]

    def serve_requests(self):
        """Return the number of requests, all of which are answered."""
        request_count = self.service.serve_batch()
        while self.service.waiting_count:
            request_count += self.service.serve_batch()
        return request_count

    def exchange_message(self, client, sequence, body=None, **fields):
        client.send_release(sequence, body, **fields)
        assert self.service.serve_batch() == 1
        return client.receive_reply()


@pytest.fixture
def worker(deployment, clock):
    worker = Worker(deployment.build_runtime(Role.ACCOUNTANT).credentials)
    yield worker
    for open_socket in (*worker.secure_socket.sockets, *(client.socket for client in worker.clients)):
        open_socket.close()


class Clock:
    """Its wall time precedes the kernel's timestamps, so a request arrives when the worker reads it."""

    def __init__(self):
        self.now_s = time.monotonic()

    def monotonic(self):
        return self.now_s

    def time(self):
        return 0.0


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(detection, "time", Clock())
    return detection.time


def compute_expected_replies(sequences, session_id=0):
    head, sequences = Head(1), np.array(sequences)
    head.reset_session(0, fps=CAMERA.fps, letterbox=Letterbox(256, 192), first_track_id=sequences[0])
    payloads = np.array([list(build_payload(session_id, sequence)) for sequence in sequences], np.uint8)
    costs = np.full(len(sequences), COST)
    replies, sizes, _ = head.process_releases(0 * sequences, sequences, 67 * sequences, costs, payloads, spec=SPEC)
    return [reply[:size].tobytes() for reply, size in zip(replies, sizes, strict=True)]


def test_each_device_gets_the_replies_of_its_own_history(worker):
    clients = [worker.add_client(index, index % 3 == 0) for index in range(150)]
    sequences = [[1 + index % 2, 3, 4, 5, 6, 7 + index % 2] for index in range(150)]
    for position in range(6):
        for client, client_sequences in zip(clients, sequences, strict=True):
            client.send_release(client_sequences[position])
    assert worker.serve_requests() == 900
    for index, client in enumerate(clients):
        replies = [client.receive_reply()[1] for _ in range(6)]
        assert replies == compute_expected_replies(sequences[index], index) and len(replies[-1]) > 1


def test_retry_is_answered_and_leaves_the_history_unchanged(worker):
    client = worker.add_client()
    replies = [worker.exchange_message(client, sequence) for sequence in (1, 2, 3, 4, 5, 6, 6, 5, 7)]
    assert {header.status for header, _ in replies} == {Status.OK}
    assert b"" != replies[5][1] == replies[6][1] != replies[7][1] == replies[4][1]
    assert replies[-1][1] == compute_expected_replies(range(1, 8))[-1]


def test_late_release_never_gets_the_reply_of_a_later_one(worker):
    client = worker.add_client()
    *_, newest, reordered, expired = (worker.exchange_message(client, number) for number in (*range(1, 8), 9, 8, 2))
    assert newest[1] != b""
    assert [(header.status, body) for header, body in (reordered, expired)] == [
        (Status.OK, b""),
        (Status.DEADLINE, b""),
    ]


def test_reused_session_identifier_gets_neither_the_stored_reply_nor_the_history(worker):
    client = worker.add_client()
    stored_reply = [worker.exchange_message(client, sequence)[1] for sequence in range(1, 8)][-1]
    client = worker.add_client()
    assert worker.exchange_message(client, 0, cumulative_spend=COST)[1] == b"" != stored_reply
    assert worker.exchange_message(client, 8)[1] == compute_expected_replies([8])[0]


@pytest.mark.parametrize(
    ("fields", "expected_status"),
    [
        ({"cumulative_spend": 10 * COST + 1}, Status.NOT_COVERED),
        ({"cumulative_spend": COST + 1}, Status.NOT_COVERED),
        ({"cost": COST - 1}, Status.MALFORMED),
        ({"cost": COST // 2}, Status.MALFORMED),
        ({"cost": 0}, Status.MALFORMED),
        ({"body": b"short"}, Status.MALFORMED),
        ({"body": bytes(PAYLOAD_SIZE + 1)}, Status.MALFORMED),
        ({"kind": 9}, Status.MALFORMED),
        ({"digest_prefix": 7}, Status.UNKNOWN_MODEL),
    ],
)
def test_invalid_release_is_refused_with_its_reason(worker, fields, expected_status):
    client = worker.add_client()
    worker.exchange_message(client, 1)
    header, body = worker.exchange_message(client, 2, **fields)
    assert (header.sequence, header.status, body) == (2, expected_status, b"")
    assert worker.service.missing_digest_prefixes == ({7} if "digest_prefix" in fields else set())


def test_time_in_the_socket_buffer_counts_as_latency(worker, monkeypatch):
    monkeypatch.setattr(detection, "time", time)
    client = worker.add_client()
    time.sleep(0.1)  # the kernel enables receive timestamps asynchronously
    client.send_release(1)
    time.sleep(0.05)
    worker.service.serve_batch()
    assert client.receive_reply()[0].edge_latency_ms >= 50


def test_replies_follow_the_newest_counter_to_another_address(worker):
    client = worker.add_client()
    old_token = worker.exchange_message(client, 1)[0].address_token
    delayed_datagram = client.seal_release(2)
    with client.socket as old_socket:
        client.socket = connect_socket(old_socket.getpeername())
        new_token = worker.exchange_message(client, 3)[0].address_token
        old_socket.send(delayed_datagram)
        assert worker.service.serve_batch() == 1
        header, _ = client.receive_reply()
        assert (header.sequence, header.address_token) == (2, new_token)
        assert not select.select([old_socket], [], [], 0)[0]
    assert 0 not in (old_token, new_token)


def test_unverified_address_gets_no_more_bytes_than_it_sent(worker):
    client = worker.add_client()
    crowd = build_boxes([(20 + 24 * (index % 10), 50 + 70 * (index // 10)) for index in range(20)])
    replies = [worker.exchange_message(client, index, feed.build_payload(crowd, index))[1] for index in range(1, 10)]
    assert len(replies[-1]) > PAYLOAD_SIZE + datagrams.REQUEST_STRUCT.size
    retry = {"sequence": 9, "body": feed.build_payload(crowd, 9)}
    with client.socket as old_socket:
        client.socket = connect_socket(old_socket.getpeername())
    client.address_token = 0  # the old token equals the new one with a probability of 2^-16
    for fields in ({"sequence": 0, "body": b"", "kind": Kind.HEARTBEAT}, retry):
        sent_bytes = client.socket.send(client.seal_release(**fields, address_token=0))
        worker.service.serve_batch()
        assert len(client.socket.recv(2000, socket.MSG_PEEK)) <= sent_bytes
        header, _ = client.receive_reply()
    assert header.status == Status.UNVERIFIED_ADDRESS
    assert worker.exchange_message(client, **retry)[1] == replies[-1]


def test_dropped_requests_and_replies_are_counted(worker):
    client = worker.add_client()
    server_socket = worker.secure_socket.sockets[0]
    server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    with pytest.raises(OSError, match="not connected"):  # Linux still refuses all later sends
        server_socket.shutdown(socket.SHUT_WR)
    for sequence in range(1, 11):
        client.send_release(sequence)
    request_count = worker.serve_requests()
    assert 0 < request_count < 10
    assert worker.secure_socket.take_drop_counts() == (10 - request_count, request_count)
    assert worker.secure_socket.take_drop_counts() == (0, 0)


def test_only_a_later_grant_of_the_same_run_raises_the_covered_total(worker):
    client, sign_statement = worker.add_client(), worker.signer.sign_statement
    valid_grant = sign_statement(Grant("camera-0", 1, 20 * COST))
    cases = [
        (Signed(valid_grant.body, bytes(64)), 10),
        (sign_statement(Grant("camera-1", 1, 20 * COST)), 10),
        (sign_statement(Grant("camera-0", 0, 20 * COST)), 10),
        ("not a grant", 10),
        (valid_grant, 20),
        (sign_statement(Grant("camera-0", 1, 15 * COST)), 20),
    ]
    for grant, expected_count in cases:
        header, _ = worker.exchange_message(client, 1, encode_message(grant), kind=Kind.HEARTBEAT)
        assert header.covered_total == expected_count * COST


def test_replayed_altered_truncated_and_foreign_datagrams_are_dropped(worker):
    client, other_client = worker.add_client(0), worker.add_client(1)
    datagram = client.seal_release(1)
    client.socket.send(datagram)
    assert worker.service.serve_batch() == 1
    reply, fresh = client.socket.recv(2000), client.seal_release(2)
    flipped = [
        fresh[:index] + bytes([fresh[index] ^ 1]) + fresh[index + 1 :]
        for index in (0, 1, 2, 3, 6, 11, 20, 80, len(fresh) - 1)
    ]
    truncated = [fresh[:size] for size in (0, 1, 12, 28, 70, len(fresh) - 1)]
    for invalid in (
        datagram,
        reply,
        *flipped,
        *truncated,
        client.seal_message(b"\x01"),
        client.seal_message(bytes(5000)),
    ):
        other_client.socket.send(invalid)
    assert worker.service.serve_batch() == 0
    client.socket.send(fresh)
    assert worker.service.serve_batch() == 1


def test_random_authentic_requests_are_all_answered(worker):
    client, random = worker.add_client(), np.random.default_rng(0)
    for sequence in range(1, 150):
        fields = {
            name: int(random.integers(limit, dtype=np.uint64))
            for name, limit in (("cost", 2**16), ("timestamp_ms", 2**32))
            if random.random() < 0.5
        }
        worker.table.records["covered_total"][0] = 2**40
        body = random.bytes(random.choice([0, 30, PAYLOAD_SIZE]))
        header, _ = worker.exchange_message(client, sequence, body, **{"cumulative_spend": sequence * COST} | fields)
        assert header.sequence == sequence


def test_flooding_device_is_limited_and_others_are_served(worker):
    flooding_client, client = worker.add_client(0), worker.add_client(1)
    for _ in range(admission.FLOOD_REQUEST_COUNT // 50 + 1):
        for _ in range(50):
            flooding_client.send_release(1)
        worker.serve_requests()
    assert worker.service.status_counts[Status.OK] <= admission.MAX_REQUEST_COUNT
    assert worker.service.flooding_session_ids == {0}
    assert worker.exchange_message(client, 1)[0].status == Status.OK


def test_release_without_remaining_time_enters_the_feed_once(worker):
    client = worker.add_client()
    worker.take_watched_frames()
    for sequence in (1, 1, 2, 1, 4, 3, 3, 4):
        assert worker.exchange_message(client, sequence, remaining_ms=0)[0].status == Status.OK
    worker.feed.close_sessions([0])
    assert sorted(frame.sequence for frame in worker.take_watched_frames()) == [1, 2, 3, 4]


def test_release_without_an_epoch_is_answered_and_does_not_enter_the_feed(worker):
    client = worker.add_client()
    worker.take_watched_frames()
    replies = [worker.exchange_message(client, index, session_epoch=2 * (index > 6))[1] for index in range(1, 10)]
    assert replies == compute_expected_replies(range(1, 10))
    assert worker.service.promoted_session_ids == [0]
    worker.feed.close_sessions([0])
    assert [frame.sequence for frame in worker.take_watched_frames()] == [7, 8, 9]


def test_one_batch_serves_each_release_with_the_classes_of_its_own_version(worker):
    client, versions = worker.add_client(), [1, 1, 2, 2, 3, 3, 3, 3, 3, 3]
    worker.service.add_model(LoadModel(2, 12, SPEC))
    worker.service.add_model(LoadModel(3, 13, msgspec.structs.replace(SPEC, class_names=SPEC.class_names[::-1])))
    worker.take_watched_frames()
    for sequence, version in enumerate(versions, start=1):
        client.send_release(sequence, digest_prefix=10 + version)
    assert worker.serve_requests() == len(versions)
    worker.feed.close_sessions([0])
    frames = worker.take_watched_frames()
    assert [frame.model_version for frame in frames] == versions
    assert [frames[index].tracks[0].class_name for index in (3, 9)] == ["pedestrian", "vehicle"]


def test_timestamps_wrap_around(worker):
    client = worker.add_client()
    timestamps_ms = (67 * np.arange(-3, 4) % datagrams.TIMESTAMP_MODULUS).tolist()
    replies = [worker.exchange_message(client, 1 + index, timestamp_ms=timestamps_ms[index])[1] for index in range(7)]
    assert replies == compute_expected_replies(range(1, 8))
