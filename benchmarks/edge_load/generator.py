"""Open-loop load: each release is due at a fixed time, and its latency counts from then, whenever it was sent."""

import asyncio
import functools
import gc
import multiprocessing
import os
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.link.offload_queue import REPLY_TIMEOUT_S
from dpsplit.device.link.overload_backoff import OverloadBackoff
from dpsplit.launcher.roles import run_until_terminated
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader, RequestHeader, Status

import numpy as np

from edge_load.workload import CLIP_COUNT, REORDERED_KIND, Workload, count_wrong_replies

MEAN_FPS = 15
TIME_LIMIT_MS = round((REPLY_TIMEOUT_S - RELEASE_WAIT_S) * 1000)
WARMUP_S = 2.0
_DRAIN_S = 0.5
_CHECKED_DEVICE_COUNT = 4
_TICK_S = 0.001
_UNANSWERED, _WITHHELD = -1, -2

Send = Callable[[bytes], None]
# Opens one device's connection: (device index, reply callback) gives the function that sends.
Connect = Callable[[int, Callable[[bytes], None]], Awaitable[Send]]


@dataclass(frozen=True)
class Trial:
    offered_frames_per_s: float
    on_time_frames_per_s: float
    on_time_fraction: float
    refused_fraction: float
    unanswered_fraction: float
    withheld_fraction: float
    late_fraction_of_sent: float  # with neither an answer nor a refusal by the deadline
    p50_ms: float
    p99_ms: float
    checked_reply_count: int
    wrong_reply_count: int


