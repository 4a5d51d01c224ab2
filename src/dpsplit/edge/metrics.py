"""An edge's status as Prometheus metrics."""

import itertools
from collections.abc import Callable, Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from dpsplit.protocol.edge_messages import EdgeStatus
from dpsplit.protocol.timeliness import LOCAL_REASONS

_LATENCY_BOUNDS_MS = (5, 10, 15, 20, 50, 100, 150)


def _collect_timeliness(status: EdgeStatus) -> Iterator[Metric]:
    timeliness = status.timeliness
    late = GaugeMetricFamily("dpsplit_edge_late", "1 for the main reason while the district is late", labels=["reason"])
    for reason in LOCAL_REASONS:
        late.add_metric([reason], timeliness is not None and timeliness.late_reason == reason)
    yield late
    if timeliness and timeliness.round_trip_ms:
        description = "The median of the round trips that the devices measure"
        yield GaugeMetricFamily("dpsplit_edge_round_trip_seconds", description, timeliness.round_trip_ms / 1000)


class EdgeCollector(Collector):
    def __init__(self, get_status: Callable[[], EdgeStatus]) -> None:
        self._get_status = get_status

    def collect(self) -> Iterator[Metric]:
        status = self._get_status()
        for name, description, value in (
            ("sessions", "Sessions of devices that offload", status.session_count),
            ("guest_sessions", "Sessions of other districts", status.other_district_session_count),
            ("latest_version", "The newest model version held", status.latest_version),
            ("idle_sessions", "Sessions of devices that offload nothing", status.idle_session_count),
            ("spare_frames_per_second", "The additional load that the edge offers to take", status.spare_frame_rate),
            ("small_network_sessions", "Sessions of devices that run the small network", status.small_network_count),
            ("problems", "Reasons why /healthz fails", len(status.problems)),
        ):
            yield GaugeMetricFamily(f"dpsplit_edge_{name}", description, value)
        for name, description, value in (
            ("replaced_workers", "Failed workers", status.replaced_worker_count),
            (
                "dropped_requests",
                "Datagrams that a full socket buffer lost",
                status.dropped_request_count,
            ),
            ("dropped_replies", "Replies that the kernel refused to send", status.dropped_reply_count),
        ):
            yield CounterMetricFamily(f"dpsplit_edge_{name}", description, value)
        for name, description, label, counts in (
            ("releases", "Releases by the reply's status", "status", status.release_counts),
            ("opened_sessions", "Sessions by their device's reason", "reason", status.opened_session_counts),
            ("move_requests", "Devices that the edge has asked to move", "reason", status.move_request_counts),
            ("frames", "Frames on time, and local ones by their reason", "outcome", status.outcome_counts),
        ):
            family = CounterMetricFamily(f"dpsplit_edge_{name}", description, labels=[label])
            for label_value, count in counts.items():
                family.add_metric([label_value], count)
            yield family
        yield from _collect_timeliness(status)
        cumulative_counts = list(itertools.accumulate(status.latency_counts))
        buckets = [(str(bound_ms / 1000), cumulative_counts[bound_ms - 1]) for bound_ms in _LATENCY_BOUNDS_MS]
        yield HistogramMetricFamily(
            "dpsplit_edge_hold_seconds",
            "Time from a release's arrival at the socket to its answer",
            buckets=[*buckets, ("+Inf", cumulative_counts[-1])],
            sum_value=sum((latency_ms + 0.5) * count for latency_ms, count in enumerate(status.latency_counts)) / 1000,
        )
