"""Measure one worker's CPU time per frame by stage, beside each stage's floor, and its memory.

The worker runs in this process, on real sockets. Every camera has two lines and a zone, and sends at 15 frames/s on a
simulated clock. A floor is the same work with nothing else in the processor's caches, or the cipher's bulk rate.
"""

import argparse
import collections
import json
import socket
import time

from dpsplit.edge import secure_socket, worker_messages
from dpsplit.edge.batch_socket import BatchSocket
from dpsplit.edge.detection import DetectionService
from dpsplit.edge.reporting.exchange import FeedCommand, LayoutUpdate
from dpsplit.edge.reporting.worker_feed import WorkerFeed
from dpsplit.edge.worker import Worker
from dpsplit.protocol import datagrams
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.feed_messages import REPORT_INTERVAL_S
from dpsplit.protocol.signatures import Trust
from dpsplit.tracking.head import Head

import psutil
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from edge_load.workload import (
    ACTIVITY_SKEWS,
    CAMERA,
    CLIP_COUNT,
    LAYOUT,
    Workload,
    build_workload,
    measure_inference_rate,
)

WARM_UP_FRAME_COUNT = 30
STAGES = {
    "receive_and_send": [(BatchSocket, "receive_batch"), (BatchSocket, "send_batch")],
    "decrypt_and_encrypt": [
        (secure_socket.SecureSocket, "receive_requests"),
        (secure_socket.SecureSocket, "send_replies"),
    ],
    "checks_and_headers": [(DetectionService, "serve_batch")],
    "head": [(Head, "process_releases")],
    "counts_and_reports": [(WorkerFeed, "process_releases"), (Worker, "run_command")],
}


def install_timers(durations_s: collections.Counter) -> None:
    """Add each stage's CPU time, without that of the stages that it calls, to `durations_s`."""
    stack = ["generator"]

    def wrap_method(stage, method):
        def run_timed(*arguments, **options):
            stack.append(stage)
            start_s = time.thread_time()
            result = method(*arguments, **options)
            duration_s = time.thread_time() - start_s
            durations_s[stack.pop()] += duration_s
            durations_s[stack[-1]] -= duration_s
            return result

        return run_timed

    for stage, methods in STAGES.items():
        for owner, name in methods:
            setattr(owner, name, wrap_method(stage, getattr(owner, name)))


def measure_floors(workload: Workload, mean_size_bytes: float) -> dict[str, float]:
    cipher, content, start_s = AESGCM(bytes(32)), bytes(2**16), time.thread_time()
    for _ in range(1000):
        cipher.encrypt(bytes(12), content, None)
    cipher_s = (time.thread_time() - start_s) / 1000 / len(content) * mean_size_bytes
    return {"decrypt_and_encrypt": cipher_s, "head": 1 / measure_inference_rate(workload, 2 * CLIP_COUNT)}


def measure_stages(workload: Workload, camera_count: int, frame_count: int, batch_size: int) -> dict:
    worker = Worker(worker_messages.Start("127.0.0.1", 0, Trust(1, {})))
    time_s, durations_s, size_bytes = 0.0, collections.Counter(), 0
    worker._feed._get_monotonic_time_s = lambda: time_s
    worker.run_command(worker_messages.LoadModel(1, workload.digest_prefix, workload.spec))
    keys = [AESGCM.generate_key(256) for _ in range(camera_count)]
    for index, key in enumerate(keys):
        worker.run_command(worker_messages.AddSession(index, key, f"camera-{index}", 1, 2**60, CAMERA, False, 0))
    ciphers, client = list(map(AESGCM, keys)), socket.socket(type=socket.SOCK_DGRAM)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**22)
    client.settimeout(10)
    client.connect(worker.sockets[0].getsockname())
    layouts = [LayoutUpdate(f"camera-{index}", 1, encode_message(LAYOUT)) for index in range(camera_count)]
    install_timers(durations_s)
    for frame_index in range(WARM_UP_FRAME_COUNT + frame_count):
        if frame_index == WARM_UP_FRAME_COUNT:
            durations_s.clear()
            size_bytes = 0
        for start in range(0, camera_count, batch_size):
            for index in (indexes := range(start, min(start + batch_size, camera_count))):
                header, release = workload.get_release(index, frame_index)
                envelope = datagrams.ENVELOPE_STRUCT.pack(datagrams.PROTOCOL_VERSION, index, frame_index + 1)
                plaintext = datagrams.REQUEST_STRUCT.pack(*header) + release.payload
                size_bytes += client.send(
                    envelope + ciphers[index].encrypt(datagrams.NONCE_PREFIX + envelope, plaintext, None)
                )
            worker.service.serve_batch()
            size_bytes += sum(len(client.recv(datagrams.MAX_DATAGRAM_BYTES)) for _ in indexes)
        worker._table.records["request_count"] = 0
        previous_time_s, time_s = time_s, time_s + 1 / CAMERA.fps
        if frame_index < WARM_UP_FRAME_COUNT or time_s // REPORT_INTERVAL_S > previous_time_s // REPORT_INTERVAL_S:
            command = FeedCommand(0.0, layouts=layouts if frame_index == 0 else [])
            worker.run_command(command)
    release_count, answered_count = camera_count * frame_count, worker.service.status_counts[datagrams.Status.OK]
    if answered_count != camera_count * (WARM_UP_FRAME_COUNT + frame_count):
        raise SystemExit(f"the worker refused releases: {worker.service.status_counts}")
    stages_us = {stage: round(durations_s[stage] / release_count * 1e6, 2) for stage in STAGES}
    resident_mib = round(psutil.Process().memory_info().rss / 2**20)
    floors_s = measure_floors(workload, size_bytes / release_count)
    return {
        "stages_us": stages_us,
        "total_us": round(sum(stages_us.values()), 1),
        "floors_us": {stage: round(floor_s * 1e6, 2) for stage, floor_s in floors_s.items()},
        "datagram_bytes_per_frame": round(size_bytes / release_count),
        "resident_mib": resident_mib,  # with the generator's
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--traffic", choices=ACTIVITY_SKEWS, default="uneven")
    parser.add_argument("--camera-count", type=int, default=1000)
    parser.add_argument("--frame-count", type=int, default=150, help="measured frames per camera")
    parser.add_argument("--batch-size", type=int, default=300, help="releases per batch")
    arguments = parser.parse_args()
    workload = build_workload(arguments.traffic)
    result = measure_stages(workload, arguments.camera_count, arguments.frame_count, arguments.batch_size)
    print(json.dumps(result, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
