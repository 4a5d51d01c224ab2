"""report.html: one file, with its images inside and no script."""

import base64
from importlib import resources
from typing import Any

import jinja2
import numpy as np

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, encode_png
from dpsplit.detector.replies import decode_reply
from dpsplit.privacy.accounting import convert_cost_to_epsilon, format_epsilon
from dpsplit.privacy.layout import get_layout
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.simulation.checker import CheckedRun
from dpsplit.tools.simulation.report import charts
from dpsplit.tools.simulation.report.conditions import describe_verdict, list_outcomes

MIN_DRAWN_SCORE = 0.3
MIN_CHARTED_FRAME_COUNT = 50


def render_page(report: dict[str, Any], checked_run: CheckedRun) -> str:
    environment = jinja2.Environment(autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True)
    environment.filters["number"] = lambda value, pattern=",": "n/a" if value is None else format(value, pattern)
    environment.filters["epsilon"] = format_epsilon
    template = environment.from_string(resources.files(__package__).joinpath("page.html").read_text("utf-8"))
    versions = [entry for entry in report["accuracy_by_version"] if entry["frame_count"] >= MIN_CHARTED_FRAME_COUNT]
    svg_documents = {
        "timeline": charts.draw_timeline(report, checked_run, width_inches=12.6),
        "narrow_timeline": charts.draw_timeline(report, checked_run, width_inches=4.2),
        "latency": charts.draw_latency(checked_run),
        "spend": charts.draw_spend(report, checked_run),
        "accuracy": charts.draw_accuracy(versions),
    }
    return template.render(
        report=report,
        outcomes=list_outcomes(report),
        verdict=describe_verdict(report),
        scenes=[_describe_scene(scene) for scene in checked_run.summary.get_samples("scenes")],
        charts={name: _build_data_url("image/svg+xml", content) for name, content in svg_documents.items()},
        class_names=CLASS_NAMES,
        frame_size=(FRAME_WIDTH, FRAME_HEIGHT),
        charted_version_count=len(versions),
        min_charted_frame_count=MIN_CHARTED_FRAME_COUNT,
        min_score=MIN_DRAWN_SCORE,
    )


def _build_data_url(media_type: str, content: bytes) -> str:
    return f"data:{media_type};base64,{base64.b64encode(content).decode()}"


def _describe_scene(scene: dict[str, Any]) -> dict[str, Any]:
    """The payload is drawn as the box of each of its cells."""
    layout = get_layout(tuple(scene["log_aspects"]))
    cells = layout.grid.decode_boxes(layout.decode_payload(scene["payload"]), scene["sequence"])
    return {
        "frame": _build_data_url("image/png", encode_png(scene["pixels"])),
        "cells": np.delete(cells, 4, axis=1).tolist(),
        "payload_size": len(scene["payload"]),
        "epsilon": convert_cost_to_epsilon(scene["cost"]),
        "camera": f"{'Fixed' if scene['is_fixed_camera'] else 'Moving'} camera, {scene['condition']}",
        "edge_boxes": decode_reply(scene["reply"]).boxes.tolist(),
        "device_boxes": scene["boxes"][:, :6].tolist(),
    }
