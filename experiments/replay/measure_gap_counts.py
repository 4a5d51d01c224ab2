"""Counts real videos' releases without a gap, and then the same payloads with gaps that are replayed.

    PYTHONPATH=benchmarks python experiments/replay/measure_gap_counts.py DATA_DIRECTORY

A variant's figure is its count's difference from the uninterrupted one, in seconds of counts per gap.
"""

import sqlite3
import sys
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec import structs
from replay import load_recordings

from dpsplit.detector.model import load_packaged_model
from dpsplit.device import release_log
from dpsplit.device.pending_slot import PendingSlot
from dpsplit.edge.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate, Releases, SegmentJob
from dpsplit.edge.reporting.report_builder import ReportBuilder
from dpsplit.edge.reporting.segment_tracker import SegmentTracker
from dpsplit.edge.reporting.worker_feed import WorkerFeed
from dpsplit.evaluation.pipeline import release_observations
from dpsplit.feed.crossing_claims import CrossingClaims
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import get_shape_names
from dpsplit.protocol.messages import CameraDescription

NAMES = ["pets", "bridge", "freeway", "motorway", "shopfront", "highway"]
COST = 32_000
START_S = 6000.0
GAP_S = 33
SPEC = load_packaged_model().spec
TRACKER = SegmentTracker()
VARIANTS = {
    "default": {"_SEGMENT_S": release_log._SEGMENT_S},
    "warm-up 1 s": {"_WARM_UP_S": 1.0},
    "warm-up 15 s": {"_WARM_UP_S": 15.0, "_RING_S": 60.0},
    "segments of 3 s": {"_SEGMENT_S": 3.0},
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
    outputs += [
        TRACKER.track_segment(SegmentJob(item, 1, camera, layout, 0, {0: 1}, {1: SPEC})) for item in log.segments
    ]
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


def main():
    totals = dict.fromkeys(VARIANTS, 0.0)
    for name, recording in load_recordings(load_packaged_model(), NAMES, Path(sys.argv[1])).items():
        fps = recording.view.fps
        differences = {variant: [] for variant in VARIANTS}
        rates = []
        length = round(min(GAP_S * fps, len(recording.observations) - 20 * fps))
        for start in np.linspace(8 * fps, len(recording.observations) - length - 8 * fps, 16).astype(int).tolist():
            payloads = release_observations(recording.observations, layout=SPEC.layout, cost=COST).rows
            expected_count = len(count_crossings(recording, payloads, range(-2, -1)))
            rates.append(expected_count * fps / len(payloads))
            for variant, values in VARIANTS.items():
                with mock.patch.multiple(release_log, **values):
                    count = len(count_crossings(recording, payloads, range(start, start + length)))
                differences[variant].append(count - expected_count)
        errors_s = {variant: round(np.mean(items) / np.mean(rates), 2) for variant, items in differences.items()}
        print(
            name,
            f"{np.mean(rates):.2f} crossings/s",
            {key: float(value) for key, value in errors_s.items()},
            flush=True,
        )
        totals = {variant: totals[variant] + errors_s[variant] / len(NAMES) for variant in VARIANTS}
    print("mean", {variant: round(float(value), 2) for variant, value in totals.items()})


if __name__ == "__main__":
    main()
