"""Checks one host's history, device by device and in parallel, into a summary."""

import concurrent.futures
import contextlib
import functools
import multiprocessing
import secrets
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import write_file_atomically
from dpsplit.common.parallel import count_cores
from dpsplit.privacy.aggregation.events import VersionCommitted
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.checker import (
    budgets,
    decoys,
    feed,
    metrics,
    releases,
    replays,
    results,
    rounds,
    timing,
    traffic,
    uploads,
    versions,
)
from dpsplit.tools.simulation.checker.device_history import load_device_history
from dpsplit.tools.simulation.checker.store import StoreHistory
from dpsplit.tools.simulation.checker.summary import Summary, encode_summary, select_by_prefix
from dpsplit.tools.simulation.feed_observer import load_feed_observations
from dpsplit.tools.simulation.final_read import FinalState, load_final_state
from dpsplit.tools.simulation.history import RunRecord, list_process_runs, read_run_record
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.recorded_events import RunStarted
from dpsplit.tools.simulation.trace import load_saved_trace

SUMMARY_FILE_PATTERN = "summary-*.msgpack"
# Starting a worker process costs about as much as checking this many frames.
_MIN_FRAME_COUNT_PER_WORKER = 300_000
_FRAME_COUNT_PER_DEVICE_OVERHEAD = 2000
_MIN_BYTES_PER_WORKER = 20 * 2**20  # of the servers' events
_HOST_SAMPLE_LIMIT = 512

PartT = TypeVar("PartT")


def summarize_history(history_directory: Path) -> Summary:
    """Run every check that needs only this host's files."""
    run_record, state = read_run_record(history_directory), load_final_state(history_directory)
    frame_count = len(run_record.devices) * (run_record.fps * run_record.duration_s + _FRAME_COUNT_PER_DEVICE_OVERHEAD)
    worker_count = min(count_cores(), int(frame_count // _MIN_FRAME_COUNT_PER_WORKER))
    summary = Summary()
    step = max(1, worker_count)
    _merge_parts(summary, functools.partial(_check_devices, history_directory, step=step), range(step), worker_count)
    directories = [path for role in (Role.EDGE, Role.FEED) for path in (history_directory / role.value).glob("*")]
    size_bytes = sum(path.stat().st_size for directory in directories for path in list_process_runs(directory))
    worker_count = min(count_cores(), len(directories), size_bytes // _MIN_BYTES_PER_WORKER)
    _merge_parts(summary, functools.partial(_check_counts, history_directory), directories, worker_count)
    _check_servers(history_directory, run_record, state, summary)
    traffic.check_resources(run_record, summary)
    summary.add_total("host_count", 1)
    summary.add_total("device_process_count", run_record.device_process_count)
    if usage := run_record.cpu_usage:
        for kind, cpu_seconds in usage.cpu_seconds.items():
            summary.add_total(f"cpu_seconds/{kind}", cpu_seconds)
        frame_counts = [
            sum(int(counts.sum()) for counts in select_by_prefix(summary.totals, name).values())
            for name in ("eligible", "offloaded")
        ]
        summary.add_fact("host_usage", run_record.address, [msgspec.to_builtins(usage), *frame_counts])
    return summary


def write_host_summary(history_directory: Path) -> Path:
    """Write the summary of a host other than the main one. The main host merges the copies in its history directory."""
    summary = summarize_history(history_directory)
    for name in summary.samples:
        summary.get_samples(name)
        if len(summary.samples[name]) > _HOST_SAMPLE_LIMIT:
            summary.add_maximum(f"negative_priority_limit/{name}", -summary.samples[name][_HOST_SAMPLE_LIMIT][0])
            del summary.samples[name][_HOST_SAMPLE_LIMIT:]
    summary.add_fact("hosts", get_host_key(read_run_record(history_directory)), True)
    path = history_directory / SUMMARY_FILE_PATTERN.replace("*", secrets.token_hex(8))
    write_file_atomically(path, encode_summary(summary))
    return path


def get_host_key(run_record: RunRecord) -> str:
    """Return a value that tells the hosts of one run apart, so that none is merged twice."""
    return f"{run_record.start_monotonic_s!r}/{run_record.devices[0].device_id if run_record.devices else ''}"


def _merge_parts(
    summary: Summary, check_part: Callable[[PartT], Summary], parts: Iterable[PartT], worker_count: int
) -> None:
    with contextlib.ExitStack() as stack:
        map_parts: Callable[..., Iterator[Summary]] = map
        if worker_count > 1:
            # The caller may have threads, so the workers are not forked.
            pool = concurrent.futures.ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn"))
            map_parts = stack.enter_context(pool).map
        for part in map_parts(check_part, parts):
            summary.merge_summary(part)


def _check_counts(history_directory: Path, process_directory: Path) -> Summary:
    """Check the crossings of one edge or feed service."""
    summary = Summary()
    runs = [*map(EventLog, list_process_runs(process_directory))]
    feed.summarize_server_runs(process_directory.name, runs, read_run_record(history_directory), summary)
    return summary


def _check_devices(history_directory: Path, first_index: int, step: int) -> Summary:
    run_record, state = read_run_record(history_directory), load_final_state(history_directory)
    registry, summary = versions.Registry(state), Summary()
    observations = load_feed_observations(history_directory)
    trace = load_saved_trace(history_directory)
    for device in run_record.devices[first_index::step]:
        history = load_device_history(history_directory, device, run_record, summary, trace)
        for run in history.runs:
            traffic.check_device_traffic(run, history.fps)
        try:
            results.check_results(history)
            releases.check_releases(history)
            replays.check_replays(history)
            decoys.check_decoys(history)
            uploads.check_uploads(history, registry)
            versions.check_seen_versions(history, registry)
            versions.check_approvals(history, state)
            budgets.check_budgets(history, state.accounts.get(device.device_id))
        except InvalidInputError as error:
            summary.add_violation("P2", f"{device.device_id} exchanged a message outside the protocol: {error}")
        feed.check_device_feed(history, observations.get(device.device_id))
        metrics.add_metrics(history, observations.get(device.device_id))
        timing.add_timing(history)
        metrics.add_load_times(history, registry.versions)
    return summary


def _check_servers(history_directory: Path, run_record: RunRecord, state: FinalState, summary: Summary) -> None:
    registry, first_drop_count = versions.Registry(state), run_record.udp_drop_count
    for version in registry.round_versions:
        summary.add_total(f"host_count/{version.statement.round_number}", 1)
    store_history = StoreHistory()
    for role in set(Role) - {Role.DEVICE}:
        for process_directory in (history_directory / role.value).glob("*"):
            label, runs = f"{role} {process_directory.name}", [*map(EventLog, list_process_runs(process_directory))]
            for events in runs:
                traffic.check_canaries(events, label, summary)
                rounds.summarize_round_events(events, label, summary)
                store_history.add_run(events)
                for _, start in events.iterate_events(RunStarted):
                    if start.udp_drop_count is not None:
                        first_drop_count = min(first_drop_count, start.udp_drop_count)
                for time_s, commit in events.iterate_events(VersionCommitted):
                    if time_s < state.read_at_s:
                        registry.check_acknowledgement(commit.version, commit.digest, label, summary)
                        summary.add_fact("commit_times_s", str(commit.version), time_s - run_record.start_monotonic_s)
    store_history.check_keys(summary)
    summary.add_total("udp_drop_count", run_record.udp_drop_count - first_drop_count)
