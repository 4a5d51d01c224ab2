"""S1: each key of the store is a linearizable register with compare-and-swap. And B1 on every written account.

A revision names a write and orders it, so no search for a linearization is needed: sorting by it is enough.
"""

import collections
import struct
import zlib

import numpy as np
from numpy.typing import NDArray

from dpsplit.accountant.records import ACCOUNT_PREFIX
from dpsplit.tools.simulation.checker.summary import Subject, Summary
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.recorded_events import StoreAnswered

# The columns of a key's accesses. Those from `_REVISION` on need no clock, and can be compared between hosts.
_STARTED_AT_NS, _ANSWERED_AT_NS, _REVISION = range(3)
_ROW_STRUCT = struct.Struct("<10q")
_MAX_SHARED_REVISION_COUNT = 4096

Accesses = NDArray[np.int64]


class StoreHistory:
    """The accesses of all store clients on one host, in 80 bytes each."""

    def __init__(self) -> None:
        self._rows_by_key: dict[str, bytearray] = collections.defaultdict(bytearray)

    def add_run(self, events: EventLog) -> None:
        for time_s, event in events.iterate_events(StoreAnswered):
            times_ns = int(max(event.started_at_s, 0) * 1e9), int(time_s * 1e9)
            for access in event.accesses:
                self._rows_by_key[access.key] += _ROW_STRUCT.pack(*times_ns, *access[1:-1], *access.account_counters)

    def check_keys(self, summary: Summary) -> None:
        """Check every key, and keep a sample for `check_shared_keys`. All hosts prefer the same keys."""
        for key, rows in self._rows_by_key.items():
            accesses = np.frombuffer(rows, np.int64).reshape(len(rows) // _ROW_STRUCT.size, -1)
            _check_real_time_order(Subject(key, summary), accesses)
            revisions = _sort_distinct_accesses(accesses[:, _REVISION:])
            if _check_revisions(Subject(key, summary), revisions):
                priority = zlib.crc32(key.encode()) / 2**32 + key.startswith(ACCOUNT_PREFIX)
                summary.add_sample("store_keys", priority, (key, revisions[-_MAX_SHARED_REVISION_COUNT:]))


def check_shared_keys(summary: Summary) -> None:
    """Check the sampled keys that clients on several hosts accessed."""
    parts_by_key = collections.defaultdict(list)
    for key, revisions in summary.get_samples("store_keys"):
        parts_by_key[key].append(revisions)
    for key, parts in parts_by_key.items():
        if len(parts) > 1:
            _check_revisions(Subject(key, summary), _sort_distinct_accesses(np.concatenate(parts)))


def _check_real_time_order(key: Subject, accesses: Accesses) -> None:
    accesses = accesses[accesses[:, _ANSWERED_AT_NS].argsort()]
    started_at_ns, answered_at_ns, revisions, _, is_write, *_ = accesses.T
    earlier_revisions = np.maximum.accumulate(np.append(0, revisions))[answered_at_ns.searchsorted(started_at_ns)]
    detail = "a call returned revision {}, which is stale: a later one had been returned before the call started"
    key.check_items("S1", revisions, revisions >= earlier_revisions + is_write, detail)


def _sort_distinct_accesses(accesses: Accesses) -> Accesses:
    """Sort by revision, and drop repeated reads. A repeated write stays, since it is a violation."""
    revisions, checksums, is_write, *_ = accesses.T
    sorted_indexes = np.lexsort((is_write, checksums, revisions))
    is_new = np.append(True, np.diff(accesses[sorted_indexes], axis=0).any(axis=1))
    return accesses[sorted_indexes[is_new | (is_write[sorted_indexes] == 1)]]


def _check_revisions(key: Subject, accesses: Accesses) -> bool:
    """Check accesses in order of revision, and return whether they hold. Each check holds for any subset too."""
    violation_count = sum(key.summary.violation_counts.values())
    revisions, checksums, is_write, *_ = accesses.T
    known_revisions, known_checksums = revisions[checksums >= 0], checksums[checksums >= 0]
    has_one_value = (np.diff(known_revisions) > 0) | (np.diff(known_checksums) == 0)
    key.check_items("S1", known_revisions[1:], has_one_value, "revision {} has two values")
    written, _, _, replaced, *account_counters = accesses[is_write == 1].T
    previous = np.append(0, revisions)[revisions.searchsorted(written)]
    is_atomic = (np.diff(written, prepend=0) > 0) & ((replaced < 0) | (previous <= replaced) & (replaced < written))
    detail = "the write of revision {} passed its comparison, although another write had replaced that revision"
    key.check_items("S1", written, is_atomic, detail)
    if key.label.startswith(ACCOUNT_PREFIX):
        is_rising = np.diff(account_counters).min(axis=0) >= 0
        key.check_items("B1", written[1:], is_rising, "revision {} lowers a spend, the incarnation or the last round")
    return sum(key.summary.violation_counts.values()) == violation_count
