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
from dpsplit.device.frames import DetectionResult, Frame
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.protocol.identity import Role
from dpsplit.simulation import recorded_events
from dpsplit.simulation.history import list_process_runs, read_udp_drop_count
from dpsplit.simulation.history_events import EventWriter
from dpsplit.simulation.history_frames import FrameWriter, RecordKind
from dpsplit.simulation.masked_values import compute_checksum, get_high_bytes
from dpsplit.simulation.recorder_network import RecordingNetwork
from dpsplit.transport.network import Network

ACCURACY_SAMPLE_FRACTION = 1 / 8
RELEASE_SAMPLE_INTERVAL = 61  # a prime, so that the samples have every phase of the status cells
# The first devices of a host also record pixels and controller inputs, which are large.
DETAILED_DEVICE_COUNT = 16
_DETAILED_RELEASE_COUNTS = (2, 4, 8, 64, 128, 192, 256, 512)
MAX_CONTROLLER_EVENT_COUNT = 4096
_MAX_PENDING_LABEL_COUNT = 64


class Recorder:
    """Writes one run of one role instance. Create it after fork. Nothing that it has recorded is lost to SIGKILL."""

    def __init__(self, history_directory: Path, role: Role, name: str, *, is_precomputed: bool = False) -> None:
        """A precomputed device runs no model, so it records no details and no samples of accuracy."""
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
        self._frame_writer = FrameWriter(path.with_suffix(".frames")) if role == Role.DEVICE else None
        if self._frame_writer is not None:  # Only a device records frames.
            self._append_record = self._frame_writer.append_record
        self._reason_indexes: dict[str, int] = {}
        self._labels_by_frame_index: dict[int, tuple[Boxes | None, Boxes | None, bool]] = {}
        self._release_count = self._controller_event_count = 0
        self._model_digest = b""
        self._latest_frame: Frame | None = None
        self.get_candidates: Callable[[int], Boxes | None] = lambda frame_index: None
        self._network: RecordingNetwork | None = None
        self._append_event(recorded_events.RunStarted(read_udp_drop_count() if role == Role.EDGE else None))

    def wrap_network(self, network: Network) -> Network:
        """Return the network to give to the role. Injected delays and losses belong in `network`."""
        self._network = RecordingNetwork(network, self._append_event, self._frame_writer, self._scanned_directory)
        return self._network

    def record_event(self, event: Event) -> None:
        if type(event) is ReleaseCreated:
            self._record_release(event)
        elif isinstance(event, (CostChosen, ScoresObserved, StatusObserved)):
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
        self._append_record(
            RecordKind.CAPTURE,
            time.monotonic(),
            value=frame.captured_at_s,
            frame_index=frame.index,
            spend=round(frame.timestamp_s * 1e6) % 2**64,
        )
        if (
            self._is_sampled
            and random.random() < ACCURACY_SAMPLE_FRACTION
            and len(self._labels_by_frame_index) < _MAX_PENDING_LABEL_COUNT
        ):
            self._labels_by_frame_index[frame.index] = (frame.labels, ignore_regions, True)

    def record_skipped_frames(self, first_index: int, count: int) -> None:
        self._append_record(RecordKind.SKIP, time.monotonic(), frame_index=first_index, size=count)

    def record_result(self, result: DetectionResult) -> None:
        reason = result.reason or ""
        if reason not in self._reason_indexes:
            self._reason_indexes[reason] = len(self._reason_indexes)
            self._append_event(recorded_events.ReasonNamed(str(reason)))
        self._append_record(
            RecordKind.RESULT,
            time.monotonic(),
            value=result.latency_ms,
            frame_index=result.frame_index,
            sequence=result.sequence or 0,
            body_digest=b"" if result.reply is None else hashlib.sha256(result.reply.rstrip(b"\0")).digest(),
            model_digest=result.model_digest,
            version=result.model_version or 0,
            status=result.source == "offloaded",
            reason=self._reason_indexes[reason],
        )
        if (entry := self._labels_by_frame_index.pop(result.frame_index, None)) is not None:
            fields = (result.frame_index, result.model_version or 0, *entry, result.boxes, result.reply)
            self._append_event(recorded_events.ResultSampled(*fields, result.incarnation, result.sequence))

    def close(self) -> None:
        self._append_event(recorded_events.RunClosed())

    def _record_release(self, event: ReleaseCreated) -> None:
        release = event.release
        self._append_record(
            RecordKind.RELEASE,
            time.monotonic(),
            value=event.incarnation,
            frame_index=event.frame_index,
            sequence=event.sequence,
            body_digest=hashlib.sha256(release.payload).digest(),
            model_digest=event.digest,
            cost=release.cost,
            spend=event.cumulative_spend,
            version=event.version,
            size=len(release.payload),
        )
        self._release_count += 1
        is_new_model, self._model_digest = event.digest != self._model_digest, event.digest
        is_early_sample = self._release_count in (_DETAILED_RELEASE_COUNTS if self._is_detailed else (2,))
        is_replayed = self._is_detailed and self._controller_event_count < MAX_CONTROLLER_EVENT_COUNT
        is_status_sample = is_replayed and event.sequence % STATUS_INTERVAL == 0
        if is_new_model or is_early_sample or is_status_sample or self._release_count % RELEASE_SAMPLE_INTERVAL == 0:
            self._sample_release(event, has_details=self._is_detailed and (is_new_model or is_early_sample))

    def _sample_release(self, event: ReleaseCreated, *, has_details: bool) -> None:
        pixels, frame, release = None, self._latest_frame, event.release
        if has_details and frame and frame.index == event.frame_index:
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
