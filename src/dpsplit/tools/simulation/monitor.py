"""Live progress, and samples of memory and store size."""

import asyncio
import collections
import contextlib
import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn, Protocol

import msgspec
import psutil

from dpsplit.common.parallel import count_cores
from dpsplit.launcher.processes import Launcher
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.history import MemorySample, StoreSample
from dpsplit.tools.simulation.rendezvous import HostGroup
from dpsplit.tools.simulation.trainer_pool import TRAINER_NAME_PREFIX

_PROGRESS_INTERVAL_S = 1
_IDLE_INTERVAL_S = 0.2
# Skipping frames shortens no wait while cores are idle, or while other programs or the servers are what fills them.
_MAX_IDLE_FRACTION, _MIN_FRAME_CPU_FRACTION = 0.15, 0.2
_SAMPLE_INTERVAL_S = 10
# Reading one process's PSS walks its page tables, so a sample covers evenly spaced devices and not all.
_MAX_SAMPLED_PROCESS_COUNT = 48


class Progress(msgspec.Struct, frozen=True):
    """Totals of all hosts. `time_s` is negative until every process is ready."""

    time_s: float
    online_device_count: int
    offloaded_count: int
    local_count: int
    ineligible_count: int  # set aside for training, or without budget; not in `local_count`
    shedding_host_count: int = 0


class Display(Protocol):
    def print_message(self, message: str) -> None: ...

    def show_progress(self, progress: Progress) -> None: ...


async def follow_progress(
    table: FaultTable, hosts: HostGroup, count_online_devices: Callable[[], int], display: Display
) -> NoReturn:
    """The first host shows the totals of all hosts, and every other host its own."""
    while True:
        columns = (table.offloaded_counts, table.local_counts, table.ineligible_counts)
        counts = [
            count_online_devices(),
            *(int(sum(column)) for column in columns),
            int(table.header.overload_level > 0),
        ]
        await hosts.publish_value("progress", encode_message(counts))
        if hosts.host_index == 0:
            values = (await hosts.get_values("progress", 0)).values()
            counts = list(map(sum, zip(*(decode_message(value, list[int]) for value in values), strict=True)))
        display.show_progress(Progress(table.get_time_s(), *counts))
        await asyncio.sleep(_PROGRESS_INTERVAL_S)


async def follow_idle_time(table: FaultTable) -> NoReturn:
    cores, core_count = os.sched_getaffinity(0), count_cores()
    while True:
        start_s, start_cpu_s = time.monotonic(), table.header.frame_cpu_s
        await asyncio.sleep(_IDLE_INTERVAL_S)
        percentages = [value for core, value in enumerate(psutil.cpu_percent(percpu=True)) if core in cores]
        idle_fraction = 1 - sum(percentages) / 100 / max(1, len(percentages))
        frame_fraction = (table.header.frame_cpu_s - start_cpu_s) / (time.monotonic() - start_s) / core_count
        table.header.can_skipping_help = (
            idle_fraction <= _MAX_IDLE_FRACTION and frame_fraction >= _MIN_FRAME_CPU_FRACTION
        )


async def sample_resources(
    launcher: Launcher,
    table: FaultTable,
    store_directories: Iterable[Path],
    memory_samples: list[MemorySample],
    store_samples: list[StoreSample],
) -> NoReturn:
    while True:
        await asyncio.sleep(_SAMPLE_INTERVAL_S - table.get_time_s() % _SAMPLE_INTERVAL_S)
        time_s = table.get_time_s()
        for role, size_bytes in (await asyncio.to_thread(measure_max_pss_bytes, launcher)).items():
            memory_samples.append(MemorySample(time_s, role, size_bytes))
        if sizes_bytes := await asyncio.to_thread(lambda: list(map(_measure_size_bytes, store_directories))):
            store_samples.append(StoreSample(time_s, max(sizes_bytes)))


def measure_max_pss_bytes(launcher: Launcher) -> dict[Role, int]:
    """Return, by role, the largest proportional set size of one process. Processes that train are left out."""
    members_by_role = collections.defaultdict(list)
    for role, member in launcher.list_group_members():
        with contextlib.suppress(ProcessLookupError, psutil.Error):
            is_trainer = os.getpgid(member.pid) != member.pid or member.name().startswith(TRAINER_NAME_PREFIX)
            if role is not Role.DEVICE or not is_trainer:
                members_by_role[role].append(member)
    sizes_bytes: dict[Role, int] = {}
    for role, members in members_by_role.items():
        for member in members[:: 1 + len(members) // _MAX_SAMPLED_PROCESS_COUNT]:
            with contextlib.suppress(psutil.Error):
                sizes_bytes[role] = max(sizes_bytes.get(role, 0), member.memory_full_info().pss)
    return sizes_bytes


def _measure_size_bytes(directory: Path) -> int:
    size_bytes = 0
    with contextlib.suppress(FileNotFoundError):
        for path in directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                size_bytes += path.stat().st_size
    return size_bytes
