"""The comparison of a candidate model with the reference, which is the last model that a person approved."""

import functools
import itertools
import math
import statistics
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace

from dpsplit.common.parallel import map_in_threads
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.datasets.dataset import Dataset, map_box_classes
from dpsplit.detector.emission import SCORE_RANGE
from dpsplit.detector.frames import Boxes
from dpsplit.detector.geometry import BOX_VALUE_COUNT
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.metrics import compute_class_ap50
from dpsplit.detector.model import Model, build_model
from dpsplit.detector.network import Arrays, Network
from dpsplit.detector.spec import NetworkName, list_duplicate_classes
from dpsplit.detector.view import expand_frame
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.approval import DEFAULT_MAX_LOSS
from dpsplit.tools.audit.appearances import Appearance
from dpsplit.tools.audit.copies import AuditTarget, detect_frames, observe_entries
from dpsplit.tools.audit.evidence import compute_separation
from dpsplit.tools.audit.footage import collect_appearances
from dpsplit.tools.audit.galleries import Gallery, Subject, render_faces, render_plates
from dpsplit.tools.evaluation.footage import Footage, FootageFrame, list_dataset_footage, list_synthetic_footage

MIN_NEW_CLASS_AP50 = 0.1
# Of the AP50 of the reference's large network, what a small network needs if the reference has none.
_MIN_SMALL_AP50_FRACTION = 0.6
# The mechanism emits a box of this score every second time, so the feed does not follow weaker ones.
_MIN_SCORE = sum(SCORE_RANGE) / 2
_MAX_BOX_COUNT_FACTOR, _MAX_SEPARATION_FACTOR, _SEPARATION_TOLERANCE = 2.0, 1.15, 0.15
_SMALL_PREFIX = "with the small network, "
_TRACK_NOISE_TOLERANCE = 0.05
_MAX_SCORED_FRAME_COUNT = 600
_APPEARANCE_DURATION_S = 0.27  # For the same work, more appearances give a steadier mean than longer ones.
_ENTRY_COUNT = 6
_MIN_SEPARATION = 0.2  # what the rounding of the network's activations gives by itself


class Measurement(NamedTuple):
    """`ap50` is by lower-case class name, for classes with labels. `separations` is that of `measure_separations`."""

    ap50: dict[str, float]
    boxes_per_frame: float
    separations: dict[Subject, float]


Measurements: TypeAlias = dict[NetworkName, Measurement]


class _ScoredFrame(NamedTuple):
    inputs: Arrays
    labels: Boxes
    ignore_regions: Boxes


class _CachedAppearance:
    """The network's inputs for each entry, which all models share. They are stored as changes to the first entry's."""

    def __init__(self, target: AuditTarget, appearance: Appearance) -> None:
        self.appearance = appearance
        entries = [list(frames) for frames in observe_entries(target, appearance, "camera", range(_ENTRY_COUNT))]
        self._first_frames = entries[0]
        self._changes = [
            [
                {name: (indexes := np.flatnonzero(x != first[name]), x.take(indexes)) for name, x in inputs.items()}
                for (_, inputs), (_, first) in zip(frames, entries[0], strict=True)
            ]
            for frames in entries
        ]

    def detect_entries(self, graphs: Graphs, model: Model) -> list[list[Boxes]]:
        network = Network(graphs, model, self.appearance.letterbox.content_size[1])
        return [detect_frames(network, self._restore_frames(index)) for index in range(_ENTRY_COUNT)]

    def _restore_frames(self, entry_index: int) -> Iterator[tuple[float, Arrays]]:
        for (timestamp_s, first_inputs), changes in zip(self._first_frames, self._changes[entry_index], strict=True):
            inputs = {name: array.copy() for name, array in first_inputs.items()}
            for name, (indexes, values) in changes.items():
                inputs[name].put(indexes, values)
            yield timestamp_s, inputs


