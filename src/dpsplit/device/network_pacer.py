"""Chooses the frames of a live camera on which the network runs. It reads compute times only. No I/O."""

import math

MAX_STRIDE = 8  # the network runs on at least one of this many frames
_MAX_BUSY_FRACTION = 0.75  # of the source's time, for decoding and detection
# A board is saturated while a frame with the network takes longer than this. If it has one core, the link and the
# results then need over a third of that core, and would queue behind the frames.
_MAX_FRAME_TIME_S = 0.04
_SATURATED_BUSY_FRACTION = 0.4
_FRAME_TIME_WEIGHT = 1 / 8  # of the latest frame with the network, in their mean time
_MAX_CREDIT_S = 0.3  # lets the frames after a short stall keep the network
_MAX_DEBT_S = 0.35  # a longer pause of the whole process says nothing about the CPU's speed


class NetworkPacer:
    """A token bucket of compute time, which fills with the source's time. The network runs while it is not empty."""

    def __init__(self, *, has_one_core: bool = False) -> None:
        self._has_one_core = has_one_core
        self._frame_time_s = 0.0
        self._credit_s = _MAX_CREDIT_S
        self._timestamp_s = -math.inf
        self._skipped_count = 0

    def admit_frame(self, timestamp_s: float, busy_s: float) -> bool:
        """Return whether the network runs on the frame with this timestamp.

        `busy_s` is the compute time since the previous frame. It includes waits for a core, and none for the source.
        """
        interval_s = timestamp_s - self._timestamp_s
        if self._skipped_count == 0 and interval_s < math.inf:
            self._frame_time_s += _FRAME_TIME_WEIGHT * (min(busy_s, 2 * _MAX_FRAME_TIME_S) - self._frame_time_s)
        is_saturated = self._has_one_core and self._frame_time_s > _MAX_FRAME_TIME_S
        earned_s = (_SATURATED_BUSY_FRACTION if is_saturated else _MAX_BUSY_FRACTION) * interval_s - busy_s
        self._credit_s = min(max(self._credit_s + earned_s, -_MAX_DEBT_S), _MAX_CREDIT_S)
        self._timestamp_s = timestamp_s
        is_admitted = self._credit_s > 0 or self._skipped_count == MAX_STRIDE - 1
        self._skipped_count = 0 if is_admitted else self._skipped_count + 1
        return is_admitted
