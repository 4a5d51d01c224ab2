"""Counts real videos' releases without a gap, and then the same payloads with gaps that are replayed.

    PYTHONPATH=benchmarks python experiments/replay/measure_gap_counts.py DATA_DIRECTORY GAP_S [NAME]...

A variant's figure is its count's difference from the uninterrupted one, in percent of the gap's counts. It
is followed by the parts before and after the end of the gap. The product has no variant but the first.
"""

import math
import sqlite3
import sys
from pathlib import Path
from typing import NamedTuple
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
from dpsplit.protocol import replay_messages
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import get_shape_names
from dpsplit.protocol.messages import CameraDescription
from dpsplit.tools.evaluation.pipeline import release_observations

NAMES = sys.argv[3:] or ["pets", "bridge", "freeway", "motorway", "shopfront", "highway"]
COST = 32_000
START_S = 6000.0
GAP_S = float(sys.argv[2])
TRIAL_COUNT = math.ceil(1200 / GAP_S)
SPEC = load_packaged_model().spec


class Variant(NamedTuple):
    warm_up_s: float = release_log._WARM_UP_S
    handover_s: float = replay_messages._HANDOVER_S
    keeps_prior: bool = False  # the replay and the new session start with the scene prior of the old session


VARIANTS = {
    "default": Variant(),
    "prior": Variant(keeps_prior=True),
    "warm-up 30 s": Variant(warm_up_s=30),
    "handover 10 s": Variant(handover_s=10),
    "both": Variant(warm_up_s=30, handover_s=10),
}


def count_crossings(recording, payloads, gap, *, keeps_prior=False):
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
    prior = None
    for sequence in range(1, len(payloads)):
        time_s = START_S + sequence / fps
        slot.sequence = sequence
        slot.cost = COST
        slot.timestamp_ms = round(1000 * sequence / fps)
        log.add_release(slot, payloads.shape[1], time_s, sequence not in gap)[:] = payloads[sequence]
        if sequence == gap.start:
            prior = feed.copy_prior(0) if keeps_prior else None
            feed.close_sessions([0])
        if sequence in (1, gap.stop):
            feed.open_session(0, "camera", 1, structs.replace(camera, is_in_gap=log.is_unanswered))
            feed.set_prior(0, prior)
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
    tracker._priors["camera", 1] = prior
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
    """The video loops. Each gap follows at least 60 s of it, and 60 s follow the gap."""
    fps = recording.view.fps
    loop = recording.observations[recording.first_index :]
    differences = dict.fromkeys(VARIANTS, 0)
    gap_count = 0
    for start in np.linspace(60 * fps, 60 * fps + len(loop), TRIAL_COUNT, endpoint=False).astype(int).tolist():
        gap = range(start, start + round(GAP_S * fps))
        observations = [loop[index % len(loop)] for index in range(gap.stop + round(60 * fps))]
        payloads = release_observations(observations, layout=SPEC.layout, cost=COST).rows
        sequences = count_crossings(recording, payloads, range(-2, -1))
        bins = [0, gap.stop, len(payloads)]
        gap_count += sum(sequence in gap for sequence in sequences)
        for variant_name, variant in VARIANTS.items():
            with (
                mock.patch.multiple(release_log, _WARM_UP_S=variant.warm_up_s, _RING_S=variant.warm_up_s + 40),
                mock.patch.object(replay_messages, "_HANDOVER_S", variant.handover_s),
            ):
                counted = count_crossings(recording, payloads, gap, keeps_prior=variant.keeps_prior)
            differences[variant_name] += np.histogram(counted, bins)[0] - np.histogram(sequences, bins)[0]
    errors = {
        variant_name: (100 * np.array([parts.sum(), *parts]) / gap_count).round(1).tolist()
        for variant_name, parts in differences.items()
    }
    print(name, f"{gap_count} crossings in gaps", errors, flush=True)


if __name__ == "__main__":
    for item in load_recordings(load_packaged_model(), NAMES, Path(sys.argv[1])).items():
        measure_camera(*item)
