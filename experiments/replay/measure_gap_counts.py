"""Counts real videos' releases without a gap, and then the same payloads with gaps that are replayed.

    PYTHONPATH=benchmarks python experiments/replay/measure_gap_counts.py DATA_DIRECTORY GAP_S

A variant's figure is its count's difference from the uninterrupted one, in percent of the gap's counts.
"""

import math
import sqlite3
import sys
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec import structs
from replay import load_recordings

from dpsplit.counts.feed.crossing_claims import CrossingClaims
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate, Releases, SegmentJob
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.counts.reporting.segment_tracker import SegmentTracker
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.link import release_log
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import get_shape_names
from dpsplit.protocol.messages import CameraDescription
from dpsplit.tools.evaluation.pipeline import release_observations

NAMES = ["pets", "bridge", "freeway", "motorway", "shopfront", "highway"]
COST = 32_000
START_S = 6000.0
GAP_S = float(sys.argv[2])
TRIAL_COUNT = math.ceil(1200 / GAP_S)
SPEC = load_packaged_model().spec
VARIANTS = {
    "default": {"_SEGMENT_S": release_log._SEGMENT_S},
    "warm-up 5 s": {"_WARM_UP_S": 5.0},
}


def count_crossings(recording, payloads, gap):
    """Return the sequences of the stored crossings. The session ends in the `gap`, and another follows it."""
    letterbox = recording.view.letterbox
    fps = recording.view.fps
    camera = CameraDescription(
        letterbox.source_width, letterbox.source_height, 1.0, fps, "balanced", "1", replays_gaps=True
    )
    layout = LayoutUpdate("camera", 1, encode_message(recording.layout))
    time_s = START_S
    feed = WorkerFeed(lambda: time_s, 1)
    feed.run_command(FeedCommand(0.0))
    log = release_log.ReleaseLog(fps=fps, is_enabled=True)
    log.reserve_payloads(payloads.shape[1])
    slot = PendingSlot(0, 1, 1)
    outputs = []
    for sequence in range(1, len(payloads)):
        time_s = START_S + sequence / fps
        slot.sequence = sequence
        slot.cost = COST
        slot.timestamp_ms = round(1000 * sequence / fps)
        log.add_release(slot, payloads.shape[1], time_s, sequence not in gap)[:] = payloads[sequence]
        if sequence == gap.start:
            feed.close_sessions([0])
        if sequence in (1, gap.stop):
            feed.open_session(0, "camera", 1, structs.replace(camera, is_in_gap=log.is_unanswered))
            feed.start_stream(0, 1 + (sequence > 1))
            outputs.append(decode_message(feed.run_command(FeedCommand(0.0, [layout])), FeedOutput))
        if sequence not in gap:
            columns = (np.array([value]) for value in (0, sequence, slot.timestamp_ms, COST, 1, True))
            feed.process_releases(Releases(*columns, payloads[sequence : sequence + 1]), SPEC)
            log.mark_served(sequence)
        log.seal_segments(is_idle=False)
    log.seal_segments(is_idle=True)
    feed.close_sessions([0])
    outputs.append(decode_message(feed.run_command(FeedCommand(0.0)), FeedOutput))
    tracker = SegmentTracker()
    for segment in log.segments:
        outputs.append(tracker.track_segment(SegmentJob(segment, 1, camera, layout, 0, {0: 1}, {1: SPEC})))
    connection = sqlite3.connect(":memory:")
    connection.executescript(
        "CREATE TABLE claim_log (claims); CREATE TABLE evicted_claims "
        "(device_key, last_incarnation, last_sequence, first_incarnation, first_sequence, minute, claims)"
    )
    claims = CrossingClaims(connection)
    sequences = []
    for output in outputs:
        builder = ReportBuilder({1: get_shape_names(recording.layout)})
        for crossing in output.crossings:
            builder.add_crossing(crossing, output.class_names)
        report = builder.take_report()
        if len(report.crossings):
            is_duplicate = claims.claim_crossings(report, np.full(len(report.streams), claims.get_device_index(1)))
            sequences += report.crossings["sequence"][~is_duplicate].tolist()
    return sequences


def measure_camera(name, recording):
    """The video loops. Each gap follows at least 60 s of it, and 20 s follow the gap."""
    fps = recording.view.fps
    loop = recording.observations[recording.first_index :]
    counts = dict.fromkeys(VARIANTS, 0)
    expected_count = 0
    gap_count = 0
    for start in np.linspace(60 * fps, 60 * fps + len(loop), TRIAL_COUNT, endpoint=False).astype(int).tolist():
        gap = range(start, start + round(GAP_S * fps))
        observations = [loop[index % len(loop)] for index in range(gap.stop + round(20 * fps))]
        payloads = release_observations(observations, layout=SPEC.layout, cost=COST).rows
        sequences = count_crossings(recording, payloads, range(-2, -1))
        expected_count += len(sequences)
        gap_count += sum(sequence in gap for sequence in sequences)
        for variant, values in VARIANTS.items():
            with mock.patch.multiple(release_log, **values):
                counts[variant] += len(count_crossings(recording, payloads, gap))
    errors = {variant: round(100 * (count - expected_count) / gap_count, 1) for variant, count in counts.items()}
    print(name, f"{gap_count} crossings in gaps", errors, flush=True)


if __name__ == "__main__":
    for item in load_recordings(load_packaged_model(), NAMES, Path(sys.argv[1])).items():
        measure_camera(*item)
