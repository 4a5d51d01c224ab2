"""A device's part in training rounds: one upload per round, stored, then charged, then sent and resent unchanged."""

import asyncio
import contextlib
import logging
import random
import threading
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.files import read_bounded_file, write_file_atomically
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.detector.model import Model
from dpsplit.device.events import ParentSelected, UploadCreated, UploadSent, UploadStored
from dpsplit.device.link_messages import CollectTrainingFrames, ComputeUpdate, DiscardTrainingFrames, UpdateComputed
from dpsplit.device.spend_record import SpendRecord
from dpsplit.device.training.uploads import StoredUpload, build_upload, check_round
from dpsplit.privacy.aggregation.masking import VerifiedRound
from dpsplit.protocol.budget_messages import CHARGE_UPDATE, ChargeUpdateRequest
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import RoundParameters
from dpsplit.protocol.round_messages import CONFIRM_UPLOAD, GET_ROUND, SEND_UPLOAD, Upload
from dpsplit.protocol.signatures import Signed
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, ReplicaClient, generate_backoff_delays
from dpsplit.transport.runtime import Runtime

UPLOAD_FILE_NAME = "upload.msgpack"
_CHILD_START_UP_S = 15.0  # a new interpreter and its imports, on a slow and busy board
# An upload is charged this long after its update was due, however long its noise and its proof took.
_MAX_BUILD_TIME_S = 1.0
_MIN_FRAME_COUNT = 3  # the network's background is the median of the training frames
_MAX_CAPTURE_FRACTION = 0.2  # of a round, unless the frame rate is too low for that
_POLL_INTERVAL_S = 0.1
_MAX_COMPUTE_TIME_S = 120
_MAX_TRANSFER_TIME_S = 0.5  # of an update, from the camera's process to the link process
_MIN_RESEND_TIME_S = 60
_MAX_SPREAD_S = 10
_EDGE_TIMEOUT_S = 10
_MAX_CONFIRMATION_TIMEOUT_S = 1.5  # includes one retransmission

_logger = logging.getLogger(__name__)
# The devices of one process prove their norms in turn, or its event loop would wait behind all their threads.
_build_lock = threading.Lock()


class Schedule(NamedTuple):
    """Consecutive durations. `reserve_s` extends the capture if frames are missing, and else the computation."""

    delay_s: float
    capture_s: float
    compute_s: float
    reserve_s: float = 0


def draw_schedule(remaining_s: float, *, frame_count: int, fps: float, start_up_s: float = 0) -> Schedule:
    """Spread a fleet's work over the first 80% of the remaining time. No frame's content enters the schedule."""
    compute_s = min(_MAX_COMPUTE_TIME_S, 0.15 * remaining_s + start_up_s, 0.6 * remaining_s)
    capture_s = min(max(2 * frame_count / fps, 0.05 * remaining_s), _MAX_CAPTURE_FRACTION * remaining_s)
    capture_s = min(max(capture_s, frame_count / fps), 0.8 * remaining_s - compute_s)
    offset_s = random.SystemRandom().uniform(0, 0.8 * remaining_s - capture_s - compute_s)
    reserve_s = min(offset_s, capture_s)
    return Schedule(offset_s - reserve_s, capture_s, compute_s, reserve_s)


