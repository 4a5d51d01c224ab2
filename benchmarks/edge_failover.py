"""Measure a failover: the edge of district 0 stops answering, gets SIGTERM, or runs for only half of every 200 ms.

With `slow_link` its link stalls for that half instead, which the edge cannot see, and no device has a hedge left.
The servers are the product's. Each device has the product's link, sessions and retries, and sends recorded releases.
The defaults need 32 idle cores.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import logging
import math
import os
import random
import signal
import tempfile
import time
from pathlib import Path

from dpsplit.common.parallel import count_cores
from dpsplit.device import session_pair, transitions
from dpsplit.device.budget import Budget
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.edge_link import STANDBY_DELAY_S, EdgeLink
from dpsplit.device.offload_queue import REPLY_TIMEOUT_S, OffloadQueue, PendingSlot
from dpsplit.device.overload_backoff import OverloadBackoff
from dpsplit.protocol.datagrams import ENVELOPE_STRUCT, REPLY_STRUCT, TAG_BYTES, ReplyHeader, Status
from dpsplit.protocol.edge_messages import GET_EDGE_STATUS
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.runtime import Runtime

import numpy as np

from edge_load.dpsplit_edge import EdgeConnector, serve_edges
from edge_load.generator import MEAN_FPS, map_on_cores
from edge_load.workload import CAMERA, LIMITS, Workload, build_workload

FAULT_TIME_S = 12
THROTTLE_PERIOD_S = 0.2
_DATAGRAM_OVERHEAD_BYTES = 28 + ENVELOPE_STRUCT.size + TAG_BYTES


class ReplayingDevice:
    """Its round trip delays what it sends."""

    def __init__(
        self, connector: EdgeConnector, workload: Workload, index: int, district: int, round_trip_s: float
    ) -> None:
        self._workload, self._index, self._round_trip_s, self._actions = workload, index, round_trip_s, []
        self._loop, self._timer_s, self._timer = asyncio.get_running_loop(), math.inf, None
        self.runtime, self.on_time_indexes, self.move_times_s = connector.build_runtime(index), [], []
        self.sizes_bytes = {"primary": 0, "standby": 0}
        self._first_edge, self._is_link_slow = connector.configuration.edges[0], False
        budget = Budget(LIMITS, fps=MEAN_FPS, is_recorded=False)
        budget.grant = connector.sign_grant(self.runtime)
        self._sessions, self._backoff = (
            session_pair.SessionPair(budget, self._actions, 0),
            OverloadBackoff(),
        )
        self._queue = OffloadQueue(self._sessions, self._actions)
        self.link = EdgeLink(
            self.runtime,
            home_edge=connector.configuration.edges[district],
            camera=CAMERA,
            budget=budget,
            handle_input=self._handle_input,
            on_session=lambda: self.move_times_s.append(time.monotonic()),
        )

    def throttle_first_link(self) -> None:
        self._is_link_slow, self._sessions._hedge_credit = True, 0

    def _get_delay_s(self, edge_name: str) -> float:
        stall_s = max(0, THROTTLE_PERIOD_S / 2 - time.monotonic() * 0.95 % THROTTLE_PERIOD_S)  # out of step with frames
        return self._round_trip_s + stall_s * (self._is_link_slow and edge_name == self._first_edge.name)

    def send_release(self, frame_index: int, due_time_s: float) -> None:
        if self._sessions.primary and self._backoff.admit_frame(time.monotonic()):
            header, release = self._workload.get_release(self._index, frame_index)
            deadline_s = due_time_s - RELEASE_WAIT_S + REPLY_TIMEOUT_S
            slot = PendingSlot(frame_index, 1, 1, None, header, release, due_time_s, deadline_s, deadline_s)
            self._queue.add_slot(slot, time.monotonic())
            self._handle_input(transitions.TimerExpired())

    def _handle_input(self, event: transitions.Input) -> None:
        now_s = time.monotonic()
        match event:
            case transitions.TimerExpired():
                self._timer_s = math.inf
                self._queue.run_timers(now_s)
                self._sessions.run_timers(now_s)
            case transitions.DatagramReceived():
                self._count_bytes(event)
                header = ReplyHeader._make(REPLY_STRUCT.unpack_from(event.plaintext))
                if self._sessions.receive_header(event.session_number, header, now_s):
                    self._queue.receive_reply(header, b"", now_s)
                    if header.status == Status.OVERLOADED:
                        self._backoff.observe_refusal(now_s)
            case transitions.SessionOpened():
                self._sessions.open_session(event.session_number, now_s, is_standby=event.is_standby)
            case transitions.SessionClosed():
                self._sessions.close_session(event.session_number, now_s)
        while self._actions:
            self._perform_action(self._actions.pop(0))
        if (timer_s := min([self._sessions.timer_s, *(slot.timer_s for slot in self._queue.slots)])) < self._timer_s:
            if self._timer:
                self._timer.cancel()
            self._timer_s = timer_s
            self._timer = self._loop.call_later(timer_s - now_s + 0.001, self._handle_input, transitions.TimerExpired())

    def _perform_action(self, action: transitions.Action) -> None:
        match action:
            case transitions.SendDatagram():
                self._count_bytes(action)
                for session in filter(None, (self.link._primary, self.link._standby)):
                    if session.number == action.session_number:  # a later takeover does not recall a datagram
                        self._loop.call_later(
                            self._get_delay_s(session.edge.name), session.channel.send_message, action.plaintext
                        )
            case transitions.DeliverResult(reason=None):
                self.on_time_indexes.append(action.frame_index)
            case transitions.LeaveEdge():
                self.link.leave_edge(action.fault)
            case transitions.CloseSession():
                self.link.close_session(action.session_number)
            case transitions.PromoteStandby():
                self.link.promote_standby(action.fault)

    def _count_bytes(self, datagram: transitions.SendDatagram | transitions.DatagramReceived) -> None:
        is_primary = self._sessions.primary and self._sessions.primary.number == datagram.session_number
        self.sizes_bytes["primary" if is_primary else "standby"] += len(datagram.plaintext) + _DATAGRAM_OVERHEAD_BYTES


async def run_devices(connector, workload, arguments, barrier, device_indexes):
    """Return each device's district, on-time flags by frame, times of moves, and share of standby traffic."""
    logging.disable(logging.WARNING)
    districts, frame_count = (
        np.arange(len(arguments.device_counts)).repeat(arguments.device_counts),
        arguments.duration_s * MEAN_FPS,
    )
    devices, tasks = [], []
    for index in device_indexes:
        round_trip_s = random.uniform(*arguments.round_trip_ms) / 1000
        devices.append(device := ReplayingDevice(connector, workload, index, districts[index], round_trip_s))
        tasks.append(asyncio.create_task(device.link.maintain_session(0)))
        while not device.move_times_s:  # noqa: ASYNC110
            await asyncio.sleep(0.002)
    await asyncio.sleep(STANDBY_DELAY_S + 1)
    gc.disable()
    is_first_process, start_s = await asyncio.to_thread(barrier.wait) == 0, time.monotonic()
    for device in devices:
        device.sizes_bytes = dict.fromkeys(device.sizes_bytes, 0)
    for frame_index in range(frame_count):
        if frame_index == FAULT_TIME_S * MEAN_FPS:
            sizes_bytes = [dict(device.sizes_bytes) for device in devices]
            if arguments.fault == "slow_link":
                for device in devices:
                    device.throttle_first_link()
            elif is_first_process:
                os.kill(arguments.process_id, signal.SIGUSR1)
        for position, device in enumerate(devices):
            due_time_s = start_s + (frame_index + position / len(devices)) / MEAN_FPS
            if position % 16 == 0:
                await asyncio.sleep(0)
            while time.monotonic() < due_time_s:  # noqa: ASYNC110
                await asyncio.sleep(0.001)
            device.send_release(frame_index, due_time_s)
    await asyncio.sleep(0.3)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*(device.runtime.client.close() for device in devices))
    return [
        (
            districts[index],
            np.isin(np.arange(frame_count), device.on_time_indexes),
            [time_s - start_s - FAULT_TIME_S for time_s in device.move_times_s if time_s > start_s],
            sizes["standby"] / sum(sizes.values()),
        )
        for index, device, sizes in zip(device_indexes, devices, sizes_bytes, strict=True)
    ]