def get_relative_rate(device_index: int) -> float:
    """One device in ten sends six times as often as the others."""
    return 4.0 if (device_index + device_index // CLIP_COUNT) % 10 == 3 else 2 / 3


def run_trial(
    connect: Connect,
    workload: Workload,
    *,
    frames_per_s: float,
    duration_s: float,
    cores: Sequence[int],
    device_count: int | None = None,
    has_backoff: bool = False,
    round_trip_ms: int = 0,
) -> Trial:
    """Offer `frames_per_s` from one generator process per core, and measure `duration_s` after a warm-up.

    With `has_backoff`, devices withhold frames after refusals, as the product's do. A withheld frame is not on time.
    `round_trip_ms` is subtracted from the time that a release has.
    """
    device_count = device_count or max(10, round(frames_per_s / MEAN_FPS))
    fps = frames_per_s / sum(map(get_relative_rate, range(device_count)))
    time_limit_ms = TIME_LIMIT_MS - round_trip_ms
    arguments = connect, workload, fps, duration_s, has_backoff, time_limit_ms
    shares = map_on_cores(_generate_load, arguments, device_count, cores)
    latencies_ms, statuses = (np.concatenate([share[index] for share in shares]) for index in (0, 1))
    answered_ms = latencies_ms[statuses == Status.OK]
    on_time_count = int((answered_ms <= time_limit_ms).sum())
    p50_ms, p99_ms = np.percentile(answered_ms if len(answered_ms) else [0], [50, 99]).tolist()
    is_late = (latencies_ms > time_limit_ms) | (statuses == _UNANSWERED)
    return Trial(
        offered_frames_per_s=round(len(statuses) / duration_s),
        on_time_frames_per_s=round(on_time_count / duration_s),
        on_time_fraction=round(on_time_count / len(statuses), 5),
        refused_fraction=round(float((statuses > Status.OK).mean()), 5),
        unanswered_fraction=round(float((statuses == _UNANSWERED).mean()), 5),
        withheld_fraction=round(float((statuses == _WITHHELD).mean()), 5),
        late_fraction_of_sent=round(float(is_late[statuses != _WITHHELD].mean()), 5),
        p50_ms=round(p50_ms, 1),
        p99_ms=round(p99_ms, 1),
        checked_reply_count=sum(share[2] for share in shares),
        wrong_reply_count=sum(share[3] for share in shares),
    )


def map_on_cores(function: Callable, arguments: tuple, device_count: int, cores: Sequence[int]) -> list:
    """Await `function(*arguments, barrier, device_indexes)` in one process per core, for all devices."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(
        [
            "dpsplit.launcher.initialization",
            "dpsplit.launcher.processes",
            "dpsplit.tools.evaluation.footage",
            "dpsplit.counts.tracking.head",
        ]
    )
    with context.Manager() as manager, ProcessPoolExecutor(len(cores), context) as executor:
        barrier = manager.Barrier(len(cores))
        run_share = functools.partial(_run_share, function, (*arguments, barrier))
        device_indexes = random.sample(range(device_count), device_count)
        return list(
            executor.map(run_share, cores, [device_indexes[index :: len(cores)] for index in range(len(cores))])
        )


def _run_share(function, arguments, core, device_indexes):
    os.sched_setaffinity(0, {core})
    return run_until_terminated(function(*arguments, device_indexes))


def _build_schedule(device_indexes: list[int], fps: float, duration_s: float) -> list[tuple[float, int, int]]:
    """Return (time, device index, frame index) of every release, in order of time."""
    schedule = []
    for device_index in device_indexes:
        interval_s = 1 / (fps * get_relative_rate(device_index))
        times_s = np.arange(random.uniform(0, interval_s), duration_s, interval_s).tolist()
        schedule += [(time_s, device_index, frame_index) for frame_index, time_s in enumerate(times_s)]
    return sorted(schedule)


async def _generate_load(connect, workload, fps, duration_s, has_backoff, time_limit_ms, barrier, device_indexes):
    schedule = _build_schedule(device_indexes, fps, WARMUP_S + duration_s)
    rows: dict[tuple[int, int], int] = {}  # by device index and sequence
    reply_times_s, statuses = [0.0] * len(schedule), [_UNANSWERED] * len(schedule)
    backoffs = {device_index: OverloadBackoff() for device_index in device_indexes}
    address_tokens = dict.fromkeys(device_indexes, 0)
    answers = {device_index: [] for device_index in device_indexes[:_CHECKED_DEVICE_COUNT]}

    def receive_reply(device_index: int, plaintext: bytes) -> None:
        reply = ReplyHeader._make(REPLY_STRUCT.unpack_from(plaintext))
        status, is_reordered = reply.status, reply.kind == REORDERED_KIND
        address_tokens[device_index] = reply.address_token
        if reply.kind != Kind.HEARTBEAT:
            row = rows[device_index, reply.sequence]
            reply_times_s[row], statuses[row] = time.monotonic(), status
            if status == Status.OVERLOADED:
                backoffs[device_index].observe_refusal(reply_times_s[row])
            if device_index in answers and status == Status.OK and not is_reordered:
                answers[device_index].append((schedule[row][2], plaintext[REPLY_STRUCT.size :]))

    senders: dict[int, Send] = {}
    heartbeat_task = asyncio.create_task(_send_heartbeats(senders))
    for index in device_indexes:
        senders[index] = await connect(index, functools.partial(receive_reply, index))
    gc.disable()
    await asyncio.to_thread(barrier.wait)
    heartbeat_task.cancel()
    start_s = time.monotonic()
    for row, (time_s, device_index, frame_index) in enumerate(schedule):
        while (lateness_s := time.monotonic() - start_s - time_s) < 0:
            # If this process waited on its sockets, the server's core would pay for waking it, as for no remote device.
            time.sleep(_TICK_S)  # noqa: ASYNC251
            await asyncio.sleep(0)
        if has_backoff and not backoffs[device_index].admit_frame(time.monotonic()):
            statuses[row] = _WITHHELD
            continue
        remaining_ms = max(0, int(time_limit_ms - lateness_s * 1000))
        header, release = workload.get_release(device_index, frame_index)
        rows[device_index, header.sequence] = row
        header = header._replace(remaining_ms=remaining_ms, address_token=address_tokens[device_index])
        senders[device_index](REQUEST_STRUCT.pack(*header) + release.payload)
        if lateness_s > 0.005 and row % 16 == 0:
            await asyncio.sleep(0)  # a generator that lags still reads its replies
    await asyncio.sleep(_DRAIN_S)
    times_s = np.array([time_s for time_s, _, _ in schedule])
    is_measured = times_s >= WARMUP_S
    # A lost reply hides whether the server ran the release, so only devices with every reply are checked.
    unanswered_indexes = {schedule[row][1] for row, status in enumerate(statuses) if status == _UNANSWERED}
    checked = {index: sorted(answer) for index, answer in answers.items() if index not in unanswered_indexes}
    return (
        ((np.array(reply_times_s) - start_s - times_s) * 1000)[is_measured],
        np.array(statuses)[is_measured],
        sum(map(len, checked.values())),
        sum(
            count_wrong_replies(workload, index, answer, fps * get_relative_rate(index))
            for index, answer in checked.items()
        ),
    )


async def _send_heartbeats(senders: dict[int, Send]) -> None:
    while True:
        for send in senders.values():
            send(REQUEST_STRUCT.pack(*RequestHeader(Kind.HEARTBEAT, 0, session_epoch=1)))
        await asyncio.sleep(1)
