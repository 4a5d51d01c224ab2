"""The spans of the feed's time in which counts were dated. They overlap after the clock has stepped back."""

from collections.abc import Iterable

MAX_CORRECTION_S = 2.5  # a smaller change of the offset is no step
_MAX_SPAN_COUNT = 32


class TimeSpans:
    def __init__(self, earlier_spans: list[tuple[float, float]], max_downtime_s: float = 0) -> None:
        """Other edges have counted while this one was down, so its first span includes up to `max_downtime_s`."""
        self._max_downtime_s = max_downtime_s
        self.spans = list(earlier_spans)  # the start and the end of each; the last is the current one
        self._offset_s: float | None = None

    def record_time(self, monotonic_time_s: float, offset_s: float) -> None:
        """Extend the current span to the feed's time, or begin a new one if `offset_s` has stepped."""
        start_s = time_s = monotonic_time_s + offset_s
        spans = list(self.spans)  # a feed service saves `spans` from another thread
        if self._offset_s is not None and abs(offset_s - self._offset_s) <= MAX_CORRECTION_S:
            start_s, _ = spans.pop()
        elif self._offset_s is None and self.spans and 0 < time_s - self.spans[-1][1] <= self._max_downtime_s:
            start_s = self.spans[-1][1] - MAX_CORRECTION_S
        self.spans, self._offset_s = [*spans[1 - _MAX_SPAN_COUNT :], (start_s, time_s)], offset_s

    def shift_spans(self, span_count: int, shift_s: float) -> None:
        """Move the last spans, whose counts have been dated again."""
        self.spans[-span_count:] = [(start_s + shift_s, end_s + shift_s) for start_s, end_s in self.spans[-span_count:]]
        if self._offset_s is not None:
            self._offset_s += shift_s

    def list_later_spans(self, time_s: float) -> list[tuple[float, float]]:
        """Return the spans before the current one that end after `time_s`."""
        return [(start_s, end_s) for start_s, end_s in self.spans[:-1] if end_s > time_s]

    def is_repeated(self, time_s: float, other_spans: Iterable[tuple[float, float]]) -> bool:
        """The end of a span is excluded, since its own last summaries arrive after the step."""
        return any(start_s <= time_s < end_s - MAX_CORRECTION_S for start_s, end_s in (*self.spans[:-1], *other_spans))
