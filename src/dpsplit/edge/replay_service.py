"""An edge's side of the replay: it admits uploads, checks them, and passes them to a child process.

No worker sees a segment. The child runs only on an idle core, and a permit ends when its segment has been tracked.
Devices ask for permits at the rate that the edge's replies invite, so a busy edge gets no call at all.
"""

import asyncio
import collections
import logging
import math
import pkgutil
import time
from collections.abc import Callable
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.child_process import ChildProcess, ParentConnection, start_child
from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.tasks import run_concurrently, sleep_until_tick
from dpsplit.counts.reporting.edge_feed import EdgeFeed
from dpsplit.counts.reporting.exchange import FeedOutput, SegmentJob
from dpsplit.edge.worker_messages import LoadModel
from dpsplit.edge.worker_pool import WorkerPool
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import MAX_REPLAY_INVITATION
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.replay_messages import (
    MAX_REPLAY_AGE_S,
    REPLAY_SEGMENT,
    REQUEST_REPLAY_PERMIT,
    PermitRequest,
    PermitResponse,
    ReplayRequest,
    ReportPosition,
)
from dpsplit.protocol.signatures import Signed
from dpsplit.transport.rpc_server import Handlers

_MAX_PERMIT_COUNT = 96
_PERMIT_LIFETIME_S = 5.0  # after which it no longer counts against that limit, unless its segment has arrived
_MAX_UPLOAD_DURATION_S = 600.0
_MAX_TRACKER_DELAY_S = 1.0  # beyond which no permit is issued
_INVITATION_INTERVAL_S = 0.5
_MAX_REQUEST_RATE = 500  # per second
# The control process is busy beyond this share of a core, or if it wakes this late.
_MAX_UTILIZATION = 0.6
_MAX_TIMER_DELAY_S = 0.1
_RESTART_DELAY_S = 1.0
_START_NICENESS = 10

_logger = logging.getLogger(__name__)


def choose_invitation(previous: int, session_count: int, *, is_busy: bool) -> int:
    """Return the next `replay_invitation`. If every session has a gap, they ask at most at `_MAX_REQUEST_RATE`."""
    if is_busy:
        return previous // 4
    max_invitation = math.ceil(MAX_REPLAY_INVITATION * _MAX_REQUEST_RATE / max(session_count, _MAX_REQUEST_RATE))
    return min(2 * previous + 1, max_invitation)


