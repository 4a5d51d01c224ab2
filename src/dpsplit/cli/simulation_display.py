"""What `dpsplit simulate` and `dpsplit demo` print, during a run and after it."""

import math
import time
from pathlib import Path
from typing import Any

import rich.progress
import typer

from dpsplit.cli.output import print_json, stderr_console, stdout_console
from dpsplit.tools.simulation.monitor import Progress
from dpsplit.tools.simulation.report import build_promise_table, describe_verdict
from dpsplit.tools.simulation.runner import has_failed
from dpsplit.tools.simulation.scenario import Scenario

_LOG_INTERVAL_S = 5


class ConsoleDisplay:
    """A progress bar on a terminal, and a line every few seconds elsewhere. Everything goes to stderr."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._latest = self._logged = Progress(-1, 0, 0, 0, 0)
        self._start_monotonic_s = math.inf
        columns = (rich.progress.BarColumn(8), rich.progress.TextColumn("{task.description}", markup=False))
        self._bar = rich.progress.Progress(*columns, console=stderr_console, auto_refresh=False, transient=True)
        self._task_id = self._bar.add_task("")

    def print_message(self, message: str) -> None:
        time_s = min(time.monotonic() - self._start_monotonic_s, self._scenario.duration_s)
        stderr_console.print(f"{time_s:5.0f} s  {message}" if time_s >= 0 else message, soft_wrap=True)

    def show_progress(self, progress: Progress) -> None:
        previous, self._latest = self._latest, progress
        if progress.time_s >= 0:
            self._start_monotonic_s = time.monotonic() - progress.time_s
        device_count, duration_s = self._scenario.fleet.device_count, self._scenario.duration_s
        if progress.time_s > duration_s:
            self.close()
        elif stderr_console.is_terminal:
            if progress.time_s < 0:
                text = f"{progress.online_device_count:,} of {device_count:,} devices online"
                self._bar.update(self._task_id, completed=progress.online_device_count, total=device_count)
            else:
                text = f"{progress.time_s:.0f} of {duration_s:g} s, {_describe_rates(previous, progress)}"
                self._bar.update(self._task_id, completed=progress.time_s, total=duration_s)
            self._bar.start()
            self._bar.update(self._task_id, description=text, refresh=True)
        elif math.floor(progress.time_s / _LOG_INTERVAL_S) > max(0, self._logged.time_s // _LOG_INTERVAL_S):
            self.print_message(_describe_rates(self._logged, progress))
            self._logged = progress

    def close(self) -> None:
        if self._bar.live.is_started:
            self._bar.stop()


def _describe_rates(earlier: Progress, later: Progress) -> str:
    offloaded_count = max(0, later.offloaded_count - earlier.offloaded_count)
    eligible_count = offloaded_count + max(0, later.local_count - earlier.local_count)
    result_count = eligible_count + max(0, later.ineligible_count - earlier.ineligible_count)
    interval_s = max(later.time_s - max(earlier.time_s, 0), 1e-3)
    fraction = offloaded_count / max(eligible_count, 1)
    text = f"{result_count / interval_s:,.0f} frames/s, {fraction:.1%} of eligible offloaded"
    return text + ("; CPU saturated" if later.shedding_host_count else "")


def print_report(report: dict[str, Any], output_directory: Path, *, as_json: bool) -> None:
    """Exit with status 1 if the run failed."""
    if as_json:
        print_json(report)
    else:
        stdout_console.print(build_promise_table(report))
        stdout_console.print("\n".join(describe_verdict(report)), markup=False, highlight=False)
        stdout_console.print(f"Report: {output_directory / 'report.html'}", soft_wrap=True)
    for index in report["uninjected_fault_indexes"]:
        stderr_console.print(f"warning: faults.{index} was not injected: the run ended before its event or its turn")
    for crash in report["crashes"]:
        stderr_console.print(f"error: {crash}", soft_wrap=True)
    if has_failed(report):
        raise typer.Exit(1)
