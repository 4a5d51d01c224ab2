"""Passes fewer frames to an overloaded stage: an edge that refuses releases, or the network of a slow board."""

_DECREASE_FACTOR = 0.7
_INCREASE_PER_S = 0.15
_MIN_FRACTION = 0.2
# Refusals within this time count once, since one stall of the edge causes several.
_DECREASE_INTERVAL_S = 0.25
# The part above 1 absorbs two stalls.
_MAX_FRACTION = 1 / _DECREASE_FACTOR**2
# Every frame is released again this long after the last refusal.
MAX_RECOVERY_S = (1 - _MIN_FRACTION) / _INCREASE_PER_S


class OverloadBackoff:
    """Multiplicative decrease and additive increase of the fraction of frames admitted. It reads no frame."""

    def __init__(self, increase_per_s: float = _INCREASE_PER_S, min_fraction: float = _MIN_FRACTION) -> None:
        self._increase_per_s, self._min_fraction = increase_per_s, min_fraction
        self._fraction_after_refusal = _MAX_FRACTION
        self._refused_at_s = 0.0
        self._credit = 0.0

    def observe_refusal(self, time_s: float) -> None:
        if time_s < self._refused_at_s + _DECREASE_INTERVAL_S:
            return
        self._fraction_after_refusal = max(self._compute_fraction(time_s) * _DECREASE_FACTOR, self._min_fraction)
        self._refused_at_s = time_s

    def admit_frame(self, time_s: float) -> bool:
        """Return whether this frame passes. Admitted frames are evenly spaced."""
        whole_count, self._credit = divmod(self._credit + self._compute_fraction(time_s), 1)
        return whole_count > 0

    def _compute_fraction(self, time_s: float) -> float:
        return min(self._fraction_after_refusal + self._increase_per_s * (time_s - self._refused_at_s), _MAX_FRACTION)
