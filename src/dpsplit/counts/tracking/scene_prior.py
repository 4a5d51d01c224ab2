"""What a session has learned from its own tracks: how fast and how large objects are in each region of its picture.

A fast car is in view for a second, so its track must start with about the right velocity. Statistics have the lanes
(x velocity, y velocity, growth rate, log extent).
"""

import math

from dpsplit.counts.tracking.cells import convert_to_index
from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.vector import Vector, create_vector, load_vector, store_vector
from dpsplit.privacy.cell_grid import FRAME_HEIGHT, FRAME_WIDTH

_COLUMN_COUNT, _ROW_COUNT = 8, 6
REGION_COUNT = _COLUMN_COUNT * _ROW_COUNT + 1
_WHOLE_PICTURE = REGION_COUNT - 1
_MIN_SPEED = 0.1  # in extents per second; it is the weight of an object that stands


@compile_inline
def find_region(mean: Vector) -> int:
    column = convert_to_index(mean[0] * (_COLUMN_COUNT / FRAME_WIDTH), _COLUMN_COUNT)
    return column + _COLUMN_COUNT * convert_to_index(mean[1] * (_ROW_COUNT / FRAME_HEIGHT), _ROW_COUNT)


@compile_inline
def _add_sample(region: Record, sample: Vector, weight: float, max_weight: float, settings: Record) -> None:
    region.weight = min(region.weight + weight, max(max_weight, weight))
    fraction, offset = weight / region.weight, sample - load_vector(region.mean)
    store_vector(region.mean, load_vector(region.mean) + fraction * offset)
    store_vector(region.variance, (1 - fraction) * (load_vector(region.variance) + fraction * offset * offset))
    region.trust = settings.max_region_trust * region.weight / (region.weight + settings.region_half_weight)


@compile_inline
def learn_track(
    regions: Array, mean: Vector, velocity: Vector, size: Vector, duration_s: float, settings: Record
) -> None:
    """Add a track's state, weighted by the distance in extents that it travels in `duration_s`."""
    speed = math.sqrt((velocity[0] ** 2 + velocity[1] ** 2) / (size[0] * size[1]))
    sample, weight = create_vector(velocity[0], velocity[1], velocity[2], mean[2]), duration_s * (_MIN_SPEED + speed)
    _add_sample(regions[find_region(mean)], sample, weight, settings.region_memory, settings)
    _add_sample(regions[_WHOLE_PICTURE], sample, weight, settings.picture_memory, settings)


@compile_inline
def _blend_prior(
    velocity: Vector, variance: Vector, region: Record, trust: float, floor: Vector
) -> tuple[Vector, Vector]:
    offset = load_vector(region.mean) - velocity
    learned_variance = load_vector(region.variance) + floor + (1 - trust) * offset * offset
    return velocity + trust * offset, (1 - trust) * variance + trust * learned_variance


@compile_inline
def predict_velocity(regions: Array, mean: Vector, deviations: Vector, settings: Record) -> tuple[Vector, Vector]:
    """Return the mean and variance of a new object's velocity. Without any track, they are 0 and `deviations`^2."""
    variance, whole, region = deviations * deviations, regions[_WHOLE_PICTURE], regions[find_region(mean)]
    floor, lanes = variance * settings.region_variance_floor, create_vector(1, 1, 1, 0)
    velocity, blended = _blend_prior(
        create_vector(0, 0, 0, 0), variance, whole, whole.trust * settings.picture_trust, floor
    )
    velocity, blended = _blend_prior(velocity, blended, region, region.trust, floor)
    return velocity * lanes, blended * lanes + variance * create_vector(0, 0, 0, 1)


@compile_inline
def scale_clip_probability(regions: Array, probability: float, log_extent: float, settings: Record) -> float:
    """Convert the `probability` that the clip keeps an average object to that of an object with this extent."""
    whole = regions[_WHOLE_PICTURE]
    exponent = min(max(settings.clip_extent_exponent * whole.trust * (log_extent - whole.mean[3]), -3), 3)
    weight: float = probability * settings.clip_odds_factor * math.exp(exponent)
    return weight / (weight + max(1 - probability, 0))


@compile_inline
def apply_flow(regions: Array, track: Record, interval_s: float, settings: Record) -> None:
    """Where a region's objects all move alike, move each velocity of that direction towards their mean."""
    region = regions[find_region(load_vector(track.combined[0]))]
    flow = load_vector(region.mean) * create_vector(1, 1, 1, 0)
    squared_speed = flow[0] ** 2 + flow[1] ** 2
    mean_squared_speed = squared_speed + region.variance[0] + region.variance[1] + 1e-6
    coherence = region.trust * (squared_speed / mean_squared_speed) ** 2
    for index in range(len(track.models)):
        velocity = load_vector(track.models[index, 1])
        agreement = min(max(2 * (velocity[0] * flow[0] + velocity[1] * flow[1]) / mean_squared_speed, 0), 1)
        weight = min(settings.flow_rates_hz[index] * interval_s, 1) * coherence * agreement
        store_vector(track.models[index, 1], velocity + weight * (flow - velocity))


@compile_inline
def compute_birth_factor(regions: Array, mean: Vector, settings: Record) -> float:
    """Return how much more probable a new object of this position and extent is than on an unknown camera."""
    region = regions[find_region(mean)]
    variance = region.variance[3] + settings.region_extent_deviation**2
    kernel = 1 + (mean[2] - region.mean[3]) ** 2 / (4 * variance)
    match: float = region.trust * settings.region_birth_gain / (kernel * kernel * math.sqrt(variance))
    return match + 1 - float(regions[_WHOLE_PICTURE].trust * settings.region_birth_share)
