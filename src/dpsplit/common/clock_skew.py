"""The rule by which a server's wall clock counts as wrong. NTP sets the clocks, and dpsplit only compares them."""

from collections.abc import Collection

MAX_CLOCK_SKEW_S = 2.0


def is_skewed(differences_s: Collection[float]) -> bool:
    """Return whether more than half of the `differences_s` to the other servers' clocks exceed MAX_CLOCK_SKEW_S."""
    return 2 * sum(abs(difference_s) > MAX_CLOCK_SKEW_S for difference_s in differences_s) > len(differences_s)
