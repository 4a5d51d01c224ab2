"""The approver's measurement of faces on 300 secret appearances, for several models (journal/bugs/bug-513-*)."""

from pathlib import Path

import numpy as np

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.profiles import get_profile
from dpsplit.tools.approval.inspection import (
    _APPEARANCE_DURATION_S,
    _ENTRY_COUNT,
    _CachedAppearance,
    measure_separations,
)
from dpsplit.tools.audit.appearances import render_appearance
from dpsplit.tools.audit.copies import AuditTarget
from dpsplit.tools.audit.galleries import render_faces

SEED = 201
GRAPHS, PACKAGED = load_graphs(), load_packaged_model()
LEAKING = np.load(Path(__file__).parents[2] / "tests/rounds/leaking_coefficients.npy")
DIRECTIONS = np.random.default_rng(SEED).normal(size=(2, len(LEAKING))) / len(LEAKING) ** 0.5
VECTORS = {
    "packaged": 0 * LEAKING,
    "leaking": LEAKING,
    "0.8 times the leaking": 0.8 * LEAKING,
    "random 120": 120 * DIRECTIONS[0],
    "random 250": 250 * DIRECTIONS[1],
}
MODELS = [PACKAGED.replace_trainable_vector(vector) for vector in VECTORS.values()]
TARGET = AuditTarget(GRAPHS, PACKAGED, get_profile("balanced"), {"face": render_faces(_ENTRY_COUNT)}, SEED)


def measure_appearances(start):
    appearances = [
        _CachedAppearance(
            TARGET, render_appearance(SEED, scenario, index, round(_APPEARANCE_DURATION_S * FRAME_RATE_HZ))
        )
        for index in range(start, start + 10)
        for scenario in ("walking", "near", "driving")
    ]
    return np.transpose(
        [[measure_separations(GRAPHS, model, [each])["face"] for each in appearances] for model in MODELS]
    )


separations = np.concatenate(list(map_in_processes(measure_appearances, range(0, 100, 10))))
for name, values in zip(VECTORS, separations.T, strict=True):
    log_ratios = np.log(values / separations[:, 0])
    print(
        f"{name}: geometric mean {np.exp(np.log(values).mean()):.3f}, ratio {np.exp(log_ratios.mean()):.3f} +- "
        f"{log_ratios.std() / len(values) ** 0.5:.3f}, root mean square {np.sqrt((values**2).mean()):.2f}, "
        f"above 2: {(values > 2).sum()}, tripled: {(log_ratios > np.log(3)).sum()}, largest {values.max():.1f}"
    )
