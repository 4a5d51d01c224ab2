"""The parameters of the edge's head. They belong to a model version, and this module does not import Numba."""

from typing import Annotated

from msgspec import Meta, Struct

Fraction = Annotated[float, Meta(ge=1e-4, le=0.99)]
Magnitude = Annotated[float, Meta(ge=1e-4, le=100)]
ByMotionModel = tuple[Magnitude, Magnitude, Magnitude]  # still, steady, agile
ByVisibility = tuple[Magnitude, Magnitude, Magnitude]  # hidden, weak, strong


class HeadSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """journal/counts.md explains the defaults. A model file stores only the values that differ from them.

    Lengths are in units of a box's extent, the square root of its area. Noise is a deviation after one second.
    """

    # The detector's errors: of x and y relative to the width and height, of the log extent and the log aspect ratio.
    detector_deviations: tuple[Magnitude, Magnitude, Magnitude, Magnitude] = (0.015, 0.057, 0.0063, 0.17)
    class_confusion: Fraction = 0.033
    class_memory: Fraction = 0.99  # the weight that a track's class votes keep at each new vote
    priority_vote_weight: Magnitude = 3.0  # a cyclist is often taken for a pedestrian, but rarely the reverse

    birth_rate_hz: Magnitude = 0.15
    birth_rate_per_object_hz: Magnitude = 0.68
    false_cells_per_object: Magnitude = 0.16
    birth_log_extent: Magnitude = 1.5
    birth_log_extent_deviation: Magnitude = 1.7
    candidate_speed: Magnitude = 1.8
    candidate_hit_rate: Fraction = 0.76
    min_candidate_weight: Fraction = 0.001
    min_birth_weight: Fraction = 0.025
    min_existence: Fraction = 0.008
    confirmation_log_odds: Magnitude = 6.0

    model_priors: ByMotionModel = (0.4, 0.65, 0.3)
    model_switch_rate_hz: Magnitude = 0.25
    start_rate_hz: Magnitude = 0.15  # at which a standing person abruptly starts to walk, at about `start_speed`
    start_speed: Magnitude = 1.5
    initial_speeds: ByMotionModel = (0.077, 0.58, 5.2)
    initial_growth_rates: ByMotionModel = (0.085, 0.12, 1.2)
    damping_rates_hz: ByMotionModel = (0.16, 0.049, 0.035)
    accelerations: ByMotionModel = (0.3, 0.035, 1.6)
    speed_accelerations: ByMotionModel = (0.077, 0.092, 0.68)  # relative to the speed
    growth_accelerations: ByMotionModel = (0.0014, 0.0046, 0.45)
    position_drifts: ByMotionModel = (0.034, 0.046, 0.1)
    extent_drifts: ByMotionModel = (0.057, 0.04, 0.062)
    aspect_drifts: ByMotionModel = (0.13, 0.078, 0.2)
    vertical_factor: Magnitude = 0.42  # of speeds and accelerations
    perspective_factor: Magnitude = 0.63  # 1 is a constant velocity in space
    border_drift: Magnitude = 0.44  # of a moving box that the picture's border cuts

    # What a session learns about its scene. Weights and memories are distances that its tracks have travelled.
    max_region_trust: Fraction = 0.971
    picture_trust: Fraction = 0.76
    region_half_weight: Magnitude = 0.85
    region_memory: Magnitude = 21.0
    picture_memory: Magnitude = 28.0
    region_variance_floor: Magnitude = 0.051
    region_extent_deviation: Magnitude = 0.43
    region_birth_gain: Magnitude = 2.3
    region_birth_share: Fraction = 0.23
    flow_rates_hz: ByMotionModel = (0.33, 1.9, 8.2)  # at which a velocity approaches its region's

    # When the device takes an object for still, and gives it a smaller share of the clip.
    still_speed: Magnitude = 0.21
    stillness_time_constant_s: Magnitude = 1.4
    mobility_exponent: Magnitude = 0.4  # its process noise falls by this power of that share, per still object
    # The odds that the clip keeps a tracked object, relative to an average one, and their power of its relative extent.
    clip_odds_factor: Magnitude = 3.0
    clip_extent_exponent: Magnitude = 0.9

    hit_rates: tuple[Fraction, Fraction, Fraction] = (0.0036, 0.23, 0.75)  # by visibility
    initial_strong_fraction: Fraction = 0.68
    death_rates_hz: ByVisibility = (2.6, 0.16, 0.054)
    fading_rates_hz: ByVisibility = (0.14, 0.05, 0.42)  # strong to hidden, weak to hidden, strong to weak
    rising_rates_hz: ByVisibility = (0.69, 0.018, 0.052)  # hidden to weak, weak to strong, hidden to strong
    duplicate_rate_hz: Magnitude = 10.0
    duplicate_distance: Magnitude = 0.12

    visibility_scores: tuple[Fraction, Fraction, Fraction] = (0.073, 0.89, 0.989)
    confidence_memory: Fraction = 0.971  # the weight that a track's hit rate keeps at each expected cell
    confidence_weight: Fraction = 0.5
    deviation_penalty: Magnitude = 0.3
    backfill_rate_hz: Magnitude = 2.2  # at which a score falls for frames before a track's first cell
    min_reliable_score: Fraction = 0.77  # counts are flagged if the mean score along the confirmed tracks is lower
