"""Runs the door attacker on each door, after training it on the others, beside a control that does leak."""

import dataclasses
import functools
import itertools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.drift import Drift, DriftProcess
from dpsplit.detector.emission import Observation
from dpsplit.detector.frames import FRAME_RATE_HZ, INPUT_SCALE, Boxes
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.tools.audit import door_attack
from dpsplit.tools.audit.appearances import APPEARANCE_FRAME_COUNT, Appearance, compute_max_costs
from dpsplit.tools.audit.copies import AuditTarget, detect_entries
from dpsplit.tools.audit.door_attack import WINDOW_COUNT, ReleasedClip
from dpsplit.tools.audit.door_footage import Door
from dpsplit.tools.audit.evidence import STATE_SIZE, Values, build_observation, plant_leak, release_cells

_TRIAL_COUNT = 8  # per clip and gallery entry
_CONTROL_TRIAL_COUNT = 2
_CONTROL_SHIFT = 0.4  # of `plant_leak`
_ENTRIES_PER_JOB = 25
_SEGMENT_COUNT = 25
_SLOT_COUNT = 24  # a segment keeps this many cells, the nearest ones
_MAX_DISTANCE = 3.5  # of a kept cell from the nearest window, in its deviations
_CLASSIFIERS = {"linear": door_attack.compute_linear_scores, "network": door_attack.compute_network_scores}
_WORST_ENTRY_COUNT = 5
_DEFAULT_BOX = np.array([-0.5, 0, 0.5, 1.2])  # of an undetected subject: from its head's region, in that region's size


class DetectedClip(NamedTuple):
    candidates: list[list[Boxes]]  # by gallery entry and frame
    boxes: Values  # by frame: the subject, as the detector finds it with its own head and without the camera's secret
    heads: Values  # by frame, in box coordinates


def audit_doors(
    target: AuditTarget, doors: Sequence[Door], build_progress_callback: Callable[[str], ProgressCallback | None]
) -> dict[str, dict[str, Any]]:
    """Return the rates by door. The row "all doors" pools them."""
    clips = [clip for door in doors for clip in door.clips]
    detected = detect_clips(target, clips, build_progress_callback("door detections"))
    return attack_clips(target, detected, [clip.scenario for clip in clips], build_progress_callback)


def attack_clips(
    target: AuditTarget,
    clips: Sequence[DetectedClip],
    door_names: Sequence[str],
    build_progress_callback: Callable[[str], ProgressCallback | None],
) -> dict[str, dict[str, Any]]:
    """Each row is that of its better classifier. The control needs only the linear one."""

    def release_job(job: tuple[bool, DetectedClip]) -> ReleasedClip:
        is_control, clip = job
        if is_control:
            clip = clip._replace(candidates=plant_leak(clip.candidates, _CONTROL_SHIFT))
        return release_clip(target, clip, _CONTROL_TRIAL_COUNT if is_control else _TRIAL_COUNT)

    release_jobs = list(itertools.product((False, True), clips))
    released = list(map_in_processes(release_job, release_jobs, build_progress_callback("door releases")))
    members = {name: np.array(door_names) == name for name in door_names}

    def attack_job(job: tuple[str, str]) -> NDArray[np.bool_]:
        """Return whether each guess is right, by clip, trial and entry."""
        classifier, name = job
        source = released[len(clips) :] if classifier == "control" else released[: len(clips)]
        training = list(itertools.compress(source, ~members[name]))
        tests = list(itertools.compress(source, members[name]))
        compute_scores = _CLASSIFIERS["linear" if classifier == "control" else classifier]
        guesses = compute_scores(training, tests, len(target.model.class_names)).argmax(-1)
        return np.equal(guesses, np.arange(guesses.shape[-1]))

    classifiers = (*_CLASSIFIERS, "control")
    attack_jobs = list(itertools.product(classifiers, members))
    results = iter([*map_in_processes(attack_job, attack_jobs, build_progress_callback("door attacks"))])
    outcomes = {classifier: np.concatenate([next(results) for _ in members]) for classifier in classifiers}
    return {
        name: _summarize_outcomes({classifier: values[is_member] for classifier, values in outcomes.items()})
        for name, is_member in (members | {"all doors": np.ones(len(clips), np.bool_)}).items()
    }


def detect_clips(
    target: AuditTarget, clips: Sequence[Appearance], on_progress: ProgressCallback | None
) -> list[DetectedClip]:
    entries = range(len(target.galleries["face"]))
    parts = [entries[start : start + _ENTRIES_PER_JOB] for start in entries[::_ENTRIES_PER_JOB]]
    jobs = list(itertools.product(clips, parts))
    results = iter([*map_in_processes(lambda job: detect_entries(target, job[0], "camera", job[1]), jobs, on_progress)])
    return [
        DetectedClip([rows for _ in parts for rows in next(results)], boxes, clip.released_regions / INPUT_SCALE)
        for clip, boxes in zip(clips, map_in_processes(lambda clip: _locate_subject(target, clip), clips), strict=True)
    ]


