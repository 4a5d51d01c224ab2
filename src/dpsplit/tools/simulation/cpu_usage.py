"""Where one host's CPU time went during a run: by kind of process, and by the state of its cores."""

import collections
import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import psutil

from dpsplit.launcher.processes import Launcher, Process
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.history import CpuUsage

# The report's name for each group of the kernel's counters. Softirq time is almost all sending and receiving.
_CORE_STATES = {
    "user": ("user", "nice"),
    "kernel": ("system",),
    "network": ("irq", "softirq"),
    "disk": ("iowait",),
    "steal": ("steal",),
    "idle": ("idle",),
}


class _LiveProcess(NamedTuple):
    kind: str
    own_cpu_s: float
    wait_s: float  # for which its main thread was runnable without a core
    is_edge_control: bool


class CpuSample(NamedTuple):
    time_s: float
    cpu_seconds: dict[str, float]
    core_seconds: dict[str, float]
    processes: dict[int, _LiveProcess]


class CpuMeter:
    """`get_kind` names the kind of a process, which includes its descendants."""

    def __init__(self, launcher: Launcher, get_kind: Callable[[Process], str]) -> None:
        self._launcher = launcher
        self._get_kind = get_kind
        self._reaped_cpu_seconds: dict[str, float] = collections.defaultdict(float)

    def add_reaped_time(self, process: Process, cpu_s: float) -> None:
        self._reaped_cpu_seconds[self._get_kind(process)] += cpu_s

    def take_sample(self) -> CpuSample:
        cpu_seconds = self._reaped_cpu_seconds.copy()
        leaders = {process.process_id: process for process in list(self._launcher.processes.values())}
        processes = {}
        for role, member in self._launcher.list_group_members():
            with contextlib.suppress(psutil.NoSuchProcess, OSError, KeyError):  # it has ended meanwhile
                kind = self._get_kind(leaders[os.getpgid(member.pid)])
                times = member.cpu_times()
                cpu_seconds[kind] += sum(times[:4])
                wait_s = read_wait_s(member.pid)
                is_edge_control = role is Role.EDGE and member.pid in leaders
                processes[member.pid] = _LiveProcess(kind, times.user + times.system, wait_s, is_edge_control)
        return CpuSample(time.monotonic(), cpu_seconds, _read_core_seconds(), processes)


def read_wait_s(process_id: int) -> float:
    """Return for how long the main thread has been runnable without a core, or 0 if the kernel does not count that."""
    with contextlib.suppress(FileNotFoundError), Path(f"/proc/{process_id}/schedstat").open("rb", 0) as file:
        return int(file.read().split()[1]) / 1e9
    return 0.0


def _read_core_seconds() -> dict[str, float]:
    own_cores = os.sched_getaffinity(0)
    rows = [row for core, row in enumerate(psutil.cpu_times(percpu=True)) if core in own_cores]
    return {state: sum(getattr(row, name) for row in rows for name in names) for state, names in _CORE_STATES.items()}


def compute_usage(first: CpuSample, last: CpuSample) -> CpuUsage:
    """The waits and `edge_control_s` omit the processes that ended between the samples."""
    wait_seconds: dict[str, float] = collections.defaultdict(float)
    edge_control_s = 0.0
    for process_id, process in last.processes.items():
        earlier = first.processes.get(process_id, process._replace(own_cpu_s=0, wait_s=0))
        wait_seconds[process.kind] += process.wait_s - earlier.wait_s
        if process.is_edge_control:
            edge_control_s += process.own_cpu_s - earlier.own_cpu_s
    return CpuUsage(
        duration_s=last.time_s - first.time_s,
        cpu_seconds={kind: max(0, value - first.cpu_seconds.get(kind, 0)) for kind, value in last.cpu_seconds.items()},
        wait_seconds=dict(wait_seconds),
        core_seconds={state: value - first.core_seconds[state] for state, value in last.core_seconds.items()},
        edge_control_s=edge_control_s,
    )
