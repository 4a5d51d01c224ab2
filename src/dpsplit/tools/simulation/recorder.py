"""Records what one process of a simulation does, for the checker."""

import hashlib
import random
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from dpsplit.common.events import Event
from dpsplit.detector.frames import Boxes
from dpsplit.device.events import CostChosen, ReleaseCreated, ScoresObserved, StatusObserved, UploadCreated
from dpsplit.device.frames import DetectionResult, Frame, Reason
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.protocol.datagrams import get_digest_prefix
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation import recorded_events
from dpsplit.tools.simulation.history import list_process_runs, read_udp_drop_count
from dpsplit.tools.simulation.history_events import EventWriter
from dpsplit.tools.simulation.history_frames import FrameWriter, ReleaseCounter
from dpsplit.tools.simulation.masked_values import compute_checksum, get_high_bytes
from dpsplit.tools.simulation.recorder_network import RecordingNetwork
from dpsplit.transport.network import Network

ACCURACY_SAMPLE_FRACTION = 1 / 8
RELEASE_SAMPLE_INTERVAL = 61  # a prime, so that the samples have every phase of the status cells
# The first devices of a host also record pixels and controller inputs, which are large.
DETAILED_DEVICE_COUNT = 16
_DETAILED_RELEASE_COUNTS = (2, 4, 8, 64, 128, 192, 256, 512)
MAX_CONTROLLER_EVENT_COUNT = 4096
_MAX_PENDING_LABEL_COUNT = 64
_CONTROLLER_EVENT_TYPES = frozenset((CostChosen, ScoresObserved, StatusObserved))


