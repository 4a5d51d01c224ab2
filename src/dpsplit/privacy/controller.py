"""The choice of each release's cost.

The controller reads only public values, the device's earlier releases and the edge's replies to them. It affects
accuracy alone: the cap, the token bucket and the grant are enforced on whatever it returns.
"""

import bisect
import math
from typing import Annotated

import numpy as np

from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.privacy.layout import COVERED_STATUS, STATUS_INTERVAL
from dpsplit.privacy.spending import SpendingLimits

_MAX_SAVED_FRAME_COUNT = 150
# journal/noise-controller.md compares other values.
_MIN_OBJECT_SCORE = 0.3
_ALERT_DURATION_S = 1.0
_STANDBY_FRAME_COUNT = 150
_STANDBY_CAP_DIVISOR, _IDLE_CAP_DIVISOR = 2, 4


@declare_fields
class NoiseController(FlatObject):
    """Spends the cap while moving objects may be in view, half of it for a while after one, and else a quarter.

    The lowest level carries one object as well as the cap does. It forms no tracks in a crowd, which only the status
    cells then tell from an empty street.
    """

    _levels: Annotated[tuple[int, ...], ArrayOf(np.int64)]
    _alert_frame_count: int
    _remaining_alert_count: int
    _remaining_standby_count: int
    _savings: int

    def __init__(self, limits: SpendingLimits) -> None:
        self._levels = limits.levels
        self._alert_frame_count = max(2 * STATUS_INTERVAL + 1, math.ceil(_ALERT_DURATION_S * limits.fps))
        self._remaining_alert_count = self._alert_frame_count

    def observe_scores(self, *, object_score: float) -> None:
        """Take a reply's highest score of an object that does not stand still."""
        if object_score >= _MIN_OBJECT_SCORE:
            self._remaining_standby_count = self._alert_frame_count + _STANDBY_FRAME_COUNT
            self._remaining_alert_count = self._alert_frame_count

    def observe_status(self, *, statuses: tuple[int, ...]) -> None:
        """Take the statuses of the device's own release, if its sequence number is a multiple of `STATUS_INTERVAL`."""
        for status in statuses:
            if 0 < status < COVERED_STATUS:
                self._remaining_alert_count = self._alert_frame_count

    def choose_cost(
        self, *, max_cost: int, remaining_budget: int, remaining_frame_count: int, is_unanswered: bool = False
    ) -> int:
        """Return a level of at most `max_cost`, or 0 if none fits.

        Spending is paced so that `remaining_budget` lasts for `remaining_frame_count` frames. While the releases are
        unanswered, no reply can report an object, so any frame may have one.
        """
        if is_unanswered:
            self._remaining_alert_count = self._alert_frame_count
        divisor = _STANDBY_CAP_DIVISOR if self._remaining_standby_count > 0 else _IDLE_CAP_DIVISOR
        desired_cost = self._levels[-1] if self._remaining_alert_count > 0 else self._levels[-1] // divisor
        self._remaining_standby_count -= 1
        self._remaining_alert_count -= 1
        if remaining_frame_count <= 0:
            # The planned lifetime is over, so there is nothing to save for.
            desired_cost = self._levels[-1]
        else:
            allowance = (remaining_budget - self._savings) // remaining_frame_count
            self._savings = min(self._savings, _MAX_SAVED_FRAME_COUNT * self._levels[-1]) + allowance
            desired_cost = max(self._levels[0], min(desired_cost, self._savings))
        level_count = bisect.bisect(self._levels, min(desired_cost, max_cost))
        cost = self._levels[level_count - 1] if level_count else 0
        self._savings = max(0, self._savings - cost)
        return cost
