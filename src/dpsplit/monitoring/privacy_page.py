"""The privacy report as one printable HTML file."""

import base64
import datetime
from typing import Any

import jinja2
import numpy as np

from dpsplit.detector.frames import FRAME_RATE_HZ, encode_png
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.view import CameraView
from dpsplit.evaluation.pipeline import CameraPipeline, SplitDetector
from dpsplit.monitoring.privacy_report import describe_change
from dpsplit.privacy.accounting import format_epsilon
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import PROFILE_EPSILONS, get_profile
from dpsplit.privacy.regions import FACE_REGION
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.tracking.release_picture import build_release_picture

_SCENE_SEED = 11
_WARM_UP_DURATION_S = 32
_WARM_UP_STRIDE = 5
_AVERAGED_DURATION_S = 2


def render_privacy_page(report: dict[str, Any], graphs: Graphs, model: Model) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("dpsplit.monitoring"), autoescape=True, undefined=jinja2.StrictUndefined
    )
    environment.filters |= {
        "epsilon": format_epsilon,
        "time": lambda time_s: f"{datetime.datetime.fromtimestamp(time_s, datetime.UTC):%Y-%m-%d %H:%M:%S}",
        "count": "{:,.0f}".format,
        "group_changes": _group_changes,
    }
    profile_name = report["profile"] if report["profile"] in PROFILE_EPSILONS else report["configured_profile"]
    return environment.get_template("privacy_report.html").render(
        **report,
        pictures=_render_example(SplitDetector(graphs, model), profile_name),
        picture_profile=profile_name,
        averaged_duration_s=_AVERAGED_DURATION_S,
    )


def _group_changes(changes: dict[str, dict[str, Any]]) -> dict[str, list[str]]:
    """Return the subjects of an action by the description of their change."""
    groups: dict[str, list[str]] = {}
    for subject, fields in changes.items():
        groups.setdefault(describe_change(fields), []).append(subject)
    return groups


def _render_example(detector: SplitDetector, profile_name: str) -> list[str]:
    """Return data URLs of a synthetic frame, one real release of it, and the mean of many."""
    clip = render_clip(SceneSettings(seed=_SCENE_SEED, frame_count=1))
    assert clip.reference is not None
    pipeline = CameraPipeline(
        detector, CameraView(camera_type="fixed", region_sizes=(FACE_REGION.height,), fps=FRAME_RATE_HZ)
    )
    cost = compute_limits(get_profile(profile_name), pipeline.spec.camera_type, fps=FRAME_RATE_HZ).cap
    for index in range(_WARM_UP_DURATION_S * FRAME_RATE_HZ):
        if index % _WARM_UP_STRIDE:
            pipeline.skip_frame()
        else:
            pipeline.release_frame(clip.reference, cost)
    payloads = [
        pipeline.release_frame(clip.frames[0], cost).release.payload
        for _ in range(_AVERAGED_DURATION_S * FRAME_RATE_HZ)
    ]
    pictures = [build_release_picture(pipeline.spec.payload, payload, cost) for payload in payloads]
    levels = np.array([np.frombuffer(item.levels, np.uint8).reshape(-1, item.column_count) for item in pictures])
    mean = levels.mean(0)
    images = clip.frames[0], levels[0], (255 * (mean - mean.min()) / np.ptp(mean)).astype(np.uint8)
    return [f"data:image/png;base64,{base64.b64encode(encode_png(image)).decode()}" for image in images]
