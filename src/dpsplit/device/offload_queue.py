"""Ticks between their decision and their outcome: the timed release, its retries, and the deadline. No I/O."""

import collections
import math

from msgspec import Struct

from dpsplit.device.events import ReleaseCreated
from dpsplit.device.frames import Reason
from dpsplit.device.session_pair import LIVE_EXTENSION_S, SessionPair, compute_wait_reduction_s
from dpsplit.device.transitions import Action, DeliverResult, FrameEncoded, ModelLoaded
from dpsplit.privacy.release import CleanCells, Release, create_release
from dpsplit.protocol.datagrams import DEADLINE_MS, ReplyHeader, RequestHeader, Status

# A release leaves this long after its tick, whether or not the frame has been encoded.
RELEASE_OFFSET_S = 0.015
# Noise is drawn this long before the release leaves, so that its time does not show whether the frame had cells.
NOISE_ALLOWANCE_S = 0.003
# The wait for a reply ends this long after capture, which leaves time to decode the local result. An edge has
# this long after the tick, so that a release whose reply would be late still enters the feed.
REPLY_TIMEOUT_S = DEADLINE_MS / 1000 - 0.015
# A live frame has spent part of its time waiting for its tick, so it keeps a smaller margin.
LIVE_TIMEOUT_S = REPLY_TIMEOUT_S + LIVE_EXTENSION_S
_REFUSAL_REASONS = {status.value: Reason[f"REFUSED_{status.name}"] for status in Status if status is not Status.OK}


class Tick(Struct, eq=False):
    """A tick without a `reason` has a `header`. Every transmission sends the same header and release."""

    number: int
    frame_index: int
    captured_at_s: float
    incarnation: int
    model: ModelLoaded
    reason: Reason | None = None
    header: RequestHeader | None = None
    release: Release | None = None
    is_missed: bool = False  # the release holds decoys and the reserved cell
    reply: bytes | None = None
    timer_s: float = math.inf  # infinite once the tick has its outcome
    is_sent: bool = False
    is_retry_planned: bool = False


class OffloadQueue:
    """Gives exactly one outcome for each tick added, in order, by its own timer if no reply arrives."""

    def __init__(self, sessions: SessionPair, actions: list[Action], capture_lead_s: float) -> None:
        self._capture_lead_s = capture_lead_s
        self._sessions = sessions
        self._actions = actions
        self.ticks: collections.deque[Tick] = collections.deque()

    def add_tick(self, tick: Tick) -> None:
        self.ticks.append(tick)
        if tick.reason is None:
            tick.timer_s = tick.captured_at_s + RELEASE_OFFSET_S
        else:
            self._deliver_outcomes()

    def compute_unsent_cost(self) -> int:
        return sum(tick.header.cost for tick in self.ticks if tick.header and not tick.is_sent)

    def accept_cells(self, encoded: FrameEncoded) -> None:
        """Cells that arrive after the release are discarded."""
        for tick in self.ticks:
            if tick.number == encoded.tick_number and tick.reason is None and tick.release is None:
                self._create_release(tick, encoded.clean_cells)

    def run_timers(self, now_s: float) -> None:
        for tick in self.ticks:
            if tick.timer_s > now_s:
                continue
            assert tick.header is not None
            timeout_at_s = tick.captured_at_s + REPLY_TIMEOUT_S
            tick.timer_s = timeout_at_s - compute_wait_reduction_s(self._capture_lead_s)
            if not tick.is_sent:
                tick.is_sent, release = True, tick.release or self._create_release(tick, None)
                self._sessions.send_release(tick.header, release, timeout_at_s, now_s)
                retry_at_s = now_s + self._sessions.retry_timeout_s
                if retry_at_s + self._sessions.round_trip_s < timeout_at_s:
                    tick.timer_s, tick.is_retry_planned = min(retry_at_s, tick.timer_s), True
                continue
            if tick.is_retry_planned and now_s < timeout_at_s:
                tick.is_retry_planned = False
                self._sessions.retry_release(tick.header.sequence, now_s)
            if now_s >= tick.timer_s:
                tick.reason = Reason.TIMEOUT if self._sessions.primary else Reason.EDGE_UNREACHABLE
                tick.timer_s = math.inf
        self._deliver_outcomes()

    def receive_reply(self, header: ReplyHeader, body: bytes, now_s: float) -> None:
        for tick in self.ticks:
            if tick.is_sent and tick.timer_s < math.inf and tick.header and tick.header.sequence == header.sequence:
                break
        else:
            return
        if header.status != Status.OK:
            tick.reason = _REFUSAL_REASONS.get(header.status, Reason.REFUSED_MALFORMED)
        elif now_s > tick.captured_at_s - self._capture_lead_s + DEADLINE_MS / 1000:
            tick.reason = Reason.TIMEOUT
        else:
            tick.reply = body
        tick.timer_s = math.inf
        self._deliver_outcomes()

    def flush_ticks(self) -> None:
        """End an incarnation: the ticks that still wait get local results, and none of its releases is sent again."""
        self._sessions.discard_releases()
        for tick in self.ticks:
            if tick.timer_s < math.inf:
                tick.reason, tick.timer_s = Reason.OFFLOADING_STOPPED, math.inf
        self._deliver_outcomes()

    def _create_release(self, tick: Tick, clean_cells: CleanCells | None) -> Release:
        header, model = tick.header, tick.model
        assert header is not None and model.version is not None
        tick.is_missed = clean_cells is None
        tick.release = release = create_release(clean_cells, cost=header.cost, layout=model.layout)
        self._actions.append(
            ReleaseCreated(
                tick.frame_index,
                tick.incarnation,
                header.sequence,
                release,
                header.cumulative_spend,
                clean_cells,
                model.layout,
                model.version,
                model.digest,
            )
        )
        return release

    def _deliver_outcomes(self) -> None:
        while self.ticks and self.ticks[0].timer_s == math.inf:
            tick = self.ticks.popleft()
            sequence = tick.header.sequence if tick.header and tick.release else None
            reason, reply = (Reason.DEVICE_OVERLOADED, None) if tick.is_missed else (tick.reason, tick.reply)
            cost, reports_miss = (tick.release.cost, tick.release.reports_miss) if tick.release else (0, False)
            version, is_served = tick.model.version, tick.reason is None
            noised_fields = reports_miss, is_served, tick.release.statuses if tick.release else ()
            self._actions.append(
                DeliverResult(tick.number, reason, reply, tick.incarnation, sequence, version, cost, *noised_fields)
            )
