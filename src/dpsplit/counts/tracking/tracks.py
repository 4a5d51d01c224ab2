"""One step of a session's tracks: a multi-Bernoulli filter whose cells are associated by belief propagation.

A track has hypotheses on its motion model, its visibility and its cell. Each step merges those of one motion model.
"""

import math

from dpsplit.counts.tracking import motion
from dpsplit.counts.tracking.bits import iterate_bits
from dpsplit.counts.tracking.cells import (
    WORD_BITS,
    GridTables,
    compute_cell_probability,
    compute_radii,
    count_words,
    select_cells,
)
from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.motion import MODEL_COUNT, load_gaussian, store_gaussian
from dpsplit.counts.tracking.records import CLASS_SLOT_COUNT
from dpsplit.counts.tracking.vector import Vector, create_vector, load_vector, store_vector, sum_lanes

_GATE_DEVIATION_COUNT = 3.2
_CELL_VARIANCES = (0.05, 0.05, 0.04, 0.1)  # typical of a cell, relative to the size; they only widen the gate
_ITERATION_COUNT = 3
_MIN_PAIR_RATIO = 0.01  # of a pair's likelihood to the density of clutter
_OUTSIDE_DEATH_RATE_HZ = 12.0
_STARTING_RATE_HZ = 2.0  # at which the stillness of an object falls once it moves
_TINY = 1e-12


@compile_inline
def compute_transitions(rows: Array, interval_s: float, settings: Record) -> None:
    """Write the probabilities of moving from each visibility to each other one within `interval_s`."""
    death, fading, rising = settings.death_rates_hz, settings.fading_rates_hz, settings.rising_rates_hz
    store_vector(rows[0], create_vector(1, 0, 0, 0))
    store_vector(rows[1], create_vector(death[0], 0, rising[0], rising[2]))
    store_vector(rows[2], create_vector(death[1], fading[1], 0, rising[1]))
    store_vector(rows[3], create_vector(death[2], fading[0], fading[2], 0))
    for index in range(1, 4):
        rates = load_vector(rows[index])
        staying = math.exp(-sum_lanes(rates) * interval_s)
        store_vector(rows[index], rates * ((1 - staying) / sum_lanes(rates)))
        rows[index, index] = staying


@compile_inline
def predict_visibility(visibility: Vector, transitions: Array, survival: float) -> Vector:
    predicted = create_vector(1 - survival, 0, 0, 0)
    for index in range(4):
        predicted += load_vector(transitions[index]) * (survival * visibility[index])
    return predicted


@compile_inline
def get_hit_rates(settings: Record) -> Vector:
    return create_vector(0, settings.hit_rates[0], settings.hit_rates[1], settings.hit_rates[2])


@compile_inline
def compute_death_rate(track: Record, tracks: Array, senior_bits: int, picture: Array, settings: Record) -> float:
    """Return the extra rate at which a track ends outside the picture, or as a duplicate of an older track."""
    mean, size = load_vector(track.combined[0]), load_vector(track.size)
    is_inside = picture[0] < mean[0] < picture[2] and picture[1] < mean[1] < picture[3]
    rate = 0.0 if is_inside else _OUTSIDE_DEATH_RATE_HZ
    precisions = create_vector(1, 1, 0.7, 0) / (size * settings.duplicate_distance)
    for slot in iterate_bits(senior_bits):
        other = tracks[slot]
        offsets = (load_vector(other.combined[0]) - mean) * precisions
        distance = sum_lanes(offsets * offsets)
        if distance < 4 and other.log_odds > track.log_odds:
            rate += settings.duplicate_rate_hz * (1 - distance / 4) ** 2
    return rate


@compile_inline
def predict_track(track: Record, picture: Array, frame: Record, settings: Record) -> None:
    mean, size = load_vector(track.combined[0]), load_vector(track.size)
    low, high = mean - 0.6 * size, mean + 0.6 * size
    is_cut = low[0] < picture[0] or low[1] < picture[1] or high[0] > picture[2] or high[1] > picture[3]
    motion.predict_models(track, size, is_cut, frame.interval_s, settings)
    store_vector(track.visibility, predict_visibility(load_vector(track.visibility), frame.transitions, track.survival))


