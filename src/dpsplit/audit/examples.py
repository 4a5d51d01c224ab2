"""Examples for the trained attack, whose attacker has no video but knows each subject's exact track and clothing."""

import functools
from dataclasses import replace
from typing import Any, Literal, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from dpsplit.audit import appearances
from dpsplit.audit.appearances import APPEARANCE_FRAME_COUNT, HISTORY_TIMES_S, Scenario
from dpsplit.audit.copies import AuditTarget
from dpsplit.audit.evidence import Values, compute_sent_probabilities, release_cells
from dpsplit.audit.galleries import SUBJECTS, Subject
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import FRAME_RATE_HZ, Pixels
from dpsplit.detector.view import CameraView, expand_frame
from dpsplit.privacy.cell_grid import compute_sizes, compute_states
from dpsplit.privacy.emission import Observation
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.scenes.clips import Scene, render_frames
from dpsplit.scenes.tracks import Track

# released    10 s of payloads
# unlimited   the exact distribution of the clean cells, which no stay of any length can improve on
# noise_free  the first layer's activations, as an ordinary split would send them
# no_access   10 s of payloads with blank faces and plates
Access: TypeAlias = Literal["released", "unlimited", "noise_free", "no_access"]
ACCESSES: tuple[Access, ...] = get_args(Access)
# Arrays with one row per appearance: one for each access, `side_information`, `classes` and `patch`.
Examples: TypeAlias = dict[str, NDArray[Any]]

APPEARANCES_PER_SCENE = 16
PATCH_SIZES = {"face": (13, 13), "plate": (24, 10)}
_SCENARIOS: tuple[Scenario, ...] = ("walking", "near", "driving")
# The detector runs at these frames, each after the one before it. Each stands for an equal part of the appearance.
_FRAME_INDEXES = np.array([25, 75, 125])
_STEM_STRIDE, _STEM_FILTER_COUNT = 4, 24
_MATCH_DEVIATIONS = np.array([0.35, 0.35, 0.3, 0.5])


def build_examples(target: AuditTarget, purpose: Literal["training", "trial"], index: int) -> dict[Subject, Examples]:
    """Return `APPEARANCES_PER_SCENE` examples from one camera. Only trials have `no_access`."""
    generator, scenario = appearances.create_generator(target.seed, purpose, index), _SCENARIOS[index % len(_SCENARIOS)]
    empty_scene = appearances.sample_empty_scene(generator, scenario)
    rows: dict[Subject, list[dict[str, Any]]] = {subject: [] for subject in SUBJECTS}
    view = CameraView(fps=FRAME_RATE_HZ, warp_secret=generator.randbytes(32))
    detector = _SceneDetector(
        CameraDetector(target.graphs, target.model, view), appearances.render_history(empty_scene)
    )
    costs = appearances.compute_max_costs(compute_limits(target.profile, fps=FRAME_RATE_HZ), APPEARANCE_FRAME_COUNT)
    for _ in range(APPEARANCES_PER_SCENE):
        scene = appearances.add_subjects(generator, empty_scene, scenario)
        frame_indexes = np.stack([_FRAME_INDEXES - 1, _FRAME_INDEXES], 1).ravel()
        frames = blank_frames = [
            expand_frame(_render_frame(scene, frame_index)) for frame_index in frame_indexes.tolist()
        ]
        tracks = {subject: appearances.get_track(scene, subject) for subject in SUBJECTS}
        regions = {subject: appearances.compute_regions(track, frame_indexes) for subject, track in tracks.items()}
        classes = {subject: generator.randrange(len(target.galleries[subject])) for subject in SUBJECTS}
        for subject in reversed(SUBJECTS):
            paste_entry = functools.partial(target.galleries[subject].paste_entry, index=classes[subject])
            frames = [paste_entry(frame, region=area) for frame, area in zip(frames, regions[subject], strict=True)]
        observations = detector.observe_pairs(frames)
        cells = {"released": _release_appearance(target, observations, costs)}
        cells["unlimited"] = [_list_clean_cells(target, observation, costs[-1]) for observation in observations]
        if purpose == "trial":
            cells["no_access"] = _release_appearance(target, detector.observe_pairs(blank_frames), costs)
        for subject, track in tracks.items():
            frame, region = frames[3], regions[subject][3]
            rows[subject].append(
                {access: _summarize_cells(target, track, values) for access, values in cells.items()}
                | {
                    "noise_free": _crop_patch(_invert_stem(frame, region), subject).ravel().astype(np.float32),
                    "side_information": _describe_subject(scene, track),
                    "classes": classes[subject],
                    "patch": _crop_patch(frame[region[1] : region[3], max(region[0], 0) : region[2]], subject),
                }
            )
    return {
        subject: {name: np.array([row[name] for row in each]) for name in each[0]} for subject, each in rows.items()
    }


def concatenate_examples(parts: list[dict[Subject, Examples]]) -> dict[Subject, Examples]:
    return {
        subject: {name: np.concatenate([part[subject][name] for part in parts]) for name in examples}
        for subject, examples in parts[0].items()
    }


