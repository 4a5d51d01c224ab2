"""A camera's ticks, queues and link messages, without I/O. The clock is a parameter.

Frames come from the source and requests from the link, in any interleaving. Each frame gets one result, in order.
"""

import collections
import dataclasses
import enum
import logging
import math
import time
from collections.abc import Callable

import numpy as np

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.detector.model import Model
from dpsplit.device import link_messages
from dpsplit.device.frames import DetectionResult, Frame, Reason
from dpsplit.device.offload_queue import LIVE_TIMEOUT_S, NOISE_ALLOWANCE_S, RELEASE_OFFSET_S, REPLY_TIMEOUT_S
from dpsplit.device.overload_backoff import OverloadBackoff
from dpsplit.device.pacing import Pacing
from dpsplit.device.problem_log import ProblemLog
from dpsplit.device.tick_phase import PhaseSelector
from dpsplit.device.ticker import REPEATED_STATUS
from dpsplit.device.training_data import TrainingFrame
from dpsplit.device.transitions import DeliverResult, EncodeFrame, FrameEncoded
from dpsplit.privacy.emission import Observation, encode_objects
from dpsplit.privacy.guarantees import FULL_RATE_FPS, compute_limits
from dpsplit.privacy.layout import STATUS_INTERVAL, ReleaseLayout
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.profiles import Profile
from dpsplit.privacy.release import NO_CELL, CleanCells
from dpsplit.privacy.spending import TokenBucket
from dpsplit.protocol.datagrams import DEADLINE_MS

_MAX_QUEUE_DELAY_S = 0.15
_MAX_HOLD_S = 30.0  # covers a reconnection and the wait for its keyframe
# A lost tick or a late result lowers the network's frame rate, if a recent detection took this share of the period.
_MIN_OVERLOAD_SHARE = 0.3
_MIN_STALL_SHARE = 0.6  # a stall of this share of the period lowers it too, which anticipates a CPU quota
_NETWORK_FRACTION_INCREASE_PER_S, _MIN_NETWORK_FRACTION = 0.01, 1 / 8
_ALLOWANCE_DECAY_FACTOR = 0.95  # per detection at the full rate
# The detection of a frame may start, and must end, this long after its tick. Its cells are drawn before the noise.
_MAX_START_DELAY_S, _MAX_END_DELAY_S = RELEASE_OFFSET_S / 3, RELEASE_OFFSET_S - 2 * NOISE_ALLOWANCE_S
# A stall moves all later frames to later ticks. A frame is skipped if it was ready for the preceding tick, and its
# reply would have less than this margin.
_RESPONSE_MARGIN_S = 0.005
# A skip that an empty tick follows has cost a release. Each frame earns this fraction of one, so the frames of a link
# that keeps stalling stay late, and are counted.
_SKIP_FRACTION, _MAX_SKIP_COUNT, _MAX_RECENT_SKIP_COUNT = 0.04, 10, 5
_REPEATED_STATUS_INTERVAL = 14
_SINGLE_TICK_REASONS = (Reason.RATE_LIMITED, Reason.EDGE_OVERLOADED, Reason.REPEATED_FRAME)

_logger = logging.getLogger(__name__)


class SourceKind(enum.Enum):
    LIVE = enum.auto()  # a frame that finds no tick gets a local result
    FILE = enum.auto()  # each frame has a tick, and waits for it
    CALLS = enum.auto()  # live, and the next frame comes only after the previous frame's result


@dataclasses.dataclass(slots=True)
class _PendingFrame:
    frame: Frame
    model: Model
    observation: Observation
    ready_at_s: float  # when its detection would have ended without a wait for the tick's request
    timestamp_s: float  # it never decreases
    previous_pixels: Pixels | None
    timeout_outcome: DeliverResult  # applies if the deadline precedes the link's outcome
    tick_number: int = 0
    outcome: DeliverResult | None = None


