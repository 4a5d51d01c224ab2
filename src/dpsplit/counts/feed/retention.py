"""The time by which stored data expires. No I/O."""

# Against running time. After a day without the service, deletion is back on schedule within three hours.
_MAX_RETENTION_CLOCK_RATE = 10


def advance_retention_time(time_s: float, now_s: float, elapsed_s: float) -> float:
    """Move towards `now_s` at a bounded rate, so that no wrong clock expires what is stored at once."""
    max_step_s = _MAX_RETENTION_CLOCK_RATE * elapsed_s
    return time_s + min(max(now_s - time_s, -max_step_s), max_step_s)
