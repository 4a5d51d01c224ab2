"""CPU time that the cameras' timeliness adds to an edge and a feed service: `python -m benchmarks.timeliness_cost`.

Each figure is the least of several repetitions, in microseconds per camera and second. A worker updates its streams
once a second, and each stream is reported every 5 s. The work for each frame is part of `benchmarks/edge_stages.py`.
"""

import argparse
import itertools
import json
import time

from dpsplit.counts.feed.cameras import CameraTable
from dpsplit.counts.reporting.session_outcomes import SessionOutcomes
from dpsplit.counts.reporting.stream_totals import TOTALS_DTYPE
from dpsplit.edge.sessions import SessionTable
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.feed_messages import LIVENESS_INTERVAL_S, StreamLiveness
from dpsplit.protocol.timeliness import Timeliness

import numpy as np
from tests.support.camera_description import CAMERA

REPEAT_COUNT = 15


def measure_time_us(function, camera_count):
    durations_s = []
    for _ in range(REPEAT_COUNT):
        start_s = time.thread_time()
        function()
        durations_s.append(time.thread_time() - start_s)
    return round(1e6 * min(durations_s) / camera_count / LIVENESS_INTERVAL_S, 3)


def measure_worker(session_count):
    outcomes = SessionOutcomes(session_count)
    records = SessionTable().records
    totals = np.zeros(session_count, TOTALS_DTYPE)
    session_ids = np.arange(session_count)
    times_s = itertools.count()
    for session_id in range(session_count):
        outcomes.start_stream(session_id, CAMERA)

    def run_interval():
        for _ in range(LIVENESS_INTERVAL_S):
            records["outcome_counts"][:session_count] += np.uint16([14, 1, 0, 0])
            outcomes.update_streams(session_ids, records, totals, next(times_s))
        outcomes.list_timeliness(session_ids)
        outcomes.list_networks(session_ids)

    return measure_time_us(run_interval, session_count)


def measure_liveness(camera_count, *fields):
    """Return the cost of one hop's encoding and decoding, that of a service's table, and the size of a stream."""
    streams = [
        StreamLiveness(f"camera-{index:06}", 2**62, 1e9, 1e9, 15.0, 1, "clear", "", False, 1.5, 15.0, *fields)
        for index in range(camera_count)
    ]
    table = CameraTable({}, 1e9 - 60)
    times_s = itertools.count(1e9)
    for time_s in range(-60, 0):  # a service visits every camera in each pass while it starts
        table.update_alerts(1e9 + time_s)

    def update_table():
        pass_times_s = list(itertools.islice(times_s, LIVENESS_INTERVAL_S))
        for stream in streams:
            stream.time_s = stream.last_release_time_s = pass_times_s[0]
            table.add_stream("edge-0", stream, stream.time_s)
        for time_s in pass_times_s:
            table.update_alerts(time_s)

    return {
        "hop_us": measure_time_us(lambda: decode_message(encode_message(streams), list[StreamLiveness]), camera_count),
        "table_us": measure_time_us(update_table, camera_count),
        "size_bytes": len(encode_message(streams[0])),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--session-count", type=int, default=850, help="of one worker")
    parser.add_argument("--camera-count", type=int, default=25_000, help="of one feed service")
    arguments = parser.parse_args()
    report = {
        "worker_us": measure_worker(arguments.session_count),
        "without_timeliness": measure_liveness(arguments.camera_count),
        "healthy": measure_liveness(arguments.camera_count, Timeliness(330, 1, 0, 1, 80, None), "large"),
        "all_late": measure_liveness(arguments.camera_count, Timeliness(30, 300, 0, 1, 180, "link"), "large"),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