class CameraStateMachine:
    """Puts the frames on the link's ticks, and changes the ticks' schedule when the source does not fill it."""

    def __init__(
        self,
        detector: CameraDetector,
        profile: Profile,
        pacing: Pacing,
        source_kind: SourceKind,
        *,
        send_message: Callable[[object], None],
        on_result: Callable[[DetectionResult], None],
        get_time_s: Callable[[], float],
        is_recording: bool = False,
    ) -> None:
        # A recording's frame has no capture time on this clock, so its deadline counts from its tick.
        self._has_capture_times = source_kind is not SourceKind.FILE and not is_recording
        self._is_recording, self._repeated_count = is_recording, 0
        self._recent_skip_count, self._skip_credit = 0, float(_MAX_SKIP_COUNT)
        self.detector = detector
        self._bucket = TokenBucket(compute_limits(profile, fps=detector.view.fps))
        self._pacing = pacing
        self._source_kind = source_kind
        self.send_message = send_message
        self._on_result = on_result
        self._get_time_s = get_time_s
        self._requests: collections.deque[EncodeFrame] = collections.deque()
        self._early_outcomes: dict[int, DeliverResult] = {}  # of the ticks in `_requests`
        self._frames: collections.deque[Frame] = collections.deque()
        self._models: collections.deque[tuple[int, Model]] = collections.deque()  # each follows that tick
        self._pending: collections.deque[_PendingFrame] = collections.deque()
        self._observed: collections.deque[_PendingFrame] = collections.deque()  # the first `_frames`, once detected
        self._phase = PhaseSelector()
        self.training_frames: list[TrainingFrame] = []
        self._model_version: int | None = None
        self._timestamp_s = -math.inf
        self._previous_pixels: Pixels | None = None
        self._network_backoff = OverloadBackoff(_NETWORK_FRACTION_INCREASE_PER_S, _MIN_NETWORK_FRACTION)
        self._problems = ProblemLog(_logger)
        self._allowance_s = 0.0  # the longest recent detection
        self._min_duration_s = math.inf
        self._skip_reason = Reason.STARTING
        self._link_reason: Reason | None = None  # why the latest ticks have no release
        self._outcome_at_s = self._captured_at_s = 0.0  # of the latest frame
        self._is_ticking = self._is_single_tick = self._has_empty_tick = False
        self.is_link_silent = False
        self._held_until_s = self._previous_tick_s = -math.inf
        self._response_s = LIVE_TIMEOUT_S  # from a recent tick to its reply, or to its frame's timeout

    @property
    def has_queued_frames(self) -> bool:
        return bool(self._frames)

    @property
    def timer_s(self) -> float:
        """The time of the next `expire_frames`."""
        if not (self._has_capture_times and (self._pending or len(self._frames) > len(self._observed))):
            return math.inf
        timeout_s = LIVE_TIMEOUT_S if self._source_kind is SourceKind.LIVE else REPLY_TIMEOUT_S
        frame = self._pending[0].frame if self._pending else self._frames[len(self._observed)]
        return frame.deadline_start_s + timeout_s

    def expire_frames(self, until_s: float) -> None:
        """Give a local result to each frame whose time ends by `until_s`. A camera's frame is still released."""
        while self.timer_s <= until_s:
            self._outcome_at_s = self._get_time_s()
            if not self._pending:
                self._observe_next_frame()
                if self._source_kind is not SourceKind.LIVE:
                    self._skip_frame()
                    continue
            pending = self._pending[0]
            if pending.tick_number:
                self._response_s = max(self._response_s, self._outcome_at_s - pending.frame.captured_at_s)
            pending.outcome = pending.timeout_outcome
            self._deliver_results()

    def submit_frame(self, frame: Frame) -> None:
        """Queue a frame, whose `captured_at_s` is the present time."""
        if self._source_kind is SourceKind.CALLS:  # the wait that a low `fps` adds is the caller's own rate limit
            frame = frame._replace(age_s=frame.age_s - max(0, self._pacing.period_s - 1 / FULL_RATE_FPS))
        self._frames.append(frame)
        self._match_frames()
        pacing, follows_empty_tick, self._has_empty_tick = self._pacing, self._has_empty_tick, False
        now_s = frame.captured_at_s
        if self._source_kind is SourceKind.CALLS:
            is_late = follows_empty_tick and now_s > self._outcome_at_s + pacing.lead_s
            self._send_schedule(pacing.observe_call(now_s, previous_capture_s=self._captured_at_s, is_late=is_late))
        elif self._source_kind is SourceKind.LIVE and now_s >= self._held_until_s:
            start = pacing.observe_live_frame(frame.timestamp_s, frame.deadline_start_s, clock_ratio=frame.clock_ratio)
            self._send_schedule(start)

    def handle_message(self, message: object) -> None:
        """Take any message of the link. Those that concern neither ticks nor frames only show that it runs."""
        self.is_link_silent = False
        match message:
            case EncodeFrame():
                self._requests.append(message)
                if message.reason not in _SINGLE_TICK_REASONS:
                    self._link_reason = message.reason
                if self._get_time_s() < self._held_until_s:
                    self.send_message(FrameEncoded(0, None))  # it names no tick, and only prevents the pause
                self._match_frames()
            case DeliverResult() if self._requests and message.tick_number >= self._requests[0].tick_number:
                self._early_outcomes[message.tick_number] = message
            case DeliverResult():
                self._accept_outcome(message)
            case link_messages.TicksPaused():
                self._is_ticking = False
                self._match_frames()
            case link_messages.LinkOnline():
                self._skip_reason = Reason.DEVICE_OVERLOADED
            case link_messages.DiscardTrainingFrames():
                self.training_frames = []

    def hold_ticks(self) -> None:
        """Keep the ticks and their period. A change would show a gap whose cause is in the pixels."""
        self._held_until_s = self._get_time_s() + _MAX_HOLD_S
        self._pacing.discard_window()

    def queue_model(self, model: Model) -> None:
        """Load `model` after the requests that wait for a frame: their headers name the previous one."""
        self._models.append((self._requests[-1].tick_number if self._requests else 0, model))
        self._load_due_models()

    def handle_silence(self, *, has_link_ended: bool) -> None:
        """Give every frame a local result, until the link's next message."""
        self.is_link_silent = True
        if has_link_ended:
            self._skip_reason, self._link_reason = Reason.OFFLOADING_STOPPED, None
        for pending in self._pending:
            if pending.outcome is None and pending.tick_number:
                pending.outcome = DeliverResult(pending.tick_number, Reason.TIMEOUT, None, 0, None, self._model_version)
        self._deliver_results()
        self._match_frames()

    def get_candidates(self, frame_index: int) -> Boxes | None:
        """Return the network's output for a frame that has no result yet."""
        return next((each.observation.candidates for each in self._pending if each.frame.index == frame_index), None)

    def _load_due_models(self) -> None:
        while self._models and not (self._requests and self._requests[0].tick_number <= self._models[0][0]):
            self.detector.load_model(self._models.popleft()[1])

    def _accept_outcome(self, outcome: DeliverResult) -> None:
        """The outcome of a tick that had no frame is ignored."""
        for pending in self._pending:
            if pending.tick_number == outcome.tick_number:
                pending.outcome, self._outcome_at_s = outcome, self._get_time_s()
                if outcome.reply is not None or outcome.reason is Reason.TIMEOUT:
                    self._response_s = self._outcome_at_s - pending.frame.captured_at_s
                self._deliver_results()
                return

    def _send_schedule(self, start: link_messages.StartTicks | None) -> None:
        if start is not None:
            self._is_ticking, self._is_single_tick = True, start.period_s == math.inf
            self.send_message(start)

    def _match_frames(self) -> None:
        frames, requests, is_live = self._frames, self._requests, self._source_kind is not SourceKind.FILE
        while frames:
            self._load_due_models()
            now_s = self._get_time_s()
            is_overtaken = is_live and len(frames) > 1 and now_s > frames[0].captured_at_s + _MAX_QUEUE_DELAY_S
            max_delay_s = _MAX_END_DELAY_S if self._source_kind is SourceKind.LIVE else _MAX_START_DELAY_S
            if is_live and requests and now_s > requests[0].captured_at_s + max_delay_s:
                self._early_outcomes.pop(self._take_request().tick_number, None)
                self._has_empty_tick = True
                if self._recent_skip_count:
                    self._recent_skip_count, self._skip_credit = self._recent_skip_count - 1, self._skip_credit - 1
                self._observe_overload()
                self._is_ticking &= not self._is_single_tick
            elif requests and self._source_kind is SourceKind.LIVE and not self._observed:
                self._observe_next_frame()  # its duration decides which tick the frame can take
            elif requests and not is_overtaken and not self._decide_skip(requests[0]):
                self._encode_frame(self._take_request())
            elif requests or is_overtaken or self.is_link_silent:
                self._skip_frame()
            else:
                if not self._is_ticking:
                    self._send_schedule(self._pacing.restart_ticks(now_s))
                return

    def _take_request(self) -> EncodeFrame:
        self._previous_tick_s = self._requests[0].captured_at_s
        return self._requests.popleft()

    def _decide_skip(self, request: EncodeFrame) -> bool:
        """Return whether the first frame leaves the request's tick to the next frame."""
        if self._source_kind is not SourceKind.LIVE:
            return False
        pending, tick_s, period_s = self._observed[0], request.captured_at_s, self._pacing.period_s
        if pending.model is not self.detector.model:  # the tick's header names a model that was loaded since
            return True
        if self._allowance_s > _MIN_STALL_SHARE * period_s:  # a slow board needs its queue
            return False
        if self._pacing.lead_s:  # otherwise the source issues the ticks, as in a simulation
            self._phase.observe_frame(
                pending.ready_at_s,
                pending.timestamp_s,
                tick_s=tick_s,
                period_s=period_s,
                clock_factor=self._pacing.clock_factor,
            )
        self._skip_credit = min(self._skip_credit + _SKIP_FRACTION, _MAX_SKIP_COUNT)
        is_due = pending.ready_at_s < self._previous_tick_s + _MAX_START_DELAY_S
        is_due &= tick_s + self._response_s > pending.frame.deadline_start_s + LIVE_TIMEOUT_S - _RESPONSE_MARGIN_S
        if is_skipped := is_due and self._skip_credit >= 1:
            self._recent_skip_count = min(self._recent_skip_count + 1, _MAX_RECENT_SKIP_COUNT)
        return is_skipped

    def _skip_frame(self) -> None:
        """Remove the first frame from the queue, without a tick."""
        if not self._observed:
            self._observe_next_frame()
        self._frames.popleft()
        if (pending := self._observed.popleft()).outcome is None:
            if not self._has_capture_times:
                pending.frame = pending.frame._replace(captured_at_s=self._get_time_s(), age_s=0)
            pending.outcome = pending.timeout_outcome
            self._deliver_results()

    def _encode_frame(self, request: EncodeFrame) -> None:
        """Give the request's tick to the first frame."""
        tick_s = request.captured_at_s
        if not self._observed:
            if not self._frames[0].has_source_time:
                self._frames[0] = self._frames[0]._replace(timestamp_s=tick_s)
            self._observe_next_frame()
        frame, pending = self._frames.popleft(), self._observed.popleft()
        clean_cells = self._compute_cells(request, pending)
        if pending.outcome is not None:  # its time has ended in the queue
            self._early_outcomes.pop(request.tick_number, None)
            self.send_message(FrameEncoded(request.tick_number, clean_cells))
            return
        self._captured_at_s = start_s = tick_s
        if self._has_capture_times:
            start_s = min(frame.deadline_start_s, max(frame.captured_at_s, tick_s - self._pacing.lead_s))
        pending.frame = frame._replace(captured_at_s=tick_s, age_s=tick_s - start_s)
        pending.tick_number = request.tick_number
        is_missed = clean_cells is None or self._get_time_s() > tick_s + RELEASE_OFFSET_S - NOISE_ALLOWANCE_S
        pending.timeout_outcome = DeliverResult(
            request.tick_number,
            request.reason or (Reason.DEVICE_OVERLOADED if is_missed else Reason.TIMEOUT),
            None,
            request.incarnation,
            request.sequence if request.release_cost else None,
            request.model_version,
            request.release_cost,
        )
        self.send_message(FrameEncoded(request.tick_number, clean_cells))
        if outcome := self._early_outcomes.pop(request.tick_number, None):
            self._accept_outcome(outcome)

    def _compute_cells(self, request: EncodeFrame, pending: _PendingFrame) -> CleanCells | None:
        """Use a frame for the request's tick.

        The link's limits count ticks. They are applied again here, to the frame's own index and timestamp,
        since a delayed link or a damaged file can put other frames on the ticks than the schedule assumed.
        """
        frame = pending.frame
        if request.is_training_frame and pending.previous_pixels is not None:
            previous_pixels, pixels = map(self.detector.view.mask_frame, (pending.previous_pixels, frame.pixels))
            self.training_frames.append(TrainingFrame(previous_pixels, pixels, frame.index, frame.labels))
        is_reserved = request.reserved_indexes is None or frame.index in request.reserved_indexes
        if not (is_reserved and 0 < request.release_cost <= self._bucket.add_frame(pending.timestamp_s)):
            return None
        self._bucket.spend_tokens(request.release_cost)
        if frame.is_repeated:
            return self._build_repeated_cells(pending.model.spec.layout, request.sequence)
        self._repeated_count = 0
        objects, layout = self.detector.draw_objects(pending.observation), pending.model.spec.layout
        cells = encode_objects(objects, layout=layout, sequence=request.sequence)
        status = self._phase.take_status(request.sequence)
        return cells if status is None else np.insert(cells[:-1], 0, layout.grid.cell_count + status)

    def _build_repeated_cells(self, layout: ReleaseLayout, sequence: int) -> CleanCells | None:
        """Return the cells of a missed tick, whose time is missing from the counts. A recording has no counts.

        A file's ticks slow down after misses, unless a second cell says that a repeated frame has caused them.
        """
        if self._source_kind is not SourceKind.FILE:
            return None
        if self._is_recording:
            return np.full(MAX_CELL_COUNT, NO_CELL, np.int32)
        cells = layout.missed_cells.copy()
        if sequence % STATUS_INTERVAL:
            self._repeated_count += 1
            is_first = self._repeated_count % _REPEATED_STATUS_INTERVAL == 3  # the lowest level keeps only one cell
            cells[0 if is_first else 1] = layout.grid.cell_count + REPEATED_STATUS
        return cells

    def _observe_next_frame(self) -> None:
        frame, previous_pixels = self._frames[len(self._observed)], self._previous_pixels
        self._timestamp_s, self._previous_pixels = max(frame.timestamp_s, self._timestamp_s), frame.pixels
        start_s, observation = self._get_time_s(), None
        if not self._network_backoff.admit_frame(start_s):
            self._problems.log_problem("the CPU is too slow to detect in every frame; some boxes are extrapolated")
            observation = self.detector.extrapolate_observation(self._timestamp_s)
        if observation is None:
            observation = self.detector.observe_frame(frame.pixels, timestamp_s=self._timestamp_s)
            if self._source_kind is SourceKind.LIVE:
                self._record_duration(self._get_time_s() - start_s)
        ready_at_s = frame.captured_at_s + self._get_time_s() - start_s
        outcome = DeliverResult(0, self._link_reason or self._skip_reason, None, 0, None, None)
        pending = _PendingFrame(
            frame, self.detector.model, observation, ready_at_s, self._timestamp_s, previous_pixels, outcome
        )
        self._pending.append(pending)
        self._observed.append(pending)

    def _record_duration(self, duration_s: float) -> None:
        decay_factor = _ALLOWANCE_DECAY_FACTOR ** max(1, self._pacing.period_s * FULL_RATE_FPS)
        allowance_s = max(duration_s, decay_factor * self._allowance_s)
        self._allowance_s = min(allowance_s, self._pacing.request_lead_s / 2)
        self._min_duration_s = min(self._min_duration_s, duration_s)
        if duration_s > self._min_duration_s + _MIN_STALL_SHARE * self._pacing.period_s:
            self._observe_overload()

    def _observe_overload(self) -> None:
        if self._allowance_s > _MIN_OVERLOAD_SHARE * min(self._pacing.period_s, self._pacing.request_lead_s):
            self._network_backoff.observe_refusal(self._get_time_s())

    def _deliver_results(self) -> None:
        while self._pending and (outcome := self._pending[0].outcome) is not None:
            pending = self._pending.popleft()
            frame, reason, reply = pending.frame, outcome.reason, outcome.reply
            if frame.is_repeated:
                reason, reply = Reason.REPEATED_FRAME, None
            if pending.tick_number:
                self._model_version = outcome.model_version
            boxes = self.detector.decode_result(pending.observation, reply)
            latency_ms = (time.monotonic() - frame.deadline_start_s) * 1000
            if latency_ms > DEADLINE_MS or (pending.tick_number and reason is Reason.DEVICE_OVERLOADED):
                self._observe_overload()
            if reply is not None and latency_ms > DEADLINE_MS:
                reason, reply, boxes = Reason.TIMEOUT, None, self.detector.decode_result(pending.observation, None)
            self._on_result(
                DetectionResult(
                    frame_index=frame.index,
                    timestamp_s=frame.timestamp_s,
                    source="local" if reply is None else "offloaded",
                    reason=reason,
                    model_version=self._model_version,
                    model_digest=pending.model.digest,
                    latency_ms=max(latency_ms, 0),
                    boxes=boxes,
                    sequence=outcome.sequence,
                    reply=reply,
                    incarnation=outcome.incarnation,
                    class_names=pending.model.class_names,
                    cost=outcome.cost,
                )
            )
