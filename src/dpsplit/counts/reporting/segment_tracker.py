"""Tracks and counts a replayed segment, as a worker would have done at its releases' own times."""

import itertools
import os
from typing import TypeVar

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from dpsplit.common.child_process import ParentConnection
from dpsplit.counts.reporting.exchange import (
    Crossing,
    FeedCommand,
    FeedOutput,
    ObjectEvent,
    Releases,
    SegmentJob,
    Summaries,
)
from dpsplit.counts.reporting.stream_totals import SUMMARY_INTERVAL_S
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.counts.tracking.compilation import Array
from dpsplit.detector.spec import ModelSpec
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import REPLAY_EPOCH

_SESSION_ID = 0
_SESSION_IDS = np.array([_SESSION_ID], np.intp)
_MAX_SILENCE_S = 2.0
_MAX_PRIOR_COUNT = 4096

_Item = TypeVar("_Item", Crossing, ObjectEvent)


class SegmentTracker:
    """A segment needs no other. It starts with the scene prior of its camera's previous one, if this edge had that."""

    def __init__(self) -> None:
        self._time_s = 0.0
        self._feed = WorkerFeed(lambda: self._time_s, session_count=1)
        self._priors: dict[tuple[str, int], Array] = {}  # by device and incarnation, the most recent one last
        self._specs: dict[ModelSpec, ModelSpec] = {}

    def track_segment(self, job: SegmentJob) -> FeedOutput:
        """Return the crossings, events and summaries of the counted range."""
        segment = job.segment
        records = segment.read_releases()
        times_s = records["time_s"] + job.time_offset_s
        releases = _build_releases(job, records)
        is_counted = releases.sequences >= segment.first_counted_sequence
        is_counted &= releases.sequences <= segment.last_counted_sequence
        camera = structs.replace(job.camera, is_in_gap=False)
        self._time_s = float(times_s[0])
        self._feed.run_command(FeedCommand(0.0))
        self._feed.open_session(_SESSION_ID, job.layout.device_id, job.incarnation, camera)
        prior_key = job.layout.device_id, job.incarnation
        self._feed.set_prior(_SESSION_ID, self._priors.pop(prior_key, None))
        self._feed.start_stream(_SESSION_ID, epoch=1)
        self._feed.run_command(FeedCommand(0.0, [job.layout]))
        outputs = []
        summaries = Summaries()
        silence_counts = np.cumsum(np.diff(times_s, prepend=times_s[0]) > max(_MAX_SILENCE_S, 3 / job.camera.fps))
        for start, end in _split_rows(is_counted, records["is_sent"], releases.versions, silence_counts):
            self._time_s = float(times_s[start])
            outputs.append(self._take_output())  # it ends the tracks before a silence
            self._run_releases(job, _slice_releases(releases, start, end), times_s[start:end])
            outputs.append(self._take_output())
            for output in outputs[-2:]:
                if is_counted[start] and not records["is_sent"][start]:
                    summaries.extend(output.summaries)
                elif releases.sequences[start] >= segment.first_counted_sequence:  # the tail has the last frames
                    summaries.extend(_remove_samples(output.summaries))
        self._priors[prior_key] = self._feed.copy_prior(_SESSION_ID)
        if len(self._priors) > _MAX_PRIOR_COUNT:
            del self._priors[next(iter(self._priors))]
        self._feed.close_sessions([_SESSION_ID])
        outputs.append(self._take_output())
        crossings = _select_items([item for output in outputs for item in output.crossings], job)
        events = _select_items([item for output in outputs for item in output.events], job)
        for crossing in crossings:
            crossing.first_sequence = max(crossing.first_sequence, segment.first_counted_sequence)
        dated_items: list[Crossing | ObjectEvent] = [*crossings, *events]
        for dated_item in dated_items:
            dated_item.time_s = float(times_s[dated_item.sequence - segment.start_sequence])
            dated_item.minute = int(dated_item.time_s // 60)
            dated_item.session_epoch = REPLAY_EPOCH
        summaries.rows["session_epoch"] = REPLAY_EPOCH
        return FeedOutput([], outputs[-1].class_names, crossings, summaries, [], [], [], events)

    def _run_releases(self, job: SegmentJob, releases: Releases, times_s: NDArray[np.float64]) -> None:
        spec = job.specs[int(releases.versions[0])]
        spec = self._specs.setdefault(spec, spec)  # the feed knows a specification by its identity
        for start, end in _split_rows(times_s // SUMMARY_INTERVAL_S):
            self._time_s = float(times_s[end - 1])
            self._feed.process_releases(_slice_releases(releases, start, end), spec)

    def _take_output(self) -> FeedOutput:
        self._feed.end_summaries()
        return decode_message(self._feed.run_command(FeedCommand(0.0)), FeedOutput)


def _build_releases(job: SegmentJob, records: NDArray[np.void]) -> Releases:
    count = len(records)
    is_used = np.arange(records["size_bytes"].max()) < records["size_bytes"][:, None]
    payloads = np.zeros(is_used.shape, np.uint8)
    payloads[is_used] = np.frombuffer(job.segment.payloads, np.uint8)
    return Releases(
        session_ids=_SESSION_IDS.repeat(count),
        sequences=job.segment.start_sequence + np.arange(count),
        timestamps_ms=records["timestamp_ms"].astype(np.int64),
        costs=records["cost"].astype(np.int64),
        versions=np.array([job.versions[prefix] for prefix in records["digest_prefix"].tolist()], np.int64),
        is_counted=np.ones(count, np.bool_),
        payloads=payloads,
    )


def _slice_releases(releases: Releases, start: int, end: int) -> Releases:
    return Releases._make(column[start:end] for column in releases)


def _split_rows(*columns: NDArray[np.generic]) -> list[tuple[int, int]]:
    """Return the start and the end of each run of rows in which no column changes."""
    is_changed = np.any([column[1:] != column[:-1] for column in columns], axis=0)
    return list(itertools.pairwise([0, *(is_changed.nonzero()[0] + 1).tolist(), len(columns[0])]))


def _select_items(items: list[_Item], job: SegmentJob) -> list[_Item]:
    segment = job.segment
    return [item for item in items if segment.first_counted_sequence <= item.sequence <= segment.last_counted_sequence]


def _remove_samples(summaries: Summaries) -> Summaries:
    """Another stream may add these frames to the mean occupancy. Seconds and maxima can be stored twice."""
    summaries.rows["observed_frame_count"] = 0
    summaries.occupancies["total_count"] = 0
    return summaries


def run_tracker(parent: ParentConnection) -> None:
    """Answer each `SegmentJob`, only in the CPU time that no other process needs.

    The first job loads the compiled code, which would take minutes at that priority on a busy machine.
    """
    tracker = SegmentTracker()
    for job in parent.read_messages():
        parent.send_message(encode_message(tracker.track_segment(job)))
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
