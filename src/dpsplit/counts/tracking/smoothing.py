"""A track's recent history, and its box and score at an earlier frame by Rauch-Tung-Striebel smoothing."""

import math

from dpsplit.counts.tracking import motion
from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.tracks import predict_visibility
from dpsplit.counts.tracking.vector import Vector, create_vector, load_vector, store_vector, sum_lanes

_TINY = 1e-12


@compile_inline
def record_step(track: Record, entry: Record, interval_s: float) -> None:
    """Complete the previous frame's `entry` with the smoother's gains. `track.combined` is still of that frame."""
    state = motion.load_gaussian(track.combined)
    predicted = motion.propagate_gaussian(state, interval_s, load_vector(track.drift), load_vector(track.noise))
    determinant = predicted.variance * predicted.velocity_variance - predicted.covariance * predicted.covariance
    factor = 1 / (determinant + predicted.variance * predicted.velocity_variance * 1e-5 + _TINY)
    rows = (state.variance, state.covariance), (state.covariance, state.velocity_variance)
    for index in range(2):
        with_position, with_velocity = rows[index][0] + interval_s * rows[index][1], rows[index][1]
        position_gain = with_position * predicted.velocity_variance - with_velocity * predicted.covariance
        velocity_gain = with_velocity * predicted.variance - with_position * predicted.covariance
        store_vector(entry.gains[2 * index], position_gain * factor)
        store_vector(entry.gains[2 * index + 1], velocity_gain * factor)
    entry.survival = track.survival


@compile_inline
def record_frame(track: Record, entry: Record) -> None:
    state = motion.combine_models(track)
    size = motion.compute_size(state.mean)
    motion.store_gaussian(track.combined, state)
    store_vector(track.size, size)
    store_vector(entry.mean, state.mean)
    store_vector(entry.velocity, state.velocity)
    store_vector(entry.visibility, load_vector(track.visibility))
    entry.relative_variance = sum_lanes(state.variance / (size * size) * create_vector(1, 1, 1, 0.25))


@compile_inline
def compute_score(track: Record, visibility: Vector, relative_variance: float, settings: Record) -> float:
    """Return an estimate of the probability that the box matches a visible object."""
    scores = settings.visibility_scores
    score = sum_lanes(visibility * create_vector(0, scores[0], scores[1], scores[2]))
    score *= 1 - settings.confidence_weight * max(1 - track.hit_count / track.trial_count, 0)
    return score / (1 + settings.deviation_penalty * relative_variance)


@compile_inline
def smooth_track(
    track: Record, history: Array, pending: Array, session: Record, settings: Record
) -> tuple[Vector, Vector, float]:
    """Return the track's mean, velocity and score at the session's oldest waiting frame, or extrapolate them to it."""
    index = track.last_frame % session.history_length
    entry = history[index]
    mean, velocity, visibility = load_vector(entry.mean), load_vector(entry.velocity), load_vector(entry.visibility)
    min_variance, backfill_s = entry.relative_variance, 0.0
    for number in range(track.last_frame - 1, session.output_count - 1, -1):
        later, index = pending[index], (index or session.history_length) - 1
        if number < track.first_frame:
            mean, factors = motion.advance_mean(mean, velocity, -later.interval_s, settings)
            velocity, backfill_s = velocity * factors, backfill_s + later.interval_s
            continue
        entry = history[index]
        filtered_mean, filtered_velocity = load_vector(entry.mean), load_vector(entry.velocity)
        predicted_mean, factors = motion.advance_mean(filtered_mean, filtered_velocity, later.interval_s, settings)
        shift, velocity_shift = mean - predicted_mean, velocity - filtered_velocity * factors
        mean = filtered_mean + load_vector(entry.gains[0]) * shift + load_vector(entry.gains[1]) * velocity_shift
        velocity = (
            filtered_velocity + load_vector(entry.gains[2]) * shift + load_vector(entry.gains[3]) * velocity_shift
        )
        filtered, rows = load_vector(entry.visibility), later.transitions
        ratios = visibility / (predict_visibility(filtered, rows, entry.survival) + _TINY)
        supports = create_vector(
            ratios[0],
            sum_lanes(load_vector(rows[1]) * ratios),
            sum_lanes(load_vector(rows[2]) * ratios),
            sum_lanes(load_vector(rows[3]) * ratios),
        )
        visibility = filtered * (supports * entry.survival + ratios[0] * (1 - entry.survival))
        min_variance = min(min_variance, entry.relative_variance)
    score = compute_score(track, visibility, math.sqrt(min_variance * entry.relative_variance), settings)
    return mean, velocity, score / (1 + settings.backfill_rate_hz * max(backfill_s - track.parent_age_s, 0)) ** 2


@compile_inline
def compute_box(mean: Vector, size: Vector, picture: Array) -> Vector:
    """Return (x0, y0, x1, y1), clipped to the picture."""
    low, high = mean - 0.5 * size, mean + 0.5 * size
    return create_vector(
        min(max(low[0], picture[0]), picture[2]),
        min(max(low[1], picture[1]), picture[3]),
        min(max(high[0], picture[0]), picture[2]),
        min(max(high[1], picture[1]), picture[3]),
    )
