"""The page's charts, as SVG documents."""

import io
from typing import Any

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from dpsplit.privacy.accounting import COST_PER_EPSILON
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.protocol.datagrams import DEADLINE_MS
from dpsplit.tools.simulation.checker import CheckedRun
from dpsplit.tools.simulation.checker.metrics import LATENCY_BIN_COUNT, LATENCY_BIN_MS, SPEND_POINT_COUNT
from dpsplit.tools.simulation.report.availability import Timeline

_BLUE, _TEAL, _ORANGE, _RED, _GRAY = "#2563eb", "#0d9488", "#ea580c", "#dc2626", "#64748b"
_DISTRICT_COLORS = (_BLUE, _TEAL, "#9333ea", "#ca8a04")
_MAX_LABELLED_FAULT_COUNT = 12
_MAX_CHARTED_VERSION_COUNT = 16
_LATENCY_GROUP_SIZE = 8


def _create_axes(x_label: str, y_label: str, *, size_inches: tuple[float, float] = (4.2, 2.9)) -> Axes:
    axes = Figure(figsize=size_inches, layout="constrained").subplots()
    axes.spines[["top", "right"]].set_visible(False)
    axes.spines[["bottom", "left"]].set_color("#cbd5e1")
    axes.tick_params(colors=_GRAY, labelsize=9, which="both")
    axes.grid(axis="y", color="#eef2f6")
    axes.set_axisbelow(True)
    axes.set_xlabel(x_label, color=_GRAY)
    axes.set_ylabel(y_label, color=_GRAY)
    return axes


def _render_svg(axes: Axes) -> bytes:
    assert isinstance(axes.figure, Figure)
    if axes.get_legend_handles_labels()[0]:
        column_count = 5 if axes.figure.get_figwidth() > 6 else 2
        axes.legend(
            frameon=False, fontsize=9, ncols=column_count, loc="lower left", bbox_to_anchor=(0, 1), borderaxespad=0
        )
    buffer = io.BytesIO()
    axes.figure.savefig(buffer, format="svg", metadata={"Date": None, "Creator": None})
    return buffer.getvalue()


def draw_timeline(report: dict[str, Any], checked_run: CheckedRun, *, width_inches: float) -> bytes:
    timeline = Timeline(checked_run)
    axes = _create_axes("seconds", "eligible frames offloaded", size_inches=(width_inches, 3.2))
    fractions = np.where(timeline.eligible > 0, timeline.offloaded / np.maximum(timeline.eligible, 1), np.nan)
    for district, series in enumerate(fractions):
        is_named = district < len(_DISTRICT_COLORS)
        label, color = (f"district {district}", _DISTRICT_COLORS[district]) if is_named else (None, _GRAY)
        axes.plot(np.arange(len(series)) + 0.5, series, color=color, label=label, linewidth=1.6 if is_named else 0.6)
    for index, fault in enumerate(report["faults"]):
        end_s = report["duration_s"] if fault["end_s"] is None else fault["end_s"]
        axes.axvspan(fault["start_s"], end_s, color=_RED, alpha=0.08, linewidth=0)
        axes.axvline(fault["start_s"], color=_RED, alpha=0.4, linewidth=0.8)
        if len(report["faults"]) <= _MAX_LABELLED_FAULT_COUNT:
            axes.text(fault["start_s"], 0.04 + index % 4 * 0.08, f" {index + 1}", color=_RED, fontsize=9)
    if times_s := [version["committed_at_s"] for version in report["versions"]]:
        axes.plot(times_s, [1.06] * len(times_s), "v", color=_ORANGE, label="version committed", clip_on=False)
    axes.set(xlim=(0, max([report["duration_s"], *times_s])), ylim=(0, 1.1))
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    return _render_svg(axes)


def draw_latency(checked_run: CheckedRun) -> bytes:
    axes = _create_axes("milliseconds from capture to result", "results")
    counts = checked_run.summary.totals.get("latency_counts", np.zeros(LATENCY_BIN_COUNT))
    counts, bin_ms = counts.reshape(-1, _LATENCY_GROUP_SIZE).sum(axis=1), LATENCY_BIN_MS * _LATENCY_GROUP_SIZE
    axes.stairs(counts, np.arange(len(counts) + 1) * bin_ms, fill=True, color=_BLUE)
    axes.axvline(DEADLINE_MS, color=_RED, linestyle="--", linewidth=1, label="deadline")
    max_ms = max(1.1 * DEADLINE_MS, (counts.nonzero()[0].max(initial=0) + 1) * bin_ms)
    axes.set(xlim=(0, max_ms), ylim=(0.5, max(10, 2 * counts.max())), yscale="log")
    return _render_svg(axes)


def draw_spend(report: dict[str, Any], checked_run: CheckedRun) -> bytes:
    axes, summary = _create_axes("seconds", "epsilon spent by one device"), checked_run.summary
    times_s = np.linspace(0, report["duration_s"], SPEND_POINT_COUNT)
    for name, color, label in (("spend_curves", _BLUE, "with budget"), ("exhausted_curves", _ORANGE, "exhausted")):
        for index, spends in enumerate(summary.get_samples(name)):
            axes.plot(
                times_s, spends / COST_PER_EPSILON, color=color, alpha=0.5, linewidth=1, label=None if index else label
            )
    profile = checked_run.run_record.profile
    limits = times_s * compute_limits(profile, fps=report["fps"]).rate_per_s
    axes.plot(times_s, limits / COST_PER_EPSILON, color=_GRAY, linestyle="--", linewidth=1, label="rate limit")
    axes.set(xlim=(0, report["duration_s"]), ylim=(0, None))
    return _render_svg(axes)


def draw_accuracy(versions: list[dict[str, Any]]) -> bytes:
    axes, entries = _create_axes("model version", "mAP50"), versions[-_MAX_CHARTED_VERSION_COUNT:]
    for offset, name, color in ((-0.2, "edge", _TEAL), (0.2, "delivered", _BLUE)):
        heights = [entry[name]["map50"] or 0 for entry in entries]
        bars = axes.bar(np.arange(len(entries)) + offset, heights, 0.38, color=color, label=name)
        if len(entries) <= 6:
            axes.bar_label(bars, fmt="%.2f", fontsize=8, color=_GRAY)
    axes.set_xticks(range(len(entries)), [str(entry["version"]) for entry in entries])
    axes.set_ylim(0, 1.05)
    return _render_svg(axes)
