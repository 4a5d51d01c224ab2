"""Measure one worker's CPU time per frame by stage, beside each stage's floor, and its memory.

The worker runs in this process, on real sockets. Every camera has two lines and a zone, and sends at 15 frames/s on a
simulated clock. The floors are the system calls alone, the cipher alone under one key, and the head with all of its
state in the processor's caches.
"""

import argparse
import collections
import json
import socket
import time

from dpsplit.counts.reporting.exchange import FeedCommand, LayoutUpdate
from dpsplit.edge import batch_cipher, worker_messages
from dpsplit.edge.batch_socket import MessageBuffers
from dpsplit.edge.worker import Worker
from dpsplit.protocol import datagrams
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.feed_messages import REPORT_INTERVAL_S
from dpsplit.protocol.signatures import Trust

import numba
import numpy as np
import psutil
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from edge_load.workload import (
    CAMERA,
    CLIP_COUNT,
    LAYOUT,
    TRAFFIC_NAMES,
    Workload,
    build_workload,
    measure_inference_rate,
)

WARM_UP_FRAME_COUNT = 30
FLOOR_BATCH_SIZE = 256
FLOOR_BATCH_COUNT = 200
CLIENT_BUFFER_BYTES = 2**22


def install_timers(worker: Worker, spec, durations_s: collections.Counter) -> None:
    """Add each stage's CPU time, without that of the stages that it calls, to `durations_s`."""
    stack = ["generator"]

    def wrap_function(stage, function):
        def run_timed(*arguments):
            stack.append(stage)
            start_s = time.thread_time()
            result = function(*arguments)
            duration_s = time.thread_time() - start_s
            durations_s[stack.pop()] += duration_s
            durations_s[stack[-1]] -= duration_s
            return result

        return run_timed

    for stage, owner, name in (
        ("receive_decrypt_and_schedule", worker.service, "_start_batch"),
        ("encrypt_and_send", worker.service, "_finish_batch"),
        ("counts", worker._feed, "process_chunk"),
        ("reports", worker, "run_command"),
        ("other", worker.service, "serve_batch"),
    ):
        setattr(owner, name, wrap_function(stage, getattr(owner, name)))
    passes = worker._feed._passes[id(spec)]
    worker._feed._passes[id(spec)] = passes._replace(run_head=wrap_function("head", passes.run_head))


def connect_client(address) -> socket.socket:
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CLIENT_BUFFER_BYTES)
    client.settimeout(10)
    client.connect(address)
    return client


def measure_system_calls(size_bytes: int) -> float:
    """Return the CPU seconds to receive one datagram of a full batch, and to send it back."""
    buffers = MessageBuffers()
    buffers.vectors["length"] = size_bytes
    durations_s = []
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CLIENT_BUFFER_BYTES)
        server.bind(("127.0.0.1", 0))
        with connect_client(server.getsockname()) as client:
            for _ in range(FLOOR_BATCH_COUNT):
                for _ in range(FLOOR_BATCH_SIZE):
                    client.send(bytes(size_bytes))
                start_s = time.thread_time()
                count = buffers.receive_rows(server.fileno(), 0, FLOOR_BATCH_SIZE)
                buffers.send_rows(server.fileno(), 0, count)
                durations_s.append((time.thread_time() - start_s) / count)
                for _ in range(count):
                    client.recv(size_bytes)
    return float(np.median(durations_s))


@numba.njit
def encrypt_rows(context, row, size_bytes, count):
    scratch = np.zeros(1, np.int32)
    for _ in range(count):
        batch_cipher.encrypt_row(context, row, size_bytes, scratch)


def measure_cipher(size_bytes: int) -> float:
    """Return the CPU seconds for two messages."""
    arguments = batch_cipher.create_context(bytes(32)), np.zeros(datagrams.MAX_DATAGRAM_BYTES, np.uint8), size_bytes
    encrypt_rows(*arguments, 1)
    start_s = time.thread_time()
    encrypt_rows(*arguments, 2 * FLOOR_BATCH_SIZE * FLOOR_BATCH_COUNT)
    return (time.thread_time() - start_s) / FLOOR_BATCH_SIZE / FLOOR_BATCH_COUNT


