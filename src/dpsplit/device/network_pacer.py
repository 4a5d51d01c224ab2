"""Chooses the frames of a live camera on which the network runs. It reads compute times only. No I/O."""

import math

MAX_STRIDE = 8  # the network runs on at least one of this many frames
_MAX_BUSY_FRACTION = 0.75  # of the source's time, for decoding and detection
_MAX_CREDIT_S = 0.3  # lets the frames after a short stall keep the network
_MAX_DEBT_S = 0.35  # a longer pause of the whole process says nothing about the CPU's speed


class NetworkPacer:
    """A token bucket of compute time, which fills with the source's time. The network runs while it is not empty."""

    def __init__(self) -> None:
        self._credit_s = _MAX_CREDIT_S
        self._timestamp_s = -math.inf
        self._skipped_count = 0

    def admit_frame(self, timestamp_s: float, busy_s: float) -> bool:
        """Return whether the network runs on the frame with this timestamp.

        `busy_s` is the compute time since the previous frame. It includes waits for a core, and none for the source.
        """
        earned_s = _MAX_BUSY_FRACTION * (timestamp_s - self._timestamp_s) - busy_s
        self._credit_s = min(max(self._credit_s + earned_s, -_MAX_DEBT_S), _MAX_CREDIT_S)
        self._timestamp_s = timestamp_s
        is_admitted = self._credit_s > 0 or self._skipped_count == MAX_STRIDE - 1
        self._skipped_count = 0 if is_admitted else self._skipped_count + 1
        return is_admitted