@compile_inline
def estimate_clip(
    track: Record, probabilities: tuple[float, float], still_count: float, interval_s: float, settings: Record
) -> float:
    """Update the track's stillness and mobility, and return the probability that the clip keeps its cell.

    `probabilities` are those of a moving and of a still object.
    """
    velocity, size = load_vector(track.combined[1]), load_vector(track.size)
    squared_speed = (velocity[0] ** 2 + velocity[1] ** 2) / (size[0] * size[1] * settings.still_speed**2)
    stillness = 1 / (1 + squared_speed**2)
    rate_hz = _STARTING_RATE_HZ if stillness < track.stillness else 1 / settings.stillness_time_constant_s
    track.stillness += min(rate_hz * interval_s, 1) * (stillness - track.stillness)
    probability = probabilities[0] + float(track.stillness) * (probabilities[1] - probabilities[0])
    # A parked car that started would get more cells. Without this, its track drifts to a neighbour between two cells.
    track.mobility = ((probability + _TINY) / (probabilities[0] + _TINY)) ** (settings.mobility_exponent * still_count)
    return probability


@compile_inline
def compute_class_probability(track: Record, class_index: int, class_count: int, settings: Record) -> float:
    """Return the probability that the track's next cell has this class, from the votes of its earlier cells."""
    votes = total_votes = 0.0
    for index in range(CLASS_SLOT_COUNT):
        total_votes += track.class_votes[index]
        votes += track.class_votes[index] * (track.class_indexes[index] == class_index)
    probability: float = (votes + settings.class_confusion / class_count) / (total_votes + settings.class_confusion)
    return 0.97 * probability + 0.03 / class_count


@compile_inline
def add_class_vote(track: Record, class_index: int, weight: float, settings: Record) -> None:
    votes, class_indexes, rank = track.class_votes, track.class_indexes, CLASS_SLOT_COUNT - 1
    for index in range(CLASS_SLOT_COUNT - 1, -1, -1):
        votes[index] *= 1 - weight * (1 - settings.class_memory)
        if class_indexes[index] == class_index:
            rank = index
    total = weight + votes[rank] * (class_indexes[rank] == class_index)
    while rank and votes[rank - 1] < total:
        votes[rank], class_indexes[rank] = votes[rank - 1], class_indexes[rank - 1]
        rank -= 1
    votes[rank], class_indexes[rank] = total, class_index


@compile_inline
def choose_class(track: Record, settings: Record) -> int:
    for index in range(1, CLASS_SLOT_COUNT):
        is_favoured = track.class_votes[index] * settings.priority_vote_weight > track.class_votes[0]
        if is_favoured and track.class_indexes[index] == settings.priority_class_index:
            return int(track.class_indexes[index])
    return int(track.class_indexes[0])


@compile_inline
def evaluate_pair(pair: Record, track: Record, cell: Record, grid: GridTables, settings: Record) -> float:
    """Write each model's part of the probability that the track's object has this cell, and return their sum."""
    anchor, total = grid.anchors[cell.anchor_index], 0.0
    class_probability = compute_class_probability(track, anchor.class_index, grid.class_count, settings)
    for index in range(MODEL_COUNT):
        model = load_gaussian(track.models[index])
        residual, variance = load_vector(cell.mean) - model.mean, model.variance + load_vector(anchor.variance)
        probability = compute_cell_probability(residual, variance, anchor)
        pair.model_likelihoods[index] = class_probability * track.model_weights[index] * probability
        total += pair.model_likelihoods[index]
    return total