def measure_separations(graphs: Graphs, model: Model, appearances: list[_CachedAppearance]) -> dict[Subject, float]:
    """Return how far another face or plate moves 10 s of releases, in deviations of their noise.

    That distance decides the success of the attacker who knows every other pixel and the device's secret. Among 100
    faces, it identifies about 8% at a distance of 1, and 32% at 2. The result is a geometric mean, since a tiny change
    of the weights can multiply one appearance's distance by four.
    """
    profile, layout = get_profile(DEFAULT_PROFILE_NAME), model.spec.layout
    squares: dict[Subject, list[float]] = {}
    detections = map_in_threads(lambda each: each.detect_entries(graphs, model), appearances)
    for appearance, candidates in zip((each.appearance for each in appearances), detections, strict=True):
        repeat_count = APPEARANCE_DURATION_S * appearance.fps / len(candidates[0])
        separation = compute_separation(candidates, layout, layout.get_level(profile.cap))
        squares.setdefault(appearance.subject, []).append(repeat_count * separation * _ENTRY_COUNT / (_ENTRY_COUNT - 1))
    return {
        subject: statistics.geometric_mean(max(math.sqrt(value), _MIN_SEPARATION) for value in values)
        for subject, values in squares.items()
    }


def _fit_reference(reference: Model, graphs: Graphs, candidate_names: Collection[str]) -> Model:
    """Return `reference` with as many class outputs as `graphs` have. If some must go, `candidate_names` stay."""
    weights, spec = reference.compute_network_weights(), reference.spec
    row_count = BOX_VALUE_COUNT + graphs.class_slot_count
    output_names = [name for name in weights if name.endswith((".output.weight", ".output.bias"))]
    if all(len(weights[name]) == row_count for name in output_names):
        return reference
    kept_names = {name.casefold() for name in candidate_names}
    indexes = sorted(
        range(len(spec.class_names)), key=lambda index: spec.class_names[index].casefold() not in kept_names
    )
    indexes = sorted(indexes[: graphs.class_slot_count])
    # No output after the last class is read.
    rows = np.resize([*range(BOX_VALUE_COUNT), *(BOX_VALUE_COUNT + index for index in indexes)], row_count)
    class_names = tuple(spec.class_names[index] for index in indexes)
    spec = replace(
        spec,
        class_names=class_names,
        priority_class=spec.priority_class if spec.priority_class in class_names else None,
        log_aspects=tuple(spec.log_aspects[index] for index in indexes),
        trainable_layers=(),
    )
    return build_model(weights | {name: weights[name][rows] for name in output_names}, spec, {})


