"""One run's feature budget: charged ahead at the accountant in blocks, and spent from a counter in memory. No I/O."""

import math

from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.device.transitions import GrantReceived
from dpsplit.privacy.spending import SpendingLimits
from dpsplit.protocol.budget_messages import FIRST_BLOCK_S, MAX_BLOCK_S, ReserveBudgetRequest
from dpsplit.protocol.signatures import Signed


def compute_reservation_total(*, spent_total: int, first_block: int) -> int:
    """Return the total to reserve: the spend, two first blocks, and the spend again up to `MAX_BLOCK_S` seconds.

    The part that a restart forfeits is therefore at most `2 * FIRST_BLOCK_S + MAX_BLOCK_S` seconds of frames at the
    cap, and at most the run's spend plus two first blocks. Smaller totals make a fleet that started together overload
    its accountants (journal/real-machines.md).
    """
    return spent_total + 2 * first_block + min(spent_total, first_block * MAX_BLOCK_S // FIRST_BLOCK_S)


class Budget:
    def __init__(self, limits: SpendingLimits, *, fps: float, is_recorded: bool) -> None:
        self.limits = limits
        self._is_recorded = is_recorded
        # A file's `fps` has no limit, and a restore charges for an unspent grant at `MAX_FPS`.
        self._block_frame_count = max(2, math.ceil(FIRST_BLOCK_S * min(fps, MAX_FPS)))
        self._renewal_frame_count = self._block_frame_count + 1
        self.next_frame_index = 0
        self.first_frame_index = 0
        self.incarnation = 0
        self.is_closed = False  # until an operator runs `dpsplit budget open`
        self.forfeit_grant()

    @property
    def unspent_grant(self) -> int:
        return self.granted_total - self.spent_total

    @property
    def remaining_budget(self) -> int:
        return self.unspent_grant + self.unreserved_budget

    @property
    def remaining_frame_count(self) -> int:
        return self._planned_frame_count - self.frame_count

    @property
    def is_exhausted(self) -> bool:
        return self.grant is not None and not self.is_closed and self.remaining_budget < self.limits.levels[0]

    @property
    def reserved_indexes(self) -> range | None:
        """The frames of a recorded source that this run alone may use. None stands for all frames of a live source."""
        return range(self.first_frame_index, self._frame_limit) if self._is_recorded else None

    @property
    def needs_frame_limit(self) -> bool:
        return self._is_recorded and self.next_frame_index + self._block_frame_count > self._frame_limit

    @property
    def needs_reservation(self) -> bool:
        return self.unspent_grant < self._renewal_frame_count * self.limits.cap or self.needs_frame_limit

    def compute_slack_s(self, now_s: float) -> float:
        """Return the least time for which a live camera can release without another grant. A recording has none."""
        grant_s = self.unspent_grant / (self._block_frame_count * self.limits.cap) * FIRST_BLOCK_S
        return 0.0 if self._is_recorded else max(0.0, min(grant_s, self.lease_ends_at_s - now_s))

    def advance_renewals(self, block_fraction: float) -> None:
        """Renew earlier by `block_fraction` of a first block, below 1, so that devices do not all renew at once."""
        self._renewal_frame_count += math.floor(block_fraction * (self._block_frame_count - 1))

    def forfeit_grant(self) -> None:
        self.grant: Signed | None = None
        self.lease_ends_at_s = -math.inf
        self.granted_total = self.spent_total = self.unreserved_budget = 0
        self.frame_count = self._planned_frame_count = self._frame_limit = 0

    def spend_cost(self, cost: int) -> int:
        """Charge `cost` to the grant, and return the run's cumulative spend."""
        if cost > self.unspent_grant:
            raise ValueError(f"cost {cost} exceeds the unspent grant of {self.unspent_grant}")
        self.spent_total += cost
        return self.spent_total

    def build_request(self, source_id: bytes | None) -> ReserveBudgetRequest:
        total = compute_reservation_total(
            spent_total=self.spent_total, first_block=self._block_frame_count * self.limits.cap
        )
        frame_limit = self.next_frame_index + 2 * self._block_frame_count if self._is_recorded else 0
        return ReserveBudgetRequest(
            self.incarnation, total, self.frame_count, source_id, frame_limit, spent_total=self.spent_total
        )

    def accept_grant(self, received: GrantReceived) -> bool:
        """Return whether the grant replaces the one that is held."""
        request, response = received.request, received.response
        self._frame_limit = max(self._frame_limit, request.frame_limit)
        self.lease_ends_at_s = max(self.lease_ends_at_s, received.lease_ends_at_s)
        self.unreserved_budget, self.is_closed = response.unreserved_budget, response.is_closed
        self._planned_frame_count = request.frame_count + response.remaining_frame_count
        if self.grant is not None and received.granted_total <= self.granted_total:
            return False
        self.grant, self.granted_total = response.grant, received.granted_total
        return True