class Recorder:
    """Writes one run of one role instance. Create it after fork. Nothing that it has recorded is lost to SIGKILL."""

    frame_writer: FrameWriter  # only a device has one

    def __init__(
        self,
        history_directory: Path,
        role: Role,
        name: str,
        *,
        is_precomputed: bool = False,
        get_time_s: Callable[[], float] | None = None,
    ) -> None:
        """A precomputed device runs no model, so it records no details and no samples of accuracy.

        `get_time_s` is the clock of the frame path, by default the monotonic one.
        """
        self._get_time_s = get_time_s or time.monotonic
        role_directory = history_directory / role.value
        role_directory.mkdir(parents=True, exist_ok=True)
        (marker_directory := history_directory / "detailed").mkdir(exist_ok=True)
        self._is_detailed = (
            role is Role.DEVICE and not is_precomputed and len([*marker_directory.iterdir()]) < DETAILED_DEVICE_COUNT
        )
        if self._is_detailed:
            (marker_directory / name).touch()
        self._is_sampled = not is_precomputed
        (role_directory / name).mkdir(exist_ok=True)
        path = role_directory / name / f"{len(list_process_runs(role_directory / name)):06}.events"
        self._scanned_directory = history_directory / "scanned"
        self._event_writer = EventWriter(path)
        self._is_device = role is Role.DEVICE
        if self._is_device:
            self.frame_writer = FrameWriter(path.with_suffix(".frames"))
        self._reason_indexes: dict[Reason | None, int] = {}
        self._labels_by_frame_index: dict[int, tuple[Boxes | None, Boxes | None, bool]] = {}
        self._controller_event_count = 0
        self.release_counter = ReleaseCounter()
        self.release_counter.sample_interval = RELEASE_SAMPLE_INTERVAL
        if is_precomputed:  # the devices of a process must not all be sampled in one frame interval
            self.release_counter.sample_phase = random.randrange(RELEASE_SAMPLE_INTERVAL)
        self._latest_frame: Frame | None = None
        self.get_candidates: Callable[[int], Boxes | None] = lambda frame_index: None
        self._network: RecordingNetwork | None = None
        self._append_event(recorded_events.RunStarted(read_udp_drop_count() if role == Role.EDGE else None))

    def wrap_network(self, network: Network, is_suspect: Callable[[bytes], bool] | None = None) -> RecordingNetwork:
        """Return the network to give to the role. Injected delays and losses belong in `network`."""
        frame_writer = self.frame_writer if self._is_device else None
        self._network = RecordingNetwork(
            network, self._append_event, frame_writer, self._scanned_directory, self._get_time_s, is_suspect
        )
        self._network.keeps_replies = self._is_detailed
        return self._network

    def record_event(self, event: Event) -> None:
        if type(event) is ReleaseCreated:
            self._record_release(event)
        elif type(event) in _CONTROLLER_EVENT_TYPES:
            if self._is_detailed and self._controller_event_count < MAX_CONTROLLER_EVENT_COUNT:
                self._controller_event_count += 1
                if isinstance(event, ScoresObserved):
                    reply = self._network.latest_reply_body if self._network else None
                    event = recorded_events.ScoresSampled(event.arguments, event.sequence, reply)
                self._append_event(event)
        elif isinstance(event, UploadCreated):
            self._record_upload(event)
        else:
            self._append_event(event)

    def record_capture(self, frame: Frame, ignore_regions: Boxes | None = None) -> None:
        """`ignore_regions` are those of the frame's clip. Without them, the report understates accuracy."""
        self._latest_frame = frame
        self.frame_writer.append_capture(self._get_time_s(), frame.index, frame.captured_at_s)
        if random.random() < ACCURACY_SAMPLE_FRACTION and len(self._labels_by_frame_index) < _MAX_PENDING_LABEL_COUNT:
            self._labels_by_frame_index[frame.index] = (frame.labels, ignore_regions, True)

    def record_skipped_frames(self, first_index: int, count: int) -> None:
        self.frame_writer.append_skip(time.monotonic(), first_index, count)

    def record_result(self, result: DetectionResult) -> None:
        self.append_result(
            result.frame_index,
            result.sequence,
            result.model_version,
            get_digest_prefix(result.model_digest),
            result.latency_ms,
            result.reason,
            result.reply,
            result.source == "offloaded",
        )
        if (entry := self._labels_by_frame_index.pop(result.frame_index, None)) is not None:
            fields = (result.frame_index, result.model_version or 0, *entry, result.boxes, result.reply)
            self._append_event(recorded_events.ResultSampled(*fields, result.incarnation, result.sequence))

    def append_result(
        self,
        frame_index: int,
        sequence: int | None,
        version: int | None,
        model_prefix: int,
        latency_ms: float,
        reason: Reason | None,
        reply: bytes | None,
        is_offloaded: bool,
    ) -> None:
        """Record a result without sampling it."""
        reason_index = self.index_reason(reason)
        self.frame_writer.append_result(
            self._get_time_s(),
            frame_index,
            sequence or 0,
            version or 0,
            model_prefix,
            latency_ms,
            reason_index,
            reply,
            is_offloaded,
        )

    def index_reason(self, reason: Reason | None) -> int:
        """Return the value that stands for `reason` in this run's result records."""
        if reason not in self._reason_indexes:
            self._reason_indexes[reason] = len(self._reason_indexes)
            self._append_event(recorded_events.ReasonNamed(str(reason or "")))
        return self._reason_indexes[reason]

    def close(self) -> None:
        self._append_event(recorded_events.RunClosed())

    def _record_release(self, event: ReleaseCreated) -> None:
        model_prefix = get_digest_prefix(event.digest)
        self.frame_writer.append_release(
            self._get_time_s(),
            event.frame_index,
            event.sequence,
            event.version,
            model_prefix,
            event.incarnation,
            event.release.cost,
            event.cumulative_spend,
            event.release.payload,
        )
        is_new_model = model_prefix != self.release_counter.model_prefix
        is_sample = self.release_counter.count_release(model_prefix)
        is_early_sample = self._is_detailed and self.release_counter.release_count in _DETAILED_RELEASE_COUNTS
        is_replayed = self._is_detailed and self._controller_event_count < MAX_CONTROLLER_EVENT_COUNT
        is_status_sample = is_replayed and event.sequence % STATUS_INTERVAL == 0
        if is_sample or is_early_sample or is_status_sample:
            self._sample_release(event, has_details=self._is_detailed and (is_new_model or is_early_sample))

    def _sample_release(self, event: ReleaseCreated, *, has_details: bool) -> None:
        pixels, frame, release = None, self._latest_frame, event.release
        if has_details and frame and frame.index == event.frame_index and isinstance(frame.pixels, np.ndarray):
            pixels = frame.pixels
            self._labels_by_frame_index.setdefault(frame.index, (frame.labels, None, False))
        candidates = self.get_candidates(event.frame_index) if self._is_sampled else None
        fields = (event.frame_index, event.sequence, release.cost, release.payload, event.layout.log_aspects)
        self._append_event(recorded_events.ReleaseSampled(*fields, event.clean_cells, pixels, candidates))

    def _record_upload(self, event: UploadCreated) -> None:
        step_type = np.min_scalar_type(-1 - max(np.abs(event.clipped_update).max(), np.abs(event.noised_update).max()))
        self._append_event(
            recorded_events.UploadRecorded(
                parameters=event.parameters,
                upload_digest=event.upload_digest,
                clipped_update=event.clipped_update.astype(step_type),
                noised_update=event.noised_update.astype(step_type),
                values_digest=hashlib.sha256(event.values).digest(),
                high_bytes=get_high_bytes(event.values),
                checksum=compute_checksum(event.values, event.parameters.value_count),
            )
        )

    def _append_event(self, event: Event) -> None:
        self._event_writer.append_event(time.monotonic(), event)