class ReplayService:
    def __init__(
        self,
        feed: EdgeFeed,
        pool: WorkerPool,
        *,
        verify_grant: Callable[[Identity, Signed], Grant],
        is_stopped: Callable[[str], bool],
    ) -> None:
        """`is_stopped` takes a device's name."""
        self._feed = feed
        self._verify_grant = verify_grant
        self._pool = pool
        self._is_stopped = is_stopped
        self.handlers: Handlers = {REQUEST_REPLAY_PERMIT: self._issue_permit, REPLAY_SEGMENT: self._replay_segment}
        self._permit_times_s: dict[str, float] = {}  # by device, in ascending order
        self._is_needed = asyncio.Event()
        self._child: ChildProcess | None = None
        self._answers = collections.deque[tuple[float, asyncio.Future[bytes | None]]]()  # each after its job's time

    async def run_forever(self) -> None:
        await run_concurrently(self._invite_replays(), self._supervise_tracker())

    async def _invite_replays(self) -> NoReturn:
        invitation = 0
        while True:
            start_s = time.monotonic()
            start_cpu_time_s = time.thread_time()
            await sleep_until_tick(_INVITATION_INTERVAL_S)
            duration_s = time.monotonic() - start_s
            reports = [worker.report for worker in self._pool.list_serving_workers()]
            is_busy = (
                time.thread_time() - start_cpu_time_s > _MAX_UTILIZATION * duration_s
                or duration_s > _INVITATION_INTERVAL_S + _MAX_TIMER_DELAY_S
                or any(report.slowness for report in reports)
                or not self._has_capacity(time.monotonic())
            )
            session_count = sum(report.active_session_count for report in reports)
            invitation = choose_invitation(invitation, session_count, is_busy=is_busy)
            self._pool.announce_replay_invitation(invitation)

    async def _supervise_tracker(self) -> NoReturn:
        """The child starts with the first permit, so an edge without replays has none."""
        while True:
            await self._is_needed.wait()
            try:
                async with start_child(_run_tracker, niceness=_START_NICENESS) as self._child:
                    async for content in self._child.read_messages():
                        self._resolve_answer(content)
            except (DpsplitError, OSError) as error:
                _logger.error("replacing the process that tracks replays: %s", error)
            finally:
                self._child = None
                while self._answers:
                    self._resolve_answer(None)
            self._is_needed.clear()
            await asyncio.sleep(_RESTART_DELAY_S)

    def _resolve_answer(self, content: bytes | None) -> None:
        _, answer = self._answers.popleft()
        if not answer.done():
            answer.set_result(content)

    async def _issue_permit(self, caller: Identity, request: PermitRequest) -> PermitResponse:
        self._verify_grant(caller, request.grant)
        position = self._feed.get_stored_position(caller.name)
        if self._is_stopped(caller.name):
            return PermitResponse(position, is_stopped=True)
        now_s = time.monotonic()
        self._permit_times_s.pop(caller.name, None)
        if not (request.has_segment and self._feed.request_layout(caller.name) and self._has_capacity(now_s)):
            return PermitResponse(position)
        self._permit_times_s[caller.name] = now_s
        self._is_needed.set()
        return PermitResponse(position, now_s)

    def _has_capacity(self, now_s: float) -> bool:
        times_s = self._permit_times_s
        while times_s and next(iter(times_s.values())) < now_s - _PERMIT_LIFETIME_S:
            del times_s[next(iter(times_s))]
        is_tracker_current = not self._answers or self._answers[0][0] > now_s - _MAX_TRACKER_DELAY_S
        return is_tracker_current and len(times_s) + len(self._answers) < _MAX_PERMIT_COUNT

    async def _replay_segment(self, caller: Identity, request: ReplayRequest) -> ReportPosition:
        self._permit_times_s.pop(caller.name, None)
        grant = self._verify_grant(caller, request.grant)
        releases = request.segment.read_releases()
        _check_times(releases["time_s"])
        _check_spend(releases, grant)
        models = {prefix: self._get_model(prefix, releases) for prefix in set(releases["digest_prefix"].tolist())}
        now_s = time.monotonic()
        if not now_s - _MAX_UPLOAD_DURATION_S < request.permit_time_s <= now_s:
            raise UnavailableError(f"the permit of time {request.permit_time_s} is not valid at {now_s:.3f}")
        if self._child is None or len(self._answers) >= 2 * _MAX_PERMIT_COUNT:
            raise UnavailableError("the process that tracks replays has no capacity")
        self._check_permission(caller.name)
        job = SegmentJob(
            request.segment,
            grant.incarnation,
            request.camera,
            self._feed.build_layout_update(caller.name),
            time_offset_s=request.permit_time_s + self._feed.read_clock_offset_s(),
            versions={prefix: model.version for prefix, model in models.items()},
            specs={model.version: model.spec for model in models.values()},
        )
        answer: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self._answers.append((now_s, answer))
        self._child.send_message(job)
        content = await answer
        if content is None:
            raise UnavailableError("the process that tracks replays has ended")
        self._check_permission(caller.name)
        return self._feed.add_replay(job, decode_message(content, FeedOutput))

    def _check_permission(self, device_id: str) -> None:
        if self._is_stopped(device_id):
            raise UnavailableError(f"offloading is stopped for {device_id}")

    def _get_model(self, digest_prefix: int, releases: NDArray[np.void]) -> LoadModel:
        """Raise InvalidInputError unless each of the model's releases has the size of its level."""
        model = self._pool.find_model(digest_prefix)
        if model is None:
            raise UnavailableError(f"this edge lacks the model with the digest prefix {digest_prefix:016x}")
        levels = model.spec.layout.levels
        own_releases = releases.compress(releases["digest_prefix"] == digest_prefix)
        for cost, size_bytes in set(own_releases[["cost", "size_bytes"]].tolist()):
            if cost not in levels or levels[cost].payload_size_bytes != size_bytes:
                raise InvalidInputError(f"version {model.version} has no level of cost {cost} and {size_bytes} bytes")
        return model


def _check_times(times_s: NDArray[np.float64]) -> None:
    """A slot can be noised shortly before its time."""
    if not (times_s.min() >= -MAX_REPLAY_AGE_S and times_s.max() <= 1):
        raise InvalidInputError(
            f"the releases' time_s must be from {-MAX_REPLAY_AGE_S} to 1, got {times_s.min()} to {times_s.max()}"
        )


def _check_spend(releases: NDArray[np.void], grant: Grant) -> None:
    spends = releases["cumulative_spend"]
    costs = releases["cost"].astype(np.int64)
    if spends[0] < costs[0] or (np.diff(spends) != costs[1:]).any() or spends.max() > grant.cumulative_total:
        raise InvalidInputError(
            f"the releases' cumulative_spend, {spends[0]} to {spends[-1]}, must rise by their costs and stay within "
            f"the grant of {grant.cumulative_total}"
        )


def _run_tracker(parent: ParentConnection) -> None:
    """Only the child imports the compiler."""
    pkgutil.resolve_name("dpsplit.counts.reporting.segment_tracker:run_tracker")(parent)
