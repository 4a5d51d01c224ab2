"""The parameters of the edge's head. They belong to a model version, and this module does not import Numba."""

from typing import Annotated

from msgspec import Meta, Struct

Fraction = Annotated[float, Meta(ge=1e-4, le=0.99)]
Magnitude = Annotated[float, Meta(ge=1e-4, le=100)]
ByMotionModel = tuple[Magnitude, Magnitude, Magnitude]  # still, steady, agile
ByVisibility = tuple[Magnitude, Magnitude, Magnitude]  # hidden, weak, strong


class HeadSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The defaults come from benchmarks/tune_head.py. A model file stores only the values that differ from them.

    Lengths are in units of a box's extent, the square root of its area. Noise is a deviation after one second.
    """

    # The detector's errors: of x and y relative to the width and height, of the log extent and the log aspect ratio.
    detector_deviations: tuple[Magnitude, Magnitude, Magnitude, Magnitude] = (0.0251, 0.0432, 0.0236, 0.157)
    class_confusion: Fraction = 0.0952
    class_memory: Fraction = 0.989  # the weight that a track's class votes keep at each new vote
    priority_vote_weight: Magnitude = 3.0  # a cyclist is often taken for a pedestrian, but rarely the reverse

    birth_rate_hz: Magnitude = 0.15
    birth_rate_per_object_hz: Magnitude = 0.96
    false_cells_per_object: Magnitude = 0.109
    birth_log_extent: Magnitude = 0.983
    birth_log_extent_deviation: Magnitude = 1.62
    candidate_speed: Magnitude = 1.37
    candidate_hit_rate: Fraction = 0.784
    min_candidate_weight: Fraction = 0.001
    min_birth_weight: Fraction = 0.03
    min_existence: Fraction = 0.012
    confirmation_log_odds: Magnitude = 7.0

    model_priors: ByMotionModel = (0.0982, 0.684, 0.238)
    model_switch_rate_hz: Magnitude = 0.193
    initial_speeds: ByMotionModel = (0.0687, 1.4, 5.05)
    initial_growth_rates: ByMotionModel = (0.097, 0.058, 1.77)
    damping_rates_hz: ByMotionModel = (0.222, 0.0602, 0.0925)
    accelerations: ByMotionModel = (0.0979, 0.0383, 0.991)
    speed_accelerations: ByMotionModel = (0.0883, 0.173, 0.274)  # relative to the speed
    growth_accelerations: ByMotionModel = (0.00147, 0.0151, 0.205)
    position_drifts: ByMotionModel = (0.0221, 0.076, 0.0807)
    extent_drifts: ByMotionModel = (0.137, 0.0502, 0.0313)
    aspect_drifts: ByMotionModel = (0.298, 0.0378, 0.158)
    vertical_factor: Magnitude = 0.406  # of speeds and accelerations
    perspective_factor: Magnitude = 0.689  # 1 is a constant velocity in space
    border_drift: Magnitude = 0.229  # of a moving box that the picture's border cuts

    # What a session learns about its scene. Weights and memories are distances that its tracks have travelled.
    max_region_trust: Fraction = 0.953
    picture_trust: Fraction = 0.729
    region_half_weight: Magnitude = 0.782
    region_memory: Magnitude = 28.2
    picture_memory: Magnitude = 23.5
    region_variance_floor: Magnitude = 0.136
    region_extent_deviation: Magnitude = 0.408
    region_birth_gain: Magnitude = 0.802
    region_birth_share: Fraction = 0.505

    # Which objects the device's clip favours.
    still_speed: Magnitude = 0.12
    stillness_time_constant_s: Magnitude = 2.0
    extent_preference: Magnitude = 0.7  # an exponent

    hit_rates: tuple[Fraction, Fraction, Fraction] = (0.0103, 0.322, 0.88)  # by visibility
    initial_strong_fraction: Fraction = 0.549
    death_rates_hz: ByVisibility = (2.56, 0.272, 0.0617)
    fading_rates_hz: ByVisibility = (0.155, 0.135, 0.393)  # strong to hidden, weak to hidden, strong to weak
    rising_rates_hz: ByVisibility = (0.483, 0.0147, 0.13)  # hidden to weak, weak to strong, hidden to strong
    duplicate_rate_hz: Magnitude = 7.06
    duplicate_distance: Magnitude = 0.0946

    visibility_scores: tuple[Fraction, Fraction, Fraction] = (0.0448, 0.709, 0.988)
    confidence_memory: Fraction = 0.95  # the weight that a track's hit rate keeps at each expected cell
    confidence_weight: Fraction = 0.7
    deviation_penalty: Magnitude = 1.61
    backfill_rate_hz: Magnitude = 4.09  # at which a score falls for frames before a track's first cell
