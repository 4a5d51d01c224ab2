"""The order of service, on a simulated clock. The head takes 1 ms per frame, so a chunk has two releases."""

import math
import select

import pytest

from dpsplit.edge.load import OVERLOAD_WAIT_S
from dpsplit.protocol.datagrams import FEED_DEADLINE_S, Status
from tests.edge.test_detection import clock, compute_expected_replies, worker  # noqa: F401

FRAME_DURATION_S = 0.001


class Edge:
    def __init__(self, worker, clock):  # noqa: F811
        self.worker = worker
        self.clock = clock
        self.replies = []  # the client's index, the header and the body, in the order of the chunks
        worker.service.load.frame_duration_s = FRAME_DURATION_S

    def add_clients(self, count, **options):
        return [self.worker.add_client(len(self.worker.clients), covered_count=1000, **options) for _ in range(count)]

    def serve_chunk(self):
        self.worker.service.serve_batch()
        self.clock.now_s += 2 * FRAME_DURATION_S
        for index, client in enumerate(self.worker.clients):
            while select.select([client.socket], [], [], 0)[0]:
                self.replies.append((index, *client.receive_reply()))

    def serve_queue(self):
        self.serve_chunk()
        while self.worker.service.waiting_count:
            self.serve_chunk()

    def list_headers(self, client_index):
        return [header for index, header, _ in self.replies if index == client_index]


@pytest.fixture
def edge(worker, clock):  # noqa: F811
    return Edge(worker, clock)


def test_own_district_goes_first_then_guests_then_late_releases(edge):
    late_clients = edge.add_clients(2)
    guests = edge.add_clients(2, is_from_other_district=True)
    for client in late_clients + guests + edge.add_clients(2):
        client.send_release(1, remaining_ms=0 if client in late_clients else 100)
    edge.serve_queue()
    assert [(index, header.status) for index, header, _ in edge.replies] == [(i, Status.OK) for i in (4, 5, 2, 3, 0, 1)]


def test_burst_of_a_stalled_link_delays_no_other_camera(edge):
    stalled_client, client = edge.add_clients(2)
    stalled_client.send_release(1, remaining_ms=60)
    edge.serve_queue()
    edge.clock.now_s += 1
    for sequence in range(2, 17):
        stalled_client.send_release(sequence, remaining_ms=60)
    client.send_release(1, remaining_ms=60)
    edge.serve_queue()
    assert edge.list_headers(1)[0].edge_latency_ms == 0
    assert [body for index, _, body in edge.replies if index == 0] == compute_expected_replies(range(1, 17))


def test_timely_release_passes_its_backlog_on_a_saturated_worker(edge):
    (client,) = edge.add_clients(1)
    edge.worker.service.load._saturated_until_s = math.inf
    for sequence in range(1, 61):
        client.send_release(sequence, remaining_ms=40 * (sequence == 60))
    edge.serve_queue()
    headers = {header.sequence: header for header in edge.list_headers(0)}
    served_sequences = [header.sequence for header in headers.values() if header.status == Status.OK]
    assert served_sequences == [*range(1, len(served_sequences)), 60]
    assert headers[60].edge_latency_ms < 40
    assert len(headers) == 60 and {header.status for header in headers.values()} == {Status.OK, Status.DEADLINE}
    assert [body for _, header, body in edge.replies if header.status == Status.OK] == compute_expected_replies(
        served_sequences
    )


def test_backlog_is_served_whole_although_its_newest_release_becomes_late(edge):
    (client,) = edge.add_clients(1)
    for sequence in range(1, 61):
        client.send_release(sequence, remaining_ms=40 * (sequence == 60))
    edge.serve_queue()
    assert [header.status for header in edge.list_headers(0)] == [Status.OK] * 60
    assert [body for _, _, body in edge.replies] == compute_expected_replies(range(1, 61))


@pytest.mark.parametrize("is_from_other_district", [False, True])
def test_short_backlog_goes_before_the_backlogs_of_a_stall(edge, is_from_other_district):
    stalled_client, client = edge.add_clients(2, is_from_other_district=is_from_other_district)
    for sequence in range(1, 61):
        stalled_client.send_release(sequence, remaining_ms=0)
    for sequence, remaining_ms in enumerate([60, 0, 60], 1):
        client.send_release(sequence, remaining_ms=remaining_ms, timestamp_ms=remaining_ms)
    edge.serve_queue()
    assert [(header.sequence, header.status) for header in edge.list_headers(1)] == [(i, Status.OK) for i in (1, 2, 3)]
    assert max(header.edge_latency_ms for header in edge.list_headers(1)) <= 2


def test_interleaved_backlogs_end_one_after_another(edge):
    edge.worker.service.load.frame_duration_s = 0.002 / 7.5  # a chunk has eight releases
    clients = edge.add_clients(3)
    for sequence in range(1, 9):
        for client in clients:
            client.send_release(sequence, remaining_ms=0)
    edge.serve_queue()
    assert [index for index, _, _ in edge.replies] == [0] * 8 + [1] * 8 + [2] * 8


