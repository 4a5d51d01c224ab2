"""The content of report.json. docs/promises.md describes the main keys."""

import dataclasses
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.replies import decode_reply
from dpsplit.privacy.accounting import convert_cost_to_epsilon, convert_cost_to_rho
from dpsplit.privacy.guarantees import compute_guarantees, compute_limits
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.simulation.checker import CheckedRun
from dpsplit.tools.simulation.checker.metrics import (
    EDGE_LATENCY_BIN_COUNT,
    EDGE_LATENCY_BIN_MS,
    LATENCY_BIN_COUNT,
    LATENCY_BIN_MS,
)
from dpsplit.tools.simulation.checker.summary import Summary, find_percentile_bin, select_by_prefix
from dpsplit.tools.simulation.final_read import StoredVersion
from dpsplit.tools.simulation.report.availability import Timeline, build_metrics
from dpsplit.tools.simulation.report.conditions import CONDITION_TITLES
from dpsplit.tools.simulation.report.time_table import build_time_table

_NO_REGIONS = np.zeros((0, 5), np.float32)


def build_report(checked_run: CheckedRun) -> dict[str, Any]:
    summary, run_record, timeline = checked_run.summary, checked_run.run_record, Timeline(checked_run)
    totals, outcomes = summary.totals, checked_run.final_state.outcomes
    districts = [
        {
            "device_count": totals.get(f"device_count/{district}", 0),
            "offloaded_fraction": timeline.compute_offloaded_fraction(district, slice(None)),
            "fault_free_offloaded_fraction": timeline.compute_offloaded_fraction(district, timeline.is_fault_free),
            "d5_fraction": timeline.compute_reached_fraction(district, timeline.is_fault_free),
            "offloaded_fraction_by_second": [
                timeline.compute_offloaded_fraction(district, second) for second in range(run_record.second_count)
            ],
            "last_offloaded_s": int(np.flatnonzero(timeline.offloaded[district]).max(initial=-1)),
        }
        for district in range(run_record.district_count)
    ]
    device_count = sum(district["device_count"] or 0 for district in districts)
    samples, track_samples = summary.get_samples("accuracy"), summary.get_samples("track_accuracy")
    running_s = totals.get("feed/running_s")
    report: dict[str, Any] = {
        "violations": checked_run.violations,
        "conditions_checked": [],
        "violation_counts": summary.violation_counts,
        "evidence_counts": dict(sorted(summary.evidence_counts.items())),
        "seed": run_record.seed,
        "duration_s": run_record.duration_s,
        "fps": run_record.fps,
        "precomputed_fps": run_record.precomputed_fps or run_record.fps,
        "host_count": totals["host_count"],
        "lost_hosts": {address: len(ids) for address, ids in summary.facts.get("lost_hosts", {}).items()},
        "device_count": device_count,
        "precomputed_device_count": totals.get("precomputed_device_count", 0),
        "device_process_count": totals["device_process_count"],
        "frames": {
            "scheduled": totals.get("captured_count", 0) + totals.get("skipped_count", 0),
            "captured": totals.get("captured_count", 0),
            "skipped": totals.get("skipped_count", 0),
            "eligible": int(timeline.eligible.sum()),
            "offloaded": int(timeline.offloaded.sum()),
            "local": totals.get("local_count", 0),
            "late": totals.get("late_count", 0),
        },
        "local_reasons": {reason: int(counts.sum()) for reason, counts in select_by_prefix(totals, "reason").items()},
        "districts": districts,
        "latency_ms": _describe_latency(summary),
        "device_kinds": {
            kind: _describe_device_kind(values)
            for kind in ("full", "precomputed")
            if (values := select_by_prefix(totals, f"kind/{kind}"))
        },
        "edge_queue_time_ms": _describe_edge_latencies(summary),
        "versions": [_describe_version(version, summary) for version in checked_run.final_state.versions[1:]],
        "rounds": msgspec.to_builtins(outcomes),
        "feed": {
            name: totals.get(f"feed/{name}", 0)
            for name in ("expected_count", "entered_count", "repeated_count", "refused_count")
        }
        | {
            "crossing_count": sum(select_by_prefix(totals, "feed/found").values()),
            "observed_fraction": totals["feed/observed_s"] / running_s if running_s else None,
        },
        "round_noise": checked_run.round_noise,
        "aborted_round_count": sum(outcome.state == "aborted" for outcome in outcomes),
        "exhausted_device_count": totals.get("exhausted_device_count", 0),
        "faults_injected": len(run_record.faults),
        "faults": timeline.describe_faults(),
        "retransmissions": {
            "releases": totals.get("release_retransmission_count", 0),
            "uploads": totals.get("upload_retransmission_count", 0),
        },
        "accuracy": _measure_accuracy(samples)
        | {"track_frame_count": len(track_samples), "tracks": _score_samples(track_samples)},
        "accuracy_by_version": [
            {"version": version, **_measure_accuracy([sample for sample in samples if sample["version"] == version])}
            for version in sorted({sample["version"] for sample in samples} - {0})
        ],
        "privacy": _describe_privacy(checked_run),
        "bandwidth_bytes_per_device_s": {
            direction: totals.get(f"{direction}_bytes", 0) / max(device_count, 1) / run_record.duration_s
            for direction in ("sent", "received")
        },
        "resources": {
            "max_pss_bytes": select_by_prefix(summary.maxima, "pss_bytes"),
            **{
                f"max_{name}": summary.maxima.get(name)
                for name in ("store_bytes", "transmission_count", "call_count", "queued_frame_count")
            },
            "unanswered_release_count": totals.get("ignored_release_count", 0),
            "udp_drop_count": totals["udp_drop_count"],
        },
        "trace": _describe_trace(totals.get("traced_frames")),
        "by_second": timeline.describe_seconds(),
        "longest_waits": summary.get_samples("longest_waits"),
        "long_wait_device_count": totals.get("long_wait_count", 0),
    }
    report |= build_time_table(checked_run, report["versions"])
    report["metrics"] = build_metrics(checked_run, report)
    checked_conditions = summary.evidence_counts.keys() - {"F1"} | report["metrics"].keys()
    report["conditions_checked"] = [condition for condition in CONDITION_TITLES if condition in checked_conditions]
    return report | run_record.extra


