"""When an overloaded server expects the callers again that it cannot serve now. No I/O.

Each deferred caller gets the next free time of one schedule. A waiting fleet of any size then sends `RETRY_RATE_PER_S`
requests a second, and its last device calls as soon as the others are served. See journal/fleet-restart.md.
"""

import math
import random

from dpsplit.protocol.datagram_calls import MAX_DEFERRAL_MS, MIN_DEFERRAL_MS

# Three quarters of what an accountant serves on a whole core. A slower one defers the surplus again.
RETRY_RATE_PER_S = 1500.0
_MIN_DELAY_S = MIN_DEFERRAL_MS / 1000
_MAX_DELAY_S = MAX_DEFERRAL_MS / 1000


class RetrySchedule:
    def __init__(self) -> None:
        self.ends_at_s = -math.inf  # when the last deferred caller returns

    def reserve_delay_s(self, now_s: float) -> float:
        """Return the delay of one more caller. Those who do not fit into the longest delay are spread over it."""
        due_at_s = max(self.ends_at_s + 1 / RETRY_RATE_PER_S, now_s + _MIN_DELAY_S)
        if due_at_s > now_s + _MAX_DELAY_S:
            return random.uniform(_MAX_DELAY_S / 2, _MAX_DELAY_S)
        self.ends_at_s = due_at_s
        return due_at_s - now_s
