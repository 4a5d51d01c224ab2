"""The metrics that depend on free CPU: D5, F1, L1 to L3, L5, L6, and each fault's cost. Rates are by second."""

import math
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.round_messages import RoundOutcome
from dpsplit.tools.simulation.checker import CheckedRun
from dpsplit.tools.simulation.checker.device_history import get_end_s
from dpsplit.tools.simulation.checker.fault_impact import RECOVERY_LIMIT_S, get_fault_key
from dpsplit.tools.simulation.checker.metrics import RECOVERY_BIN_COUNT, RECOVERY_BIN_S
from dpsplit.tools.simulation.checker.summary import find_percentile_bin
from dpsplit.tools.simulation.history import FaultRecord, RunRecord
from dpsplit.tools.simulation.report.time_table import describe_milestone

MIN_OFFLOADED_FRACTION = 0.99
MIN_RATE_FRACTION = 0.95


def compute_fraction(numerators: NDArray[np.int64], denominators: NDArray[np.int64]) -> float | None:
    return float(numerators.sum() / denominators.sum()) if denominators.sum() else None


class Timeline:
    """Eligible and offloaded frames, by district and by the second of their capture.

    The goals count the `reachable` ones, which are all but those that a trace rules out, and those that `reached` an
    edge in time.
    """

    def __init__(self, checked_run: CheckedRun) -> None:
        self._totals, self._faults = checked_run.summary.totals, checked_run.run_record.faults
        self._summary = checked_run.summary
        self._second_count = checked_run.run_record.second_count
        districts = range(checked_run.run_record.district_count)
        self.eligible = np.array([self.get_counts(f"eligible/{district}") for district in districts])
        self.offloaded = np.array([self.get_counts(f"offloaded/{district}") for district in districts])
        self.reachable = np.array([self.get_counts(f"reachable/{district}") for district in districts])
        self.reached = np.array([self.get_counts(f"reached/{district}") for district in districts])
        self.is_fault_free = np.ones(self._second_count, bool)
        for fault in self._faults:
            self.is_fault_free[self.get_seconds(fault, extra_s=RECOVERY_LIMIT_S)] = False
        # A share below D5's goal is raised to it, or a run that collapsed throughout would meet L1 and L3.
        self._baselines = [
            max(self.compute_reached_fraction(district, self.is_fault_free) or 1, MIN_OFFLOADED_FRACTION)
            for district in districts
        ]

    def get_counts(self, name: str) -> NDArray[np.int64]:
        return self._totals.get(name, np.zeros(self._second_count, np.int64))

    def get_seconds(self, fault: FaultRecord, *, extra_s: float = 0) -> slice:
        end_s = self._second_count if fault.end_s is None else math.ceil(fault.end_s + extra_s)
        return slice(max(0, math.floor(fault.start_s)), end_s)

    def compute_offloaded_fraction(self, districts: Any, seconds: Any) -> float | None:
        return compute_fraction(self.offloaded[districts][..., seconds], self.eligible[districts][..., seconds])

    def compute_reached_fraction(self, district: int, seconds: Any) -> float | None:
        return compute_fraction(self.reached[district][seconds], self.reachable[district][seconds])

    def describe_seconds(self) -> dict[str, list[int]]:
        counts = {
            "eligible": self.eligible.sum(axis=0),
            "offloaded": self.offloaded.sum(axis=0),
            "released": self.get_counts("timeline/released"),
            "late_or_unanswered": self.get_counts("timeline/late_or_unanswered"),
            "opened_sessions": self.get_counts("timeline/opened"),
        }
        for name in ("eligible", "offloaded"):
            rows = [self.get_counts(f"unaffected/{name}/{district}") for district in range(len(self.eligible))]
            counts[f"unaffected_{name}"] = np.sum(rows, axis=0)
        return {name: values.tolist() for name, values in counts.items()}

    def describe_faults(self) -> list[dict[str, Any]]:
        return [self._describe_fault(index, fault) for index, fault in enumerate(self._faults)]

    def _describe_fault(self, index: int, fault: FaultRecord) -> dict[str, Any]:
        key, seconds = get_fault_key(self._faults, index), self.get_seconds(fault)
        description = msgspec.structs.asdict(fault) | {
            "names": fault.names[:3],
            "target_count": len(fault.names),
            "not_offloaded_count": self._totals.get(f"not_offloaded/{key}", 0),
            "max_device_not_offloaded_count": self._summary.maxima.get(f"not_offloaded/{key}", 0),
            "budget_unavailable_count": self._totals.get(f"without_grant/{key}", 0),
            "recovery_s": self._measure_recovery_s(fault, key),
        }
        if (bin_counts := self._totals.get(f"failover/{key}")) is not None:
            bin_index = find_percentile_bin(bin_counts, MIN_RATE_FRACTION)
            description["failover_device_count"] = int(bin_counts.sum())
            is_measured = bin_index < RECOVERY_BIN_COUNT
            description["failover_p95_s"] = round((bin_index + 1) * RECOVERY_BIN_S, 1) if is_measured else None
        if (standby_s := describe_milestone(self._summary, f"standby/{key}"))["count"]:
            description["standby_s"] = standby_s
        if fault.district is not None:
            ratios = [
                during / self._baselines[district]
                for district in range(len(self.eligible))
                if district not in fault.districts
                and (during := self._compute_unaffected_fraction(district, seconds)) is not None
            ]
            description["other_districts_rate"] = min(ratios, default=None)
        return description

    def _compute_unaffected_fraction(self, district: int, seconds: slice) -> float | None:
        """Return the offloaded fraction of the frames whose devices are under no fault of their own."""
        return compute_fraction(*(counts[seconds] for counts in self._get_group_counts("unaffected", district)))

    def _get_group_counts(self, group_name: str, district: int) -> list[NDArray[np.int64]]:
        return [self.get_counts(f"{group_name}/{name}/{district}") for name in ("offloaded", "eligible")]

    def _measure_recovery_s(self, fault: FaultRecord, key: str) -> float | None:
        """Return the time from the fault's end until every district, and the fault's own devices, have their rate.

        Any other fault ends the measurement of the districts. That of the own devices ends once all are excused.
        """
        if fault.end_s is None:
            return None
        min_fractions = MIN_RATE_FRACTION * np.array(self._baselines)
        is_recovered = (self.reached >= min_fractions[:, None] * self.reachable).all(axis=0)
        is_faulty = np.zeros(self._second_count, bool)
        for other in self._faults:
            is_faulty[self.get_seconds(other)] = True
        times_s = [_find_recovery_s(fault.end_s, is_recovered, ~is_faulty)]
        for district, min_fraction in enumerate(min_fractions):
            offloaded, eligible = self._get_group_counts(f"affected/{key}", district)
            is_recovered = (eligible > 0) & (offloaded >= min_fraction * eligible)
            # A restarting process has no frames, and that time counts.
            is_measured = (eligible > 0) | (self.get_counts(f"excused/{key}/{district}") == 0)
            if eligible[math.ceil(fault.end_s) :].any():
                times_s.append(_find_recovery_s(fault.end_s, is_recovered, is_measured))
        return max((time_s for time_s in times_s if time_s is not None), default=None)


