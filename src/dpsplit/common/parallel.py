"""Runs independent jobs on every core that this process may use."""

import contextlib
import math
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

from dpsplit.common.child_process import set_parent_death_signal

JobT = TypeVar("JobT")
ResultT = TypeVar("ResultT")
# Receives the number of finished jobs and the number of all jobs.
ProgressCallback: TypeAlias = Callable[[int, int], None]

_worker_state: dict[str, Any] = {}


def count_cores() -> int:
    """Return the number of whole cores that the affinity mask and the CPU quota allow, and at least 1."""
    return max(1, int(min(len(os.sched_getaffinity(0)), read_cpu_quota())))


def read_cpu_quota(root: Path = Path("/")) -> float:
    """Return the lowest quota of the process's control group and its ancestors, in cores, or infinity."""
    quotas = [math.inf]
    with contextlib.suppress(FileNotFoundError):  # a kernel without control groups
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, group = line.split(":", 2)
            if controllers and "cpu" not in controllers.split(","):
                continue
            file_names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if controllers else ("cpu.max",)
            path = Path(group.lstrip("/"))
            for ancestor in (path, *path.parents):
                directory = root / "sys/fs/cgroup" / controllers / ancestor
                with contextlib.suppress(OSError):  # a container mounts its own group as the root
                    quota, period = " ".join((directory / name).read_text() for name in file_names).split()
                    if quota.isdigit():
                        quotas.append(int(quota) / int(period))
    return min(quotas)


def _initialize_worker(function: Callable[[Any], Any], jobs: Sequence[Any], parent_id: int) -> None:
    set_parent_death_signal(signal.SIGKILL)
    if os.getppid() != parent_id:  # The parent ended before the signal was requested.
        os._exit(1)
    _worker_state.update(function=function, jobs=jobs)


def _run_job(index: int) -> Any:
    return _worker_state["function"](_worker_state["jobs"][index])


def map_in_processes(
    function: Callable[[JobT], ResultT], jobs: Sequence[JobT], on_progress: ProgressCallback | None = None
) -> Iterator[ResultT]:
    """Yield `function(job)` in the order of `jobs`. Workers are forked, so only the results are serialised.

    The workers are killed when the thread that requested the first result ends.
    """
    worker_count, context = max(1, min(count_cores(), len(jobs))), multiprocessing.get_context("fork")
    executor = ProcessPoolExecutor(worker_count, context, _initialize_worker, (function, jobs, os.getpid()))
    try:
        for finished_count, result in enumerate(executor.map(_run_job, range(len(jobs))), start=1):
            if on_progress is not None:
                on_progress(finished_count, len(jobs))
            yield result
    finally:
        executor.shutdown(cancel_futures=True)


def map_in_batches(function: Callable[[JobT], ResultT], items: Sequence[JobT], batch_size: int) -> list[ResultT]:
    """`map_in_processes` for items too short to be a job each. A single batch runs in this process."""
    if len(items) <= batch_size:
        return list(map(function, items))
    batches = [items[start : start + batch_size] for start in range(0, len(items), batch_size)]
    return [
        result for results in map_in_processes(lambda batch: [*map(function, batch)], batches) for result in results
    ]


def map_in_threads(function: Callable[[JobT], ResultT], jobs: Sequence[JobT]) -> list[ResultT]:
    """For a `function` that spends its time outside the interpreter lock, in a process that cannot fork."""
    with ThreadPoolExecutor(count_cores()) as executor:
        return list(executor.map(function, jobs))