@compile_inline
def gate_track(track: Record, cells: Array, masks: Array, pairs: Array, grid: GridTables, settings: Record) -> None:
    """Append a pair for each cell that the track may explain, from `track.pair_start` on."""
    hit_probability = track.send_probability * sum_lanes(load_vector(track.visibility) * get_hit_rates(settings))
    track.miss_weight, track.pair_end = 1 - hit_probability, track.pair_start
    predicted, size = motion.combine_models(track), load_vector(track.size)
    radii = compute_radii(predicted.variance + size * size * create_vector(*_CELL_VARIANCES), _GATE_DEVIATION_COUNT)
    for word in range(count_words(len(cells))):
        for bit in iterate_bits(select_cells(masks, word, predicted.mean, radii)):
            if track.pair_end == len(pairs):
                return
            pair = pairs[track.pair_end]
            pair.cell_index, pair.message = WORD_BITS * word + bit, 0
            cell = cells[pair.cell_index]
            probability = evaluate_pair(pair, track, cell, grid, settings)
            pair.likelihood = hit_probability * probability
            track.pair_end += probability > _MIN_PAIR_RATIO * cell.clutter_density


@compile_inline
def propagate_beliefs(tracks: Array, slot_bits: int, cells: Array, pairs: Array) -> None:
    """Set each pair's weight: its likelihood, relative to every other explanation of its cell."""
    for _ in range(_ITERATION_COUNT):
        for slot in iterate_bits(slot_bits):
            track = tracks[slot]
            total_weight = track.miss_weight
            for index in range(track.pair_start, track.pair_end):
                pair = pairs[index]
                cell = cells[pair.cell_index]
                other_density = cell.clutter_density + cell.birth_density + max(cell.track_density - pair.message, 0)
                pair.weight = pair.likelihood / other_density
                total_weight += pair.weight
            for index in range(track.pair_start, track.pair_end):
                pair = pairs[index]
                message = pair.likelihood / max(total_weight - pair.weight, track.miss_weight)
                cells[pair.cell_index].track_density += message - pair.message
                pair.message = message


@compile_inline
def correct_models(track: Record, miss_weight: float, cells: Array, pairs: Array, grid: GridTables) -> None:
    """Update each model with the weighted `pairs` and a miss, and merge these hypotheses."""
    total_weight = 0.0
    for index in range(MODEL_COUNT):
        model, weight = load_gaussian(track.models[index]), miss_weight * track.model_weights[index] + _TINY
        gradient = curvature = create_vector(0, 0, 0, 0)
        for pair in pairs:
            cell, likelihoods = cells[pair.cell_index], pair.model_likelihoods
            share = pair.weight * likelihoods[index] / (likelihoods[0] + likelihoods[1] + likelihoods[2] + _TINY)
            precision = 1 / (model.variance + load_vector(grid.anchors[cell.anchor_index].variance))
            slope = (load_vector(cell.mean) - model.mean) * precision
            weight, gradient, curvature = (
                weight + share,
                gradient + share * slope,
                curvature + share * (precision - slope * slope),
            )
        gradient = gradient / weight
        store_gaussian(
            track.models[index], motion.correct_gaussian(model, gradient, curvature / weight + gradient * gradient)
        )
        track.model_weights[index] = weight
        total_weight += weight
    for index in range(MODEL_COUNT):
        track.model_weights[index] /= total_weight


@compile_inline
def correct_track(track: Record, cells: Array, pairs: Array, grid: GridTables, settings: Record) -> None:
    visibility, hit_weight = load_vector(track.visibility), 0.0
    hits = visibility * get_hit_rates(settings) * track.send_probability
    misses = visibility - hits
    for pair in pairs:
        hit_weight += pair.weight
    miss_weight = misses[1] + misses[2] + misses[3] + _TINY
    for pair in pairs:
        class_index = grid.anchors[cells[pair.cell_index].anchor_index].class_index
        add_class_vote(track, class_index, pair.weight / (miss_weight + hit_weight), settings)
    correct_models(track, miss_weight, cells, pairs, grid)
    visibility = misses + hits * (hit_weight / (sum_lanes(hits) + _TINY))
    track.log_odds += math.log((miss_weight + hit_weight) / (miss_weight + sum_lanes(hits)))
    visibility = visibility / sum_lanes(visibility)
    store_vector(track.visibility, visibility)
    trial_count = track.send_probability * (1 - visibility[0] - visibility[1] / 2)
    decay = 1 - trial_count * (1 - settings.confidence_memory)
    track.hit_count = decay * track.hit_count + (1 - visibility[0]) * hit_weight / (miss_weight + hit_weight)
    track.trial_count = decay * track.trial_count + trial_count