async def inject_fault(connector: EdgeConnector, fault: str, has_started: asyncio.Event, result: dict) -> None:
    """A stopped edge sends no ICMP error, like a host without power."""

    async def wait_for_problem() -> None:
        runtime, edge = Runtime(connector.configuration, Role.MONITOR, "monitor"), connector.configuration.edges[0]
        problems = []
        while not problems:
            await asyncio.sleep(0.2)
            problems = (await runtime.client.call_method(edge, GET_EDGE_STATUS, Empty(), timeout_s=60)).problems
        await runtime.client.close()
        result["problem"], result["named_after_s"] = problems[0].description, round(time.monotonic() - start_s, 1)

    await has_started.wait()
    group_id, start_s = connector.process_group_ids[0], time.monotonic()
    if fault == "terminate":
        os.kill(group_id, signal.SIGTERM)
        return
    with contextlib.ExitStack() as stack:
        stack.callback(os.killpg, group_id, signal.SIGCONT)
        if fault == "limit_cpu":
            stack.callback(asyncio.create_task(wait_for_problem()).cancel)
        while True:
            os.killpg(group_id, signal.SIGSTOP)
            await asyncio.sleep(THROTTLE_PERIOD_S / 2 if fault == "limit_cpu" else 3600)
            os.killpg(group_id, signal.SIGCONT)
            await asyncio.sleep(THROTTLE_PERIOD_S / 2)


