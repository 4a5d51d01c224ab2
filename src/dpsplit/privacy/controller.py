"""The choice of each release's cost.

The controller reads only public values and the edge's replies, which derive from earlier releases. It affects accuracy
alone: the cap, the token bucket and the grant are enforced on whatever it returns.
"""

from dpsplit.privacy.profiles import Profile

_ALERT_SCORE = 0.3
_ALERT_FRAME_COUNT = 8
_IDLE_LEVEL_INDEX = 2


class NoiseController:
    """Spends little on an empty street and the cap when an object of the priority class may be in view."""

    def __init__(self, profile: Profile) -> None:
        self._profile = profile
        self._levels = profile.levels
        self._alert_frame_count = _ALERT_FRAME_COUNT
        self._savings = 0

    def observe_scores(self, *, priority_score: float, object_score: float) -> None:
        """Take a reply's highest score for the priority class, and for any class."""
        if max(priority_score, object_score) >= _ALERT_SCORE:
            self._alert_frame_count = _ALERT_FRAME_COUNT

    def choose_cost(self, *, max_cost: int, remaining_budget: int, remaining_frame_count: int) -> int:
        """Return a level of at most `max_cost`, or 0 if none fits.

        Spending is paced so that `remaining_budget` lasts for `remaining_frame_count` frames.
        """
        desired_cost = self._levels[-1 if self._alert_frame_count else _IDLE_LEVEL_INDEX]
        self._alert_frame_count = max(0, self._alert_frame_count - 1)
        if remaining_budget >= remaining_frame_count * self._profile.cap:
            # Budget that is saved from here on could not be spent within the planned lifetime.
            desired_cost = self._profile.cap
        else:
            allowance = (remaining_budget - self._savings) // remaining_frame_count
            self._savings = min(self._savings, self._profile.burst) + allowance
            desired_cost = max(self._levels[0], min(desired_cost, self._savings))
        cost = max((level for level in self._levels if level <= min(desired_cost, max_cost)), default=0)
        self._savings = max(0, self._savings - cost)
        return cost
