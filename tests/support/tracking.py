"""Drives the head with scripted objects, through the production mechanism."""

from collections.abc import Callable, Sequence

import numpy as np

from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.spec import DEFAULT_LOG_ASPECTS, ModelSpec
from dpsplit.detector.stillness import StillnessMonitor
from dpsplit.detector.view import CameraView
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

SPEC = ModelSpec(class_names=("pedestrian", "cyclist", "vehicle"), priority_class=None, log_aspects=DEFAULT_LOG_ASPECTS)
FULL_PICTURE = Letterbox(256, 192)
PERSON_SIZE = np.array([11.0, 28.0])
# An object's row of (x0, y0, x1, y1, score, class index) at a time, or None while it is out of view.
Trajectory = Callable[[float], np.ndarray | None]


def build_boxes(centers, scores=0.9, class_index=0, size=PERSON_SIZE):
    boxes, centers = np.zeros((len(centers), 6), np.float32), np.reshape(centers, (-1, 2))
    boxes[:, :2], boxes[:, 2:4] = centers - np.divide(size, 2), centers + np.divide(size, 2)
    boxes[:, 4], boxes[:, 5] = scores, class_index
    return boxes


def build_trajectory(*waypoints: tuple[float, float, float], **box_options) -> Trajectory:
    """Return linear motion of a box's centre through waypoints of (time in seconds, x, y)."""
    times_s, xs, ys = np.transpose(waypoints)
    return lambda time_s: (
        build_boxes([(np.interp(time_s, times_s, xs), np.interp(time_s, times_s, ys))], **box_options)[0]
        if times_s[0] <= time_s <= times_s[-1]
        else None
    )


def park_cars(car_count, duration_s):
    centers = [(18 + 36 * (index % 7), 25 + 30 * (index // 7)) for index in range(car_count)]
    return [build_trajectory((0, *center), (duration_s, *center), class_index=2, size=(32, 22)) for center in centers]


def observe_trajectories(trajectories: Sequence[Trajectory], duration_s, *, fps=15, letterbox=FULL_PICTURE):
    """Return exact detections, clipped to the picture, of the objects of which a third is in view."""
    low, monitor, observations = np.tile(letterbox.offset, 2), StillnessMonitor(), []
    for time_s in np.arange(0, duration_s, 1 / fps):
        rows = np.array([row for path in trajectories if (row := path(time_s)) is not None], np.float32).reshape(-1, 6)
        areas = (rows[:, 2:4] - rows[:, :2]).prod(1)
        rows[:, :4] = rows[:, :4].clip(low, low + np.tile(letterbox.content_size, 2))
        rows = rows[3 * (rows[:, 2:4] - rows[:, :2]).prod(1) >= areas]
        observations.append(Observation(rows, stillness=monitor.measure_candidates(rows, time_s)))
    return observations


def track_observations(observations, *, fps=15, letterbox=FULL_PICTURE, cost=32000, spec=SPEC):
    payloads = release_observations(observations, layout=spec.layout, cost=cost)
    return track_payloads(payloads, spec=spec, view=CameraView(fps=fps, warp_secret=None, letterbox=letterbox))
