"""Detects the liveness reports that a service reads after later ones of the same edge, as it can after a pause."""

from dpsplit.common.errors import UnavailableError

_MAX_RUN_COUNT = 8  # per edge; the oldest ones are dropped


class LivenessOrder:
    """The order of one edge's reports. Times are this service's monotonic ones."""

    def __init__(self) -> None:
        self._run_id, self._uptime_s = 0, 0.0  # of the latest accepted report
        self._start_times_s: dict[int, float] = {}  # by run: an upper bound, from its least delayed report

    def accept_report(self, run_id: int, uptime_s: float, now_s: float) -> None:
        """Raise UnavailableError for an outdated report."""
        if run_id == self._run_id and uptime_s < self._uptime_s:
            raise UnavailableError(f"a report with uptime_s {uptime_s:.1f} follows one with {self._uptime_s:.1f}")
        start_s = min(now_s - uptime_s, self._start_times_s.get(run_id, now_s))
        is_earlier_run = run_id != self._run_id and run_id in self._start_times_s
        if is_earlier_run and start_s + uptime_s < self._start_times_s[self._run_id]:
            raise UnavailableError(f"a report of run_id {run_id} follows one of the later run {self._run_id}")
        self._run_id, self._uptime_s, self._start_times_s[run_id] = run_id, uptime_s, start_s
        if len(self._start_times_s) > _MAX_RUN_COUNT:
            del self._start_times_s[next(iter(self._start_times_s))]
