"""Finds the flags that a camera has not had for FLAG_HOLD_S, so that a service can end their alerts after an outage."""

import math
from dataclasses import dataclass, field

from dpsplit.counts.reporting.exchange import StreamSummary
from dpsplit.protocol.count_messages import TEMPORARY_FLAGS
from dpsplit.protocol.feed_messages import FLAG_HOLD_S, LIVENESS_INTERVAL_S


@dataclass(slots=True)
class _CameraFlags:
    summary_time_s: float = -math.inf
    # For each flag whose end is unreported: the latest time at which the camera may have had it.
    flag_times_s: dict[str, float] = field(default_factory=dict)


class FlagHistory:
    def __init__(self) -> None:
        self._cameras: dict[str, _CameraFlags] = {}

    def take_ended_flags(self, summary: StreamSummary) -> list[str]:
        """Return each end once. During a gap between its summaries, a camera may have had any flag at another edge."""
        if not summary.frame_count:
            return []
        camera = self._cameras.get(summary.device_id) or self._cameras.setdefault(summary.device_id, _CameraFlags())
        if abs(summary.time_s - camera.summary_time_s) > LIVENESS_INTERVAL_S:
            camera.flag_times_s = dict.fromkeys(TEMPORARY_FLAGS, summary.time_s)
        camera.summary_time_s, times_s = summary.time_s, camera.flag_times_s
        if summary.view_state in TEMPORARY_FLAGS:
            times_s[summary.view_state] = summary.time_s
        if not times_s:
            return []
        flags = [flag for flag, time_s in times_s.items() if summary.time_s - time_s >= FLAG_HOLD_S]
        for flag in flags:
            del times_s[flag]
        return flags