def release_clip(target: AuditTarget, clip: DetectedClip, trial_count: int) -> ReleasedClip:
    """Stretch the clip to an appearance of 10 s, and release it `trial_count` times with each gallery entry."""
    layout = target.model.spec.layout
    costs = compute_max_costs(compute_limits(target.profile, fps=FRAME_RATE_HZ), APPEARANCE_FRAME_COUNT)
    frame_indexes = np.arange(APPEARANCE_FRAME_COUNT) * len(clip.boxes) // APPEARANCE_FRAME_COUNT
    shape = (trial_count, len(clip.candidates))
    offsets = np.zeros((np.prod(shape), _SEGMENT_COUNT, _SLOT_COUNT, WINDOW_COUNT, STATE_SIZE), np.float16)
    class_indexes = np.full(offsets.shape[:3], -1, np.int16)
    contexts = []
    drifts = [DriftProcess() for _ in offsets]

    @functools.lru_cache(maxsize=1)
    def list_observations(frame_index: int) -> list[Observation]:
        return [build_observation(frames[frame_index]) for frames in clip.candidates]

    for segment, sequences in enumerate(np.array_split(np.flatnonzero(costs), _SEGMENT_COUNT)):
        parts = []
        for sequence, index in zip(sequences.tolist(), frame_indexes[sequences].tolist(), strict=True):
            observations = (
                _replace_drift(observation, drift.draw_drift(sequence / FRAME_RATE_HZ))
                for drift, observation in zip(drifts, itertools.cycle(list_observations(index)))
            )
            cells = [release_cells(observation, layout, costs[sequence], sequence) for observation in observations]
            states, anchors = layout.grid.decode_cells(np.concatenate(cells), sequence)
            rows = np.repeat(np.arange(len(cells)), list(map(len, cells)))
            cell_offsets = door_attack.compute_offsets(states, clip.boxes[index], clip.heads[index])
            parts.append((rows, cell_offsets, layout.grid.class_indexes[anchors]))
        contexts.append(door_attack.describe_subject(clip.boxes[index], clip.heads[index]))
        rows, cell_offsets, cell_classes = map(np.concatenate, zip(*parts, strict=True))
        distances = np.linalg.norm(cell_offsets, axis=2).min(1)
        order = np.lexsort((distances, rows))
        slots = np.arange(len(order)) - rows[order].searchsorted(rows[order])
        is_kept = (slots < _SLOT_COUNT) & (distances[order] < _MAX_DISTANCE)
        kept = order[is_kept]
        offsets[rows[kept], segment, slots[is_kept]] = cell_offsets[kept]
        class_indexes[rows[kept], segment, slots[is_kept]] = cell_classes[kept]
    return ReleasedClip(
        offsets.reshape(shape + offsets.shape[1:]),
        class_indexes.reshape(shape + class_indexes.shape[1:]),
        np.array(contexts, np.float32),
    )


def _replace_drift(observation: Observation, drift: Drift) -> Observation:
    """Unlike `dataclasses.replace`, this shares the cached emissions, which do not depend on the drift."""
    result = dataclasses.replace(observation, drift=drift)
    vars(result)["emissions"] = observation.emissions
    return result


def _summarize_outcomes(outcomes: dict[str, NDArray[np.bool_]]) -> dict[str, Any]:
    """The standard error is the larger of the binomial one and that between the clips."""
    rates = {classifier: float(outcomes[classifier].mean()) for classifier in _CLASSIFIERS}
    is_right = outcomes[max(rates, key=rates.__getitem__)]
    variances = [is_right.var() / is_right.size]
    if len(is_right) > 1:
        variances.append(is_right.mean((1, 2)).var(ddof=1) / len(is_right))
    return {
        "subject": "face",
        "appearance_count": len(is_right),
        "trial_count": is_right.size,
        "chance_rate": 1 / is_right.shape[2],
        "rate": max(rates.values()),
        "standard_error": float(np.sqrt(max(variances))),
        "classifier_rates": rates,
        "worst_entry_rates": np.sort(is_right.mean((0, 1)))[::-1][:_WORST_ENTRY_COUNT].tolist(),
        "control_rate": float(outcomes["control"].mean()),
    }


def _locate_subject(target: AuditTarget, clip: Appearance) -> Values:
    unedited_clip = dataclasses.replace(clip, regions=np.zeros_like(clip.regions))
    (frames,) = detect_entries(target, unedited_clip, "first_warp", range(1))
    subjects = []
    for candidates, head in zip(frames, clip.released_regions / INPUT_SCALE, strict=True):
        boxes = compute_local_boxes(candidates[:, :6])
        center_x = head[::2].mean()
        boxes = boxes[(boxes[:, 0] < center_x) & (center_x < boxes[:, 2]) & (boxes[:, 3] > head[3])]
        subjects.append(boxes[0, :4] if len(boxes) else head + _DEFAULT_BOX * (head[2] - head[0]))
    return np.array(subjects, np.float64)
