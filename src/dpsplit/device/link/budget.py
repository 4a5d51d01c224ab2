"""One run's feature budget: charged ahead at the accountant, and spent from a counter in memory. No I/O."""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.device.transitions import GrantReceived
from dpsplit.privacy.spending import SpendingLimits
from dpsplit.protocol.budget_messages import MAX_BUDGET_FRACTION, MAX_GRANT_S, ReserveBudgetRequest
from dpsplit.protocol.signatures import Signed

# All in seconds of frames at the cap. A run renews once less than its reserve is unspent, which it then has for an
# outage of the control plane.
FIRST_GRANT_S, _FIRST_RESERVE_S, _MAX_RESERVE_S = 30, 10, 900
_GRANT_PER_AGE, _RESERVE_PER_AGE = 2, 0.75
_FIRST_RESERVE_AGE_S = 20  # from which the reserve grows
STEADY_AGE_S = 900  # from which the reserve is above 10 minutes
_FRAME_LIMIT_BLOCK_S = 10
_MIN_RESERVE_FRAME_COUNT = 2


def compute_grant_s(age_s: float) -> float:
    """Return how far ahead a run of this age reserves. It about doubles with each renewal."""
    return min(MAX_GRANT_S, FIRST_GRANT_S + _GRANT_PER_AGE * age_s)


