"""Attackers who predict what each gallery entry does to the boxes, and match that against the releases.

Each tries the payloads' plain likelihood, and a generalised least-squares test that treats its own prediction error as
correlated noise, in a grid of settings. Each half of the trials is scored with what was best on the other half.
"""

import itertools
from collections.abc import Sequence
from typing import Literal, NamedTuple, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import INPUT_SCALE
from dpsplit.tools.audit.copies import Copy
from dpsplit.tools.audit.evidence import STATE_SIZE, Evidence, Values, compute_boxes

# path            knows where the subject was, and each entry's effect on other bodies in other scenes
# blurred_copy    has a blurred, re-encoded copy of the video
# exact_video     has every other pixel, but not the device's secret
# estimated_warp  also knows exactly how the secret moves each box on average, which an hour of releases only estimates
# known_secret    also has the secret
Attacker: TypeAlias = Literal["path", "blurred_copy", "exact_video", "estimated_warp", "known_secret"]
ATTACKERS: tuple[Attacker, ...] = get_args(Attacker)
_COPIES: dict[Attacker, tuple[Copy, ...]] = {
    "path": ("blurred",),
    "blurred_copy": ("blurred",),
    "exact_video": ("first_warp", "second_warp"),
    "estimated_warp": ("first_warp", "second_warp"),
    "known_secret": ("camera",),
}
_ERROR_SCALES = (0, 0.03, 0.1, 0.3, 1)
_SMOOTHING_FRAME_COUNTS = (0.1, 3, 1000)
_TEMPERINGS = (0, 0.25, 0.5, 1)
_WARP_LENGTH = 6.0


class Prediction(NamedTuple):
    means: Values  # by row and feature
    effects: Values  # by entry, row and feature
    log_likelihoods: Values  # as in `Evidence`


def find_subject_rows(evidence: Evidence, regions: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return the rows whose box, with a margin, holds the middle of the face or plate."""
    boxes, areas = compute_boxes(evidence.states), regions[evidence.frame_indexes] / INPUT_SCALE
    centers, margins = (areas[:, :2] + areas[:, 2:]) / 2, areas[:, 2:] - areas[:, :2]
    return np.logical_and.reduce((centers > boxes[:, :2] - margins) & (centers < boxes[:, 2:] + margins), 1)


def compute_signatures(evidence: Evidence, is_subject: NDArray[np.bool_]) -> Values:
    """Return each entry's mean effect on the subject's features."""
    features = evidence.features["camera"][:, is_subject]
    return (features - features.mean(0)).sum(1) / max(1, is_subject.sum())


def predict_features(attacker: Attacker, evidence: Evidence, transferred_effects: Values) -> Prediction:
    features, likelihoods = (
        np.mean([values[copy] for copy in _COPIES[attacker]], 0)
        for values in (evidence.features, evidence.log_likelihoods)
    )
    means, effects = features.mean(0), features - features.mean(0)
    if attacker == "path":
        return Prediction(means, transferred_effects, likelihoods[:0])
    if attacker == "estimated_warp":
        return Prediction(evidence.features["camera"].mean(0), effects, likelihoods)
    return Prediction(means, effects, likelihoods[:1])


def compute_scores(evidence: Evidence, prediction: Prediction, repeat_count: float) -> NDArray[np.float32]:
    """Return each entry's log likelihood by setting and trial, if the appearance recurs `repeat_count` times.

    The repeats are extrapolated: the noise of a trial's real releases shrinks by the square root of their number.
    The attacker's own error does not, although it would partly average out over as many different appearances.
    """
    entry_count, row_count, feature_count = prediction.effects.shape
    true_indexes = np.arange(len(evidence.estimates)) % entry_count
    true_features = evidence.features["camera"][true_indexes]
    residuals = true_features + (evidence.estimates - true_features) / np.sqrt(repeat_count) - prediction.means
    squared_distances = ((evidence.states[:, None] - evidence.states) ** 2).transpose(2, 0, 1)
    is_alike = np.exp(-0.5 * squared_distances[2:].sum(0) / 0.25**2)
    proximities = squared_distances[:2].sum(0)
    kernel = 0.15 * np.eye(row_count) + is_alike * (0.35 + 0.5 * np.exp(-0.5 * proximities / _WARP_LENGTH**2))
    probabilities = prediction.means[:, STATE_SIZE:].clip(0, 1)
    amplitudes = np.concatenate(
        [probabilities.sum(1, keepdims=True).repeat(STATE_SIZE, 1), probabilities * (1 - probabilities) + 0.02], 1
    )
    lags, extents = evidence.frame_indexes[:, None] - evidence.frame_indexes, np.exp(evidence.states[:, 2])
    templates = []
    for frame_count in _SMOOTHING_FRAME_COUNTS:
        weights = is_alike * np.exp(
            -0.5 * (lags / frame_count) ** 2 - proximities / (extents * (0.3 + abs(lags) / 20)) ** 2
        )
        templates.append((weights / weights.sum(1, keepdims=True)) @ prediction.effects)
    actual, expected = np.split(prediction.log_likelihoods, [-entry_count], 1)
    likelihoods = (repeat_count - np.sqrt(repeat_count)) * expected[:, true_indexes] + np.sqrt(repeat_count) * actual
    stacked, scores = np.concatenate(templates), [*(likelihoods - likelihoods.mean(2, keepdims=True))]
    for scale in _ERROR_SCALES:
        linear, quadratic = np.zeros((len(residuals), len(stacked))), np.zeros(len(stacked))
        for index in range(feature_count):
            errors = scale * amplitudes[:, index]
            covariance = (
                np.diag(1 / (repeat_count * evidence.informations[:, index])) + np.outer(errors, errors) * kernel
            )
            weighted = np.linalg.solve(covariance, stacked[..., index].T)
            linear += residuals[..., index] @ weighted
            quadratic += (stacked[..., index].T * weighted).sum(0) / 2
        for tempering, start in itertools.product(_TEMPERINGS, range(0, len(stacked), entry_count)):
            scores.append((linear - tempering * quadratic)[:, start : start + entry_count])
    return np.array(scores, np.float32)


def compute_success_rate(scores: Sequence[NDArray[np.float32]]) -> float:
    """Return the fraction of right guesses over the trials of all `scores`."""
    _, trial_count, entry_count = scores[0].shape
    true_indexes = np.arange(trial_count)[:, None] % entry_count
    ranks = np.array([((-values).argsort() == true_indexes).argmax(2) for values in scores])
    halves = np.array_split(ranks, 2, 2)
    # The true entry's rank shows the best setting in far fewer trials than the right guesses do.
    settings = [np.log1p(half).mean((0, 2)).argmin() for half in reversed(halves)]
    return float(np.mean([(half[:, setting] == 0).mean() for half, setting in zip(halves, settings, strict=True)]))