class Trainer:
    def __init__(
        self,
        runtime: Runtime,
        *,
        fps: float,
        send_message: Callable[[object], None],
        take_update: Callable[[], UpdateComputed | None],
        frame_times_s: list[float],
        fetch_parent: Callable[[RoundParameters], Awaitable[Model]],
        get_edge: Callable[[], Endpoint | None],
    ) -> None:
        self._runtime = runtime
        self._settings = runtime.configuration.rounds
        self._spread_s = min(self._settings.interval_s / 10, _MAX_SPREAD_S)
        self.start_up_s = _CHILD_START_UP_S  # the part of a computation's time that precedes its arithmetic
        self._send_message = send_message
        self._take_update = take_update
        self._fps = fps
        self._frame_times_s = frame_times_s  # the state machine removes a time when it assigns a slot to it
        self._has_requested_frames = False
        self._fetch_parent = fetch_parent
        self._get_edge = get_edge
        self._accountants = ReplicaClient(runtime.client, runtime.fleet.get_endpoints(Role.ACCOUNTANT))
        self._path = runtime.data_directory / UPLOAD_FILE_NAME
        self._spend_record = SpendRecord(runtime, "training")
        self._invited_round = 0
        self._has_invitation_changed = asyncio.Event()
        self._has_edge_changed = asyncio.Event()

    def observe_invitation(self, round_number: int) -> None:
        """0 means that the round has ended, or that the edge has restarted and does not know of it yet."""
        self._invited_round = round_number
        self._has_invitation_changed.set()

    def observe_edge_change(self) -> None:
        self._has_edge_changed.set()

    async def join_rounds(self) -> None:
        """Join each round once. A failure costs that round only."""
        async with asyncio.TaskGroup() as task_group:
            round_number, task = 0, task_group.create_task(self._capture_first_frames())
            while True:
                verified_round, remaining_s = await self._fetch_round(round_number + 1)
                round_number = verified_round.round_number
                task.cancel()
                task = task_group.create_task(self._join_round(verified_round, time.monotonic() + remaining_s))

    async def _capture_first_frames(self) -> None:
        if self._settings.enabled:
            self._request_frames_ahead(self._settings.interval_s)
            await asyncio.sleep(self._settings.interval_s + _MIN_RESEND_TIME_S)  # the first round cancels this
            self._discard_frames()

    async def _fetch_round(self, min_round_number: int) -> tuple[VerifiedRound, float]:
        """Wait for an invitation that signed parameters confirm. Return them, and the seconds until the close."""
        while True:
            while self._invited_round < min_round_number or not self._settings.enabled:
                self._has_invitation_changed.clear()
                await self._has_invitation_changed.wait()
            await asyncio.sleep(random.uniform(0, self._spread_s))
            if edge := self._get_edge():
                with contextlib.suppress(DpsplitError):
                    announcement = await self._runtime.client.call_method(
                        edge, GET_ROUND, self._invited_round, timeout_s=_EDGE_TIMEOUT_S
                    )
                    verified_round = VerifiedRound(announcement.parameters, self._runtime.credentials.trust)
                    if verified_round.round_number >= min_round_number:
                        return verified_round, announcement.remaining_s

    async def _join_round(self, verified_round: VerifiedRound, closes_at_s: float) -> None:
        round_number = verified_round.round_number
        try:
            check_round(verified_round, self._runtime.configuration)
            stored = await asyncio.to_thread(self._read_upload, verified_round.signed_parameters)
            if stored is None:
                async with asyncio.timeout(closes_at_s - time.monotonic()):
                    stored = await self._create_upload(verified_round, closes_at_s)
            async with asyncio.timeout(closes_at_s - time.monotonic()):
                upload = await self._charge_upload(stored, round_number)
            with contextlib.suppress(ConflictError):  # the round has ended
                async with asyncio.timeout(closes_at_s - time.monotonic() + _MIN_RESEND_TIME_S):
                    await self._send_upload(upload)
        except TimeoutError:
            pass
        except (DpsplitError, OSError) as error:
            _logger.warning("this device leaves round %d: %s", round_number, error)
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self._path.unlink)
        await asyncio.sleep(closes_at_s - time.monotonic() + _MIN_RESEND_TIME_S)  # the next round cancels this
        self._discard_frames()

    def _read_upload(self, parameters: Signed) -> StoredUpload | None:
        """If the file is lost, the accountant's receipt still keeps a second upload from being sent."""
        with contextlib.suppress(OSError, ValueError, InvalidInputError):
            stored = decode_message(read_bounded_file(self._path, 2 * SEND_UPLOAD.max_request_bytes), StoredUpload)
            return stored if stored.parameters == parameters else None
        return None

    async def _create_upload(self, verified_round: VerifiedRound, closes_at_s: float) -> StoredUpload:
        def create_upload() -> tuple[NDArray[np.int64], StoredUpload]:
            with _build_lock:
                noised_update = verified_round.mechanism.add_noise_share(clipped_update)
                return noised_update, build_upload(verified_round, runtime.configuration, runtime.name, noised_update)

        runtime, parameters = self._runtime, verified_round.parameters
        model = await self._fetch_parent(parameters)
        if len(model.get_trainable_vector()) != parameters.value_count:
            raise InvalidInputError(f"the parent model does not have value_count = {parameters.value_count} values")
        runtime.emit_event(ParentSelected(parameters.parent_version, model.digest))
        remaining_s = closes_at_s - time.monotonic()
        clipped_update = await self._compute_update(verified_round, model, remaining_s)
        built_at_s = time.monotonic() + min(_MAX_BUILD_TIME_S, 0.02 * remaining_s)
        noised_update, stored = await asyncio.to_thread(create_upload)
        runtime.emit_event(
            UploadCreated(
                parameters.round_number, parameters, stored.upload_digest, clipped_update, noised_update, stored.values
            )
        )
        await asyncio.to_thread(write_file_atomically, self._path, encode_message(stored))
        runtime.emit_event(UploadStored(parameters.round_number))
        await asyncio.sleep(built_at_s - time.monotonic())
        return stored

    async def _compute_update(
        self, verified_round: VerifiedRound, model: Model, remaining_s: float
    ) -> NDArray[np.int64]:
        """Return the clipped update at the scheduled time. It is zero if its computation fails or is late."""
        frame_count = self._settings.training_frame_count
        missing_count = len(self._frame_times_s) if self._has_requested_frames else frame_count
        schedule = draw_schedule(remaining_s, frame_count=missing_count, fps=self._fps, start_up_s=self.start_up_s)
        capture_timeout_at_s = time.monotonic() + 0.8 * remaining_s - schedule.compute_s
        ends_at_s = time.monotonic() + sum(schedule)
        await asyncio.sleep(schedule.delay_s)
        try:
            if not self._has_requested_frames:
                self._request_frames(schedule.capture_s)
            await asyncio.sleep(schedule.capture_s)
            # This counts slots, not frames, so it does not depend on pixel work.
            while self._frame_times_s and time.monotonic() < capture_timeout_at_s:  # noqa: ASYNC110
                await asyncio.sleep(_POLL_INTERVAL_S)
            if (slot_count := frame_count - len(self._frame_times_s)) < min(frame_count, _MIN_FRAME_COUNT):
                raise UnavailableError(f"{slot_count} of {frame_count} training frames were available")
            ends_at_s = max(ends_at_s, time.monotonic() + schedule.compute_s)
            due_at_s = ends_at_s - min(schedule.compute_s / 8, _MAX_TRANSFER_TIME_S)
            self._send_message(ComputeUpdate(model, verified_round.mechanism, due_at_s))
        finally:
            self._discard_frames()
            self._request_frames_ahead(remaining_s)
        await asyncio.sleep(ends_at_s - time.monotonic())
        if (update := self._take_update()) is None or update.due_at_s != due_at_s:
            # Whether a device sends must not depend on its frames or labels.
            _logger.warning("the update of round %d is zero: none was computed in time", verified_round.round_number)
            return np.zeros(verified_round.value_count, np.int64)
        return update.clipped_update

    def _request_frames_ahead(self, round_duration_s: float) -> None:
        """A capture that takes much of a round would leave the whole fleet the same few seconds for its uploads."""
        if self._settings.training_frame_count / self._fps > _MAX_CAPTURE_FRACTION * round_duration_s:
            self._request_frames(0)

    def _request_frames(self, capture_s: float) -> None:
        """The frames are spread over `capture_s`, since consecutive ones give nearly equal gradients."""
        start_s, frame_count = time.monotonic(), self._settings.training_frame_count
        self._frame_times_s[:] = [start_s + capture_s * index / frame_count for index in range(frame_count)]
        self._has_requested_frames = True
        self._send_message(CollectTrainingFrames(tuple(self._frame_times_s)))

    def _discard_frames(self) -> None:
        self._frame_times_s.clear()
        self._has_requested_frames = False
        self._send_message(DiscardTrainingFrames())

    async def _charge_upload(self, stored: StoredUpload, round_number: int) -> Upload:
        """Pay only while an edge shows the invitation, so that an aborted round or a lost link costs nothing."""
        while self._invited_round != round_number or self._get_edge() is None:  # noqa: ASYNC110
            await asyncio.sleep(_POLL_INTERVAL_S)
        request = ChargeUpdateRequest(stored.parameters, stored.upload_digest, self._spend_record.spend)
        timeout_s = min(self._settings.interval_s / 6, DEFAULT_TIMEOUT_S)  # a failover fits the round's last fifth
        receipt = await self._accountants.call_until_answered(CHARGE_UPDATE, request, timeout_s=timeout_s)
        self._spend_record.observe_spend(receipt.training_spend)
        with contextlib.suppress(OSError):  # the upload is paid for
            await asyncio.to_thread(self._spend_record.save_spend)
        return stored.attach_receipt(receipt)

    async def _send_upload(self, upload: Upload) -> None:
        """Send to the current edge, and again if that one loses it, until an edge answers that the round has ended."""
        delays_s = generate_backoff_delays(max_delay_s=self._spread_s)
        while True:
            self._has_edge_changed.clear()
            if edge := self._get_edge():
                with contextlib.suppress(UnavailableError):
                    await self._runtime.client.call_method(edge, SEND_UPLOAD, upload, timeout_s=_EDGE_TIMEOUT_S)
                    self._runtime.emit_event(UploadSent(upload.round_number, edge.name))
                    _logger.info("sent the upload of round %d to %s", upload.round_number, edge.name)
                    with contextlib.suppress(UnavailableError):
                        await self._watch_upload(edge, upload.round_number)
                    continue
            await asyncio.sleep(next(delays_s))

    async def _watch_upload(self, holder: Endpoint, round_number: int) -> None:
        """Raise UnavailableError once `holder` no longer confirms the upload.

        A session with that edge would end if it failed, so the device asks only after it has left the session.
        """
        timeout_s = min(self._spread_s / 2, _MAX_CONFIRMATION_TIMEOUT_S)
        while True:
            await self._has_edge_changed.wait()
            await asyncio.sleep(random.uniform(0, self._spread_s))
            if self._get_edge() == holder:
                self._has_edge_changed.clear()
            await self._runtime.client.call_method(holder, CONFIRM_UPLOAD, round_number, timeout_s=timeout_s)
