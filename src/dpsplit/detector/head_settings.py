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
    detector_deviations: tuple[Magnitude, Magnitude, Magnitude, Magnitude] = (0.05, 0.0307, 0.0362, 0.11)
    class_confusion: Fraction = 0.0544
    class_memory: Fraction = 0.99  # the weight that a track's class votes keep at each new vote

    birth_rate_hz: Magnitude = 0.15
    birth_rate_per_object_hz: Magnitude = 0.883
    false_cells_per_object: Magnitude = 0.159
    birth_log_extent: Magnitude = 3.54
    birth_log_extent_deviation: Magnitude = 1.85
    candidate_speed: Magnitude = 0.775
    candidate_hit_rate: Fraction = 0.898
    min_candidate_weight: Fraction = 0.001
    min_birth_weight: Fraction = 0.03
    min_existence: Fraction = 0.012
    confirmation_log_odds: Magnitude = 7.0

    model_priors: ByMotionModel = (0.0856, 0.601, 0.267)
    model_switch_rate_hz: Magnitude = 0.12
    initial_speeds: ByMotionModel = (0.0669, 1.12, 6.12)
    initial_growth_rates: ByMotionModel = (0.104, 0.0551, 2.16)
    damping_rates_hz: ByMotionModel = (0.879, 0.0556, 0.0671)
    accelerations: ByMotionModel = (0.123, 0.0561, 0.851)
    speed_accelerations: ByMotionModel = (0.0927, 0.102, 0.221)  # relative to the speed
    growth_accelerations: ByMotionModel = (0.00247, 0.0228, 0.295)
    position_drifts: ByMotionModel = (0.0614, 0.0724, 0.205)
    extent_drifts: ByMotionModel = (0.16, 0.0739, 0.0716)
    aspect_drifts: ByMotionModel = (0.135, 0.0644, 0.151)
    vertical_factor: Magnitude = 0.415  # of speeds and accelerations
    perspective_factor: Magnitude = 0.9  # 1 is a constant velocity in space
    border_drift: Magnitude = 0.198  # of a moving box that the picture's border cuts

    # What a session learns about its scene. Weights and memories are distances that its tracks have travelled.
    max_region_trust: Fraction = 0.9
    picture_trust: Fraction = 0.6
    region_half_weight: Magnitude = 0.7
    region_memory: Magnitude = 30.0
    picture_memory: Magnitude = 30.0
    region_variance_floor: Magnitude = 0.1
    region_extent_deviation: Magnitude = 0.3
    region_birth_gain: Magnitude = 0.8
    region_birth_share: Fraction = 0.7

    hit_rates: tuple[Fraction, Fraction, Fraction] = (0.0119, 0.763, 0.904)  # by visibility
    initial_strong_fraction: Fraction = 0.533
    death_rates_hz: ByVisibility = (1.68, 0.279, 0.0635)
    fading_rates_hz: ByVisibility = (0.117, 0.143, 0.355)  # strong to hidden, weak to hidden, strong to weak
    rising_rates_hz: ByVisibility = (0.614, 0.0198, 0.212)  # hidden to weak, weak to strong, hidden to strong
    duplicate_rate_hz: Magnitude = 5.42
    duplicate_distance: Magnitude = 0.0765

    visibility_scores: tuple[Fraction, Fraction, Fraction] = (0.0563, 0.594, 0.99)
    deviation_penalty: Magnitude = 2.61
    backfill_rate_hz: Magnitude = 2.64  # at which a score falls for frames before a track's first cell
