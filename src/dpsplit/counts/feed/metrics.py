"""Prometheus metrics of cameras and budgets. Their number does not grow with the fleet."""

import collections
import heapq
from collections.abc import Iterable
from typing import Any

import numpy as np
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from dpsplit.counts.feed.cameras import LATE_KINDS, CameraTable

MAX_NAMED_ALERT_COUNT = 500
_QUANTILES = (0.5, 0.9, 0.99, 1.0)
_RUN_OUT_DAYS = (7, 30, 90)


class FleetCollector(Collector):
    """Serves the result of the latest `update_metrics`, so that a scrape never walks the fleet."""

    def __init__(self) -> None:
        self._metrics: list[Metric] = []

    def collect(self) -> Iterable[Metric]:
        return self._metrics

    def update_metrics(self, table: CameraTable) -> None:
        cameras, (state_counts, alert_counts) = table.cameras, table.count_cameras()
        accounts = [camera.account for camera in cameras.values() if camera.account and camera.state != "revoked"]
        edges = collections.Counter(camera.record.edge for camera in cameras.values() if camera.state == "offloading")
        fractions = {
            "features": [item.feature_spend / item.feature_budget if item.feature_budget else 1 for item in accounts],
            "training": [
                item.training_spend / item.training_budget if item.training_budget else 1 for item in accounts
            ],
        }
        days_left = np.array([item.forecast_days_left for item in accounts if item.forecast_days_left is not None])
        self._metrics = [
            _build_gauge("cameras", "Cameras by state", ["state"], state_counts.items()),
            _build_gauge("offloading_cameras", "Cameras that offload, by edge", ["edge"], edges.items()),
            _build_gauge("camera_alerts", "Unacknowledged alerts", ["kind"], alert_counts.items()),
            _build_gauge(
                "camera_alert",
                f"1 for each of the first {MAX_NAMED_ALERT_COUNT} unacknowledged alerts",
                ["device", "kind"],
                [(*labels, 1) for labels in heapq.nsmallest(MAX_NAMED_ALERT_COUNT, table.list_alerts(), _rank_alert)],
            ),
            _build_gauge(
                "budget_spent_ratio",
                "Percentiles over the cameras of spend divided by budget",
                ["budget", "percentile"],
                [
                    (kind, round(100 * quantile), value)
                    for kind, values in fractions.items()
                    for quantile, value in zip(_QUANTILES, np.quantile(values or [0], _QUANTILES), strict=True)
                ],
            ),
            _build_gauge(
                "budgets_running_out",
                "Cameras whose feature budget is forecast to end within the given number of days",
                ["within_days"],
                [(days, (days_left <= days).sum()) for days in _RUN_OUT_DAYS],
            ),
        ]


def _rank_alert(alert: tuple[str, str]) -> tuple[bool, tuple[str, str]]:
    """One late district can have thousands of alerts, which must not displace the others."""
    return alert[1] in LATE_KINDS.values(), alert


def _build_gauge(name: str, description: str, label_names: list[str], rows: Iterable[tuple[Any, ...]]) -> Metric:
    gauge = GaugeMetricFamily(f"dpsplit_{name}", description, labels=label_names)
    for *labels, value in rows:
        gauge.add_metric(list(map(str, labels)), float(value))
    return gauge
