"""The privacy report as one printable HTML file."""

import base64
import datetime
import secrets
from typing import Any

import jinja2

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import select_cells
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH, encode_png
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.monitoring import audit_records, camera_guarantees, privacy_report
from dpsplit.privacy.accounting import format_epsilon
from dpsplit.privacy.profiles import PROFILE_EPSILONS, get_profile
from dpsplit.privacy.release import create_release
from dpsplit.scenes.clips import SceneSettings, render_clip

_SCENE_SEED = 11
_EXAMPLE_FRAME_COUNT = 15
_MIN_EXAMPLE_SCORE = 0.5


def render_privacy_page(report: dict[str, Any], graphs: Graphs, model: Model) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("dpsplit.monitoring"), autoescape=True, undefined=jinja2.StrictUndefined
    )
    environment.filters |= {
        "epsilon": format_epsilon,
        "time": lambda time_s: f"{datetime.datetime.fromtimestamp(time_s, datetime.UTC):%Y-%m-%d %H:%M:%S}",
        "count": "{:,.0f}".format,
        "group_changes": _group_changes,
        "describe_action": privacy_report.describe_action,
        "describe_audit": privacy_report.describe_audit,
        "describe_masks": camera_guarantees.describe_masks,
        "describe_mask_counts": privacy_report.describe_mask_counts,
        "format_rate": audit_records.format_rate,
        "describe_camera_counts": privacy_report.describe_camera_counts,
    }
    profile_name = report["profile"] if report["profile"] in PROFILE_EPSILONS else report["configured_profile"]
    return environment.get_template("privacy_report.html").render(
        **report,
        example=_render_example(graphs, model, profile_name),
        picture_profile=profile_name,
        frame_size=(FRAME_WIDTH, FRAME_HEIGHT),
        claim_titles=privacy_report.CLAIM_TITLES,
        rate_columns=audit_records.RATE_COLUMNS,
        unaudited_note=privacy_report.UNAUDITED_NOTE,
        frozen_note=privacy_report.FROZEN_NOTE,
    )


def _group_changes(changes: dict[str, dict[str, Any]]) -> dict[str, list[str]]:
    """Return the subjects of an action by the description of their change."""
    groups: dict[str, list[str]] = {}
    for subject, fields in changes.items():
        groups.setdefault(privacy_report.describe_change(fields), []).append(subject)
    return groups


def _render_example(graphs: Graphs, model: Model, profile_name: str) -> dict[str, Any]:
    """Return the last frame of a synthetic clip, one real release of it, and the boxes that the camera found."""
    frames = render_clip(SceneSettings(seed=_SCENE_SEED, frame_count=_EXAMPLE_FRAME_COUNT)).frames
    layout = model.spec.layout
    view = CameraView(fps=FRAME_RATE_HZ, warp_secret=secrets.token_bytes(32))
    detector = CameraDetector(graphs, model, view)
    for sequence, frame in enumerate(frames):
        observation = detector.observe_frame(frame, timestamp_s=sequence / FRAME_RATE_HZ)
    cells = select_cells(observation, layout=layout, sequence=sequence)
    payload = create_release(cells, cost=get_profile(profile_name).cap, layout=layout).payload
    boxes = detector.decode_result(observation, None)
    return {
        "frame": f"data:image/png;base64,{base64.b64encode(encode_png(frame)).decode()}",
        "cells": layout.grid.decode_boxes(layout.decode_payload(payload), sequence)[:, :4].round().tolist(),
        "boxes": boxes[boxes[:, 4] >= _MIN_EXAMPLE_SCORE, :4].round().tolist(),
        "payload_size_bytes": len(payload),
    }
