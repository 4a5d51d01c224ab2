"""Merges the hosts' summaries, and runs the checks that need the whole fleet."""

import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from dpsplit.common.errors import InvalidInputError
from dpsplit.tools.simulation.checker import decoys, feed, replays, rounds, store, uploads, versions
from dpsplit.tools.simulation.checker.host import SUMMARY_FILE_PATTERN, get_host_key, summarize_history
from dpsplit.tools.simulation.checker.summary import Subject, Summary, decode_summary
from dpsplit.tools.simulation.final_read import FinalState, load_final_state
from dpsplit.tools.simulation.history import RunRecord, read_run_record

# Between hosts, a network can lose datagrams that no kernel counts.
MAX_NETWORK_LOSS_FRACTION = 0.01


@dataclass(frozen=True)
class CheckedRun:
    run_record: RunRecord
    final_state: FinalState
    summary: Summary
    round_noise: list[dict[str, Any]]

    @property
    def violations(self) -> list[dict[str, str]]:
        violations = self.summary.violations
        return [{"condition": key, "detail": detail} for key in sorted(violations) for detail in violations[key]]


def check_history(history_directory: Path) -> CheckedRun:
    run_record, state = read_run_record(history_directory), load_final_state(history_directory)
    summary = summarize_history(history_directory)
    summary.add_fact("hosts", get_host_key(run_record), True)
    for path in sorted(history_directory.glob(SUMMARY_FILE_PATTERN)):
        try:
            host_summary = decode_summary(path.read_bytes())
        except (msgspec.DecodeError, zlib.error) as error:
            raise InvalidInputError(f"{path}: {error}") from error
        if not host_summary.facts["hosts"].keys() <= summary.facts["hosts"].keys():
            summary.merge_summary(host_summary)
    # A sample stays uniform only below the priority at which any host cut its own.
    accuracy_limit = -summary.maxima.get("negative_priority_limit/accuracy", -1)
    summary.samples["accuracy"] = [item for item in summary.samples.get("accuracy", []) if item[0] < accuracy_limit]

    registry = versions.Registry(state)
    versions.check_registry(state, registry, summary)
    round_noise = rounds.check_rounds(registry, summary)
    decoys.check_fleet_decoys(summary)
    if (bin_counts := summary.totals.get("share_quantile_counts")) is not None:
        uploads.check_distribution(bin_counts, Subject("all sampled shares", summary))
    samples = summary.get_samples("share_signs")
    uploads.check_independence([label for label, _ in samples], [signs for _, signs in samples], summary)
    store.check_shared_keys(summary)
    for key in state.diverged_keys:
        summary.add_violation("S1", f"the store's members disagree on {key}")
    _check_ignored_releases(summary)
    replays.check_fleet_replays(summary)
    feed.check_fleet_feed(summary)
    return CheckedRun(run_record, state, summary, round_noise)


def _check_ignored_releases(summary: Summary) -> None:
    """A release without a reply, on a session that stayed up, must be one of the datagrams that were lost."""
    ignored_count, max_lost_count = summary.totals.get("ignored_release_count", 0), summary.totals["udp_drop_count"]
    if summary.totals["host_count"] > 1:
        max_lost_count += int(MAX_NETWORK_LOSS_FRACTION * summary.totals.get("due_release_count", 0))
    detail = f"{ignored_count} releases on live sessions have no reply, and at most {max_lost_count} were lost"
    summary.check_item("D3", ignored_count <= max_lost_count, detail)