def measure_stages(workload: Workload, camera_count: int, frame_count: int, batch_size: int) -> dict:
    worker = Worker(worker_messages.Start("127.0.0.1", 0, Trust(1, {})))
    time_s, durations_s, size_bytes = 0.0, collections.Counter(), 0
    worker._feed._get_monotonic_time_s = lambda: time_s
    worker.run_command(worker_messages.LoadModel(1, workload.digest_prefix, workload.spec))
    keys = [AESGCM.generate_key(256) for _ in range(camera_count)]
    start_s = time.thread_time()
    for index, key in enumerate(keys):
        worker.run_command(worker_messages.AddSession(index, key, f"camera-{index}", 1, 2**60, CAMERA, False, 0))
    opening_duration_s = (time.thread_time() - start_s) / camera_count
    ciphers, client = list(map(AESGCM, keys)), connect_client(worker.sockets[0].getsockname())
    layouts = [LayoutUpdate(f"camera-{index}", 1, encode_message(LAYOUT)) for index in range(camera_count)]
    address_tokens = worker._socket.secure_arrays.peers["address_token"]
    install_timers(worker, workload.spec, durations_s)
    for frame_index in range(WARM_UP_FRAME_COUNT + frame_count):
        if frame_index == WARM_UP_FRAME_COUNT:
            durations_s.clear()
            size_bytes = worker.service.status_counts[:] = 0
        for start in range(0, camera_count, batch_size):
            for index in (indexes := range(start, min(start + batch_size, camera_count))):
                header, release = workload.get_release(index, frame_index)
                header = header._replace(remaining_ms=datagrams.DEADLINE_MS, address_token=address_tokens[index])
                envelope = datagrams.ENVELOPE_STRUCT.pack(datagrams.PROTOCOL_VERSION, index, frame_index + 1)
                plaintext = datagrams.REQUEST_STRUCT.pack(*header) + release.payload
                size_bytes += client.send(
                    envelope + ciphers[index].encrypt(datagrams.NONCE_PREFIX + envelope, plaintext, None)
                )
            worker.service.serve_batch()
            while worker.service.waiting_count:
                worker.service.serve_batch()
            size_bytes += sum(len(client.recv(datagrams.MAX_DATAGRAM_BYTES)) for _ in indexes)
        worker._table.end_rate_window(1 / CAMERA.fps)
        previous_time_s, time_s = time_s, time_s + 1 / CAMERA.fps
        if frame_index < WARM_UP_FRAME_COUNT or time_s // REPORT_INTERVAL_S > previous_time_s // REPORT_INTERVAL_S:
            worker.run_command(FeedCommand(0.0, layouts=layouts if frame_index == 0 else []))
        while worker._feed.has_pending_layouts:
            worker._feed.apply_layouts()
    release_count, answered_count = camera_count * frame_count, worker.service.status_counts[datagrams.Status.OK]
    if answered_count != release_count:
        raise SystemExit(f"the worker refused releases: {worker.service.status_counts}")
    del durations_s["generator"]
    stages_us = {stage: round(duration_s / release_count * 1e6, 2) for stage, duration_s in durations_s.items()}
    resident_mib = round(psutil.Process().memory_info().rss / 2**20)
    datagram_bytes = round(size_bytes / release_count / 2)
    floors_s = {
        "system_calls": measure_system_calls(datagram_bytes),
        "cipher": measure_cipher(datagram_bytes),
        "head": 1 / measure_inference_rate(workload, 2 * CLIP_COUNT),
    }
    return {
        "stages_us": stages_us,
        "total_us": round(sum(stages_us.values()), 1),
        "floors_us": {stage: round(floor_s * 1e6, 2) for stage, floor_s in floors_s.items()},
        "us_per_opened_session": round(opening_duration_s * 1e6),
        "datagram_bytes_per_frame": round(size_bytes / release_count),
        "resident_mib": resident_mib,  # with the generator's
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--traffic", choices=TRAFFIC_NAMES, default="uneven")
    parser.add_argument("--camera-count", type=int, default=1000)
    parser.add_argument("--frame-count", type=int, default=150, help="measured frames per camera")
    parser.add_argument("--batch-size", type=int, default=60, help="releases per batch; the default is those of 4 ms")
    arguments = parser.parse_args()
    workload = build_workload(arguments.traffic)
    result = measure_stages(workload, arguments.camera_count, arguments.frame_count, arguments.batch_size)
    print(json.dumps(result, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