def summarize_devices(rows: list[tuple]) -> dict:
    districts, flags, move_times_s, standby_shares = zip(*rows, strict=True)
    is_affected, fault_index = np.array(districts) == 0, FAULT_TIME_S * MEAN_FPS
    before, in_flight, after = np.split(np.array(flags), [fault_index - 2, fault_index], 1)
    affected_moves = [times_s for district, times_s in zip(districts, move_times_s, strict=True) if district == 0]
    fractions = after[is_affected].reshape(is_affected.sum(), -1, MEAN_FPS).mean((0, 2))
    takeover_times_s = [next((time_s for time_s in times_s if time_s > 0), math.inf) for times_s in affected_moves]
    takeover_p95_s = np.percentile(takeover_times_s, 95, method="higher")
    lost_counts = (~np.hstack([in_flight, after])[is_affected]).sum(1)
    return {
        "on_time_before_fault": round(before.mean(), 5),
        "standby_traffic_before_fault": round(np.mean(standby_shares), 4),
        "other_districts_on_time": round(after[~is_affected].mean(), 5),
        "on_time_by_second": fractions.round(3).tolist(),
        "seconds_below_99_percent": int((fractions < 0.99).nonzero()[0].max(initial=-1)) + 1,
        "lost_frames_p95": int(np.percentile(lost_counts, 95, method="higher")),
        "lost_frames_max": int(lost_counts.max()),
        "takeover_p95_s": round(takeover_p95_s, 2) if takeover_p95_s < math.inf else None,
        "moves_per_affected_device": round(np.mean(list(map(len, affected_moves))), 3),
        "other_move_count": sum(map(len, move_times_s)) - sum(map(len, affected_moves)),
    }


async def measure_failover(arguments: argparse.Namespace, workload: Workload, directory: Path) -> dict:
    cores, core_counts = (
        sorted(os.sched_getaffinity(0)),
        np.add(arguments.worker_counts, not arguments.shared_control_core),
    )
    *core_groups, device_cores = (group.tolist() for group in np.split(cores, core_counts.cumsum()))
    os.sched_setaffinity(0, device_cores)
    has_started, result, arguments.process_id = asyncio.Event(), {}, os.getpid()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, has_started.set)
    async with serve_edges(directory, core_groups, has_control_core=not arguments.shared_control_core) as connector:
        task = asyncio.create_task(inject_fault(connector, arguments.fault, has_started, result))
        try:
            shares = await asyncio.to_thread(
                map_on_cores, run_devices, (connector, workload, arguments), sum(arguments.device_counts), device_cores
            )
        finally:
            task.cancel()
    return summarize_devices([row for share in shares for row in share]) | result


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--fault", choices=["stop", "terminate", "limit_cpu", "slow_link"], default="stop")
    parser.add_argument("--duration-s", type=int, default=24, help=f"the fault starts after {FAULT_TIME_S} s")
    parser.add_argument("--round-trip-ms", type=float, nargs=2, default=[20, 80], help="the range over the devices")
    parser.add_argument("--device-counts", type=int, nargs="+", default=[1700, *[200] * 5], help="by district")
    parser.add_argument("--worker-counts", type=int, nargs="+", default=[3, *[1] * 5], help="by district")
    parser.add_argument("--shared-control-core", action="store_true", help="give no control process a core of its own")
    arguments = parser.parse_args()
    edge_core_count = sum(arguments.worker_counts) + len(arguments.worker_counts) * (not arguments.shared_control_core)
    if not 2 <= len(arguments.device_counts) == len(arguments.worker_counts) or edge_core_count >= count_cores():
        parser.error(f"the benchmark needs both counts for at least 2 districts, and over {edge_core_count} cores")
    if arguments.duration_s <= FAULT_TIME_S:
        parser.error(f"--duration-s must exceed {FAULT_TIME_S}, got {arguments.duration_s}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        result = asyncio.run(measure_failover(arguments, build_workload("uneven"), Path(directory)))
    print(json.dumps(result, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