def _describe_trace(counts: NDArray[np.int64] | None) -> dict[str, float] | None:
    """Take the eligible, reachable and offloaded frames of the cameras that replay the trace."""
    if counts is None or not counts[0]:
        return None
    return {"allowed_fraction": float(counts[1] / counts[0]), "offloaded_fraction": float(counts[2] / counts[0])}


def _describe_device_kind(totals: dict[str, NDArray[np.int64]]) -> dict[str, float]:
    """Take the sum and the count of each quantity. The eligible frames leave out skipped ones."""
    counts = {
        "eligible_captured_count": int(totals.pop("eligible")[0]),
        "offloaded_count": int(totals["latency_ms"][1]),
        "late_count": int(totals.pop("late")[0]),
    }
    return counts | {f"mean_{name}": float(total / max(count, 1)) for name, (total, count) in totals.items()}


def _describe_latency(summary: Summary) -> dict[str, float | None]:
    bin_counts, max_ms = summary.totals.get("latency_counts"), summary.maxima.get("latency_ms", 0)
    if bin_counts is None or not bin_counts.any():
        return dict.fromkeys(("p50", "p99", "max"))
    latencies_ms = {}
    for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
        limit = find_percentile_bin(bin_counts, fraction) + 1
        latencies_ms[name] = min(limit * LATENCY_BIN_MS, max_ms) if limit < LATENCY_BIN_COUNT else max_ms
    return dict(latencies_ms)


def _describe_edge_latencies(summary: Summary) -> dict[str, float | None]:
    counts = summary.totals.get("edge_latency_counts")
    if counts is None or not counts.any():
        return dict.fromkeys(("p99", "worst_second_p99"))
    rows = counts.reshape(-1, EDGE_LATENCY_BIN_COUNT)
    total_ms, *seconds_ms = (
        (find_percentile_bin(row, 0.99) + 1) * EDGE_LATENCY_BIN_MS for row in (rows.sum(0), *rows) if row.any()
    )
    return {"p99": total_ms, "worst_second_p99": max(seconds_ms)}


def _describe_version(version: StoredVersion, summary: Summary) -> dict[str, Any]:
    """`propagation_s` runs from the commit, or from a device's recovery, until the last device holds the version."""
    number = version.statement.version
    committed_at_s = summary.facts.get("commit_times_s", {}).get(str(number), version.committed_at_s)
    load_times_s = select_by_prefix(summary.maxima, f"loaded_at_s/{number}")
    delays_s = [time_s - max(committed_at_s, float(recovered_s)) for recovered_s, time_s in load_times_s.items()]
    return {
        "version": number,
        "committed_at_s": committed_at_s,
        "contributor_count": version.statement.contributor_count,
        "propagation_s": max((delay_s for delay_s in delays_s if delay_s > 0), default=None),
        "missing_device_count": summary.totals.get(f"missing_device_count/{number}", 0),
    }


def _measure_accuracy(samples: list[dict[str, Any]]) -> dict[str, Any]:
    """The edge's result is empty for a frame that was not offloaded."""
    replies = [sample | {"boxes": decode_reply(sample["reply"] or b"").boxes} for sample in samples]
    return {"frame_count": len(samples), "edge": _score_samples(replies), "delivered": _score_samples(samples)}


def _score_samples(samples: list[dict[str, Any]]) -> dict[str, Any]:
    detections, labels = [sample["boxes"][:, :6] for sample in samples], [sample["labels"] for sample in samples]
    regions = [_NO_REGIONS if sample["ignore_regions"] is None else sample["ignore_regions"] for sample in samples]
    return dataclasses.asdict(compute_accuracy(detections, labels, regions, CLASS_NAMES))


def _describe_privacy(checked_run: CheckedRun) -> dict[str, Any]:
    """The lifetime guarantees are those of the largest budgets."""
    summary, run_record = checked_run.summary, checked_run.run_record
    guarantees = compute_guarantees(
        compute_limits(run_record.profile, fps=run_record.fps),
        feature_budget=int(summary.maxima.get("feature_budget", 0)),
        training_budget=int(summary.maxima.get("training_budget", 0)),
    )
    return {
        "guarantees": {name: guarantee._asdict() for name, guarantee in guarantees.items()},
        "release_counts_by_cost": select_by_prefix(summary.totals, "cost"),
        "recorded_feature_epsilon": convert_cost_to_epsilon(summary.totals.get("recorded_feature_spend", 0)),
        "recomputed_feature_epsilon": convert_cost_to_epsilon(summary.totals.get("recomputed_feature_spend", 0)),
        "max_device_feature_epsilon": convert_cost_to_epsilon(summary.maxima.get("feature_spend", 0)),
        "max_device_training_rho": convert_cost_to_rho(summary.maxima.get("training_spend", 0)),
    }
