"""The limit on the cost of consecutive frames."""

from dpsplit.privacy.profiles import Profile


class TokenBucket:
    """Bounds the cost of any n consecutive frames by `Profile.compute_appearance_cost(n)`.

    The bucket counts frames, not time, and starts empty. The bound therefore holds across restarts and clock steps.
    """

    def __init__(self, profile: Profile) -> None:
        self._profile = profile
        self._token_count = 0

    def add_frame(self) -> int:
        """Add one frame's tokens, and return the largest cost that this frame may have."""
        self._token_count = min(self._token_count, self._profile.burst) + self._profile.rate
        return self._get_max_cost()

    def spend_tokens(self, cost: int) -> None:
        if not 0 <= cost <= self._get_max_cost():
            raise ValueError(f"cost must be between 0 and {self._get_max_cost()}, got {cost}")
        self._token_count -= cost

    def _get_max_cost(self) -> int:
        return min(self._token_count, self._profile.cap)
