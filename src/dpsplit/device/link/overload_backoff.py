"""Releases fewer frames to an edge that refuses them, since a refused release stays charged."""

import math

from dpsplit.common.flat_objects import FlatObject, declare_fields

# A refusal costs the edge almost half as much as a frame, so each must hold the device back for long.
_DECREASE_FACTOR = 0.5
_MIN_FRACTION = 0.2
# Refusals within this time count once, since one stall of the edge causes several.
_DECREASE_INTERVAL_S = 0.25
# The part above 1 absorbs two stalls.
_MAX_FRACTION = 1 / _DECREASE_FACTOR**2
# This many refusals within `_DECREASE_INTERVAL_S` are no stall. Refusing alone can take all of an edge's CPU time.
_SEVERE_REFUSAL_COUNT = 4
# Every frame is released again this long after the last refusal.
MAX_RECOVERY_S = 1.25
_INCREASE_PER_CUBIC_S = (1 - _MIN_FRACTION) / MAX_RECOVERY_S**3


@declare_fields
class OverloadBackoff(FlatObject):
    """The fraction of frames that is admitted falls by a factor, and rises with the cube of the time since.

    It therefore stays near the edge's capacity during an overload, and still recovers soon after. It reads no frame.
    """

    _fraction_after_refusal: float
    _refused_at_s: float
    _refusal_count: int  # since `_refused_at_s`
    _credit: float

    def __init__(self) -> None:
        self._fraction_after_refusal = _MAX_FRACTION
        self._refused_at_s = -math.inf

    def observe_refusal(self, time_s: float) -> None:
        if time_s < self._refused_at_s + _DECREASE_INTERVAL_S:
            self._refusal_count += 1
            if self._refusal_count == _SEVERE_REFUSAL_COUNT:
                self._fraction_after_refusal = min(self._fraction_after_refusal, _DECREASE_FACTOR)
            return
        self._refusal_count = 1
        self._fraction_after_refusal = max(self._compute_fraction(time_s) * _DECREASE_FACTOR, _MIN_FRACTION)
        self._refused_at_s = time_s

    def has_recovered(self, time_s: float) -> bool:
        return time_s >= self._refused_at_s + MAX_RECOVERY_S

    def admit_frame(self, time_s: float) -> bool:
        """Return whether this frame passes. Admitted frames are evenly spaced."""
        if self.has_recovered(time_s):
            return True
        whole_count, self._credit = divmod(self._credit + self._compute_fraction(time_s), 1)
        return whole_count > 0

    def _compute_fraction(self, time_s: float) -> float:
        increase = _INCREASE_PER_CUBIC_S * (time_s - self._refused_at_s) ** 3
        return min(self._fraction_after_refusal + increase, _MAX_FRACTION)
