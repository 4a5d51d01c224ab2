"""Determines whether an account's lease has expired, without comparing the clocks of two machines."""

import bisect
import collections
import operator

from dpsplit.protocol.budget_messages import MAX_GRANT_S

# Covers a difference of 0.1% in the rates of the clocks, and a frame that a device took just before its lease ended.
LEASE_MARGIN_S, _MAX_CLOCK_RATE = 2, 1.001


class LeaseClock:
    """Every renewal writes the account. A revision that the store had reached one lease ago is therefore expired."""

    def __init__(self) -> None:
        self._samples: collections.deque[tuple[float, int]] = collections.deque()

    def observe_revision(self, revision: int, *, now_s: float) -> None:
        """Record that the store had `revision` at or before the monotonic time `now_s`."""
        if self._samples and revision < self._samples[-1][1]:  # a restored store numbers its revisions anew
            self._samples.clear()
        self._samples.append((now_s, revision))
        while len(self._samples) > 1 and self._samples[1][0] <= now_s - _compute_wait_s(MAX_GRANT_S):
            self._samples.popleft()

    def is_expired(self, revision: int, *, lease_s: int) -> bool:
        """Return whether a lease that was renewed by the write of `revision` had ended at the latest observation."""
        index = bisect.bisect_left(self._samples, revision, key=operator.itemgetter(1))
        return index < len(self._samples) and self._samples[-1][0] - self._samples[index][0] >= _compute_wait_s(lease_s)


def _compute_wait_s(lease_s: int) -> float:
    return lease_s * _MAX_CLOCK_RATE + LEASE_MARGIN_S
