"""The parameters of the edge's head. They belong to a model version, and this module does not import Numba."""

from typing import Annotated

from msgspec import Meta, Struct

Fraction = Annotated[float, Meta(ge=1e-4, le=0.99)]
Magnitude = Annotated[float, Meta(ge=1e-4, le=100)]
ByMotionModel = tuple[Magnitude, Magnitude, Magnitude]  # still, steady, agile
ByVisibility = tuple[Magnitude, Magnitude, Magnitude]  # hidden, weak, strong


class HeadSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The defaults average runs of benchmarks/tune_head.py. A model file stores only the values that differ from them.

    Lengths are in units of a box's extent, the square root of its area. Noise is a deviation after one second.
    """

    # The detector's errors: of x and y relative to the width and height, of the log extent and the log aspect ratio.
    detector_deviations: tuple[Magnitude, Magnitude, Magnitude, Magnitude] = (0.028, 0.041, 0.015, 0.15)
    class_confusion: Fraction = 0.086
    class_memory: Fraction = 0.99  # the weight that a track's class votes keep at each new vote
    priority_vote_weight: Magnitude = 3.0  # a cyclist is often taken for a pedestrian, but rarely the reverse

    birth_rate_hz: Magnitude = 0.15
    birth_rate_per_object_hz: Magnitude = 0.93
    false_cells_per_object: Magnitude = 0.13
    birth_log_extent: Magnitude = 1.8
    birth_log_extent_deviation: Magnitude = 1.8
    candidate_speed: Magnitude = 1.2
    candidate_hit_rate: Fraction = 0.77
    min_candidate_weight: Fraction = 0.001
    min_birth_weight: Fraction = 0.025
    min_existence: Fraction = 0.008
    confirmation_log_odds: Magnitude = 6.0

    model_priors: ByMotionModel = (0.097, 0.59, 0.2)
    model_switch_rate_hz: Magnitude = 0.19
    initial_speeds: ByMotionModel = (0.05, 1.4, 5.5)
    initial_growth_rates: ByMotionModel = (0.13, 0.05, 2.0)
    damping_rates_hz: ByMotionModel = (0.2, 0.058, 0.092)
    accelerations: ByMotionModel = (0.19, 0.043, 1.1)
    speed_accelerations: ByMotionModel = (0.11, 0.14, 0.34)  # relative to the speed
    growth_accelerations: ByMotionModel = (0.0013, 0.0076, 0.3)
    position_drifts: ByMotionModel = (0.041, 0.052, 0.12)
    extent_drifts: ByMotionModel = (0.12, 0.05, 0.047)
    aspect_drifts: ByMotionModel = (0.32, 0.035, 0.12)
    vertical_factor: Magnitude = 0.43  # of speeds and accelerations
    perspective_factor: Magnitude = 0.7  # 1 is a constant velocity in space
    border_drift: Magnitude = 0.2  # of a moving box that the picture's border cuts

    # What a session learns about its scene. Weights and memories are distances that its tracks have travelled.
    max_region_trust: Fraction = 0.96
    picture_trust: Fraction = 0.73
    region_half_weight: Magnitude = 0.62
    region_memory: Magnitude = 27.0
    picture_memory: Magnitude = 21.0
    region_variance_floor: Magnitude = 0.078
    region_extent_deviation: Magnitude = 0.34
    region_birth_gain: Magnitude = 1.2
    region_birth_share: Fraction = 0.38

    # When the device takes an object for still, and gives it a smaller share of the clip.
    still_speed: Magnitude = 0.14
    stillness_time_constant_s: Magnitude = 2.0

    hit_rates: tuple[Fraction, Fraction, Fraction] = (0.0088, 0.27, 0.87)  # by visibility
    initial_strong_fraction: Fraction = 0.62
    death_rates_hz: ByVisibility = (1.9, 0.26, 0.053)
    fading_rates_hz: ByVisibility = (0.13, 0.13, 0.4)  # strong to hidden, weak to hidden, strong to weak
    rising_rates_hz: ByVisibility = (0.7, 0.016, 0.084)  # hidden to weak, weak to strong, hidden to strong
    duplicate_rate_hz: Magnitude = 12.0
    duplicate_distance: Magnitude = 0.096

    visibility_scores: tuple[Fraction, Fraction, Fraction] = (0.068, 0.79, 0.99)
    confidence_memory: Fraction = 0.96  # the weight that a track's hit rate keeps at each expected cell
    confidence_weight: Fraction = 0.56
    deviation_penalty: Magnitude = 1.5
    backfill_rate_hz: Magnitude = 3.0  # at which a score falls for frames before a track's first cell
