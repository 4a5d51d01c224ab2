"""Runs the head and the feed before a worker's first datagram, which compiles them and measures their speed."""

import time

import numpy as np

from dpsplit.counts.reporting.exchange import Releases
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH
from dpsplit.detector.spec import DEFAULT_LOG_ASPECTS, ModelSpec
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.privacy.release import create_release
from dpsplit.protocol.messages import CameraDescription

_SESSION_COUNT, _FRAME_COUNT = 64, 16
_SPEC = ModelSpec(class_names=("a", "b", "c"), priority_class=None, log_aspects=DEFAULT_LOG_ASPECTS)
_CAMERA = CameraDescription(FRAME_WIDTH, FRAME_HEIGHT, 1.0, FRAME_RATE_HZ, DEFAULT_PROFILE_NAME, "0")


def measure_head_duration_s() -> float:
    """Return the CPU time for one release of decoys at the default profile's cap."""
    time_s, cost, durations_s = 0.0, get_profile(DEFAULT_PROFILE_NAME).cap, []
    feed, session_ids = WorkerFeed(lambda: time_s, _SESSION_COUNT), np.arange(_SESSION_COUNT)
    content = b"".join(create_release(None, cost=cost, layout=_SPEC.layout).payload for _ in session_ids)
    payloads = np.frombuffer(content, np.uint8).reshape(_SESSION_COUNT, -1)
    for session_id in session_ids.tolist():
        feed.open_session(session_id, "camera", 1, _CAMERA)
        feed.start_stream(session_id, 1)
    for sequence in range(1, _FRAME_COUNT + 1):
        values = sequence, 1000 * sequence // FRAME_RATE_HZ, cost, 1
        sequences, timestamps_ms, costs, versions = (np.full(_SESSION_COUNT, value) for value in values)
        releases = Releases(
            session_ids, sequences, timestamps_ms, costs, versions, versions > 0, np.roll(payloads, sequence, 0)
        )
        start_s = time.thread_time()
        feed.process_releases(releases, _SPEC)
        durations_s.append(time.thread_time() - start_s)
    time_s += 60
    feed.close_sessions(session_ids.tolist())
    return float(np.median(durations_s)) / _SESSION_COUNT
