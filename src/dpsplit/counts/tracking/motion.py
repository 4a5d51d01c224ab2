"""Interacting motion models with perspective. A model is one Kalman filter of position and velocity per lane."""

import math
from typing import NamedTuple

import numpy as np

from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.scene_prior import predict_velocity
from dpsplit.counts.tracking.vector import Vector, create_vector, load_vector, store_vector

MODEL_COUNT = 3
_STILL_MODEL, _AGILE_MODEL = 0, 2
MIN_UPRIGHT_ASPECT = 1.2  # of a person's box: its height, relative to its width
_STOP_RATE_HZ = 3.0  # per unit of ambiguity, at which a track slows down and changes to the still model
_MAX_LOG_EXTENT, _MAX_LOG_ASPECT = 5.7, 3.0
_MAX_GROWTH = 0.3  # of the log extent in one step, as far as it changes velocities


class Gaussian(NamedTuple):
    """Lanes are x, y, the log extent and the log aspect ratio. Velocities are per second."""

    mean: Vector
    velocity: Vector
    variance: Vector
    covariance: Vector
    velocity_variance: Vector


GAUSSIAN_DTYPE = np.dtype((np.float32, (len(Gaussian._fields), 4)))


@compile_inline
def load_gaussian(rows: Array) -> Gaussian:
    return Gaussian(
        load_vector(rows[0]), load_vector(rows[1]), load_vector(rows[2]), load_vector(rows[3]), load_vector(rows[4])
    )


@compile_inline
def store_gaussian(rows: Array, gaussian: Gaussian) -> None:
    for index in range(len(gaussian)):
        store_vector(rows[index], gaussian[index])


@compile_inline
def compute_size(mean: Vector) -> Vector:
    """Return (width, height, 1, 1), the natural unit of each lane."""
    extent = math.exp(np.float32(min(max(mean[2], 0), _MAX_LOG_EXTENT)))
    factor = math.exp(np.float32(min(max(mean[3], -_MAX_LOG_ASPECT), _MAX_LOG_ASPECT) / 2))
    return create_vector(extent * factor, extent / factor, 1, 1)


@compile_inline
def mix_gaussians(first: Gaussian, second: Gaussian, fraction: float) -> Gaussian:
    """Return the Gaussian with the moments of a mixture in which `second` has the weight `fraction`."""
    shift, velocity_shift, rest = second.mean - first.mean, second.velocity - first.velocity, 1 - fraction
    return Gaussian(
        first.mean + fraction * shift,
        first.velocity + fraction * velocity_shift,
        rest * first.variance + fraction * (second.variance + rest * shift * shift),
        rest * first.covariance + fraction * (second.covariance + rest * shift * velocity_shift),
        rest * first.velocity_variance + fraction * (second.velocity_variance + rest * velocity_shift * velocity_shift),
    )


@compile_inline
def combine_models(track: Record) -> Gaussian:
    combined, total_weight = load_gaussian(track.models[0]), track.model_weights[0]
    for index in range(1, MODEL_COUNT):
        total_weight += track.model_weights[index]
        combined = mix_gaussians(
            combined, load_gaussian(track.models[index]), track.model_weights[index] / total_weight
        )
    return combined


@compile_inline
def start_models(track: Record, mean: Vector, anchor: Record, regions: Array, settings: Record) -> None:
    zeros = create_vector(0, 0, 0, 0)
    for index in range(MODEL_COUNT):
        speed, growth_rate = settings.initial_speeds[index] * anchor.extent, settings.initial_growth_rates[index]
        deviations = create_vector(speed, speed * settings.vertical_factor, growth_rate, 0.1 * growth_rate)
        velocity, variance = zeros, deviations * deviations
        if index != _STILL_MODEL:
            velocity, variance = predict_velocity(regions, mean, deviations, settings)
        store_gaussian(track.models[index], Gaussian(mean, velocity, load_vector(anchor.variance), zeros, variance))
        track.model_weights[index] = settings.model_priors[index]


@compile_inline
def advance_mean(mean: Vector, velocity: Vector, interval_s: float, settings: Record) -> tuple[Vector, Vector]:
    """Return the mean after `interval_s`, and the factors by which its velocity grows.

    At a constant velocity in space, an object that grows by a factor k moves k^2 times as fast in the picture, and the
    rate of its growth rises by k.
    """
    growth = min(max(settings.perspective_factor * velocity[2] * interval_s, -_MAX_GROWTH), _MAX_GROWTH)
    factor = 1 / (1 - growth)
    step = velocity * create_vector(factor, factor, 1, 1) * interval_s
    return mean + step, create_vector(factor * factor, factor * factor, factor, 1)


