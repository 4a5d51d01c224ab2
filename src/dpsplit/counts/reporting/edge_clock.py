"""An edge's wall clock, which dates its counts, and the flags of the counts that it may have misdated. No I/O.

An offset is a wall clock minus this machine's monotonic clock. Only a step changes it, since NTP slews both alike.
So the other servers' last offsets reveal a step of this edge's clock also while no feed service answers. A reboot
resets the monotonic clock, and nothing then confirms the time until a service has answered.
"""

from collections.abc import Callable, Mapping

from msgspec import Struct

from dpsplit.common.clock_skew import is_skewed
from dpsplit.counts.reporting.stream_totals import SUMMARY_INTERVAL_S

_MIN_STEP_S = 0.05
_MAX_OUTPUT_DELAY_S = 3  # within which the workers have returned all that they dated before a step
_PRESUMED_COUNTING_DURATION_S = 3600  # before this process started, in which other edges may have counted its cameras
_MAX_SPAN_COUNT = 32

_Span = tuple[float, float]  # a start and an end in wall time


class ClockState(Struct):
    """What an edge's next process needs."""

    offset_s: float
    span: _Span  # since the last step
    earlier_spans: list[_Span] = []  # disjoint, and the most recently counted one last
    # By feed service, the one that has answered last at the end: its own offset and the other edges', by name.
    other_offsets_s: dict[str, dict[str, float]] = {}


class EdgeClock:
    def __init__(self, get_wall_time_s: Callable[[], float], get_monotonic_time_s: Callable[[], float]) -> None:
        self._get_wall_time_s = get_wall_time_s
        self._get_monotonic_time_s = get_monotonic_time_s
        now_s = get_wall_time_s()
        self.state = ClockState(now_s - get_monotonic_time_s(), (now_s - _PRESUMED_COUNTING_DURATION_S, now_s))
        self._replaced_offsets_s: list[tuple[float, float]] = []  # recent ones, each after the time of its step
        self._repeated_spans: list[_Span] = []  # the earlier spans that the current one overlaps or will reach

    def restore_state(self, saved: ClockState) -> None:
        """Continue the previous process's `saved` state. Call this before any other method."""
        start_s, now_s = self.state.span
        offset_s = self.state.offset_s
        self.state = saved
        if abs(offset_s - saved.offset_s) > _MIN_STEP_S:
            self.state.other_offsets_s.clear()
            self._start_span(offset_s, now_s)
            if saved.earlier_spans[-1][1] < now_s:
                self.state.span = max(start_s, saved.earlier_spans[-1][1]), now_s
        self._find_repeated_spans(now_s)

    def read_offset_s(self) -> float:
        """Read the wall clock, and return its offset. A delay between the two clocks' readings is no step."""
        before_s = self._get_monotonic_time_s()
        now_s = self._get_wall_time_s()
        after_s = self._get_monotonic_time_s()
        state = self.state
        state.span = state.span[0], after_s + state.offset_s
        self._replaced_offsets_s = [
            item for item in self._replaced_offsets_s if item[0] > after_s - _MAX_OUTPUT_DELAY_S
        ]
        if not now_s - after_s - _MIN_STEP_S < state.offset_s < now_s - before_s + _MIN_STEP_S:
            self._replaced_offsets_s.append((after_s, state.offset_s))
            self._start_span(now_s - after_s, now_s)
            self._find_repeated_spans(now_s)
        return state.offset_s

    def record_answer(
        self, service_name: str, time_s: float, edge_offsets_s: Mapping[str, float], sent_at_s: float
    ) -> None:
        """Take a service's `time_s`, which it read after the monotonic time `sent_at_s`.

        `edge_offsets_s` are relative to that service's clock. The previous estimate stays if the round trip allows it,
        so a late answer shows no skew and hides none.
        """
        offset_s = self.state.other_offsets_s.pop(service_name, {}).get(service_name, self.state.offset_s)
        offset_s = min(max(offset_s, time_s - self._get_monotonic_time_s()), time_s - sent_at_s)
        offsets_s = {name: offset_s + edge_offset_s for name, edge_offset_s in edge_offsets_s.items()}
        self.state.other_offsets_s[service_name] = offsets_s | {service_name: offset_s}

    def retain_services(self, service_names: set[str]) -> None:
        """Forget what the other services have answered."""
        for name in self.state.other_offsets_s.keys() - service_names:
            del self.state.other_offsets_s[name]

    def compute_difference_s(self, service_name: str) -> float | None:
        """Return this edge's clock minus that of the service, or None before its first answer."""
        offsets_s = self.state.other_offsets_s.get(service_name)
        return None if offsets_s is None else self.state.offset_s - offsets_s[service_name]

    def is_skewed(self) -> bool:
        """Return whether the other servers do not confirm the clock, or a reading of it that workers may still use."""
        others_s: dict[str, float] = {}
        for service_offsets_s in self.state.other_offsets_s.values():
            others_s |= service_offsets_s
        offsets_s = [self.state.offset_s, *(offset_s for _, offset_s in self._replaced_offsets_s)]
        return not others_s or any(
            is_skewed([offset_s - other_s for other_s in others_s.values()]) for offset_s in offsets_s
        )

    def is_repeated(self, time_s: float) -> bool:
        """Return whether the second that ends at `time_s` was also counted before a step back."""
        return any(start_s <= time_s < end_s + SUMMARY_INTERVAL_S for start_s, end_s in self._repeated_spans)

    def _start_span(self, offset_s: float, now_s: float) -> None:
        start_s, end_s = self.state.span
        spans = []
        for span in self.state.earlier_spans:
            if span[0] <= end_s and start_s <= span[1]:
                start_s = min(start_s, span[0])
                end_s = max(end_s, span[1])
            else:
                spans.append(span)
        self.state.earlier_spans = [*spans[1 - _MAX_SPAN_COUNT :], (start_s, end_s)]
        self.state.offset_s = offset_s
        self.state.span = now_s, now_s

    def _find_repeated_spans(self, now_s: float) -> None:
        self._repeated_spans = [span for span in self.state.earlier_spans if span[1] > now_s]