@declare_fields
class Budget(FlatObject):
    min_cost: int
    _cap: int
    _is_recorded: bool
    _fps: float
    _block_frame_count: int
    renewal_advance_s: float  # by which its first renewal is early, unlike those of other devices
    initial_age_s: float  # a simulation starts its devices with the grants of older runs
    incarnation: int
    next_frame_index: int
    first_frame_index: int
    _frame_limit: int
    is_closed: bool  # until an operator runs `dpsplit budget open`
    has_grant: bool
    granted_total: int
    spent_total: int
    unreserved_budget: int
    frame_count: int
    _earlier_frame_count: int  # of this run, before the open incarnation
    planned_frame_count: int
    _lease_ends_at_boot_s: float
    suspended_s: float  # as of `measure_suspension`

    def __init__(self, limits: SpendingLimits, *, fps: float, is_recorded: bool) -> None:
        self.set_limits(limits)
        self._is_recorded = is_recorded
        # A file's `fps` has no limit, and a restore charges for an unspent grant at `MAX_FPS`.
        self._fps = min(fps, MAX_FPS)
        self._block_frame_count = max(2, math.ceil(_FRAME_LIMIT_BLOCK_S * self._fps))
        self.get_suspended_s: Callable[[], float] = lambda: 0.0
        self.get_unsent_cost: Callable[[], int] = lambda: 0  # of the releases that are charged, and wait for their slot
        self._earlier_frame_count = 0
        self.frame_count = 0
        self.forfeit_grant()

    def set_limits(self, limits: SpendingLimits) -> None:
        self.limits = limits
        self.min_cost = limits.levels[0]
        self._cap = limits.cap

    @property
    def unspent_grant(self) -> int:
        return self.granted_total - self.spent_total

    @property
    def remaining_budget(self) -> int:
        return self.unspent_grant + self.unreserved_budget

    @property
    def lease_ends_at_s(self) -> float:
        """On the monotonic clock, which stands still while the board is suspended, although the lease runs on."""
        return self._lease_ends_at_boot_s - self.get_suspended_s()

    @property
    def is_exhausted(self) -> bool:
        return self.has_grant and not self.is_closed and self.remaining_budget < self.min_cost

    @property
    def reserved_indexes(self) -> range | None:
        """The frames of a recorded source that this run alone may use. None stands for all frames of a live source."""
        return range(self.first_frame_index, self._frame_limit) if self._is_recorded else None

    @property
    def needs_frame_limit(self) -> bool:
        return self._is_recorded and self.next_frame_index + self._block_frame_count > self._frame_limit

    @property
    def needs_reservation(self) -> bool:
        advance = self.renewal_advance_s * self._fps * self._cap
        return self.unspent_grant < self._compute_sizes()[1] + advance or self.needs_frame_limit

    @property
    def can_renew(self) -> bool:
        """False while unsent releases would use up most of a renewal. That takes a source below about 1 frame/s."""
        grant, reserve = self._compute_sizes()
        return 2 * self.get_unsent_cost() <= grant - reserve

    def measure_suspension(self) -> None:
        """Call this before `has_lease`."""
        self.suspended_s = self.get_suspended_s()

    def has_lease(self, now_s: float) -> bool:
        return now_s < self._lease_ends_at_boot_s - self.suspended_s

    def is_frame_reserved(self, frame_index: int) -> bool:
        return not self._is_recorded or self.first_frame_index <= frame_index < self._frame_limit

    def compute_slack_s(self, now_s: float) -> float:
        """Return the least time for which a live camera can release without another grant. A recording has none."""
        grant_s = self.unspent_grant / (self._fps * self._cap)
        return 0.0 if self._is_recorded else max(0.0, min(grant_s, self.lease_ends_at_s - now_s))

    def follow_plan(self, frame_indexes: NDArray[np.int64]) -> None:
        """Size a file's reservations by the indexes of the frames that are used. A low `fps` skips many."""
        if len(frame_indexes):
            end_indexes = np.minimum(np.arange(len(frame_indexes)) + self._block_frame_count, len(frame_indexes) - 1)
            span = int((frame_indexes[end_indexes] - frame_indexes).max())
            self._block_frame_count = max(self._block_frame_count, span)

    def forfeit_grant(self) -> None:
        self._earlier_frame_count += self.frame_count
        self.grant: Signed | None = None
        self.has_grant = False
        self._lease_ends_at_boot_s = -math.inf
        self.granted_total = self.spent_total = self.unreserved_budget = 0
        self.frame_count = self.planned_frame_count = self._frame_limit = 0

    def spend_cost(self, cost: int) -> int:
        """Charge `cost` to the grant, and return the run's cumulative spend."""
        if cost > self.granted_total - self.spent_total:
            raise ValueError(f"cost {cost} exceeds the unspent grant of {self.unspent_grant}")
        self.spent_total += cost
        return self.spent_total

    def build_request(self, source_id: bytes | None) -> ReserveBudgetRequest:
        """A kill forfeits the unsent releases too, so the grant counts from the last release that has left."""
        total = self.spent_total - self.get_unsent_cost() + self._compute_sizes()[0]
        frame_limit = self.next_frame_index + 2 * self._block_frame_count if self._is_recorded else 0
        return ReserveBudgetRequest(
            self.incarnation,
            total,
            self.frame_count,
            source_id,
            frame_limit,
            spent_total=self.spent_total,
            min_release_cost=self.min_cost,
            optional_cost=0 if self.has_grant else self._compute_waiting_cost(),
        )

    def accept_grant(self, received: GrantReceived) -> bool:
        """Return whether the grant replaces the one that is held."""
        request, response = received.request, received.response
        self._frame_limit = max(self._frame_limit, request.frame_limit)
        self._lease_ends_at_boot_s = max(self._lease_ends_at_boot_s, received.lease_ends_at_s)
        self.unreserved_budget, self.is_closed = response.unreserved_budget, response.is_closed
        self.planned_frame_count = request.frame_count + response.remaining_frame_count
        # After a rotation, the same total comes with the signature of the new key.
        is_newer = received.granted_total > self.granted_total or response.grant != self.grant
        if received.granted_total < self.granted_total or not is_newer:
            return False
        self.grant, self.granted_total = response.grant, received.granted_total
        self.has_grant = True
        return True

    def _compute_waiting_cost(self) -> int:
        """Return by how much the first grant has grown while the run waited for it. The budget is not known yet."""
        growth_s = compute_grant_s(self.initial_age_s + self._get_age_s()) - compute_grant_s(self.initial_age_s)
        return math.floor(growth_s * self._fps) * self._cap

    def _get_age_s(self) -> float:
        return 0.0 if self._is_recorded else (self._earlier_frame_count + self.frame_count) / self._fps

    def _compute_sizes(self) -> tuple[int, int]:
        """Return the cost to reserve ahead, and the reserve. A file renews with its frame limit, so both stay small."""
        age_s = 0.0 if self._is_recorded else self.initial_age_s + self._get_age_s()
        if self.has_grant:
            max_grant_s = MAX_BUDGET_FRACTION * self.remaining_budget / (self._fps * self._cap)
            if max_grant_s < MAX_GRANT_S:
                age_s = max(0.0, min(age_s, (max_grant_s - FIRST_GRANT_S) / _GRANT_PER_AGE))
        reserve_s = min(_MAX_RESERVE_S, _FIRST_RESERVE_S + _RESERVE_PER_AGE * max(0.0, age_s - _FIRST_RESERVE_AGE_S))
        reserve_frame_count = max(_MIN_RESERVE_FRAME_COUNT, math.ceil(reserve_s * self._fps))
        grant_frame_count = max(reserve_frame_count + 1, math.floor(compute_grant_s(age_s) * self._fps))
        return grant_frame_count * self._cap, reserve_frame_count * self._cap
