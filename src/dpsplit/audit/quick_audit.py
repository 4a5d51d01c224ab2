"""A short, repeatable audit that compares two models. It needs no PyTorch."""

import math
import statistics
from collections.abc import Sequence

from dpsplit.audit.appearances import Appearance
from dpsplit.audit.copies import AuditTarget, detect_entries
from dpsplit.audit.evidence import compute_separation
from dpsplit.audit.galleries import SUBJECTS, Subject, render_faces, render_plates
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile

_ENTRY_COUNT = 6
_MIN_SEPARATION = 0.2  # what the rounding of the network's activations gives by itself


def measure_separations(graphs: Graphs, model: Model, appearances: Sequence[Appearance]) -> dict[Subject, float]:
    """Return how far another face or plate moves 10 s of releases, in deviations of their noise.

    That distance decides the success of the attacker who knows every other pixel and the device's secret. Among 100
    faces, it identifies about 8% at a distance of 1, and 32% at 2. The result is a geometric mean, since a tiny change
    of the weights can multiply one appearance's distance by four.
    """
    galleries = dict(zip(SUBJECTS, (render_faces(_ENTRY_COUNT), render_plates()), strict=True))
    profile, layout = get_profile(DEFAULT_PROFILE_NAME), model.spec.layout
    target = AuditTarget(graphs=graphs, model=model, profile=profile, galleries=galleries, seed=0)
    squares: dict[Subject, list[float]] = {}
    for appearance in appearances:
        candidates = detect_entries(target, appearance, "camera", range(_ENTRY_COUNT))
        repeat_count = APPEARANCE_DURATION_S * appearance.fps / len(candidates[0])
        separation = compute_separation(candidates, layout, layout.get_level(profile.cap))
        squares.setdefault(appearance.subject, []).append(repeat_count * separation * _ENTRY_COUNT / (_ENTRY_COUNT - 1))
    return {
        subject: statistics.geometric_mean(max(math.sqrt(value), _MIN_SEPARATION) for value in values)
        for subject, values in squares.items()
    }
