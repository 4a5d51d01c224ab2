"""The packets of a whole cluster, etcd's included, hold no canary and no clean value. One device leaks as a control."""

import tomllib

import numpy as np
import pytest

from dpsplit.privacy.layout import get_layout
from dpsplit.privacy.release import encode_payload
from dpsplit.protocol.datagrams import REQUEST_STRUCT
from dpsplit.tools.audit.canary import find_canary
from dpsplit.tools.simulation.checker.device_history import load_device_history
from dpsplit.tools.simulation.checker.summary import Summary
from dpsplit.tools.simulation.fleet import Fleet
from dpsplit.tools.simulation.history import read_run_record
from dpsplit.tools.simulation.history_frames import compute_body_digest
from dpsplit.tools.simulation.recorded_events import ReleaseSampled, UploadRecorded
from dpsplit.tools.simulation.scenario import Scenario
from tests.support.packet_capture import can_capture, capture_simulation, decrypt_connections, decrypt_datagrams

pytestmark = [
    pytest.mark.cluster,
    pytest.mark.skipif(not can_capture(), reason="needs tshark, etcd and unprivileged network namespaces"),
]

SCENARIO = """
seed = 1
duration_s = 30
[cluster]
store = "etcd"
round_interval_s = 20
[fleet]
device_count = 220
devices_per_process = 11
precomputed_fraction = 0.8
fps = 1
# etcd logs no TLS keys. With this fault, its peer traffic passes through relays that end TLS and do log them.
[[faults]]
at_s = 1
action = "partition"
role = "store"
index = 2
duration_s = 0.1
"""
# This kind of device has clean cells in its releases, however many frames a busy machine skips.
LEAKING_DEVICE_ID = next(
    device.device_id
    for device in Fleet(Scenario.model_validate(tomllib.loads(SCENARIO))).devices
    if device.is_moving and device.is_precomputed
)
FRAGMENT_BYTES = 32
EXPECTED_LINKS = {
    frozenset(link.split())
    for link in (
        *("device edge", "device accountant", "edge accountant", "edge coordinator", "coordinator aggregation_helper"),
        *("accountant store", "coordinator store", "store"),
    )
}
ROLE_NAMES = frozenset().union(*EXPECTED_LINKS)


class FragmentIndex:
    """Finds any of many fragments at any offset, by their first 8 bytes."""

    def __init__(self, contents):
        starts = [(content, offset) for content in contents for offset in range(0, min(len(content), 4096), 256)]
        fragments = {content[offset : offset + FRAGMENT_BYTES] for content, offset in starts}
        # A nearly constant fragment, as of an empty update, would match unrelated bytes.
        self.fragments = {item for item in fragments if len(set(item)) >= 8 and len(set(item[:8])) >= 3}
        self._prefixes = np.unique(np.frombuffer(b"".join(item[:8] for item in self.fragments), np.uint64))
        self._is_hash_used = np.zeros(2**24, bool)
        self._is_hash_used[self._hash_words(self._prefixes)] = True

    def _hash_words(self, words):
        return (words * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(40)).astype(np.intp)

    def contains_fragment(self, data):
        words = np.ndarray(max(len(data) - 7, 0), np.uint64, data, strides=1)
        offsets = self._is_hash_used[self._hash_words(words)].nonzero()[0]
        return any(data[offset : offset + FRAGMENT_BYTES] in self.fragments for offset in offsets.tolist())


def encode_clean_values(histories):
    """Yield the recorded pixels, boxes, cells and updates, as a program would plausibly serialise them."""
    for history in histories:
        arrays = []
        for _, sample in history.list_events(ReleaseSampled):
            arrays += [array for array in (sample.clean_cells, sample.candidates) if array is not None]
            if sample.clean_cells is not None:
                layout = get_layout(sample.log_aspects)
                cell_indexes = np.unique(sample.clean_cells[sample.clean_cells < layout.cell_count]).astype(np.intp)
                yield encode_payload(cell_indexes, layout.get_level(sample.cost))
            if sample.pixels is not None:
                yield sample.pixels[20].tobytes()
        for _, upload in history.list_events(UploadRecorded):
            arrays += [upload.clipped_update, upload.noised_update]
        yield from (array.astype(dtype).tobytes() for array in arrays for dtype in ("<i2", "<i4", "<i8", "<f4", "<f8"))


def test_only_the_leaking_devices_packets_hold_canaries_or_clean_values(tmp_path):
    capture_simulation(tmp_path, SCENARIO, leaking_device_id=LEAKING_DEVICE_ID)
    connections = decrypt_connections(tmp_path)
    datagrams = decrypt_datagrams(tmp_path)
    run_record = read_run_record(tmp_path / "output/history")
    histories = [
        load_device_history(tmp_path / "output/history", device, run_record, Summary()) for device in run_record.devices
    ]
    index = FragmentIndex(list(encode_clean_values(histories)))

    messages = [("tls", item, bytes(stream)) for item in connections for stream in item.streams.values()]
    messages += [("datagram", item.connection, item.plaintext) for item in datagrams]
    links = {frozenset(item.names & ROLE_NAMES) for _, item, content in messages if content}
    assert links >= EXPECTED_LINKS
    for marker in (b"POST /v3/send_upload", b"GET /raft/stream/msgapp", b"accounts/camera-"):
        assert any(marker in content for _, _, content in messages), marker

    findings = set()
    for transport, connection, content in messages:
        sender = "control" if LEAKING_DEVICE_ID in connection.names else tuple(sorted(connection.names))
        if find_canary(content):
            findings.add((sender, transport, "canary"))
        if index.contains_fragment(content):
            findings.add((sender, transport, "clean value"))
    assert findings == {
        ("control", "tls", "canary"),
        ("control", "datagram", "canary"),
        ("control", "datagram", "clean value"),
    }

    # The recorder saw every datagram that any device other than the control sent.
    recorded_digests = {
        digest for history in histories for run in history.runs for digest in run.requests["body_digest"].tolist()
    }
    captured_digests = {
        compute_body_digest(item.plaintext[REQUEST_STRUCT.size :])
        for item in datagrams
        if item.is_from_device and not item.is_call and LEAKING_DEVICE_ID not in item.connection.names
    }
    assert len(captured_digests) > len(histories)
    assert captured_digests <= recorded_digests
