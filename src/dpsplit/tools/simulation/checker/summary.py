"""What remains of any number of devices' histories after they are checked. Its size does not grow with theirs."""

import zlib
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from dpsplit.tools.simulation.history_events import decode_values, encode_values

MAX_DETAIL_COUNT = 10
_COMPRESSION_LEVEL = 1  # counts by district and second are mostly zero bytes
SAMPLE_LIMITS = {
    "decoys": 2048,
    "share_signs": 1024,
    "accuracy": 4000,
    "track_accuracy": 4000,
    "scenes": 3,
    "spend_curves": 16,
    "exhausted_curves": 6,
    "store_keys": 4096,
    "longest_waits": 20,
}

Conditions = str | tuple[str, ...]


class Summary(msgspec.Struct):
    """Merging is associative and commutative, apart from which violations keep their detail.

    `evidence_counts` has a key for each condition whose check ran, and counts the items that the check examined.
    `samples` keeps, under each name of `SAMPLE_LIMITS`, the (priority, value) pairs of lowest priority.
    """

    violations: dict[str, list[str]] = {}
    violation_counts: dict[str, int] = {}
    evidence_counts: dict[str, int] = {}
    totals: dict[str, Any] = {}
    maxima: dict[str, float] = {}
    samples: dict[str, list[tuple[float, Any]]] = {}
    facts: dict[str, dict[str, Any]] = {}

    def add_evidence(self, condition: str, count: int = 1) -> None:
        self.evidence_counts[condition] = self.evidence_counts.get(condition, 0) + int(count)

    def add_violation(self, condition: str, detail: str, count: int = 1) -> None:
        self.add_evidence(condition, 0)
        self.violation_counts[condition] = self.violation_counts.get(condition, 0) + count
        details = self.violations.setdefault(condition, [])
        if len(details) < MAX_DETAIL_COUNT:
            details.append(detail)

    def check_item(self, conditions: Conditions, is_met: object, detail: str) -> None:
        for condition in [conditions] if isinstance(conditions, str) else conditions:
            self.add_evidence(condition)
            if not is_met:
                self.add_violation(condition, detail)

    def add_total(self, name: str, value: Any) -> None:
        """Add a number, or an array elementwise."""
        self.totals[name] = self.totals.get(name, 0) + value

    def add_maximum(self, name: str, value: float) -> None:
        self.maxima[name] = max(self.maxima.get(name, value), value)

    def add_sample(self, name: str, priority: float, value: Any) -> None:
        samples = self.samples.setdefault(name, [])
        samples.append((priority, value))
        if len(samples) > 2 * SAMPLE_LIMITS[name]:
            self.get_samples(name)

    def get_samples(self, name: str) -> list[Any]:
        """Return the sampled values, and discard those beyond the limit."""
        self.samples[name] = sorted(self.samples.get(name, []), key=lambda sample: sample[0])[: SAMPLE_LIMITS[name]]
        return [value for _, value in self.samples[name]]

    def add_fact(self, table_name: str, key: str, value: Any) -> None:
        """Keep a value that a check across hosts needs. A table has one entry per upload, round, fault or host."""
        self.facts.setdefault(table_name, {})[key] = value

    def merge_summary(self, other: "Summary") -> None:
        for condition, details in other.violations.items():
            self.violations[condition] = (self.violations.get(condition, []) + details)[:MAX_DETAIL_COUNT]
        for condition, count in other.violation_counts.items():
            self.violation_counts[condition] = self.violation_counts.get(condition, 0) + count
        for condition, count in other.evidence_counts.items():
            self.add_evidence(condition, count)
        for name, value in other.totals.items():
            self.add_total(name, value)
        for name, value in other.maxima.items():
            self.add_maximum(name, value)
        for name, samples in other.samples.items():
            for priority, value in samples:
                self.add_sample(name, priority, value)
        for name, table in other.facts.items():
            self.facts.setdefault(name, {}).update(table)


@dataclass
class Subject:
    """What some checks are about, such as a device, a run or a key. Its `label` starts each violation's detail."""

    label: str
    summary: Summary

    def check_item(self, conditions: Conditions, is_met: object, detail: str) -> None:
        self.summary.check_item(conditions, is_met, f"{self.label}: {detail}")

    def check_items(self, condition: str, items: NDArray[Any], is_met: NDArray[np.bool_], detail: str) -> None:
        """`detail` is formatted with the first of `items` that fails, so `{[sequence]}` is that record's sequence."""
        self.summary.add_evidence(condition, len(is_met))
        if count := int((~is_met).sum()):
            detail = detail.format(items[is_met.argmin()]) + (f" (and {count - 1} more)" if count > 1 else "")
            self.summary.add_violation(condition, f"{self.label}: {detail}", count)


def count_in_bins(positions: NDArray[np.floating], bin_count: int) -> NDArray[np.int64]:
    return np.bincount(np.clip(positions, 0, bin_count - 1).astype(np.intp), minlength=bin_count)


def find_percentile_bin(bin_counts: NDArray[np.int64], fraction: float) -> int:
    return int(np.cumsum(bin_counts).searchsorted(fraction * bin_counts.sum()))


def select_by_prefix(values: dict[str, Any], prefix: str) -> dict[str, Any]:
    """Return the values whose keys start with `prefix` and a slash, by the rest of their keys."""
    keys = sorted(key for key in values if key.startswith(f"{prefix}/"))
    return {key.removeprefix(f"{prefix}/"): values[key] for key in keys}


def encode_summary(summary: Summary) -> bytes:
    return zlib.compress(encode_values(summary), _COMPRESSION_LEVEL)


def decode_summary(content: bytes) -> Summary:
    return msgspec.convert(decode_values(zlib.decompress(content)), Summary)