def _find_recovery_s(end_s: float, is_recovered: NDArray[np.bool_], is_measured: NDArray[np.bool_]) -> float | None:
    """Return the time from `end_s` to the first recovered second.

    If the measured seconds end first, return the time until then if it exceeds `RECOVERY_LIMIT_S`, and else None.
    """
    second = math.ceil(end_s)
    while second < len(is_recovered) and is_measured[second] and not is_recovered[second]:
        second += 1
    is_decided = is_recovered[second : second + 1].any() or second - end_s > RECOVERY_LIMIT_S
    return round(second - end_s, 2) if is_decided else None


def _is_abort_excused(outcome: RoundOutcome, record: RunRecord) -> bool:
    """Return whether a fault of a role that takes part in rounds overlaps the round."""
    opened_at_s = (outcome.ended_at_s // record.round_interval_s - 1) * record.round_interval_s
    return bool(outcome.reason) and any(
        fault.role != "feed"
        and fault.start_s <= outcome.ended_at_s
        and opened_at_s <= get_end_s(fault) + RECOVERY_LIMIT_S
        for fault in record.faults
    )


def build_metrics(checked_run: CheckedRun, report: dict[str, Any]) -> dict[str, dict[str, Any]]:
    """Return the value of each condition that is a metric, if the run has anything to measure for it."""
    metrics = {}

    def add_metric(condition: str, value: float, is_met: bool, description: str) -> None:
        metrics[condition] = {"value": value, "is_met": is_met, "description": description}

    def collect_values(list_name: str, key: str) -> list[float]:
        return [item[key] for item in report[list_name] if item.get(key) is not None]

    if values := collect_values("districts", "d5_fraction"):
        description = f"{min(values):.2%} worst district"
        description += " outside faults" * bool(report["faults"]) + " where the trace allows" * bool(report["trace"])
        if report["faults"] or report["trace"]:
            description += f", {min(collect_values('districts', 'offloaded_fraction')):.2%} of all its frames"
        add_metric("D5", min(values), min(values) >= MIN_OFFLOADED_FRACTION, description)
    if (feed := report["feed"])["expected_count"]:
        value = feed["entered_count"] / feed["expected_count"]
        description = f"{value:.2%} entered, {feed['repeated_count']} twice"
        description += f", {feed['refused_count']} queries refused" * bool(feed["refused_count"])
        add_metric("F1", value, value == 1 and not (feed["repeated_count"] or feed["refused_count"]), description)
    if values := collect_values("faults", "recovery_s"):
        add_metric("L1", max(values), max(values) <= RECOVERY_LIMIT_S, f"{max(values):.1f} s at most")
    outcomes, record = checked_run.final_state.outcomes, checked_run.run_record
    if outcomes or (
        report["device_count"] >= MIN_CONTRIBUTOR_COUNT and record.duration_s > 2 * record.round_interval_s
    ):
        values = collect_values("versions", "propagation_s")
        value = max([0.0, *values])
        is_met = (
            value <= record.round_interval_s
            and any(outcome.state == "committed" for outcome in outcomes)
            and all(outcome.state == "committed" or _is_abort_excused(outcome, record) for outcome in outcomes)
        )
        description = f"{len(report['versions'])} committed, {report['aborted_round_count']} aborted"
        add_metric("L2", value, is_met, description + f", {value:.1f} s to reach the devices" * bool(values))
    if values := collect_values("faults", "other_districts_rate"):
        add_metric("L3", min(values), min(values) >= MIN_RATE_FRACTION, f"{min(values):.1%} of their rate")
    if (wait_s := checked_run.summary.maxima.get("offloading_wait_s")) is not None:
        add_metric("L5", wait_s, wait_s <= RECOVERY_LIMIT_S, f"{wait_s:.1f} s at most")
    totals = checked_run.summary.totals
    if frame_count := totals.get("outage_frame_count"):
        value, lost_count = totals["outage_offloaded_count"] / frame_count, totals["outage_without_grant_count"]
        is_met = value >= MIN_OFFLOADED_FRACTION and not lost_count
        add_metric("L6", value, is_met, f"{value:.2%} offloaded, {lost_count:,} without a grant")
    return metrics