def test_stall_of_a_third_of_the_cameras_loses_no_release_and_delays_no_other_camera(edge):
    """Every 20th chunk's time brings one release of each of 30 cameras, which is a load of 75%."""
    clients = edge.add_clients(30)
    for step in range(1000):
        sequence, phase = divmod(step, 20)
        for index in range(phase, len(clients), 20):
            is_stalled = index % 3 == 0
            first_sequence = 2 if is_stalled and sequence == 12 else sequence
            if not (is_stalled and 2 <= sequence < 12):
                for held_sequence in range(first_sequence, sequence + 1):
                    clients[index].send_release(held_sequence + 1, remaining_ms=60, timestamp_ms=40 * held_sequence)
        edge.serve_chunk()
    edge.serve_queue()
    assert [header.status for _, header, _ in edge.replies] == [Status.OK] * 30 * 50
    assert max(header.edge_latency_ms for index, header, _ in edge.replies if index % 3) <= 4


def test_overload_behind_backlogs_is_refused_before_the_feed_deadline(edge):
    """Each chunk's time brings three releases, and every camera starts with a backlog."""
    clients = edge.add_clients(12)
    for client in clients:
        for sequence in range(1, 11):
            client.send_release(sequence, remaining_ms=0, timestamp_ms=0)
    for step in range(250):
        for client in clients[step % 4 :: 4]:
            client.send_release(11 + step // 4, remaining_ms=60, timestamp_ms=60 + 2 * step)
        edge.serve_chunk()
    assert Status.OVERLOADED in {header.status for _, header, _ in edge.replies}


def test_late_releases_are_refused_in_parts_after_the_feed_deadline(edge):
    (client,) = edge.add_clients(1)
    for sequence in range(1, 21):
        client.send_release(sequence, remaining_ms=0)
    edge.serve_chunk()
    edge.clock.now_s += FEED_DEADLINE_S
    edge.serve_chunk()
    assert len(edge.replies) == 6
    edge.serve_queue()
    assert [header.status for header in edge.list_headers(0)] == [Status.OK] * 2 + [Status.DEADLINE] * 18


def test_overload_is_refused_early_and_spares_the_own_district(edge):
    """Each chunk's time brings one release of the own district and three of guests."""
    clients = edge.add_clients(3, is_from_other_district=True) + edge.add_clients(1)
    for sequence in range(1, 151):
        if sequence == 100:
            edge.replies.clear()
        for client in clients:
            client.send_release(sequence, remaining_ms=80, timestamp_ms=2 * sequence)
        edge.serve_chunk()
    headers = [header for _, header, _ in edge.replies]
    assert max(header.edge_latency_ms for header in headers) <= 1000 * OVERLOAD_WAIT_S + 2
    assert {header.status for header in headers} == {Status.OK, Status.OVERLOADED}
    assert sum(header.status == Status.OK for header in headers) == 2 * 51
    assert [header.status for header in edge.list_headers(3)] == [Status.OK] * 51


def test_cameras_in_phase_are_all_served(edge):
    clients = edge.add_clients(60)
    for sequence in range(1, 6):
        for client in clients:
            client.send_release(sequence, remaining_ms=70)
        edge.serve_queue()
        edge.clock.now_s += 0.007
    assert [header.status for _, header, _ in edge.replies] == [Status.OK] * 300


def test_queued_release_is_not_answered_under_the_next_key_of_its_identifier(edge):
    (client,) = edge.add_clients(1)
    for sequence in range(1, 5):
        client.send_release(sequence)
    edge.serve_chunk()
    edge.worker.add_client(0).send_release(7)
    edge.serve_queue()
    assert [(index, header.sequence) for index, header, _ in edge.replies] == [(0, 1), (0, 2), (1, 7)]
    assert edge.replies[-1][2] == compute_expected_replies([7])[0]


def test_saturated_worker_refuses_as_overloaded_what_has_expired_in_its_queue(edge):
    clients = edge.add_clients(8)
    for client in clients:
        client.send_release(1, remaining_ms=40 * (client is not clients[-1]))
    edge.serve_chunk()
    edge.clock.now_s += 0.05
    edge.worker.service.load._saturated_until_s = math.inf
    for _ in range(6):
        for client in edge.add_clients(2):
            client.send_release(1, remaining_ms=40)
        edge.serve_chunk()
    statuses = [edge.list_headers(index)[0].status for index in range(8)]
    assert statuses == [Status.OK] * 2 + [Status.OVERLOADED] * 5 + [Status.DEADLINE]


def test_saturated_worker_drains_a_long_queue_of_late_releases(edge):
    timely_clients = edge.add_clients(2)
    for client in edge.add_clients(4):
        for sequence in range(1, 81):
            client.send_release(sequence, remaining_ms=0)
    edge.worker.service.load._saturated_until_s = math.inf
    for sequence in range(1, 41):
        for client in timely_clients:
            client.send_release(sequence, remaining_ms=80, timestamp_ms=2 * sequence)
        edge.serve_chunk()
    assert edge.worker.service.waiting_count < 40
    assert [header.status for header in edge.list_headers(0)] == [Status.OK] * 40
