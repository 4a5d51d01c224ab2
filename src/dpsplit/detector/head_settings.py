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
    detector_deviations: tuple[Magnitude, Magnitude, Magnitude, Magnitude] = (0.08, 0.06, 0.1, 0.18)
    class_confusion: Fraction = 0.1
    class_memory: Fraction = 0.95  # the weight that a track's class votes keep at each new vote

    birth_rate_hz: Magnitude = 0.3
    birth_rate_per_object_hz: Magnitude = 0.5
    false_cells_per_object: Magnitude = 0.05
    birth_log_extent: Magnitude = 3.0
    birth_log_extent_deviation: Magnitude = 1.0
    candidate_speed: Magnitude = 2.0
    candidate_hit_rate: Fraction = 0.6
    min_candidate_weight: Fraction = 0.0002
    min_birth_weight: Fraction = 0.01
    min_existence: Fraction = 0.004
    confirmation_log_odds: Magnitude = 7.0

    model_priors: ByMotionModel = (0.2, 0.5, 0.3)
    model_switch_rate_hz: Magnitude = 0.3
    initial_speeds: ByMotionModel = (0.1, 1.2, 3.5)
    initial_growth_rates: ByMotionModel = (0.02, 0.15, 0.7)
    damping_rates_hz: ByMotionModel = (3.0, 0.02, 0.05)
    accelerations: ByMotionModel = (0.05, 0.3, 1.0)
    speed_accelerations: ByMotionModel = (0.05, 0.2, 0.5)  # relative to the speed
    growth_accelerations: ByMotionModel = (0.01, 0.05, 0.4)
    position_drifts: ByMotionModel = (0.04, 0.08, 0.2)
    extent_drifts: ByMotionModel = (0.04, 0.08, 0.15)
    aspect_drifts: ByMotionModel = (0.08, 0.2, 0.3)
    vertical_factor: Magnitude = 0.7  # of speeds and accelerations
    perspective_factor: Magnitude = 0.9  # 1 is a constant velocity in space
    border_drift: Magnitude = 0.3  # of a moving box that the picture's border cuts

    hit_rates: tuple[Fraction, Fraction, Fraction] = (0.02, 0.45, 0.95)  # by visibility
    initial_strong_fraction: Fraction = 0.4
    death_rates_hz: ByVisibility = (1.0, 0.4, 0.05)
    fading_rates_hz: ByVisibility = (0.1, 0.6, 0.5)  # strong to hidden, weak to hidden, strong to weak
    rising_rates_hz: ByVisibility = (0.4, 1.0, 0.2)  # hidden to weak, weak to strong, hidden to strong
    duplicate_rate_hz: Magnitude = 3.0
    duplicate_distance: Magnitude = 0.3

    visibility_scores: tuple[Fraction, Fraction, Fraction] = (0.2, 0.7, 0.99)
    deviation_penalty: Magnitude = 3.0
    backfill_rate_hz: Magnitude = 2.0  # at which a score falls for frames before a track's first cell