class _SceneDetector:
    """A detector that has seen the empty street."""

    def __init__(self, detector: CameraDetector, history: list[Pixels]) -> None:
        self._detector, self._timestamp_s = detector, float(-HISTORY_TIMES_S[0])
        for frame, time_s in zip(history, HISTORY_TIMES_S, strict=True):
            detector.observe_frame(frame, timestamp_s=self._timestamp_s + time_s)

    def observe_pairs(self, frames: list[Pixels]) -> list[Observation]:
        observations = []
        for frame in frames:
            self._timestamp_s += 1 / FRAME_RATE_HZ
            observations.append(self._detector.observe_frame(frame, timestamp_s=self._timestamp_s))
        return observations[1::2]


def _render_frame(scene: Scene, index: int) -> Pixels:
    tracks = [
        replace(track, center_x=track.center_x + track.speed * index, first_phase=track.first_phase + index)
        for track in scene.tracks
    ]
    settings = replace(scene.settings, seed=scene.settings.seed + index, frame_count=1)
    return render_frames(replace(scene, settings=settings, camera_lefts=scene.camera_lefts[[index]], tracks=tracks))[0]


def _release_appearance(target: AuditTarget, observations: list[Observation], costs: list[int]) -> list[Values]:
    """Return, for each observation, rows of (state, class index, weight) of the cells of its part of the appearance."""
    layout, parts = target.model.spec.layout, []
    for observation, indexes in zip(
        observations, np.array_split(np.flatnonzero(costs), len(observations)), strict=True
    ):
        rows = []
        for index in indexes.tolist():
            states, anchors = layout.grid.decode_cells(release_cells(observation, layout, costs[index], index), index)
            rows.append(np.column_stack([states, layout.grid.class_indexes[anchors]]))
        parts.append(np.pad(np.concatenate(rows), ((0, 0), (0, 1)), constant_values=1 / len(indexes)))
    return parts


def _list_clean_cells(target: AuditTarget, observation: Observation, cost: int) -> Values:
    emissions, level = observation.emissions, target.model.spec.layout.get_level(cost or target.profile.cap)
    probabilities = compute_sent_probabilities(emissions, level.max_cell_count)
    return np.column_stack([emissions.states, emissions.class_indexes, probabilities])


def _summarize_cells(target: AuditTarget, track: Track, parts: list[Values]) -> NDArray[np.float32]:
    """Return the rate, classes, and mean and mean square offset of the cells near the subject's true box."""
    appearance, features = track.appearance, []
    corners = np.stack([track.compute_lefts(_FRAME_INDEXES), np.full(len(_FRAME_INDEXES), track.top)], 1)
    true_states = compute_states(
        np.concatenate([corners, corners + np.array([appearance.width, appearance.height])], 1)
    )
    for state, size, rows in zip(true_states, compute_sizes(true_states[:, 2:]), parts, strict=True):
        offsets = (rows[:, :4] - state) / (*size, 1, 1) / _MATCH_DEVIATIONS
        weights = rows[:, 5] * np.exp(-0.5 * (offsets**2).sum(1))
        classes = np.eye(len(target.model.class_names))[rows[:, 4].astype(np.intp)]
        features.append(weights @ np.concatenate([classes, offsets, offsets**2], 1))
    return np.concatenate([*features, np.mean(features, 0)], dtype=np.float32)


def _invert_stem(frame: Pixels, region: NDArray[np.int64]) -> Pixels:
    """Apply a first layer of random filters, with both signs before its rectifier, and invert it by least squares."""
    left, top = region[:2].clip(0) // _STEM_STRIDE * _STEM_STRIDE
    right, bottom = -(-region[2:] // _STEM_STRIDE) * _STEM_STRIDE
    window = frame[top:bottom, left:right].astype(np.float64)
    blocks = window.reshape(-1, _STEM_STRIDE, window.shape[1] // _STEM_STRIDE, _STEM_STRIDE, 3).swapaxes(1, 2)
    filters, inverse = _build_stem()
    restored = (blocks.reshape(-1, len(filters)) @ filters @ inverse).reshape(blocks.shape).swapaxes(1, 2)
    pixels = restored.reshape(window.shape).round().clip(0, 255).astype(np.uint8)
    return pixels[region[1] - top : region[3] - top, max(region[0], 0) - left : region[2] - left]


@functools.cache
def _build_stem() -> tuple[Values, Values]:
    """Return the filters, and the inverse that assumes neighbouring pixels and colours to be alike."""
    positions = np.indices((_STEM_STRIDE, _STEM_STRIDE, 3)).reshape(3, -1).T
    covariance = 0.9 ** np.abs(positions[:, None] - positions).sum(2)
    filters = np.random.default_rng(0).standard_normal((len(positions), _STEM_FILTER_COUNT))
    return filters, np.linalg.solve(filters.T @ covariance @ filters, filters.T @ covariance)


def _crop_patch(pixels: Pixels, subject: Subject) -> Pixels:
    return np.asarray(Image.fromarray(pixels).resize(PATCH_SIZES[subject], Image.Resampling.BILINEAR))


def _describe_subject(scene: Scene, track: Track) -> NDArray[np.float32]:
    """Return everything about the subject but its identity."""
    appearance, lighting = track.appearance, scene.lighting
    colors = np.array([appearance.upper_color, appearance.lower_color]) * lighting.gain + lighting.offset
    shape = [appearance.class_index, appearance.lean_fraction, appearance.width, appearance.height]
    motion = [track.top, track.center_x, track.speed, scene.settings.is_moving]
    return np.concatenate([colors.ravel(), lighting.gain, lighting.offset, shape, motion], dtype=np.float32)
