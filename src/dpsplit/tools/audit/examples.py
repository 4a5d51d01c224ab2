"""Examples for the trained attack, whose attacker has no video but knows each subject's exact track and clothing."""

import functools
import itertools
from typing import Any, Literal, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import FRAME_RATE_HZ, Pixels
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView, expand_frame
from dpsplit.privacy.cell_grid import compute_sizes, compute_states
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.scenes.clips import Scene, render_frames
from dpsplit.scenes.tracks import Track
from dpsplit.tools.audit import appearances
from dpsplit.tools.audit.appearances import APPEARANCE_FRAME_COUNT, HISTORY_TIMES_S, Scenario
from dpsplit.tools.audit.copies import AuditTarget
from dpsplit.tools.audit.evidence import Values, compute_sent_probabilities, release_cells
from dpsplit.tools.audit.galleries import SUBJECTS, Subject

# released    10 s of payloads
# unlimited   the exact distribution of the clean cells, which no stay of any length can improve on
# noise_free  the activations of the packaged detector's first layer, as an ordinary split would send them
# no_access   10 s of payloads with blank faces and plates
Access: TypeAlias = Literal["released", "unlimited", "noise_free", "no_access"]
ACCESSES: tuple[Access, ...] = get_args(Access)
Example: TypeAlias = dict[str, Any]  # a value for each access, `side_information`, `classes` and `patch`
Examples: TypeAlias = dict[str, NDArray[Any]]  # the same with one row per appearance

APPEARANCES_PER_SCENE = 16
PATCH_SIZES = {"face": (13, 13), "plate": (24, 10)}
_SCENARIOS: tuple[Scenario, ...] = ("walking", "near", "driving")
# The detector runs at these frames, each after the one before it. Each stands for an equal part of the appearance.
_FRAME_INDEXES = np.array([25, 75, 125])
_STEM_STRIDE = 4
_MATCH_DEVIATIONS = np.array([0.35, 0.35, 0.3, 0.5])


def build_examples(
    target: AuditTarget, purpose: Literal["training", "trial"], index: int
) -> list[dict[Subject, Example]]:
    """Return `APPEARANCES_PER_SCENE` examples from one camera. Only trials have `no_access`."""
    generator, scenario = appearances.create_generator(target.seed, purpose, index), _SCENARIOS[index % len(_SCENARIOS)]
    empty_scene = appearances.sample_empty_scene(generator, scenario)
    view = CameraView(fps=FRAME_RATE_HZ, warp_secret=generator.randbytes(32))
    detector, rows = CameraDetector(target.graphs, target.model, view), list[dict[Subject, Example]]()
    times_s = itertools.chain(HISTORY_TIMES_S, itertools.count(0, 1 / FRAME_RATE_HZ))

    def observe_frames(frames: list[Pixels]) -> list[Observation]:
        return [detector.observe_frame(frame, timestamp_s=next(times_s) - HISTORY_TIMES_S[0]) for frame in frames]

    observe_frames(appearances.render_history(empty_scene))
    costs = appearances.compute_max_costs(compute_limits(target.profile, fps=FRAME_RATE_HZ), APPEARANCE_FRAME_COUNT)
    frame_indexes = np.stack([_FRAME_INDEXES - 1, _FRAME_INDEXES], 1).ravel()
    for _ in range(APPEARANCES_PER_SCENE):
        scene = appearances.add_subjects(generator, empty_scene, scenario)
        frame_scenes = map(scene.select_frame, frame_indexes.tolist())
        frames = blank_frames = [expand_frame(render_frames(frame_scene)[0]) for frame_scene in frame_scenes]
        tracks = {subject: appearances.get_track(scene, subject) for subject in SUBJECTS}
        regions = {subject: appearances.compute_regions(track, frame_indexes) for subject, track in tracks.items()}
        classes = {subject: generator.randrange(len(target.galleries[subject])) for subject in SUBJECTS}
        for subject in reversed(SUBJECTS):
            paste_entry = functools.partial(target.galleries[subject].paste_entry, index=classes[subject])
            frames = [paste_entry(frame, region=area) for frame, area in zip(frames, regions[subject], strict=True)]
        observations = observe_frames(frames)[1::2]
        cells = {"released": _release_appearance(target, observations, costs)}
        cells["unlimited"] = [_list_clean_cells(target, observation, costs[-1]) for observation in observations]
        if purpose == "trial":
            cells["no_access"] = _release_appearance(target, observe_frames(blank_frames)[1::2], costs)
        rows.append({})
        for subject, track in tracks.items():
            frame, region = frames[3], regions[subject][3].clip(0)
            rows[-1][subject] = {
                **{access: _summarize_cells(target, track, values) for access, values in cells.items()},
                "noise_free": _crop_patch(_invert_stem(frame, region), subject).ravel().astype(np.float32),
                "side_information": _describe_subject(scene, track),
                "classes": classes[subject],
                "patch": _crop_patch(frame[region[1] : region[3], region[0] : region[2]], subject),
            }
    return rows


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
    """Return the region as a linear decoder restores it from the first layer's activations."""
    left, top = region[:2] // _STEM_STRIDE * _STEM_STRIDE
    right, bottom = -(-region[2:] // _STEM_STRIDE) * _STEM_STRIDE
    window = frame[top:bottom, left:right]
    blocks = window.reshape(len(window) // _STEM_STRIDE, _STEM_STRIDE, -1, _STEM_STRIDE, 3).transpose(0, 2, 4, 1, 3)
    restored = (_apply_stem(blocks) @ _fit_stem_decoder()).reshape(blocks.shape).transpose(0, 3, 1, 4, 2)
    pixels = restored.reshape(window.shape).round().clip(0, 255).astype(np.uint8)
    return pixels[region[1] - top : region[3] - top, region[0] - left : region[2] - left]


def _apply_stem(blocks: NDArray[Any]) -> Values:
    """Return the activations and a constant for each block of pixels, which is by plane, row and column."""
    weights = load_packaged_model().weights
    filters = weights["stem_input.weight"][..., 0, 0].T
    activations = (blocks.reshape(-1, len(filters)) - 128.0) * (2 / 127) @ filters + weights["stem_input.bias"]
    return np.pad(activations.clip(0, 6), ((0, 0), (0, 1)), constant_values=1)


@functools.cache
def _fit_stem_decoder() -> Values:
    """Fit on random blocks whose neighbouring pixels and colours are alike."""
    positions = np.indices((3, _STEM_STRIDE, _STEM_STRIDE)).reshape(3, -1).T
    covariance = 60**2 * 0.9 ** np.abs(positions[:, None] - positions).sum(2)
    blocks = np.random.default_rng(0).multivariate_normal(np.full(len(positions), 128), covariance, 10_000)
    return np.linalg.pinv(_apply_stem(blocks)) @ blocks


def _crop_patch(pixels: Pixels, subject: Subject) -> Pixels:
    return np.asarray(Image.fromarray(pixels).resize(PATCH_SIZES[subject], Image.Resampling.BILINEAR))


def _describe_subject(scene: Scene, track: Track) -> NDArray[np.float32]:
    """Return everything about the subject but its identity."""
    appearance, lighting = track.appearance, scene.lighting
    colors = np.array([appearance.upper_color, appearance.lower_color]) * lighting.gain + lighting.offset
    shape = [appearance.class_index, appearance.lean_fraction, appearance.width, appearance.height]
    motion = [track.top, track.center_x, track.speed, scene.settings.is_moving]
    return np.concatenate([colors.ravel(), lighting.gain, lighting.offset, shape, motion], dtype=np.float32)
