"""What an edge has learnt from the feed services, and needs if it restarts while none answers."""

import contextlib
import functools
import time
from pathlib import Path

from msgspec import Struct

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class SavedContext(Struct):
    moved_device_ids: list[str]
    boot_id: str
    boot_offset_s: float  # the feed's time minus CLOCK_BOOTTIME
    wall_offset_s: float  # the feed's time minus this machine's wall time
    time_spans: list[tuple[float, float]] = []  # `TimeSpans.spans`
    undated_run_ids: list[int] = []  # these two are of ReportDates
    shifts: dict[int, tuple[int, int]] = {}
    layouts_time_s: float | None = None  # the feed's time at which the store last had the edge's layouts

    def has_rebooted(self) -> bool:
        return not self.boot_id or self.boot_id != _read_boot_id()

    def compute_feed_time(self, wall_time_s: float) -> float:
        """Until the machine reboots, a step of its wall clock has no effect."""
        if not self.has_rebooted():
            return time.clock_gettime(time.CLOCK_BOOTTIME) + self.boot_offset_s
        return wall_time_s + self.wall_offset_s


def build_context(
    moved_device_ids: set[str], feed_time_s: float, wall_time_s: float, time_spans: list[tuple[float, float]]
) -> SavedContext:
    boot_offset_s = feed_time_s - time.clock_gettime(time.CLOCK_BOOTTIME)
    return SavedContext(sorted(moved_device_ids), _read_boot_id(), boot_offset_s, feed_time_s - wall_time_s, time_spans)


@functools.cache
def _read_boot_id() -> str:
    with contextlib.suppress(OSError):
        return _BOOT_ID_PATH.read_text()
    return ""