@compile_inline
def propagate_gaussian(state: Gaussian, interval_s: float, drift: Vector, noise: Vector) -> Gaussian:
    """Advance the covariance alone. `drift` and `noise` are the variances that position and velocity gain."""
    return Gaussian(
        state.mean,
        state.velocity,
        state.variance
        + interval_s * (2 * state.covariance + interval_s * (state.velocity_variance + noise / 3))
        + drift,
        state.covariance + interval_s * (state.velocity_variance + noise / 2),
        state.velocity_variance + noise,
    )


@compile_inline
def predict_models(track: Record, size: Vector, is_cut: bool, interval_s: float, settings: Record) -> None:
    """Mix and advance the models, and record their mean process noise. `is_cut`: the box touches the border."""
    combined, extent = load_gaussian(track.combined), math.sqrt(size[0] * size[1])
    noise_time_s = interval_s * max(track.mobility, 1e-3)
    switch_probability = 1 - 1 / (1 + settings.model_switch_rate_hz * noise_time_s)
    speed = math.sqrt(combined.velocity[0] ** 2 + combined.velocity[1] ** 2)
    border_drift = size * (is_cut * settings.border_drift * min(speed / extent, 2)) * create_vector(0.3, 0.3, 0.5, 1)
    start_rate_hz = settings.start_rate_hz * track.stillness * (size[1] > MIN_UPRIGHT_ASPECT * size[0])
    start_probability = 1 - 1 / (1 + start_rate_hz * noise_time_s)
    start_noise = create_vector(1, settings.vertical_factor**2, 0, 0) * (settings.start_speed * extent) ** 2
    started = Gaussian(
        combined.mean,
        combined.velocity,
        combined.variance,
        combined.covariance,
        combined.velocity_variance + start_noise,
    )
    mean_drift, mean_noise = create_vector(0, 0, 0, 0), start_probability * start_noise
    stop_probability = 1 - 1 / (1 + _STOP_RATE_HZ * track.ambiguity * interval_s)
    for index in range(MODEL_COUNT):
        inflow = switch_probability * settings.model_priors[index]
        weight = (1 - switch_probability) * track.model_weights[index] + inflow
        state = mix_gaussians(load_gaussian(track.models[index]), combined, inflow / weight)
        weight *= 1 - start_probability
        if index == _AGILE_MODEL:
            weight += start_probability
            state = mix_gaussians(state, started, start_probability / weight)
        track.model_weights[index] = weight + stop_probability * ((index == _STILL_MODEL) - weight)
        planar = settings.accelerations[index] * extent + settings.speed_accelerations[index] * speed
        growth, position_drift = settings.growth_accelerations[index], settings.position_drifts[index]
        noise = create_vector(planar, planar * settings.vertical_factor, growth, 0.1 * growth)
        drift = size * create_vector(
            position_drift, position_drift, settings.extent_drifts[index], settings.aspect_drifts[index]
        )
        noise, drift = noise * noise * noise_time_s, (drift * drift + border_drift * border_drift) * noise_time_s
        mean_drift, mean_noise = mean_drift + weight * drift, mean_noise + weight * noise
        mean, factors = advance_mean(state.mean, state.velocity, interval_s, settings)
        factors = factors / (1 + (settings.damping_rates_hz[index] + _STOP_RATE_HZ * track.ambiguity) * interval_s)
        state = propagate_gaussian(state, interval_s, drift, noise)
        store_gaussian(
            track.models[index],
            Gaussian(
                mean,
                state.velocity * factors,
                state.variance,
                state.covariance * factors,
                state.velocity_variance * factors * factors,
            ),
        )
    store_vector(track.drift, mean_drift)
    store_vector(track.noise, mean_noise)


@compile_inline
def correct_gaussian(state: Gaussian, gradient: Vector, curvature: Vector) -> Gaussian:
    """Apply a measurement whose log likelihood has this gradient and negative curvature at the predicted mean."""
    return Gaussian(
        state.mean + state.variance * gradient,
        state.velocity + state.covariance * gradient,
        state.variance - state.variance * state.variance * curvature,
        state.covariance - state.variance * state.covariance * curvature,
        state.velocity_variance - state.covariance * state.covariance * curvature,
    )