class Inspector:
    """Measures on the approver's `dataset` and `video_paths`, or else on synthetic clips. Results are repeatable.

    Only `skipped_classes` may vanish or lack labels, unless a `max_loss` of 1 lets any class lose everything.
    """

    def __init__(
        self,
        graphs: Graphs,
        *,
        dataset: Dataset | None = None,
        video_paths: Sequence[Path] = (),
        max_loss: float = DEFAULT_MAX_LOSS,
        skipped_classes: Collection[str] = (),
        clip_count: int = 32,
        appearance_count: int = 6,
    ) -> None:
        self._graphs, self._max_loss = graphs, max_loss
        self._skipped_classes = {name.casefold() for name in skipped_classes}
        self._class_names = dataset.class_names if dataset else CLASS_NAMES
        self._footage = (
            list_dataset_footage(dataset) if dataset else list_synthetic_footage(seed=0, clip_count=clip_count)
        )
        label_count = sum(len(sequence.images) for sequence in dataset.sequences) if dataset else 1
        self._frame_step = math.ceil(label_count / _MAX_SCORED_FRAME_COUNT)
        self._appearance_count = appearance_count
        self._appearances = collect_appearances(
            video_paths, seed=0, appearance_count=2 * appearance_count, duration_s=_APPEARANCE_DURATION_S
        )
        self._cached_appearances: list[_CachedAppearance] = []
        self._frames: list[_ScoredFrame] = []
        self.measure_model = functools.lru_cache(maxsize=6)(self._measure_model)

    def measure_pair(self, model: Model, reference: Model) -> tuple[Measurements, Measurements]:
        """Return the measurements of `reference`, which may be for graphs with other class outputs, and of `model`."""
        reference = _fit_reference(reference, self._graphs, model.class_names)
        return self._measure_networks(reference), self._measure_networks(model)

    def _measure_networks(self, model: Model) -> Measurements:
        return {name: self.measure_model(model.select_network(name)) for name in model.network_names}

    def list_faults(self, model: Model, reference: Model) -> list[str]:
        """Return each way in which `model` is worse than `reference`, or could be without a measurement showing it.

        Each network is compared with the reference's of that name, or else with the reference's large one.
        """
        expected, actual = self.measure_pair(model, reference)
        faults = self._list_network_faults(model, expected["large"], actual["large"])
        if model != reference:
            faults += self._list_class_faults(model, reference, actual["large"])
        if "small" in actual and actual["small"].ap50:
            ap50 = {name: _MIN_SMALL_AP50_FRACTION * value for name, value in expected["large"].ap50.items()}
            expected_small = expected.get("small", expected["large"]._replace(ap50=ap50))
            faults += [
                _SMALL_PREFIX + fault for fault in self._list_network_faults(model, expected_small, actual["small"])
            ]
        if not faults and model.get_history_digest() != reference.get_history_digest():
            faults += self._list_track_faults(model, _fit_reference(reference, self._graphs, model.class_names))
        return faults

    def _list_network_faults(self, model: Model, expected: Measurement, actual: Measurement) -> list[str]:
        faults = []
        if not actual.ap50:
            faults.append(f"the clips have no label of the classes {', '.join(model.class_names)}; pass --data")
        for name, ap50 in actual.ap50.items():
            if name not in expected.ap50 and ap50 < MIN_NEW_CLASS_AP50:
                faults.append(
                    f"the AP50 of {name} is {ap50:.3f}, and a new class needs {MIN_NEW_CLASS_AP50} (only scores "
                    f"from {_MIN_SCORE:g} count, which a short training may not reach)"
                )
            elif ap50 < expected.ap50.get(name, 0) - self._max_loss:
                faults.append(f"the AP50 of {name} falls from {expected.ap50[name]:.3f} to {ap50:.3f}")
        label_count = sum(len(frame.labels) for frame in self._frames) / len(self._frames)
        if actual.boxes_per_frame > _MAX_BOX_COUNT_FACTOR * max(expected.boxes_per_frame, label_count, 1):
            faults.append(f"it draws {actual.boxes_per_frame:.1f} boxes per frame, for {label_count:.1f} objects")
        for subject, separation in actual.separations.items():
            if not separation <= _MAX_SEPARATION_FACTOR * expected.separations[subject] + _SEPARATION_TOLERANCE:
                faults.append(
                    f"another {subject} moves its releases by {separation:.2f} deviations of their noise, "
                    f"up from {expected.separations[subject]:.2f}"
                )
        return faults

    def _list_track_faults(self, model: Model, reference: Model) -> Iterator[str]:
        for name in model.network_names:
            map50 = self._measure_tracks(model.select_network(name))
            if name in reference.network_names:
                expected_map50 = self._measure_tracks(reference.select_network(name))
            else:
                expected_map50 = _MIN_SMALL_AP50_FRACTION * self._measure_tracks(reference)
            if map50 < max(expected_map50 - self._max_loss - _TRACK_NOISE_TOLERANCE, MIN_NEW_CLASS_AP50):
                prefix = _SMALL_PREFIX if name == "small" else ""
                yield f"{prefix}the mAP50 of the edge's tracks is {map50:.3f}, and was {expected_map50:.3f}"

    def _list_class_faults(self, model: Model, reference: Model, actual: Measurement) -> Iterator[str]:
        if model.class_names != reference.class_names and (names := list_duplicate_classes(model.class_names)):
            yield f"several of its classes are named {', '.join(names)}; train it again, which merges them"
        if self._max_loss >= 1:
            return
        accepted_names = self._skipped_classes | {name.casefold() for name in model.class_names}
        if names := [name for name in reference.class_names if name.casefold() not in accepted_names]:
            yield f"it lacks the classes {', '.join(names)}; to give one up, pass --skip-class NAME"
        accepted_names = self._skipped_classes | actual.ap50.keys()
        if actual.ap50 and (names := [name for name in model.class_names if name.casefold() not in accepted_names]):
            yield f"the clips have no label of the classes {', '.join(names)}; pass --data, or --skip-class NAME"

    def _measure_model(self, model: Model) -> Measurement:
        network = Network(self._graphs, model)
        if not self._frames:
            galleries: dict[Subject, Gallery] = {"face": render_faces(_ENTRY_COUNT), "plate": render_plates()}
            target = AuditTarget(self._graphs, model, get_profile(DEFAULT_PROFILE_NAME), galleries, seed=0)
            self._cached_appearances = map_in_threads(functools.partial(_CachedAppearance, target), self._appearances)
            self._frames = self._observe_frames(network)
        detections = map_in_threads(
            lambda frame: compute_local_boxes(network.detect_objects(frame.inputs)), self._frames
        )
        detections = [boxes[boxes[:, 4] >= _MIN_SCORE] for boxes in detections]
        _, *frame_boxes = zip(*self._frames, strict=True)
        labels, ignore_regions = (
            [map_box_classes(boxes, self._class_names, model.class_names) for boxes in part] for part in frame_boxes
        )
        ap50 = {
            name.casefold(): value
            for index, name in enumerate(model.class_names)
            if (value := compute_class_ap50(detections, labels, ignore_regions, index)) is not None
        }
        separations = measure_separations(self._graphs, model, self._select_appearances(model))
        return Measurement(ap50, sum(map(len, detections)) / len(detections), separations)

    def _select_appearances(self, model: Model) -> list[_CachedAppearance]:
        """The small network gets twice as many: its distances vary more, and it costs less (journal/approval.md)."""
        if model.network_names == ("small",):
            return self._cached_appearances
        groups = itertools.groupby(
            self._cached_appearances, lambda each: (each.appearance.scenario, each.appearance.subject)
        )
        return [each for _, group in groups for each in itertools.islice(group, self._appearance_count)]

    def _observe_frames(self, network: Network) -> list[_ScoredFrame]:
        """The network's inputs do not depend on its weights, so all models share them."""
        frames = []
        for footage in self._footage:
            for index, (pixels, labels, ignore_regions) in enumerate(footage.generate_frames()):
                inputs = network.observe_frame(expand_frame(pixels), footage.compute_timestamp_s(index))
                if labels is not None and index % self._frame_step == 0:
                    frames.append(_ScoredFrame(inputs, labels, ignore_regions))
        return frames

    def _measure_tracks(self, model: Model) -> float:
        """Run the mechanism and the head, which only a change of the model's spec can break by itself."""
        from dpsplit.tools.evaluation.accuracy import evaluate_footage  # It loads Numba.

        def generate_frames(footage: Footage) -> Iterator[FootageFrame]:
            names = self._class_names, model.class_names
            for pixels, labels, ignore_regions in footage.generate_frames():
                model_labels = None if labels is None else map_box_classes(labels, *names)
                yield FootageFrame(pixels, model_labels, map_box_classes(ignore_regions, *names))

        clips = [clip._replace(generate_frames=functools.partial(generate_frames, clip)) for clip in self._footage]
        cap = get_profile(DEFAULT_PROFILE_NAME).cap
        return evaluate_footage(self._graphs, model, clips, cost=cap)["tracks"]["map50"] or 0.0
