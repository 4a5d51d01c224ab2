"""A camera's ticks, queues and link messages, without I/O. The clock is a parameter.

Frames come from the source and requests from the link, in any interleaving. Each frame gets one result, in order.
"""

import collections
import enum
import math
from collections.abc import Callable

from dpsplit.detector.model import Model
from dpsplit.device import link_messages, transitions
from dpsplit.device.frame_processor import FrameProcessor
from dpsplit.device.frames import Frame, Reason
from dpsplit.device.offload_queue import RELEASE_OFFSET_S
from dpsplit.device.pacing import Pacing

MAX_QUEUE_DELAY_S = 0.2


class SourceKind(enum.Enum):
    LIVE = enum.auto()  # a frame that finds no tick gets a local result
    FILE = enum.auto()  # each frame has a tick, and waits for it
    CALLS = enum.auto()  # live, and the next frame comes only after the previous frame's result


class CameraStateMachine:
    """Puts the frames on the link's ticks, and changes the ticks' schedule when the source does not fill it."""

    def __init__(
        self,
        processor: FrameProcessor,
        pacing: Pacing,
        source_kind: SourceKind,
        *,
        send_message: Callable[[object], None],
        get_time_s: Callable[[], float],
    ) -> None:
        self._processor = processor
        self._pacing = pacing
        self._source_kind = source_kind
        self._send_message = send_message
        self._get_time_s = get_time_s
        self._requests: collections.deque[transitions.EncodeFrame] = collections.deque()
        self._early_outcomes: dict[int, transitions.DeliverResult] = {}  # of the ticks in `_requests`
        self._frames: collections.deque[Frame] = collections.deque()
        self._models: collections.deque[tuple[int, Model]] = collections.deque()  # each follows that tick
        self._skip_reason = Reason.STARTING
        self._outcome_at_s = self._captured_at_s = 0.0  # of the latest frame
        self._is_ticking = self._is_single_tick = self._has_empty_tick = False
        self.is_link_silent = False

    @property
    def has_queued_frames(self) -> bool:
        return bool(self._frames)

    def submit_frame(self, frame: Frame) -> None:
        """Queue a frame, whose `captured_at_s` is the present time."""
        self._frames.append(frame)
        self._match_frames()
        pacing, follows_empty_tick, self._has_empty_tick = self._pacing, self._has_empty_tick, False
        now_s = frame.captured_at_s
        if self._source_kind is SourceKind.CALLS:
            is_late = follows_empty_tick and now_s > self._outcome_at_s + pacing.lead_s
            self._send_schedule(pacing.observe_call(now_s, previous_capture_s=self._captured_at_s, is_late=is_late))
        elif self._source_kind is SourceKind.LIVE:
            start = pacing.observe_live_frame(frame.timestamp_s, now_s, follows_empty_tick=follows_empty_tick)
            self._send_schedule(start)

    def handle_message(self, message: object) -> None:
        """Take any message of the link. Those that concern neither ticks nor frames only show that it runs."""
        self.is_link_silent = False
        match message:
            case transitions.EncodeFrame():
                self._requests.append(message)
                self._match_frames()
            case transitions.DeliverResult() if self._requests and message.tick_number >= self._requests[0].tick_number:
                self._early_outcomes[message.tick_number] = message
            case transitions.DeliverResult():
                self._accept_outcome(message)
            case link_messages.TicksPaused():
                self._is_ticking = False
                self._match_frames()
            case link_messages.LinkOnline():
                self._skip_reason = Reason.DEVICE_OVERLOADED
            case link_messages.DiscardTrainingFrames():
                self._processor.discard_training_frames()

    def queue_model(self, model: Model) -> None:
        """Load `model` after the requests that wait for a frame: their headers name the previous one."""
        self._models.append((self._requests[-1].tick_number if self._requests else 0, model))
        self._load_due_models()

    def handle_silence(self, *, has_link_ended: bool) -> None:
        """Give every frame a local result, until the link's next message."""
        self.is_link_silent = True
        if has_link_ended:
            self._skip_reason = Reason.OFFLOADING_STOPPED
        self._processor.expire_pending_frames()
        self._match_frames()

    def _load_due_models(self) -> None:
        while self._models and not (self._requests and self._requests[0].tick_number <= self._models[0][0]):
            self._processor.detector.load_model(self._models.popleft()[1])

    def _accept_outcome(self, outcome: transitions.DeliverResult) -> None:
        now_s = self._get_time_s()
        if self._processor.accept_outcome(outcome):
            self._outcome_at_s = now_s

    def _send_schedule(self, start: link_messages.StartTicks | None) -> None:
        if start is not None:
            self._is_ticking, self._is_single_tick = True, start.period_s == math.inf
            self._send_message(start)

    def _match_frames(self) -> None:
        frames, requests, is_live = self._frames, self._requests, self._source_kind is not SourceKind.FILE
        while frames:
            self._load_due_models()
            now_s = self._get_time_s()
            is_overtaken = is_live and len(frames) > 1 and now_s > frames[0].captured_at_s + MAX_QUEUE_DELAY_S
            if is_live and requests and now_s > requests[0].captured_at_s + RELEASE_OFFSET_S / 3:
                self._early_outcomes.pop(requests.popleft().tick_number, None)
                self._has_empty_tick = True
                self._is_ticking &= not self._is_single_tick
            elif requests and not is_overtaken:
                self._encode_frame(requests.popleft(), frames.popleft())
            elif is_overtaken or self.is_link_silent:
                self._processor.add_local_frame(frames.popleft()._replace(captured_at_s=now_s), self._skip_reason)
            else:
                if not self._is_ticking:
                    self._send_schedule(self._pacing.restart_ticks(now_s))
                return

    def _encode_frame(self, request: transitions.EncodeFrame, frame: Frame) -> None:
        self._captured_at_s, tick_frame = request.captured_at_s, frame
        if frame.captured_at_s != request.captured_at_s:
            timestamp_s = frame.timestamp_s if frame.has_source_time else request.captured_at_s
            tick_frame = frame._replace(timestamp_s=timestamp_s, captured_at_s=request.captured_at_s)
        self._send_message(self._processor.encode_frame(request, tick_frame))
        if outcome := self._early_outcomes.pop(request.tick_number, None):
            self._accept_outcome(outcome)
        pacing, now_s = self._pacing, self._get_time_s()
        has_drifted = min(now_s - frame.captured_at_s, pacing.period_s) > MAX_QUEUE_DELAY_S and not self._frames
        if self._source_kind is SourceKind.LIVE and has_drifted:
            self._send_schedule(pacing.restart_ticks(frame.captured_at_s + pacing.period_s))
